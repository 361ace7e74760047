"""Moving seals from etcd to the archive, checking the files that are there, and dropping those past their retention.

Any number of archivers may run at once, and any may die or stall at any step:

1. Agree in etcd, by compare-and-set, which seals the next file holds. Whoever writes it writes the same rows.
2. Prove that this node's folder is the ledger's archive, write the file durably, and read it back.
3. Trim its seals from etcd, oldest first. That the first is trimmed shows that the file was written.
"""

import contextlib
import random
import threading
import time
from collections.abc import Sequence

import structlog

from hopsight.base.config import Config
from hopsight.ledger import keys
from hopsight.ledger.alerts.mover import AlertMover
from hopsight.ledger.archive import clock
from hopsight.ledger.archive.alert_files import AlertFiles
from hopsight.ledger.archive.files import SECONDS_PER_DAY, ArchiveUnavailable, Hole, Segment
from hopsight.ledger.archive.index import ArchiveIndex, Expired, as_read
from hopsight.ledger.backlog import Backlog, Trimmed
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import (
    MAX_TXN_OPS,
    Message,
    delete,
    found,
    get,
    get_under,
    holds_less_than,
    put,
    times_written,
    written,
)
from hopsight.ledger.rollback import GET_LIFE, Life
from hopsight.ledger.room import Compactor
from hopsight.ledger.topologies import TopologyArchiver

SEALS_PER_FILE = 8192
SEALS_PER_TRIM = (MAX_TXN_OPS - 1) // 2
SEGMENTS_PER_EXPIRY = 16
CHECKS_PER_FILE = 6
FOUNDING_CHECK_S = 0.5
SWEEP_S = 3600.0
MENDING_S = 5.0  # chosen: for so long one check may read files that were put back, while none is archived
STUCK_S = 60.0  # a call to a lost NFS server never returns
TWIN = "no old outcomes are dropped, since another cluster with this ledger writes to the archive: give each its own"

log = structlog.get_logger()


def start(config: Config, ledger: Ledger, api: str | None = None) -> "Archiver":
    """Archives in a thread until `stop`."""
    archiver = Archiver(config, ledger, api)
    threading.Thread(target=archiver.run, name="archiver", daemon=True).start()
    return archiver


