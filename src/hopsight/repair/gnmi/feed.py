"""An api node's collector. That is a process of its own, so that no flood of updates holds up a page."""

import math
import pickle
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Collection
from concurrent.futures import CancelledError, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import structlog

from hopsight.base.gnmi_settings import Gnmi
from hopsight.base.inputs import BadInput
from hopsight.repair.gnmi.views import Port, Views

ANSWER_S, HUNG_S = 1.0, 15.0  # chosen: a caller waits so long for the collector; which is replaced after so long
RESTART_S, LOOK_S = 2.0, 0.05

log = structlog.get_logger()


class Health(NamedTuple):
    followed: int
    switches: int
    trouble: str | None


class Credentials(NamedTuple):
    pems: tuple[bytes | None, ...]  # the authority, the key and the certificate
    metadata: tuple[tuple[str, str], ...]


def _read(path: Path, field: str) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise BadInput(f"{path}: gnmi.{field}: {error.strerror}") from error


def credentials_of(settings: Gnmi) -> Credentials:
    """Raises BadInput. gRPC would say nothing of a bad file but that it cannot connect."""
    pems = tuple((path := getattr(settings, it)) and _read(path, it) for it in ("ca_file", "key", "certificate"))
    try:
        context = ssl.create_default_context(cafile=settings.ca_file)
        if settings.certificate:
            context.load_cert_chain(settings.certificate, settings.key, password="")
    except OSError as error:
        raise BadInput(f"gnmi: `ca_file`, `certificate` and `key` must be PEM files that fit: {error}") from error
    if not (settings.username and settings.password_file):
        return Credentials(pems, ())
    password = _read(settings.password_file, "password_file").decode(errors="replace").strip("\r\n")
    if not (password and password.isascii() and password.isprintable()):
        raise BadInput(f"{settings.password_file}: gnmi.password_file: must hold one line of printable ASCII")
    return Credentials(pems, (("username", settings.username), ("password", password)))


class Feed:
    """A `views.Source`. While the collector does not answer, nothing is known. Thread-safe."""

    def __init__(self, settings: Gnmi) -> None:
        """Raises BadInput."""
        self._settings, self._credentials = settings, credentials_of(settings)
        self._addresses: dict[str, str] = {}
        self._told: dict[str, str] | None = None  # to the present collector
        self.process: subprocess.Popen[bytes] | None = None
        self._talker, self._lock = ThreadPoolExecutor(1, "gnmi"), threading.Lock()
        self._started_at, self._asked_at, self._is_closed = -math.inf, math.inf, False

    def follow(self, addresses: dict[str, str]) -> None:
        """Follows those switches, each at its own address, from the next call on."""
        self._addresses = addresses

    def read(self, ports: Collection[Port], counted: bool = False, patience_s: float = 0.0) -> Views:
        until = time.monotonic() + patience_s
        while (views := ports and self._ask("read", [*ports], counted)) and views.is_loading:
            if time.monotonic() >= until:
                break
            time.sleep(LOOK_S)
        return views or Views()

    def health(self) -> Health:
        return self._ask("health") or Health(0, len(self._addresses), "its collector does not answer")

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            if self.process:
                self.process.kill()
        self._talker.shutdown(cancel_futures=True)
        self._end()

    def _ask(self, method: str, *arguments: object) -> Any:
        with self._lock:
            if self.process and time.monotonic() - self._asked_at > HUNG_S:
                self.process.kill()
            if self._is_closed:
                return None
            answer = self._talker.submit(self._talk, method, arguments)
        with suppress(TimeoutError, CancelledError):
            return answer.result(ANSWER_S)
        answer.cancel()
        return None

    def _talk(self, method: str, arguments: tuple) -> Any:
        self._asked_at = time.monotonic()
        try:
            if not (self.process or self._start()):
                return None
            if (addresses := self._addresses) is not self._told:
                self._exchange("follow", (addresses,))
                self._told = addresses
            return self._exchange(method, arguments)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            if not self._is_closed:
                log.warning("the gNMI collector has ended, and is started again", error=type(error).__name__)
            self._end()
            return None
        finally:
            self._asked_at = math.inf

    def _start(self) -> bool:
        with self._lock:
            if self._is_closed or time.monotonic() < self._started_at + RESTART_S:
                return False
            self._started_at, self._told = time.monotonic(), None
            command = [sys.executable, "-m", "hopsight.repair.gnmi.collector"]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._send((self._settings, self._credentials))
        return True

    def _send(self, message: object) -> None:
        assert self.process and self.process.stdin
        pickle.dump(message, self.process.stdin)
        self.process.stdin.flush()

    def _exchange(self, method: str, arguments: tuple) -> Any:
        self._send((method, arguments))
        assert self.process and self.process.stdout
        return pickle.load(self.process.stdout)

    def _end(self) -> None:
        with self._lock:
            process, self.process = self.process, None
        if process:
            with suppress(OSError), process:
                process.kill()
