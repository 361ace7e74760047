"""What the marked probes of a baseline round show of each switch and its mirror, for `experiments.Census`."""

import numpy as np

from hopsight.analyzer.gaps import HOME
from hopsight.base.jit import inner, kernel
from hopsight.cluster.experiments import MIRROR
from hopsight.topology.graph import NONE


@inner
def count_mirrors(look, row, run, gaps, mirrors):
    for gap in gaps[: run["gaps"]]:
        far, is_loopback = gap["far"], run["nic"] < 0
        if far == run["turn"] - 1 and not run["replied"] and _came_whole(run, gaps, far - 1):
            tor = mirrors[run["path"][run["outward"]]]
            tor["delivered"] += gap["copied"] != 0
            tor["undelivered"] += gap["copied"] == 0
        is_planned = is_loopback or far == run["turn"] - 2
        for i in range(run["length"] if gap["reached"] and far != HOME and not far & 1 else 0):
            met = look.traces[run["start"] + i]["path"][far >> 1]
            if gap["passed"] >> i & 1 and met != NONE:
                mirror = mirrors[met]
                mirror["due"][row["large"]] += is_planned
                mirror["missed"][row["large"]] += is_planned and not gap["copied"] >> i & 1
                mirror["looped"] += is_loopback
                mirror["routed"] += not is_loopback


@inner
def _came_whole(run, gaps, point):
    for gap in gaps[: run["gaps"]]:
        if gap["far"] == point:
            return gap["copied"] == run["fresh"]
    return False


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
