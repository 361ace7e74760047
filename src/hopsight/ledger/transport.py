"""gRPC calls on plain blocking sockets, one call at a time on each.

grpcio hands every call between several threads, which cost most of a ledger call's CPU (journal/ledger.md).
With one stream at a time, what is left of HTTP/2 is framing and flow control.
"""

import contextlib
import functools
import socket
import ssl
import struct
import time
from collections.abc import Iterator

import hpack

from hopsight.config import split_address

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_DATA, _HEADERS, _RST_STREAM, _SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
_END_STREAM, _ACK, _END_HEADERS = 1, 1, 4
_HEADER_TABLE_SIZE, _INITIAL_WINDOW_SIZE = 1, 4
_DEFAULT_WINDOW, _MAX_WINDOW, _MAX_FRAME, _MAX_STREAM = 65_535, 2**31 - 1, 16_384, 2**31 - 1
_FRAME_HEAD = struct.Struct(">IBI")  # length and type; flags; stream
_MESSAGE_HEAD = struct.Struct(">BI")  # whether compressed; length
_SETTING = struct.Struct(">HI")
_RECEIVE_BYTES = 65_536


class CallFailed(Exception):
    """The call may or may not have had its effect."""


class CallTimedOut(CallFailed):
    pass


def connect(address: str, tls: ssl.SSLContext | None, timeout_s: float) -> socket.socket:
    host, port = split_address(address)
    plain = socket.create_connection((host, port), timeout_s)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return tls.wrap_socket(plain, server_hostname=host) if tls else plain


def _frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return _FRAME_HEAD.pack(len(payload) << 8 | kind, flags, stream) + payload


@functools.cache
def _request_headers(path: str) -> bytes:
    headers = {":method": "POST", ":scheme": "http", ":path": path, ":authority": "etcd", "te": "trailers"}
    headers["content-type"] = "application/grpc"
    headers["hasleader"] = "true"  # an etcd member without a leader then refuses at once, instead of queueing
    return hpack.Encoder().encode([(name, value, True) for name, value in headers.items()], huffman=False)


class Connection:
    """For one thread at a time, but for `close`. Of no more use once a call has failed."""

    def __init__(self, address: str, tls: ssl.SSLContext | None) -> None:
        self._address, self._tls = address, tls
        self._socket: socket.socket | None = None
        self._stream, self._give_up_at = -1, 0.0
        self._received = bytearray()
        self._window = self._stream_window = self._initial_window = _DEFAULT_WINDOW  # bytes that we may still send
        # Without a header table, the headers of a call that succeeds need never be decoded.
        settings = _SETTING.pack(_HEADER_TABLE_SIZE, 0) + _SETTING.pack(_INITIAL_WINDOW_SIZE, _MAX_WINDOW)
        self._unsent = _PREFACE + _frame(_SETTINGS, 0, 0, settings)
        self._window_owed = _MAX_WINDOW - _DEFAULT_WINDOW

    def close(self) -> None:
        """Also ends a call that another thread is waiting on."""
        if self._socket:
            with contextlib.suppress(OSError):
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # beneath TLS, which a reader may be in
            self._socket.close()

    def replies(self, path: str, request: bytes, timeout_s: float) -> Iterator[bytes]:
        """Each message that the server answers with, until it ends the call. Raises CallFailed."""
        self._give_up_at = time.monotonic() + timeout_s
        try:
            self._send_request(path, _MESSAGE_HEAD.pack(0, len(request)) + request)
            yield from self._read_replies()
        except TimeoutError as error:
            raise CallTimedOut(f"{self._address}: no answer in {timeout_s:.2g} s") from error
        except (OSError, hpack.HPACKError) as error:
            raise CallFailed(f"{self._address}: {error}") from error

    def _send_request(self, path: str, body: bytes) -> None:
        self._stream, self._stream_window = self._stream + 2, self._initial_window
        if self._stream > _MAX_STREAM:
            raise ConnectionError("the connection has used up its streams")
        if self._window_owed > _MAX_WINDOW // 2:
            self._unsent += _frame(_WINDOW_UPDATE, 0, 0, self._window_owed.to_bytes(4))
            self._window_owed = 0
        self._unsent += _frame(_HEADERS, _END_HEADERS, self._stream, _request_headers(path))
        sent = 0
        while sent < len(body):
            size = min(len(body) - sent, _MAX_FRAME, self._window, self._stream_window)
            if size > 0:
                sent += size
                self._window, self._stream_window = self._window - size, self._stream_window - size
                self._unsent += _frame(_DATA, _END_STREAM * (sent == len(body)), self._stream, body[sent - size : sent])
            else:
                self._flush()
                kind, flags, payload = self._next_frame()
                if kind == _HEADERS and flags & _END_STREAM:
                    raise _refusal(payload)
        self._flush()

    def _read_replies(self) -> Iterator[bytes]:
        body, answered = bytearray(), False
        while True:
            kind, flags, payload = self._next_frame()
            if kind == _DATA:
                self._window_owed += len(payload)
                body += payload
                while len(body) >= (end := _MESSAGE_HEAD.size + int.from_bytes(body[1 : _MESSAGE_HEAD.size])):
                    yield bytes(body[_MESSAGE_HEAD.size : end])
                    del body[:end]
                    answered = True
            elif kind == _HEADERS and flags & _END_STREAM:
                if not answered:
                    raise _refusal(payload)
                return

    def _next_frame(self) -> tuple[int, int, bytes]:
        """Also does what the frame asks of the connection."""
        head, flags, stream = _FRAME_HEAD.unpack(self._take(_FRAME_HEAD.size))
        kind, payload = head & 0xFF, self._take(head >> 8)
        if kind == _GOAWAY or (kind == _RST_STREAM and stream == self._stream):
            raise ConnectionError("the server broke off the call")
        if kind == _WINDOW_UPDATE:
            self._window += int.from_bytes(payload) * (stream == 0)
            self._stream_window += int.from_bytes(payload) * (stream == self._stream)
        elif kind == _SETTINGS and not flags & _ACK:
            initial_window = dict(_SETTING.iter_unpack(payload)).get(_INITIAL_WINDOW_SIZE, self._initial_window)
            self._stream_window += initial_window - self._initial_window
            self._initial_window = initial_window
            self._unsent += _frame(_SETTINGS, _ACK, 0)
        elif kind == _PING and not flags & _ACK:
            self._unsent += _frame(_PING, _ACK, 0, payload)  # goes with the next request, and so wakes nobody
        return kind, flags, payload

    def _take(self, size: int) -> bytes:
        while len(self._received) < size:
            if not (chunk := self._timed_socket().recv(_RECEIVE_BYTES)):
                raise ConnectionError("the connection was closed")
            self._received += chunk
        taken = bytes(self._received[:size])
        del self._received[:size]
        return taken

    def _flush(self) -> None:
        if self._unsent:
            self._timed_socket().sendall(self._unsent)
            self._unsent = b""

    def _timed_socket(self) -> socket.socket:
        # Even past the deadline there is one more look: it may be we who were slow, and the answer is there.
        left_s = max(self._give_up_at - time.monotonic(), 1e-3)
        if self._socket is None:
            self._socket = connect(self._address, self._tls, left_s)
        self._socket.settimeout(left_s)
        return self._socket


def _refusal(trailers: bytes) -> ConnectionError:
    fields = dict(hpack.Decoder().decode(trailers, raw=True))
    return ConnectionError(fields.get(b"grpc-message", b"the call was refused").decode(errors="replace"))
