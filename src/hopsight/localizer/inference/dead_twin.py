"""A switch that shows no sign of life. For one whose twin stopped with it, see `evidence/twins.py`.

Once its mirror is thought to miss copies, a loopback that was to cross it three times counts as three probes, of which
it lost one. A fault on each link from above then fits better. Its side towards those links counts each probe once.
"""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import new_fault, on_side, on_whole
from hopsight.localizer.evidence.losses import EATEN, next_hops, take
from hopsight.localizer.evidence.places import ENTERING
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import LARGE_SHARE, RIVAL_ODDS
from hopsight.topology.graph import UPPER


def weigh_as_dead(evidence: Evidence, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs a lifeless twin of a lifeless switch; None if a rival comes close. A top switch is left to its links from
    the probers: with one prober, all its losses lie on one link, which proves nothing against a whole switch."""
    twin = evidence.twins.twin_of(node)
    if node not in evidence.lifeless or twin not in evidence.lifeless or evidence.site.graph.level[node] == 0:
        return None
    return _weigh_way_in(evidence, node, take(rows, np.flatnonzero(~evidence.twins.may_have_gone_to(twin, rows))), work)


def weigh_as_dead_alone(
    evidence: Evidence, node: int, rows: np.ndarray, work: np.ndarray, now: float
) -> Weighing | None:
    """Weighs a switch between the top and the racks as dead, if it has stopped by itself and its copies have ceased
    too."""
    is_between = evidence.site.graph.level[node] > 0 and node < evidence.site.fabric.first_tor
    if not is_between or node not in evidence.lifeless or evidence.mirrors.is_heard(now, node):
        return None
    # Where copies are missing before it too, it fits as well as its links do, but only those may claim the loss.
    path = rows["path"]
    is_beyond = (path["node"] == node) & (path["weights"][..., EATEN] > 0.5)
    is_next = next_hops(rows)["node"] == node
    return _weigh_way_in(evidence, node, take(rows, is_next | ~is_beyond.any(axis=1)), work)


def _weigh_way_in(evidence: Evidence, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    fault = on_side(evidence.places, new_fault(node, mode=EATEN, rate=1), UPPER, ENTERING)
    found = weigh(evidence.known, fault, rows, work)
    if not found or found.margin < RIVAL_ODDS or found.fault["rate"] < LARGE_SHARE:
        return None
    # Nothing passes it from below either.
    return found._replace(fault=on_whole(evidence.places, found.fault, precise=RIVAL_ODDS))
