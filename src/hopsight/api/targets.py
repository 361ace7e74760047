"""Where archived probes went, worked out from their plans and the topology of their time, a column at a time."""

import functools
import threading
from collections.abc import Callable, Collection, Sequence
from contextlib import closing, suppress

import numpy as np
import pyarrow as pa

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger import topologies
from hopsight.ledger.archive.files import Archive
from hopsight.ledger.archive.table import owned
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.plan.destinations import UNKNOWN, destinations
from hopsight.plan.rounds import Plan, routing_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import NONE
from hopsight.topology.load import load_fabric
from hopsight.topology.unstored import load_unstored

NAME = pa.dictionary(pa.int32(), pa.string())
FIELDS = pa.schema({"prober": NAME, "host": NAME, "tor": NAME, "marked": pa.bool_()})
CACHED_TOPOLOGIES = 8  # files are read in about the order of their times

Run = tuple[Plan, np.ndarray]  # a plan, and the indexes of some of its probes, ascending


def named(numbers: np.ndarray, names: pa.Array) -> pa.Array:
    """The names of those numbers; null for a negative one."""
    is_null = numbers < 0
    return pa.DictionaryArray.from_arrays(owned(numbers, is_null if is_null.any() else None), names, safe=False)


class _Names:
    """The names of one topology, as Arrow columns."""

    def __init__(self, fabric: Fabric) -> None:
        self._fabric, self._routing = fabric, routing_of(fabric)
        self._probers, self._switches = pa.array(fabric.prober_names), pa.array(fabric.names)
        self._hosts = pa.array(fabric.target_host, pa.string())
        pinged = np.arange(fabric.first_tor, len(fabric))  # a probe for a ToR's own address has no host
        self._tor_of = np.concatenate([fabric.target_switch, pinged, [NONE]], dtype=np.int32)

    def of(self, runs: Sequence[Run], columns: Collection[str]) -> dict[str, pa.Array]:
        found = [destinations(plan, self._fabric, self._routing, indexes) for plan, indexes in runs]
        nics, marked = (np.concatenate(column) for column in zip(*found, strict=True))
        probers = np.repeat(np.array([plan.prober for plan, _ in runs], np.int32), [len(own) for _, own in runs])
        making: dict[str, Callable[[], pa.Array]] = {
            "prober": lambda: named(np.where(marked == UNKNOWN, NONE, probers), self._probers),
            "host": lambda: named(np.where(nics < len(self._hosts), nics, NONE), self._hosts),
            "tor": lambda: named(self._tor_of[nics], self._switches),
            "marked": lambda: owned(marked > 0, marked == UNKNOWN),
        }
        return {name: making[name]() for name in columns}


class Targets:
    """Works out the probes' targets. Thread-safe. No topology is loaded until a query needs it."""

    def __init__(self, config: Config) -> None:
        self.unresolved = 0  # how many probes it was asked about whose topology is missing
        self._config, self._lock = config, threading.Lock()
        self._names = functools.lru_cache(CACHED_TOPOLOGIES)(self._load)
        self._filed = functools.cache(lambda: load_fabric(config.topology))
        self._unstored = functools.cache(lambda: load_unstored(config.topology))

    def of(self, runs: Sequence[Run], columns: Collection[str]) -> dict[str, pa.Array]:
        """Those columns of FIELDS, for runs under one topology. A loopback probe has no host. Nothing is known of a
        probe whose topology is missing, or that is beyond its plan, as when its prober died before reporting."""
        count = sum(len(indexes) for _, indexes in runs)
        with self._lock:
            names = self._names(runs[0][0].topology)
            self.unresolved += 0 if names else count
        return names.of(runs, columns) if names else {it: pa.nulls(count, FIELDS.field(it).type) for it in columns}

    def _load(self, fingerprint: int) -> _Names | None:
        """The names in the topology with that fingerprint, if it can be found. A plan that names no topology is read by
        the file."""
        fabric = self._stored(fingerprint) if fingerprint else None
        if not fabric and fingerprint in (0, self._filed().fingerprint):
            fabric = self._filed()
        if not fabric and (unstored := self._unstored()) and unstored.fingerprint == fingerprint:
            fabric = unstored
        return _Names(fabric) if fabric else None

    def _stored(self, fingerprint: int) -> Fabric | None:
        if fabric := topologies.from_archive(Archive(self._config.archive), fingerprint):
            return fabric
        with suppress(LedgerUnavailable, BadInput, OSError), closing(Ledger(self._config)) as ledger:  # as `Scan` warns
            return topologies.from_ledger(ledger.etcd, fingerprint)
        return None
