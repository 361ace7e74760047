"""Promise 1, and what the API says of the outcome feed and of probe lookups."""

import json
from fnmatch import fnmatch

import numpy as np

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.clients import PARTITIONS
from hopsight_lab.audit.record import LIMIT_S, Record, find

PINNED = ["pinned-0", "pinned-1"]
PARTS = [f"part-{part}" for part in range(PARTITIONS)]
ON_THE_LINE = 1e-4  # the lab and the prober may disagree on a reply that takes just 1 s
NEVER = 1e-5  # a tenth of the quietest loss of interest
UNDECIDED = 0.1  # three failed probers and the full restart cost about 3 s each
WRONG_SIDE = 0.02  # host or network rests on one or two copies, and the drill loses 1% of them


def every_probe_has_one_outcome(record: Record) -> Findings:
    ranges = record.outcomes("ranges")
    if overlaps := np.sum((ranges["probe_id"] + ranges["count"].astype(int))[:-1] > ranges["probe_id"][1:]):
        yield f"{overlaps} ranges overlap"
    if missing := np.sum(_outcomes_of(record, record.wire["probe_id"]) == ""):
        yield f"{missing} probes on the wire are in no range"
    sampled = record.wire["probe_id"][record.wire["probe_id"] % record.sample == 0]
    for readers in [*([reader] for reader in PINNED), PARTS]:
        ids = np.sort(np.concatenate([record.outcomes(reader)["probe_id"] for reader in readers]))
        if repeats := np.sum(ids[1:] == ids[:-1]):
            yield f"{readers} got {repeats} repeats"
        if missing := np.sum(~find(ids, sampled)[1]):
            yield f"{readers} missed {missing} probes"
        if strays := np.sum(ids % record.sample != 0):
            yield f"{readers} got {strays} probes from outside the sample"
    return f"{ranges['count'].sum():,} outcomes without overlap, {len(record.wire['probe_id']):,} found from the wire"


def outcomes_come_in_time(record: Record) -> Findings:
    sampled = record.wire["probe_id"] % record.sample == 0
    ids, sent_at = record.wire["probe_id"][sampled], record.wire["sent_at"][sampled]
    seen_at = np.full(len(ids), np.inf)
    for feed in map(record.outcomes, PINNED):
        rows, found = find(feed["probe_id"], ids)
        seen_at = np.minimum(seen_at, np.where(found, feed["seen_at"][rows], np.inf))
    waits_s = seen_at - record.clock_starts(sent_at)
    if late := np.sum(waits_s > LIMIT_S):
        yield f"{late} were late; the worst was sent at {record.when(sent_at[waits_s.argmax()])}"
    return f"{len(ids):,} probes, p50 {np.median(waits_s):.1f} s, worst {waits_s.max():.1f} s"


def outcomes_are_true(record: Record) -> Findings:
    wire, told = record.wire, _outcomes_of(record, record.wire["probe_id"])
    clear, figures = wire["marked"] & ~_either_could_be_true(record), []
    by_switch = np.isin(wire["fate"], ["switch_dropped", "corrupted_dropped", "prober_dropped"])
    by_host = np.isin(wire["fate"], ["late", "host_dropped"])
    for what, rows, untrue, most in (
        ("dropped called answered", by_switch | (wire["fate"] == "host_dropped"), ["answered"], 0.0),
        ("answered put on hosts", wire["fate"] == "answered", ["host_timeout"], ON_THE_LINE),
        ("answered put on the network", wire["fate"] == "answered", ["network_timeout"], NEVER),
        ("answered left undecided", wire["fate"] == "answered", ["insufficient_evidence"], UNDECIDED),
        ("switches' drops put on hosts", by_switch & clear, ["host_timeout"], WRONG_SIDE),
        ("hosts' silences put on the network", by_host & clear, ["network_timeout"], WRONG_SIDE),
    ):
        wrong = np.isin(told[rows], untrue)
        figures.append(f"{wrong.sum()} of {len(wrong):,} {what}")
        if wrong.sum() > most * len(wrong):
            yield f"{figures[-1]}, such as {wire['probe_id'][rows][wrong][0]}"
    for fault in record.faults:  # a dead switch's drops must not hide those of a quiet one
        said = told[by_switch & clear & (wire["event"] == fault["index"])]
        if (wrong_side := np.sum(said == "host_timeout")) > 2 + len(said) / 5:
            yield f"{wrong_side} of {len(said)} drops by {fault['switch']} were put on hosts"
    feed = record.outcomes(PINNED[0])
    inside = (feed["seen_at"] > record.run["started_at"] + 2 * LIMIT_S) & (feed["seen_at"] < record.run["ended_at"])
    decided = feed["probe_id"][inside & (feed["outcome"] != "insufficient_evidence")]
    if invented := np.sum(~find(wire["probe_id"], decided)[1]):
        yield f"{invented} probes were decided but never sent"
    return ", ".join(figures)


