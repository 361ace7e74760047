"""Uvicorn's quicker HTTP parser, with the limits that it lacks: it would keep all that a stranger cares to send."""

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

MOST_REQUEST_BYTES = 64 << 10  # with its body and its trailers. The longest note takes 24,000 as JSON
MOST_PIPELINED = 16


class BoundedProtocol(HttpToolsProtocol):
    _request_bytes = 0  # of the request that is arriving

    def data_received(self, data: bytes | memoryview) -> None:
        self._request_bytes += len(data)
        super().data_received(data)
        if self._request_bytes > MOST_REQUEST_BYTES:
            self.transport.abort()

    def on_headers_complete(self) -> None:
        if len(self.pipeline) >= MOST_PIPELINED:
            raise ValueError("too many requests at once")  # the parser stops, and the connection is closed
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self._request_bytes = 0
        super().on_message_complete()
