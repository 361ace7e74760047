"""Ends each maintenance when its time has run out. No one machine's wall clock decides that.

Every api node counts down by its monotonic clock, and deletes what has run out. Each second it leaves a note of what is
left, from which a node that starts goes on. The time since a note counts on the machine that wrote it, until that
reboots. Otherwise, as after a restore, it counts by the wall clock, but only if most of the fleet shares that clock.
"""

import math
import time
from pathlib import Path

from pydantic import BaseModel

from hopsight.base.repairs import Work
from hopsight.ledger import codec, keys
from hopsight.ledger.ages import drop_unchanged
from hopsight.ledger.etcd.calls import MAX_TXN_OPS, Etcd, get, get_under, put, times_written
from hopsight.ledger.repairs.ended import noting_ends
from hopsight.ledger.rollback import in_generation

TICK_S = 1.0
SHARED_WITHIN_S = 13.0  # derived: two clocks that the fleet shares differ by at most this; see repair/clocks.py
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class Note(BaseModel):
    at: float  # its writer's wall clock
    left_s: dict[str, float]  # by `span_of`
    boot: str = ""  # of its writer's machine
    uptime_s: float = 0.0  # by that machine's monotonic clock
    ends_at: dict[str, float] = {}  # by `span_of`; by a wall clock that the fleet shared
    dated: set[str] = set()  # the spans whose time left has been held against that


class Countdown:
    """One api node's countdown, for use by one thread."""

    def __init__(self, etcd: Etcd, node: str) -> None:
        self._etcd, self._key = etcd, keys.named(keys.MAINTENANCE_LEFT, node)
        self._due: dict[str, float] = {}  # by the monotonic clock
        self._dated: set[str] = set()  # the spans that have been held against the wall clock
        self._boot = BOOT_ID.read_text().strip()

    def tick(self, is_clock_shared: bool = False) -> None:
        """Counts down each maintenance, and ends those whose time is up. Raises LedgerUnavailable."""
        prefixes = keys.MAINTENANCE, keys.LINK_MAINTENANCE, keys.MAINTENANCE_LEFT
        reads = *map(get_under, prefixes), get(keys.GENERATION), get(keys.ALERT_COUNTER)
        switches, links, noted, current, alerts = self._etcd.read(*reads)
        now, generation = time.monotonic(), keys.number_held(current)
        records = [(record, codec.decode_plain(Work, record.value)) for record in (*switches, *links)]
        works = {span_of(work): work for _, work in records}
        timed = {span for span, work in works.items() if work.is_timed}
        self._due = {span: self._due.get(span, now + work.for_s) for span, work in works.items()}
        ends_at = dict[str, float]()
        for note in (codec.decode_model(Note, record.value) for record in noted):
            self._shorten(note.left_s, min(note.uptime_s, now) if note.boot == self._boot else now)
            self._dated |= note.dated if note.boot == self._boot else set()
            ends_at |= {span: min(at, ends_at.get(span, at)) for span, at in note.ends_at.items() if span in timed}
        if is_clock_shared:
            # Only once for each, or a step of the whole fleet's clocks would end what this node has been counting.
            self._shorten({it: ends_at[it] - time.time() for it in ends_at.keys() - self._dated}, now + SHARED_WITHIN_S)
            self._dated, ends_at = {*timed}, {span: time.time() + self._due[span] - now for span in timed}
        over = [(record, work) for record, work in records if self._due[span_of(work)] <= now]
        ends = noting_ends(self._etcd, (work for _, work in over), times_written(alerts))
        for start in range(0, len(ends), MAX_TXN_OPS):  # first, so that no reader finds neither
            self._etcd.txn([in_generation(generation)], ends[start : start + MAX_TXN_OPS])
        drop_unchanged(self._etcd, (record for record, _ in over), in_generation(generation))
        if timed:
            left_s = {span: round(self._due[span] - now, 6) for span in timed}
            note = Note(
                at=time.time(), left_s=left_s, boot=self._boot, uptime_s=now, ends_at=ends_at, dated=self._dated & timed
            )
            self._etcd.txn([in_generation(generation)], [put(self._key, codec.encode_model(note))])

    def _shorten(self, left_s: dict[str, float], since: float) -> None:
        self._due = {span: min(due, since + left_s.get(span, math.inf)) for span, due in self._due.items()}


def span_of(work: Work) -> str:
    """A key that the parts of one request for maintenance share."""
    return f"{work.at}+{work.for_s}"
