"""Sorts rows about probes by the cell that is to hear of them, and puts lost probes into that cell's numbers."""

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.topology.graph import NONE
from hopsight.topology.numbering import nic_in_cell, node_in_cell


def by_cell(rows: np.ndarray, cells: np.ndarray) -> dict[int, np.ndarray]:
    """`cells` has one for each row. Each cell's rows keep their order."""
    if not len(rows):
        return {}
    order = np.argsort(cells, kind="stable")
    rows, ends = rows.take(order), np.bincount(cells).cumsum().tolist()
    spans = enumerate(zip([0, *ends], ends, strict=False))
    return {cell: rows[start:end] for cell, (start, end) in spans if end > start}


@kernel
def grown(table, needed):
    return table if needed <= len(table) else np.concatenate((table, np.zeros(max(needed, len(table)), table.dtype)))


@kernel
def fold_losses(graph, numbering, losses, cells):
    """Fills in each LOST_PROBE's `nic` and `path` from its `fleet_nic` and `fleet_path`."""
    for at, loss in enumerate(losses):
        loss["nic"] = nic_in_cell(graph, numbering, cells[at], signed(loss["fleet_nic"]))
        for hop in range(len(loss["path"])):
            loss["fleet_path"][hop] = loss["fleet_path"][hop] if hop < loss["hops"] else NONE
            loss["path"][hop] = node_in_cell(numbering, cells[at], signed(loss["fleet_path"][hop]))
