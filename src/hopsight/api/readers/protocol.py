"""Uvicorn's quicker HTTP parser, with the limits that it lacks: it would keep all that a stranger cares to send,
and wait for the rest for ever."""

import asyncio

import httptools
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from hopsight.cluster import stand_in
from hopsight.notify import relay

MOST_REQUEST_BYTES = 64 << 10  # with its body and its trailers. The longest note takes 24,000 as JSON
MOST_TOPOLOGY_BYTES = 256 << 20  # chosen: a million NICs. A caller who may not apply one is hung up on before its body
MOST_CLUSTER_BYTES = 16 << 20  # chosen: for another node. A stranger's body is dropped as it comes, unread
MOST_PIPELINED = 16
ARRIVAL_S = 10.0  # for a whole request, from its first byte; or for the first one, from the connection
CLUSTER_FOLDERS = relay.FOLDER.encode(), stand_in.FOLDER.encode()


class _Parser(httptools.HttpRequestParser):
    """Reads a request again if it offers another protocol, since httptools stops there and would leave the body unread.
    A new parser does so, since this one may have been told that the connection closes."""

    def __init__(self, protocol: "BoundedProtocol") -> None:
        super().__init__(protocol)
        self.set_dangerous_leniencies(lenient_data_after_close=True)  # as for uvicorn's own
        self._protocol, self.head_without_offer = protocol, b""

    def feed_data(self, data: bytes | bytearray | memoryview) -> None:  # type: ignore[override]
        try:
            super().feed_data(data)
        except httptools.HttpParserUpgrade as stop:
            if not self.head_without_offer:
                raise
            self._protocol.renew_parser().feed_data(self.head_without_offer + data[stop.args[0] :])


class BoundedProtocol(HttpToolsProtocol):
    _request_bytes = 0  # of the request that is arriving
    _most_bytes = MOST_REQUEST_BYTES  # for that request
    _is_long = False  # that request puts a topology or a label, so it may take long while it keeps coming
    _deadline: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self.renew_parser()
        self._start_waiting()

    def renew_parser(self) -> _Parser:
        self.parser = self._parser = _Parser(self)
        return self._parser

    def connection_lost(self, exc: Exception | None) -> None:
        self._stop_waiting()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        if self._is_long:
            self._stop_waiting()
        self._start_waiting()
        self._request_bytes += len(data)
        super().data_received(data)
        if self._request_bytes > self._most_bytes:
            self.transport.abort()

    def on_headers_complete(self) -> None:
        if len(self.pipeline) >= MOST_PIPELINED:
            raise ValueError("too many requests at once")  # the parser stops, and the connection is closed
        parser, method = self._parser, self._parser.get_method()
        if parser.should_upgrade() and method != b"CONNECT":
            first = b"%s %s HTTP/%s" % (method, self.url, parser.get_http_version().encode())
            lines = [b"%s: %s" % header for header in self.headers if header[0] != b"upgrade"]
            parser.head_without_offer = b"\r\n".join([first, *lines, b"", b""])
        else:
            lists_hosts = self.url.partition(b"?")[0] == b"/topology" or self.url.startswith(b"/labels/")
            self._is_long = method == b"PUT" and lists_hosts and not self.pipeline
            is_of_cluster = method == b"POST" and self.url.startswith(CLUSTER_FOLDERS) and not self.pipeline
            if self._is_long or is_of_cluster:
                self._most_bytes = MOST_TOPOLOGY_BYTES if self._is_long else MOST_CLUSTER_BYTES
            super().on_headers_complete()

    def on_message_complete(self) -> None:
        if self._parser.head_without_offer:
            return
        self._request_bytes, self._most_bytes, self._is_long = 0, MOST_REQUEST_BYTES, False
        # Uvicorn times an idle connection from the end of an answer, and stops if more of the request comes after it.
        if self.cycle and not self.cycle.response_complete:
            self._stop_waiting()
        super().on_message_complete()

    def _start_waiting(self) -> None:
        self._deadline = self._deadline or self.loop.call_later(ARRIVAL_S, self.transport.abort)

    def _stop_waiting(self) -> None:
        if self._deadline:
            self._deadline.cancel()
        self._deadline = None
