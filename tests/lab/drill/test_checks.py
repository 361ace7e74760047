"""A made-up record in which every promise holds, and ways to break each that its checker must notice."""

import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import pytest

from hopsight.lab.drill.checks import coverage, detection, evidence, hosts, injection, load, ordering, outcomes
from hopsight.lab.drill.layout import Layout
from hopsight.lab.drill.record import (
    NULL,
    Alert,
    Episode,
    Fate,
    Leg,
    Outcomes,
    Reading,
    Record,
    Run,
    SeenOutcomes,
    Wire,
)
from hopsight.lab.drill.verdict import verdict_on
from hopsight.lab.scenario import ProcessFailure, Scenario
from hopsight.lab.sim import details
from hopsight.records import Evidence, Outcome

DURATION_S, PROBES_PER_S, NICS = 80, 3000, 16
FAULTY, SURGING, DARK = "tor-0-1", "tor-1-0", "tor-1-1"
SCENARIO = {
    "duration": DURATION_S,
    "fabric": {
        "pods": 2,
        "tors_per_pod": 2,
        "leaves_per_pod": 2,
        "spines_per_plane": 1,
        "borders": 1,
        "hosts_per_tor": 4,
    },
    "events": [
        {"at": 5, "for": 15, "kind": "loss", "switch": FAULTY, "rate": 0.001},
        {"at": 30, "for": 10, "kind": "host_stall", "rack": SURGING, "drop": 1},
        {"at": 50, "for": 20, "kind": "mirror_off", "switch": DARK},
    ],
}
LOST = np.arange(6, 18) * PROBES_PER_S + 4  # a probe's row is also its ID
STALLED = np.arange(30 * PROBES_PER_S + 8, 40 * PROBES_PER_S, NICS)


def sound_record() -> Record:
    scenario = Scenario.model_validate(SCENARIO)
    layout, count = Layout(scenario.fabric), DURATION_S * PROBES_PER_S
    ids = np.arange(count, dtype=np.uint64)
    fate, switch, leg, event = np.full(count, Fate.answered), *np.full((3, count), NULL)
    fate[LOST], switch[LOST], leg[LOST], event[LOST] = Fate.switch_dropped, layout.number[FAULTY], Leg.probe, 0
    fate[STALLED], event[STALLED] = Fate.host_dropped, 1
    said = np.full(count, Outcome.answered)
    said[LOST], said[STALLED] = Outcome.network_timeout, Outcome.host_timeout
    wire = Wire(ids, ids / PROBES_PER_S, np.ones(count, bool), np.arange(count) % NICS, fate, switch, leg, event)
    alerts = [
        Alert(FAULTY, 1, "firing", "loss", None, None, listing(LOST[:4]), 9.5),
        Alert(FAULTY, 2, "acknowledged", "loss", None, None, [], 9.6),
        Alert(FAULTY, 3, "resolved", "loss", None, None, [], 35),
    ]
    usage = {"prober": 40.0, "analyzer": 80.0, "store": 20.0, "api": 20.0, "lab": 100.0}
    totals = {"nics": NICS, "probes_sent": count, "copies_sent": 12 * count, "copies_received": 12 * count}
    return Record(
        scenario=scenario,
        layout=layout,
        run=Run(started_at=0, ended_at=DURATION_S, cpu_seconds=usage, peak_rss_mb=usage, **totals),
        episodes=[
            Episode(index, spec, spec.at, spec.ends_at(DURATION_S), layout.place_of(spec), matched=12_000)
            for index, spec in enumerate(scenario.events)
        ],
        wire=wire,
        outcomes=SeenOutcomes(ids.copy(), said, wire.sent_at + 4),
        final_outcomes=Outcomes(ids.copy(), said.copy()),
        alerts=alerts,
        final_alerts=[replace(alert, seen_at=math.inf) for alert in alerts],
        acks=[(FAULTY, 2)],
        coverage=[
            Reading(now, faulty=frozenset([FAULTY] * (10 <= now < 35)), unobserved=frozenset([DARK] * (55 <= now < 72)))
            for now in range(DURATION_S + 13)
        ],
    )


def listing(rows: np.ndarray, leg: str = "probe", switch: str = FAULTY) -> list[Evidence]:
    return [Evidence(probe_id=str(row), leg=leg, last_seen=switch, next=switch) for row in rows]


def put(column: np.ndarray, rows: object, value: object) -> None:
    column[rows] = value


def keep_outcomes(reading: Outcomes, rows: object) -> None:
    for name, column in vars(reading).copy().items():
        setattr(reading, name, column[rows])


def say(record: Record, rows: object, outcome: Outcome) -> None:
    record.outcomes.outcome[rows] = record.final_outcomes.outcome[rows] = outcome


