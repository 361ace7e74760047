"""Ends each maintenance when its time has run out. No two machines' clocks are compared.

Every api node counts down by its monotonic clock, and deletes what has run out. Each second it leaves a note of what is
left, from which a node that starts goes on. Only the time for which no node ran is taken from a wall clock: that of
the node that wrote the note, when it is back and finds that nobody else is counting.
"""

import math
import time

from pydantic import BaseModel

from hopsight.base.repairs import Work
from hopsight.ledger import codec, keys
from hopsight.ledger.ages import drop_unchanged
from hopsight.ledger.etcd.calls import Etcd, get, get_under, put
from hopsight.ledger.rollback import in_generation

TICK_S = 1.0
ALONE_S = 3 * TICK_S  # chosen: a node that runs has left another note by then


class Note(BaseModel):
    at: float  # its writer's wall clock
    left_s: dict[str, float]  # by `_span_of`


class Countdown:
    """For one thread of one api node."""

    def __init__(self, etcd: Etcd, node: str) -> None:
        self._etcd, self._key = etcd, keys.named(keys.MAINTENANCE_LEFT, node)
        self._due: dict[str, float] = {}  # by the monotonic clock
        self._generation: int | None = None
        self._inherited: set[str] = set()  # those that were there when this node started, or that a restore brought
        self._first_notes: dict[bytes, Note] = {}
        self._first_at = 0.0

    def tick(self) -> None:
        """Raises LedgerUnavailable."""
        prefixes = keys.MAINTENANCE, keys.LINK_MAINTENANCE, keys.MAINTENANCE_LEFT
        switches, links, noted, current = self._etcd.read(*map(get_under, prefixes), get(keys.GENERATION))
        now, generation = time.monotonic(), keys.number_held(current)
        records = [(record, codec.from_json(Work, record.value)) for record in (*switches, *links)]
        works = {_span_of(work): work for _, work in records}
        timed = {span for span, work in works.items() if work.is_timed}
        notes = {record.key: codec.decode_model(Note, record.value) for record in noted}
        if generation != self._generation:
            self._inherited |= timed - self._due.keys()
            self._generation, self._first_notes, self._first_at = generation, notes, now
        self._due = {span: self._due.get(span, now + work.for_s) for span, work in works.items()}
        for note in notes.values():
            self._shorten(note.left_s, now)
        if now - self._first_at >= ALONE_S or notes != self._first_notes:
            if notes == self._first_notes and (own := notes.get(self._key)):
                left_s = {span: own.left_s[span] for span in self._inherited & own.left_s.keys()}
                self._shorten(left_s, now - (time.time() - own.at))
            self._inherited = set()
        over = (record for record, work in records if self._due[_span_of(work)] <= now)
        drop_unchanged(self._etcd, over, in_generation(generation))
        if timed and not self._inherited:
            note = Note(at=time.time(), left_s={span: round(self._due[span] - time.monotonic(), 3) for span in timed})
            self._etcd.txn([in_generation(generation)], [put(self._key, codec.encode_model(note))])

    def _shorten(self, left_s: dict[str, float], now: float) -> None:
        self._due = {span: min(due, now + left_s.get(span, math.inf)) for span, due in self._due.items()}


def _span_of(work: Work) -> str:
    """The same for the parts of one request."""
    return f"{work.at}+{work.for_s}"
