"""What a proof reports of its losses: the surest ones, and when they began."""

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.messages import CORRUPTED, TAIL, UNMARKED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import SHOWN, weight_of
from hopsight.localizer.evidence.other_ways import may_be_partners
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.look_alikes import may_be_hosts
from hopsight.localizer.inference.patterns import OUTAGE, RANDOM
from hopsight.localizer.inference.policed import fits_a_policer
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    GROSS_LOSS,
    LEAST_EVENTS,
    MOST_LISTED,
    STRAY_SHAPE,
    SURE,
    WIDE_MARGIN,
)
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import NONE

MOMENT_S = 0.125  # chosen: a proof's losses span at least two of these


def surest(evidence: Evidence, weighing: Weighing, is_sure: np.ndarray) -> np.ndarray:
    """The losses to list: as many as leave hardly a chance that two are another's, and none if three do not. Those that
    a policer may have taken give way to those that told the fault from it. So do those that may be from before the
    fault began, and those that a known fault may have taken, whose rate is only an estimate. Then those that may have
    met a gap in the copies."""
    rows, mode, every = weighing.rows, weighing.fault["mode"], np.arange(len(weighing.rows))
    weights, own = rows["path"]["weights"], rows["path"]["weights"][every, weighing.hops, mode]
    doubts = 1 - weighing.shares * own + STRAY_SHAPE / WIDE_MARGIN * (weights.sum(axis=(1, 2)) - own)
    is_clear, is_like = doubts < 2 * (1 - SURE), fits_a_policer(rows["loss"])
    is_clear &= ~may_be_partners(evidence.site, evidence.links.table, int(weighing.fault["node"]), rows)
    if np.count_nonzero(is_fit := is_clear & is_sure) < LEAST_EVENTS - 1:
        return every[:0]
    is_policed = is_like & np.isfinite(
        evidence.policers.limits[LOOPBACKS, rows["path"]["node"][every, rows["seen_at"]]]
    )
    is_policed |= is_like & _shows_a_policer(weighing)
    if (is_fit & is_policed).any():
        is_fit |= is_clear & ~is_like & ~may_be_hosts(weighing) & (rows["at"] >= rows["at"][is_fit][0])
    doubts += (1 - SURE) * (2 * is_policed + ~is_sure)
    listed = max(
        LEAST_EVENTS - 1, int(np.count_nonzero(np.cumsum(np.sort(doubts[is_fit])[:MOST_LISTED]) < STRAY_SHAPE / 2))
    )
    by_known = rows["explained"] / (rows["explained"] + weighing.fault["rate"])
    is_early = rows["at"] < _likely_onset(rows["at"][is_fit])
    doubts += (1 - SURE) * (is_early / 2 + by_known + _way_left(evidence.site.fabric.egress, rows))
    doubts += (1 - SURE) / 2 * _lacks_witness(weighing) * (weighing.fault["pattern"] == RANDOM)  # whole runs have none
    doubts += 2 * (1 - SURE) * _by_far_end(evidence, weighing)
    best = every[is_fit][np.argsort(doubts[is_fit], kind="stable")]
    best = _spread_in_time(best, rows["sent_by"][best] // MOMENT_S, doubts[best])
    return np.sort(best[:listed])


def _shows_a_policer(weighing: Weighing) -> bool:
    """Whether runs of loopbacks are cut short beside outages, as by an unknown policer. Outages seldom do that."""
    fault, losses = weighing.fault, weighing.rows["loss"]
    is_like = (fault["pattern"], fault["mode"]) == (OUTAGE, SHOWN) and fault["rate"] < GROSS_LOSS
    return bool(is_like and ((losses["nic"] < 0) & (losses["flags"] & TAIL > 0)).any())


def _lacks_witness(weighing: Weighing) -> np.ndarray:
    """For each loss: whether no later probe of its run left a copy at the first mirror beyond the fault. That mirror
    may then have been out for a moment, and the probe lost further on."""
    losses, every = weighing.rows["loss"], np.arange(len(weighing.rows))
    is_measured = losses["due"] > 0
    beyond = np.minimum(2 * weighing.hops, is_measured.shape[1] - 1)  # the next hop's ingress
    return np.asarray((is_measured.cumsum(axis=1)[every, beyond] == 0) & (losses["flags"] & CORRUPTED == 0))


def _by_far_end(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """How likely each loss is to be the far end's own. A probe that vanished on a link may be either end's. For each
    loss: of all that have lately vanished beside the far end, the share that were on its other links. That speaks for a
    fault of its own, which is yet to be proved. One that has been proved may be wider than its proof, so it counts by
    its rate, wherever it is."""
    node, ends = weighing.fault["node"], ends_of(weighing.rows)
    far_ends = np.where(ends[:, 0] == node, ends[:, 1], ends[:, 0])
    their_places = evidence.places.first[[*{*far_ends.tolist()} - {NONE}]]
    lately = evidence.log.having(their_places, weighing.rows["at"].max() - ACTIVE_S)
    others = ends_of(lately)[(lately["loss"]["flags"] & UNMARKED == 0) & (lately["explained"] < BACKGROUND)]
    others = others[(others != NONE).all(axis=1)]
    beside, elsewhere = (
        np.bincount(some.ravel(), minlength=evidence.site.nodes)
        for some in (others, others[(others != node).all(axis=1)])
    )
    proved = evidence.known.faults["rate"]
    shares = np.maximum(elsewhere / (beside + 1), proved / (proved + weighing.fault["rate"]))
    return np.asarray(shares[far_ends] * (ends != NONE).all(axis=1))


@kernel
def ends_of(rows):
    """The hop of each one's last copy and the next; NONE for one that can hardly have lost it."""
    ends = np.empty((len(rows), 2), np.int64)
    for number, row in enumerate(rows):
        for step in range(2):
            hop = row["path"][row["seen_at"] + step]
            ends[number, step] = hop["node"] if weight_of(hop) > 0.5 else NONE
    return ends


def _spread_in_time(best: np.ndarray, moments: np.ndarray, doubts: np.ndarray) -> np.ndarray:
    """The same rows, with all but the first of each moment put after others that are about as sure. Probes
    may come in bursts, and what misplaces one, such as an analyzer's failure, may misplace them all."""
    is_repeat = np.ones(len(best), bool)
    is_repeat[np.unique(moments, return_index=True)[1]] = False
    return best[np.argsort(doubts + STRAY_SHAPE * is_repeat, kind="stable")]


def _way_left(egress: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """The share of each damaged probe's way on which it may have been lost too, by another switch. The way to a host
    ends with the last copy that its ToR makes."""
    losses = rows["loss"]
    is_seen_leaving = egress[losses["path"][np.arange(len(losses)), losses["outward_hops"] - 1]] != EGRESS_NONE
    end = np.where(losses["nic"] < 0, 2 * losses["hops"], 2 * losses["outward_hops"] - 2 + is_seen_leaving)
    is_damaged = (losses["flags"] & CORRUPTED > 0) & (end > 0)  # a bare rail's first copy may be its last
    return np.asarray(is_damaged * (1 - losses["first_lost_after"] / end.clip(1)).clip(0))


def _likely_onset(times: np.ndarray) -> float:
    """The end of the last lull among the first half of its losses, in which it should have had several more."""
    later = np.arange(1, len(times) // 2 + 1)
    is_lull = np.diff(times)[later - 1] * (len(times) - later) > WIDE_MARGIN / 2 * (times[-1] - times[later])
    return float(times[later[is_lull]].max(initial=times[0]))
