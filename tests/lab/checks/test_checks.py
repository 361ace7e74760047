"""A made-up record in which every promise holds, and ways to break each that its checker must notice."""

import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import pytest

from hopsight.base.records import Cause, Either, Evidence, Outcome
from hopsight_lab.checks.catalogue import EVERY_CHECK
from hopsight_lab.drill.verdict import verdict_on
from hopsight_lab.record.layout import Layout
from hopsight_lab.record.record import (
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
from hopsight_lab.scenario.schema import HostsSwapped, ProcessFailure, Scenario, parse_event
from hopsight_lab.sim import findings

DURATION_S, PROBES_PER_S, NICS = 80, 3000, 16
SOUND, FAULTY, SURGING, DARK = "tor-0-0", "tor-0-1", "tor-1-0", "tor-1-1"
LEAF = "leaf-0-0"
SWAP = HostsSwapped(kind="hosts_swapped", name="host-0-0-1", other="host-1-0-2")
CHECKS = {check.__name__: check for check in (*EVERY_CHECK, *findings.CAMPAIGN_CHECKS)}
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
        Alert(FAULTY, 1, "firing", "loss", None, None, listing(LOST[:4]), 9.5, loss=0.001),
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
            Episode(
                index,
                spec,
                spec.at,
                spec.ends_at(DURATION_S),
                layout.place_of(spec),
                matched=12_000,
                on_host_port=layout.is_on_host_port(spec),
            )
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


def clear_at_sound_end(record: Record) -> None:
    """A link's fault, which is not due, is alerted from its far end and resolved there while it lasts."""
    spec = record.episodes[0].spec.model_copy(update={"switch": LEAF, "peer": FAULTY, "expect": "either"})
    record.episodes[0] = replace(record.episodes[0], spec=spec, switches=frozenset([LEAF]))
    change(record.alerts, 0, peer=LEAF)
    change(record.alerts, 2, seen_at=18)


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


def happen(record: Record, kind: str, at: float = 30, **fields: object) -> int:
    """One more event, of 30 s. Returns its index."""
    spec, index = parse_event({"at": at, "for": 30, "kind": kind, **fields}, "test"), len(record.episodes)
    record.scenario.events.append(spec)
    place, on_host_port = record.layout.place_of(spec), record.layout.is_on_host_port(spec)
    record.episodes.append(Episode(index, spec, at, at + 30, place, on_host_port=on_host_port))
    return index


def update(record: Record, at: float, **fields: object) -> None:
    """An update of the faulty switch's alert, which then resolves later."""
    fields = {"seq": 3, "state": "updated", "seen_at": at, "severity": "critical"} | fields
    record.alerts[2:] = [replace(record.alerts[0], **fields), replace(record.alerts[2], seq=4, seen_at=50)]


def congest(record: Record, rate: float, severity: str) -> None:
    happen(record, "congestion", switch=SOUND, rate=rate)
    record.alerts.append(Alert(SOUND, 1, "firing", "congestion", None, None, [], 35, severity))


def doubt_all_after(record: Record, kind: str, **fields: object) -> None:
    happen(record, kind, 0, **fields)
    change_coverage(record, partial=frozenset(record.layout.switches))


def notify(record: Record, kind: str, switch: str, at: int) -> None:
    change(record.coverage, at, notices=frozenset([(kind, switch)]))


def alter(record: Record, **fields: object) -> None:
    """The first fault."""
    change(record.episodes, 0, spec=record.episodes[0].spec.model_copy(update=fields))


def tell(record: Record, **fields: object) -> None:
    """What the first alert says."""
    change(record.alerts, 0, **fields)


def fire_from_far_end(record: Record) -> None:
    alter(record, peer=LEAF)
    tell(record, peer=LEAF)
    record.alerts.insert(2, replace(record.alerts[0], switch=LEAF, peer=FAULTY, seen_at=12))


def storm(record: Record, moments: range) -> None:
    record.alerts[2:2] = [replace(record.alerts[0], state="updated", seen_at=at) for at in moments]


def hide_behind_port(record: Record, **said: object) -> None:
    alter(record, peer="host-0-1-3", rate=0.05, direction="up")
    happen(record, "loss", 6, switch=FAULTY, rate=0.002, direction="down")
    tell(record, **said)


def list_ports(record: Record, bad: tuple[int, int], listed: tuple[int, ...]) -> None:
    alter(record, peer=f"host-0-1-{bad[0]}", direction="up")
    happen(record, "loss", 6, switch=FAULTY, peer=f"host-0-1-{bad[1]}", rate=0.05, direction="up")
    parts = tuple(replace(record.alerts[0], peer=f"host-0-1-{host}") for host in listed)
    tell(record, peer=parts[0].peer, parts=parts)


def add_unlocated_loss(record: Record) -> None:
    record.episodes[1:] = []
    record.alerts.insert(2, replace(record.alerts[0], state="updated", seen_at=12, has_unlocated_loss=True))


def complaints(record: Record, check: str) -> list[str]:
    return list(CHECKS[check](record))


def pause(record: Record, said: str, since: int) -> None:
    record.scenario.lossless = True
    happen(record, "pfc_storm", switch=SOUND, peer="host-0-0-1")
    for second in range(since, 60):
        change(record.coverage, second, pauses=(said,))


BREAKAGES: list[tuple[str, str, Callable[[Record], object]]] = [
    ("pauses_true", "at tor-0-0:host-0-0-2,", lambda r: pause(r, "tor-0-0:host-0-0-2 holds", 35)),
    ("pauses_true", "or leaf-0-0:tor-0-0,", lambda r: pause(r, "tor-0-0:host-0-0-1, or leaf-0-0:tor-0-0", 35)),
    ("pauses_true", "from 29 s to 29 s", lambda r: pause(r, "tor-0-0:host-0-0-1 holds", 29)),
    ("pauses_in_time", "named after 11 s", lambda r: pause(r, "tor-0-0:host-0-0-1 holds", 41)),
    ("pauses_in_time", "never named", lambda r: pause(r, "tor-0-0:host-0-0-2 holds", 35)),
    ("outcomes_once", "1 probes have no outcome", lambda r: keep_outcomes(r.outcomes, slice(1, None))),
    ("outcomes_once", "240000 probes have no outcome", lambda r: keep_outcomes(r.outcomes, slice(0))),
    ("outcomes_once", "repeats in the first", lambda r: keep_outcomes(r.outcomes, np.r_[0, : len(r.wire.fate)])),
    ("outcomes_once", "repeats in the second", lambda r: keep_outcomes(r.final_outcomes, np.r_[0, : len(r.wire.fate)])),
    ("outcomes_once", "never left", lambda r: put(r.wire.probe_id, 60_000, 60_001)),
    ("outcomes_durable", "lost in the restart", lambda r: keep_outcomes(r.final_outcomes, slice(0))),
    ("outcomes_durable", "changed in the restart", lambda r: put(r.final_outcomes.outcome, 7, Outcome.host_timeout)),
    ("outcomes_in_time", "1 outcomes came late", lambda r: put(r.outcomes.seen_at, 0, 10.1)),
    ("outcomes_in_time", "before the probe", lambda r: put(r.outcomes.seen_at, -1, 70)),
    ("outcomes_true", "got no reply are called answered", lambda r: say(r, LOST[0], Outcome.answered)),
    ("outcomes_true", "a switch lost are called host_timeout", lambda r: say(r, LOST, Outcome.host_timeout)),
    (
        "outcomes_true",
        "a host failed are called network_timeout",
        lambda r: say(r, STALLED[:99], Outcome.network_timeout),
    ),
    ("outcomes_true", "were answered are called network_timeout", lambda r: say(r, slice(20), Outcome.network_timeout)),
    ("outcomes_decided", "answered probes are undecided", lambda r: say(r, slice(300), Outcome.insufficient_evidence)),
    ("outcomes_decided", "in plain view", lambda r: say(r, STALLED, Outcome.insufficient_evidence)),
    ("no_false_alerts", "names a sound switch", lambda r: add_alert(r, "leaf-0-0", 12, listing(LOST))),
    ("no_false_alerts", "names a sound switch", lambda r: change(r.alerts, 0, seen_at=4)),
    ("no_false_alerts", "names a sound switch", lambda r: change(r.final_alerts, 0, switch="border-0")),
    ("alert_evidence", "only 1 of its 1", lambda r: change(r.alerts, 0, evidence=listing(LOST[[0, 0]]))),
    ("alert_evidence", "only 0 of", lambda r: change(r.alerts, 0, evidence=listing(LOST, leg="reply"))),
    ("alert_evidence", "only 0 of", lambda r: change(r.alerts, 0, evidence=listing(LOST, switch="leaf-0-0"))),
    ("alert_evidence", "1 unmarked", lambda r: put(r.wire.marked, LOST[0], False)),
    ("no_blind_alerts", "no mirror coverage", lambda r: change(r.episodes, 2, switches=frozenset([FAULTY]), start=4)),
    ("no_host_alerts", "while hosts are overloaded", lambda r: add_alert(r, SURGING, 35, [])),
    ("no_host_alerts", "hosts delayed or dropped", lambda r: change(r.alerts, 0, evidence=listing(STALLED[:5]))),
    ("alerts_in_time", "never alerted", lambda r: r.alerts.clear()),
    ("alerts_in_time", "alerted after 10.1 s", lambda r: change(r.alerts, 0, seen_at=15.1)),
    ("alerts_resolve", "still open", lambda r: r.alerts.pop()),
    ("coverage_read", "could not be read", lambda r: r.coverage.__delitem__(slice(20, 25))),
    ("never_falsely_healthy", "is not called unobserved", lambda r: change_coverage(r, unobserved=frozenset())),
    ("never_falsely_healthy", "has an open alert", lambda r: change_coverage(r, faulty=frozenset())),
    ("overdue_never_healthy", "longer than its alert may take", lambda r: change(r.coverage, 16, faulty=frozenset())),
    ("never_falsely_healthy", "nothing is watching", lambda r: [fail(r, f"prober-{n}", 40, 55) for n in range(2)]),
    ("healthy_when_quiet", "undisturbed switches", lambda r: change_coverage(r, partial=frozenset(r.layout.switches))),
    ("healthy_is_earned", "for each ToR called healthy", lambda r: put(r.wire.sent_at, slice(None, None, 2), -5)),
    ("alerts_ordered", "first reading", lambda r: r.alerts.reverse()),
    ("alerts_ordered", "first reading", lambda r: r.alerts.append(r.alerts[-1])),
    ("alerts_ordered", "first reading", lambda r: change(r.alerts, 2, state="firing")),
    (
        "alerts_fire_once",
        "with no other fault",
        lambda r: change(r.alerts, 2, state="firing", kind="blackhole", seen_at=12),
    ),
    (
        "alerts_fire_once",
        "with no other fault",
        lambda r: change(r.alerts, 2, state="firing", peer="leaf-0-0", seen_at=12),
    ),
    ("alerts_ordered", "second reading", lambda r: change(r.final_alerts, 0, state="resolved")),
    ("alerts_durable", "was lost in the restart", lambda r: r.final_alerts.pop()),
    ("alerts_durable", "changed in the restart", lambda r: change(r.final_alerts, 0, evidence=[])),
    ("alerts_durable", "acknowledgement tor-0-1 #4 was lost", lambda r: r.acks.append((FAULTY, 4))),
    ("alerts_acknowledged", "could not be acknowledged", lambda r: r.acks.clear()),
    ("events_ran", "not when planned", lambda r: change(r.episodes, 1, start=32)),
    ("events_ran", "not every event", lambda r: r.episodes.pop()),
    ("faults_bit", "does not fit its rate", lambda r: change(r.episodes, 0, matched=1_000_000)),
    ("faults_bit", "at another switch", lambda r: put(r.wire.switch, LOST[0], 0)),
    ("noise_bit", "delayed or dropped only 0", lambda r: put(r.wire.fate, STALLED, Fate.answered)),
    ("noise_bit", "background loss", lambda r: setattr(r.scenario.noise, "loss", 0.001)),
    ("probe_load", "marked probes a second", lambda r: put(r.wire.marked, slice(15_000), False)),
    ("every_nic_probed", "such as NIC 3", lambda r: put(r.wire.nic, r.wire.nic == 3, 2)),
    ("wire_is_whole", "entered the fabric twice", lambda r: put(r.wire.probe_id, 1, 0)),
    ("wire_is_whole", "the lab's count implies", lambda r: setattr(r.run, "probes_sent", 250_000)),
    ("budget_kept", "over the budget", lambda r: setattr(r.scenario, "probe_budget", 100)),
    ("copy_load", "the switches sent", lambda r: setattr(r.run, "copies_sent", 1000)),
    ("copies_taken_in", "took in only", lambda r: setattr(r.run, "copies_received", 1000)),
    ("nic_cap_kept", "over the cap of 150", lambda r: setattr(r.scenario, "nic_cap", 150)),
    ("faults_bit", "does not fit its rate", lambda r: change(r.episodes, 0, overtaken=100)),
    ("noise_bit", "background loss", lambda r: setattr(r.scenario.noise, "loss", (1e-4, 1e-3))),
    ("conditions_bit", "dropped only 0", lambda r: happen(r, "host_off", rack=SOUND)),
    ("conditions_bit", "dropped only 0", lambda r: happen(r, "congestion", switch=SOUND, rate=0.1)),
    ("conditions_bit", "dropped only 0", lambda r: happen(r, "prober_loss", prober="prober-0", rate=0.5)),
    ("conditions_bit", "no prober_loss", lambda r: put(r.wire.fate, 0, Fate.prober_dropped)),
    ("outcomes_true", "no reply are called answered", lambda r: put(r.wire.fate, 0, Fate.prober_dropped)),
    ("alerts_in_time", "first came alert", lambda r: change(r.alerts, 0, severity="warning")),
    ("alerts_in_time", "never", lambda r: happen(r, "congestion", 12, switch=FAULTY, rate=0.01, expect="alert")),
    ("no_false_alerts", "is not true of", lambda r: change(r.alerts, 0, kind="congestion")),
    ("no_false_alerts", "is not true of", lambda r: update(r, 46, peer="leaf-0-0")),
    ("no_false_alerts", "is not true of", lambda r: [change(r.alerts, 0, severity="warning"), update(r, 46)]),
    ("no_false_alerts", "fired during", lambda r: happen(r, "maintenance", 0, switch=FAULTY)),
    ("no_false_alerts", "is not true of", lambda r: congest(r, 0.0002, "warning")),
    ("no_needless_pages", "pages for", lambda r: congest(r, 0.01, "critical")),
    ("no_needless_pages", "pages for", lambda r: setattr(r.episodes[0].spec, "rate", 0.0002)),
    ("alert_evidence", "only 0 of", lambda r: put(r.wire.event, LOST, happen(r, "host_off", rack=FAULTY))),
    ("alert_evidence", "only 0 of", lambda r: update(r, 12, evidence=[])),
    ("alerts_precise", "puts it on one link", lambda r: change(r.alerts, 0, peer="leaf-0-0")),
    ("alerts_precise", "a sound chip", lambda r: change(r.alerts, 0, chip=1)),
    ("alerts_precise", "does not name the link", lambda r: setattr(r.episodes[0].spec, "peer", "leaf-0-0")),
    ("alerts_precise", "wrong rate", lambda r: change(r.alerts, 0, loss=0.0041)),
    ("alerts_precise", "wrong rate", lambda r: happen(r, "loss", 21, switch=FAULTY, rate=0.3)),
    ("alerts_precise", "no open alert", lambda r: change(r.alerts, 2, seen_at=12)),
    ("alert_kinds_true", "wrong kind", lambda r: change(r.alerts, 0, kind="blackhole")),
    ("alert_kinds_true", "wrong kind", lambda r: change(r.alerts, 0, kind="down")),
    ("no_false_all_clear", "all-clear", lambda r: change(r.alerts, 2, seen_at=18)),
    ("no_false_all_clear", "all-clear", lambda r: change(r.alerts, 2, seen_at=12)),
    ("no_false_all_clear", "all-clear", lambda r: update(r, 18, severity="warning")),
    ("no_false_all_clear", "all-clear", lambda r: update(r, 18, kind="congestion")),
    ("alerts_resolve", "still open", lambda r: [r.alerts.pop(), happen(r, "congestion", switch=FAULTY, rate=0.01)]),
    ("alerts_ordered", "follows #3", lambda r: r.alerts.append(replace(r.alerts[0], seq=4, state="updated"))),
    ("alerts_durable", "changed in the restart", lambda r: change(r.final_alerts, 0, severity="warning")),
    ("never_falsely_healthy", "must not read", lambda r: happen(r, "switch_off", switch=SOUND)),
    ("never_falsely_healthy", "must not read", lambda r: happen(r, "maintenance", switch=SOUND)),
    ("never_falsely_healthy", "must not read", lambda r: happen(r, "host_off", rack=SOUND)),
    ("never_falsely_healthy", "must not read", lambda r: happen(r, "loss", switch=SOUND, rate=1, expect="not_healthy")),
    ("healthy_when_quiet", "undisturbed", lambda r: doubt_all_after(r, "rebalance", switch="*")),
    ("healthy_when_quiet", "undisturbed", lambda r: doubt_all_after(r, "host_off", rack="tor-*", share=0.1)),
    ("healthy_when_quiet", "undisturbed", lambda r: doubt_all_after(r, "prober_loss", prober="prober-0", rate=0.01)),
    ("notices_true", "has no cause", lambda r: notify(r, "hosts_silent", SURGING, 61)),
    ("notices_true", "has no cause", lambda r: notify(r, "hosts_off", SURGING, 35)),
    ("notices_true", "has no cause", lambda r: notify(r, "last_hop_loss", SOUND, 10)),
    ("notices_true", "has no cause", lambda r: notify(r, "host_moved", SOUND, 10)),
    ("notices_true", "has no cause", lambda r: notify(r, "blind", "", 10)),
    ("notices_true", "has no cause", lambda r: notify(r, "blind", "", 55)),  # while one mirror is off
    ("no_stale_alerts", "after its fault ended", lambda r: change(r.alerts, 0, seen_at=41)),
    ("no_all_clear_between_spells", "comes back", lambda r: happen(r, "loss", 40, switch=FAULTY, rate=0.001)),
    ("no_blind_all_clear", "resolves 13 s into", lambda r: change(r.alerts, 2, seen_at=18)),
    ("no_blind_all_clear", "resolves 13 s into", lambda r: clear_at_sound_end(r)),
    ("growth_true", "no fault has grown", lambda r: update(r, 18, grew="loss")),
    (
        "growth_is_said",
        "does not say so",
        lambda r: [change(r.alerts, 0, severity="warning"), update(r, 12, severity="critical")],
    ),
    ("growth_is_said", "does not say so", lambda r: [change(r.alerts, 0, peer=LEAF), update(r, 12, peer="leaf-0-1")]),
    ("no_tracebacks", "2 tracebacks", lambda r: r.run.tracebacks.update({"analyzer-0.log": 2})),
    ("never_falsely_healthy", "must not read", lambda r: happen(r, "rack_excluded", switch=SOUND)),
    ("no_unprobed_all_clear", "no probe could meet", lambda r: happen(r, "rack_excluded", 19, switch=FAULTY)),
    ("wire_is_whole", "do not go with its fate", lambda r: put(r.wire.switch, 0, 1)),
    ("wire_is_whole", "a NIC or a time", lambda r: put(r.wire.nic, 0, NICS)),
    ("untested_is_said", "east-west", lambda r: happen(r, "decap_limit", switch="tor-0-*", per_second=0)),
    ("never_falsely_healthy", "must not read", lambda r: happen(r, "host_firewall", rack=SOUND)),
    (
        "every_alert_precise",
        "one link",
        lambda r: [change(r.episodes, 0, end=17), change(r.alerts, 0, peer="leaf-0-0")],
    ),
    (
        "every_alert_precise",
        "wrong rate",
        lambda r: [happen(r, "loss", 6, switch="leaf-0-0", rate=0.001), change(r.alerts, 0, loss=0.1)],
    ),
    (
        "watched_after_return",
        "no switch read healthy",
        lambda r: [fail(r, "analyzer-0", 30, 40), change(r.coverage, 42, partial=frozenset(r.layout.switches))],
    ),
    ("notices_in_time", "`host_moved` at", lambda r: r.scenario.topology_mistakes.append(SWAP)),
    ("alert_details_true", "on the way across", lambda r: tell(r, direction="across")),
    ("no_fault_hidden", "does not name the link, and so hides", lambda r: list_ports(r, bad=(3, 4), listed=(3, 5))),
    ("listed_links_true", "that link has no fault", lambda r: list_ports(r, bad=(3, 4), listed=(3, 4, 5))),
    ("unlocated_loss_true", "no event loses any", add_unlocated_loss),
    ("no_fault_hidden", "puts it on one link, and so hides", lambda r: hide_behind_port(r, peer="host-0-1-3")),
    ("link_alerted_once", "is a second alert", fire_from_far_end),
    ("no_update_storms", "6 updates", lambda r: storm(r, range(10, 16))),
    ("every_fault_alerted", "never got", lambda r: r.alerts.clear()),
    ("every_fault_alerted", "never got", lambda r: tell(r, severity="warning")),
    ("no_unprobed_all_clear", "no probe could meet", lambda r: happen(r, "switch_off", 15, switch=FAULTY)),
]


def test_a_sound_record_passes():
    verdict = verdict_on(sound_record())
    assert verdict.held, verdict.problems
    assert not [problem for check in CHECKS for problem in complaints(sound_record(), check)]
    assert verdict.summary(True).endswith("system 2.00 cores; time to alert p50 4.50 s, p99 4.50 s, worst 4.50 s")


def test_a_crashed_process_fails_a_drill_that_kept_every_promise():
    record = sound_record()
    record.run.crashes.append("prober-0.log")
    assert not verdict_on(record).held


@pytest.mark.parametrize(("is_listed", "has_spread"), [(True, False), (True, True), (False, False)])
def test_a_link_may_become_its_switch_without_a_page_only_if_that_was_listed_and_is_no_new_fault(is_listed, has_spread):
    record, causes = sound_record(), [Cause(kind="fault", switches=[FAULTY], text="")]
    change(record.alerts, 0, peer=LEAF, either=Either(causes=causes) if is_listed else None)
    change(record.alerts, 1, peer=LEAF, either=record.alerts[0].either)
    if has_spread:
        happen(record, "loss", 15, switch=FAULTY, rate=0.1)
    update(record, 18, peer=None, either=None)
    assert bool(complaints(record, "growth_is_said")) == (has_spread or not is_listed)


def test_an_update_in_between_does_not_excuse_a_fault_that_has_spread_without_a_page():
    record, either = sound_record(), Either(causes=[Cause(kind="fault", switches=[FAULTY], text="")])
    for index in (0, 1):
        change(record.alerts, index, peer=LEAF, either=either)
    happen(record, "loss", 15, switch=FAULTY, rate=0.1)
    update(record, 16)
    record.alerts[3:] = [replace(record.alerts[2], seq=4, seen_at=18, peer=None, either=None)]
    assert complaints(record, "growth_is_said")


def test_a_second_fault_may_page_again():
    record = sound_record()
    happen(record, "loss", 15, switch=FAULTY, rate=0.1)
    update(record, 18, grew="loss")
    assert not complaints(record, "growth_true")


@pytest.mark.parametrize(
    ("fault", "said", "sort"),
    [
        ({"peer": LEAF}, {}, "vague"),
        ({"peer": LEAF}, {"peer": "leaf-0-1"}, "false"),
        ({}, {"peer": LEAF}, "false"),
        ({"kind": "blackhole"}, {}, "vague"),
        ({}, {"kind": "blackhole"}, "false"),
    ],
)
def test_an_alert_that_says_too_little_fails_too_but_is_told_from_a_false_one(fault, said, sort):
    record = sound_record()
    change(record.episodes, 0, spec=record.episodes[0].spec.model_copy(update=fault))
    change(record.alerts, 0, **said)
    problems = findings.findings_of(record, [CHECKS["alerts_precise"], CHECKS["alert_kinds_true"]]).problems
    assert [*map(findings.sort_of, problems)] == [sort]


def test_every_check_is_shown_to_fail():
    assert {check for check, _, _ in BREAKAGES} == set(CHECKS)


@pytest.mark.parametrize(("check", "complaint", "breakage"), BREAKAGES, ids=[case[0] for case in BREAKAGES])
def test_a_broken_record_is_caught(check, complaint, breakage):
    record = sound_record()
    breakage(record)
    problems = complaints(record, check)
    assert any(complaint in problem for problem in problems), problems
    assert CHECKS[check] not in EVERY_CHECK or check in verdict_on(record).failed_checks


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
    assert bool(complaints(record, "never_falsely_healthy")) != rightly


@pytest.mark.parametrize(("kept", "is_changed"), [(2, False), (1, True)])
def test_an_alert_with_parts_has_changed_only_if_its_parts_have(kept, is_changed):
    record = sound_record()
    list_ports(record, bad=(3, 4), listed=(3, 4))
    parts = tuple(replace(part, seen_at=math.inf) for part in record.alerts[0].parts[:kept])
    record.final_alerts[0] = replace(record.alerts[0], seen_at=math.inf, parts=parts)
    assert bool(complaints(record, "alerts_durable")) == is_changed


def test_an_open_alert_may_fire_again_for_a_second_fault():
    record = sound_record()
    record.episodes.append(replace(record.episodes[0], index=3, start=11))
    change(record.alerts, 2, state="firing", kind="blackhole", seen_at=12)
    assert not complaints(record, "alerts_fire_once")


def test_an_alert_may_begin_as_a_vague_warning_and_be_updated():
    record = sound_record()
    update(record, 14, grew="severity")
    change(record.alerts, 0, severity="warning", peer="leaf-0-0", loss=0.0001)
    record.final_alerts = record.alerts
    record.coverage = [replace(r, faulty=frozenset([FAULTY] * (10 <= r.seen_at < 50))) for r in record.coverage]
    verdict = verdict_on(record)
    assert (verdict.failed_checks, verdict.times_to_alert_s) == (set(), [9])


def test_an_update_that_is_no_news_may_come_long_after_the_fault():
    record = sound_record()
    update(record, 46, loss=0.0001)
    assert not complaints(record, "no_false_alerts")


def test_a_fabric_without_ip_in_ip_passes_once_east_west_is_said_to_be_untested():
    record = sound_record()
    happen(record, "decap_limit", switch="*", per_second=0)
    change_coverage(record, caveats=("east-west traffic, since no switch ends IP-in-IP",))
    assert not complaints(record, "untested_is_said")


def test_heavy_congestion_may_get_a_warning():
    record = sound_record()
    congest(record, 0.01, "warning")
    assert not complaints(record, "no_false_alerts") + complaints(record, "no_needless_pages")


@pytest.mark.parametrize(
    ("kind", "fields", "notice"),
    [
        ("host_off", {"host": "host-0-0-1"}, ("hosts_off", SOUND)),
        ("link_down", {"switch": SOUND, "peer": "leaf-0-0"}, ("link_shut", SOUND)),
        ("link_down", {"switch": SOUND, "peer": "leaf-0-0"}, ("link_shut", "leaf-0-0")),
        ("switch_off", {"switch": "leaf-0-0"}, ("unreachable", "leaf-0-0")),
        ("maintenance", {"switch": "leaf-0-0"}, ("maintenance", "leaf-0-0")),
        ("decap_limit", {"switch": SOUND, "per_second": 0}, ("decap_limited", SOUND)),
        ("prober_loss", {"prober": "prober-1", "rate": 0.001}, ("prober_loss", "prober-1")),
    ],
)
@pytest.mark.parametrize(
    ("at", "in_time", "true"), [(29, False, False), (40, True, True), (41, False, True), (81, False, False)]
)
def test_a_condition_gets_its_notice_in_time_and_only_then(kind, fields, notice, at, in_time, true):
    record = sound_record()
    record.wire.event[0] = happen(record, kind, **fields)
    record.wire.fate[0], record.wire.switch[0] = Fate.switch_dropped, record.layout.number[SOUND]
    notify(record, *notice, at)
    assert (not complaints(record, "notices_in_time"), not complaints(record, "notices_true")) == (in_time, true)


@pytest.mark.parametrize(("failed", "is_true"), [(["prober-0"], False), (["prober-0", "prober-1"], True)])
def test_a_failed_prober_makes_hopsight_blind_only_if_it_was_the_last(failed, is_true):
    record = sound_record()
    for node in failed:
        change(record.episodes, happen(record, "kill", process=node), nodes=(node,))
    notify(record, "blind", "", 40)
    assert (not complaints(record, "notices_true")) == is_true


@pytest.mark.parametrize(("unlisted_at", "is_true"), [(10, True), (70, False)])
def test_a_twins_loss_is_ambiguous_only_while_the_faulty_switch_is_unlisted(unlisted_at, is_true):
    change((record := sound_record()).coverage, unlisted_at, unlisted=frozenset([LEAF]))
    alter(record, switch=LEAF)
    change(record.episodes, 0, switches=frozenset([LEAF]))
    notify(record, "ambiguous_loss", "leaf-0-1", 10)
    assert (not complaints(record, "notices_true")) == is_true


@pytest.mark.parametrize(("failed", "excused"), [(["store-0"], False), (["store-0", "store-2"], True)])
def test_only_the_loss_of_the_quorum_excuses_lateness(failed, excused):
    record = sound_record()
    for node in failed:
        fail(record, node, 6, 9)
    record.outcomes.seen_at[0] = 15
    change(record.alerts, 0, seen_at=18)
    assert bool(complaints(record, "outcomes_in_time")) != excused
    assert bool(complaints(record, "alerts_in_time")) != excused


@pytest.mark.parametrize(
    ("fault", "said", "true"),
    [
        ({"direction": "down"}, {"direction": "down"}, True),
        ({"direction": "down"}, {"direction": "any"}, True),
        ({"direction": "down"}, {"direction": "up"}, False),
        ({"direction": "across"}, {"direction": "up"}, False),
        ({}, {"direction": "up"}, True),
        ({"peer": LEAF}, {"direction": "down"}, True),
        ({"peer": LEAF}, {"direction": "up"}, False),
        ({"peer": LEAF, "stage": "egress"}, {"switch": LEAF, "peer": FAULTY, "direction": "up"}, True),
        ({"peer": "host-0-1-3"}, {"direction": "up"}, True),
        ({"peer": "host-0-1-3"}, {"direction": "down"}, False),
        ({"queue": "storage"}, {"traffic_class": "storage"}, True),
        ({"queue": "storage"}, {}, True),
        ({"queue": "storage"}, {"traffic_class": "default"}, False),
        ({}, {"traffic_class": "default"}, False),
        ({"min_bytes": 1000}, {"large_packets": True}, True),
        ({"per_bytes": 1500}, {"large_packets": True}, True),
        ({}, {"large_packets": True}, False),
        ({"kind": "corruption", "direction": "down"}, {"large_packets": True}, False),
    ],
)
def test_an_alert_gives_only_the_direction_class_and_size_of_its_fault(fault, said, true):
    record = sound_record()
    alter(record, **fault)
    tell(record, **said)
    assert (not complaints(record, "alert_details_true")) == true


@pytest.mark.parametrize(("far_end", "uplinks", "true"), [(LEAF, 1, True), (LEAF, 2, False), ("host-0-1-3", 1, False)])
def test_an_alert_on_a_whole_switch_may_list_a_bad_link_as_a_cause_only_if_it_has_no_other(far_end, uplinks, true):
    record = sound_record()
    if uplinks == 1:
        record.layout.neighbours = lambda switch: [LEAF]
    alter(record, peer=LEAF)
    causes = [Cause(kind="link", switches=[FAULTY, far_end], text=""), Cause(kind="fault", switches=[FAULTY], text="")]
    tell(record, either=Either(causes=causes))
    assert (not complaints(record, "alerts_precise") + complaints(record, "every_alert_precise")) == true


@pytest.mark.parametrize(
    ("said", "true"),
    [
        ({}, True),
        ({"direction": "down"}, True),
        ({"direction": "across"}, False),
        ({"peer": "host-0-1-3"}, False),
        ({"traffic_class": "default"}, False),
        ({"large_packets": True}, False),
        ({"kind": "down"}, False),
    ],
)
def test_two_faults_on_one_switch_share_an_alert_that_leaves_out_neither(said, true):
    record = sound_record()
    hide_behind_port(record, **said)
    assert (not complaints(record, "no_fault_hidden")) == true


@pytest.mark.parametrize(("updated_at", "true"), [(30, True), (32, False)])
def test_an_alert_stops_giving_the_direction_of_a_fault_that_another_has_followed(updated_at, true):
    record = sound_record()
    alter(record, direction="down")
    tell(record, direction="down")
    happen(record, "loss", 21, switch=FAULTY, rate=0.001, direction="up")
    update(record, updated_at, direction="up")
    assert (not complaints(record, "no_fault_hidden")) == true


def test_both_ends_of_a_link_may_fire_for_a_fault_each_or_one_after_the_other():
    record = sound_record()
    fire_from_far_end(record)
    happen(record, "loss", 11, switch=LEAF, peer=FAULTY, rate=0.01)
    assert not complaints(record, "link_alerted_once")
    record = sound_record()
    fire_from_far_end(record)
    record.alerts[2:] = [record.alerts[3], replace(record.alerts[2], seen_at=36)]
    assert not complaints(record, "link_alerted_once")


def test_each_switch_of_one_event_may_fire():
    record = sound_record()
    happen(record, "congestion", 30, switch="tor-1-[01]", rate=0.01)
    record.alerts += [replace(record.alerts[0], switch=tor, kind="congestion", seen_at=36) for tor in (SURGING, DARK)]
    assert not complaints(record, "link_alerted_once")


@pytest.mark.parametrize("moments", [range(10, 15), range(15, 25)], ids=["five", "five more once it has ended"])
def test_a_few_updates_are_no_storm(moments):
    record = sound_record()
    storm(record, moments)
    assert not complaints(record, "no_update_storms")


@pytest.mark.parametrize(
    ("worked_on", "at", "first", "pages"),
    [
        (FAULTY, 10, {"severity": "warning"}, True),
        (FAULTY, 10, {}, False),
        (FAULTY, 13.5, {"severity": "warning"}, False),
        (LEAF, 0, {"peer": LEAF}, True),
        (LEAF, 0, {}, False),
    ],
)
def test_maintenance_holds_back_a_rise_to_critical_and_an_alert_from_the_far_end(worked_on, at, first, pages):
    record = sound_record()
    update(record, 14)
    tell(record, **first)
    happen(record, "maintenance", at, switch=worked_on)
    assert bool(complaints(record, "no_false_alerts")) == pages


def test_an_alert_that_comes_late_is_not_one_that_never_came():
    record = sound_record()
    tell(record, seen_at=18)
    assert complaints(record, "alerts_in_time") and not complaints(record, "every_fault_alerted")
    assert "every_fault_alerted" not in findings.LATENESS


@pytest.mark.parametrize(
    ("fault", "true"),
    [
        ({"kind": "blackhole"}, True),
        ({"kind": "loss"}, True),
        ({"kind": "blackhole", "rate": 0.99}, False),
        ({"kind": "blackhole", "eats_mirror": False}, False),
        ({"kind": "blackhole", "direction": "up"}, False),
        ({"kind": "loss", "queue": "storage"}, False),
        ({"kind": "loss", "per_bytes": 1500}, False),
    ],
)
def test_a_switch_may_be_called_down_only_if_it_passes_and_copies_nothing(fault, true):
    record = sound_record()
    alter(record, **{"rate": 1, "direction": "down", "eats_mirror": True} | fault)
    tell(record, kind="down")
    assert (not complaints(record, "alert_kinds_true")) == true


SHUT = {"kind": "link_down", "switch": LEAF, "peer": FAULTY}
NO_DECAP = {"kind": "decap_limit", "switch": FAULTY, "per_second": 0}
LARGE_UP = {"direction": "up", "stage": "egress", "min_bytes": 1000}


@pytest.mark.parametrize(
    ("fault", "gap", "is_out_of_reach"),
    [
        ({"peer": LEAF}, SHUT, True),
        ({"peer": LEAF}, {"kind": "switch_off", "switch": LEAF}, True),
        ({"peer": LEAF}, SHUT | {"switch": "leaf-0-1"}, False),
        ({}, SHUT, False),
        (LARGE_UP, NO_DECAP, True),
        (LARGE_UP, NO_DECAP | {"per_second": 1000}, False),
        (LARGE_UP, NO_DECAP | {"switch": SOUND}, False),
        ({}, NO_DECAP, False),
    ],
)
def test_an_all_clear_is_due_while_probes_can_meet_the_fault_and_forbidden_while_they_cannot(
    fault, gap, is_out_of_reach
):
    record = sound_record()
    alter(record, **fault)
    tell(record, peer=fault.get("peer"))
    index = happen(record, at=15, **gap)
    assert bool(complaints(record, "no_unprobed_all_clear")) == is_out_of_reach
    record = replace(record, alerts=record.alerts[:-1])
    assert (not complaints(record, "alerts_resolve")) == is_out_of_reach
    change(record.episodes, index, end=30)
    assert complaints(record, "alerts_resolve")


def test_leaves_without_ip_in_ip_must_be_said_to_leave_east_west_untested():
    record = sound_record()
    happen(record, "decap_limit", switch="leaf-*", per_second=0)
    assert complaints(record, "untested_is_said")


@pytest.mark.parametrize(("switch", "at", "excused"), [(FAULTY, 0, True), (SOUND, 0, False), (FAULTY, 40, False)])
def test_an_early_egress_copy_excuses_only_its_own_tors_last_hop_and_only_meanwhile(switch, at, excused):
    record = sound_record()
    alter(record, stage="egress")
    record.wire.nic[LOST] = 4  # the first of the second rack
    say(record, LOST, Outcome.host_timeout)
    happen(record, "early_egress_copy", at, switch=switch)
    assert (not complaints(record, "outcomes_true")) == excused
    alter(record, stage="ingress")
    assert complaints(replace(record), "outcomes_true")


@pytest.mark.parametrize(("switch", "excused"), [(SURGING, True), (SOUND, False)])
def test_an_early_egress_copy_lets_only_its_own_racks_timeouts_be_undecided(switch, excused):
    record = sound_record()
    say(record, STALLED, Outcome.insufficient_evidence)
    happen(record, "early_egress_copy", 20, switch=switch)
    assert (not complaints(record, "outcomes_decided")) == excused


@pytest.mark.parametrize(("rack", "at", "excused"), [(FAULTY, 0, True), (SOUND, 0, False), (FAULTY, 40, False)])
def test_firewalls_excuse_few_lost_replies_only_from_their_own_racks_and_only_meanwhile(rack, at, excused):
    record = sound_record()
    alter(record, direction="up", rate=1)
    change(record.episodes, 0, matched=len(LOST))
    happen(record, "host_firewall", at, rack=rack)
    assert (not complaints(record, "faults_bit")) == excused


@pytest.mark.parametrize(
    ("switch", "share", "excused"), [("*", 0.1, True), ("tor-*", 0.75, True), ("tor-*", 0.1, False)]
)
def test_a_small_mtu_excuses_only_the_copies_of_its_own_tiers(switch, share, excused):
    record = sound_record()
    record.run.copies_received = int(share * record.run.copies_sent)
    happen(record, "mirror_mtu", switch=switch)
    assert (not complaints(record, "copies_taken_in")) == excused


@pytest.mark.parametrize(("switch", "at", "excused"), [(SURGING, 25, True), (SOUND, 25, False), (SURGING, 39, False)])
def test_stalled_hosts_need_not_delay_probes_that_their_dead_tor_keeps_from_them(switch, at, excused):
    record = sound_record()
    record.wire.fate[STALLED] = Fate.answered
    happen(record, "switch_down", at, switch=switch)
    assert (not complaints(record, "noise_bit")) == excused


@pytest.mark.parametrize(
    "fault",
    [
        {"direction": "across"},
        {"direction": "up", "min_bytes": 1000},
        {"kind": "corruption", "keeps_checksum": True},
        {"every": 1, "active": 0.1},
    ],
)
def test_a_fault_that_lets_their_probes_through_does_not_excuse_them(fault):
    record = sound_record()
    record.wire.fate[STALLED] = Fate.answered
    happen(record, at=25, **{"kind": "loss", "switch": SURGING, "rate": 1} | fault)
    assert complaints(record, "noise_bit")


@pytest.mark.parametrize(("open_until", "true"), [(74, True), (78, False)])
def test_the_time_for_an_all_clear_stands_still_while_a_link_is_shut_and_does_not_begin_again(open_until, true):
    record = sound_record()
    alter(record, peer=LEAF)
    change(record.episodes, 0, start=0, end=1)
    tell(record, peer=LEAF)
    change(record.episodes, happen(record, at=15, **SHUT), end=20)
    change(record.alerts, 2, seen_at=open_until)
    assert (not complaints(record, "alerts_resolve")) == true


def test_no_check_changes_the_history_that_another_is_reading() -> None:
    record = sound_record()
    record.alerts = record.final_alerts = record.acks = []  # so the faulty switch has none
    verdict_on(record)
    assert not record.history
