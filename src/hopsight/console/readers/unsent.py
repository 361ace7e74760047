"""Bounds the memory that answers take while their readers have not taken them.

A large answer goes out piece by piece, as fast as it is read. When too much is waiting, the reader that has gone
longest without reading is cut off. It can ask again from its cursor, and one that keeps reading is never refused.
"""

import asyncio

import structlog
from starlette.types import ASGIApp, Message, Receive, Scope, Send

PIECE_BYTES = 64 << 10
MOST_UNSENT_BYTES = 128 << 20

log = structlog.get_logger()


class UnsentLimit:
    def __init__(self, app: ASGIApp) -> None:
        self._app = app
        self._sending: dict[asyncio.Timeout, int] = {}  # the size of each answer; the last to make progress is last

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """The answer is sent only after the route has returned, so that it is all that is held meanwhile."""
        answer: list[Message] = []

        async def keep(message: Message) -> None:
            answer.append(message)

        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        await self._app(scope, receive, keep)
        start, *bodies = answer
        size = sum(len(message["body"]) for message in bodies)
        if size <= PIECE_BYTES:
            for message in answer:
                await send(message)
            return
        self._make_room(size)
        try:
            async with asyncio.timeout(None) as limit:
                self._sending[limit] = size
                await send(start)
                for message in bodies:
                    await self._send_in_pieces(memoryview(message["body"]), send, limit)
                await send({"type": "http.response.body", "body": b""})
        except TimeoutError:
            log.warning("cut off a reader that was not reading", client=scope["client"], path=scope["path"])
        finally:
            self._sending.pop(limit, None)

    async def _send_in_pieces(self, body: memoryview, send: Send, limit: asyncio.Timeout) -> None:
        for at in range(0, len(body), PIECE_BYTES):
            # A copy, since a view in the socket's queue would keep the whole answer alive.
            await send({"type": "http.response.body", "body": bytes(body[at : at + PIECE_BYTES]), "more_body": True})
            if limit in self._sending:
                self._sending[limit] = self._sending.pop(limit)
            await asyncio.sleep(0)  # a fast reader never blocks

    def _make_room(self, size: int) -> None:
        while self._sending and sum(self._sending.values()) + size > MOST_UNSENT_BYTES:
            stalled = next(iter(self._sending))
            del self._sending[stalled]
            stalled.reschedule(0)
