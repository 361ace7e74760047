"""The first prober applies a topology file that has changed on the machines, so that nodes take it in as they run.

Any change that they cannot take in is left to restart them, and so is one that comes with a changed configuration.
"""

import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

import structlog

from hopsight.base.config import Config
from hopsight.base.controls import Applied, Signed
from hopsight.base.inputs import BadInput
from hopsight.cluster import topology_cache
from hopsight.cluster.running_topology import RunningTopology
from hopsight.ledger import applied
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.topology.fabric import Fabric
from hopsight.topology.steps import is_small_step

RETRY_S = 1.0  # chosen: longer than a node takes to read what was applied

log = structlog.get_logger()


class Loaded(NamedTuple):
    fabric: Fabric
    is_small_step: bool


class ChangedFile:
    """Its work is done on a thread of its own."""

    def __init__(self, config: Config, ledger: Ledger, topology: RunningTopology, name: str) -> None:
        self._config, self._ledger, self._topology, self._name = config, ledger, topology, name
        self._settings, self._thread = self._read_settings(), ThreadPoolExecutor(1, "changed-file")
        self._work: Future[None] | None = None
        self._loaded: Loaded | None = None

    def needs_restart(self, running: Fabric, may_apply: bool) -> bool:
        """Call it often, while the topology has an `unapplied` file. It is False until that has been looked at."""
        topology, loaded, file = self._topology, self._loaded, self._topology.unapplied
        if self._work and self._work.done():
            self._work = self._work.result()
        if not loaded or loaded.fabric.fingerprint != file:
            self._work = self._work or self._thread.submit(self._load, file, running)
            return False
        if topology.outdated and not loaded.is_small_step:
            return True
        if may_apply and not self._work:
            self._work = self._thread.submit(self._apply, loaded, topology.applied, topology.newest)
        return False

    def _read_settings(self) -> bytes | None:
        with suppress(OSError):
            return self._config.path.read_bytes()
        return None

    def _load(self, fingerprint: int, running: Fabric) -> None:
        with suppress(BadInput):  # it has changed again
            if (fabric := topology_cache.load(self._config)).fingerprint == fingerprint:
                is_small = is_small_step(running, fabric, self._config.probing.cell_size)
                self._loaded = Loaded(fabric, is_small and self._read_settings() == self._settings)
                return
        time.sleep(RETRY_S)

    def _apply(self, loaded: Loaded, known: Applied | None, newest: int) -> None:
        """Unless somebody has applied another since the one that is `known`."""
        signed = Signed(by=self._name, note="the machines' files were changed since the one before", at=time.time())
        with suppress(LedgerUnavailable):
            since, after = self._ledger.revision_at(self._ledger.revision()), newest * loaded.is_small_step
            if self._ledger.read_applied() == known:
                log.info("applying the changed topology file", fingerprint=loaded.fabric.fingerprint)
                applied.apply(self._ledger.etcd, loaded.fabric, signed, [newest], since, after, from_files=True)
        time.sleep(RETRY_S)