def change(items: list, index: int, **fields: object) -> None:
    items[index] = replace(items[index], **fields)


def change_coverage(record: Record, **fields: object) -> None:
    record.coverage = [replace(reading, **fields) for reading in record.coverage]


def add_alert(record: Record, switch: str, at: float, evidence: list[Evidence]) -> None:
    record.alerts.append(Alert(switch, 1, "firing", "loss", None, None, evidence, at))


def fail(record: Record, node: str, start: float, end: float) -> None:
    spec = ProcessFailure(at=start, lasts=end - start, kind="kill", process=node)
    record.episodes.append(Episode(len(record.episodes), spec, start, end, frozenset(), nodes=(node,)))


BREAKAGES: list[tuple[object, str, Callable[[Record], object]]] = [
    (outcomes, "1 probes have no outcome", lambda r: keep_outcomes(r.outcomes, slice(1, None))),
    (outcomes, "no probe has an outcome", lambda r: keep_outcomes(r.outcomes, slice(0))),
    (outcomes, "repeats in the first", lambda r: keep_outcomes(r.outcomes, np.r_[0, : len(r.wire.fate)])),
    (outcomes, "repeats in the second", lambda r: keep_outcomes(r.final_outcomes, np.r_[0, : len(r.wire.fate)])),
    (outcomes, "never left", lambda r: put(r.wire.probe_id, 60_000, 60_001)),
    (outcomes, "lost in the restart", lambda r: keep_outcomes(r.final_outcomes, slice(0))),
    (outcomes, "changed in the restart", lambda r: put(r.final_outcomes.outcome, 7, Outcome.host_timeout)),
    (outcomes, "1 outcomes came late", lambda r: put(r.outcomes.seen_at, 0, 10.1)),
    (outcomes, "before the probe", lambda r: put(r.outcomes.seen_at, -1, 70)),
    (outcomes, "got no reply are called answered", lambda r: say(r, LOST[0], Outcome.answered)),
    (outcomes, "a switch lost are called host_timeout", lambda r: say(r, LOST, Outcome.host_timeout)),
    (outcomes, "a host failed are called network_timeout", lambda r: say(r, STALLED[:99], Outcome.network_timeout)),
    (outcomes, "were answered are called network_timeout", lambda r: say(r, slice(20), Outcome.network_timeout)),
    (outcomes, "answered probes are undecided", lambda r: say(r, slice(300), Outcome.insufficient_evidence)),
    (outcomes, "in plain view", lambda r: say(r, STALLED, Outcome.insufficient_evidence)),
    (evidence, "names a healthy switch", lambda r: add_alert(r, "leaf-0-0", 12, listing(LOST))),
    (evidence, "names a healthy switch", lambda r: change(r.alerts, 0, seen_at=4)),
    (evidence, "names a healthy switch", lambda r: change(r.final_alerts, 0, switch="border-0")),
    (evidence, "only 1 of its 1", lambda r: change(r.alerts, 0, evidence=listing(LOST[[0, 0]]))),
    (evidence, "only 0 of", lambda r: change(r.alerts, 0, evidence=listing(LOST, leg="reply"))),
    (evidence, "only 0 of", lambda r: change(r.alerts, 0, evidence=listing(LOST, switch="leaf-0-0"))),
    (evidence, "1 unmarked", lambda r: put(r.wire.marked, LOST[0], False)),
    (evidence, "no mirror coverage", lambda r: change(r.episodes, 2, switches=frozenset([FAULTY]), start=4)),
    (hosts, "while hosts are overloaded", lambda r: add_alert(r, SURGING, 35, [])),
    (hosts, "hosts delayed or dropped", lambda r: change(r.alerts, 0, evidence=listing(STALLED[:5]))),
    (detection, "never alerted", lambda r: r.alerts.clear()),
    (detection, "alerted after 10.1 s", lambda r: change(r.alerts, 0, seen_at=15.1)),
    (detection, "still open", lambda r: r.alerts.pop()),
    (coverage, "could not be read", lambda r: r.coverage.__delitem__(slice(20, 25))),
    (coverage, "is not called unobserved", lambda r: change_coverage(r, unobserved=frozenset())),
    (coverage, "has an open alert", lambda r: change_coverage(r, faulty=frozenset())),
    (coverage, "longer than its alert may take", lambda r: change(r.coverage, 16, faulty=frozenset())),
    (coverage, "nothing is watching", lambda r: [fail(r, f"prober-{n}", 40, 55) for n in range(2)]),
    (coverage, "undisturbed switches", lambda r: change_coverage(r, partial=frozenset(r.layout.switches))),
    (coverage, "for each ToR called healthy", lambda r: put(r.wire.sent_at, slice(None, None, 2), -5)),
    (ordering, "first reading", lambda r: r.alerts.reverse()),
    (ordering, "first reading", lambda r: r.alerts.append(r.alerts[-1])),
    (ordering, "first reading", lambda r: change(r.alerts, 2, state="firing")),
    (ordering, "with no other fault", lambda r: change(r.alerts, 2, state="firing", kind="blackhole", seen_at=12)),
    (ordering, "with no other fault", lambda r: change(r.alerts, 2, state="firing", peer="leaf-0-0", seen_at=12)),
    (ordering, "second reading", lambda r: change(r.final_alerts, 0, state="resolved")),
    (ordering, "#3 was lost", lambda r: r.final_alerts.pop()),
    (ordering, "#1 changed", lambda r: change(r.final_alerts, 0, evidence=[])),
    (ordering, "acknowledgement tor-0-1 #4 was lost", lambda r: r.acks.append((FAULTY, 4))),
    (ordering, "could not be acknowledged", lambda r: r.acks.clear()),
    (injection, "not when planned", lambda r: change(r.episodes, 1, start=32)),
    (injection, "not every event", lambda r: r.episodes.pop()),
    (injection, "does not fit its rate", lambda r: change(r.episodes, 0, matched=1_000_000)),
    (injection, "at another switch", lambda r: put(r.wire.switch, LOST[0], 0)),
    (injection, "delayed or dropped only 0", lambda r: put(r.wire.fate, STALLED, Fate.answered)),
    (injection, "background loss", lambda r: setattr(r.scenario.noise, "loss", 0.001)),
    (load, "marked probes a second", lambda r: put(r.wire.marked, slice(15_000), False)),
    (load, "such as NIC 3", lambda r: put(r.wire.nic, r.wire.nic == 3, 2)),
    (load, "entered the fabric twice", lambda r: put(r.wire.probe_id, 1, 0)),
    (load, "the lab's count implies", lambda r: setattr(r.run, "probes_sent", 250_000)),
    (load, "over the budget", lambda r: setattr(r.scenario, "probe_budget", 100)),
    (load, "the switches sent", lambda r: setattr(r.run, "copies_sent", 1000)),
    (load, "took in only", lambda r: setattr(r.run, "copies_received", 1000)),
]


