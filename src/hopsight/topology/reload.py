"""Keeping an eye on a machine's topology file, and starting a process over.

A changed file counts only once `hopsight check` has accepted it. `cluster/changed_file.py` says what then follows.
"""

import hashlib
import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from typing import NamedTuple, NoReturn

import structlog

from hopsight.base.config import HOME_VARIABLE, Config
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import load_fabric
from hopsight.topology.outline import Outline

POLL_S, RETRY_S = 1.0, 10.0
LONGEST_CHECK_S = 30.0  # chosen: five times what a file of 12,000 switches takes
HUNG_S = 4 * LONGEST_CHECK_S  # chosen: a check runs at a low priority, so on a busy machine it is slow

log = structlog.get_logger()


class Contents(NamedTuple):
    """What identifies a valid topology file."""

    fingerprint: int
    digest: str  # of its bytes

    def is_same(self, other: "Contents") -> bool:
        """Whether the two have the same bytes, or build the same topology. A new release may build the same bytes
        differently, and a new comment builds the same."""
        return self.fingerprint == other.fingerprint or self.digest == other.digest


class TopologyWatch:
    """Loads the topology, and then keeps an eye on its file."""

    def __init__(self, config: Config) -> None:
        self._config = config
        self._checked = self._stamp()  # before loading, so that no change slips in between
        digest = self._digest()
        self.fabric, self.dated = self._load()
        self._found: Contents | None = Contents(self.fabric.fingerprint, digest)  # if the files passed the last check
        threading.Thread(target=self._watch, name="topology", daemon=True).start()

    def _load(self) -> tuple[Fabric, float]:
        return load_fabric(self._config.topology), self._config.topology.stat().st_mtime

    @property
    def outdated(self) -> bool:
        """Whether the files, as they are now, are valid and hold another topology."""
        return self.filed != self.fabric.fingerprint

    @property
    def filed(self) -> int:
        """The fingerprint of the topology in the files as they are now, or of the loaded one if they are not valid."""
        return found.fingerprint if (found := self.contents) else self.fabric.fingerprint

    @property
    def contents(self) -> Contents | None:
        """The contents of the file as it is now. None if it is not valid, or has yet to be checked."""
        return self._found if self._stamp() == self._checked else None

    def _digest(self) -> str:
        with suppress(OSError):  # whoever loads it tells of that
            return hashlib.sha256(self._config.topology.read_bytes()).hexdigest()
        return ""

    def await_check(self) -> None:
        """Waits until `filed` tells of a file that has only just changed."""
        deadline = time.monotonic() + LONGEST_CHECK_S
        while self._stamp() != self._checked and time.monotonic() < deadline:
            time.sleep(POLL_S / 10)

    def _stamp(self) -> list[tuple[int, int, int]]:
        """What changes whenever the topology or the configuration file does. The configuration is read again too, so it
        has to be as sound as the topology."""
        self._config.follow_link()
        try:
            files = [path.stat() for path in (self._config.topology, self._config.path)]
        except OSError:
            return []
        return [(file.st_ino, file.st_size, file.st_ctime_ns) for file in files]

    def _watch(self) -> None:
        while True:
            time.sleep(POLL_S)
            if (stamp := self._stamp()) != self._checked:
                self._found = None
                try:
                    self._check(stamp)
                except (OSError, ValueError, subprocess.TimeoutExpired) as error:  # or it would never look again
                    log.error("keeping the old topology", reason=f"the check failed: {error}")
                    time.sleep(RETRY_S)

    def _check(self, stamp: list[tuple[int, int, int]]) -> None:
        """Checks the file in a process of its own: parsing a large one would hold up this one's packets for seconds."""
        command = [sys.executable, "-m", "hopsight", "check", "--json", "--running", "--config", str(self._config.path)]
        digest = self._digest()
        check = subprocess.run(["nice", *command], capture_output=True, text=True, timeout=HUNG_S)
        if check.returncode == 0:
            self._found = Contents(Outline.model_validate_json(check.stdout).fingerprint, digest)
            self._checked = stamp
        else:
            log.error("keeping the old topology", reason=check.stderr.strip().rpartition("\n")[2])
            if check.returncode == 2:
                self._checked = stamp
            else:  # the check itself failed, and says nothing of the file
                time.sleep(RETRY_S)


def start_over(config: Config) -> NoReturn:
    """Runs this process's command anew. The process keeps its ID, so a service manager notices nothing."""
    log.info("changing to the new topology")
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {HOME_VARIABLE: str(config.home)})
