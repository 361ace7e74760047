"""Long polls on the two feeds. A waiting poll holds no thread and makes no read of its own.

Where a feed ends is always asked of the ledger's quorum. So a node that lags or is cut off never says that a reader
has caught up, nor that a cursor from another node is beyond the end.
"""

import asyncio
import time
from collections import deque
from contextlib import suppress

from anyio.to_thread import run_sync

from hopsight.api.readers.shared_read import SharedRead
from hopsight.base.records import AlertEvent
from hopsight.ledger import witnesses
from hopsight.ledger.client import ALERTS_PER_READ, LedgerUnavailable
from hopsight.ledger.history import History
from hopsight.ledger.lineage import BadCursor, Feed, Lineage, position_in

RECHECK_S = 0.5  # for the outcomes, and for the alerts in case no watch is working
KEEPING_UP_BATCHES = 64  # for each prober, and for two at least; chosen: 20 s of its batches, so a failover's backlog
ALERTS: Feed = "alerts"
WOKEN_AT_ONCE = 8  # uvloop accepts one connection in each round, so rounds must be short


class AlertFeed:
    """The newest events are kept as JSON, so that one commit can answer thousands of polls. For one event loop."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._end, self._lineage, self._end_cursor = 0, Lineage(), "0"
        self._newest: list[bytes] = []  # the events up to `_end`
        self._waiting: dict[asyncio.Future[None], None] = {}  # in the order in which they came
        self._to_wake: deque[asyncio.Future[None]] = deque()
        self._closed = False
        self._confirmed_end = SharedRead(self._catch_up)

    async def follow(self) -> None:
        """Runs until cancelled."""
        await asyncio.gather(self._watch(), self._recheck())

    @property
    def is_answering(self) -> bool:
        """Whether polls have yet to be told of the last commit."""
        return bool(self._to_wake)

    def close(self) -> None:
        """Ends the waiting polls at once."""
        self._closed = True
        self._wake_all()

    async def await_events(self, cursor: str, wait_s: float) -> None:
        """Returns once events follow the cursor, or the time is up. Raises BadCursor and LedgerUnavailable."""
        if not self._is_at_end(cursor):
            await self._check(cursor)
            if self._lineage.position(ALERTS, cursor) != self._end or not wait_s:
                return
        lineage = self._lineage
        if wait_s and not self._closed:
            await self._await_commit(wait_s)
        if position_in(cursor) >= self._end or lineage is not self._lineage:
            if self._closed:
                raise LedgerUnavailable("this api node is stopping")
            await self._check(cursor)

    def recent_page(self, cursor: str, most: int = ALERTS_PER_READ) -> bytes | None:
        """An AlertPage as JSON. None if over `most` events follow the cursor, or some are no longer in memory.

        Only after `await_events`. Raises BadCursor.
        """
        behind = self._end - self._lineage.position(ALERTS, cursor)
        if not 0 <= behind <= min(most, len(self._newest)):
            return None
        return _page(self._newest[len(self._newest) - behind :], self._end_cursor, caught_up=True)

    async def page(self, cursor: str) -> bytes:
        return self.recent_page(cursor) or await run_sync(self._stored_page, cursor)

    def _is_at_end(self, cursor: str) -> bool:
        return (cursor or "0") == self._end_cursor

    async def _check(self, cursor: str) -> None:
        await self._confirmed_end()
        cursors, asked = self._history.cursors, (self._lineage, ALERTS, cursor)
        position = (
            cursors.position(*asked) if cursors.needs_no_read(*asked) else await run_sync(cursors.position, *asked)
        )
        if position > self._end:
            raise BadCursor(f"cursor {cursor} is outside the feed, which ends at {self._end}")

    async def _await_commit(self, wait_s: float) -> None:
        loop = asyncio.get_running_loop()
        woken = loop.create_future()
        self._waiting[woken] = None
        timer = loop.call_later(wait_s, _wake, woken)
        await woken
        timer.cancel()
        self._waiting.pop(woken, None)

    def _stored_page(self, cursor: str) -> bytes:
        events, end, lineage = self._history.stored_alerts(position_in(cursor))
        reached = lineage.position(ALERTS, cursor) + len(events)
        return _page(_encoded(events), self._history.cursors.cursor(lineage, ALERTS, reached), caught_up=reached >= end)

    async def _watch(self) -> None:
        while not self._closed:
            with suppress(LedgerUnavailable):
                if await run_sync(self._history.await_alerts, self._end, RECHECK_S):
                    await self._confirmed_end()

    async def _recheck(self) -> None:
        while True:
            await asyncio.sleep(RECHECK_S)
            if self._waiting:
                with suppress(LedgerUnavailable):
                    await self._confirmed_end()

    async def _catch_up(self) -> int:
        events, end, lineage, self._end_cursor = await run_sync(self._read_news, self._end)
        if lineage.current != self._lineage.current or end != self._end + len(events):
            self._end, self._lineage, self._newest = end, lineage, []  # what was in memory may be gone from the ledger
            self._wake_all()
        elif events:
            self._end, self._newest = end, [*self._newest, *_encoded(events)][-ALERTS_PER_READ:]
            self._wake_all()
        return end

    def _read_news(self, position: int) -> tuple[list[AlertEvent], int, Lineage, str]:
        """What `History.alert_news` gives, with the cursor at the feed's end."""
        events, end, lineage = self._history.alert_news(position)
        for at, event in enumerate(events, position + 1):
            self._history.cursors.note(lineage, ALERTS, at, witnesses.of_event(event))
        return events, end, lineage, self._history.cursors.cursor(lineage, ALERTS, end)

    def _wake_all(self) -> None:
        self._to_wake.extend(self._waiting)
        if self._waiting and len(self._to_wake) == len(self._waiting):
            self._wake_some()
        self._waiting.clear()

    def _wake_some(self) -> None:
        """Wakes a few waiting readers in each round of the event loop, so that other requests are served in between."""
        for _ in range(min(WOKEN_AT_ONCE, len(self._to_wake))):
            _wake(self._to_wake.popleft())
        if self._to_wake:
            asyncio.get_running_loop().call_soon(self._wake_some)


class OutcomeFeed:
    def __init__(self, history: History, probers: int = 2) -> None:
        self._end = SharedRead(lambda: run_sync(history.outcomes_end))
        self._most_behind = KEEPING_UP_BATCHES * max(probers, 2)

    async def await_outcomes(self, cursor: str, wait_s: float) -> None:
        give_up_at = time.monotonic() + wait_s
        while (left_s := give_up_at - time.monotonic()) > 0 and position_in(cursor) == await self._end():
            await asyncio.sleep(min(left_s, RECHECK_S))

    async def is_keeping_up(self, cursor: str) -> bool:
        position = position_in(cursor)
        return position > 0 and await self._end() - position <= self._most_behind


def _wake(woken: asyncio.Future[None]) -> None:
    if not woken.done():
        woken.set_result(None)


def _encoded(events: list[AlertEvent]) -> list[bytes]:
    return [event.model_dump_json().encode() for event in events]


def _page(events: list[bytes], cursor: str, caught_up: bool) -> bytes:
    fields = b",".join(events), cursor.encode(), b"true" if caught_up else b"false"
    return b'{"events":[%b],"cursor":"%b","caught_up":%b}' % fields
