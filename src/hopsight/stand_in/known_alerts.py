"""Each switch's alerts on the newest knowledge: what this node has read, what others have, and the unconfirmed events.

A node that was paused or cut off before an outage has read less than the others. No I/O.
"""

from collections.abc import Iterable

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import AlertState


class KnownAlerts:
    """Callers take turns."""

    def __init__(self) -> None:
        self._told: dict[tuple[str, int], AlertEvent] = {}  # confirmed events that this node has not read
        self._made: tuple[AlertState, list[AlertEvent], AlertState] | None = None  # of what, and the result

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

    def state(self, read: AlertState, unconfirmed: list[AlertEvent]) -> AlertState:
        if not (self._made and self._made[0] is read and self._made[1] is unconfirmed):
            lasts, added = dict[str, AlertEvent | None](), []
            for event in (*(self._told[key] for key in sorted(self._told)), *unconfirmed):
                known = read.last.get(event.switch)
                last = lasts.setdefault(event.switch, known.last if known else None)
                is_open = last is not None and last.state != "resolved"
                is_firing_anew = event.state == "firing" and self._told.get((event.switch, event.seq)) is event
                if (is_firing_anew or is_open != (event.state == "firing")) and not (last and last.seq >= event.seq):
                    lasts[event.switch] = event
                    added.append(event)
            self._made = read, unconfirmed, read.followed_by(added)
        return self._made[2]


def follows(event: AlertEvent, last: AlertEvent | None) -> bool:
    """Whether the event can be its switch's next. A node knows no `seq` of a switch whose alerts ended long ago."""
    if last and last.state != "resolved":
        return event.state != "firing" and event.seq == last.seq + 1
    return event.state == "firing" and event.seq > (last.seq if last else 0)
