"""When a link cannot be named for runs that only a count of replies puts on it (evidence/uplinks.py)."""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import GROSS_LOSS, LEAST_EVENTS
from hopsight.topology.graph import UPPER, first_tor_of, ports_of


def is_count_misled(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether the count may mislead about a ToR's link that no loopback can test. Its leaf is cleared by how few runs
    the other ToRs lose on unknown links. While one of their leaves is known to eat whole runs, those are all put on
    that fault, and clear nothing. Probes that were sent singly fit random loss too, but are whole runs all the same."""
    graph, fault, losses = evidence.site.graph, weighing.fault, weighing.rows["loss"]
    node, is_random = int(fault["node"]), fault["pattern"] == RANDOM
    if (
        node < first_tor_of(graph)
        or fault["mode"] == EATEN
        or evidence.can_loop[[node, graph.peer[fault["port"]]]].all()
    ):
        return False
    if is_random and weighing.sure_events @ (losses["together"] < losses["arrived"]) >= LEAST_EVENTS:
        return False  # the rest of those runs showed their link
    leaves = graph.peer[ports_of(graph, node, UPPER)]
    lately = leaves[evidence.heavy_at[leaves] >= weighing.rows["at"][0]]
    theirs = np.append(evidence.known.faults[leaves], evidence.heavy_faults[lately])
    is_alike = (theirs["pattern"] != RANDOM) if is_random else (theirs["pattern"] == fault["pattern"])
    is_alike |= (theirs["pattern"] == RANDOM) & (theirs["rate"] > GROSS_LOSS)
    return bool(((theirs["rate"] > 0) & (theirs["mode"] == EATEN) & is_alike).any())
