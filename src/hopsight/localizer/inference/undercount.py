"""By how much a proved fault's count of losses falls short, and so what an alert may say of its rate.

A proof rests on the losses that can only be the fault's, but they are set against all the probes. The others are
mostly the fault's too. journal/rates-and-all-clears.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.records import Loss
from hopsight.cluster.messages import HELD, SCATTERED, SLOW_HOST, TAIL
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import is_hit
from hopsight.localizer.evidence.losses import EATEN, HOST, LossLog, take
from hopsight.localizer.evidence.places import ALL, PROBES
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import LARGE_FLEET, LEAST_EVENTS, WIDE_MARGIN

MOST_AT_ENDS = 2  # derived: in runs of two, as many losses are of a run's last probe as of any other
# Chosen: losses that no copy placed raise the estimate by this factor, if they are that many. They may be a
# neighbour's, and an estimate must be right to within a factor of 4 either way.
FOR_UNPLACED = 2.5


class Undercount(NamedTuple):
    """The first two are factors of the rate that was weighed."""

    likely: float = 1.0
    most: float = 1.0
    samples: float = np.inf  # the count is as precise as one of so many single losses

    def loss_of(self, fault: np.void) -> Loss:
        """The interval runs from what surely was the fault's, less chance, to all that may have been, plus chance."""
        rate, samples = min(self.likely * fault["rate"], 1), min(self.samples, fault["events"])
        loss = Loss.measured(fault["events"], fault["events"] / rate)
        loss.high = max(loss.high, Loss.measured(samples, samples / (self.most * fault["rate"])).high)
        loss.lost, loss.of = round(rate * fault["probed"]), round(fault["probed"])
        return loss


def undercount_of(evidence: Evidence, weighing: Weighing, worst: np.void) -> Undercount:
    """Of `worst`, which is the fault as it is to be told. The ends of runs raise only a large fleet's estimate: there
    most marked loopbacks go in runs of two."""
    fault, lost = weighing.fault, weighing.rows["loss"]["probes"] * weighing.shares
    if fault["pattern"] != RANDOM:
        return Undercount()
    (logged, _, logged_unplaced), (unweighed, at_ends, unplaced) = (
        _count_possible(evidence, fault, log) for log in (evidence.log, evidence.unweighed)
    )
    every = np.array([fault])[0]
    every["mode"] = EATEN  # which counts the probes that its mirror did not copy too
    probed = probed_by(evidence.places, every)
    with_ends = min(1 + at_ends / lost.sum(), MOST_AT_ENDS)
    likely = with_ends if evidence.site.scope.fleet_nodes > LARGE_FLEET else 1.0
    if lost.sum() + logged_unplaced + unplaced > FOR_UNPLACED * max(fault["rate"], worst["rate"]) * probed:
        likely = FOR_UNPLACED
    most = max((logged + unweighed) / probed / fault["rate"], with_ends)
    most = max(most, with_ends * _since_first_loss(evidence, weighing, lost) * min(fault["rate"] / worst["rate"], 1))
    return Undercount(float(likely), float(max(most, likely)), float(lost.sum() ** 2 / (lost @ lost)))


def is_placed_at(fault: np.void, rows: np.ndarray) -> np.ndarray:
    """For each row: whether its copies end just where the fault would end them."""
    hops = np.minimum(rows["seen_at"] + (fault["mode"] == EATEN), rows["hops"] - 1)
    return np.asarray(rows["path"]["node"][np.arange(len(rows)), hops] == fault["node"])


def _count_possible(evidence: Evidence, fault: np.void, log: LossLog) -> tuple[float, float, float]:
    """The probes of its present count that it could have lost, and that no host, queue or louder fault accounts for.

    Of those, also the last probes of runs whose copies end just at the fault: no later probe vouched for the mirrors
    beyond. And the loopbacks from amid their runs whose copies end sooner, as while an analyzer is away.
    """
    rows = log.since(0)
    rows = rows[np.searchsorted(rows["at"], evidence.history.counted_since[fault["node"]], "right") :]
    rows = take(rows, could_lose(evidence.places, fault, rows))
    losses, path = rows["loss"], rows["path"]
    is_like = losses["together"] <= LEAST_EVENTS / 2 + WIDE_MARGIN * fault["rate"] * losses["arrived"]
    is_like &= (losses["flags"] & (HELD | SLOW_HOST) == 0) & (rows["explained"] <= WIDE_MARGIN * fault["rate"])
    lost = losses["probes"] * (is_like & (path["weights"][..., HOST] < 0.5).all(axis=1))
    is_placed = is_placed_at(fault, rows)
    is_at_end = is_placed & (losses["flags"] & TAIL > 0) & (losses["together"] == 1)
    is_unplaced = ~is_placed & (losses["flags"] & SCATTERED > 0) & (losses["nic"] < 0)
    return float(lost.sum()), float(lost @ is_at_end), float(lost @ is_unplaced)


def _since_first_loss(evidence: Evidence, weighing: Weighing, lost: np.ndarray) -> float:
    """How many times higher the rate is without the probes before its first loss, which it may not yet have met."""
    fault, times, node = weighing.fault, weighing.rows["at"], int(weighing.fault["node"])
    cells = [is_hit.py_func(fault, cell) for cell in range(evidence.places.total.shape[1])]
    began, later = evidence.history.between(node, times[weighing.shares > 0.5].min(), np.inf)
    share_lost = lost[times > began].sum() / lost.sum()
    share_probed = later[:, cells, PROBES].sum() / evidence.places.own(node)[ALL, cells, PROBES].sum().clip(1)
    return float(share_lost / share_probed) if share_lost > 1 / 2 and share_probed else 1.0
