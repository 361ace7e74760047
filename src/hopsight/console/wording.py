"""Alerts in the on-call engineer's words."""

from hopsight.records import AlertEvent

_DIRECTIONS = {
    "down": " going down, towards the servers",
    "up": " going up, away from the servers",
    "across": " crossing it east-west",
    "any": "",
}


def describe_fault(event: AlertEvent) -> str:
    """For example: tor-0-1 drops 0.11% of packets going down, towards the servers."""
    if event.kind == "down":
        return f"{event.switch} forwards nothing"
    share = f"{event.loss.estimate * 100:.3g}% of" if event.loss else "some"
    harm = {
        "loss": f"drops {share} packets",
        "blackhole": "drops every packet of some flows",
        "corruption": f"corrupts {share} packets",
    }[event.kind]
    chip = f", on chip {event.chip}" if event.chip is not None else ""
    link = f", on its link with {event.peer}" if event.peer else ""
    wider = " and perhaps on others" if event.maybe_wider else ""
    return f"{event.switch} {harm}{_DIRECTIONS[event.direction]}{chip}{link}{wider}"


def describe_event(event: AlertEvent) -> str:
    if event.state == "firing":
        return describe_fault(event)
    if event.state == "resolved":
        return f"{event.switch} is clean again"
    return f"{event.switch} is in the hands of {event.by}" + (f": {event.note}" if event.note else "")
