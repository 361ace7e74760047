"""On dual stack, whether a switch that seems to drop one family has only stopped ending IP-in-IP in it."""

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SCATTERED, SLOW_HOST, SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import changed, on_whole
from hopsight.localizer.evidence.losses import HOST, take
from hopsight.localizer.evidence.places import BY_CHIP, PROBES, Places
from hopsight.localizer.inference.fit import routed_and_looped
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import (
    ACTIVE_S,
    ENOUGH,
    GROSS_LOSS,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    RECENT_S,
    SMALL_SHARE,
    SURE,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import UPPER, ports_of


def may_end_one_family(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """Whether the switch may merely have stopped ending one family's tunnels. The other family shows its links to be
    up, so they do not seem shut. It then loses all of that family's loopbacks, of every size and from every side,
    and none of its routed probes."""
    is_ipv6 = np.array([traffic.family == 6 for traffic in evidence.site.probing.classes.values()])
    if is_ipv6.all() or not is_ipv6.any() or weighing.fault["rate"] < LOUD:
        return False
    own, node = weighing.rows["loss"][weighing.shares > SURE], int(weighing.fault["node"])
    by_family = np.bincount(is_ipv6[own["traffic"]], own["probes"], 2)
    if WIDE_MARGIN**2 * by_family.min() > by_family.max():
        return False
    logged, is_hit = evidence.log.after(since := weighing.rows["at"][0]), is_ipv6 == by_family.argmax()
    if _has_survivors(own) or _spares_small(evidence, weighing, is_hit, now):
        return False
    hops = np.minimum(logged["seen_at"][:, None] + np.arange(2), logged["hops"][:, None] - 1)
    near = logged["path"][np.arange(len(logged))[:, None], hops]
    is_here = near["node"] == node
    here = logged["loss"]["probes"] * is_hit[logged["loss"]["traffic"]] * is_here.any(axis=1)
    from_above = here @ (is_here & (near["way"] >> 1 == UPPER)).any(axis=1)
    if len(ports_of(evidence.site.graph, node, UPPER)) and WIDE_MARGIN**2 * from_above < here.sum():
        return False
    is_own = (is_here & (near["weights"][..., :HOST].max(axis=-1) > 0.5)).any(axis=1)
    is_own &= (near["weights"][:, 0, HOST] < 0.5) | (logged["loss"]["flags"] & SLOW_HOST == 0)
    lost = np.append(take(logged, is_own)["loss"], evidence.flows.lost_through(node, since)["loss"])
    routed = lost[lost["nic"] >= 0]
    spared, hit = np.bincount(is_hit[routed["traffic"]], routed["probes"], 2)
    if_alike = weighing.fault["rate"] * _routed_probes(evidence.places, weighing.fault, is_hit)
    return bool(hit < max(WIDE_MARGIN * (LEAST_EVENTS + spared), TINY_SHARE * if_alike))


def has_stopped_tunnel(evidence: Evidence, proved: np.void, weighing: Weighing, now: float) -> bool:
    """Whether a switch with a far lighter fault that is `proved` loses nearly all of one family's loopbacks, as a
    stopped tunnel does. Those would seem to be that fault's for ever."""
    is_total = weighing.fault["rate"] > GROSS_LOSS > proved["rate"] and weighing.fault["events"] > ENOUGH / 2
    return bool(is_total and may_end_one_family(evidence, weighing, now))


def _routed_probes(places: Places, fault: np.void, is_hit: np.ndarray) -> float:
    """The marked routed probes of those classes that the fault would have met, were it no tunnel's. A trial sends far
    more in the family that it suspects, so any slight loss takes more of that family's."""
    wide = fault if fault["slot"] >= BY_CHIP else on_whole(places, fault)
    alike = (changed(wide, traffic=each, sort=fault["sort"] & LARGE, pattern=RANDOM) for each in np.flatnonzero(is_hit))
    return sum(routed_and_looped(places, each)[0] for each in alike)


def _has_survivors(losses: np.ndarray) -> bool:
    """Whether loopbacks keep getting through just after others of their run were lost."""
    is_followed = (losses["flags"] & SCATTERED > 0) & (losses["nic"] < 0)
    return bool(is_followed.sum() >= max(2 * LEAST_EVENTS, SMALL_SHARE * len(losses)))


def _spares_small(evidence: Evidence, weighing: Weighing, is_hit: np.ndarray, now: float) -> bool:
    """Whether small loopbacks of those classes have got through, in a count in which nearly all the large ones were
    lost. The count must have begun after the loss did, and the loss must go on."""
    node, fault = int(weighing.fault["node"]), weighing.fault
    began_at, logged = evidence.history.counted_since[node], evidence.log.after(now - ACTIVE_S)
    is_like = is_hit[logged["loss"]["traffic"]] & (logged["loss"]["nic"] < 0)
    logged = take(logged, is_like & could_lose(evidence.places, changed(fault, sort=0), logged))
    if fault["rate"] < LARGE_SHARE or not len(logged) or logged["at"][0] >= began_at:
        return False
    small = evidence.places.total[fault["place"], SORTS * np.flatnonzero(is_hit) + PINNED, PROBES].sum()
    lost = logged["loss"]["probes"] @ ((logged["at"] >= began_at) & (logged["loss"]["large"] == 0))
    return bool(small > ENOUGH and lost < TINY_SHARE * small and now - logged["at"][-1] < RECENT_S / 4)
