"""Where archived probes went, worked out from their plans and the topology of their time, a column at a time."""

import functools
import itertools
import threading
from contextlib import closing, suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger import topologies
from hopsight.ledger.archive.files import Archive
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.plan.rounds import PROBE, Plan, routing_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import load_fabric
from hopsight.topology.unstored import load_unstored

SQL_TYPE = "STRUCT(prober VARCHAR, host VARCHAR, tor VARCHAR, marked BOOLEAN)"
_ARROW_TYPE = pa.struct({"prober": pa.string(), "host": pa.string(), "tor": pa.string(), "marked": pa.bool_()})
CACHED_TOPOLOGIES, CACHED_PLANS = 8, 64  # files are read several at once, in about the order of their times


class _Names:
    """Of one topology."""

    def __init__(self, fabric: Fabric) -> None:
        self._fabric, self._routing = fabric, routing_of(fabric)
        pinged = np.arange(fabric.first_tor, len(fabric))  # a probe for a ToR's own address has no host
        self._probers, self._hosts = pa.array(fabric.prober_names), pa.array(fabric.target_host + [None] * len(pinged))
        self._tors = pa.array(fabric.names).take(np.append(fabric.target_switch, pinged))

    def of(self, runs: list[tuple[Plan, np.ndarray]]) -> pa.Array:
        """Each run is a plan, and the indexes of some of its probes."""
        found = [self._probes(*run) for run in runs]
        probes, probers = (np.concatenate(column) for column in zip(*found, strict=True))
        unknown = probers < 0
        nics = pa.array(probes["nic"], mask=unknown | (probes["nic"] < 0))
        columns = [
            self._probers.take(pa.array(probers, mask=unknown)),
            self._hosts.take(nics),
            self._tors.take(nics),
            pa.array(probes["marked"] > 0, mask=unknown),
        ]
        return pa.StructArray.from_arrays(columns, fields=list(_ARROW_TYPE))

    def _probes(self, plan: Plan, indexes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        if not plan.fits(self._fabric, self._routing.graph):
            return np.zeros(len(indexes), PROBE), np.full(len(indexes), -1)
        return plan.probes(self._routing, indexes), np.where(indexes < plan.count, plan.prober, -1)


class Targets:
    """Thread-safe. No topology is loaded until a query needs it."""

    def __init__(self, config: Config) -> None:
        self.unresolved = 0  # how many probes it was asked about whose topology is missing
        self._config, self._lock = config, threading.Lock()
        self._names = functools.lru_cache(CACHED_TOPOLOGIES)(self._load)
        self._plan = functools.lru_cache(CACHED_PLANS)(Plan.decode)
        self._filed = functools.cache(lambda: load_fabric(config.topology))
        self._unstored = functools.cache(lambda: load_unstored(config.topology))

    def of(self, plans: pa.ChunkedArray, indexes: pa.ChunkedArray) -> pa.Array:
        """A loopback probe has no host. Nothing is known of a probe whose topology is missing, or that is beyond its
        plan, as when its prober died before reporting."""
        encoded = pc.run_end_encode(plans.combine_chunks())
        wanted = np.split(indexes.to_numpy(), encoded.run_ends.to_numpy()[:-1])
        runs, parts = zip(map(self._plan, encoded.values.to_pylist()), wanted, strict=False), [pa.nulls(0, _ARROW_TYPE)]
        for fingerprint, group in itertools.groupby(runs, lambda run: run[0].topology):
            own = list(group)
            count = sum(len(rows) for _, rows in own)
            with self._lock:
                names = self._names(fingerprint)
                self.unresolved += 0 if names else count
            parts.append(names.of(own) if names else pa.repeat(pa.scalar({}, _ARROW_TYPE), count))
        return pa.concat_arrays(parts)

    def _load(self, fingerprint: int) -> _Names | None:
        """A plan that names no topology is read by the file."""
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
