"""What the runbook says of each switch's reason and floor, and of the notices about hosts."""

from audit.checks import Findings
from audit.record import LIMIT_S, Record
from audit.scenario import UNMIRRORED

PROMISED_LOSS = 0.001
REASONS = {
    "healthy": {"watched"},
    "faulty": {"alert_open"},
    "partial": {"too_few_probes", "mirror_lossy", "hosts_not_answering", "last_hop_loss", "loss_not_located"},
    "unobserved": {"no_mirror_session", "mirror_silent", "not_probed", "maintenance", "blind"},
}


def reasons_and_floors_fit_the_coverage(record: Record) -> Findings:
    for row in record.answers["switches"]:
        for switch, (coverage, reason, floor) in row["body"].items():
            if reason not in REASONS[coverage] or (coverage == "healthy" and floor > 1.001 * PROMISED_LOSS):
                yield f"{switch} is {coverage}, {reason}, with a floor of {floor} at {record.when(row['seen_at'])}"
    return f"{len(record.answers['switches'])} lists of every switch"


def a_switch_without_a_mirror_is_unobserved(record: Record) -> Findings:
    spans = [(switch, "no_mirror_session", record.run["started_at"], record.run["ended_at"]) for switch in UNMIRRORED]
    for off in record.events_of("mirror_off"):
        spans.append((off["switch"], "mirror_silent", off["started_at"] + LIMIT_S, off["ended_at"]))
    for switch, why, start, end in spans:
        during = [row for row in record.answers["switches"] if start < row["asked_at"] and row["seen_at"] < end]
        if wrong := {row["body"][switch][1] for row in during} - {why, "blind", "not_probed"}:
            yield f"{switch} is said to be {sorted(wrong)}, not {why}"
    return f"{len(spans)} switches"


def a_rack_in_trouble_gets_a_notice_and_is_not_healthy(record: Record) -> Findings:
    """Only racks in which every host is dead, or at least half a second late."""
    troubles = [
        event
        for event in record.events_of("host_stall", "host_down")
        if "rack" in event and "share" not in event and event.get("delay_ms", [500])[0] >= 500
    ]
    for trouble in troubles:
        rack, start, end = trouble["rack"], trouble["started_at"] + LIMIT_S, trouble["ended_at"]
        during = [row["body"] for row in record.answers["coverage"] if start < row["asked_at"] < row["seen_at"] < end]
        kind = "hosts_silent" if trouble["kind"] == "host_down" else "hosts_overloaded"
        if not any((notice["kind"], notice["switch"]) == (kind, rack) for body in during for notice in body["notices"]):
            yield f"no {kind} notice for {rack}, from {record.when(trouble['started_at'])}"
        if healthy := sum(rack not in body["partial"] + body["unobserved"] for body in during):
            yield f"{rack} is healthy in {healthy} of {len(during)} readings, from {record.when(start)}"
    return f"{len(troubles)} racks"


CHECKS = [
    reasons_and_floors_fit_the_coverage,
    a_switch_without_a_mirror_is_unobserved,
    a_rack_in_trouble_gets_a_notice_and_is_not_healthy,
]
