"""The clock by which files and records pass their retention.

A wall clock may jump, and a deleted file is gone. So this one is set once, and then only counts the time for which
archivers run. It is kept in the ledger, and stands still while none does.
"""

import time

from hopsight.ledger import keys
from hopsight.ledger.archive.files import Segment
from hopsight.ledger.etcd.calls import Etcd, Message, get, holds_less_than, put, written


def read(etcd: Etcd) -> float | None:
    """The archive's clock in seconds, like a Unix time. None until an archiver has run."""
    (stored,) = etcd.read(get(keys.ARCHIVE_CLOCK))
    return keys.number_held(stored) / 1000 if stored else None


def is_before(moment: float) -> Message:
    """A condition of a transaction: the clock has been set, and has not reached that time."""
    return holds_less_than(keys.ARCHIVE_CLOCK, _value(moment))


class ArchiveClock:
    """One archiver's clock. Each counts by itself and the furthest stands, so two do not make it run twice as fast."""

    def __init__(self, etcd: Etcd, longest_step_s: float) -> None:
        self._etcd, self._longest_step_s = etcd, longest_step_s
        self._now: float | None = None
        self._read_at = 0.0

    def advance(self, at_least: float = 0.0) -> float:
        """Raises LedgerUnavailable."""
        while (stored := read(self._etcd)) is None:
            self._set()
        step_s, self._read_at = min(time.monotonic() - self._read_at, self._longest_step_s), time.monotonic()
        self._now = max(stored, at_least, 0.0 if self._now is None else self._now + step_s)
        value = _value(self._now)
        self._etcd.txn([holds_less_than(keys.ARCHIVE_CLOCK, value)], [put(keys.ARCHIVE_CLOCK, value)])
        return self._now

    def _set(self) -> None:
        """Starts the archive's clock. Files from before there was such a clock go by their wall clock's time, so it
        starts at the newest."""
        (newest,) = self._etcd.read(get(keys.LAST_SEGMENT))
        start = min([time.time(), *(Segment.decode(entry.value).archived_at for entry in newest)])
        self._etcd.txn([written(keys.ARCHIVE_CLOCK, 0)], [put(keys.ARCHIVE_CLOCK, _value(start))])
        self._now = None


def _value(seconds: float) -> bytes:
    return keys.checked_digits(int(seconds * 1000))
