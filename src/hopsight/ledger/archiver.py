"""Moving seals from etcd to the archive, and dropping files that are past their retention.

Any number of archivers may run at once, and any may die or stall at any step:

1. Agree in etcd, by compare-and-set, which seals the next file holds. Whoever writes it writes the same rows.
2. Write the file, durably.
3. Trim its seals from etcd, oldest first. That the first is trimmed shows that the file is written.
"""

import random
import threading
import time
from collections.abc import Sequence

import structlog

from hopsight.config import Config
from hopsight.ledger import keys
from hopsight.ledger.archive import Archive, Segment
from hopsight.ledger.backlog import Backlog, Trimmed
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd import (
    MAX_TXN_OPS,
    delete,
    get,
    get_under,
    holds_less_than,
    put,
    times_written,
    written,
)

SEALS_PER_FILE = 8192
SEALS_PER_TRIM = (MAX_TXN_OPS - 1) // 2
SEGMENTS_PER_EXPIRY = 16
CHECKS_PER_FILE = 6
SECONDS_PER_DAY = 86_400

log = structlog.get_logger()


def start(config: Config, ledger: Ledger) -> "Archiver":
    """Archives in a thread until `stop`."""
    archiver = Archiver(config, ledger)
    threading.Thread(target=archiver.run, name="archiver", daemon=True).start()
    return archiver


class Archiver:
    def __init__(self, config: Config, ledger: Ledger) -> None:
        self.trouble: str | None = None  # why the last attempt failed, as a sentence for the operator
        self._etcd, self._settings = ledger.etcd, config.archive
        self._archive = Archive(config.archive)
        self._backlog = Backlog(ledger.etcd)
        self._stopped = threading.Event()
        self._seen_segments, self._seen_at = -1, 0.0

    def stop(self) -> None:
        self._stopped.set()

    def run(self) -> None:
        # The jitter keeps archivers that started together from doing all their work twice.
        while not self._stopped.wait(self._settings.file_seconds / CHECKS_PER_FILE * random.uniform(0.5, 1.5)):
            trouble = None
            try:
                is_due = self._is_due() or self.trouble is not None
                while is_due and self.archive_next():
                    self.expire(time.time())
                    is_due = self._is_due()
            except LedgerUnavailable as error:
                trouble = f"outcomes are not being archived: {error}"
            if bool(trouble) != bool(self.trouble) and not self._stopped.is_set():
                log.warning(trouble or "outcomes are being archived again")
            self.trouble = trouble

    def archive_next(self) -> bool:
        """Finishes the file in hand, or makes the next one. False if there was nothing to do, or another did it."""
        (last_segment,) = self._etcd.read(get(keys.LAST_SEGMENT))
        order = self._backlog.order()
        segment = Segment.model_validate_json(last_segment[0].value) if last_segment else None
        if segment is None or segment.last <= order.trimmed:
            if not order.entries:
                return False
            segment = Segment.of(order.trimmed + 1, order.batches_after(order.trimmed, SEALS_PER_FILE))
            if not self._agree(segment, times_written(last_segment)):
                return False
        left = segment.last - order.trimmed
        if order.trimmed < segment.first:
            try:
                self._archive.write(segment, self._backlog.seals(order.batches_after(order.trimmed, left)))
            except Trimmed:
                return False
        self._trim(order.trimmed, order.entries[:left])
        return True

    def expire(self, now: float) -> None:
        """Drops the oldest files, if they were past their retention at the Unix time `now`."""
        oldest, trimmed = self._etcd.read(get_under(keys.SEGMENT, limit=SEGMENTS_PER_EXPIRY), get(keys.TRIMMED))
        for entry in oldest:
            segment = Segment.model_validate_json(entry.value)
            age_days = (now - segment.archived_at) / SECONDS_PER_DAY
            if age_days < self._settings.retention_days or segment.last > keys.number_held(trimmed):
                return
            self._archive.remove(segment)
            self._etcd.write(delete(entry.key))

    def _is_due(self) -> bool:
        """Whether a file's worth of seals is waiting, or no archiver has begun a file for `file_seconds`."""
        last_segment, counter, trimmed = self._etcd.read(
            get(keys.LAST_SEGMENT, keys_only=True), get(keys.SEAL_COUNTER), get(keys.TRIMMED)
        )
        if times_written(last_segment) != self._seen_segments:
            self._seen_segments, self._seen_at = times_written(last_segment), time.monotonic()
        waiting = times_written(counter) - keys.number_held(trimmed)
        return waiting >= SEALS_PER_FILE or time.monotonic() - self._seen_at >= self._settings.file_seconds

    def _agree(self, segment: Segment, segments_before: int) -> bool:
        value = segment.model_dump_json().encode()
        record = [put(keys.LAST_SEGMENT, value), put(keys.numbered(keys.SEGMENT, segment.last), value)]
        record.append(put(keys.TRIMMED, keys.digits(segment.first - 1)))  # as it is, but now sure to exist
        return self._etcd.txn([written(keys.LAST_SEGMENT, segments_before)], record).succeeded

    def _trim(self, trimmed: int, entries: Sequence[bytes]) -> None:
        for offset in range(0, len(entries), SEALS_PER_TRIM):
            chunk = entries[offset : offset + SEALS_PER_TRIM]
            floor = keys.digits(trimmed + offset + len(chunk))
            seals = [keys.numbered(keys.SEAL, keys.number_in(entry)) for entry in chunk]
            drop = [delete(key) for key in (*chunk, *seals)]
            self._etcd.txn([holds_less_than(keys.TRIMMED, floor)], [*drop, put(keys.TRIMMED, floor)])
