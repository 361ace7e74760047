"""A writer and a socket. A busy prober has more than one, so that other cores can send its unmarked probes."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from hopsight.prober.rows import Round
from hopsight.prober.writer import Writer
from hopsight.wire.rings import Room
from hopsight.wire.trains import Packets, Refused


class Slice(NamedTuple):
    rounds: list[Round]
    number: int
    due_at: float


class Sent(NamedTuple):
    probes: int
    failures: int
    is_whole: bool
    ended_at: float
    blind_failures: int  # of the failures, those of which it is not known which probes they took


class Socket(NamedTuple):
    send: Callable[[Packets], bool | Refused]
    next_room: Callable[[], Room] | None = None  # if it sends from memory of its own


class Outlet:
    """Writes its share of each slice, and sends it."""

    def __init__(
        self, writer: Writer, rows: np.ndarray, send: Callable[[Packets], bool | Refused], now: Callable[[], float]
    ) -> None:
        self.writer, self._rows, self._send, self._now = writer, rows, send, now
        self._thread: ThreadPoolExecutor | None = None

    def send(self, work: Slice) -> Sent:
        deadline, sent, failures, blind = min(each.deadline for each in work.rounds), 0, 0, 0
        for packets, probes in self.writer.slice(work.rounds, work.number, self._rows, work.due_at):
            if self._now() > deadline:  # it was paused
                return Sent(sent, failures, False, self._now(), blind)
            taken = self._send(Packets(packets.data, packets.trains, deadline))
            sent, failures, blind = sent + probes, failures + (not taken), blind + (taken is False)
            if isinstance(taken, Refused):
                self.writer.take_back(work.rounds, taken.offsets, self._rows)
        return Sent(sent, failures, True, self._now(), blind)

    def send_in_background(self, work: Slice) -> Future[Sent]:
        self._thread = self._thread or ThreadPoolExecutor(1, "sender")
        return self._thread.submit(self.send, work)
