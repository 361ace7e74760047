"""Which changes of topology running nodes can take in. Any other restarts them: see journal/live-topology.md."""

from bisect import bisect_left
from typing import NamedTuple

import numpy as np

from hopsight.topology.addresses import copy_families, octets_of
from hopsight.topology.cells import Cells, divide
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import NONE, Graph, build_graph
from hopsight.topology.renumbering import Renumbering

MOST_REORDERED = 0.1  # chosen: of the switches. Each waits for a successor, so with many a restart costs less
REMEMBERED = 16  # chosen: more than are applied before an api node sees the first of them in use


class Division(NamedTuple):
    cells: Cells
    ways_in: list[list]  # all that the probers' and analyzers' sockets were set up by
    levels: int

    @classmethod
    def of(cls, fabric: Fabric, graph: Graph, cells: Cells) -> "Division":
        return cls(cells, _ways_in(fabric, graph), fabric.levels)


_divisions: dict[tuple[int, int | None], Division] = {}  # replaced as a whole, so any thread may read it


def is_small_step(old: Fabric, new: Fabric, cell_size: int | None) -> bool:
    """Whether nodes can take the change in while they run: the probers and their links stay, as do the number of levels
    and of cells, and most switches' order."""
    found = np.array([new.number.get(name, NONE) for name in old.names])
    is_in_order = len(_out_of_order(found)) <= MOST_REORDERED * len(old)
    return has_same_frame(divided(old, cell_size), divided(new, cell_size)) and is_in_order


def has_same_frame(old: Division, new: Division) -> bool:
    """Whether all is equal that a node sets up only at its start."""
    one, other = ((it.ways_in, it.levels, it.cells.uppers, len(it.cells)) for it in (old, new))
    return one == other


def keeping_order(change: Renumbering) -> Renumbering:
    """The renumbering, without the switches that have changed places. Plans and reports name stretches of numbers. So a
    switch that has changed places goes, and comes as a new one."""
    if not (moved := _out_of_order(change.nodes)):
        return change
    nodes, graph = change.nodes.copy(), change.source
    nodes[moved] = NONE
    nics = np.where(nodes[graph.owner[graph.nic_port]] == NONE, NONE, change.nics)
    return Renumbering(graph, change.target, nodes, nics)


def _out_of_order(numbers: np.ndarray) -> list[int]:
    """The places of the fewest numbers without which the rest, but for NONE, would rise."""
    places = np.flatnonzero(numbers != NONE)
    if (np.diff(numbers[places]) > 0).all():
        return []
    least_ends, lengths, moved = list[int](), list[int](), list[int]()  # of rising runs: for each length; each place
    for number in numbers[places].tolist():
        lengths.append(length := bisect_left(least_ends, number) + 1)
        least_ends[length - 1 : length] = [number]
    left = len(least_ends)
    for place, length in zip(places.tolist()[::-1], lengths[::-1], strict=True):
        if length == left:
            left -= 1
        else:
            moved.append(place)
    return moved


def divided(fabric: Fabric, cell_size: int | None) -> Division:
    """The fabric's cells, remembered. An api node needs each topology's several times, and it takes a pass over every
    port."""
    global _divisions
    if not (found := _divisions.get(key := (fabric.fingerprint, cell_size))):
        graph = build_graph(fabric)[0]
        found = Division.of(fabric, graph, divide(fabric, graph, cell_size))
        _divisions = dict([*_divisions.items(), (key, found)][-REMEMBERED:])
    return found


def _ways_in(fabric: Fabric, graph: Graph) -> list[list]:
    ports = np.flatnonzero(graph.owner >= len(fabric))
    tops = graph.peer[ports]
    columns: tuple[np.ndarray, ...]
    columns = fabric.prober_address, graph.owner[ports] - len(fabric), fabric.address[tops], fabric.mac[tops]
    columns += (
        octets_of(fabric, np.append(fabric.prober_address, fabric.address[tops]), 6),
        np.array(copy_families(fabric)),
    )
    return [fabric.prober_names, [fabric.names[top] for top in tops], *(column.tolist() for column in columns)]
