"""Which changes of topology running nodes can take in. Any other restarts them: see journal/live-topology.md."""

from typing import NamedTuple

import numpy as np

from hopsight.topology.cells import Cells, divide
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import NONE, Graph, build_graph

REMEMBERED = 16  # chosen: more than are applied before an api node sees the first of them in use


class Division(NamedTuple):
    cells: Cells
    ways_in: list[list]  # all that a prober's sockets were set up by


_divisions: dict[tuple[int, int | None], Division] = {}  # replaced as a whole, so any thread may read it


def is_small_step(old: Fabric, new: Fabric, cell_size: int | None) -> bool:
    """The probers and their links stay, as do the number of levels and of cells, and the order of the switches."""
    (old_cells, old_ways), (new_cells, new_ways) = divided(old, cell_size), divided(new, cell_size)
    found = np.array([new.number.get(name, NONE) for name in old.names])
    return (
        old_ways == new_ways
        and (old.levels, old_cells.uppers, len(old_cells)) == (new.levels, new_cells.uppers, len(new_cells))
        and bool((np.diff(found[found != NONE]) > 0).all())
    )


def divided(fabric: Fabric, cell_size: int | None) -> Division:
    """An api node needs each topology's several times, and it takes a pass over every port."""
    global _divisions
    if not (found := _divisions.get(key := (fabric.fingerprint, cell_size))):
        graph = build_graph(fabric)[0]
        found = Division(divide(fabric, graph, cell_size), _ways_in(fabric, graph))
        _divisions = dict([*_divisions.items(), (key, found)][-REMEMBERED:])
    return found


def _ways_in(fabric: Fabric, graph: Graph) -> list[list]:
    ports = np.flatnonzero(graph.owner >= len(fabric))
    tops = graph.peer[ports]
    columns = fabric.prober_address, graph.owner[ports] - len(fabric), fabric.address[tops], fabric.mac[tops]
    return [fabric.prober_names, [fabric.names[top] for top in tops], *(column.tolist() for column in columns)]
