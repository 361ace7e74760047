"""A switch that shows no sign of life, and whose twin stopped with it: see `evidence/twins.py`.

Once its mirror is thought to miss copies, a loopback that was to cross it three times counts as three probes, of which
it lost one. A fault on each link from above then fits better. Its side towards those links counts each probe once.
"""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, FAULT
from hopsight.localizer.evidence.losses import EATEN, take
from hopsight.localizer.evidence.places import BY_ALL, BY_SIDE, ENTERING, SIDE
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import LARGE_SHARE, RIVAL_ODDS
from hopsight.topology.graph import NONE, UPPER


def weigh_as_dead(evidence: Evidence, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """None unless it is such a switch, and no rival comes close. A top switch is left to its links from the probers:
    with one prober, all its losses lie on one link, which proves nothing against a whole switch."""
    twin, fault = evidence.twins.twin_of(node), np.zeros(1, FAULT)[0]
    if node not in evidence.lifeless or twin not in evidence.lifeless or evidence.site.graph.level[node] == 0:
        return None
    fault["node"], fault["port"], fault["traffic"], fault["mode"], fault["rate"] = node, NONE, ANY, EATEN, 1
    fault["slot"], fault["place"] = BY_SIDE + ENTERING, evidence.places.first[node] + SIDE + 2 * ENTERING + UPPER
    rows = take(rows, np.flatnonzero(~evidence.twins.may_have_gone_to(twin, rows)))
    found = weigh(evidence.known, fault, rows, work)
    if not found or found.margin < RIVAL_ODDS or found.fault["rate"] < LARGE_SHARE:
        return None
    whole = found.fault  # nothing passes it from below either
    whole["slot"], whole["place"], whole["precise"] = BY_ALL, evidence.places.first[node], RIVAL_ODDS
    return found