def outcomes_survive_and_every_reader_agrees(record: Record) -> Findings:
    for reader in [*PINNED, *PARTS, "again"]:
        feed = record.outcomes(reader)
        told = _outcomes_of(record, feed["probe_id"])
        if changed := np.sum((told != "") & (told != feed["outcome"])):
            yield f"{reader} differs from the ranges in {changed} outcomes"
    live, again = record.outcomes(PINNED[0]), record.outcomes("again")["probe_id"]
    before = live["probe_id"][live["seen_at"] < record.run["ended_at"]]
    if lost := np.sum(~find(again, before)[1]):
        yield f"{lost} outcomes were gone after everything was killed"
    if repeats := np.sum(again[1:] == again[:-1]):
        yield f"the second reading has {repeats} repeats"
    return f"7 readers; {len(before):,} outcomes read again after everything was killed"


def the_second_reading_reached_the_end(record: Record) -> Findings:
    """If not, what other checks call lost may only be unread."""
    if not any(row["seen_at"] > record.run["ended_at"] for row in record.answers["read_again"]):
        yield "it had not caught up when the run ended"
    return f"{len(record.outcomes('again')['probe_id']):,} outcomes"


def lookups_agree_with_the_feed(record: Record) -> Findings:
    traces = [row for row in record.answers["commands"] if row["words"][0] == "trace" and row["code"] == 0]
    reports = [json.loads(row["out"]) for row in traces]
    for row in record.answers["lookups"]:
        if row["code"] == 200:
            reports.append(row["body"])
        else:
            yield f"{row['code']} for {row['probe_id']}, which the feed had given, at {record.when(row['seen_at'])}"
    ids = np.array([int(report["probe_id"]) for report in reports])
    for report, told, row, sent in zip(
        reports, _outcomes_of(record, ids), *find(record.wire["probe_id"], ids), strict=True
    ):
        if told not in ("", report["outcome"]):
            yield f"{report['probe_id']} is {told} in the feed, and {report['outcome']} when looked up"
        if sent and report["marked"] not in (None, record.wire["marked"][row]):
            yield f"{report['probe_id']} has the wrong mark"
    return f"{len(reports)} lookups, {len(traces)} of them by `hopsight trace`"


def an_alerts_probes_are_shown_and_trace_answers(record: Record) -> Findings:
    """`trace` may say that no node can answer only if the stores have just had no quorum, or the archive is away."""
    for row in record.answers["evidence"]:
        if row["code"] != 200 or not row["body"]["hops"]:
            yield f"{row['code']} and no hops for a probe of {row['switch']}'s alert, at {record.when(row['seen_at'])}"
    traces = [row for row in record.answers["commands"] if row["words"][0] == "trace"]
    gaps = [(start, end + LIMIT_S) for start, end, role in record.outages if role == "store"]
    gaps += [(chore["started_at"], chore["ended_at"]) for chore in record.chores("unmount_archive")]
    for row in traces:
        excused = any(start < row["seen_at"] and row["asked_at"] < end for start, end in gaps)
        excused &= row["code"] == 1 and row["err"].startswith("no API node can answer")
        if row["code"] and not excused and row["seen_at"] < record.run["ended_at"]:
            yield f"`hopsight trace` exited {row['code']} at {record.when(row['seen_at'])}: {row['err']!r}"
    early = sum(row["body"].get("outcome", "") is None for row in record.answers["evidence"])
    return f"{len(record.answers['evidence'])} of alerts' probes, {early} before their outcome; {len(traces)} traces"


def _either_could_be_true(record: Record) -> np.ndarray:
    """The host was off, a ToR ate the reply with its copy, or a switch dropped one that was already late."""
    wire = record.wire
    eating = [fault["index"] for fault in record.faults if fault.get("eats_mirror") and "tor" in fault["switch"]]
    either = np.isin(wire["event"], eating)
    fabric = record.scenario["fabric"]
    racks = [f"tor-{pod}-{tor}" for pod in range(fabric["pods"]) for tor in range(fabric["tors_per_pod"])]
    for surge in record.events_of("host_stall"):
        stalled = [number for number, rack in enumerate(racks) if fnmatch(rack, surge.get("rack", ""))]
        during = (surge["started_at"] <= wire["sent_at"]) & (wire["sent_at"] <= surge["ended_at"])
        either |= during & np.isin(wire["nic"] // fabric["hosts_per_tor"], stalled)
    host_off = np.isin(wire["event"], [event["index"] for event in record.events_of("host_off")])
    return host_off | (either & (wire["leg"] == "reply"))


def _outcomes_of(record: Record, ids: np.ndarray) -> np.ndarray:
    """From the unsampled feed; empty where it has none."""
    ranges = record.outcomes("ranges")
    rows = np.searchsorted(ranges["probe_id"], ids, side="right") - 1
    inside = (rows >= 0) & (ids < ranges["probe_id"][rows] + ranges["count"][rows].astype(int))
    return np.where(inside, ranges["outcome"][rows], "")
