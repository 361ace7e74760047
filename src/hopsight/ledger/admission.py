"""Whether an event may join its switch's alerts. The ledger and the api nodes that stand in for it both ask here."""

from collections.abc import Container

from hopsight.base.records import AlertEvent


def barring_ends(event: AlertEvent, is_rise: bool) -> list[str]:
    """The switches whose maintenance bars the event. Only one that pages can be barred: a firing, or a rise."""
    return event.ends if event.state == "firing" or is_rise else []


def rival_of(event: AlertEvent) -> str | None:
    """The switch whose alert may already stand for the event's link. Each end may belong to another localizer."""
    return event.peer if event.state == "firing" else None


def is_barred(event: AlertEvent, is_rise: bool, worked_on: Container[str], rivals_last: AlertEvent | None) -> bool:
    """`worked_on` has the switches in maintenance, and `rivals_last` is the last event of the event's `rival_of`."""
    is_named = rivals_last is not None and rival_of(event) is not None and rivals_last.names_link_of(event)
    return is_named or any(end in worked_on for end in barring_ends(event, is_rise))
