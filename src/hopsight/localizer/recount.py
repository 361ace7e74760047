"""An alert's rate, measured again: by later proofs, or for a new alert between its fault's latest losses."""

from dataclasses import dataclass, field

import numpy as np

from hopsight.base.records import Loss
from hopsight.cluster.messages import SORTS
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.tuning import ALERT_ODDS, BACKGROUND, CLEAR_ODDS, LEAST_EVENTS

LEAST_LOSSES = 1.5 * LEAST_EVENTS  # derived: so many seem four times too frequent once in 200


def allowing_for(told: Loss, lower: Loss) -> Loss:
    """A new count is told only because it came out lower, perhaps by chance. So its interval reaches as high as that of
    both counts together."""
    both = Loss.measured(told.lost + lower.lost, max(told.of + lower.of, 1))
    return lower.model_copy(update={"high": max(lower.high, both.high)})


@dataclass
class Recount:
    fault: np.void  # as the alert has it
    lost_at: float  # its latest loss
    proved_at: float = 0.0
    by_sort: np.ndarray = field(default_factory=lambda: np.zeros((2, SORTS)))  # as in that proof's `Extent`
    is_borne_out: bool = False  # a proof from a later count has found about that rate, so it was no freak of chance
    began_at: float = 0.0  # the trial's count
    counted: tuple[float, float] = (0.0, 0.0)  # its losses and probes, as of the latest loss
    steps: list[tuple[float, float]] = field(default_factory=list)  # the same, from each loss to the next

    def is_as_before(self, proof: Proof) -> bool:
        """Whether a lower rate at the same place comes only from another mix of probes. A fault may take far more of
        large ones, or of routed ones on a bundle. So each sort is compared with itself."""
        (lost, probed), (lost_now, probed_now) = self.by_sort, proof.extent.by_sort
        expected = (lost / probed.clip(1)).clip(max=1) @ probed_now
        return bool(proof.fault["port"] == self.fault["port"] and lost_now[lost > 0].sum() > expected / 2 > 0)

    def add(self, began_at: float, lost_at: float, lost: float, probed: float) -> None:
        if began_at != self.began_at:
            self.began_at, self.counted = began_at, (0.0, 0.0)
        if lost_at > self.lost_at and lost > self.counted[0] + 0.5:  # old ones may count for more when weighed again
            self.steps.append((lost - self.counted[0], max(probed - self.counted[1], 1.0)))
            self.counted, self.lost_at = (lost, probed), lost_at

    def if_below(self, rate: float, is_warning: bool = False) -> Loss | None:
        """It must be so even without the longest step, in which the fault may have paused or ended; and the losses must
        be beyond background, or they may all be from after its end. No loss is used twice. A warning's loss may be
        only five times background, and so few losses cannot prove that again; they need only lean that way."""
        self._drop_steps_before_fall(rate)
        latest = np.reshape(self.steps[::-1], (-1, 2))
        count = max(int(np.searchsorted(latest[:, 0].cumsum(), LEAST_LOSSES - 0.5)) + 1, LEAST_EVENTS)
        if count > len(latest):
            return None
        lost, probed = latest[:count].sum(axis=0).tolist()
        lost_then, probed_then = latest[latest[:count, 1].argmax()].tolist()
        is_below = lost < rate * probed and lost - lost_then < rate * (probed - probed_then)
        is_going_on = odds_against(lost / probed, BACKGROUND, lost) > (CLEAR_ODDS if is_warning else ALERT_ODDS)
        if not (is_below and is_going_on):
            return None
        self.steps.clear()
        return Loss.measured(lost, probed)

    def _drop_steps_before_fall(self, rate: float) -> None:
        """A cumulative-sum test finds where the loss fell from the alert's rate to that one. A mean across that point
        would be true of neither side, as when the fault has ended and a few strays follow."""
        told, (lost, probed) = max(float(self.fault["rate"]), rate), np.reshape(self.steps, (-1, 2)).T
        odds = np.cumsum([0.0, *(lost * np.log(told / rate) - probed * (told - rate))])
        del self.steps[: odds.argmax()]
