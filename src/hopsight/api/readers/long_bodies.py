"""Bounds a label's body before it is parsed. Parsed JSON can take twenty times the room of its text."""

from collections import deque
from collections.abc import Callable

from fastapi.responses import JSONResponse
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from hopsight.topology.hostlist import BYTES_PER_NAME


class LabelLimit:
    def __init__(self, app: ASGIApp, most_names: Callable[[], int]) -> None:
        self._app, self._most_names = app, most_names

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope.get("method") != "PUT" or not scope["path"].startswith("/labels/"):
            return await self._app(scope, receive, send)
        most, received, size, items, is_plain, has_more = self._most_names(), deque[Message](), 0, 0, True, True
        while has_more:  # to the end, since a client reads no answer while it sends
            received.append(message := await receive())
            body, has_more = message.get("body", b""), message.get("more_body", False)
            size, items = size + len(body), items + sum(map(body.count, b",[{"))
            is_plain &= body.isascii() and b"\\" not in body  # one wide character widens all of its string
            if is_too_long := items > most or size * (1 if is_plain else 4) > most * BYTES_PER_NAME:
                received.clear()

        async def receive_again() -> Message:
            return received.popleft() if received else await receive()

        detail = f"give at most {most:,} hosts, in {most * BYTES_PER_NAME >> 20} MB; ranges and patterns are shorter"
        await (JSONResponse({"detail": detail}, 400) if is_too_long else self._app)(scope, receive_again, send)
