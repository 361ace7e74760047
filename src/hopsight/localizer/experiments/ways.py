"""Completes the readings of routed probes.

The switch that one was sent to is filled in where no copy shows it and the topology leaves only one.
"""

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import Census
from hopsight.localizer.experiments.gear import first_port
from hopsight.localizer.experiments.tags import OF_CENSUS, OWN, ROUTED, tag_of
from hopsight.topology.graph import LOWER, NONE, is_above


def as_arms(census: Census) -> tuple[np.ndarray, np.ndarray]:
    """Its passages and losses, with the tags of arms to all racks."""
    passages, losses = census.passages.copy(), census.damaged.copy()
    kinds = 2 * losses["traffic"].astype(int) + losses["large"]
    for rows, kind in ((passages, passages["arm"]), (losses, kinds)):
        rows["arm"] = tag_of.py_func(0, ROUTED, kind >> 1, OWN, 1, kind & 1, OF_CENSUS)
    return passages, losses


@inner
def _only_way_down(gear, node, tor):
    found = np.int64(NONE)
    if not 0 <= node < gear.first_tor:
        return found
    for port in range(first_port(gear, node, LOWER), first_port(gear, node, LOWER + 1)):
        if is_above(gear.graph, gear.ancestors, gear.graph.peer[port], tor):
            if found != NONE:
                return np.int64(NONE)
            found = np.int64(gear.graph.peer[port])
    return found if found != NONE and not gear.nodes[found]["is_stand_in"] else np.int64(NONE)


@hot
def complete_passages(gear, passages):
    for row in passages:
        tor = gear.first_tor + row["rack"]
        if row["rack"] == NONE or row["hop"] >= gear.graph.level[tor]:
            continue
        if row["node"] == NONE:
            row["node"] = _only_way_down(gear, row["behind"], tor)
        if row["ahead"] == NONE:
            row["ahead"] = _only_way_down(gear, row["node"], tor)


@hot
def complete_losses(gear, losses):
    for row in losses:
        path = row["path"]
        for hop in range(1, row["outward_hops"] if row["nic"] != NONE else 0):
            if path[hop] == NONE:
                tor = np.int64(gear.graph.owner[gear.graph.nic_port[row["nic"]]])
                path[hop] = _only_way_down(gear, path[hop - 1], tor)
