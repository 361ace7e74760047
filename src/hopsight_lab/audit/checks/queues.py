"""What the webhooks that fail in different ways were sent, and each incident's life at the pager."""

from collections import defaultdict

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.receivers import RETRY_AFTER_S, SLOW_S, STUCK_S
from hopsight_lab.audit.record import LIMIT_S, Record, key_of

IN_FLIGHT_S = 0.5  # a request may have been on its way as the answer left


def each_switch_has_one_ordered_queue(record: Record) -> Findings:
    """At `moody`, which crashes on some switches' events for a while. Only those switches may wait for that."""
    rows = [row for row in record.answers["webhook/moody"] if row["type"].startswith("alert.")]
    accepted: dict[tuple, float] = {}
    for row in rows:
        switch, seq, _ = key = key_of(row["data"])
        if seq > 1 and not any(other[:2] == (switch, seq - 1) for other in accepted):
            yield f"event {seq} of {switch} overtook the one before it at {record.when(row['seen_at'])}"
        if row["code"] == 200:
            accepted.setdefault(key, row["seen_at"])
    crashes = [row for row in rows if row["code"] == 500]
    stuck = {row["data"]["switch"] for row in crashes}
    for event in record.log:
        allowed_s = STUCK_S + 3 * LIMIT_S if event["switch"] in stuck else STUCK_S
        due_at = record.clock_starts(event["seen_at"], allowed_s) + allowed_s
        if accepted.get(key_of(event), record.run["ended_at"]) > due_at:
            yield f"event {event['seq']} of {event['switch']} had not been accepted by {record.when(due_at)}"
    return f"{len(accepted)} events, beside {len(crashes)} crashes on {len(stuck)} switches"


def retry_after_and_410_are_heeded(record: Record) -> Findings:
    rows, gone = record.answers["webhook/moody"], record.answers["webhook/gone"]
    waits = [row["seen_at"] for row in rows if row["code"] == 429]
    for at in waits:
        if early := [row["seen_at"] - at for row in rows if IN_FLIGHT_S < row["seen_at"] - at < RETRY_AFTER_S]:
            yield f"a request came {early[0]:.1f} s after Retry-After: {RETRY_AFTER_S}, at {record.when(at)}"
    restarts = sum(node.startswith("api") for kill in record.events_of("kill") for node in kill["nodes"])
    if len(gone) > (lives := record.as_drill.scenario.cluster.apis + restarts):
        yield f"{len(gone)} requests got 410, from {lives} starts of api nodes"
    return f"{len(waits)} waits; {len(gone)} requests after 410, from {lives} starts of api nodes"


def a_slow_receiver_gets_an_event_once(record: Record) -> Findings:
    """Unless an api node, or a store that held the sender's claim, failed before the answer could be recorded."""
    rows = record.answers["webhook/moody"]
    failures = [it for it in record.failures if any(node.startswith(("api", "store")) for node in it["nodes"])]
    slow = [row for row in rows if row["is_slow"]]
    slow = [
        row
        for row in slow
        if not any(it["started_at"] - SLOW_S - 1 < row["seen_at"] < it["ended_at"] for it in failures)
    ]
    for row in slow:
        if any(other["id"] == row["id"] and row["seen_at"] < other["seen_at"] for other in rows):
            yield f"the request of {record.when(row['seen_at'])} came again"
    return f"{len(slow)} answers that took {SLOW_S} s" if slow else None


def each_incident_opens_once_and_closes(record: Record) -> Findings:
    incidents = defaultdict(list)
    for row in record.answers["pages"]:
        if (row["receiver"], row["alertname"]) == ("network", "SwitchFault"):
            incidents[row["switch"], int(row["alert_seq"]), row.get("page")].append(row)
    for (switch, seq, _), rows in incidents.items():
        told = [row["status"] for row in rows]
        if told not in (["firing"], ["firing", "resolved"]):
            yield f"the pager was told {told} for {switch}, from {record.when(rows[0]['seen_at'])}"
        is_in_feed = any((event["switch"], event["seq"]) == (switch, seq) for event in record.firings)
        if not is_in_feed and rows[0]["seen_at"] < record.run["ended_at"]:
            yield f"the page for {switch} at {record.when(rows[0]['seen_at'])} is of no alert in the feed"
        ends = (it["seen_at"] for it in record.history[switch] if it["seq"] > seq and it["state"] == "resolved")
        due_at = record.clock_starts(min(ends, default=record.run["ended_at"]) - 0.001) + LIMIT_S
        if due_at < record.run["ended_at"] and (told[-1] != "resolved" or rows[-1]["seen_at"] > due_at):
            yield f"the incident for {switch} was still open at {record.when(due_at)}"
    return f"{len(incidents)} incidents, {sum(len(rows) > 1 for rows in incidents.values())} of them closed"
