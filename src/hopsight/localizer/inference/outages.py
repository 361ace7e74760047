"""A control for short outages at a switch, where a policer of IP-in-IP and the hosts would together fit as well.

A policer could have taken each lost loopback, and at a ToR a host could have lost each routed probe. A weighing counts
only ENOUGH losses, most of which say nothing between the two. But a policer runs dry in mid-run about once for every
two or three runs that it takes whole, and it takes no routed probe. An outage cuts hardly any run, and takes the same
share of both kinds. So does a fault that takes all of one size or class, and it spares the other loopbacks.
"""

import numpy as np

from hopsight.cluster.messages import PINNED, SCATTERED, SLOW_HOST, TAIL, WHOLE_RUN
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import changed, on_side
from hopsight.localizer.evidence.losses import SHOWN, last_hops
from hopsight.localizer.evidence.places import ENTERING, WAY
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.fit import routed_and_looped
from hopsight.localizer.inference.patterns import OUTAGE
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, GROSS_LOSS, LARGE_SHARE, RECENT_S, RIVAL_ODDS, WIDE_MARGIN
from hopsight.topology.graph import DOWN, UPPER


def weigh_as_outages(
    evidence: Evidence, weighing: Weighing, rows: np.ndarray, work: np.ndarray, now: float
) -> Weighing | None:
    """Weighs the same losses without the switch's own policer as a rival, if that has been ruled out."""
    fault, node = weighing.fault, int(weighing.fault["node"])
    if weighing.margin >= RIVAL_ODDS or weighing.rival != node or not _cuts_few_runs(evidence, fault, now):
        return None
    is_to_hosts = node >= evidence.site.fabric.first_tor and fault["place"] == evidence.places.first[node] + WAY + DOWN
    if is_to_hosts:  # loopbacks share only their way in with those probes
        fault = on_side(evidence.places, fault, UPPER, ENTERING)
    fault = changed(fault, rate=max(fault["rate"], weighing.supposed_rate), sort=fault["sort"] & ~PINNED)
    found = weigh(evidence.known, fault, rows, work, may_police=False)
    return found if found and found.margin > RIVAL_ODDS and is_no_policer(evidence, found, now) else None


def is_no_policer(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """Whether a switch's lost loopbacks are shown to be an outage's."""
    if not _cuts_few_runs(evidence, weighing.fault, now):
        return False
    takes_one_sort = weighing.fault["rate"] > GROSS_LOSS and weighing.spares_loopbacks
    return bool(takes_one_sort or _takes_routed_runs_too(evidence, weighing))


def _cuts_few_runs(evidence: Evidence, fault: np.void, now: float) -> bool:
    """Whether the runs that came to the switch from above, since its policer was last overrun, were lost whole and
    seldom cut. Fewer loopbacks will do if routed runs are lost whole too, which busy hosts do not bring about."""
    if (fault["mode"], fault["pattern"]) != (SHOWN, OUTAGE):
        return False
    logged = evidence.log.after(now - 2 * ACTIVE_S)
    last = last_hops(logged)
    is_there = (last["node"] == fault["node"]) & (last["way"] >> 1 == UPPER) & (last["weights"][:, SHOWN] > 0.5)
    is_there &= logged["sent_by"] > evidence.policers.dropping_at[LOOPBACKS, fault["node"]] + RECENT_S / 2
    losses = logged["loss"][is_there]
    looped, routed = losses["events"] * (losses["nic"] < 0), losses["events"] * (losses["nic"] >= 0)
    is_whole, is_cut = losses["flags"] & WHOLE_RUN > 0, losses["flags"] & TAIL > 0
    whole, cut, routed_whole = looped @ is_whole, looped @ is_cut, routed @ is_whole
    routed_cut = routed @ (losses["flags"] & (TAIL | SCATTERED | SLOW_HOST) > 0)
    if routed_whole > ENOUGH / WIDE_MARGIN + 2 * WIDE_MARGIN * routed_cut:
        return bool(whole > ENOUGH / 2 + WIDE_MARGIN * cut)
    return bool(whole > ENOUGH + WIDE_MARGIN**2 * cut)


def _takes_routed_runs_too(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether the fault takes at least half as large a share of routed runs as of loopbacks. That is not asked of one
    that takes most loopbacks, since a policer that does so cuts few runs either."""
    losses, (routed, loopbacks) = weighing.rows["loss"], routed_and_looped(evidence.places, weighing.fault)
    is_routed = losses["nic"] >= 0
    share = losses["runs"] @ ~is_routed / max(loopbacks, 1)
    is_enough = losses["events"] @ is_routed > ENOUGH / WIDE_MARGIN
    return bool(is_enough and 0 < share < LARGE_SHARE and 2 * losses["runs"] @ is_routed > share * routed)
