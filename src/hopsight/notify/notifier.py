"""What every kind of delivery shares: a thread for each receiver, so that one that is down delays no other."""

import socket
import ssl
import threading
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from email.utils import parsedate_to_datetime
from typing import Any

import httpx
import structlog

from hopsight.base.config import Receiver
from hopsight.ledger.client import LedgerUnavailable
from hopsight.security.tls import trust_for

REQUEST_S = 5.0
FIRST_RETRY_S = 0.25

log = structlog.get_logger()


class Undelivered(Exception):
    """The receiver did not take it. The message has no URL, since a URL may hold a secret."""

    def __init__(self, why: str, status: int | None = None, was_sent: bool = False, retry_after_s: float = 0) -> None:
        super().__init__(why)
        self.retry_after_s = retry_after_s  # for how long it asks to be left alone
        self.status = status  # of its answer, if it gave one
        self.has_arrived = was_sent or status is not None  # or else no connection could be made


class _Deadline(ExitStack):
    """Hangs up so long after connecting. The client's own timeout is for each read, so it never ends a trickle."""

    def __init__(self, seconds: float) -> None:
        super().__init__()
        self._seconds, self.has_passed, self.has_sent = seconds, False, False

    def trace(self, event: str, details: dict[str, Any]) -> None:
        self.has_sent |= event.endswith("send_request_headers.complete")
        if event.endswith("connect_tcp.complete"):
            line = details["return_value"].get_extra_info("socket").dup()  # TLS will take the original over
            timer = threading.Timer(self._seconds, self._hang_up, [self.enter_context(line)])
            timer.start()
            self.callback(timer.join)
            self.callback(timer.cancel)

    def _hang_up(self, line: socket.socket) -> None:
        self.has_passed = True
        with suppress(OSError):
            line.shutdown(socket.SHUT_RDWR)


def retry_after_s(headers: httpx.Headers) -> float:
    """`Retry-After` is a number of seconds, or a date by the receiver's clock. 0 if there is none that can be read."""
    if (asked := headers.get("retry-after", "").strip()).isdecimal():
        return float(asked)
    with suppress(ValueError, OverflowError):
        return max(0.0, parsedate_to_datetime(asked).timestamp() - clock_of(headers))
    return 0.0


def clock_of(headers: httpx.Headers) -> float:
    date = headers.get("date")
    return parsedate_to_datetime(date).timestamp() if date else time.time()


class Caller:
    """Makes HTTP requests, each on a connection of its own and within one deadline. Thread-safe."""

    relay: str | None = None  # the api node that they go through, if any

    def __init__(self, trust: ssl.SSLContext, headers: Mapping[str, str], answer_s: float = REQUEST_S) -> None:
        unshared, timeout = httpx.Limits(max_keepalive_connections=0), httpx.Timeout(answer_s, connect=REQUEST_S)
        self._http = httpx.Client(timeout=timeout, verify=trust, limits=unshared, headers={"user-agent": "hopsight"})
        self._http.headers.update(headers)
        self._answer_s = answer_s

    def call(self, method: str, url: str, headers: dict[str, str], body: bytes | None) -> httpx.Response:
        """Makes one request. Only the answer to a GET is read to its end. Raises Undelivered."""
        too_slow = f"its answer takes over {self._answer_s:g} s"
        with _Deadline(self._answer_s) as deadline:
            try:
                traced = {"trace": deadline.trace}
                with self._http.stream(method, url, headers=headers, content=body, extensions=traced) as reply:
                    if not reply.is_success:
                        why = f"it answers {reply.status_code} {reply.reason_phrase}"
                        raise Undelivered(why, reply.status_code, retry_after_s=retry_after_s(reply.headers))
                    if method == "GET":
                        reply.read()
            except httpx.HTTPError as error:
                why = too_slow if deadline.has_passed else str(error) or type(error).__name__
                raise Undelivered(why, was_sent=deadline.has_sent) from error
        if method == "GET" and deadline.has_passed:  # a body of no stated length seems to end where we hung up
            raise Undelivered(too_slow)
        return reply


class Notifier(ABC):
    kind: str
    longest_retry_s: float
    answer_s = REQUEST_S

    def __init__(self, name: str, receiver: Receiver, caller: Caller | None = None) -> None:
        self.name = name
        self.counters = Counter(delivered=0, failed=0)
        self.trouble: str | None = None  # why the last attempt failed, as a sentence for the operator
        self._has_ledger = True
        self._stopped = threading.Event()
        self._caller = caller or Caller(trust_for(receiver), receiver.headers, self.answer_s)

    @property
    def detour(self) -> str | None:
        """A sentence for the operator, while this node reaches the receiver only through another."""
        relay = self._caller.relay
        return relay and f"this api node cannot connect to {self.kind} {self.name}, and reaches it through {relay}"

    @property
    def is_up(self) -> bool | None:
        """Whether the receiver works; None if this node cannot say, since without the ledger it has no alerts to
        send."""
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

    def _await_ledger(self) -> None:
        """Waits between two steps, after one that found no ledger."""
        self._pause(FIRST_RETRY_S)

    def _call(self, method: str, url: str, headers: dict[str, str], body: bytes | None) -> httpx.Response:
        return self._caller.call(method, url, headers, body)

    def _get(self, url: str, headers: dict[str, str]) -> tuple[httpx.Headers, bytes]:
        reply = self._call("GET", url, headers, None)
        if self.trouble and (detour := self.detour) and detour not in self.trouble:  # only a delivery ends the trouble
            self.trouble += f"; {detour}"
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
                self._await_ledger()
            except Exception as error:  # whatever it was, deliveries must go on
                self._note_trouble(error)
                self._pause(retry_s)
                retry_s = min(2 * retry_s, self.longest_retry_s)
