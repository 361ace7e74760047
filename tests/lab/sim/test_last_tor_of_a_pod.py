"""A ToR stops in a pod where no other can clear the leaves. Only a page that lists both causes can tell of it."""

import pytest

from hopsight_lab.checks import detection, evidence
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
OF_PAGES = [evidence.no_false_alerts, evidence.alert_evidence, detection.alerts_in_time]
TOR, OTHER_TOR, LEAF = "tor-1-0", "tor-1-1", "leaf-1-1"


def event(at: float, kind: str, switch: str = "", until: float = 0, **fields: object) -> dict:
    lasting = {"for": until - at} if until else {}
    return {"at": at, "kind": kind} | ({"switch": switch} if switch else {}) | lasting | fields


def dark(at: float) -> list[dict]:
    return [event(at, "mirror_off", TOR), event(at, "host_off", rack=TOR)]


EXCLUDED, PAUSE = event(0, "rack_excluded", OTHER_TOR), event(5, "probing_paused", until=11)
LEAF_OFF, NO_IP_IN_IP = event(1, "switch_off", LEAF), event(0, "decap_limit", TOR, per_second=0)
UNANSWERING = event(0, "processor_limit", TOR, per_second=0)
RESTART = event(8, "kill", until=9, process="analyzer-0")
REBOOT = [event(4, "maintenance", TOR, until=14), event(4, "switch_off", TOR, until=13)]


def paged(duration: int, *events: dict) -> list[str]:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "events": events, "cluster": {"analyzers": 1}}
    simulation = Simulation(Scenario.model_validate(fields))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(simulation, "_length_s", lambda: duration)
        record = simulation.run()
    assert not (problems := findings_of(record, OF_PAGES).problems), "; ".join(map(str, problems))
    return [alert.switch for alert in record.firing]


@pytest.mark.parametrize(
    ("dies_at", "events"),
    [
        pytest.param(10, [LEAF_OFF], id="a leaf is off"),
        pytest.param(8, [PAUSE], id="in a pause"),
        pytest.param(12, REBOOT, id="in a reboot"),
        pytest.param(12, [*REBOOT, RESTART], id="in a reboot, under a new localizer"),
    ],
)
def test_the_last_tor_of_a_pod_is_paged_if_it_dies(dies_at: int, events: list[dict]) -> None:
    assert paged(25, EXCLUDED, *events, event(dies_at, "switch_down", TOR)) == [TOR]


def test_the_last_tor_of_a_pod_is_paged_if_it_dies_below_a_dead_leaf() -> None:
    assert paged(21, EXCLUDED, event(1, "switch_down", LEAF), event(10, "switch_down", TOR)) == [LEAF, TOR]


def test_a_pod_whose_tors_all_die_while_a_leaf_is_off_gets_one_page() -> None:
    assert len(paged(22, LEAF_OFF, event(10, "switch_down", TOR), event(10, "switch_down", OTHER_TOR))) == 1


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([PAUSE, event(8, "switch_off", TOR)], id="switched off in a pause"),
        pytest.param([PAUSE, *dark(8)], id="its mirror and hosts stop in a pause"),
        pytest.param([LEAF_OFF, *dark(10)], id="they stop while a leaf is off"),
        pytest.param([event(4, "switch_off", TOR, until=10), *dark(4)], id="it is back before them"),
    ],
)
def test_a_sound_one_is_not(events: list[dict]) -> None:
    assert paged(25, EXCLUDED, *events) == []


def test_a_tor_that_is_switched_off_beside_a_dead_one_is_not_paged() -> None:
    assert paged(22, event(1, "switch_down", OTHER_TOR), event(8, "switch_off", TOR)) == [OTHER_TOR]


@pytest.mark.parametrize(
    "events", [[EXCLUDED], [], [RESTART | {"at": 9}]], ids=["alone", "beside another", "under a new localizer"]
)
def test_a_page_for_one_without_ip_in_ip_lists_its_mirror_and_hosts(events: list[dict]) -> None:
    """If it is back before those and answers no ping, the packets are the same as if it had come back dead. The checks
    in `paged` take a page for a sound switch only if it lists the true cause."""
    assert paged(28, NO_IP_IN_IP, *events, event(7, "switch_off", TOR, until=14), *dark(7), UNANSWERING) == [TOR]


def test_a_dead_one_is_paged_without_any_ip_in_ip_though_no_proof_comes() -> None:
    assert paged(20, NO_IP_IN_IP | {"switch": "*"}, event(8, "switch_down", TOR)) == [TOR]


@pytest.mark.parametrize("pods", [4, 2])
def test_a_pods_only_tor_is_paged_when_it_dies_without_any_ip_in_ip(pods: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(FABRIC, "pods", pods)
    assert paged(20, EXCLUDED, NO_IP_IN_IP | {"switch": "*"}, event(8, "switch_down", TOR)) == [TOR]


def test_a_sound_one_without_ip_in_ip_is_not_paged_if_it_is_back_before_its_mirror_and_hosts() -> None:
    assert not paged(28, NO_IP_IN_IP, event(7, "switch_off", TOR, until=14), *dark(7)), "a sound ToR is paged"
