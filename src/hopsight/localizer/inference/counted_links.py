"""When a link cannot be named for runs that only a count of replies puts on it (evidence/uplinks.py)."""

import numpy as np

from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.topology.graph import UPPER, first_tor_of, ports_of


def is_count_misled(known: Known, fault: np.void) -> bool:
    """Whether the count may mislead about a ToR's link that no loopback can test. Its leaf is cleared by how few runs
    the other ToRs lose on unknown links. While one of their leaves is known to eat whole runs, those are all put on
    that fault, and clear nothing."""
    graph, node = known.places.graph, int(fault["node"])
    if node < first_tor_of(graph) or fault["mode"] == EATEN or fault["pattern"] == RANDOM:
        return False
    if known.can_loop[node] and known.can_loop[graph.peer[fault["port"]]]:
        return False
    theirs = known.faults[graph.peer[list(ports_of(graph, node, UPPER))]]
    return bool(((theirs["rate"] > 0) & (theirs["mode"] == EATEN) & (theirs["pattern"] == fault["pattern"])).any())
