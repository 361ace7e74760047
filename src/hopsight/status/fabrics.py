"""Where an api node finds a topology: the one that the localizers report on, or one under which a probe was planned."""

import functools
from contextlib import suppress

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger import keys, topologies
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.archive.timed_reads import TimedReads
from hopsight.ledger.etcd.calls import Etcd, get
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import load_fabric
from hopsight.topology.reload import TopologyWatch
from hopsight.topology.unstored import load_unstored

CACHED = 2


class Fabrics:
    """Finds topologies by fingerprint. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, config: Config, etcd: Etcd, watch: TopologyWatch) -> None:
        self._file, self._etcd, self._watch, self._index = config.topology, etcd, watch, ArchiveIndex(config, etcd)
        self._from_archive = TimedReads(self._read_archived, 0)
        self._stored = functools.lru_cache(CACHED)(self._read_stored)
        self._unstored = functools.cache(lambda: load_unstored(config.topology))

    @property
    def filed(self) -> int:
        """The fingerprint of this node's file."""
        return self._watch.filed

    def await_check(self) -> None:
        self._watch.await_check()

    def in_use(self, fingerprint: int) -> Fabric | None:
        """A topology that is in use, found without ever waiting for the archive."""
        if fingerprint == self._watch.fabric.fingerprint:
            return self._watch.fabric
        found = topologies.from_ledger(self._etcd, fingerprint)
        if not found and fingerprint == self.filed:
            with suppress(BadInput):  # it has changed again
                found = load_fabric(self._file)
        return found

    def past(self, fingerprint: int) -> Fabric | None:
        """A past topology; None if it was never stored."""
        if fingerprint == self._watch.fabric.fingerprint:
            return self._watch.fabric
        try:
            return self._stored(fingerprint)
        except KeyError:
            return None

    def _read_stored(self, fingerprint: int) -> Fabric:
        """Raises KeyError, which is not cached."""
        if found := topologies.from_ledger(self._etcd, fingerprint) or self._from_archive(fingerprint):
            return found
        if (found := self._unstored()) and found.fingerprint == fingerprint:
            return found
        raise KeyError(fingerprint)

    def _read_archived(self, fingerprint: int) -> Fabric | None:
        if not self._etcd.read(get(keys.ARCHIVE))[0]:
            return None
        self._index.prove()
        return topologies.from_archive(self._index.archive, fingerprint)
