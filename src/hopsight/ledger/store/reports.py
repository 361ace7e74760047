"""How guards hear from each other: connect, and read one Report as a line of JSON.

A caller may also send a question, as a line of JSON. Its answer then follows the report, in MessagePack.
"""

import json
import socket
import socketserver
import ssl
import threading
from collections.abc import Callable, Mapping
from typing import Any

import msgpack
from pydantic import ValidationError

from hopsight.base.config import split_address
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.store.rules import Report

ANSWER_S = 0.5
QUESTION_S = ANSWER_S / 2  # a caller of an older version waits for the line to close
LONG_ANSWER_S = 10.0  # chosen: many times what it takes to read a whole log
MAX_REPORT_BYTES = 16_384
DISK_HANGS = b"my disk hangs\n"  # in place of a report, so that the store still reads as down

Questions = Mapping[str, Callable[..., object]]


def serve_reports(
    address: str, tls: ssl.SSLContext | None, report: Callable[[], Report | None], questions: Questions
) -> None:
    """Serves reports from a thread, until the process ends. There is no report while the disk hangs."""

    class Answer(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.settimeout(ANSWER_S)
            self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with tls.wrap_socket(self.request, server_side=True) if tls else self.request as connection:
                if not (told := report()):
                    connection.sendall(DISK_HANGS)
                    return
                connection.sendall(told.model_dump_json().encode() + b"\n")
                connection.settimeout(QUESTION_S)
                with connection.makefile("rb") as file:
                    line = file.readline(MAX_REPORT_BYTES)
                if line:
                    question, *arguments = json.loads(line)
                    connection.settimeout(LONG_ANSWER_S)
                    connection.sendall(msgpack.packb(questions[question](*arguments)))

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


def ask(
    address: str,
    tls: ssl.SSLContext | None = None,
    on_refusal: Callable[[str], object] = lambda _: None,
    on_hang: Callable[[], object] = lambda: None,
) -> Report | None:
    """`on_refusal` hears why, if the guard is running and one side does not accept the other's certificate."""
    try:
        with _connect(address, tls) as connection, connection.makefile("rb") as file:
            if (line := file.readline(MAX_REPORT_BYTES)) != DISK_HANGS:
                return Report.model_validate_json(line)
            on_hang()
    except ssl.SSLCertVerificationError as error:
        on_refusal(f"its certificate is not accepted: {error.verify_message}")
    except ssl.SSLError as error:
        if alert := (error.reason or "").partition("ALERT_")[2]:
            on_refusal(f"it does not accept our certificate: {alert.lower().replace('_', ' ')}")
    except (OSError, ValidationError):
        pass
    return None


def put_question(address: str, tls: ssl.SSLContext | None, question: str, *arguments: object) -> Any:
    """Raises CallFailed."""
    try:
        with _connect(address, tls) as connection, connection.makefile("rb") as file:
            connection.sendall(json.dumps([question, *arguments]).encode() + b"\n")
            file.readline(MAX_REPORT_BYTES)
            connection.settimeout(LONG_ANSWER_S)
            return msgpack.unpackb(file.read())
    except (OSError, ValueError) as error:
        raise CallFailed(f"{address}: no answer from the guard: {error}") from error
