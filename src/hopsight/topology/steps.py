"""Which changes of topology running nodes can take in. Any other restarts them: see journal/live-topology.md."""

import numpy as np

from hopsight.topology.cells import Cells, divide
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import NONE, Graph, build_graph


def is_small_step(old: Fabric, new: Fabric, cell_size: int | None) -> bool:
    """The probers and their links stay, as do the number of levels and of cells, and the order of the switches."""
    (old_graph, old_cells), (new_graph, new_cells) = divided(old, cell_size), divided(new, cell_size)
    found = np.array([new.number.get(name, NONE) for name in old.names])
    return (
        _ways_in(old, old_graph) == _ways_in(new, new_graph)
        and (old.levels, old_cells.uppers, len(old_cells)) == (new.levels, new_cells.uppers, len(new_cells))
        and bool((np.diff(found[found != NONE]) > 0).all())
    )


def divided(fabric: Fabric, cell_size: int | None) -> tuple[Graph, Cells]:
    graph = build_graph(fabric)[0]
    return graph, divide(fabric, graph, cell_size)


def _ways_in(fabric: Fabric, graph: Graph) -> list[list]:
    """All that a prober's sockets were set up by."""
    ports = np.flatnonzero(graph.owner >= len(fabric))
    tops = graph.peer[ports]
    columns = fabric.prober_address, graph.owner[ports] - len(fabric), fabric.address[tops], fabric.mac[tops]
    return [fabric.prober_names, [fabric.names[top] for top in tops], *(column.tolist() for column in columns)]
