"""Collecting the ground truth from the workers, and writing it as wire.parquet."""

import math
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopsight.topology.fabric import Fabric
from hopsight_lab.network.dataplane.tables import NONE, TRUTH, Tables

FATES = [
    "answered",
    "late",
    "host_dropped",
    "switch_dropped",
    "corrupted_dropped",
    "corrupted_answered",
    "prober_dropped",
]
LEGS = ["probe", "reply"]


class Recorder:
    def __init__(self, fabric: Fabric, workers: list[Tables]) -> None:
        self._fabric, self._workers, self._settings = fabric, workers, workers[0].settings

    def start(self, at: float) -> None:
        self._settings["record_until"], self._settings["record_from"] = math.inf, at

    def stop(self, at: float) -> None:
        self._settings["record_until"] = at

    def total(self, counter: str) -> int:
        """One of the tally's `recorded_` and `truth_` counters, over all workers."""
        return sum(int(worker.tally[counter][0]) for worker in self._workers)

    def unsettled(self) -> int:
        """Recorded probes whose replies stalled hosts still hold."""
        return self.total("recorded_probes") - self.total("recorded_fates")

    def drain(self) -> np.ndarray:
        """The TRUTH rows settled since the last call. Each worker has room for half a million between calls."""
        parts = []
        for worker in self._workers:
            read, written = int(worker.tally["truth_read"][0]), int(worker.tally["truth_written"][0])
            parts.append(worker.truth.take(np.arange(read, written) % len(worker.truth)))
            worker.tally["truth_read"] = written
        return np.concatenate(parts, dtype=TRUTH)

    def write_wire(self, path: Path, parts: Iterable[np.ndarray], clock_offset: float = 0.0) -> None:
        """Writes drained rows, with `clock_offset` added to their times."""
        schema = self._table(np.zeros(0, TRUTH), 0).schema
        with pq.ParquetWriter(path, schema, use_dictionary=["fate", "switch", "leg"], store_schema=False) as writer:
            for rows in parts:
                writer.write_table(self._table(rows, clock_offset))

    def _table(self, rows: np.ndarray, clock_offset: float) -> pa.Table:
        def nullable(name: str) -> pa.Array:
            values = rows[name].astype(np.int32)
            return pa.array(values, mask=values == NONE)

        def named(name: str, words: list[str]) -> pa.Array:
            return pa.DictionaryArray.from_arrays(nullable(name), words)

        return pa.table(
            {
                "probe_id": rows["probe_id"].copy(),
                "sent_at": rows["sent_at"] + clock_offset,
                "marked": rows["marked"].copy(),
                "nic": nullable("nic"),
                "fate": named("fate", FATES),
                "switch": named("switch", self._fabric.names),
                "leg": named("leg", LEGS),
                "event": nullable("event"),
            }
        )
