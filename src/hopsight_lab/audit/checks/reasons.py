"""What the runbook says of each switch's reason and floor, and of the notices about hosts."""

from fnmatch import fnmatch
from math import inf

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import LIMIT_S, Record, not_healthy
from hopsight_lab.checks.limits import CRITICAL_RATE

EARNED_S = 3, 9  # "partial for 3 to 9 s after a start or a gap"
REASONS = {
    "healthy": {"watched"},
    "faulty": {"alert_open"},
    "partial": {
        "too_few_probes",
        "mirror_lossy",
        "hosts_not_answering",
        "hosts_not_probed",
        "members_untested",
        "last_hop_loss",
        "loss_not_located",
        "congested",
        "masked",
    },
    "unobserved": {"no_mirror_session", "mirror_silent", "not_probed", "maintenance", "unreachable", "blind"},
}


def reasons_and_floors_fit_the_coverage(record: Record) -> Findings:
    for row in record.answers["switches"]:
        for switch, (coverage, reason, floor) in row["body"].items():
            if reason not in REASONS[coverage] or (coverage == "healthy" and floor > 1.001 * CRITICAL_RATE):
                yield f"{switch} is {coverage}, {reason}, with a floor of {floor} at {record.when(row['seen_at'])}"
    return f"{len(record.answers['switches'])} lists of every switch"


def a_switch_without_a_mirror_is_unobserved(record: Record) -> Findings:
    spans = [
        (switch, "no_mirror_session", record.run["started_at"], record.run["ended_at"]) for switch in record.unmirrored
    ]
    for off in record.events_of("mirror_off"):
        spans.append((off["switch"], "mirror_silent", off["started_at"] + LIMIT_S, off["ended_at"]))
    for switch, why, start, end in spans:
        during = [row for row in record.answers["switches"] if start < row["asked_at"] and row["seen_at"] < end]
        if wrong := {row["body"][switch][1] for row in during} - {why, "blind", "not_probed"}:
            yield f"{switch} is said to be {sorted(wrong)}, not {why}"
    return f"{len(spans)} switches"


def a_switch_whose_copies_are_mostly_lost_or_late_is_not_healthy(record: Record) -> Findings:
    troubles = [event for event in record.events_of("mirror_loss", "mirror_delay") if event.get("rate", 1) > 0.5]
    for trouble in troubles:
        if healthy := _called_healthy(record, trouble["switch"], trouble["started_at"] + LIMIT_S, trouble["ended_at"]):
            yield f"{sorted(healthy)} healthy in spite of {trouble['kind']} from {record.when(trouble['started_at'])}"
    return f"{len(troubles)} such troubles"


def health_is_earned_after_a_gap(record: Record) -> Findings:
    least_s, most_s = EARNED_S
    sent_at, readings = record.wire["sent_at"], record.answers["coverage"]
    probed_at = sent_at[sent_at > record.outage["ended_at"]].min()
    back = [row for row in readings if row["asked_at"] > record.outage["ended_at"]]
    first_s, half_s = (
        min((row["seen_at"] for row in back if row["body"]["healthy"] > share * row["body"]["switches"]), default=inf)
        - probed_at
        for share in (0, 0.5)
    )
    figures = f"the first switch was healthy {first_s:.1f} s after probing began again, half of them {half_s:.1f} s"
    if first_s < least_s or half_s > most_s:
        yield figures
    for off in record.events_of("mirror_off"):
        if _called_healthy(record, off["switch"], off["ended_at"], off["ended_at"] + least_s):
            yield f"{off['switch']} was healthy within {least_s} s of its mirror's return"
    return figures


def a_rack_in_trouble_gets_a_notice_and_is_not_healthy(record: Record) -> Findings:
    """Checks only racks in which every host is dead, or at least half a second late."""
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


def _called_healthy(record: Record, glob: str, start: float, end: float) -> set[str]:
    named = {switch for switch in record.answers["switches"][0]["body"] if fnmatch(switch, glob)}
    during = [row["body"] for row in record.answers["coverage"] if start < row["asked_at"] and row["seen_at"] < end]
    return {switch for report in during for switch in named - not_healthy(report)}