class Archiver:
    def __init__(self, config: Config, ledger: Ledger, api: str | None = None) -> None:
        """`api` is the node that it runs on: by default, the first."""
        self.holes: list[str] = []  # a sentence for each file that is known to be lost
        self._etcd, self._settings, self._api = ledger.etcd, config.archive, api or next(iter(config.apis))
        self._index, self._backlog = ArchiveIndex(config, ledger.etcd), Backlog(ledger.etcd)
        self._topologies = TopologyArchiver(ledger.etcd, self._index)
        self._alerts = AlertMover(ledger.etcd, AlertFiles(self._index))
        self._compactor = Compactor(ledger.etcd, config.archive) if config.etcd else None
        self._rollbacks = ledger.rollbacks
        self._stopped, self._founded = threading.Event(), False
        self._failure: str | None = None
        self._pause_s, self._moved_at = self._settings.file_seconds / CHECKS_PER_FILE, time.monotonic()
        self._clock = clock.ArchiveClock(ledger.etcd, STUCK_S + 2 * self._pause_s)
        self._seen_segments, self._seen_at = -1, 0.0
        self._swept_at, self._has_twin = 0.0, False
        self._checked: int | None = None  # the last position of the file that was last read for damage

    @property
    def trouble(self) -> str | None:
        """Why this node is not archiving, as a sentence for the operator."""
        still_s = time.monotonic() - self._moved_at
        is_stuck = still_s > STUCK_S + 2 * self._pause_s
        failure = f"the archiver has done nothing for {still_s:.0f} s" if is_stuck else self._failure
        return f"outcomes are not being archived: {failure}" if failure else TWIN if self._has_twin else None

    @property
    def loss(self) -> str | None:
        """The archive's holes, as a sentence for the operator."""
        holes = self.holes
        return holes[0] + f"; and so are {len(holes) - 1} more files" * (len(holes) > 1) if holes else None

    def stop(self) -> None:
        self._stopped.set()

    def run(self) -> None:
        # The jitter keeps archivers that started together from doing all their work twice.
        while not self._stopped.wait(self._next_pause_s() * random.uniform(0.5, 1.5)):
            failure, bug = None, None
            try:
                self._work()
            except LedgerUnavailable as error:
                failure = str(error)
            except Exception as error:  # the seals are safe in etcd, and the next attempt may go well
                failure, bug = repr(error), error
            if bool(failure) != bool(self._failure) and not self._stopped.is_set():
                news = f"outcomes are not being archived: {failure}" if failure else "outcomes are being archived again"
                log.warning(news, exc_info=bug)
            self._failure, self._moved_at = failure, time.monotonic()

    def _next_pause_s(self) -> float:
        return self._pause_s if self._founded else min(self._pause_s, FOUNDING_CHECK_S)

    def _work(self) -> None:
        if self._compactor:
            self._compactor.step()
        if not self._founded:
            self._rollbacks.check()  # a ledger that replaces another is to know so before it looks at that one's files
        now = self._clock.advance()  # first, since the ledger's records age by it even with no archive
        self._founded, is_due = self._index.found(self._api), self._is_due()
        if not (self._founded or is_due):
            return  # the other api nodes may still be starting
        noted = self._index.noted_clock()  # also with nothing to write, or a node with a wrong folder would not say so
        if noted > now:
            self._clock.advance(noted)
        try:
            self._topologies.step()
        except ArchiveUnavailable as error:  # a full archive must still drop its old files
            log.warning(f"a topology stays in the ledger: {error}")
        is_due |= self._failure is not None
        while is_due and self._archive_and_expire():
            is_due, self._moved_at = self._is_due(), time.monotonic()
        self._index.note_unlisted(self._api, self._clock.advance())
        self.check_next()
        self._alerts.step()

    def _archive_and_expire(self) -> bool:
        try:
            return self.archive_next()
        finally:  # in a full archive, nothing else makes room
            self.expire(self._clock.advance())

    def archive_next(self) -> bool:
        """Finishes the file in hand, or makes the next one. False if there was nothing to do, or another did it."""
        self._index.found(self._api)
        newest, *life = self._etcd.read(get(keys.LAST_SEGMENT), *GET_LIFE)
        order = self._backlog.order()
        adopted = self._index.prove()
        unchanged = [as_read(keys.LAST_SEGMENT, newest), as_read(keys.ARCHIVE, [adopted]), *Life.of(*life).unchanged]
        segment = Segment.decode(newest[0].value) if newest else None
        if segment is None or segment.last <= order.trimmed:
            if not order.entries:
                return False
            batches = order.batches_after(order.trimmed, SEALS_PER_FILE)
            segment = Segment.of(order.trimmed + 1, batches, clock.read(self._etcd), self._index.own_id())
            return self._agree(segment, order.trimmed, unchanged) and self.archive_next()
        left = segment.last - order.trimmed
        try:
            if order.trimmed < segment.first:
                batches = order.batches_after(order.trimmed, left)
                if (spans := Segment.of(segment.first, batches).spans) != segment.spans:  # a store had damaged a key
                    for _ in self._backlog.seals(batches):  # which raises if it still has
                        pass
                    return self._agree(segment.model_copy(update={"spans": spans}), order.trimmed, unchanged)
                seals = self._backlog.seals(batches)
                self._index.archive.write(adopted.value.decode(), segment, seals)
            else:  # its writer died while trimming, perhaps long ago
                self._index.read(segment)
        except Trimmed:
            return False
        except (Hole, Expired):
            return self._cut_short(segment, order.trimmed, unchanged) and self.archive_next()
        return self._trim(order.trimmed, order.entries[:left], unchanged)

    def check_next(self) -> None:
        """Reads the next file in turn, so that damage shows before anyone needs it, and those lost before."""
        if self._checked is None:  # a node that often restarts would otherwise never get past the oldest files
            (floor,) = self._etcd.read(get(keys.TRIMMED))
            oldest, trimmed = next(self._index.segments(per_read=1), None), keys.number_held(floor)
            self._checked = random.randint(min(oldest.first - 1, trimmed), trimmed) if oldest else 0
        segment = next(self._index.segments(self._checked + 1, per_read=1), None)
        self._checked = segment.last if segment else 0
        if segment:
            with contextlib.suppress(Hole, Expired):
                self._index.read(segment)
        holes, stop_at = self._index.holes(), time.monotonic() + MENDING_S
        for hole in random.sample(holes, len(holes)):  # files are put back together, so one that is back leads on
            if time.monotonic() > stop_at or not self._forget_if_restored(hole):
                break
        holes = self._index.holes() if holes else holes
        self.holes = [*(keys.text_of(hole.value) for hole in holes), *self._alerts.holes.values()]

    def expire(self, now: float) -> None:
        """Drops the oldest files, if they were past their retention at `now`, by the archive's clock."""
        oldest, trimmed = self._etcd.read(get_under(keys.SEGMENT, limit=SEGMENTS_PER_EXPIRY), get(keys.TRIMMED))
        for number, entry in enumerate(oldest):
            segment = Segment.decode(entry.value)
            if not segment.is_older_than(self._settings.retention_days, now) or segment.last > keys.number_held(
                trimmed
            ):
                break
            if number == 0:
                if self._may_have_twin(now):
                    return
                self._index.archive.note_clock(self._index.prove().value.decode(), now)
            self._index.archive.remove(segment)
            self._index.prove()  # or the file would stay for ever in an archive that is unmounted just now
            self._etcd.txn([as_read(entry.key, [entry])], _unlisting(segment))
        if abs(now - self._swept_at) > SWEEP_S:
            self._swept_at = now
            if now - self._unlisted_since() >= self._settings.retention_days * SECONDS_PER_DAY:
                self._drop_unlisted(now)

    def _may_have_twin(self, now: float) -> bool:
        """Whether the cluster from whose backup this one was restored may still run on the same archive. The files that
        both list are then that one's to drop. Just after the restore, it may not have written another yet."""
        twins, loss = self._index.twins_files(), self._rollbacks.loss
        self._has_twin = any(loss and file.archived_at > loss.at for file in twins)
        return self._has_twin or (bool(twins) and now - self._unlisted_since() < self._index.quiet_s)

    def _drop_unlisted(self, now: float) -> None:
        """Deletes the files that the ledger does not list, once they have expired. A ledger that was restored from a
        backup does not list the files that were written after that.

        Their names have only their writers' wall clocks, so all of them stay for a whole retention from the restore.
        While there is a younger one, which another cluster may have written before names had owners, none goes.
        """
        (oldest,) = self._etcd.read(get_under(keys.SEGMENT, limit=1))
        listed_since = Segment.decode(oldest[0].value).archived_at if oldest else now
        present, (newest,) = self._index.archive.segments(), self._etcd.read(get(keys.LAST_SEGMENT))
        owned = self._index.owned_ids(self._api)
        # By name, since a listed file whose writer's clock was behind looks just as old.
        in_hand = (Segment.decode(entry.value) for entry in newest)
        listed = {segment.file for segment in (*in_hand, *self._index.segments())}
        unlisted = [segment for segment in present if segment.owner in owned and segment.file not in listed]
        young = (segment for segment in unlisted if not segment.is_older_than(self._settings.retention_days, now))
        if any(segment.archived_at <= time.time() for segment in young):
            return
        for segment in unlisted:
            if segment.archived_at < int(listed_since) and segment.is_older_than(self._settings.retention_days, now):
                self._index.archive.remove(segment)
        if all(segment.owner in owned for segment in present):  # another ledger may have had the same topologies
            self._topologies.expire()  # only now, since one that a backup has as retired may have been used again since

    def _unlisted_since(self) -> float:
        """When the ledger was founded or last lost writes, by the archive's clock."""
        since, loss = self._etcd.read(get(keys.UNLISTED_SINCE), get(keys.LOST))
        if since and not (loss and loss[0].mod_revision > since[0].mod_revision):
            return keys.number_held(since)
        now = int(self._clock.advance())
        self._etcd.txn([as_read(keys.LOST, loss)], [put(keys.UNLISTED_SINCE, keys.checked_digits(now))])
        return now

    def _forget_if_restored(self, hole: Message) -> bool:
        with contextlib.suppress(Hole, Expired):
            if segment := next(self._index.segments(keys.number_in(hole.key), per_read=1), None):
                self._index.read(segment)
            self._index.forget(hole)
            return True
        return False

    def _is_due(self) -> bool:
        """Whether a file's worth of seals is waiting, or no archiver has begun a file for `file_seconds`."""
        last_segment, counter, trimmed = self._etcd.read(
            get(keys.LAST_SEGMENT, keys_only=True), get(keys.SEAL_COUNTER), get(keys.TRIMMED)
        )
        if times_written(last_segment) != self._seen_segments:
            self._seen_segments, self._seen_at = times_written(last_segment), time.monotonic()
        waiting = times_written(counter) - keys.number_held(trimmed)
        return waiting >= SEALS_PER_FILE or time.monotonic() - self._seen_at >= self._settings.file_seconds

    def _agree(self, segment: Segment, trimmed: int, unchanged: list[Message]) -> bool:
        floor = put(keys.TRIMMED, keys.checked_digits(trimmed))  # as it is, but now sure to exist
        return self._etcd.txn(unchanged, [*_listing(segment), floor]).succeeded

    def _cut_short(self, segment: Segment, trimmed: int, unchanged: list[Message]) -> bool:
        """Shortens the listing of a file that was lost during trimming. The seals that are still in etcd go in the
        next."""
        lost = segment.model_copy(update={"last": trimmed, "written_to": segment.written_to or segment.last})
        no_further = holds_less_than(keys.TRIMMED, keys.digits(trimmed + 1))
        return self._etcd.txn([*unchanged, no_further], [*_unlisting(segment), *_listing(lost)]).succeeded

    def _trim(self, trimmed: int, entries: Sequence[bytes], unchanged: list[Message]) -> bool:
        """False if the ledger has changed, or lacks one of the entries, whose key a store may have damaged."""
        for offset in range(0, len(entries), SEALS_PER_TRIM):
            chunk = entries[offset : offset + SEALS_PER_TRIM]
            floor = trimmed + offset + len(chunk)
            seals = [keys.numbered(keys.SEAL, keys.number_in(entry)) for entry in chunk]
            drop = [delete(key) for key in (*chunk, *seals)]
            when = [*unchanged, holds_less_than(keys.TRIMMED, keys.digits(floor)), *(written(key, 1) for key in chunk)]
            reply = self._etcd.txn(when, [*drop, put(keys.TRIMMED, keys.checked_digits(floor))], [get(keys.TRIMMED)])
            if not reply.succeeded and keys.number_held(found(reply)[0]) < floor:
                self._backlog.forget()
                return False
        return True


def _listing(segment: Segment) -> list[Message]:
    value = segment.encode()
    return [put(keys.LAST_SEGMENT, value), put(keys.numbered(keys.SEGMENT, segment.last), value)]


def _unlisting(segment: Segment) -> list[Message]:
    return [delete(keys.numbered(prefix, segment.last)) for prefix in (keys.SEGMENT, keys.HOLE)]
