"""A switch may lack its share of some probes because routing sends it none. No count may then put their loss on it."""

import numpy as np

from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.link_counts import State
from hopsight.topology.graph import LOWER, is_above, ports_of


def go_round(known: Known, ancestors: np.ndarray, node: int, losses: np.ndarray) -> np.ndarray:
    """For each routed loss: whether a link from that switch down towards its rack stops loopbacks, and is not dead.
    Below a switch that ends no IP-in-IP every link looks so."""
    graph, ports = known.places.graph, ports_of(known.places.graph, node, LOWER)
    is_shut = np.isin(known.links["state"][ports], (State.blocked, State.shut)) & known.can_loop[node]
    tors = losses["path"][np.arange(len(losses)), losses["outward_hops"] - 1]
    pairs = ((lower, tor) for lower in graph.peer[ports][is_shut].tolist() for tor in np.unique(tors).tolist())
    return np.isin(tors, [tor for lower, tor in pairs if is_above.py_func(graph, ancestors, lower, tor)])
