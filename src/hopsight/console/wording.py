"""Alerts in the on-call engineer's words."""

from hopsight.records import AlertEvent

_DIRECTIONS = {
    "down": " going down, towards the servers",
    "up": " going up, away from the servers",
    "across": " crossing it east-west",
    "any": "",
}
STALE = "This api node has no ledger or no fresh analysis, so what it says may be out of date."


def describe_fault(event: AlertEvent) -> str:
    """For example: tor-0-1 drops 0.11% of packets going down, towards the servers."""
    if event.kind == "down":
        return f"{event.switch} forwards nothing"
    share = f"{event.loss.estimate * 100:.3g}% of" if event.loss else "some"
    harm = {
        "loss": f"drops {share} packets",
        "blackhole": "drops every packet of some flows",
        "corruption": f"corrupts {share} packets",
        "congestion": f"is congested: full queues drop {share} packets",
    }[event.kind]
    interface = f" ({event.interface})" if event.interface else ""
    details = (
        event.chip is not None and f"on chip {event.chip}",
        event.peer and f"on its link with {event.peer}{interface}",
        event.traffic_class and f"in the {event.traffic_class} class",
        event.large_packets and "mainly large packets",
    )
    return ", ".join([f"{event.switch} {harm}{_DIRECTIONS[event.direction]}", *(part for part in details if part)])


def describe_event(event: AlertEvent) -> str:
    if event.state == "resolved":
        return f"{event.switch}'s alert is closed: {event.note}" if event.note else f"{event.switch} is clean again"
    if event.state == "acknowledged":
        return f"{event.switch} is in the hands of {event.by}" + (f": {event.note}" if event.note else "")
    return describe_fault(event)


def describe_servers(servers: int) -> str:
    return f"{servers:,} server{'s' * (servers != 1)} affected"


def describe_congestion(event: AlertEvent) -> str | None:
    """Only for loss: no other kind could be a full queue's doing."""
    if event.kind != "loss":
        return None
    if event.congestion_ruled_out:
        return "ruled out: the probes that got through met no queue"
    return "could not be ruled out"
