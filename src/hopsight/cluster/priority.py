"""Who runs first on a full machine. A prober that is short of CPU sends less, but an analyzer can only fall behind."""

import ctypes
import os
import platform
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

ANALYZERS_LEAD, NODES_LEAD = 10, 5  # measured: in nice values, over all other work (journal/analyzers-first.md)
SESSION_TURN_S, MOST_TURNS = 0.1, 300  # given: without root, Linux changes one session's nice value in so long
SENDERS_LEAD, SENDERS_TURN_NS = 10, 700_000  # measured: over its prober's other threads (journal/full-machine.md)
SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}  # given: the system call, for which glibc has no function before 2.41
SCHED_ATTR = struct.Struct("IIQiIQQQ")  # size, policy, flags, nice value, priority, turn, deadline, period


def put_sender_first() -> None:
    """Raises the priority of the calling thread, which wakes for each train. If it then has to wait for a core, trains
    leave in bunches and miss short outages. From Linux 6.12, a thread that asks for short turns need not wait out
    another's."""
    thread = threading.get_native_id()
    with suppress(PermissionError):  # only root may lower a nice value
        os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, thread) - SENDERS_LEAD)
    if (call := SCHED_SETATTR.get(platform.machine())) and os.sched_getscheduler(thread) == os.SCHED_OTHER:
        nice = os.getpriority(os.PRIO_PROCESS, thread)
        wanted = SCHED_ATTR.pack(SCHED_ATTR.size, os.SCHED_OTHER, 0, nice, 0, SENDERS_TURN_NS, 0, 0)
        ctypes.CDLL(None).syscall(call, thread, wanted, 0)


def set_nice(leader: int, nice: int) -> bool:
    """Sets the nice value of the group and session that a process leads. Returns whether that is allowed: only root may
    lower it."""
    try:
        os.setpriority(os.PRIO_PGRP, leader, nice)
    except OSError:
        return False
    threading.Thread(target=_set_for_session, args=(leader, nice), daemon=True).start()
    return True


def _set_for_session(leader: int, nice: int) -> None:
    """Sets the nice value of a process's whole session. Linux may share the CPU among sessions first."""
    for _ in range(MOST_TURNS):
        try:
            Path(f"/proc/{leader}/autogroup").write_text(str(nice))
            return
        except BlockingIOError:
            time.sleep(SESSION_TURN_S)
        except OSError:
            return
