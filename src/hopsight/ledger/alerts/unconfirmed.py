"""Appends the events that were decided while the ledger was away. Any node that knows of them may, however often.

They were admitted when they were decided, and may have paged since. So no maintenance bars them now, and only a later
word of a localizer takes their place.
"""

from collections.abc import Sequence

from hopsight.base.records import AlertEvent
from hopsight.ledger.client import ALERTS_PER_READ, Ledger, LedgerUnavailable


def join(ledger: Ledger, events: Sequence[AlertEvent]) -> None:
    """Appends those of the events that the ledger lacks, in order. Each takes its switch's next `seq`, which is lower
    after a restore and higher after an event that its writer never read. Raises LedgerUnavailable."""
    latest = ledger.latest_alerts() if events else {}
    places = {(event.switch, event.state, event.at): place for place, event in enumerate(events)}
    before_acknowledgement: dict[tuple[str, int], AlertEvent] = {}

    def last_decided(last: AlertEvent) -> AlertEvent:
        if last.state == "acknowledged" and (last.switch, last.seq) not in before_acknowledgement:
            before_acknowledgement[last.switch, last.seq] = _last_claim(ledger, last)
        return before_acknowledgement.get((last.switch, last.seq), last)

    def is_lacking(event: AlertEvent, place: int, last: AlertEvent | None) -> bool:
        if (last is not None and last.state != "resolved") == (event.state == "firing"):
            return False
        if last is None:
            return True
        decided = last_decided(last)
        if (joined_to := places.get((decided.switch, decided.state, decided.at))) is not None:
            return place > joined_to
        return decided.seq <= event.seq and decided.at < event.at

    for place, event in enumerate(events):
        while is_lacking(event, place, last := latest.get(event.switch)):
            ledger.append_alert(event.model_copy(update={"seq": last.seq + 1 if last else 1}), is_admitted=True)
            if (latest := ledger.latest_alerts()).get(event.switch) == last:  # it has gone back meanwhile
                raise LedgerUnavailable(f"the ledger did not take an unconfirmed event of {event.switch}")


def _last_claim(ledger: Ledger, acknowledgement: AlertEvent) -> AlertEvent:
    """The event that was acknowledged; or the acknowledgement itself, if that event is in the archive by now."""
    end = ledger.alert_news(0, limit=1)[1]
    while end and (page := ledger.alerts_after(start := max(0, end - ALERTS_PER_READ), end - start)):
        for event in reversed(page):
            is_before = event.switch == acknowledgement.switch and event.seq < acknowledgement.seq
            if is_before and event.state != "acknowledged":
                return event
        end = start
    return acknowledgement
