"""Cursors for an etcd of the operator's own, which may be restored without anyone's noticing.

Such a ledger can use a position again within one generation. So the cursor ends with a *witness*: a checksum of the
record that its reader had last. If another record stands there now, the ledger has gone back.
"""

import threading
import zlib
from collections.abc import Callable

from hopsight.base.records import AlertEvent
from hopsight.ledger.lineage import Feed, Lineage, WentBack, generation_in, position_in, witness_in

REMEMBERED = 4096  # chosen: many more positions than readers that keep up are spread over
NO_RECORD = -1  # the witness of a position beyond the feed's end


def of_event(event: AlertEvent) -> int:
    """A checksum of those fields of an event that read the same in every release."""
    return zlib.crc32(f"{event.switch} {event.seq} {event.at!r}".encode())


def of_batch(batch: int) -> int:
    return zlib.crc32(b"%d" % batch)


class Cursors:
    """Gives and takes the API's cursors. Thread-safe. Where a method reads, it may raise LedgerUnavailable."""

    def __init__(self, read_witness: Callable[[Feed, int], int | None] | None) -> None:
        """`read_witness` gives None for a record that is no longer kept. Without it, cursors have no witness."""
        self._read_witness, self._lock = read_witness, threading.Lock()
        self._known: dict[tuple[int, Feed, int], int] = {}  # a node that runs across a restore begins a generation

    def note(self, lineage: Lineage, feed: Feed, position: int, witness: int) -> None:
        """Saves a read."""
        with self._lock:
            self._known[lineage.current.id, feed, position] = witness
            if len(self._known) > REMEMBERED:
                del self._known[next(iter(self._known))]

    def cursor(self, lineage: Lineage, feed: Feed, position: int) -> str:
        witness = self._witness_at(lineage, feed, position)
        return lineage.cursor(feed, position) + ("" if witness in (None, NO_RECORD) else f"_{witness}")

    def needs_no_read(self, lineage: Lineage, feed: Feed, cursor: str) -> bool:
        """Whether `position` answers from memory."""
        is_known = (lineage.current.id, feed, position_in(cursor)) in self._known
        return is_known or not self._read_witness or witness_in(cursor) is None

    def position(self, lineage: Lineage, feed: Feed, cursor: str) -> int:
        """A cursor's position, as from `Lineage.position`, if its witness still fits. Unless a noted loss ended the
        cursor's generation, none of that is sure to stand."""
        witness, generation = witness_in(cursor), generation_in(cursor)
        is_noted = any(following.lost for following in lineage.after(generation)[:1])
        if witness is None or is_noted or self._witness_at(lineage, feed, position_in(cursor)) in (None, witness):
            return lineage.position(feed, cursor)
        kept = lineage.start_of_last_shared(feed, cursor)
        raise WentBack(lineage.cursor(feed, kept), position_in(cursor) - kept)

    def _witness_at(self, lineage: Lineage, feed: Feed, position: int) -> int | None:
        if not (self._read_witness and position):
            return None
        if (witness := self._known.get((lineage.current.id, feed, position))) is None:
            witness = self._read_witness(feed, position)
            if witness is not None and witness != NO_RECORD:
                self.note(lineage, feed, position, witness)
        return witness
