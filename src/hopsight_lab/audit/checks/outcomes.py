"""Promise 1, and what the API says of the outcome feed and of probe lookups."""

import json

import numpy as np

from hopsight.base.records import Outcome
from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.clients import PARTITIONS
from hopsight_lab.audit.record import LIMIT_S, Record
from hopsight_lab.record.record import NULL, find

PINNED = ["pinned-0", "pinned-1"]
PARTS = [f"part-{part}" for part in range(PARTITIONS)]


def the_unsampled_feed_has_every_probe_once(record: Record) -> Findings:
    ranges = record.outcomes("ranges")
    if overlaps := np.sum((ranges["probe_id"] + ranges["count"].astype(int))[:-1] > ranges["probe_id"][1:]):
        yield f"{overlaps} ranges overlap"
    if missing := np.sum(outcomes_of(record, record.wire["probe_id"]) == NULL):
        yield f"{missing} probes on the wire are in no range"
    return f"{ranges['count'].sum():,} outcomes without overlap, {len(record.wire['probe_id']):,} found from the wire"


def every_reader_agrees_with_the_unsampled_feed(record: Record) -> Findings:
    readers = [*PINNED, *PARTS, "again"]
    for reader in readers:
        feed = record.outcomes(reader)
        told = outcomes_of(record, feed["probe_id"])
        if changed := np.sum((told != NULL) & (told != feed["outcome"])):
            yield f"{reader} differs from the ranges in {changed} outcomes"
        if strays := np.sum(feed["probe_id"] % record.sample != 0):
            yield f"{reader} got {strays} probes from outside the sample"
    return f"{len(readers)} readers"


def the_second_reading_reached_the_end(record: Record) -> Findings:
    """If the second reading fell short, what other checks call lost may only be unread."""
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
        reports, outcomes_of(record, ids), *find(ids, record.wire["probe_id"]), strict=True
    ):
        if told != NULL and (name := Outcome(told).name) != report["outcome"]:
            yield f"{report['probe_id']} is {name} in the feed, and {report['outcome']} when looked up"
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


def outcomes_of(record: Record, ids: np.ndarray) -> np.ndarray:
    """Each probe's outcome in the unsampled feed, or NULL where that has none."""
    ranges = record.outcomes("ranges")
    rows = np.searchsorted(ranges["probe_id"], ids, side="right") - 1
    inside = (rows >= 0) & (ids < ranges["probe_id"][rows] + ranges["count"][rows].astype(int))
    return np.where(inside, ranges["outcome"][rows], NULL)
