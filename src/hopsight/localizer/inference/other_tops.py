"""What a top switch drops on its link to a prober leaves the same copies as what that prober drops itself. Only the
prober's links to the other top switches tell the two apart."""

import numpy as np

from hopsight.cluster.messages import UNMARKED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.places import ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import BACKGROUND, RECENT_S, RIVAL_ODDS, SILENT_S, WIDE_MARGIN
from hopsight.topology.graph import NONE, ports_of


def are_lost_at_every_top(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """For each loss: whether its prober has meanwhile lost about as much, in the same direction, on every other link.
    The prober's own rate is weighed as a rival too, but one link can pass that by chance."""
    site, places, fault = evidence.site, evidence.places, weighing.fault
    is_so = np.zeros(len(weighing.rows), bool)
    if site.graph.level[fault["node"]] != 0:
        return is_so
    since = weighing.rows["at"].min() - RECENT_S / 2
    # A loss that left no copies on a long route is not weighed, but its probe was not spared either.
    logged = np.concatenate([evidence.log.after(since), evidence.unweighed.after(since)])
    logged = logged[(logged["loss"]["flags"] & UNMARKED == 0) & (logged["explained"] < BACKGROUND)]
    for stage in (ENTERING, LEAVING):
        is_there, tops = _top_at(weighing.rows, stage) == fault["node"], _top_at(logged, stage)
        for prober in np.unique(weighing.rows["loss"]["prober"][is_there]).tolist():
            ports = site.graph.far_port[ports_of(site.graph, len(site.fabric) + prober)]
            ports = ports[site.graph.owner[ports] != fault["node"]]
            is_own = (logged["loss"]["prober"] == prober) & (tops != NONE)
            lost = np.bincount(tops[is_own], logged["loss"]["probes"][is_own], site.nodes)[site.graph.owner[ports]]
            probes = (now - since) * places.summed_rates(places.of_port[ports, 0] + stage, PROBES, now)
            if len(ports) and (lost > 1 + probes * fault["rate"] / WIDE_MARGIN).all():
                is_so |= is_there & (weighing.rows["loss"]["prober"] == prober)
    return is_so


def spares_other_racks(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """Whether a prober's routed probes pass its other links, while a bare rail seems to eat them as they come.
    Loopbacks cannot show that, since its firewall may spare them."""
    site, fault, rows = evidence.site, weighing.fault, weighing.rows
    if fault["node"] < site.fabric.first_tor or not (is_there := _top_at(rows, ENTERING) == fault["node"]).any():
        return False
    prober, since = int(np.bincount(rows["loss"]["prober"][is_there]).argmax()), rows["at"][is_there][0]
    ports = site.graph.far_port[ports_of(site.graph, len(site.fabric) + prober)]
    ports = ports[(site.graph.owner[ports] != fault["node"]) & ~np.isin(site.graph.owner[ports], evidence.lifeless)]
    losses, tops = (logged := evidence.log.after(since))["loss"], _top_at(logged, ENTERING)
    is_like = (losses["prober"] == prober) & (losses["nic"] >= 0) & (losses["flags"] & UNMARKED == 0)
    lost = losses["probes"] @ (is_like & np.isin(tops, site.graph.owner[ports]))
    rate = evidence.places.summed_rates(evidence.places.of_port[ports, 0] + ENTERING, PROBES, now, pinned=False).sum()
    return bool(min(now - since, SILENT_S) * rate * fault["rate"] > RIVAL_ODDS + WIDE_MARGIN * lost)


def _top_at(rows: np.ndarray, stage: int) -> np.ndarray:
    """The switch that each was lost on entering from its prober, or on leaving for it; or NONE."""
    hops = np.ones(len(rows), int) if stage == ENTERING else rows["hops"] - 2
    is_there = rows["seen_at"] == (0 if stage == ENTERING else hops)
    return np.where(is_there, rows["path"]["node"][np.arange(len(rows)), hops], NONE)
