"""A writer and a socket. A busy prober has more than one, so that other cores can send its unmarked probes."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot
from hopsight.plan.rounds import STEP_S
from hopsight.prober.rows import Round
from hopsight.prober.tuning import LEAST_SPREAD, SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.wire.rings import Room
from hopsight.wire.trains import Packets, Refused

LATEST_STEPS = np.iinfo(np.uint16).max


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
        self.late_steps = np.zeros(SLICE_STEPS, np.uint16)  # by how many steps each step of the last slice left late

    def send(self, work: Slice, least_spread: float = 0.0) -> Sent:
        """However late the slice is, it takes the share `least_spread` of its time."""
        began_at = self._now() if least_spread else -np.inf
        deadline, sent, failures, blind = min(each.deadline for each in work.rounds), 0, 0, 0
        self.late_steps[:] = 0
        for packets, probes in self.writer.slice(work.rounds, work.number, self._rows, work.due_at):
            if (now := self._now()) > deadline:  # it was paused
                return Sent(sent, failures, False, self._now(), blind)
            due = packets.trains["arrived_at"].copy()
            if began_at > work.due_at:
                packets.trains["arrived_at"] = np.maximum(due, began_at + least_spread * (due - work.due_at))
            taken = self._send(Packets(packets.data, packets.trains, deadline))
            _note_lateness(packets.trains, due, float(work.due_at), float(now), self.late_steps)
            sent, failures, blind = sent + probes, failures + (not taken), blind + (taken is False)
            if isinstance(taken, Refused):
                self.writer.take_back(work.rounds, taken.offsets, self._rows)
        return Sent(sent, failures, True, self._now(), blind)

    def send_in_background(self, work: Slice) -> Future[Sent]:
        self._thread = self._thread or ThreadPoolExecutor(1, "sender")
        return self._thread.submit(self.send, work, LEAST_SPREAD)


@hot
def _note_lateness(trains, due, slice_due_at, handed_at, late_steps):
    for number, train in enumerate(trains):
        step = min(max(round((due[number] - slice_due_at) / STEP_S), 0), SLICE_STEPS - 1)
        late_steps[step] = min((max(train["arrived_at"], handed_at) - due[number]) / STEP_S, LATEST_STEPS)
