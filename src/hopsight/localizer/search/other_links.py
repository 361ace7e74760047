"""A switch's other bad links. A trial weighs one fault at a time; those that it proved before are only counted."""

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import numpy as np

from hopsight.cluster.messages import SLOW_HOST, UNMARKED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.members import over_all_members
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.tuning import BACKGROUND, CLEAR_ODDS, QUIET_S
from hopsight.topology.graph import NONE

if TYPE_CHECKING:
    from hopsight.localizer.search.trial import Aim

OVER_ODDS = 3 * CLEAR_ODDS  # as for an alert: see `Trial.is_over`
COUNTED_LOSSES = 12  # derived: so many give a rate that is out by CHANGE less than once in 1,000
CHANGE = 4  # given: the factor to which an alert's rate is right


def is_out_of_use(evidence: Evidence, fault: np.void, now: float) -> bool:
    """Whether it is on a link that is shut, or on the port of a host that is off."""
    node, port = int(fault["node"]), int(fault["port"])
    return port != NONE and (evidence.is_drained(node, port, now) or evidence.has_silent_host(port, now))


@dataclass
class OtherLink:
    fault: np.void
    aim: "Aim"
    row: int  # the first of the log that it has not counted
    since: float
    counted_at: float = -math.inf
    probed: float = math.inf  # its place, in the trial's present count
    clean_s: float = 0.0  # as in Trial
    clean: float = 0.0
    has_changed: bool = False  # it loses far more, or far less, than was proved, so it must be weighed again
    unused_at: float = -math.inf  # when it was last out of use, or may have been
    tally: np.ndarray = field(default_factory=lambda: np.zeros(2))  # lost and probed, towards COUNTED_LOSSES

    @property
    def is_over(self) -> bool:
        return self.clean_s > QUIET_S and self.clean >= OVER_ODDS

    def count(self, evidence: Evidence, sought: float, now: float) -> None:
        """Adds the probes since the last call to a cumulative-sum test of the `sought` loss against background."""
        self.unused_at = now if is_out_of_use(evidence, self.fault, now) else self.unused_at
        rows, self.row = evidence.log.since(self.row), evidence.log.end
        is_own = could_lose(evidence.places, self.fault, rows) & (rows["loss"]["flags"] & (SLOW_HOST | UNMARKED) == 0)
        lost = float(rows["loss"]["probes" if self.fault["pattern"] == RANDOM else "runs"] @ is_own)
        total = probed_by(evidence.places, over_all_members(evidence.places, self.fault))
        probed, self.probed = max(total - self.probed, 0.0) * self._share_told(evidence, now), total
        odds = probed * (sought - BACKGROUND) - lost * math.log(sought / BACKGROUND)
        self.clean = min(max(self.clean + odds, 0.0), OVER_ODDS + CLEAR_ODDS)
        if probed:
            self.clean_s, self.counted_at = self.clean_s + min(now - max(self.counted_at, self.since), 1.0), now
        if lost and self.clean < CLEAR_ODDS:
            self.clean_s = 0.0
        self.tally += lost, probed
        if self.tally[0] >= COUNTED_LOSSES:
            ratio = self.tally[0] / max(self.tally) / self.fault["rate"]
            self.has_changed, self.tally = not 1 / CHANGE < ratio < CHANGE, np.zeros(2)

    def _share_told(self, evidence: Evidence, now: float) -> float:
        """Of the probes that cross it just now, those whose loss would be told."""
        if evidence.has_no_copies(now) or not evidence.mirrors.is_heard(now, int(self.fault["node"])):
            return 0.0
        if is_out_of_use(evidence, self.fault, now) or evidence.only_looks_shut(self.fault):
            return 0.0
        return evidence.share_answering(self.fault, now) if evidence.needs_replies(self.fault) else 1.0
