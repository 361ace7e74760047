"""The second half of promise 4, and what hopsight says of itself in its status, metrics and refusals."""

import json

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import LIMIT_S, Record, not_healthy
from hopsight_lab.audit.scenario import looks_like_hosts

NOTICE_S = 5  # no document says how soon a failed node shows
LONG_OUTAGE_S = 60


def loss_that_looks_like_the_hosts_gets_a_notice(record: Record) -> Findings:
    faults = list(filter(looks_like_hosts, record.faults))
    for fault in faults:
        deadline = record.clock_starts(fault["started_at"]) + LIMIT_S
        readings = [
            row["body"] for row in record.answers["coverage"] if fault["started_at"] < row["seen_at"] < deadline
        ]
        kinds = {n["kind"] for reading in readings for n in reading["notices"] if n["switch"] == fault["switch"]}
        if not kinds & (
            {"last_hop_loss", "unobserved_loss"} if fault["switch"] in record.unmirrored else {"last_hop_loss"}
        ):
            yield f"none for {fault['kind']} on {fault['switch']}, from {record.when(fault['started_at'])}"
    return f"{len(faults)} such faults"


def coverage_adds_up(record: Record) -> Findings:
    for row in record.answers["coverage"]:
        report = row["body"]
        if report["healthy"] + len(not_healthy(report)) != report["switches"]:
            yield f"{row['node']}'s counts do not add up at {record.when(row['seen_at'])}"
        if report["blind"] and report["healthy"]:
            yield f"{row['node']} is blind, yet calls switches healthy at {record.when(row['seen_at'])}"
    return f"{len(record.answers['coverage'])} readings"


def most_switches_read_healthy(record: Record) -> Findings:
    """Nothing may read healthy in an outage, so one that takes up much of the run is left out."""
    long = [outage for outage in record.outages if outage.end - outage.start > LONG_OUTAGE_S]
    rows = (row for row in record.answers["coverage"] if row["seen_at"] < record.run["ended_at"])
    reports = (row["body"] for row in rows if not any(start < row["seen_at"] < end for start, end, _ in long))
    shares = [report["healthy"] / report["switches"] for report in reports]
    if np.median(shares) < 0.8:
        yield "it keeps the promise by calling too little healthy"
    return f"median {np.median(shares):.0%} healthy; under half in {np.mean(np.array(shares) < 0.5):.0%} of readings"


def status_shows_a_failed_node(record: Record) -> Findings:
    failures = [e for e in record.failures if e["process"].startswith(("prober", "analyzer")) and "every" not in e]
    for failure in failures:
        for row in record.answers["status"]:
            overdue = failure["started_at"] + NOTICE_S < row["asked_at"] and row["seen_at"] < failure["ended_at"]
            if overdue and row["body"]["ready"]:
                yield f"{row['node']} is ready at {record.when(row['seen_at'])}"
    runs = [row for row in record.answers["commands"] if row["words"] == ["status"] and row["out"]]
    for row in runs:
        if json.loads(row["out"])["ready"] != (row["code"] == 0):
            yield f"`hopsight status` exits {row['code']} against its own words at {record.when(row['seen_at'])}"
    return f"{len(failures)} failures of probers and analyzers; {len(runs)} runs of `hopsight status`"


def status_shows_a_prober_that_has_lost_the_fabric(record: Record) -> Findings:
    cuts = [event for event in record.events_of("prober_loss") if event["rate"] == 1]
    for cut in cuts:
        for row in record.answers["status"]:
            overdue = cut["started_at"] + LIMIT_S < row["asked_at"] and row["seen_at"] < cut["ended_at"]
            if overdue and cut["prober"] not in str([row["body"]["waiting_for"], row["body"]["troubles"]]):
                yield f"{row['node']} does not name {cut['prober']} at {record.when(row['seen_at'])}"
    return f"{len(cuts)} such cuts" if cuts else None


def counters_fall_only_at_a_restart(record: Record) -> Findings:
    last: dict[tuple, float] = {}
    for row in record.answers["metrics"]:
        samples = [sample for family in text_string_to_metric_families(row["body"]) for sample in family.samples]
        starts = {
            (sample.labels["role"], sample.labels["node"]): sample.value
            for sample in samples
            if sample.name == "hopsight_node_start_time_seconds"
        }
        for sample in samples:
            if sample.name.endswith("_total") and "node" in sample.labels:
                process = sample.name.split("_")[1], sample.labels["node"]
                key = row["node"], sample.name, process, starts.get(process)
                if sample.value < last.get(key, 0):
                    yield f"{sample.name} of {process[1]} fell on {row['node']} at {record.when(row['seen_at'])}"
                last[key] = sample.value
    return f"{len(record.answers['metrics'])} scrapes"


def the_api_answers_as_described(record: Record) -> Findings:
    for row in record.answers["refusals"]:
        if row["code"] != row["wanted"]:
            yield f"{row['request']} got {row['code']}, not {row['wanted']}"
    for row in record.answers["surprises"]:
        yield f"{row['client']} gave up at {record.when(row['seen_at'])}: {row['error']}"
    return f"{len(record.answers['refusals'])} wrong requests; no other answer but 200, 204 and 503"
