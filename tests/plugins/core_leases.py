"""Shares a machine's cores among test workers, so that no two tests that run against the clock use the same one."""

import fcntl
import os
import time
from contextlib import ExitStack, suppress
from pathlib import Path

POLL_S = 0.02


class CoreLease:
    """A core is held by a lock on its file in `folder`, so a worker that crashes frees its cores."""

    def __init__(self, folder: Path, cores: set[int]) -> None:
        self._folder, self._cores, self._locks = folder, sorted(cores), ExitStack()
        self.held: list[int] = []

    def take(self, count: int) -> None:
        """Waits for that many cores, or for all that there are. One worker gathers at a time, so none starves."""
        with (self._folder / "gathering").open("w") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            while len(self.held) < min(count, len(self._cores)):
                if not any(self._try(core) for core in self._cores):
                    time.sleep(POLL_S)

    def release(self) -> None:
        self._locks.close()
        self.held = []

    def _try(self, core: int) -> bool:
        with ExitStack() as stack, suppress(BlockingIOError):
            fcntl.flock(stack.enter_context((self._folder / f"core-{core}").open("w")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._locks.push(stack.pop_all())
            self.held.append(core)
            return True
        return False


def pin(cores: list[int]) -> None:
    """Confines every thread of this process to those cores, and so all that they start."""
    for thread in os.listdir("/proc/self/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)
