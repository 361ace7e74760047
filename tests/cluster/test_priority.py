import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from hopsight.cluster.priority import SENDERS_TURN_NS, put_sender_first


def turn_ns() -> int | None:
    file = Path("/proc/thread-self/sched")
    found = file.exists() and re.search(r"se\.slice\s*:\s*(\d+)", file.read_text())
    return int(found[1]) if found else None


def test_a_sending_thread_takes_short_turns_and_no_other_thread_changes():
    linux, before = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])), (turn_ns(), os.nice(0))
    if linux < (6, 12) or not turn_ns() or os.sched_getscheduler(0) != os.SCHED_OTHER:
        pytest.skip("here a thread cannot choose the length of its turns, or Linux does not show it")
    with ThreadPoolExecutor(1, initializer=put_sender_first) as sender:
        assert sender.submit(turn_ns).result() == SENDERS_TURN_NS
        assert sender.submit(os.nice, 0).result() <= os.nice(0)
    assert (turn_ns(), os.nice(0)) == before
