"""The alert feed as a table for `hopsight query`, with what the views would otherwise have to work out a second way."""

from collections import defaultdict

import pyarrow as pa

from hopsight.api.wording import describe_fault
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import Alert

COLUMNS = pa.schema({"event": pa.string(), "summary": pa.string(), "is_raised": pa.bool_(), "is_worst": pa.bool_()})


def feed_table(events: list[AlertEvent]) -> pa.Table:
    """A row for each event. The flags mark its alert's `Alert.raised` and `Alert.worst`."""
    by_switch = defaultdict[str, list[list[AlertEvent]]](list)
    for event in events:
        if event.state == "firing" or not by_switch[event.switch]:
            by_switch[event.switch].append([])
        by_switch[event.switch][-1].append(event)
    alerts = (Alert(tuple(own)) for each in by_switch.values() for own in each)
    return pa.Table.from_pylist([row for alert in alerts for row in _rows_of(alert)], COLUMNS)


def _rows_of(alert: Alert) -> list[dict[str, object]]:
    raised, worst = alert.raised, alert.worst
    values = [(e.model_dump_json(), describe_fault(e), e is raised, e is worst) for e in alert.events]
    return [dict(zip(COLUMNS.names, row, strict=True)) for row in values]
