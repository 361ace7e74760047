"""Readers take turns, a few at a time. Writes and the alert feed never wait for a turn.

A queued reader holds no thread and no page, so the number of readers decides only how long they wait for each other.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

from fastapi import Depends, HTTPException, Request

CLIENT_GONE = 499
GIVE_WAY_S, GIVE_WAY_STEPS = 0.025, 20
BURST_S = 2.0  # chosen: a few questions about a large fleet. A longer turn has mostly waited for the ledger


class Queue:
    def __init__(self, at_once: int, gives_way: bool = False, share: float | None = None) -> None:
        """With `gives_way`, a turn waits up to half a second while followers are being told of an alert.
        With a `share`, its turns take no more of the time than that, but for a first BURST_S."""
        self._turns, self._steps = asyncio.Semaphore(at_once), GIVE_WAY_STEPS * gives_way
        self._share, self._paid_at = share, -math.inf  # when the turns so far will have been within their share

    @asynccontextmanager
    async def turn(self, request: Request) -> AsyncIterator[None]:
        async with self._turns:
            rest_s = self._paid_at - BURST_S / self._share - time.monotonic() if self._share else 0
            await asyncio.sleep(max(rest_s, 0))  # always, or routes that never wait would run in one round of the loop
            for _ in range(self._steps):
                if not request.app.state.node.alert_feed.is_answering or await request.is_disconnected():
                    break
                await asyncio.sleep(GIVE_WAY_S)
            if await request.is_disconnected():  # it has asked again, here or elsewhere
                raise HTTPException(CLIENT_GONE)
            began_at = time.monotonic()
            try:
                yield
            finally:
                if self._share:
                    self._paid_at = (
                        max(self._paid_at, began_at) + min(time.monotonic() - began_at, BURST_S) / self._share
                    )

    @property
    def for_route(self) -> list[Any]:
        """A route's `dependencies`. The turn ends when the answer is made, not when the reader has taken it."""

        async def take_turn(request: Request) -> AsyncIterator[None]:
            async with self.turn(request):
                yield

        return [Depends(take_turn, scope="function")]


# Apart, so that `/status` still answers at once while the ledger does not, and a trace waits for no bulk reader.
FROM_MEMORY = Queue(2)
LISTS = Queue(4)  # of open alerts and of maintenance, which a client reads before it writes
FROM_LEDGER = Queue(4)  # the metrics and old alerts, which must not wait behind a read of the archive
PICTURES = Queue(2)  # of coverage, which is first held against the ledger
PAST_ALERTS = Queue(2)  # of one switch, which are read from the ledger once
LOOKUPS = Queue(4)
WORKS = Queue(4)  # the maintenance that a drain check reads, which may wait long for a ledger that is away
# These compute, and meanwhile every step of a page waits for the interpreter.
QUESTIONS = Queue(1, gives_way=True, share=0.35)  # about a drain, an alert's servers, a map or delay
OUTSIDE = Queue(2)  # which wait for the operator's Prometheus
QUERIES = Queue(2)  # in SQL, each a process
SPANS = Queue(1, gives_way=True, share=0.35)  # of the timeline
SWITCHES = Queue(2, gives_way=True)  # the list of them all, which is mostly made already
PAGES = Queue(2, gives_way=True)  # of outcomes: making one takes up to some 100 MB
NEWEST_PAGES = Queue(2, gives_way=True)  # of outcomes that have a deadline, so they wait for no reader of the history
