"""Appends the events that were decided while the ledger was away. Any node that knows of them may, however often."""

from collections.abc import Sequence

from hopsight.base.records import AlertEvent
from hopsight.ledger.client import Ledger


def join(ledger: Ledger, events: Sequence[AlertEvent]) -> None:
    """Appends to the ledger the events that were decided while it was away. An event is passed over if the ledger has
    it, or something newer. Otherwise it takes its switch's next `seq`, which is lower after a restore. Raises
    LedgerUnavailable."""
    latest = ledger.latest_alerts() if events else {}
    for event in events:
        last = latest.get(event.switch)
        is_open = last is not None and last.state != "resolved"
        if is_open != (event.state == "firing") and not (last and (last.seq >= event.seq or last.at >= event.at)):
            ledger.append_alert(event.model_copy(update={"seq": last.seq + 1 if last else 1}))
            latest = ledger.latest_alerts()
