"""Ends each maintenance when its time has run out. No two machines' clocks are compared.

Every api node counts down by its monotonic clock, and deletes what has run out. Each second it leaves a note of what is
left, from which a node that starts goes on. The time since a note counts only on the machine that wrote it, and only
until that reboots: a wall clock could tell it then, but may be wrong.
"""

import math
import time
from pathlib import Path

from pydantic import BaseModel

from hopsight.base.repairs import Work
from hopsight.ledger import codec, keys
from hopsight.ledger.ages import drop_unchanged
from hopsight.ledger.etcd.calls import Etcd, get, get_under, put
from hopsight.ledger.rollback import in_generation

TICK_S = 1.0
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class Note(BaseModel):
    at: float  # its writer's wall clock
    left_s: dict[str, float]  # by `_span_of`
    boot: str = ""  # of its writer's machine
    uptime_s: float = 0.0  # by that machine's monotonic clock


class Countdown:
    """For one thread of one api node."""

    def __init__(self, etcd: Etcd, node: str) -> None:
        self._etcd, self._key = etcd, keys.named(keys.MAINTENANCE_LEFT, node)
        self._due: dict[str, float] = {}  # by the monotonic clock
        self._boot = BOOT_ID.read_text().strip()

    def tick(self) -> None:
        """Raises LedgerUnavailable."""
        prefixes = keys.MAINTENANCE, keys.LINK_MAINTENANCE, keys.MAINTENANCE_LEFT
        switches, links, noted, current = self._etcd.read(*map(get_under, prefixes), get(keys.GENERATION))
        now, generation = time.monotonic(), keys.number_held(current)
        records = [(record, codec.from_json(Work, record.value)) for record in (*switches, *links)]
        works = {_span_of(work): work for _, work in records}
        timed = {span for span, work in works.items() if work.is_timed}
        self._due = {span: self._due.get(span, now + work.for_s) for span, work in works.items()}
        for note in (codec.decode_model(Note, record.value) for record in noted):
            self._shorten(note.left_s, min(note.uptime_s, now) if note.boot == self._boot else now)
        over = (record for record, work in records if self._due[_span_of(work)] <= now)
        drop_unchanged(self._etcd, over, in_generation(generation))
        if timed:
            left_s = {span: round(self._due[span] - now, 6) for span in timed}
            note = Note(at=time.time(), left_s=left_s, boot=self._boot, uptime_s=now)
            self._etcd.txn([in_generation(generation)], [put(self._key, codec.encode_model(note))])

    def _shorten(self, left_s: dict[str, float], since: float) -> None:
        self._due = {span: min(due, since + left_s.get(span, math.inf)) for span, due in self._due.items()}


def _span_of(work: Work) -> str:
    """The same for the parts of one request."""
    return f"{work.at}+{work.for_s}"
