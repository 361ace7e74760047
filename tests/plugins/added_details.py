"""An alert's experiment adds its direction, class and size after the page. Tests of other changes leave that out."""

from hopsight.base.records import AlertEvent


def without_added_details(events: list[AlertEvent]) -> list[AlertEvent]:
    """All the events but the updates that add a detail, and change nothing else."""
    kept, last = [], dict[str, AlertEvent]()
    for event in events:
        kept += [] if _only_details(last.get(event.switch), event) else [event]
        last[event.switch] = event
    return kept


def _only_details(before: AlertEvent | None, event: AlertEvent) -> bool:
    if not before or event.state != "updated" or event.page != before.page or _claims(before) != _claims(event):
        return False
    return _details(before) < _details(event)


def _claims(event: AlertEvent) -> set[tuple]:
    return {(part.place, part.kind, part.severity) for part in event.all_parts}


def _details(event: AlertEvent) -> set[tuple]:
    said = ((part, name) for part in event.all_parts for name in ("direction", "traffic_class", "large_packets"))
    return {(part.place, name, it) for part, name in said if (it := getattr(part, name)) not in ("any", None, False)}
