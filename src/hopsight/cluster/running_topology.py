"""Which topology a prober, an analyzer or a localizer runs: the one that the ledger names, whatever its own file holds.

It is `outdated` if it must start over for that one. Smaller changes it takes in while it runs: see rollout.py.
journal/held-topology.md has the reasons.
"""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import structlog

from hopsight.base.config import Config, load_config
from hopsight.base.controls import Applied
from hopsight.base.inputs import BadInput
from hopsight.cluster.changed_file import ChangedFile
from hopsight.cluster.messages import PROBER
from hopsight.cluster.topology_cache import CachedTopology
from hopsight.cluster.versions import Version
from hopsight.ledger import applied, topologies
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.plan.site import Site
from hopsight.topology.fabric import Fabric
from hopsight.topology.outline import check_prober

POLL_S, RETRY_S = 0.5, 10.0
ADMISSION_S = 60.0  # chosen: ample time for the other nodes to start, and to apply a file that has a new prober

log = structlog.get_logger()


class RunningTopology:
    def __init__(self, config: Config, ledger: Ledger, role: str, name: str) -> None:
        """Without the ledger the node starts on its own file, and may turn out to have begun wrongly."""
        self._config, self._ledger, self._role, self._name = config, ledger, role, name
        self._file, self._changed_file = CachedTopology(config), ChangedFile(config, ledger, role, name)
        self.fabric, self.dated = self._file.fabric, self._file.dated  # as at the start
        self.base = self.fabric.fingerprint
        self.applied: Applied | None = None
        self.too_different = set[int]()  # versions of its base that this node found it cannot take in while it runs
        self.is_confirmed = False
        self._unstored: int | None = None  # as `topologies.store_unstored`, once that has been done
        self._can_start_on, self._tried = 0, (0, 0.0)  # fingerprints; and when it last tried the second
        with suppress(LedgerUnavailable):
            self._start_on_applied()

    def _start_on_applied(self) -> None:
        """Loads the topology that the ledger names. A prober that only its own file suits waits a while for that to be
        applied."""
        deadline, fabric, known = time.monotonic() + ADMISSION_S, None, None
        while (record := self._read_record()) and time.monotonic() < deadline:
            if record != known:
                known, fabric = record, self.read(record.fingerprint)
                if not fabric or not (misfit := self._misfit(fabric)) or self._misfit(self._file.fabric):
                    break
                log.error("waiting for a topology that suits this prober: use `hopsight topology apply`", reason=misfit)
            time.sleep(POLL_S)
        if known and fabric:
            self.fabric, self.dated, self.base = fabric, known.at, known.base_of(known.fingerprint)
            self.applied, self.is_confirmed = known, True
            if fabric.fingerprint != self._file.fabric.fingerprint:
                log.info("running the cluster's topology, which is not that of this machine's file")

    def _misfit(self, fabric: Fabric) -> str | None:
        try:
            if self._role == PROBER:
                check_prober(self._config, self._name, fabric)
        except BadInput as error:
            return str(error)
        return None

    def _read_record(self) -> Applied | None:
        record = self._ledger.applied_topology(self.applied) if self.applied else self._ledger.read_applied()
        if record and record.is_binding:
            with suppress(LedgerUnavailable):  # a damaged view must keep no node from starting
                return record if self.is_confirmed else applied.settle(self._ledger, self._name, None)
            return record
        if self._unstored is None and not self.is_confirmed:  # parsing a large file would stall a node at work
            self._unstored = topologies.store_unstored(self._ledger.etcd, self._config.topology)
        own = self._file.fabric
        if self._unstored and self._unstored != own.fingerprint:  # the same file, of which more is now probed
            return applied.settle(self._ledger, self._name, own, self._unstored)
        return applied.settle(self._ledger, self._name, own if self._role == PROBER else None)

    def read(self, fingerprint: int) -> Fabric | None:
        """Raises LedgerUnavailable."""
        own = self._file.fabric
        found = own if fingerprint == own.fingerprint else topologies.from_ledger(self._ledger.etcd, fingerprint)
        return found if found and found.fingerprint == fingerprint else None

    @property
    def filed(self) -> int:
        """The topology to which this machine would let the files take the cluster."""
        return self._changed_file.filed

    @property
    def next_step(self) -> int:
        """The cluster's topology, if this node can change to that while it runs; or 0."""
        if not (last := self.applied) or last.fingerprint in self.too_different:
            return 0
        return last.fingerprint * (last.base_of(last.fingerprint) == self.base)

    @property
    def outdated(self) -> bool:
        """Whether the node must start over, and has checked that it can."""
        return bool((last := self.applied) and last.fingerprint == self._can_start_on and self._must_start_over(last))

    @property
    def began_wrongly(self) -> bool:
        """Whether the node is outdated and has written nothing, so that it need wait for nobody to start over."""
        return self.outdated and not self.is_confirmed

    def _must_start_over(self, record: Applied) -> bool:
        if self.is_confirmed:
            return not self.next_step
        return (record.fingerprint, record.base_of(record.fingerprint)) != (self.fabric.fingerprint, self.base)

    def confirm(self) -> None:
        """Checks the topology before any other call to the ledger, so that a stale file writes nothing. Raises
        LedgerUnavailable."""
        if not self.is_confirmed:
            if (record := self._read_record()) and self._must_start_over(record):
                raise LedgerUnavailable("this node started on a topology that has been replaced")
            self.is_confirmed = True

    def watch(self, files: Callable[[], dict[str, int]]) -> None:
        """Follows the ledger and the file, on a thread of its own. `files` is as in `Transport`."""
        threading.Thread(target=self._watch, args=[files], name="applied-topology", daemon=True).start()

    def _watch(self, files: Callable[[], dict[str, int]]) -> NoReturn:
        while True:
            try:
                self.look(files, time.monotonic())
            except (
                LedgerUnavailable,
                BadInput,
            ):  # the node's other calls tell of the first, and the check of the other
                pass
            except Exception:  # every node would meet it, so it must end none
                log.exception("keeping the old topology")
                time.sleep(RETRY_S)
            time.sleep(POLL_S)

    def look(self, files: Callable[[], dict[str, int]], now: float) -> None:
        self.applied = record = self._read_record()
        if not record:
            return
        wanted, (tried, tried_at) = record.fingerprint, self._tried
        if not self._must_start_over(record):
            self._can_start_on, self._tried = 0, (0, now)
        elif wanted != self._can_start_on and (wanted != tried or now > tried_at + RETRY_S):
            self._can_start_on, self._tried = wanted * self._could_start_on(self.read(wanted)), (wanted, now)
        if file := self._file.contents:
            self._changed_file.look(record, file, files, now)

    def _could_start_on(self, fabric: Fabric | None) -> bool:
        """Whether the node could start on that topology, with the configuration as it is now. A prober that the
        topology no longer has is meant to end."""
        try:
            if not fabric:
                raise BadInput("the ledger does not have the new one: apply it again")
            config = load_config(self._config.path)
            Version(Site.of(fabric, config.promise, config.probing, config.secret(), config.alerting), 0).foldings()
            if self._role == PROBER and self._name in fabric.prober_names:
                check_prober(config, self._name, fabric)
        except Exception as error:
            log.error("keeping the old topology", reason=str(error), exc_info=not isinstance(error, BadInput))
            return False
        return True
