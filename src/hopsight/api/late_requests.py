"""Requests that waited at a node that was paused or cut off, while their client did something else at another.

A request that says what its client had seen (`as_of`, `seq`) is safe however late it is. For one that does not, this
node fills that in: with the present if it could learn that at once, and otherwise with what it knew before the wait.
"""

import asyncio
import select
import time
from collections import deque
from itertools import pairwise
from typing import NamedTuple

from anyio.to_thread import run_sync
from fastapi import HTTPException, Request

from hopsight.api.readers.turns import CLIENT_GONE
from hopsight.api.tracker import Tracker
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.client import Ledger

TICK_S = 0.05
TICKS_TO_READ = 20  # a request whose connection has been accepted reaches its route within so many
PAUSE_S = 0.2  # far less than any client waits before it tries another node


class Known(NamedTuple):
    """What had happened for certain before a request was made."""

    revision: int
    alerts: AlertState

    def last_of(self, switch: str) -> tuple[int, float | None]:
        """The `seq` and `at` of the switch's last event."""
        alert = self.alerts.last.get(switch)
        return (alert.last.seq, alert.last.at) if alert else (0, None)


class _Tick(NamedTuple):
    number: int
    at: float
    known: Known


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)  # which also runs while the machine is suspended


class LateRequests:
    """For one event loop."""

    def __init__(self, ledger: Ledger, tracker: Tracker) -> None:
        self._ledger, self._tracker = ledger, tracker
        self._ticks = deque([_Tick(0, _now(), Known(0, AlertState()))])  # those at which no connection was waiting
        self._number, self._listeners = 0, select.poll()

    def watch(self, listener: int) -> None:
        """Thousands of connections can queue there during a pause, and take seconds to accept."""
        self._listeners.register(listener, select.POLLIN)

    async def tick(self) -> None:
        """Runs until cancelled."""
        while True:
            self._number += 1
            tick = _Tick(self._number, _now(), self._known())
            if not self._listeners.poll(0):
                self._ticks.append(tick)
            while len(self._ticks) > 1 and self._ticks[1].number <= self._number + 1 - TICKS_TO_READ:
                self._ticks.popleft()
            await asyncio.sleep(TICK_S)

    def _known(self) -> Known:
        return Known(self._ledger.last_seen(), self._tracker.alerts)

    def _longest_queue_s(self) -> float:
        """The longest that connections have lately been waiting, without a break, to be accepted."""
        return max(later - earlier for earlier, later in pairwise([*(tick.at for tick in self._ticks), _now()]))

    async def known_before(self, request: Request) -> Known:
        """Raises LedgerUnavailable."""
        before, on_arrival, asked_at = self._ticks[0], self._known(), _now()
        was_queued = self._longest_queue_s() > TICK_S + PAUSE_S
        revision, alerts = await run_sync(lambda: (self._ledger.revision(), self._tracker.confirmed_alerts()))
        if await request.is_disconnected():  # also after a delay in the network, which this node cannot see
            raise HTTPException(CLIENT_GONE)
        was_paused = _now() - before.at > (self._number + 1 - before.number) * TICK_S + PAUSE_S
        if was_paused or was_queued:
            return before.known
        return on_arrival if _now() - asked_at > PAUSE_S else Known(revision, alerts)
