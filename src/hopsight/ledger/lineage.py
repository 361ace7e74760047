"""The ledger's generations, and the cursors that name them. No I/O.

A ledger can go back only while its stores have no quorum. They cannot always know whether it did, so each time they
begin a new generation, and record where each feed then ended. A position is used again only in another generation. So
a cursor that names its generation can be judged by any api node, even if every node has been restarted since.
The generation of a store's disk, in `store/disks.py`, is another count.
"""

from dataclasses import dataclass
from typing import Literal

from pydantic import BaseModel, Field

Feed = Literal["alerts", "seals"]

# A cursor is POSITION.GENERATION, and then the same for a few generations before. A ledger that has lost the first
# can tell from those how much the reader may keep. Generation 0 is left unsaid.
# It may end with _WITNESS: see `witnesses`.
EARLIER_IN_CURSOR = 3
_MARK = r"[0-9]{1,15}(?:\.[0-9]{1,16})?"
CURSOR_PATTERN = rf"{_MARK}(?:-{_MARK}){{0,{EARLIER_IN_CURSOR}}}(?:_[0-9]{{1,10}})?"


class BadCursor(Exception):
    """The cursor is beyond the feed's end, or what follows it is past its retention."""


class WentBack(BadCursor):
    """The ledger has lost writes since the cursor was given. The feed goes on from `cursor`."""

    def __init__(self, cursor: str, void: int) -> None:
        read = f"; the last {void} positions before this cursor are void, or come again" if void else ""
        super().__init__(f"the ledger went back since this cursor was given, and has lost what it last held{read}")
        self.cursor, self.void = cursor, void


class Generation(BaseModel, frozen=True):
    id: int = 0  # above the one before; by a sound clock, the Unix time in milliseconds at which it began
    alerts: int = 0  # where each feed ended when it began
    seals: int = 0
    lost: bool = False  # it began because writes are known to be lost
    undated_alerts: int = 0  # the events after `alerts` that may be from before the loss, or from after it
    revision: int = Field(0, exclude=True)  # at which it began

    @property
    def restored_alerts(self) -> int:
        """The last position that may be from before it. Readers go back to `alerts`, and pages are judged by this."""
        return self.alerts + self.undated_alerts


@dataclass(frozen=True)
class Lineage:
    """The generations that have led to the present one, oldest first."""

    generations: tuple[Generation, ...] = (Generation(),)

    @property
    def current(self) -> Generation:
        return self.generations[-1]

    @property
    def last_loss(self) -> Generation | None:
        return next((own for own in reversed(self.generations) if own.lost), None)

    def after(self, generation: int) -> list[Generation]:
        return [later for later in self.generations if later.id > generation]

    def has(self, generation: int) -> bool:
        return any(own.id == generation for own in reversed(self.generations))

    def writer_of(self, feed: Feed, position: int) -> Generation:
        return next(own for own in reversed(self.generations) if getattr(own, feed) < position)

    def cursor(self, feed: Feed, position: int) -> str:
        marks = [(position, self.current.id)]
        position = min(position, getattr(self.current, feed))
        while position and len(marks) <= EARLIER_IN_CURSOR:
            writer = self.writer_of(feed, position)
            marks.append((position, writer.id))
            position = getattr(writer, feed)
        return "-".join(f"{position}.{generation}" if generation else str(position) for position, generation in marks)

    def position(self, feed: Feed, cursor: str) -> int:
        """Raises WentBack if the reader has read what is lost, or may have been about to."""
        marks = _marks(cursor)
        position, generation = marks[0]
        if generation == self.current.id or marks == [(0, 0)]:
            return position
        shared = ((reached, own) for reached, own in marks if self.has(own))
        reached, own = next(shared, (0, 0))
        kept = min([reached, *(getattr(later, feed) for later in self.after(own))])
        if own == generation and kept == position and not any(later.lost for later in self.after(own)):
            return position
        raise WentBack(self.cursor(feed, kept), position - kept)

    def start_of_last_shared(self, feed: Feed, cursor: str) -> int:
        """What stands of the cursor's positions, if the ledger has gone back and nobody knows how far."""
        reached, own = next(((reached, own) for reached, own in _marks(cursor) if self.has(own)), (0, 0))
        return min([reached, *(getattr(each, feed) for each in self.generations if each.id >= own)])


def position_in(cursor: str) -> int:
    """The position that a cursor names, in whatever generation."""
    return _marks(cursor)[0][0]


def generation_in(cursor: str) -> int:
    return _marks(cursor)[0][1]


def witness_in(cursor: str) -> int | None:
    return int(witness) if (witness := cursor.partition("_")[2]) else None


def _marks(cursor: str) -> list[tuple[int, int]]:
    parts = (mark.partition(".") for mark in cursor.partition("_")[0].split("-"))
    return [(int(position or 0), int(generation or 0)) for position, _, generation in parts]
