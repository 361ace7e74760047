"""What sound gear does in production gets a notice that says so, and no such notice comes without its cause."""

from fnmatch import fnmatch

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import AFTERMATH_S, LIMIT_S, Record, rack_of, switches_of

NOTICE_OF = {
    "host_off": "hosts_off",
    "link_down": "link_shut",
    "switch_off": "out_of_service",
    "maintenance": "maintenance",
    "decap_limit": "decap_limited",
    "prober_loss": "prober_loss",
}


def routine_work_gets_its_notice_in_time(record: Record) -> Findings:
    """Only what befalls one named place: of a glob's hosts, the lab chooses which."""
    owed = [({"host_moved"}, racks, record.run["started_at"]) for racks in _swapped_racks(record)]
    for event in record.events_of(*NOTICE_OF):
        if "*" not in switches_of(event) and not event.get("per_second"):
            kinds = {NOTICE_OF[event["kind"]], *["maintenance"] * (event["kind"] == "switch_off")}
            owed.append((kinds, _named_by(event), event["started_at"]))
    for kinds, places, start in owed:
        deadline = record.clock_starts(start) + LIMIT_S
        readings = (row["body"] for row in record.answers["coverage"] if start < row["seen_at"] < deadline)
        if not any(n["kind"] in kinds and n["switch"] in places for reading in readings for n in reading["notices"]):
            yield f"no {min(kinds)} notice for {min(places)}, from {record.when(start)}"
    return f"{len(owed)} conditions"


def no_notice_of_routine_work_is_false(record: Record) -> Findings:
    first_false: dict[tuple[str, str], float] = {}
    seen = set()
    for row in record.answers["coverage"]:
        for notice in row["body"]["notices"]:
            key = notice["kind"], notice["switch"]
            if key[0] in ("host_moved", *NOTICE_OF.values()) and key[0] != "maintenance":  # the clients start that too
                seen.add(key)
                if key not in first_false and not _has_cause(record, *key, row["asked_at"]):
                    first_false[key] = row["seen_at"]
    for (kind, switch), at in first_false.items():
        yield f"{kind} for {switch} has no cause at {record.when(at)}"
    return f"{len(seen)} such notices"


def _has_cause(record: Record, kind: str, switch: str, at: float) -> bool:
    if kind == "host_moved":
        return any(switch in racks for racks in _swapped_racks(record))
    if kind == "hosts_off":  # the events are too wide to tell, but the lab knows where they dropped probes
        return switch in record.racks_with_hosts_off
    for event in record.events_of(*NOTICE_OF):
        if event["started_at"] - 1 < at < record.clock_starts(event["ended_at"]) + AFTERMATH_S:
            if NOTICE_OF[event["kind"]] == kind and any(fnmatch(switch, glob) for glob in _named_by(event)):
                return True
            if (event["kind"], kind) == ("switch_off", "link_shut") and _is_at_or_beside(switch, event["switch"]):
                return True
    return False


def _swapped_racks(record: Record) -> list[set[str]]:
    return [{rack_of(swap["name"]), rack_of(swap["other"])} for swap in record.scenario.get("topology_mistakes", [])]


def _named_by(event: dict) -> set[str]:
    return {switches_of(event), event.get("peer", ""), event.get("prober", "")} - {""}


def _is_at_or_beside(switch: str, leaf: str) -> bool:
    _, pod, plane = leaf.split("-")
    return switch == leaf or switch.startswith((f"tor-{pod}-", f"spine-{plane}-"))
