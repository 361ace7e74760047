"""How guards hear from each other: connect, and read one Report as JSON."""

import socket
import socketserver
import ssl
import threading
from collections.abc import Callable

from pydantic import ValidationError

from hopsight.config import split_address
from hopsight.ledger.store.rules import Report

ANSWER_S = 0.5
MAX_REPORT_BYTES = 16_384


def serve_reports(address: str, tls: ssl.SSLContext | None, report: Callable[[], Report]) -> None:
    """From a thread, until the process ends."""

    class Answer(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.settimeout(ANSWER_S)
            self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with tls.wrap_socket(self.request, server_side=True) if tls else self.request as connection:
                connection.sendall(report().model_dump_json().encode())

    class Server(socketserver.ThreadingTCPServer):  # a caller that stalls in its handshake must hold up no other
        daemon_threads = True
        allow_reuse_address = True
        request_queue_size = 64

        def handle_error(self, request: object, client_address: object) -> None:
            """An asker that gave up will ask again."""

    server = Server(split_address(address), Answer)
    threading.Thread(target=server.serve_forever, args=(None,), name="reports", daemon=True).start()


def _connect(address: str, tls: ssl.SSLContext | None) -> socket.socket:
    host, port = split_address(address)
    plain = socket.create_connection((host, port), ANSWER_S)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return tls.wrap_socket(plain, server_hostname=host) if tls else plain


def ask(address: str, tls: ssl.SSLContext | None = None) -> Report | None:
    try:
        with _connect(address, tls) as connection, connection.makefile("rb") as file:
            return Report.model_validate_json(file.read(MAX_REPORT_BYTES))
    except (OSError, ValidationError):
        return None
