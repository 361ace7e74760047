"""Lets a rack's unmarked probes help to show that its ToR's proved loss is due a page.

A policed mirror, or a small rack, leaves a ToR about five marked losses a second of probes to hosts, and a large fleet
is short of marked probes.
 A page needs about twice as many
as a proof, and by chance some take over 10 s. The baseline and its boosts lose several times as many, though no copy
shows where. If nearly all of the marked losses of that rack's probes were at one way through the ToR, so were those.
"""

import math
from dataclasses import replace

import numpy as np

from hopsight.cluster.messages import SLOW_HOST
from hopsight.localizer.bounds.healthy import LossBounds
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.losses import hops_at
from hopsight.localizer.inference.odds import odds_of_critical
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.tuning import CLEAR_ODDS, LARGE_SHARE
from hopsight.topology.graph import NONE

# Derived. Marked runs may miss a full queue that takes the unmarked probes. Under one rack in 400 has one that loses so
# much and spoils no run, so the marked losses must supply the rest of the odds.
MOST_ODDS = 6.0
# Chosen. A large fleet's boosts come before the trial, or long before among many faults. So it counts from either time.
BEFORE_S = 1.0, 3.0


def with_rack_loss(evidence: Evidence, bounds: LossBounds, trial: Trial, weighing: Weighing, proof: Proof) -> Proof:
    fault, tor, site = proof.fault, trial.node, evidence.site
    is_large = site.batching > 1
    is_scarce = is_large or np.isfinite(evidence.policers.copy_limits_of(tor))
    if not is_scarce or proof.is_critical or fault["pattern"] != RANDOM or fault["port"] != NONE:
        return proof
    marked = evidence.log.since(trial.first_row)
    is_to_rack = (marked["loss"]["nic"] >= 0) & (hops_at(marked, marked["loss"]["outward_hops"])["node"] == tor)
    at_rack = marked["loss"]["probes"] @ (is_to_rack & (marked["loss"]["flags"] < SLOW_HOST))
    lost_here, is_routed = weighing.rows["loss"]["probes"] * weighing.shares, weighing.rows["loss"]["nic"] >= 0
    own = np.bincount(weighing.own_hops["way"], lost_here * is_routed).max()
    if not at_rack or own < LARGE_SHARE * at_rack or own < lost_here @ ~is_routed:
        return proof
    is_hit = (np.arange(site.classes) == fault["traffic"]) | (fault["traffic"] == ANY)
    starts = [trial.began_at - before_s for before_s in (BEFORE_S if is_large else (0.0,))]
    odds = max(_odds_since(evidence, bounds, tor, is_hit, start) for start in starts) - math.log(len(starts))
    return replace(proof, critical_odds=proof.critical_odds + min(max(odds - CLEAR_ODDS, 0.0), MOST_ODDS))


def _odds_since(evidence: Evidence, bounds: LossBounds, tor: int, is_hit: np.ndarray, start: float) -> float:
    """The odds of the critical loss, by the rack's large unmarked probes of those classes."""
    since, probes = bounds.sent_to_rack(tor, start)
    losses = evidence.flows.lost_through(tor, since)["loss"]
    lost = float(losses["probes"] @ ((losses["nic"] >= 0) & (losses["large"] > 0) & is_hit[losses["traffic"]]))
    return odds_of_critical(evidence.site.alerting.critical, lost / max(probes @ is_hit, lost), lost) if lost else 0.0