def test_a_sound_record_passes():
    verdict = verdict_on(sound_record())
    assert verdict.held, verdict.problems
    assert verdict.summary(True).endswith("system 2.00 cores; time to alert p50 4.50 s, p99 4.50 s, worst 4.50 s")


@pytest.mark.parametrize(("checker", "complaint", "breakage"), BREAKAGES, ids=[case[1] for case in BREAKAGES])
def test_a_broken_record_is_caught(checker, complaint, breakage):
    record = sound_record()
    breakage(record)
    problems = list(checker.check(record))
    assert any(complaint in problem for problem in problems), problems
    assert not verdict_on(record).held


@pytest.mark.parametrize(("healthy_at", "rightly"), [(19, False), (20, True), (21, True), (22, False)])
def test_a_switch_may_be_called_healthy_only_between_its_two_alerts(healthy_at, rightly):
    record = sound_record()
    firing, _, resolved = record.alerts
    record.alerts[2:] = [
        replace(resolved, seen_at=19.5),
        replace(firing, seq=4, seen_at=21.5),
        replace(resolved, seq=5),
    ]
    change(record.coverage, healthy_at, faulty=frozenset())
    assert bool(list(coverage.check(record))) != rightly


def test_an_open_alert_may_fire_again_for_a_second_fault():
    record = sound_record()
    record.episodes.append(replace(record.episodes[0], index=3, start=11))
    change(record.alerts, 2, state="firing", kind="blackhole", seen_at=12)
    assert not list(ordering.repeated_alerts(record))


@pytest.mark.parametrize("claim", [{"kind": "blackhole"}, {"kind": "down"}, {"chip": 1}, {"peer": "leaf-0-0"}])
def test_an_alert_may_claim_no_more_than_is_so(claim):
    assert not list(details.check(sound_record()))
    record = sound_record()
    change(record.alerts, 0, **claim)
    assert list(details.check(record))


@pytest.mark.parametrize(("failed", "excused"), [(["store-0"], False), (["store-0", "store-2"], True)])
def test_only_the_loss_of_the_quorum_excuses_lateness(failed, excused):
    record = sound_record()
    for node in failed:
        fail(record, node, 6, 9)
    record.outcomes.seen_at[0] = 15
    change(record.alerts, 0, seen_at=18)
    assert bool(list(outcomes.check(record))) != excused
    assert bool(list(detection.check(record))) != excused
