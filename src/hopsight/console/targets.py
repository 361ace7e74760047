"""Where archived probes went, worked out from their batches' plans, a column at a time."""

import functools
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopsight.plan import PROBE, Plan, routing_of
from hopsight.topology.load import load_fabric

SQL_TYPE = "STRUCT(prober VARCHAR, host VARCHAR, tor VARCHAR, marked BOOLEAN)"


class Targets:
    def __init__(self, topology: Path) -> None:
        self._fabric = fabric = load_fabric(topology)
        self._routing = routing_of(fabric)
        self._probers, self._hosts = pa.array(fabric.prober_names), pa.array(fabric.nic_host)
        self._tors = pa.array(fabric.names).take(fabric.nic_switch)
        self._plan = functools.lru_cache(maxsize=64)(self._decode)

    def of(self, plans: pa.ChunkedArray, indexes: pa.ChunkedArray) -> pa.Array:
        """A loopback probe has no host. Nothing is known of a probe whose plan does not fit the topology, or
        that is beyond its plan, as when its prober died before reporting."""
        runs, wanted = pc.run_end_encode(plans.combine_chunks()), indexes.to_numpy()
        probes, probers = np.zeros(len(wanted), PROBE), np.full(len(wanted), -1)
        ends = runs.run_ends.to_pylist()
        for encoded, rows in zip(runs.values.to_pylist(), map(slice, [0, *ends], ends), strict=True):
            if plan := self._plan(encoded):
                probers[rows] = np.where(wanted[rows] < plan.count, plan.prober, -1)
                probes[rows] = plan.probes(self._routing, wanted[rows])
        unknown = probers < 0
        nics = pa.array(probes["nic"], mask=unknown | (probes["nic"] < 0))
        columns = {
            "prober": self._probers.take(pa.array(probers, mask=unknown)),
            "host": self._hosts.take(nics),
            "tor": self._tors.take(nics),
            "marked": pa.array(probes["marked"] > 0, mask=unknown),
        }
        return pa.StructArray.from_arrays(list(columns.values()), list(columns))

    def _decode(self, encoded: bytes) -> Plan | None:
        plan = Plan.decode(encoded)
        return plan if plan.fits(self._fabric, self._routing.graph) else None
