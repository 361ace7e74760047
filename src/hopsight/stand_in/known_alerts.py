"""Each switch's alerts on the newest knowledge: what this node has read, what others have, and the unconfirmed events.

A node that was paused or cut off before an outage has read less than the others. No I/O.
"""

from collections.abc import Iterable
from dataclasses import replace

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import AlertState


class KnownAlerts:
    """Callers take turns."""

    def __init__(self) -> None:
        self._told: dict[tuple[str, int], AlertEvent] = {}  # confirmed events that this node has not read
        self._made: tuple[AlertState, list[AlertEvent], int, AlertState] | None = None  # of what, and the result

    def learn(self, confirmed: Iterable[AlertEvent], read: AlertState) -> None:
        for event in confirmed:
            last = read.last.get(event.switch)
            if (event.switch, event.seq) not in self._told and not (last and last.last.seq >= event.seq):
                self._told[event.switch, event.seq], self._made = event, None

    def forget(self) -> None:
        """Call it once the node has read the ledger again, which may have gone back."""
        if self._told:
            self._told, self._made = {}, None

    def last(self, switch: str, read: AlertState, unconfirmed: list[AlertEvent]) -> AlertEvent | None:
        """The switch's newest event, even if this node does not know how its alert began."""
        events = [event for event in (*unconfirmed, *self._told.values()) if event.switch == switch]
        events += [read.last[switch].last] if switch in read.last else []
        return max(reversed(events), key=lambda event: event.seq, default=None)

    def state(self, read: AlertState, unconfirmed: list[AlertEvent], feed_end: int) -> AlertState:
        """The unconfirmed events get positions after `feed_end`, the furthest that any node has seen the feed go. A
        link's maintenance holds back only an alert with a later position than its own."""
        made, feed_end = self._made, max(feed_end, read.cursor) if unconfirmed else 0
        if not (made and made[0] is read and made[1] is unconfirmed and made[2] == feed_end):
            known = read.followed_by(
                _lacking(read, [self._told[key] for key in sorted(self._told)], are_confirmed=True)
            )
            if added := _lacking(known, unconfirmed, are_confirmed=False):
                known = replace(known, cursor=max(known.cursor, feed_end)).followed_by(added)
            made = self._made = read, unconfirmed, feed_end, known
        return made[3]


def _lacking(known: AlertState, events: list[AlertEvent], are_confirmed: bool) -> list[AlertEvent]:
    """The events that can follow what is known. A confirmed firing shows that any alert before it has ended."""
    lasts = {event.switch: known.last[event.switch].last for event in events if event.switch in known.last}
    added = []
    for event in events:
        last = lasts.get(event.switch)
        is_open = last is not None and last.state != "resolved"
        fits = (are_confirmed or not is_open) if event.state == "firing" else is_open
        if fits and not (last and last.seq >= event.seq):
            lasts[event.switch] = event
            added.append(event)
    return added


def follows(event: AlertEvent, last: AlertEvent | None) -> bool:
    """Whether the event can be its switch's next. A node knows no `seq` of a switch whose alerts ended long ago."""
    if last and last.state != "resolved":
        return event.state != "firing" and event.seq == last.seq + 1
    return event.state == "firing" and event.seq > (last.seq if last else 0)
