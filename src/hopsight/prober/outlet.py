"""A writer and a socket. A busy prober has more than one, so that other cores can send its unmarked probes."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.cluster.priority import put_sender_first
from hopsight.plan.rounds import STEP_S
from hopsight.prober.rows import Round
from hopsight.prober.tuning import LEAST_SPREAD, SLICE_STEPS
from hopsight.prober.writer import Writer, write_steps
from hopsight.wire.ring_sender import STAGE_BYTES, SendingRing, room_of, send_frames
from hopsight.wire.rings import Room
from hopsight.wire.trains import Packets, Refused, offsets_of

LATEST_STEPS = np.iinfo(np.uint16).max
Timing = tuple[float, float, float]  # when a slice was due, when it began, and its least spread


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
    late_steps: np.ndarray  # by how many steps each step left late


class Socket(NamedTuple):
    send: Callable[[Packets], bool | Refused]
    next_room: Callable[[], Room] | None = None  # if it sends from memory of its own
    ring: Callable[[], SendingRing | None] | None = None  # if compiled code can send on it


class Outlet:
    """Writes its share of each slice, and sends it."""

    def __init__(
        self,
        writer: Writer,
        rows: np.ndarray,
        send: Callable[[Packets], bool | Refused],
        now: Callable[[], float],
        ring: Callable[[], SendingRing | None] | None = None,
    ) -> None:
        self.writer, self._rows, self._send, self._now, self._ring = writer, rows, send, now, ring
        self._due = np.zeros(len(writer.trains))  # when each train was to leave, before it was put off
        self._thread: ThreadPoolExecutor | None = None
        self._newest = 0  # the number of the last slice that the thread was given

    def send(self, work: Slice, least_spread: float = 0.0) -> Sent:
        """Sends a slice. However late it is, it takes the share `least_spread` of its time."""
        timing = float(work.due_at), self._now() if least_spread else -np.inf, least_spread
        deadline, sent, failures, blind = float(min(each.deadline for each in work.rounds)), 0, 0, 0
        late_steps = np.zeros(SLICE_STEPS, np.uint16)
        if self._ring and (ring := self._ring()):
            return self._send_on_ring(ring, work, timing, deadline, late_steps)
        for packets, probes in self.writer.slice(work.rounds, work.number, self._rows, work.due_at):
            if (now := self._now()) > deadline:  # it was paused
                return Sent(sent, failures, False, self._now(), blind, late_steps)
            _put_off(packets.trains, self._due, timing)
            taken = self._send(Packets(packets.data, packets.trains, deadline))
            _note_lateness(packets.trains, self._due, timing[0], float(now), late_steps)
            sent, failures, blind = sent + probes, failures + (not taken), blind + (taken is False)
            if isinstance(taken, Refused):
                self.writer.take_back(work.rounds, taken.offsets, self._rows)
        return Sent(sent, failures, True, self._now(), blind, late_steps)

    def _send_on_ring(
        self, ring: SendingRing, work: Slice, timing: Timing, deadline: float, late_steps: np.ndarray
    ) -> Sent:
        """Sends a slice in one compiled call, unless frames are refused. Each return to Python has two threads wait for
        the interpreter."""
        writer, done, sent, failures = self.writer, 0, 0, 0
        writer.room, (tables, visits) = room_of(ring), writer.begin_slice(*work[:2], self._rows, work.due_at)
        while done < visits:
            done, probes, gone, filled = _write_and_send(
                done, visits, writer.trains, tables, ring, timing, deadline, self._due, late_steps
            )
            sent, failures = sent + probes, failures + (gone < filled)
            if gone < filled:
                writer.take_back(work.rounds, offsets_of(writer.trains[gone:filled]), self._rows)
                if self._now() > deadline:
                    return Sent(sent, failures, False, self._now(), 0, late_steps)
        return Sent(sent, failures, True, self._now(), 0, late_steps)

    def send_in_background(self, work: Slice) -> Future[Sent]:
        self._thread = self._thread or ThreadPoolExecutor(1, "sender", put_sender_first)
        self._newest = work.number
        return self._thread.submit(self._send_in_turn, work)

    def _send_in_turn(self, work: Slice) -> Sent:
        """A late slice is hurried only if the next is waiting. Otherwise that would only lengthen the silence after it,
        in which outages go unnoticed."""
        return self.send(work, LEAST_SPREAD if self._newest > work.number else 1.0)


@hot
def _write_and_send(done, visits, trains, tables, ring, timing, deadline, due, late_steps):
    """Writes and sends trains until one is refused. Returns where to go on, the probes that it wrote, and of the last
    stageful the trains that left and all."""
    sent = gone = filled = 0
    while done < visits and gone == filled:
        done, probes, filled = write_steps(
            done, ring.stage, signed(0), np.bool_(True), signed(STAGE_BYTES), trains, *tables
        )
        _put_off(trains[:filled], due, timing)
        sent, gone = sent + probes, send_frames(ring, trains[:filled], deadline, done == visits)
        _note_lateness(trains[:filled], due, timing[0], -np.inf, late_steps)
    return done, sent, gone, filled


@hot
def _put_off(trains, due, timing):
    """Spreads out the trains of a slice that began late, and notes when they were `due`."""
    slice_due_at, began_at, least_spread = timing
    for number, train in enumerate(trains):
        due[number] = train["arrived_at"]
        if began_at > slice_due_at:
            train["arrived_at"] = max(due[number], began_at + least_spread * (due[number] - slice_due_at))


@hot
def _note_lateness(trains, due, slice_due_at, handed_at, late_steps):
    for number, train in enumerate(trains):
        step = min(max(round((due[number] - slice_due_at) / STEP_S), 0), SLICE_STEPS - 1)
        late_steps[step] = min((max(train["arrived_at"], handed_at) - due[number]) / STEP_S, LATEST_STEPS)
