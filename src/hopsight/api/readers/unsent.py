"""Bounds the memory that answers take while their readers have not taken them.

A large answer goes out piece by piece, as fast as it is read. When too much is waiting, the reader that has gone
longest without reading is cut off. It can ask again from its cursor. A bulk answer first waits some seconds for
readers that are still reading: it is thrown away, and made again afterwards.
"""

import asyncio
import time
from typing import NamedTuple

import structlog
from starlette.requests import Request
from starlette.types import ASGIApp, Message, Receive, Scope, Send

PIECE_BYTES = 64 << 10
MOST_UNSENT_BYTES = 128 << 20
BULK_BYTES, MOST_BULK_BYTES = 8 << 20, 112 << 20  # the rest is left for other answers, which never wait
STALLED_S, ROOM_POLL_S = 0.5, 0.02
LONGEST_WAIT_S = 6.0  # under a client's greatest patience, or a few slow readers would shut out all others

log = structlog.get_logger()


class _Sending(NamedTuple):
    size: int
    read_at: float


class UnsentLimit:
    def __init__(self, app: ASGIApp) -> None:
        self._app = app
        self._sending: dict[asyncio.Timeout, _Sending] = {}  # the last to make progress is last
        self._bulk_queue = asyncio.Lock()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """Serves one request, within the limit on unsent bytes. The answer is sent only after the route has returned,
        so that it is all that is held meanwhile."""
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        answer = await self._answer(scope, receive)
        size = _size(answer)
        if size > BULK_BYTES and (self._bulk_queue.locked() or not self._make_room(size, MOST_BULK_BYTES, STALLED_S)):
            answer.clear()  # only a read has such an answer, so it is safe to repeat
            client, until = Request(scope, receive), time.monotonic() + LONGEST_WAIT_S
            async with self._bulk_queue:
                while time.monotonic() < until and not await client.is_disconnected():
                    if self._make_room(size, MOST_BULK_BYTES, STALLED_S):
                        break
                    await asyncio.sleep(ROOM_POLL_S)
                answer = await self._answer(scope, receive)
            size = _size(answer)
        if size <= PIECE_BYTES:
            for message in answer:
                await send(message)
            return
        self._make_room(size, MOST_UNSENT_BYTES)
        start, *bodies = answer
        try:
            async with asyncio.timeout(None) as limit:
                self._sending[limit] = _Sending(size, time.monotonic())
                await send(start)
                for message in bodies:
                    await self._send_in_pieces(memoryview(message["body"]), send, limit)
                await send({"type": "http.response.body", "body": b""})
        except TimeoutError:
            log.warning("cut off a reader that was not reading", client=scope["client"], path=scope["path"])
        finally:
            self._sending.pop(limit, None)

    async def _answer(self, scope: Scope, receive: Receive) -> list[Message]:
        answer: list[Message] = []

        async def keep(message: Message) -> None:
            answer.append(message)

        await self._app(dict(scope), receive, keep)  # a copy, since routing writes in it
        return answer

    async def _send_in_pieces(self, body: memoryview, send: Send, limit: asyncio.Timeout) -> None:
        for at in range(0, len(body), PIECE_BYTES):
            # A copy, since a view in the socket's queue would keep the whole answer alive.
            await send({"type": "http.response.body", "body": bytes(body[at : at + PIECE_BYTES]), "more_body": True})
            if limit in self._sending:
                self._sending[limit] = _Sending(self._sending.pop(limit).size, time.monotonic())
            await asyncio.sleep(0)  # a fast reader never blocks

    def _make_room(self, size: int, most: int, stalled_s: float = 0) -> bool:
        """Whether there is room, once those that have read nothing for `stalled_s` are cut off."""
        while self._sending and sum(each.size for each in self._sending.values()) + size > most:
            stalled = next(iter(self._sending))
            if time.monotonic() - self._sending[stalled].read_at < stalled_s:
                return False
            del self._sending[stalled]
            stalled.reschedule(0)
        return True


def _size(answer: list[Message]) -> int:
    return sum(len(message["body"]) for message in answer[1:])
