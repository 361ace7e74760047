"""Keeps a process that works for an api node from taking the machine's memory."""

import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from typing import TypeVar

import psutil

LOOK_S = 0.05

Answer = TypeVar("Answer")


class TooMuchMemory(Exception):
    pass


def within_memory(most_bytes: int, worker: "subprocess.Popen[bytes]", talk: Callable[[], Answer]) -> Answer:
    """What `talk` returns. If the worker takes more meanwhile, it is killed, and TooMuchMemory is raised."""
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(talk)
        with suppress(psutil.NoSuchProcess):
            while not wait([answer], LOOK_S).done:
                if psutil.Process(worker.pid).memory_info().rss > most_bytes:
                    worker.kill()
                    raise TooMuchMemory
        return answer.result()
