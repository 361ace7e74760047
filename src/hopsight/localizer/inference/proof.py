"""The one check before an alert: a weighed fault is proved if none of the doubts in `doubts.py` holds.

It is `critical` only if the loss is also shown to be more than what never pages.
"""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import SHOWN, take
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.doubts import Case, first_doubt
from hopsight.localizer.inference.link_faults import widened
from hopsight.localizer.inference.look_alikes import had_a_mirror, spares_no_flow
from hopsight.localizer.inference.odds import are_too_many_for_quiet, odds_of_critical
from hopsight.localizer.inference.onward import loss_in_view
from hopsight.localizer.inference.shapes import Shape, shape_of
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import CRITICAL_ODDS, LEAST_EVENTS


@dataclass(frozen=True)
class Proof:
    fault: np.void
    rows: np.ndarray  # the losses that are surest to be its own
    hops: np.ndarray  # at which each was lost
    critical_odds: float
    is_covered: bool  # if not, the loss is there but no alert may name the switch
    at: float
    lost_at: float  # of the latest of its losses
    sent_by: float  # several of them were sent about then, or later
    shape: Shape
    has_damage: bool  # it has changed some probes, even if those are not among `rows`
    takes_all_flows: bool  # in the moments in which it takes any, which a black hole does not
    has_many: bool  # see `are_too_many_for_quiet`

    @property
    def is_critical(self) -> bool:
        return self.critical_odds > CRITICAL_ODDS or self.has_many

    @property
    def delivers_damage(self) -> bool:
        """Whether a probe that it changed got all the way. Frames with bit errors never do."""
        losses = self.rows["loss"]
        end = np.where(losses["nic"] < 0, 2 * losses["hops"], 2 * losses["outward_hops"] - 2)
        return bool(((losses["flags"] & CORRUPTED > 0) & (losses["first_lost_after"] >= end)).any())


def check(evidence: Evidence, weighing: Weighing, now: float) -> Proof | Wait:
    if wait := first_doubt(case := Case(evidence, weighing, now)):
        return wait
    site, fault, rows, best = evidence.site, weighing.fault, weighing.rows, case.listed
    rate, events = max((case.rate, case.events), loss_in_view(evidence, weighing))
    if np.isfinite(evidence.policers.limits[COPIES]).any():  # then many runs lack their last copies
        rate *= weighing.unseen
    critical_odds = -math.inf if case.is_congestion else odds_of_critical(site.alerting.critical, rate, events)
    critical_odds += max(weighing.sighting.critical_odds, 0.0) if weighing.sighting else 0.0
    is_covered = had_a_mirror(evidence, int(fault["node"]), fault["mode"] == SHOWN, now)
    return Proof(
        widened(evidence, weighing, now),
        take(rows, best),
        weighing.hops[best],
        critical_odds,
        is_covered,
        now,
        float(case.times[-1]),
        float(np.sort(rows["sent_by"][weighing.shares > 0.5])[1 - LEAST_EVENTS]),
        shape_of(weighing),
        bool(weighing.shares @ (rows["loss"]["flags"] & CORRUPTED > 0) > 0.5),
        spares_no_flow(weighing),
        not case.is_congestion and are_too_many_for_quiet(site.alerting.critical, rate, events),
    )
