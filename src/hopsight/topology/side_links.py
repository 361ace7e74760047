"""Where the links within one level have to be counted beside the others. `graph.py` says why they are kept apart."""

import numpy as np

from hopsight.topology.graph import UPPER, Graph, ports_of


def all_ports_of(graph: Graph, node: int, side: int | None = None) -> np.ndarray:
    """The node's ports as from `ports_of`, and then its side links. The numbers rise, but not in a row."""
    own, first = ports_of(graph, node, side), graph.sides[-1]
    if first == len(graph.owner):
        return np.arange(own.start, own.stop)
    ends = graph.owner[first:].searchsorted([node, node + (side != UPPER)])
    return np.append(np.arange(own.start, own.stop), first + np.arange(*ends))
