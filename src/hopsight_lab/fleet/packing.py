"""A machine's ground truth in about a tenth of its size, so that every machine's can be carried to one place.

Times are rounded to TICK_S. All else is kept exactly, whatever the rows hold; they are only smaller if the prober went
through its racks in order, as ours does.
"""

import bz2
from collections.abc import Iterator
from pathlib import Path

import msgpack
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopsight.topology.fabric import Fabric

TICK_S = 1 / 256  # chosen: no check goes by less than a second
LABELS = ["marked", "fate", "switch", "leg", "event"]  # few combinations of these occur, so each gets a number


def pack(wire: Path, fabric: Fabric) -> bytes:
    table = pq.read_table(wire).sort_by("probe_id")
    labels, label = _labels(table)
    ids, nic = table["probe_id"].to_numpy().astype(np.int64), table["nic"].fill_null(-1).to_numpy()
    starts = _rack_starts(fabric)
    rack = np.searchsorted(starts, nic, "right") - 1
    columns = [_steps(np.rint(table["sent_at"].to_numpy() / TICK_S).astype(np.int64))]
    is_harmed = table["switch"].is_valid().to_numpy()
    for rows in (is_harmed, ~is_harmed):  # all of the first are listed, and an evenly spaced sample of the others
        # From one harmed probe to the next, the ID mostly rises by as much as the rack, which follows from the label.
        by_label = np.argsort(label[rows], kind="stable")
        by_rack = np.argsort(rack[rows], kind="stable")
        id_steps = _steps(ids[rows] - rack[rows] * (rows is is_harmed))
        columns += [label[rows], _steps(rack[rows][by_label]), (nic - starts[rack])[rows][by_rack], id_steps]
    packed = [bz2.compress(msgpack.packb(column.tolist())) for column in columns]
    return msgpack.packb([table.schema.serialize().to_pybytes(), bz2.compress(msgpack.packb(labels)), packed])


def unpack(packed: bytes, fabric: Fabric) -> pa.Table:
    """The rows, in order of ID."""
    stored_schema, stored_labels, stored_columns = msgpack.unpackb(packed)
    schema, starts = pa.ipc.read_schema(pa.py_buffer(stored_schema)), _rack_starts(fabric)
    columns: Iterator[np.ndarray] = (np.array(_opened(column), np.int64) for column in stored_columns)
    sent_at, halves = np.cumsum(next(columns)) * TICK_S, []
    for is_harmed in (True, False):
        label = next(columns)
        rack, nic = np.empty_like(label), np.empty_like(label)
        rack[np.argsort(label, kind="stable")] = np.cumsum(next(columns))
        nic[np.argsort(rack, kind="stable")] = next(columns)
        halves.append((np.cumsum(next(columns)) + rack * is_harmed, nic + starts[rack], label))
    rows = np.concatenate(halves, axis=1)
    ids, nic, label = rows[:, np.argsort(rows[0], kind="stable")]
    labels = pa.Table.from_pydict(_opened(stored_labels), pa.schema(map(schema.field, LABELS))).take(label)
    others = {"probe_id": ids, "sent_at": sent_at, "nic": pa.array(nic, mask=nic < 0)}
    return pa.table(others | {name: labels[name] for name in LABELS}).select(schema.names).cast(schema)


def _labels(table: pa.Table) -> tuple[dict[str, list], np.ndarray]:
    """The combinations that occur, the commonest first, and each row's."""
    numbered = table.append_column("row", pa.array(np.arange(len(table))))
    groups = numbered.group_by(LABELS).aggregate([("row", "list"), ("row", "count")])
    groups = groups.sort_by([("row_count", "descending")])
    rows, label = groups["row_list"].combine_chunks(), np.empty(len(table), np.int64)
    label[rows.flatten().to_numpy()] = rows.value_parent_indices().to_numpy()
    return groups.select(LABELS).to_pydict(), label


def _rack_starts(fabric: Fabric) -> np.ndarray:
    """Each rack's first NIC. Before them comes -1, for the probes that visit no host."""
    return np.append(-1, fabric.rack_start).astype(np.int64)


def _steps(values: np.ndarray) -> np.ndarray:
    return np.diff(values, prepend=0)


def _opened(stored: bytes) -> list | dict:
    return msgpack.unpackb(bz2.decompress(stored))
