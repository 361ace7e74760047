"""A fault's rate, read from its table: the share that it takes now, of the probes that it takes most of."""

from itertools import product
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Arm, Loss
from hopsight.cluster.messages import SORTS
from hopsight.localizer.evidence.known import is_hit
from hopsight.localizer.evidence.places import BY_CHIP, BY_SIDE, BY_WAY, SIDE, WAY, side_at
from hopsight.localizer.inference.experiment.table import (
    CLASS,
    EVENTS,
    HERE,
    LOOPED,
    LOST,
    MOMENT,
    PLACE,
    PROBES,
    SIZE,
    UNSURE,
    Table,
)
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.tuning import (
    BACKGROUND,
    CLEAR_ODDS,
    LARGE_SHARE,
    LEAST_EVENTS,
    RECENT_S,
    RIVAL_ODDS,
    SMALL_SHARE,
    SURE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import NONE, WAYS


class Rate(NamedTuple):
    loss: Loss
    arms: list[Arm]  # the same probes, and the others at its place, by class, size and whether they were loopbacks
    samples: float  # it is as precise as a count of so many single losses
    since: float  # it has been steady since then
    lost_at: np.ndarray  # when the probes of each of its losses since then were sent
    steady: np.ndarray  # for each moment since then: when it began, and how many of those probes were lost and sent
    former: np.ndarray  # the same for its rate before that; empty if there was none

    def share_before(self, moment: float) -> float:
        """What the fault was already losing by then; 0 if its last two rates both began later."""
        if self.since < moment:
            lost, probed = self.steady[1:, self.steady[0] < moment].sum(axis=1)
        else:
            lost, probed = self.former[1:].sum(axis=1) * (self.former[0] < moment).any()
        return float(lost / max(probed, lost, 1))


def rate_of(table: Table, first_place: int, classes: list[str]) -> Rate | None:
    """The fault's rate, or None if the table is too thin or cannot be trusted. `first_place` is its switch's."""
    counts, losses = table.counts[:, :, HERE], table.losses[table.losses["cell"][:, PLACE] == HERE]
    is_taken = _supposed(table, first_place)
    on_its_ways = is_taken.any(axis=(1, 2, 3), keepdims=True)
    routed = on_its_ways & (np.arange(2) == 0)[:, None]
    if losses["is_cut"].any() and (counts[EVENTS] * routed).sum() >= LEAST_EVENTS:
        is_taken = np.broadcast_to(routed, is_taken.shape)  # a policer may have taken some of the loopbacks
    elif (counts[EVENTS] * is_taken * ~routed).sum() >= 2 * LEAST_EVENTS and _went_unseen(losses):
        is_taken = is_taken & ~routed
    elif (counts[UNSURE] * is_taken * routed).sum() >= 2 and not (counts[EVENTS] * is_taken * routed).any():
        is_taken = is_taken & ~routed  # their hosts may have lost all that they lost, so none of it was counted
    if (counts[EVENTS] * is_taken).sum() < LEAST_EVENTS - 1.5:
        return None
    lost, probed = counts[[LOST, PROBES]] * is_taken
    # The rows of heavy random loss are a sample, but their sum is not.
    weight = max(_samples(losses, is_taken) / lost.sum(), SMALL_SHARE * (table.fault["pattern"] == RANDOM))
    moments = _steady_moments(lost, probed, weight)
    earlier = lost[: moments.start], probed[: moments.start]
    before = _steady_moments(*earlier, weight) if earlier[0].any() else slice(0, 0)
    losses = losses[(moments.start <= losses["cell"][:, MOMENT]) & (losses["cell"][:, MOMENT] < moments.stop)]
    lost, probed = counts[[LOST, PROBES], moments].sum(axis=1)
    probed = np.maximum(probed, lost)  # a run that no copy showed is not counted as having come
    is_taken = _without_milder(table.fault, lost, probed, is_taken, _samples(losses, is_taken))
    if not (samples := _samples(losses, is_taken)):
        return None
    loss = Loss.measured(samples, samples * probed[is_taken].sum() / lost[is_taken].sum())
    loss.lost, loss.of = (int((each * is_taken).sum(axis=0).round().sum()) for each in (lost, probed))  # as its arms
    is_unproved = loss.estimate > WIDE_MARGIN**2 * table.fault["rate"]
    if is_unproved and loss.lost < SURE * counts[LOST].sum():
        return None  # its proof does not bear out that part of the table, which may lack probes
    is_new_outage = samples < 2 and losses["sent_by"][losses["probes"].argmax()] > table.times[-1] - RECENT_S
    if is_new_outage or len(np.unique(losses["cell"][:, MOMENT])) == 1:
        loss.high = 1.0  # it may have begun only just then
    lost, probed = ((each * is_taken.any(axis=(1, 2, 3), keepdims=True)).sum(axis=0) for each in (lost, probed))
    arms = [
        Arm(compares="rate", probes=_name(classes, *cell), lost=round(lost[cell]), of=round(probed[cell]))
        for cell in product(range(len(classes)), range(2), range(2))
        if round(probed[cell])
    ]
    steady, former = (
        np.array([table.times[spell], *counts[[LOST, PROBES], spell][:, :, is_taken].sum(axis=2)])
        for spell in (moments, before)
    )
    return Rate(loss, arms, samples, table.times[moments.start], losses["sent_by"], steady, former)


def _went_unseen(losses: np.ndarray) -> bool:
    """Whether no copy shows the next hop of most routed ones, as where packets are sprayed. Any switch beyond may have
    lost those, while a loopback's whole path is known."""
    routed = losses[losses["cell"][:, LOOPED] == 0]
    return bool(2 * routed["probes"] @ (routed["neighbour"] == NONE) > routed["probes"].sum())


def _name(classes: list[str], traffic: int, is_looped: int, is_large: int) -> str:
    size, kind = "large" if is_large else "small", "loopbacks" if is_looped else "routed probes"
    return f"among {size} {kind} in the {classes[traffic]} class"


def supposed_ways(fault: np.void, first_place: int) -> np.ndarray:
    """For each way through its switch: whether its proof supposes it to take such probes."""
    stage, offset, ways = int(fault["slot"]) & 1, int(fault["place"]) - first_place, np.arange(WAYS)
    if fault["slot"] == BY_WAY:
        return np.asarray(ways == offset - WAY)
    if BY_SIDE <= fault["slot"] < BY_CHIP:
        return np.asarray(side_at.py_func(ways, stage) == offset - SIDE - 2 * stage)
    return np.full(WAYS, True)


def _supposed(table: Table, first_place: int) -> np.ndarray:
    """The same by way, class, whether pinned and whether large."""
    fault, is_on_way = table.fault, supposed_ways(table.fault, first_place)
    cells = [is_hit.py_func(fault, cell) for cell in range(table.counts.shape[-3] * SORTS)]
    return np.asarray(is_on_way[:, None, None, None] & np.reshape(cells, (-1, 2, 2)))


def _samples(losses: np.ndarray, is_taken: np.ndarray) -> float:
    """The effective size of the sample: one outage counts as one, and a few large losses outweigh many small ones."""
    losses = losses[is_taken[tuple(losses["cell"][:, PLACE + 1 :].T)]]
    lost = np.bincount(np.unique(losses["burst"], return_inverse=True)[1], losses["probes"])
    return float(lost.sum() ** 2 / (lost @ lost)) if len(lost) else 0.0


def _odds_of_two_rates(lost: np.ndarray, probed: np.ndarray, all_lost: float, all_probed: float) -> np.ndarray:
    """The odds that a part has a rate of its own, and the rest another, against one rate for all."""
    odds = np.zeros(np.shape(lost))
    for own, of in ((lost, probed), (all_lost - lost, all_probed - probed)):
        odds += own * np.log(np.maximum(own, 1e-9) / all_lost / np.maximum(of / all_probed, 1e-9))
    return odds


def _steady_moments(lost: np.ndarray, probed: np.ndarray, weight: float) -> slice:
    """The latest in which it lost probes at one rate, found by splitting wherever that has plainly halved or doubled.
    Each kind of probe is compared with itself, so a change in the mix is no change. A lost probe has that `weight`."""
    lost, probed = (each.reshape(len(each), -1) for each in (lost, np.maximum(probed, lost)))
    moments = slice(0, len(lost))
    while moments.stop - moments.start > 1:
        rates = lost[moments].sum(axis=0) / probed[moments].sum(axis=0).clip(1e-9)
        so_far, expected = lost[moments].sum(axis=1).cumsum(), (probed[moments] @ rates).cumsum()
        odds = weight * _odds_of_two_rates(so_far[:-1], expected[:-1], so_far[-1], expected[-1])
        # Every fault begins and ends, so that takes less to believe than any other change.
        odds -= np.where((so_far[:-1] == 0) | (so_far[:-1] == so_far[-1]), CLEAR_ODDS, RIVAL_ODDS)
        before, after = so_far[:-1] * (expected[-1] - expected[:-1]), (so_far[-1] - so_far[:-1]) * expected[:-1]
        odds -= (after > before) * np.log((weight * so_far[:-1]).clip(1))  # a run of bad luck can begin at any loss
        odds[np.maximum(before, after) < 2 * np.minimum(before, after)] = -np.inf
        if odds[best := int(odds.argmax())] < 0:
            break
        later = slice(moments.start + best + 1, moments.stop)
        if after[best] < before[best]:  # what follows a fall may be strays after its end
            rate, events = lost[later].sum() / max(probed[later].sum(), 1e-9), int(np.count_nonzero(lost[later]))
            goes_on = events > LEAST_EVENTS and odds_against(rate, BACKGROUND, events) > CLEAR_ODDS
        else:  # and a few losses in one moment may be late news of another
            goes_on = bool(np.count_nonzero(lost[later].any(axis=1)) > 1 or 2 * so_far[best] < so_far[-1])
        moments = later if goes_on else slice(moments.start, later.start)
    return moments


def _without_milder(
    fault: np.void, lost: np.ndarray, probed: np.ndarray, is_taken: np.ndarray, samples: float
) -> np.ndarray:
    """Leaves out each way, class, size and kind of probe that plainly loses less than the rest. A mean over those would
    follow whichever had been sent last. But a whole switch keeps each way and kind that loses about what was proved,
    since only the proof has set other causes against the rest."""
    for axis in reversed(range(is_taken.ndim * bool(samples))):
        others = tuple(set(range(is_taken.ndim)) - {axis})
        own, of = ((each * is_taken).sum(axis=others, keepdims=True) for each in (lost, probed))
        odds = samples / own.sum() * _odds_of_two_rates(own, of, own.sum(), of.sum())
        is_milder = (odds > RIVAL_ODDS / 2) & (own * of.sum() < own.sum() * of)
        if fault["port"] == NONE and axis + PLACE + 1 not in (CLASS, SIZE):
            is_milder &= 2 * own < fault["rate"] * of
        # Among so many kinds, one with few probes has a few losses now and then by chance.
        # And a fault that spares large probes is rarer still than such luck.
        may_be_few = axis + PLACE + 1 != SIZE or not is_milder.ravel()[1]
        # Later probes of the other kinds cannot correct a rate of one kind, so it must be plain that those differ.
        # That small probes lose less needs no more showing, since bit errors do so.
        kept, spares_small = own[~is_milder].sum(), axis + PLACE + 1 == SIZE and may_be_few
        is_plain = spares_small or (odds * is_milder).max() > RIVAL_ODDS
        if (may_be_few and kept >= LARGE_SHARE * own.sum()) or (is_plain and kept >= 2 * LEAST_EVENTS):
            is_taken = is_taken & ~is_milder
    return is_taken
