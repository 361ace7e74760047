"""The further test before `healthy`, for the two ends of a link within one level. It is to the same odds as a switch's.

Loopbacks that are lost anywhere on their way count against the link. Only marked ones can show where, and page.
"""

import numpy as np

from hopsight.base.records import Reason
from hopsight.localizer.bounds.loss_limit import LossLimit
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.plan.rates import COUNT_AGE_S
from hopsight.topology.routes import SIDE_PASSES


class SideLinkTest:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._limit = evidence, LossLimit(evidence.site.promise.miss_chance)

    def _verdicts(self, now: float) -> tuple[np.ndarray, np.ndarray]:
        """For each link: whether it passes in every class, and whether it would have if nothing had been lost."""
        returned, lost = self._evidence.side_links.lately(now)
        each = SIDE_PASSES * self._evidence.site.promise.loss
        passes = self._limit.is_met(each * returned, lost)
        has_enough, has_class = each * (returned + lost) >= self._limit.clean, self._evidence.side_links.has_class
        return np.asarray(passes.all(axis=1, where=has_class) & has_class.any(axis=1)), has_enough.all(
            axis=1, where=has_class
        )

    def lay_over(self, reasons: np.ndarray, now: float) -> None:
        """Takes `watched` back from both ends of each link that does not pass, whatever kept it from passing. No
        test is due of a link that is shut or leads to a dead switch, nor of one whose own fault has an alert."""
        evidence, side = self._evidence, self._evidence.side_links
        if not len(side.ports):
            return
        passes, has_enough = self._verdicts(now)
        states = evidence.links.table["state"][[side.ports, evidence.site.graph.far_port[side.ports]]]
        is_due = (states != State.shut).all(axis=0) & ~evidence.is_dead(now)[side.ends].any(axis=0)
        is_due &= ~(side.have_faults(evidence.known) & (reasons[side.ends] == Reason.alert_open).any(axis=0))
        is_failed = ~passes & is_due & (reasons[side.ends] == Reason.watched)
        reasons[side.ends[is_failed & ~has_enough]] = Reason.too_few_probes
        reasons[side.ends[is_failed & has_enough]] = Reason.loss_not_located

    def shown_sound_at(self, now: float) -> np.ndarray:
        """For each link that passes: a time after which a loopback was sent that crossed it both ways."""
        return np.where(self._verdicts(now)[0], self._evidence.side_links.passed_at - COUNT_AGE_S, -np.inf)
