"""What the API reads: the feeds of alerts and of outcomes, and single probes, from etcd and the archive as one.

A cursor here is the position of the last thing read, and 0 is the start. Positions are the ledger's own and have no
gaps, so they mean the same on every api node, whatever has failed or been trimmed since. But a ledger that goes back
uses them again, so the API's cursors also name a generation: see `lineage`, and `History.in_one_generation`.
"""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import takewhile
from typing import TypeVar

import pyarrow as pa

from hopsight.base.config import Config
from hopsight.base.records import AlertEvent, Seal, batch_of
from hopsight.ledger import codec, keys, witnesses
from hopsight.ledger.alerts.reader import AlertReader
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.alerts.summaries import between
from hopsight.ledger.archive import parquet
from hopsight.ledger.archive.alert_files import AlertFiles
from hopsight.ledger.archive.files import Hole, Segment
from hopsight.ledger.archive.index import ArchiveIndex, Expired
from hopsight.ledger.archive.timed_reads import TimedReads
from hopsight.ledger.backlog import Backlog, Order, Trimmed
from hopsight.ledger.client import ALERTS_PER_READ, Ledger, LedgerUnavailable
from hopsight.ledger.decoded import DecodedSeals
from hopsight.ledger.etcd.calls import get, times_written
from hopsight.ledger.etcd.watch import KeyWatch
from hopsight.ledger.lineage import BadCursor, Feed, Lineage
from hopsight.ledger.outcomes import Selection

ALERT_RECHECK_S = 1.0  # in case no watch is working
PAGE_ROWS = 2_000_000
PAGE_SEALS = 1024
# Chosen: a sample has few rows, but each seal is decoded whole, and a client waits a second (journal/million.md).
PAGE_EXCEPTIONS = 3_000_000
# Chosen: on a busy node, a page with so many ends after so long. One that its client gave up on is made in vain.
SLOW_PAGE_EXCEPTIONS, PAGE_S = 300_000, 0.4
CHECK_READER_S = 0.05  # chosen: how often a page that is being made looks whether its reader has gone
CACHED_FILES = 2  # a feed that catches up reads one file over several pages
EVERYTHING = Selection()
NO_ALERTS = AlertState()

Answer = TypeVar("Answer")


class NotOpen(Exception):
    """There is no such open alert to acknowledge."""


class SeqUsedAgain(Exception):
    """The ledger has lost writes, so a `seq` alone may be that of an event which is gone."""


@dataclass(frozen=True)
class AlertPage:
    events: list[AlertEvent]  # at positions cursor - len(events) + 1 to cursor
    cursor: int


@dataclass(frozen=True)
class OutcomePage:
    table: pa.Table  # see Selection.table
    cursor: int
    more: bool  # whether the feed already went beyond this page


