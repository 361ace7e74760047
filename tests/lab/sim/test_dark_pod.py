"""All the ToRs of a pod die together, as when they share their power. Its leaves seem to drop all that goes down."""

import math

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}


def run(*events: dict, until: float = math.inf, **fabric: int) -> Record:
    fields = {"seed": 1, "duration": 15, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": events})).run(until=until)


def each_tor(event: dict, tors: int = 4) -> list[dict]:
    return [event | {"switch": f"tor-1-{number}"} for number in range(tors)]


@pytest.mark.parametrize(("leaves", "tors"), [(2, 4), (1, 6)], ids=["two leaves", "one leaf"])
def test_no_leaf_is_blamed_and_each_tor_gets_a_notice(leaves: int, tors: int) -> None:
    deaths = each_tor({"at": 5, "kind": "switch_down"}, tors)
    record = run(*deaths, leaves_per_pod=leaves, tors_per_pod=tors)
    assert not findings_of(record).false_alerts
    for reading in [reading for reading in record.coverage if 10 <= reading.seen_at < 15]:
        assert reading.notices == {("ambiguous_loss", death["switch"]) for death in deaths}


def test_nobody_is_paged_if_they_are_in_maintenance_nor_when_they_come_back() -> None:
    work, death = {"at": 1, "for": 9, "kind": "maintenance"}, {"at": 5, "for": 5, "kind": "switch_down"}
    record = run(*each_tor(work), *each_tor(death))
    assert not record.firing
    assert not any(kind == "ambiguous_loss" for reading in record.coverage for kind, _ in reading.notices)


TORS, LEAVES = [f"tor-1-{number}" for number in range(4)], ["leaf-1-0", "leaf-1-1"]
DROPS = {"at": 5, "kind": "loss", "rate": 1, "direction": "down", "stage": "egress"}


@pytest.mark.parametrize(
    "events",
    [each_tor({"at": 5, "kind": "switch_down"}), [DROPS | {"switch": leaf} for leaf in LEAVES]],
    ids=["its ToRs are dead", "its leaves drop all"],
)
def test_the_pod_gets_one_true_page(events: list[dict], causes_paged) -> None:
    assert causes_paged(run(*events)) == [{("fault", *TORS), ("fault", *LEAVES)}]


@pytest.mark.parametrize("switches", [TORS, LEAVES], ids=["ToRs", "leaves"])
def test_a_pod_gets_no_page_if_its_switches_are_only_switched_off(switches: list[str]) -> None:
    assert not run(*({"at": 5, "kind": "switch_off", "switch": switch} for switch in switches)).alerts


def test_leaves_that_all_die_are_each_named() -> None:
    """The spines' copies show to which leaf each probe went."""
    record = run(*({"at": 5, "kind": "switch_down", "switch": leaf} for leaf in LEAVES), until=15, tors_per_pod=3)
    assert {(alert.switch, alert.either) for alert in record.claims if alert.seen_at < 15} == {
        (it, None) for it in LEAVES
    }
