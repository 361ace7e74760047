"""Sends trains of full-size packets over UDP without copying them: the kernel is lent their pages, by way of a pipe.

The kernel never says when it is done with them, so the caller must know that they have arrived before it writes there
again.
"""

import contextlib
import fcntl
import os
import re
import socket

import numpy as np
from numba import types

from hopsight.base.jit import hot
from hopsight.wire.pacing import send_on_time, wait_until
from hopsight.wire.probe import MTU
from hopsight.wire.trains import UDP_SEGMENT, Packets, TrainSender, message_table

PIPE_BYTES, MESSAGES_IN_PIPE, VECTOR_BYTES = 1 << 20, 16, 16
MESSAGE_BYTES = 40 * MTU  # this spans at most 16 pages, which the kernel hands to a socket in one piece
FIRST_KERNEL = (6, 5)  # earlier ones splice to a UDP socket by another way, on which this has not been tried

_vmsplice = types.ExternalFunction("vmsplice", types.intp(types.int32, types.intp, types.intp, types.uint32))
_splice = types.ExternalFunction(
    "splice", types.intp(types.int32, types.intp, types.int32, types.intp, types.intp, types.uint32)
)


def can_lend() -> bool:
    return tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= FIRST_KERNEL


class LendingSender(TrainSender):
    """Paced. Of the data that it is given, all from offset `lent_from` on is lent, and must be packets of MTU bytes."""

    def __init__(self, address: str, lent_from: int) -> None:
        super().__init__(address, paced=True, train_bytes=MESSAGE_BYTES)
        self.socket.setsockopt(socket.SOL_UDP, UDP_SEGMENT, MTU)
        self._lent_from, self._pipe = lent_from, os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._at_once = 1
        with contextlib.suppress(PermissionError):
            self._at_once = MESSAGES_IN_PIPE * fcntl.fcntl(self._pipe[0], fcntl.F_SETPIPE_SZ, PIPE_BYTES) // PIPE_BYTES

    def _send_on_time(self, packets: Packets, start: int, stop: int) -> int:
        lent_from, (messages, vectors, _) = packets.data.ctypes.data + self._lent_from, self._table
        sent = _lend_on_time(
            self.socket.fileno(), *self._pipe, self._at_once, lent_from, messages, vectors, self._times, start, stop,
            self._timespec,
        )  # fmt: skip
        if sent < stop:
            with contextlib.suppress(BlockingIOError):
                os.read(self._pipe[0], PIPE_BYTES)
        return sent

    def close(self) -> None:
        super().close()
        for end in self._pipe:
            os.close(end)


@hot
def _lend_on_time(socket, pipe_out, pipe_in, at_once, lent_from, messages, vectors, times, start, stop, timespec):
    """As `send_on_time`. After a refusal something may be left in the pipe."""
    while start < stop:
        is_lent, end = vectors[start, 0] >= lent_from, start + 1
        while end < min(stop, start + at_once) and times[end] == times[start]:
            if (vectors[end, 0] >= lent_from) != is_lent:
                break
            end += 1
        if not is_lent:
            start = send_on_time(socket, messages, times, start, end, timespec)
            if start < end:
                return start
            continue
        wait_until(times[start], timespec)
        piped = _vmsplice(pipe_in, np.int64(vectors.ctypes.data) + VECTOR_BYTES * start, end - start, 0)
        while start < end:
            length = vectors[start, 1]
            if piped < length or _splice(pipe_out, 0, socket, 0, length, 0) != length:
                return start
            start, piped = start + 1, piped - length
    return start


def warm_up() -> None:
    """Compiles this file's loop."""
    messages, vectors, _ = message_table(1)
    _lend_on_time(0, 0, 0, 1, 0, messages, vectors, np.zeros(1), 0, 0, np.zeros(2, np.int64))
