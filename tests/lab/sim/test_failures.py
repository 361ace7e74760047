"""Timelines in which the system's own machines fail. They see only what a client would."""

from itertools import pairwise

import pytest

from hopsight_lab.checks import detection, evidence, ordering, outcomes, staleness
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.checks.limits import RESOLVE_S
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import ProcessFailure, Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}
LOSS = {"kind": "loss", "switch": "tor-1-1", "rate": 0.005, "direction": "down"}
CHECKS = [
    staleness.no_stale_alerts,
    staleness.no_blind_all_clear,
    evidence.no_false_alerts,
    detection.alerts_in_time,
    ordering.alerts_ordered,
    ordering.alerts_fire_once,
    outcomes.outcomes_once,
    outcomes.outcomes_in_time,
    outcomes.outcomes_true,
]


def run(duration: float, *events: dict, analyzers: int = 1) -> Record:
    fields = {"duration": duration, "fabric": FABRIC, "cluster": {"analyzers": analyzers}, "events": events}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert not problems_in(record, CHECKS)
    return record


def fail(kind: str, process: str, at: float, lasts: float, **more: object) -> dict:
    return {"kind": kind, "process": process, "at": at, "for": lasts, **more}


def states(record: Record) -> list[str]:
    return [alert.state for alert in record.alerts if alert.state != "updated"]


def test_a_fault_that_came_and_went_while_the_ledger_was_down_is_not_alerted_afterwards():
    quorum_lost = [fail("pause", store, 2, 30) for store in ("store-0", "store-1")]
    assert not run(34, *quorum_lost, LOSS | {"at": 2.1, "for": 3, "rate": 0.02, "expect": "either"}).alerts


@pytest.mark.parametrize(
    "blind",
    [
        [fail("cut", "analyzer-0", 22, 40, only="received", peers="[pl]*")],
        [fail("kill", f"prober-{n}", 22, 40) for n in (0, 1)],
        [fail("pause", f"store-{n}", 22, 40) for n in (0, 1)],
        [fail("pause", "analyzer-0", 22, 40)],
    ],
    ids=[
        "the localizer hears nothing",
        "every prober is down",
        "no probe is sent, for want of a ledger",
        "the localizer is paused",
    ],
)
def test_an_alert_does_not_resolve_while_its_fault_comes_back_unseen(blind):
    record = run(66, LOSS | {"at": 1, "for": 3}, *blind, LOSS | {"at": 24})
    assert states(record) == ["firing", "acknowledged"]


@pytest.mark.parametrize("flaps", [True, False], ids=["it flaps", "it has ended"])
def test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_loss_of_quorum(flaps: bool):
    loss = LOSS | {"at": 2, "rate": 0.02} | ({"every": 22, "active": 3} if flaps else {"for": 3})
    record = run(50 if flaps else 64, loss, fail("kill", "store-0", 23, 6), fail("kill", "store-1", 23, 6))
    resolved_at = [alert.seen_at for alert in record.alerts if alert.state == "resolved"]
    assert all(at > 50 for at in resolved_at) if flaps else resolved_at[0] <= 5 + RESOLVE_S


def test_a_standby_does_not_clear_a_fault_for_a_spell_that_fell_in_a_loss_of_quorum():
    loss = LOSS | {"at": 2, "rate": 0.02, "every": 22, "active": 3}
    failures = fail("kill", "store-0", 23, 6), fail("kill", "store-1", 23, 6), fail("kill", "analyzer-0", 39, 4)
    record = run(50, loss, *failures, analyzers=2)
    assert all(alert.seen_at > 50 for alert in record.alerts if alert.state == "resolved")


def test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_restart_of_the_only_localizer():
    loss = LOSS | {"at": 2, "rate": 0.02, "every": 22, "active": 3}
    record = run(50, loss, fail("kill", "analyzer-0", 23, 4))
    assert all(alert.seen_at > 50 for alert in record.alerts if alert.state == "resolved")


def test_a_localizer_that_comes_back_later_and_takes_the_lead_does_not_clear_a_fault_for_a_missed_spell():
    loss = LOSS | {"at": 2, "rate": 0.02, "every": 22, "active": 3}
    record = run(50, loss, fail("kill", "analyzer-0", 23, 11), fail("kill", "analyzer-1", 23, 4), analyzers=2)
    assert all(alert.seen_at > 50 for alert in record.alerts if alert.state == "resolved")


