"""Gives a node's process less time than it needs, as a slow machine would, so that its queues really fill."""

import threading
from collections.abc import Collection, Iterator
from contextlib import contextmanager

import psutil

from hopsight.cluster.supervisor import Supervisor

PERIOD_S = 0.025  # far too short for a pause to be noticed as one


@contextmanager
def throttled(supervisor: Supervisor, command: str, nodes: Collection[str], share: float) -> Iterator[None]:
    """Lets those nodes' `command` run for only that share of the time."""
    leaders = (psutil.Process(group) for group, node in supervisor.process_groups().items() if node in nodes)
    processes, done = [leader for leader in leaders if command in leader.cmdline()], threading.Event()

    def stop_and_go() -> None:
        while not done.wait(share * PERIOD_S):
            for process in processes:
                process.suspend()
            done.wait((1 - share) * PERIOD_S)
            for process in processes:
                process.resume()

    thread = threading.Thread(target=stop_and_go)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
