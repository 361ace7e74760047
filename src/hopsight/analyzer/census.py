"""What the marked probes of a baseline round show of each switch and its mirror, for `experiments.Census`."""

import numpy as np

from hopsight.analyzer.gaps import HOME
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.experiments import MIRROR
from hopsight.topology.graph import NONE
from hopsight.topology.numbering import nic_in_cell


@inner
def count_mirrors(look, row, run, gaps, mirrors):
    """Returns whether the run counts as `delivered`."""
    is_delivered = False
    for place in range(run["gaps"]):
        gap, following = gaps[place], gaps[place + 1]
        far, is_loopback = gap["far"], run["nic"] < 0
        if far == run["turn"] - 2 and not run["replied"] and gap["copied"] == run["fresh"]:
            tor = mirrors[run["path"][run["outward"]]]
            is_delivered = following["far"] == far + 1 and following["copied"] != 0
            tor["delivered"] += is_delivered
            tor["undelivered"] += not is_delivered
        is_planned = is_loopback or far == run["turn"] - 2
        for i in range(run["length"] if gap["reached"] and far != HOME and not far & 1 else 0):
            met = look.traces[run["start"] + i]["path"][far >> 1]
            if gap["passed"] >> i & 1 and met != NONE:
                mirror = mirrors[met]
                mirror["due"][row["large"]] += is_planned
                mirror["missed"][row["large"]] += is_planned and not gap["copied"] >> i & 1
                mirror["looped"] += is_loopback
                mirror["routed"] += not is_loopback
    return is_delivered


@kernel
def fold_nics(graph, numbering, nics):
    """Puts each into the numbers of the cell that owns it, and returns those cells."""
    cells = np.zeros(len(nics), np.int32)
    for at, nic in enumerate(nics):
        cells[at] = numbering.owner[graph.owner[graph.nic_port[nic]]]
        nics[at] = nic_in_cell(graph, numbering, cells[at], signed(nic))
    return cells


@kernel
def fold_mirrors(numbering, mirrors):
    """For each cell, the rows of the nodes that show anything. A stand-in's are the sums of its members'."""
    shown = [at for at, row in enumerate(mirrors) if _shows_any(row)]
    found, row_of = [], np.zeros(numbering.nodes.shape[1], np.int32)
    for node_of in numbering.node_of:
        rows, filled, row_of[:] = np.zeros(min(len(shown), len(row_of)), MIRROR), 0, NONE
        for switch in shown:
            node, part = node_of[switch], mirrors[switch]
            if row_of[node] == NONE:
                row_of[node], filled = filled, filled + 1
            whole = rows[row_of[node]]
            whole["node"] = node
            for size in range(2):
                whole["due"][size] += part["due"][size]
                whole["missed"][size] += part["missed"][size]
            whole["routed"], whole["looped"] = whole["routed"] + part["routed"], whole["looped"] + part["looped"]
            whole["delivered"] += part["delivered"]
            whole["undelivered"] += part["undelivered"]
        found.append(rows[:filled])
    return found


@inner
def _shows_any(row):
    return row["routed"] + row["looped"] + row["delivered"] + row["undelivered"] > 0