@pytest.mark.parametrize("paused", [["store-0", "store-1"], ["analyzer-0"]], ids=["stores", "analyzer"])
def test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_gap_of_two_seconds(paused: list[str]):
    loss = LOSS | {"at": 2, "rate": 0.02, "every": 22, "active": 1}
    record = run(40, loss, *(fail("pause", process, 23.2, 2) for process in paused))
    assert all(alert.seen_at > 40 for alert in record.alerts if alert.state == "resolved")


def test_an_all_clear_after_so_short_a_gap_is_still_in_time():
    record = run(64, LOSS | {"at": 2, "rate": 0.02, "for": 1}, fail("pause", "analyzer-0", 30, 2))
    assert states(record) == ["firing", "acknowledged", "resolved"] and record.alerts[-1].seen_at <= 3 + RESOLVE_S


def test_a_black_hole_is_still_called_one_after_a_restart():
    hole = {"at": 1, "kind": "blackhole", "switch": "leaf-1-0", "rate": 0.003, "direction": "up"}
    alerts = [alert for alert in run(24, hole, fail("kill", "analyzer-0", 12, 2)).alerts if alert.seen_at < 24]
    assert [alert.kind for alert in alerts if alert.seen_at < 12][-1] == "blackhole"
    assert {alert.kind for alert in alerts if alert.seen_at > 12} <= {"blackhole"}


def test_a_black_hole_that_turned_into_other_loss_during_a_restart_is_no_longer_called_one():
    fault = {"switch": "leaf-1-0", "rate": 0.003, "direction": "up"}
    hole, loss = fault | {"at": 1, "for": 12, "kind": "blackhole"}, fault | {"at": 13, "kind": "loss"}
    fields = {"duration": 30, "fabric": FABRIC, "cluster": {"analyzers": 1}}
    events = [hole, loss, fail("kill", "analyzer-0", 12, 2)]
    alerts = Simulation(Scenario.model_validate(fields | {"events": events})).run(until=30).alerts
    assert [[alert.kind for alert in alerts if alert.seen_at < at][-1] for at in (12, 30)] == ["blackhole", "loss"]


def test_an_alert_resolves_in_time_though_no_localizer_lives_for_all_of_its_clean_spell():
    record = run(64, LOSS | {"at": 1, "for": 3}, *(fail("kill", "analyzer-0", at, 1) for at in (20, 40)))
    assert states(record) == ["firing", "acknowledged", "resolved"] and record.alerts[-1].seen_at <= 4 + RESOLVE_S


@pytest.mark.parametrize(
    "failure",
    [
        fail("kill", "analyzer-0", 2, 12),
        fail("pause", "analyzer-0", 2, 12),
        fail("cut", "analyzer-0", 2, 12, only="sent"),
        fail("cut", "analyzer-0", 2, 12, peers="store-*"),
        fail("cut", "prober-0", 2, 12, only="received"),
        fail("kill", "store-leader", 2, 12),
    ],
    ids=lambda failure: " ".join(map(str, failure.values())),
)
def test_a_fault_that_begins_as_one_machine_fails_is_alerted_once_and_in_time(failure):
    assert states(run(14, failure, LOSS | {"at": 2}, analyzers=2)) == ["firing", "acknowledged"]


def test_a_run_with_lost_late_and_repeated_messages_replays_from_its_seed():
    events = fail("flaky", "analyzer-0", 0, 4, rate=0.2), fail("kill", "all", 4, 1), LOSS | {"at": 1}
    first, second = (run(6, *events, analyzers=2) for _ in range(2))
    assert first.firing and (first.alerts, first.run) == (second.alerts, second.run)


def test_the_campaign_fails_several_machines_at_once_in_every_way_and_for_minutes():
    events = [event for seed in range(12) for event in draw_scenario("failures", seed).events]
    failures = [event for event in events if isinstance(event, ProcessFailure)]
    assert {failure.kind for failure in failures} == {"kill", "pause", "cut", "flaky"}
    assert {failure.only for failure in failures} == {None, "sent", "received"}
    assert max(failure.lasts for failure in failures) > 100
    assert sum(later.at < one.at + one.lasts for one, later in pairwise(failures)) > len(failures) / 3


def test_a_spell_that_falls_in_a_gap_of_a_second_keeps_its_alert_open():
    spells = [LOSS | {"at": at, "for": lasts, "rate": 0.02, "expect": "either"} for at, lasts in ((2, 1), (24, 0.3))]
    record = run(40, *spells, *(fail("pause", prober, 23.6, 1) for prober in ("prober-0", "prober-1")))
    assert states(record)[0] == "firing"
    assert not [alert.seen_at for alert in record.alerts if alert.state == "resolved" and alert.seen_at < 40]
