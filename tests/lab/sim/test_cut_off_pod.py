"""Some traffic gets from no leaf of a pod to any of its ToRs. Either side may be dropping it, so neither is blamed."""

import math

import pytest

from hopsight_lab.checks.evidence import false_alerts
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
TORS, LEAVES = [f"tor-1-{number}" for number in range(4)], ["leaf-1-0", "leaf-1-1"]
DEAD_TOR = {"at": 2, "kind": "switch_down", "switch": TORS[0]}
ALL_GOING_DOWN = {"kind": "loss", "rate": 1, "direction": "down"}
WITH_COPIES = {"at": 5, "kind": "loss", "rate": 1, "eats_mirror": True}
MTU = {"min_bytes": 1000}


def run(duration: float, *events: dict, seed: int = 9200000, until: float = math.inf, **more: object) -> Record:
    fields = {"seed": seed, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | more | {"events": events})).run(until=until)


def each(switches: list[str], event: dict) -> list[dict]:
    return [event | {"switch": switch} for switch in switches]


def assert_notices(record: Record, since: float, until: float, switches: list[str], words: str = "") -> None:
    readings = [reading for reading in record.coverage if since <= reading.seen_at <= until]
    assert readings
    for reading in readings:
        assert {switch for kind, switch in reading.notices if kind == "ambiguous_loss"} >= {*switches}
        assert any(words in text for text in reading.caveats)


def test_sound_tors_are_not_blamed_beside_a_dead_one_when_both_leaves_drop_all_going_down() -> None:
    record = run(16, DEAD_TOR, *each(LEAVES, ALL_GOING_DOWN | {"at": 10}))
    said = [(alert.suspects, alert.kind) for alert in record.claims]
    assert said == [([TORS[0]], "down"), (TORS[1:] + LEAVES, "down")]
    assert not false_alerts(record)
    assert_notices(record, 15, 16, TORS[1:])


def test_a_dead_tor_stays_down_when_one_of_its_leaves_drops_all_going_down() -> None:
    record = run(14, DEAD_TOR, ALL_GOING_DOWN | {"at": 10, "switch": LEAVES[0], "stage": "egress"})
    said = [(alert.switch, alert.kind, alert.peer) for alert in record.claims]
    assert said == [(TORS[0], "down", None), (LEAVES[0], "blackhole", None)]


def test_no_leaf_is_paged_for_the_mtu_of_all_its_tors() -> None:
    record = run(18, *each(TORS, WITH_COPIES | MTU))
    assert not record.claims
    assert_notices(record, 12, 18, TORS, "no ToR of its pod gets any large packets")


def test_no_leaf_is_paged_for_a_class_that_all_its_tors_drop() -> None:
    record = run(18, *each(TORS, WITH_COPIES | {"queue": "storage"}), seed=9200001, classes=["default", "storage"])
    assert not record.claims
    assert_notices(record, 12, 18, TORS, "no ToR of its pod gets any packets of one class")


def test_no_leaf_is_paged_for_the_mtu_of_one_class_at_all_its_tors() -> None:
    record = run(
        19, *each(TORS, WITH_COPIES | MTU | {"queue": "storage"}), seed=9200005, classes=["default", "storage"]
    )
    assert not record.claims
    assert_notices(record, 12, 19, TORS, "no ToR of its pod gets any large packets of one class")


@pytest.mark.parametrize(("rate", "seed"), [(0.5, 9200007), (0.9, 9200007), (0.99, 9200005)])
def test_no_tor_is_paged_when_both_leaves_drop_much_of_what_goes_down(rate: float, seed: int) -> None:
    record = run(11, *each(LEAVES, ALL_GOING_DOWN | {"at": 3, "rate": rate, "stage": "egress"}), seed=seed)
    assert not record.claims
    assert_notices(record, 9, 11, TORS, "all the ToRs of its pod lose many packets")


def test_tors_that_drop_much_are_paged_if_one_of_their_pod_does_not() -> None:
    record = run(9, *each(TORS[:3], WITH_COPIES | {"rate": 0.5}))
    assert {alert.switch for alert in record.claims} == {*TORS[:3]}


def test_leaves_that_drop_all_going_down_with_its_copies_are_paged() -> None:
    record = run(
        14, *each(LEAVES, ALL_GOING_DOWN | {"at": 4, "stage": "egress", "eats_mirror": True}), seed=9200003, until=14
    )
    assert {alert.switch for alert in record.claims if alert.seen_at < 14} == {*LEAVES}


def test_nobody_hears_of_it_if_they_are_in_maintenance() -> None:
    record = run(
        18, *each(TORS, {"at": 1, "for": 17, "kind": "maintenance"}), *each(TORS, WITH_COPIES | MTU | {"for": 13})
    )
    assert not record.claims
    assert not any(kind == "ambiguous_loss" and at in TORS for it in record.coverage for kind, at in it.notices)


@pytest.mark.parametrize(
    "events",
    [each(LEAVES, ALL_GOING_DOWN | {"stage": "egress"}), each(TORS, {"kind": "switch_down"})],
    ids=["by its leaves", "by its ToRs"],
)
def test_a_pod_that_is_cut_off_for_one_second_in_four_has_a_notice_that_stays(events: list[dict]) -> None:
    record = run(17, *(event | {"at": 3, "every": 4, "active": 1} for event in events), seed=9200001)
    assert not record.claims
    assert_notices(record, 11, 17, TORS, "again and again")


def test_one_leaf_with_that_mtu_is_paged() -> None:
    record = run(9, ALL_GOING_DOWN | MTU | {"at": 3, "switch": LEAVES[0], "stage": "egress"})
    assert {alert.switch for alert in record.claims} == {LEAVES[0]}


def test_the_one_tor_that_does_not_come_back_with_its_pod_is_paged() -> None:
    record = run(12, DEAD_TOR, *each(TORS[1:], {"at": 2, "for": 4, "kind": "switch_down"}))
    claims = [alert for alert in record.claims if alert.seen_at < 11]
    assert [(alert.switch, alert.kind) for alert in claims if not alert.is_of_group] == [(TORS[0], "down")]
    assert [alert.switch for alert in record.firing] == [TORS[0]]
    assert not claims[-1].either.seen
    assert [cause.switches for cause in claims[-1].either.causes] == [[TORS[0]], [TORS[0], *LEAVES]]
    assert not false_alerts(record)


def test_a_tor_that_dies_while_all_of_its_pod_drop_large_packets_is_paged() -> None:
    record = run(16, *each(TORS, WITH_COPIES | MTU | {"at": 2}), DEAD_TOR | {"at": 6}, seed=1, until=16)
    assert [alert.switch for alert in record.firing if alert.seen_at < 16] == [TORS[0]]


def test_tors_below_leaves_that_drop_everything_are_not_called_unreachable() -> None:
    record = run(14, *each(LEAVES, ALL_GOING_DOWN | {"at": 4, "stage": "egress", "eats_mirror": True}), seed=9200003)
    assert "unreachable" not in {kind for reading in record.coverage for kind, _ in reading.notices}
