"""Which topology a prober, an analyzer or a localizer runs, and which it should change to.

It wants its own file's, unless one that was applied supersedes that. Where that would leave the fleet blind, an
analyzer or a localizer follows the probers instead, with their topology from the ledger: see journal/held-topology.md.
It is `outdated` only if it must start over for that. Smaller changes it takes in while it runs: see rollout.py.
"""

import math
import os
import time
from contextlib import suppress
from functools import partial

from hopsight.base.config import Config
from hopsight.base.controls import Applied
from hopsight.base.inputs import BadInput
from hopsight.cluster import topology_cache
from hopsight.cluster.messages import LedgerClient
from hopsight.cluster.topology_cache import CachedTopology
from hopsight.ledger import topologies
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.topology.fabric import Fabric

POLL_S = 0.5
MEETING_S = 3.0  # chosen: after its start, ample time for a node that follows the probers to hear one
FOLLOWED_VARIABLE = "HOPSIGHT_FOLLOWED"  # how a process tells the one that replaces it which topology to follow


class RunningTopology(CachedTopology):
    def __init__(self, config: Config, ledger: Ledger) -> None:
        self._ledger, self._poll_at = ledger, 0.0
        self.applied: Applied | None = None
        self._probers_run = self._stored = 0  # a topology to follow; the last such that the ledger was seen to have
        self.began_wrongly = False  # without the ledger, on a file that turned out to be superseded
        self._is_confirmed = False
        super().__init__(config)
        self.base = self._base_of(self.fabric.fingerprint)
        self._started_at = time.monotonic()

    def _load(self) -> tuple[Fabric, float]:
        own, dated = super()._load()
        self._file, followed, held = own.fingerprint, int(os.environ.pop(FOLLOWED_VARIABLE, 0)), None
        with suppress(LedgerUnavailable):
            self.applied = self._ledger.read_applied()
            if (wanted := followed or self._wanted(self._file)) != self._file:
                held = topologies.from_ledger(self._ledger.etcd, wanted)
        self.is_following = bool(held and followed)
        if held and (last := self.applied) and last.fingerprint == held.fingerprint:
            dated = last.at
        return held or own, dated

    def _wanted(self, file: int) -> int:
        return last.in_place_of(file) if (last := self.applied) else file

    def _base_of(self, fingerprint: int) -> int:
        return last.base_of(fingerprint) if (last := self.applied) else fingerprint

    @property
    def next_step(self) -> int:
        """The topology that it wants, if it can change to that while it runs; or 0."""
        return wanted if self._base_of(wanted := self.wanted) == self.base else 0

    def read(self, fingerprint: int) -> Fabric | None:
        """After a restore, the ledger may lack the topology of the machines' own files. Raises LedgerUnavailable."""
        if not (found := topologies.from_ledger(self._ledger.etcd, fingerprint)) and fingerprint == self._file_now:
            with suppress(BadInput):  # it has changed again
                found = topology_cache.load(self._config)
        return found if found and found.fingerprint == fingerprint else None

    @property
    def _file_now(self) -> int:
        """If it is not valid now: as it was at the start, or when it was last applied or superseded."""
        found = self._found
        return found if found and found != self._file and self._stamp() == self._checked else self._file

    @property
    def wanted(self) -> int:
        return self._wanted(self._file_now)

    @property
    def filed(self) -> int:
        """The topology that this machine asks the others for. Once the files have taken the cluster to one, they can
        take it back to any: no single old file counts, but enough of them do."""
        return self._file_now if self.applied and self.applied.from_files else self.wanted

    @property
    def newest(self) -> int:
        """Of the topologies that it can change between while it runs."""
        last = self.applied
        return last.fingerprint if last and last.base_of(last.fingerprint) == self.base else self.base

    @property
    def unapplied(self) -> int:
        """Its own file's, if it asks for that and the cluster has yet to be given it; or 0."""
        file, known = self._file_now, (self.newest, self.applied and self.applied.fingerprint)
        return file if file not in known and file == self.filed else 0

    @property
    def outdated(self) -> bool:
        if self.is_following and time.monotonic() < self._started_at + MEETING_S:
            return False
        return bool(self._followed) or not self.next_step

    def confirm(self) -> None:
        """Before any other call to the ledger, so that a superseded file writes nothing. Raises LedgerUnavailable."""
        if not self._is_confirmed:
            self.applied = last = self._ledger.read_applied()
            is_superseded = bool(last and self.fabric.fingerprint == self._file and self._file in last.supersedes)
            self.began_wrongly = is_superseded and not self.is_following
            if self.began_wrongly:
                raise LedgerUnavailable("this node started on a topology that has been replaced")
            self._is_confirmed = True

    def follow(self, fingerprint: int) -> None:
        """0 for none."""
        self._probers_run = fingerprint

    @property
    def _followed(self) -> int:
        return run if (run := self._probers_run) == self._stored else 0

    def hand_over(self) -> None:
        """To the process that is about to replace this one."""
        os.environ[FOLLOWED_VARIABLE] = str(self._followed)

    def poll(self, ledger_client: LedgerClient, now: float) -> None:
        """Call it often."""
        if now >= self._poll_at:
            self._poll_at = math.inf
            if (run := self._probers_run) not in (0, self._stored):
                ledger_client.ask("has_topology", run, then=partial(self._note_stored, run))
            ledger_client.ask("applied_topology", self.applied, then=partial(self._note_applied, now))

    def _note_stored(self, fingerprint: int, is_stored: bool | Exception) -> None:
        self._stored = fingerprint * (is_stored is True)

    def _note_applied(self, asked_at: float, applied: Applied | Exception | None) -> None:
        self._poll_at = asked_at + POLL_S
        if not isinstance(applied, Exception):
            self.applied = applied
            if applied and applied.in_place_of(file := self._file_now) == applied.fingerprint and self._is_confirmed:
                self._file = file
