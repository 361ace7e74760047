"""By how much a proved fault's count of losses falls short, and so what an alert may say of its rate.

A proof rests on the losses that can only be the fault's, but they are set against all the probes. The others are
mostly the fault's too. journal/rates-and-all-clears.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.records import Loss
from hopsight.cluster.messages import HELD, SCATTERED, SLOW_HOST, TAIL
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.flows import MOMENT_S
from hopsight.localizer.evidence.known import is_hit
from hopsight.localizer.evidence.losses import EATEN, HOST, LossLog, take
from hopsight.localizer.evidence.places import ALL, PROBES
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import OUTAGE, RANDOM
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import GROSS_LOSS, KNOWN_MARGIN, LEAST_EVENTS, RECENT_S, WIDE_MARGIN

MOST_AT_ENDS = 2  # derived: in runs of two, as many losses are of a run's last probe as of any other
# Chosen: losses that no copy placed raise the estimate by this factor, if they are that many. They may be a
# neighbour's, and an estimate must be right to within a factor of 4 either way.
FOR_UNPLACED = 2.5
ONSET_ODDS = 2.5  # chosen: from these odds that a fault began during its count, the interval allows for that


class Undercount(NamedTuple):
    """The first two are factors of the rate that was weighed."""

    likely: float = 1.0
    most: float = 1.0
    samples: float = np.inf  # the count is as precise as one of so many single losses
    is_in_outages: bool = False  # then chance may as well have put it too high

    def loss_of(self, fault: np.void) -> Loss:
        """The interval runs from what surely was the fault's, less chance, to all that may have been, plus chance."""
        rate, samples = min(self.likely * fault["rate"], 1), min(self.samples, fault["events"])
        loss = Loss.measured(fault["events"], fault["events"] / rate)
        loss.high = max(loss.high, Loss.measured(samples, samples / (self.most * fault["rate"])).high)
        if self.is_in_outages:
            loss.low = Loss.measured(samples, samples / rate).low
        probed = max(fault["probed"], fault["events"])
        loss.lost, loss.of = round(rate * probed), round(probed)
        return loss


def undercount_of(evidence: Evidence, weighing: Weighing, worst: np.void) -> Undercount:
    """Of `worst`, which is the fault as it is to be told. The ends of runs raise only a large fleet's estimate: there
    most marked loopbacks go in runs of two. A late onset is too unsure to raise more than the interval."""
    fault, lost = weighing.fault, weighing.rows["loss"]["probes"] * weighing.shares
    if fault["pattern"] == OUTAGE and worst["rate"] < GROSS_LOSS:
        return Undercount(samples=_count_outages(weighing), is_in_outages=True)
    if fault["pattern"] != RANDOM:
        return Undercount()
    (logged, _, logged_unplaced), (unweighed, at_ends, unplaced) = (
        _count_possible(evidence, fault, log) for log in (evidence.log, evidence.unweighed)
    )
    every = np.array([fault])[0]
    every["mode"] = EATEN  # which counts the probes that its mirror did not copy too
    probed = max(probed_by(evidence.places, every), lost.sum())  # losses may be told before their probes are counted
    with_ends = min(1 + at_ends / lost.sum(), MOST_AT_ENDS)
    since_onset, odds = _since_onset(evidence, weighing, lost)
    since_onset = max(since_onset * min(fault["rate"] / worst["rate"], 1), 1)  # `worst` may allow for it already
    likely = with_ends
    if lost.sum() + logged_unplaced + unplaced > FOR_UNPLACED * max(fault["rate"], worst["rate"]) * probed:
        likely = max(likely, FOR_UNPLACED)
    most = max((logged + unweighed) / probed / fault["rate"], with_ends * (since_onset if odds > ONSET_ODDS else 1))
    return Undercount(float(likely), float(max(most, likely)), float(lost.sum() ** 2 / (lost @ lost)))


def _count_outages(weighing: Weighing) -> float:
    """One outage takes all the runs that meet it, so its rate is only as sure as the number of outages makes it. The
    losses of one moment count as one, and for less where a few moments had most of them."""
    moments = np.unique(weighing.rows["sent_by"] // MOMENT_S, return_inverse=True)[1]
    lost = np.bincount(moments, weighing.rows["loss"]["runs"] * weighing.shares)
    return float(lost.sum() ** 2 / (lost @ lost))


def is_placed_at(fault: np.void, rows: np.ndarray) -> np.ndarray:
    """For each row: whether its copies end just where the fault would end them."""
    hops = np.minimum(rows["seen_at"] + (fault["mode"] == EATEN), rows["hops"] - 1)
    return np.asarray(rows["path"]["node"][np.arange(len(rows)), hops] == fault["node"])


def count_placed(fault: np.void, rows: np.ndarray) -> float:
    """Of rows that the fault could have lost: the probes whose copies end just there, and that no host or other known
    fault accounts for."""
    is_own = is_placed_at(fault, rows) & (rows["path"]["weights"][..., HOST] < 0.5).all(axis=1)
    return float(rows["loss"]["probes"] @ (is_own & (rows["explained"] <= KNOWN_MARGIN * fault["rate"])))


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


def _since_onset(evidence: Evidence, weighing: Weighing, lost: np.ndarray) -> tuple[float, float]:
    """A count may begin before its fault does. For the likeliest onset: how many times higher the rate has been since
    then, and the odds for that against a steady rate."""
    fault, node = weighing.fault, int(weighing.fault["node"])
    cells = [is_hit.py_func(fault, cell) for cell in range(evidence.places.total.shape[1])]
    times, probed = evidence.history.probes_so_far(node, cells)
    probed_later = 1 - probed / evidence.places.own(node)[ALL, cells, PROBES].sum().clip(1)
    told_at, sent_by = weighing.rows["at"], weighing.rows["sent_by"]
    counted_at = np.where(
        told_at - sent_by < RECENT_S, told_at, sent_by
    )  # a late loss comes without its round's probes
    lost_later = ((counted_at > times[:, None]) @ lost / lost.sum()).clip(max=1 - 1e-9)
    if not (is_higher := (lost_later > probed_later) & (probed_later > 0)).any():
        return 1.0, 0.0
    found, expected = lost_later[is_higher], probed_later[is_higher]
    odds = fault["events"] * (found * np.log(found / expected) + (1 - found) * np.log((1 - found) / (1 - expected)))
    return float((found / expected)[odds.argmax()]), float(odds.max())
