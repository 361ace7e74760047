"""Uvicorn's quicker HTTP parser, with the limits that it lacks: it would keep all that a stranger cares to send."""

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

MOST_HEAD_BYTES = 32 << 10
MOST_PIPELINED = 16


class BoundedProtocol(HttpToolsProtocol):
    _head_bytes: int | None = 0  # of the request that is arriving; None once its body has begun

    def data_received(self, data: bytes | memoryview) -> None:
        if self._head_bytes is not None:
            self._head_bytes += len(data)
        super().data_received(data)
        if (self._head_bytes or 0) > MOST_HEAD_BYTES:
            self.transport.abort()

    def on_headers_complete(self) -> None:
        if len(self.pipeline) >= MOST_PIPELINED:
            raise ValueError("too many requests at once")  # the parser stops, and the connection is closed
        self._head_bytes = None
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self._head_bytes = 0
        super().on_message_complete()
