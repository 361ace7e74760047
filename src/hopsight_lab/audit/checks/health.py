"""The second half of promise 4, and what hopsight says of itself in its status, metrics and refusals."""

import json

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import LIMIT_S, PROMISED_LOSS, Record, not_healthy, switches_of
from hopsight_lab.audit.scenario import looks_like_hosts

FRESH_S = 3  # "nothing is healthy on an analysis more than 3 s old"
NOTICE_S = 5  # no document says how soon a failed node shows


def the_unwatched_is_never_healthy(record: Record) -> Findings:
    maintained = {work["switch"]: work for work in record.chores("maintain")}
    spans = [(switch, "has no mirror", 0, np.inf) for switch in record.unmirrored]
    for switch, work in maintained.items():
        spans.append((switch, "is in maintenance", work["confirmed_at"], work["ending_at"]))
    racks_off = [event for event in record.events_of("host_off") if "share" not in event]
    faults = [fault for fault in record.faults if fault.get("rate", 1) >= PROMISED_LOSS]
    for event in record.events_of("mirror_off", "switch_off", "maintenance") + racks_off + faults:
        onset = maintained[event["switch"]]["ended_at"] if switches_of(event) in maintained else event["started_at"]
        spans.append((_kept_under(record, event), f"has {event['kind']}", onset + LIMIT_S, event["ended_at"]))
    readings = record.answers["coverage"]
    for switch, why, start, end in spans:
        during = [row for row in readings if start < row["asked_at"] and row["seen_at"] < end]
        if wrong := [row for row in during if switch not in not_healthy(row["body"])]:
            first = record.when(wrong[0]["seen_at"])
            yield f"{switch} {why}, but is healthy in {len(wrong)} of {len(during)} readings, from {first}"
    return f"{len(spans)} switches in {len(readings)} readings"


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
    notices = {(n["kind"], n["switch"]) for row in record.answers["coverage"] for n in row["body"]["notices"]}
    for kind, switch in sorted(notices):  # or a notice for every rack would pass
        if kind == "last_hop_loss" and not record.disturbed(switch, record.events):
            yield f"{switch} got that notice, and nothing disturbed it"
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
    reports = (row["body"] for row in record.answers["coverage"] if row["seen_at"] < record.run["ended_at"])
    shares = [report["healthy"] / report["switches"] for report in reports]
    if np.median(shares) < 0.8:
        yield "it keeps the promise by calling too little healthy"
    return f"median {np.median(shares):.0%} healthy; under half in {np.mean(np.array(shares) < 0.5):.0%} of readings"


def an_open_alert_shows_as_faulty(record: Record) -> Findings:
    """From when any reader had it, at every node that does not say that it has lost the ledger."""
    alerted = {alert["switch"] for alert in record.firings}
    ends = [event for event in record.log if event["state"] == "resolved"]
    for row in record.answers["coverage"]:
        ending = {
            event["switch"] for event in ends if event["at"] < row["seen_at"] and row["asked_at"] < event["seen_at"]
        }
        still_open = {switch for switch in alerted - ending if record.open_alert(switch, row["asked_at"])}
        missing = still_open - set(row["body"]["faulty"])
        if missing and not (row["body"]["blind"] and row["body"]["stale"]) and row["seen_at"] < record.run["ended_at"]:
            yield f"{row['node']} leaves out {sorted(missing)} at {record.when(row['seen_at'])}"
    return f"{len(record.answers['coverage'])} readings"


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


def _kept_under(record: Record, event: dict) -> str:
    """A link's alert may be kept under its other end. Then that is the end that must not be healthy."""
    link = event.get("peer"), switches_of(event)
    during = [alert for alert in record.claims if event["started_at"] < alert["seen_at"] < event["ended_at"]]
    return event["peer"] if any((alert["switch"], alert["peer"]) == link for alert in during) else link[1]
