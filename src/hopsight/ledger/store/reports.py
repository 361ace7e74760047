"""How guards hear from each other: connect, and read one Report as JSON."""

import socket
import socketserver
import threading
from collections.abc import Callable

from pydantic import ValidationError

from hopsight.config import split_address
from hopsight.ledger.store.rules import Report

ANSWER_S = 0.5
MAX_REPORT_BYTES = 16_384


def serve_reports(address: str, report: Callable[[], Report]) -> None:
    """From a thread, until the process ends."""

    class Answer(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.sendall(report().model_dump_json().encode())

    class Server(socketserver.TCPServer):
        allow_reuse_address = True
        request_queue_size = 64

        def handle_error(self, request: object, client_address: object) -> None:
            """An asker that gave up will ask again."""

    server = Server(split_address(address), Answer)
    threading.Thread(target=server.serve_forever, args=(None,), name="reports", daemon=True).start()


def ask(address: str) -> Report | None:
    try:
        with (
            socket.create_connection(split_address(address), ANSWER_S) as connection,
            connection.makefile("rb") as file,
        ):
            return Report.model_validate_json(file.read(MAX_REPORT_BYTES))
    except (OSError, ValidationError):
        return None
