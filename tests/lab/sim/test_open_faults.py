"""A second fault never displaces the first, and the list of both outlives the localizer."""

import pytest

from hopsight.base.records import Wait
from hopsight.localizer.inference.proof import check
from hopsight_lab.checks.detection import no_false_all_clear
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR = "tor-0-1"


def simulation(seed: int, seconds: float, *events: dict, **fabric: int) -> Simulation:
    fields = {"seed": seed, "duration": seconds, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": events}))


def test_a_loud_link_keeps_its_alert_when_the_spine_that_names_it_begins_to_lose_a_little(monkeypatch) -> None:
    """The link may be named from either end. Here the leaf is held back, so that it is the spine."""

    def check_spine_only(evidence, weighing, now: float):
        is_held = evidence.site.name_of(weighing.fault["node"]) == "leaf-1-0"
        return Wait.far_end if is_held else check(evidence, weighing, now)

    monkeypatch.setattr("hopsight.localizer.search.trials.check", check_spine_only)
    link = {"at": 1, "kind": "loss", "switch": "leaf-1-0", "peer": "spine-0-0", "rate": 0.02, "stage": "egress"}
    spine = {"at": 7, "kind": "loss", "switch": "spine-0-0", "rate": 0.001, "direction": "up", "stage": "egress"}
    for seed in range(82100000, 82100002):
        run = simulation(seed, 15, link, spine, pods=4, tors_per_pod=1, spines_per_plane=2)
        assert not list(no_false_all_clear(run.run(until=15)))
        assert [part.peer for part in run.ledger.latest_alerts()["spine-0-0"].parts] == ["leaf-1-0", None]


def test_so_does_a_loud_uplink_that_its_tor_names(monkeypatch) -> None:
    def check_tor_only(evidence, weighing, now: float):
        is_held = evidence.site.name_of(weighing.fault["node"]) == "leaf-0-0"
        return Wait.far_end if is_held else check(evidence, weighing, now)

    monkeypatch.setattr("hopsight.localizer.search.trials.check", check_tor_only)
    link = {"at": 1, "kind": "loss", "switch": "leaf-0-0", "peer": TOR, "rate": 0.02, "stage": "egress"}
    tor = {"at": 7, "kind": "loss", "switch": TOR, "rate": 0.001, "direction": "up", "stage": "egress"}
    run = simulation(85100000, 18, link, tor, leaves_per_pod=4)
    assert not list(no_false_all_clear(run.run(until=18)))
    assert [part.peer for part in run.ledger.latest_alerts()[TOR].parts] == ["leaf-0-0", None]


def test_a_new_localizer_knows_of_an_earlier_fault_that_no_probe_can_meet() -> None:
    """Only full-size packets for the rack's hosts were lost, and those are now off."""
    first = {"at": 1, "kind": "loss", "switch": TOR, "rate": 0.02, "direction": "down", "min_bytes": 1470}
    second = {"at": 17, "for": 3, "kind": "loss", "switch": TOR, "peer": "leaf-0-0", "rate": 0.02, "stage": "egress"}
    restart = {"at": 22, "for": 1, "kind": "kill", "process": "analyzer-0"}
    run = simulation(1, 75, first, {"at": 6, "kind": "host_off", "rack": TOR}, second, restart)
    alerts = [alert for alert in run.run(until=75).alerts if alert.switch == TOR]
    assert "leaf-0-0" in [alert.peer for alert in alerts]
    assert "resolved" not in [alert.state for alert in alerts], "an all-clear while the fault lasts"


def test_a_tors_death_and_return_do_not_clear_its_earlier_fault_towards_hosts_that_are_now_off() -> None:
    first = {"at": 1, "kind": "loss", "switch": TOR, "rate": 0.02, "direction": "down", "stage": "egress"}
    death = {"at": 6, "for": 3, "kind": "switch_down", "switch": TOR}
    run = simulation(1, 55, first | {"eats_mirror": True}, death, {"at": 7, "kind": "host_off", "rack": TOR})
    states = [alert.state for alert in run.run(until=55).alerts if alert.switch == TOR]
    assert "firing" in states and "resolved" not in states, "an all-clear while the fault lasts"


@pytest.mark.parametrize("lasts", [{}, {"for": 6}], ids=["lasting", "mended"])
def test_full_queues_neither_hide_a_black_hole_nor_hold_its_alert_open(lasts: dict) -> None:
    """With no loopbacks, the queues' losses fit best."""
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    black_hole = {"at": 1, "kind": "blackhole", "switch": TOR, "peer": "leaf-0-0", "rate": 0.1} | lasts
    run = simulation(
        82100002, 30, no_ip_in_ip, black_hole, {"at": 6, "kind": "congestion", "switch": TOR, "rate": 0.02}
    )
    spells = [0.0]
    run.run(lambda _, picture: spells.append(picture.clean_s.get(TOR, 0.0)), until=30)
    assert run.ledger.latest_alerts()[TOR].peer == "leaf-0-0"
    assert max(spells) > 15 if lasts else max(spells) < 10


def test_a_loud_link_is_listed_beside_an_earlier_black_hole_and_pages() -> None:
    """The link's far end then dies, so that the black hole would take many seconds to prove again."""
    black_hole = {"at": 0, "kind": "blackhole", "switch": TOR, "rate": 0.01, "direction": "down", "stage": "egress"}
    link = {"at": 6, "kind": "loss", "switch": TOR, "peer": "leaf-0-0", "rate": 0.3, "direction": "down"}
    run = simulation(83300001, 12, black_hole, link, {"at": 8.5, "kind": "switch_down", "switch": "leaf-0-0"})
    run.run(until=12)
    told = [event for _, event in run.ledger.alerts if event.switch == TOR]
    assert all(None in [part.peer for part in event.all_parts] for event in told), "the black hole has left the alert"
    assert [[part.peer for part in event.parts] for event in told if event.grew] == [[None, "leaf-0-0"]]


def test_a_leafs_other_uplink_is_listed_though_loopbacks_go_round_the_first() -> None:
    first = {"at": 0, "kind": "loss", "switch": "leaf-0-0", "peer": "spine-0-0", "rate": 0.02}
    run = simulation(
        83300022, 10, first, first | {"at": 6, "peer": "spine-0-1", "rate": 0.01}, pods=2, spines_per_plane=2
    )
    run.run(until=10)
    alert = run.ledger.latest_alerts()["leaf-0-0"]
    assert ({part.peer for part in alert.all_parts}, alert.page) == ({"spine-0-0", "spine-0-1"}, 2)


def test_a_third_link_is_not_listed_for_probes_that_came_in_by_the_second() -> None:
    """The probes that were to leave by the first bad link are not weighed, so the rest were all bound for one other."""
    first = {"at": 0, "kind": "loss", "switch": "spine-0-0", "peer": "border-0", "rate": 0.01}
    fabric = FABRIC | {"pods": 2, "spines_per_plane": 2, "hosts_per_tor": 6}
    fields = {"seed": 83300111, "duration": 16, "fabric": fabric, "cluster": {"analyzers": 1}}
    fields |= {"noise": {"loss": 2e-6, "mirror_loss": 0.01}, "events": [first, first | {"at": 5, "peer": "leaf-0-0"}]}
    (run := Simulation(Scenario.model_validate(fields))).run(until=12)
    assert {part.peer for part in run.ledger.latest_alerts()["spine-0-0"].all_parts} == {"border-0", "leaf-0-0"}
