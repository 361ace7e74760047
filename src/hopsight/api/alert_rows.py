"""The alert feed as a table for `hopsight query`, with what the views would otherwise have to work out a second way."""

from collections.abc import Sequence

import pyarrow as pa

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import Alert
from hopsight.status.wording import describe_fault

COLUMNS = pa.schema(
    {"event": pa.string(), "summary": pa.string(), "is_raised": pa.bool_(), "is_worst": pa.bool_(), "alert": pa.int64()}
)


def feed_table(events: Sequence[AlertEvent], forgotten: Sequence[AlertEvent] = ()) -> pa.Table:
    """A row for each event, with a number for its alert. The flags mark that alert's `Alert.raised` and `Alert.worst`.

    The `forgotten` are from before a restore. The feed may have them too, or other events with their `seq`.
    """
    alerts, latest = list[list[AlertEvent]](), dict[str, list[AlertEvent]]()
    placed: dict[tuple[str, int, float], list[AlertEvent]] = {}
    for event in events:
        if event.state == "firing" or event.switch not in latest:
            alerts.append([])
            latest[event.switch] = alerts[-1]
        placed.setdefault((event.switch, event.seq, event.at), latest[event.switch]).append(event)
    by_seq = {(switch, seq): own for (switch, seq, _), own in placed.items()}
    rows = [row for number, own in enumerate(alerts) for row in _rows_of(Alert(tuple(own)), number)]
    in_feed, others = {id(own) for own in alerts}, list[list[AlertEvent]]()
    for event in forgotten:
        if (own := placed.get((event.switch, event.seq, event.at))) is None:
            own = by_seq.get((event.switch, event.seq - 1))
            if event.state == "firing" or own is None or id(own) in in_feed or own[-1].seq >= event.seq:
                others.append(own := [])
            placed.setdefault((event.switch, event.seq, event.at), own).append(event)
        by_seq[event.switch, event.seq] = own
    for number, own in enumerate(others, len(alerts)):
        # An alert that was open in the backup went on in two ways, and counts once, as the feed has it.
        rows += _rows_of(Alert(tuple(own)), number) if own[0].state == "firing" else map(_row_of, own)
    return pa.Table.from_pylist(rows, COLUMNS)


def _rows_of(alert: Alert, number: int) -> list[dict[str, object]]:
    raised, worst = alert.raised, alert.worst
    return [_row_of(e) | {"is_raised": e is raised, "is_worst": e is worst, "alert": number} for e in alert.events]


def _row_of(event: AlertEvent) -> dict[str, object]:
    return {"event": event.model_dump_json(), "summary": describe_fault(event)}
