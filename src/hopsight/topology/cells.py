"""The fabric, divided into cells. Each cell is decided for by one localizer, so the work spreads over machines.

A pod is a set of leaves and the ToRs that they join, and is never divided. A cell is some pods, some planes of spines,
or the borders; or all that is above the pods, if that is little. Only the wiring and the order of the topology file
count, so every node works out the same cells, and pods that are added at the end of the file change only the last.
"""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import Graph, are_downlinks

RACKS_HEARD_ABOVE = 5000  # chosen: so many give each of 384 spines thirteen times the probes that a ToR gets


@dataclass(frozen=True)
class Cells:
    """The cells. Those above the pods come first, so cell 0 has the first top switch."""

    names: list[str]  # each is called after its first switch
    of_switch: np.ndarray  # int32
    uppers: int  # how many are above the pods; 0 if the whole fabric is one cell
    is_sampled: np.ndarray  # for each switch: a ToR of whose hosts' steady probes the cells above the pods hear too

    def __len__(self) -> int:
        return len(self.names)

    def switches(self, cell: int) -> np.ndarray:
        return np.flatnonzero(self.of_switch == cell)

    def of_link(self, graph: Graph, ports: np.ndarray) -> np.ndarray:
        """The cell of each port's link is that of its lower switch."""
        ends = np.array([graph.owner[ports], graph.peer[ports]])
        return np.asarray(self.of_switch[np.where(ends < len(self.of_switch), ends, 0).max(axis=0)])


def divide(fabric: Fabric, graph: Graph, size: int | None) -> Cells:
    """Divides the fabric into cells of at most `size` switches, unless one pod or plane has more. A cell above the pods
    counts the leaves that it links to as well. A fabric of that size or less is one cell, and so is one with nothing
    above its leaves."""
    switches, leaf_level = len(fabric), fabric.levels - 2
    is_sampled = np.zeros(switches, bool)
    is_sampled[fabric.first_tor :: math.ceil((switches - fabric.first_tor) / RACKS_HEARD_ABOVE)] = True
    if size is None or switches <= size or leaf_level <= 0:
        return Cells(fabric.names[:1], np.zeros(switches, np.int32), 0, is_sampled)
    is_link = are_downlinks(graph, switches)
    upper, lower = graph.owner[is_link], graph.peer[is_link]
    in_pod, to_leaf = fabric.rank[upper] == leaf_level, fabric.rank[lower] == leaf_level
    joined = np.append(upper[in_pod], np.arange(switches)), np.append(lower[in_pod], fabric.partner)
    first = _packed(_first_joined(switches, *joined), fabric.rank >= leaf_level, size)
    if fabric.first_tor > size:
        in_plane, is_spine = np.isin(fabric.rank, (leaf_level - 1, leaf_level)), fabric.rank == leaf_level - 1
        first[is_spine] = _packed(_first_joined(switches, upper[to_leaf], lower[to_leaf]), in_plane, size)[is_spine]
    firsts, of_switch = np.unique(first, return_inverse=True)
    uppers = int(np.count_nonzero(fabric.rank[firsts] < leaf_level))
    return Cells([fabric.names[switch] for switch in firsts.tolist()], of_switch.astype(np.int32), uppers, is_sampled)


def _first_joined(switches: int, upper: np.ndarray, lower: np.ndarray) -> np.ndarray:
    """For each switch, the first that those links join it to."""
    first = np.arange(switches)
    while (first[upper] != first[lower]).any():
        np.minimum.at(first, lower, first[upper])
        np.minimum.at(first, upper, first[lower])
    return first


def _packed(groups: np.ndarray, is_counted: np.ndarray, size: int) -> np.ndarray:
    """Fills cells with whole groups, in order. Returns the first switch of each counted switch's cell; 0 for others."""
    first_of_group, first, filled = np.zeros(len(groups), np.int64), 0, size
    for group, count in zip(*np.unique(groups[is_counted], return_counts=True), strict=True):
        if filled + count > size:
            first, filled = group, 0
        first_of_group[group], filled = first, filled + count
    return np.asarray(first_of_group[groups] * is_counted)
