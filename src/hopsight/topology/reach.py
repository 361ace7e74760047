"""Which switches each prober's probes can cross. Probers under different switches have their own ways into the fabric.

A loopback that named another prober's switch would be routed there through switches that its plan does not have.
"""

import numpy as np

from hopsight.topology.graph import LOWER, Graph, are_downlinks, ports_of
from hopsight.topology.routes import open_ports


def reach_of(graph: Graph) -> np.ndarray:
    """For each prober and node: whether the node is a prober, or a switch at or below one that the prober links to."""
    probers = np.flatnonzero(graph.level < 0)
    reached = np.tile(graph.level < 0, (len(probers), 1))
    for row, prober in zip(reached, probers.tolist(), strict=True):
        row[graph.peer[ports_of(graph, prober, LOWER)]] = True
    if reached[:, graph.level == 0].all():
        return np.ones_like(reached)
    down = np.flatnonzero(are_downlinks(graph, probers[0]))
    for level in range(graph.level.max()):
        links = down[graph.level[graph.owner[down]] == level]
        for row in reached:
            row[graph.peer[links[row[graph.owner[links]]]]] = True
    return reached


def open_below_tops(graph: Graph, avoided_switches: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """What `routes.open_ports` gives, if only those of the switches that link to a prober were avoided."""
    is_open, is_usable = open_ports(graph, avoided_switches[:0], avoided_switches[graph.level[avoided_switches] == 0])
    return is_open, is_usable
