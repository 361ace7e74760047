"""On dual stack, whether a switch that seems to drop one family has only stopped ending IP-in-IP in it."""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import take
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import LEAST_EVENTS, LOUD, SURE, WIDE_MARGIN
from hopsight.topology.graph import UPPER, ports_of


def may_end_one_family(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether the switch may merely have stopped ending one family's tunnels. The other family shows its links to be
    up, so they do not seem shut. It then loses that family's loopbacks from every side, and none of its routed
    probes."""
    is_ipv6 = np.array([traffic.family == 6 for traffic in evidence.site.probing.classes.values()])
    if is_ipv6.all() or not is_ipv6.any() or weighing.fault["rate"] < LOUD:
        return False
    own, node = weighing.rows["loss"][weighing.shares > SURE], int(weighing.fault["node"])
    by_family = np.bincount(is_ipv6[own["traffic"]], own["probes"], 2)
    if WIDE_MARGIN**2 * by_family.min() > by_family.max():
        return False
    logged, is_hit = evidence.log.after(since := weighing.rows["at"][0]), is_ipv6 == by_family.argmax()
    hops = np.minimum(logged["seen_at"][:, None] + np.arange(2), logged["hops"][:, None] - 1)
    near = logged["path"][np.arange(len(logged))[:, None], hops]
    is_here = near["node"] == node
    here = logged["loss"]["probes"] * is_hit[logged["loss"]["traffic"]] * is_here.any(axis=1)
    from_above = here @ (is_here & (near["way"] >> 1 == UPPER)).any(axis=1)
    if len(ports_of(evidence.site.graph, node, UPPER)) and WIDE_MARGIN**2 * from_above < here.sum():
        return False
    lost = np.append(take(logged, is_here.any(axis=1))["loss"], evidence.flows.lost_through(node, since)["loss"])
    routed = lost[lost["nic"] >= 0]
    spared, hit = np.bincount(is_hit[routed["traffic"]], routed["probes"], 2)
    return bool(hit < WIDE_MARGIN * (LEAST_EVENTS + spared))
