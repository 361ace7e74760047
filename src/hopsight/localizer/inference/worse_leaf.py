"""A leaf that loses more on its way down than its twins do, where all its ToRs lose: see `evidence/pods.py`.

One cause in all the ToRs fits such losses about as well, and is cheaper to suppose than a fault in each leaf. But it
would take as many of the same routed probes from every leaf. Once that is refuted, the ToRs are no rivals.
"""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import last_hops, next_hops, take
from hopsight.localizer.evidence.places import BY_CHIP
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import RIVAL_ODDS


def weigh_as_worse_leaf(evidence: Evidence, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs such a leaf without its ToRs as rivals. None for any other switch, or if another rival comes close."""
    if node not in evidence.pods.worse_leaves:
        return None
    rows = take(rows, np.flatnonzero(last_hops(rows)["node"] == node))
    ahead = next_hops(rows)["node"]
    to_tors = np.flatnonzero(ahead >= evidence.site.fabric.first_tor)
    rows["path"]["weights"][to_tors, rows["seen_at"][to_tors] + 1] = 0
    found = best_weighing(evidence.known, node, rows, work=work) if len(to_tors) else None
    return found if found and found.margin > RIVAL_ODDS and found.fault["slot"] < BY_CHIP else None
