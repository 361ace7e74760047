"""What every kind of delivery shares: a thread for each receiver, so that one that is down delays no other."""

import socket
import ssl
import threading
from abc import ABC, abstractmethod
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import httpx
import structlog

from hopsight.base.config import Receiver, read_secret
from hopsight.base.inputs import BadInput
from hopsight.ledger.client import LedgerUnavailable

REQUEST_S = 5.0
FIRST_RETRY_S = 0.25
TOO_SLOW = f"its answer takes over {REQUEST_S:g} s"

log = structlog.get_logger()


class Undelivered(Exception):
    """The receiver did not take it. The message has no URL, since a URL may hold a secret."""

    def __init__(self, why: str, status: int | None = None, was_sent: bool = False) -> None:
        super().__init__(why)
        self.status = status  # of its answer, if it gave one
        self.has_arrived = was_sent or status is not None  # or else no connection could be made


class _Deadline(ExitStack):
    """Hangs up REQUEST_S after connecting. The client's own timeout is for each read, so it never ends a trickle."""

    has_passed = has_sent = False

    def trace(self, event: str, details: dict[str, Any]) -> None:
        self.has_sent |= event.endswith("send_request_headers.complete")
        if event.endswith("connect_tcp.complete"):
            line = details["return_value"].get_extra_info("socket").dup()  # TLS will take the original over
            timer = threading.Timer(REQUEST_S, self._hang_up, [self.enter_context(line)])
            timer.start()
            self.callback(timer.join)
            self.callback(timer.cancel)

    def _hang_up(self, line: socket.socket) -> None:
        self.has_passed = True
        with suppress(OSError):
            line.shutdown(socket.SHUT_RDWR)


def trust_for(receiver: Receiver) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=receiver.ca_file)
    except OSError as error:
        raise BadInput(f"{receiver.ca_file}: ca_file: {error.strerror}") from error


def bearer(token_file: Path | None) -> dict[str, str]:
    return {"authorization": f"Bearer {read_secret(token_file, 'token_file').decode()}"} if token_file else {}


class Notifier(ABC):
    kind: str
    longest_retry_s: float

    def __init__(self, name: str, receiver: Receiver) -> None:
        self.name = name
        self.counters = Counter(delivered=0, failed=0)
        self.trouble: str | None = None  # why the last attempt failed, as a sentence for the operator
        self._has_ledger = True
        self._stopped = threading.Event()
        trust = trust_for(receiver)
        unshared = httpx.Limits(max_keepalive_connections=0)  # each call's deadline begins with its connection
        self._http = httpx.Client(timeout=REQUEST_S, verify=trust, limits=unshared, headers={"user-agent": "hopsight"})
        self._http.headers.update(receiver.headers)

    @property
    def is_up(self) -> bool | None:
        """None if this node cannot say: without the ledger it has no alerts to send."""
        return False if self.trouble else self._has_ledger or None

    def start(self) -> None:
        threading.Thread(target=self._run, name=f"{self.kind}-{self.name}", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    @abstractmethod
    def _step(self) -> None:
        """Waits for something to deliver, though not for ever, and tries once."""

    def _pause(self, seconds: float) -> None:
        self._stopped.wait(seconds)

    def _call(self, method: str, url: str, headers: dict[str, str], body: bytes | None) -> httpx.Response:
        """Only the answer to a GET is read to its end."""
        with _Deadline() as deadline:
            try:
                traced = {"trace": deadline.trace}
                with self._http.stream(method, url, headers=headers, content=body, extensions=traced) as reply:
                    if not reply.is_success:
                        raise Undelivered(f"it answers {reply.status_code} {reply.reason_phrase}", reply.status_code)
                    if method == "GET":
                        reply.read()
            except httpx.HTTPError as error:
                why = TOO_SLOW if deadline.has_passed else str(error) or type(error).__name__
                raise Undelivered(why, was_sent=deadline.has_sent) from error
        if method == "GET" and deadline.has_passed:  # a body of no stated length seems to end where we hung up
            raise Undelivered(TOO_SLOW)
        return reply

    def _get(self, url: str, headers: dict[str, str]) -> tuple[httpx.Headers, bytes]:
        reply = self._call("GET", url, headers, None)
        return reply.headers, reply.content

    def _post(self, url: str, headers: dict[str, str], body: bytes) -> None:
        self._call("POST", url, headers | {"content-type": "application/json"}, body)
        self.counters["delivered"] += 1
        self._clear_trouble()

    def _note_trouble(self, error: Exception) -> None:
        trouble = f"{self.kind} {self.name} is not getting alerts: {error}"
        if not self.trouble:
            log.warning(trouble, exc_info=not isinstance(error, Undelivered))
        self.counters["failed"] += 1
        self.trouble = trouble

    def _clear_trouble(self) -> None:
        if self.trouble:
            log.info(f"{self.kind} {self.name} is getting alerts again")
        self.trouble = None

    def _run(self) -> None:
        retry_s = FIRST_RETRY_S
        while not self._stopped.is_set():
            try:
                self._step()
                self._has_ledger, retry_s = True, retry_s if self.trouble else FIRST_RETRY_S
            except LedgerUnavailable:  # the tracker reports that
                self._has_ledger = False
                self._pause(FIRST_RETRY_S)
            except Exception as error:  # whatever it was, deliveries must go on
                self._note_trouble(error)
                self._pause(retry_s)
                retry_s = min(2 * retry_s, self.longest_retry_s)
        self._http.close()