class History:
    """Blocking and thread-safe. Any method may raise LedgerUnavailable, also for trouble with the archive."""

    def __init__(self, config: Config, ledger: Ledger) -> None:
        self._ledger, self._etcd = ledger, ledger.etcd
        self._index = ArchiveIndex(config, ledger.etcd)
        self._file = TimedReads(self._index.read, CACHED_FILES)
        self.alert_reader = AlertReader(ledger, AlertFiles(self._index))
        self._backlog, self._decoded = Backlog(ledger.etcd), DecodedSeals()
        self._watch = KeyWatch(ledger.etcd, keys.ALERT)
        self.cursors = witnesses.Cursors(self._witness_at if config.etcd else None)

    def close(self) -> None:
        self._watch.close()

    def lineage(self) -> Lineage:
        return self._ledger.rollbacks.check()

    def in_one_generation(self, read: Callable[[Lineage], Answer]) -> Answer:
        """Reads again until the ledger had the same lineage before and after, so that the answer is of that one."""
        lineage = self._ledger.rollbacks.lineage
        while True:
            try:
                answer = read(lineage)
            except (BadCursor, Hole) as refusal:
                if lineage.current == (lineage := self.lineage()).current:
                    if isinstance(refusal, Hole):
                        refusal.cursor = lineage.cursor(refusal.feed, refusal.last)
                    raise
            else:
                if lineage.current == (lineage := self.lineage()).current:
                    return answer

    def alerts(self, cursor: int = 0, wait_s: float = 0, limit: int = ALERTS_PER_READ) -> AlertPage:
        """The events after the cursor. If there is none yet, waits up to `wait_s` for one. Raises Hole."""
        give_up_at = time.monotonic() + wait_s
        while True:
            events = self.stored_alerts(cursor, limit)[0]
            left_s = give_up_at - time.monotonic()
            if events or left_s <= 0 or self._watch.closed:
                return AlertPage(events, cursor + len(events))
            self.await_alerts(cursor, min(left_s, ALERT_RECHECK_S), limit=1)

    def await_alerts(self, cursor: int, wait_s: float, limit: int = ALERTS_PER_READ) -> list[AlertEvent]:
        """The next events, straight from a watch. Only a cue to read: it may miss some, or tell of ones since lost."""
        heard = self._watch.wait(keys.numbered(keys.ALERT, cursor + 1), wait_s)
        wanted = (keys.numbered(keys.ALERT, cursor + 1 + offset) for offset in range(limit))
        events = [codec.decode_alert(heard[key]) for key in takewhile(heard.__contains__, wanted)]
        return events if events or not heard else self._ledger.alerts_after(cursor, limit)

    def alert_news(self, cursor: int) -> tuple[list[AlertEvent], int, Lineage]:
        """Events after the cursor, the feed's end and the lineage, all at one moment. It never reads the archive."""
        return self._ledger.alert_news(cursor)

    def stored_alerts(self, cursor: int, limit: int = ALERTS_PER_READ) -> tuple[list[AlertEvent], int, Lineage]:
        """What `alert_news` gives, but with the events that were moved to the archive. Raises Hole."""
        events, end, lineage = self._ledger.alert_news(cursor, limit)
        if len(events) < min(limit, end - cursor):
            events = self.alert_reader.rest_of_page(lineage, cursor, limit)
        return events, end, lineage

    def last_moved_alert(self, cursor: int, last: int) -> int:
        """The end of the stretch after the cursor that has left the stores, up to `last`. Its alerts are all over."""
        (kept,) = self._ledger.etcd.read(between(keys.ALERT, cursor, last, keys_only=True, limit=1))
        return keys.number_in(kept[0].key) - 1 if kept else last

    def alert_state(self, known: AlertState = NO_ALERTS) -> AlertState:
        """Has every event confirmed before the call, but not every past alert: see `alert_reader`."""
        return self.alert_reader.state(known)

    def acknowledge(
        self,
        switch: str,
        by: str,
        note: str | None = None,
        seq: int | None = None,
        known: AlertState = NO_ALERTS,
        at: float | None = None,
    ) -> AlertEvent:
        """The durable `acknowledged` event. A repeat returns the first, unless the alert has since grown.

        `seq` is that of an event that the caller has seen. With it, nobody takes a newer or graver alert unseen.
        `at` is that event's too, which tells it from one that got its `seq` after the ledger went back.
        """
        while True:
            known = self.alert_state(known)
            if switch not in known.open:
                raise NotOpen(f"{switch} has no open alert")
            alert = known.last[switch]
            if seq is not None and not alert.fired.seq <= seq <= alert.last.seq:
                raise NotOpen(f"alert {seq} of {switch} is not the open one")
            if at is not None and all((event.seq, event.at) != (seq, at) for event in alert.events):
                raise NotOpen(f"the ledger went back, and event {seq} of {switch} is now another")
            if seq is not None and seq < alert.raised.seq:
                how = "become critical" if alert.raised.grew in (None, "severity") else "grown worse"
                raise NotOpen(f"the alert on {switch} has {how} since event {seq}")
            if alert.acknowledgement:
                return alert.acknowledgement
            if seq is not None and at is None and known.lineage.last_loss:
                raise SeqUsedAgain("the ledger has gone back, and uses a `seq` again: give that event's `at` too")
            event = alert.claim.acknowledged(alert.last.seq + 1, time.time(), by, note)
            if self._ledger.append_alert(event, known.lineage.current.id):
                return event

    def outcomes(
        self, cursor: int = 0, selection: Selection = EVERYTHING, check_reader: Callable[[], object] = int
    ) -> OutcomePage:
        """A page of the outcomes after the cursor. `check_reader` is called now and then, and may end the work by
        raising.

        Raises Hole if what follows the cursor is lost. The feed goes on from the cursor `hole.last`.
        """
        failed_at = None  # how far the ledger was trimmed when a seal was last missing
        while True:
            order = self._backlog.order()
            if not 0 <= cursor <= order.last:
                raise BadCursor(f"cursor {cursor} is outside the feed, which ends at {order.last}")
            try:
                return self._page(cursor, order, selection, check_reader)
            except Trimmed as missing:
                if order.trimmed == failed_at:
                    raise LedgerUnavailable("a store lists a seal that it does not have") from missing
                failed_at = order.trimmed

    def outcomes_end(self) -> int:
        """The cursor from which only new outcomes follow."""
        return times_written(self._etcd.read(get(keys.SEAL_COUNTER))[0])

    def find_seal(self, probe_id: int) -> Seal | None:
        """A probe's seal; None if it was never planned, has no outcome yet, or is past its retention. Raises Hole."""
        batch = batch_of(probe_id)
        sealed, pending = self._etcd.read(
            get(keys.numbered(keys.SEAL, batch)), get(keys.numbered(keys.OPEN, batch), keys_only=True)
        )
        if pending:
            return None
        seal = codec.decode_seal(sealed[0].value) if sealed else self._find_archived(batch)
        return seal if seal and probe_id - batch < seal.intent.count else None

    def _witness_at(self, feed: Feed, position: int) -> int | None:
        """The checksum of the record at that position: see `witnesses`. None if that record is past its retention, or
        lost from the archive."""
        with suppress(Hole, Expired):
            if feed == "alerts":
                events = self.stored_alerts(position - 1, limit=1)[0]
                return witnesses.of_event(events[0]) if events else witnesses.NO_RECORD
            if position > (order := self._backlog.order()).last:
                return witnesses.NO_RECORD
            if position > order.trimmed:
                return witnesses.of_batch(order.batches_after(position - 1, 1)[0])
            if (segment := next(self._index.segments(position, per_read=1), None)) and segment.first <= position:
                return witnesses.of_batch(self._rest_of_group(segment, self._file(segment), position)[0].intent.batch)
        return None

    def _page(self, cursor: int, order: Order, selection: Selection, check_reader: Callable[[], object]) -> OutcomePage:
        read = self._archived if cursor < order.trimmed else self._recent
        seals, rows, exceptions, began_at = [], 0, 0, time.monotonic()
        checked_at = began_at
        for position, seal in read(cursor, order, selection):
            cursor = position
            if time.monotonic() > checked_at + CHECK_READER_S:
                check_reader()
                checked_at = time.monotonic()
            if seal is not None:
                seals.append(seal)
                rows += selection.most_rows(seal)
                exceptions += len(seal.exceptions)
            most = SLOW_PAGE_EXCEPTIONS if time.monotonic() > began_at + PAGE_S else PAGE_EXCEPTIONS
            if rows >= PAGE_ROWS or len(seals) >= PAGE_SEALS or exceptions >= most:
                break
        return OutcomePage(selection.table(seals), cursor, cursor < order.last)

    def _recent(self, cursor: int, order: Order, selection: Selection) -> Iterator[tuple[int, Seal | None]]:
        """Each position after the cursor, with its seal if that is in the reader's partition."""
        batches = order.batches_after(cursor, PAGE_SEALS)
        known = {batch: self._decoded.get((order.life, batch)) for batch in batches if selection.wants(batch)}
        others = self._backlog.seals([batch for batch, seals in known.items() if not seals])
        for position, batch in enumerate(batches, cursor + 1):
            if batch in known:
                yield position, (known[batch] or self._decoded.keep((order.life, batch), [next(others)]))[0]
            else:
                yield position, None

    def _archived(self, cursor: int, order: Order, selection: Selection) -> Iterator[tuple[int, Seal | None]]:
        """Yields seals as `_recent` does, from the archive and to the end of one file."""
        segment = next(self._index.segments(cursor + 1, per_read=1), None)
        if segment is None or segment.first > cursor + 1:
            oldest = next(self._index.segments(per_read=1), None)
            last_gone = segment.first - 1 if segment else order.trimmed
            if oldest and oldest.first <= cursor:
                raise Hole(cursor + 1, last_gone, "the ledger lists no file for them")
            yield _past_retention(cursor, last_gone), None
            return
        try:
            file = self._file(segment)
        except Expired:
            yield _past_retention(cursor, min(segment.last, order.trimmed)), None
            return
        except Hole as hole:  # those of its seals that are not yet trimmed are not lost
            raise Hole(cursor + 1, min(hole.last, order.trimmed), hole.cause) from hole
        while cursor < segment.last:
            for seal in self._rest_of_group(segment, file, cursor + 1)[: segment.last - cursor]:
                cursor += 1
                yield cursor, seal if selection.wants(seal.intent.batch) else None

    def _rest_of_group(self, segment: Segment, file: bytes, position: int) -> Sequence[Seal]:
        """The seals from that position to the end of its row group, which is decoded once for all readers."""
        group, skipped = divmod(position - segment.first, parquet.SEALS_PER_ROW_GROUP)
        name = segment, group
        return (self._decoded.get(name) or self._decoded.keep(name, parquet.group_of(file, group)))[skipped:]

    def _find_archived(self, batch: int) -> Seal | None:
        holes = []
        for segment in self._index.segments():
            try:
                if segment.may_hold(batch) and (seal := parquet.find(self._file(segment), batch)):
                    return seal
            except Hole as hole:
                holes.append(hole)
            except Expired:
                pass
        if holes:
            raise holes[0]
        return None


def _past_retention(cursor: int, last_gone: int) -> int:
    """The position to go on from, for a reader that asked for whatever is kept."""
    if cursor:
        raise BadCursor(f"what follows cursor {cursor} is past its retention; start again from 0")
    return last_gone
