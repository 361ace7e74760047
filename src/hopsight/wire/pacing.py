"""Sends each train at its own time, with no Python between one and the next."""

import ctypes

import numpy as np
from numba import types

from hopsight.base.jit import hot, step

CLOCK_MONOTONIC, TIMER_ABSTIME, PR_SET_TIMERSLACK = 1, 1, 29
MESSAGE_BYTES = 64  # an mmsghdr

_sleep = types.ExternalFunction("clock_nanosleep", types.int32(types.int32, types.int32, types.intp, types.intp))
_clock = types.ExternalFunction("clock_gettime", types.int32(types.int32, types.intp))
_write = types.ExternalFunction("write", types.intp(types.int32, types.intp, types.intp))
_send = types.ExternalFunction("sendmmsg", types.int32(types.int32, types.intp, types.uint32, types.int32))


def wake_punctually() -> None:
    """Takes away the timer slack by which the kernel may wake a thread 50 microseconds late."""
    ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, 1000)


@step
def read_clock(timespec):
    _clock(CLOCK_MONOTONIC, timespec.ctypes.data)
    return timespec[0] + timespec[1] * 1e-9


@step
def wait_until(moment, timespec):
    """Returns the time: no earlier than that."""
    now = read_clock(timespec)
    if moment <= now:
        return now
    timespec[0], timespec[1] = int(moment), int((moment - int(moment)) * 1e9)
    _sleep(CLOCK_MONOTONIC, TIMER_ABSTIME, timespec.ctypes.data, 0)
    return moment


@step
def write_word(file, word):
    _write(file, word.ctypes.data, word.itemsize)


@hot
def send_on_time(socket, messages, trains, of_train, start, stop, send_by, timespec):
    """Sends messages from `start`, none before its train's time. Returns `stop`, or the first that the kernel refused
    or that had not left at `send_by`."""
    while start < stop:
        now, due = wait_until(trains[of_train[start]]["arrived_at"], timespec), start + 1
        while due < stop and trains[of_train[due]]["arrived_at"] <= now:
            due += 1
        now = read_clock(timespec)
        if now > send_by:
            break
        taken = _send(socket, np.int64(messages.ctypes.data) + MESSAGE_BYTES * start, due - start, 0)
        if taken <= 0:
            break
        for train in of_train[start : start + taken]:
            trains[train]["arrived_at"] = now
        start += taken
    return start
