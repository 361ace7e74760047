"""The events that a webhook has yet to be sent, by switch. No I/O.

Those that a later event has passed are listed in its record in the ledger. Once that list is long, the rest of a
switch's events are *spilled*: only their start and number are kept, and they are found in the feed again.
"""

from collections import deque
from collections.abc import Sequence

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Progress, Spilled

MOST_HELD = 2000  # chosen: the record is written twice for each request
REFILLED = 100


class Backlog:
    """What one node has read of the feed beyond the record's position."""

    def __init__(self) -> None:
        self._ahead: deque[tuple[int, str]] = deque()
        self._of = 0, 0  # the record's generation and position
        self.read_to = 0

    def firsts(self, progress: Progress) -> dict[str, int]:
        """The position of each switch's next event."""
        if progress.generation != self._of[0] or not self._of[1] <= progress.position <= self.read_to:
            self._ahead, self.read_to = deque(), progress.position
        while self._ahead and self._ahead[0][0] <= progress.position:
            self._ahead.popleft()
        self._of = progress.generation, progress.position
        ahead = {switch: position for position, switch in reversed(self._ahead) if switch not in progress.spilled}
        return ahead | {switch: position for position, switch in reversed(progress.held)}

    def add(self, events: Sequence[AlertEvent]) -> None:
        self._ahead.extend(enumerate((event.switch for event in events), self.read_to + 1))
        self.read_to += len(events)

    def passed_to(self, progress: Progress, last: int) -> Progress:
        """The progress with every event up to `last` held."""
        held, spilled, listed = [*progress.held], dict(progress.spilled), {switch for _, switch in progress.held}
        for position, switch in (each for each in self._ahead if progress.position < each[0] <= last):
            if switch in spilled or (len(held) >= MOST_HELD and switch in listed):
                after, events = spilled.get(switch, (position - 1, 0))
                spilled[switch] = Spilled(after, events + 1)
            else:
                held.append((position, switch))
                listed.add(switch)
        changes = {"position": max(progress.position, last), "held": tuple(held), "spilled": spilled}
        return progress.model_copy(update=changes)


def refilled(progress: Progress, switch: str, events: Sequence[AlertEvent], skipped: int = 0) -> Progress:
    """The `events` are the feed's, from so many `skipped` after the start of that switch's spilled ones."""
    start = progress.spilled[switch].after + skipped
    events = events[: max(0, progress.position - start)]
    own = [(position, switch) for position, event in enumerate(events, start + 1) if event.switch == switch][:REFILLED]
    rest = Spilled(own[-1][0] if own else start + len(events), progress.spilled[switch].events - len(own))
    spilled = {name: each for name, each in (progress.spilled | {switch: rest}).items() if each.events}
    spilled = {name: each for name, each in spilled.items() if each.after < progress.position}
    return progress.model_copy(update={"held": tuple(sorted((*progress.held, *own))), "spilled": spilled})
