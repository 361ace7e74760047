"""A fault's rate, read from its table: the share that it takes now, of the probes that it takes most of."""

import math
from itertools import product
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import inner, kernel
from hopsight.base.records import Arm, Loss
from hopsight.cluster.messages import SORTS
from hopsight.localizer.evidence.known import are_hit, new_fault
from hopsight.localizer.evidence.losses import EATEN, take
from hopsight.localizer.evidence.places import BY_CHIP, BY_SIDE, BY_WAY, SIDE, WAY, side_at
from hopsight.localizer.inference.experiment.counting import (
    CLASS,
    COUNTS,
    ENTRY,
    EVENTS,
    HERE,
    LOOPED,
    LOST,
    MOMENT,
    PLACE,
    PROBES,
    SIZE,
    UNSURE,
)
from hopsight.localizer.inference.experiment.table import Table
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.tuning import (
    BACKGROUND,
    CLEAR_ODDS,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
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
    counts = np.ascontiguousarray(table.counts[:, :, HERE])
    losses = take(table.losses, table.losses["cell"][:, PLACE] == HERE)
    is_quietly_eaten = bool(table.fault["mode"] == EATEN and table.fault["rate"] < LOUD)
    is_taken, events = _to_measure(counts, losses, _supposed(table, first_place), is_quietly_eaten)
    if events < LEAST_EVENTS - 1.5:
        return None
    lost, probed = (
        counts[count].reshape(len(table.times), -1).compress(is_taken.ravel(), 1) for count in (LOST, PROBES)
    )
    # The rows of heavy random loss are a sample, but their sum is not.
    weight = max(_samples(losses, is_taken) / lost.sum(), SMALL_SHARE * (table.fault["pattern"] == RANDOM))
    moments = _steady_moments(lost, probed, weight)
    earlier = lost[: moments.start], probed[: moments.start]
    before = _steady_moments(*earlier, weight) if earlier[0].any() else slice(0, 0)
    losses = take(losses, (moments.start <= losses["cell"][:, MOMENT]) & (losses["cell"][:, MOMENT] < moments.stop))
    lost, probed = counts[LOST, moments].sum(axis=0), counts[PROBES, moments].sum(axis=0)
    probed = np.maximum(probed, lost)  # a run that no copy showed is not counted as having come
    is_taken = _without_milder(table.fault, lost, probed, is_taken, _samples(losses, is_taken))
    if not (samples := _samples(losses, is_taken)):
        return None
    all_lost, all_probed, rounded, by_arm, by_moment = _added_up(counts, table.times, lost, probed, is_taken)
    loss = Loss.measured(samples, samples * all_probed / all_lost)
    loss.lost, loss.of = rounded  # as its arms
    is_unproved = loss.estimate > WIDE_MARGIN**2 * table.fault["rate"]
    if is_unproved and loss.lost < SURE * counts[LOST].sum():
        return None  # its proof does not bear out that part of the table, which may lack probes
    is_new_outage = samples < 2 and losses["sent_by"][losses["probes"].argmax()] > table.times[-1] - RECENT_S
    if is_new_outage or len({*losses["cell"][:, MOMENT].tolist()}) == 1:
        loss.high = 1.0  # it may have begun only just then
    arms = [
        Arm(compares="rate", probes=_name(classes, *cell), lost=round(own), of=round(of))
        for cell, (own, of) in zip(product(range(len(classes)), range(2), range(2)), by_arm.tolist(), strict=True)
        if round(of)
    ]
    steady, former = by_moment[:, moments], by_moment[:, before]
    return Rate(loss, arms, samples, table.times[moments.start], losses["sent_by"], steady, former)


def warm_up() -> None:
    """Compiles the loops that only a table with losses needs."""
    counts, is_taken = np.ones((COUNTS, 1, WAYS, 1, 2, 2)), np.ones((WAYS, 1, 2, 2), bool)
    _steady_moments(np.ones((2, 2)), np.ones((2, 2)), 1.0)
    _without_milder(new_fault(0), counts[0, 0], counts[0, 0], is_taken, _samples(np.zeros(0, ENTRY), is_taken))
    _added_up(counts, np.zeros(1), counts[0, 0], counts[0, 0], is_taken)


@kernel
def _to_measure(counts, losses, supposed, is_quietly_eaten):
    """The kinds of probe whose losses give the rate, and their events. Those are the `supposed` ones, unless only the
    routed probes or only the loopbacks can be trusted."""
    is_taken, is_on_way, (events, unsure) = supposed.copy(), np.zeros(WAYS, np.bool_), np.zeros((2, 2))  # by LOOPED
    all_routed, is_any_cut, unseen = 0.0, False, 0.0
    for kind in np.ndindex(supposed.shape):
        is_on_way[kind[0]] |= supposed[kind]
    for kind in np.ndindex(supposed.shape):
        for moment in range(counts.shape[1] * is_on_way[kind[0]]):
            events[kind[2]] += counts[(EVENTS, moment, *kind)] * supposed[kind]
            unsure[kind[2]] += counts[(UNSURE, moment, *kind)] * supposed[kind]
            all_routed += counts[(EVENTS, moment, *kind)] * (not kind[2])
    for loss in losses:
        is_any_cut |= loss["is_cut"]
        unseen += (not loss["cell"][LOOPED]) * loss["probes"] * (1 if loss["neighbour"] == NONE else -1)
    if is_any_cut and all_routed >= LEAST_EVENTS:  # a policer may have taken some of the loopbacks
        for kind in np.ndindex(supposed.shape):
            is_taken[kind] = is_on_way[kind[0]] and not kind[2]
        return is_taken, all_routed
    # Where packets are sprayed, no copy shows the next hop of most routed ones, so any switch beyond may have lost
    # them. Or their hosts may have lost all that they lost, so that none of it was counted.
    # Of a fault that takes the copies too, only the losses to prompt hosts are counted, but all of the probes.
    is_mostly_unsure = unsure[0] >= 2 and (
        not events[0] or (is_quietly_eaten and unsure[0] > (WIDE_MARGIN - 1) * events[0])
    )
    if (events[1] >= 2 * LEAST_EVENTS and unseen > 0) or is_mostly_unsure:
        is_taken[:, :, 0] = False
        return is_taken, events[1]
    return is_taken, events[0] + events[1]


@kernel
def _added_up(counts, times, lost, probed, is_taken):
    """Of the kinds that are taken: all that were lost; all that were sent; and the same two, as a sum of whole numbers
    for each arm. Then those two for each arm, on the ways that are taken; and for each moment, after its time."""
    totals, is_on_way = np.zeros((lost[0].size, 2)), np.zeros(WAYS, np.bool_)
    by_arm, by_moment = np.zeros_like(totals), np.zeros((3, len(times)))
    for kind in np.ndindex(is_taken.shape):
        is_on_way[kind[0]] |= is_taken[kind]
    for number, kind in enumerate(np.ndindex(is_taken.shape)):
        for column, count in enumerate((lost[kind], probed[kind])):
            totals[number % len(totals), column] += count * is_taken[kind]
            by_arm[number % len(totals), column] += count * is_on_way[kind[0]]
        for moment in range(len(times) * is_taken[kind]):
            by_moment[0, moment] = times[moment]
            by_moment[1, moment] += counts[(LOST, moment, *kind)]
            by_moment[2, moment] += counts[(PROBES, moment, *kind)]
    rounded = 0, 0
    for own, of in totals:
        rounded = rounded[0] + round(own), rounded[1] + round(of)
    return totals[:, 0].sum(), totals[:, 1].sum(), rounded, by_arm, by_moment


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
    is_on_way, cells = supposed_ways(table.fault, first_place), are_hit(table.fault, table.counts.shape[-3] * SORTS)
    return np.asarray(is_on_way[:, None, None, None] & cells.reshape(-1, 2, 2))


@kernel
def _samples(losses, is_taken):
    """The effective size of the sample: one outage counts as one, and a few large losses outweigh many small ones."""
    first, last = np.iinfo(np.int64).max, 0
    for loss in losses:
        first, last = min(first, loss["burst"]), max(last, loss["burst"])
    by_burst, total, squares = np.zeros(max(last - first + 1, 0)), 0.0, 0.0
    for loss in losses:
        _, _, way, traffic, is_looped, size = loss["cell"]
        by_burst[loss["burst"] - first] += loss["probes"] * is_taken[way, traffic, is_looped, size]
    for lost in by_burst:
        total, squares = total + lost, squares + lost * lost
    return total**2 / squares if squares else 0.0


@inner
def _odds_of_two_rates(lost, probed, all_lost, all_probed):
    """The odds that a part has a rate of its own, and the rest another, against one rate for all."""
    odds = 0.0
    for own, of in ((lost, probed), (all_lost - lost, all_probed - probed)):
        odds += own * math.log(max(own, 1e-9) / all_lost / max(of / all_probed, 1e-9))
    return odds


def _steady_moments(lost: np.ndarray, probed: np.ndarray, weight: float) -> slice:
    """The latest in which it lost probes at one rate, found by splitting wherever that has plainly halved or doubled.
    The counts are by moment and kind of probe. A lost probe has that `weight`."""
    moments, probed = slice(0, len(lost)), np.maximum(probed, lost)
    while moments.stop - moments.start > 1:
        first, is_fall = _likeliest_change(lost[moments], probed[moments], float(weight))
        if first == NONE:
            break
        later = slice(moments.start + first, moments.stop)
        if is_fall:  # what follows a fall may be strays after its end
            rate, events = lost[later].sum() / max(probed[later].sum(), 1e-9), int(np.count_nonzero(lost[later]))
            goes_on = events > LEAST_EVENTS and odds_against(rate, BACKGROUND, events) > CLEAR_ODDS
        else:  # and a few losses in one moment may be late news of another
            is_most = 2 * lost[later].sum() > lost[moments].sum()
            goes_on = bool(np.count_nonzero(lost[later].any(axis=1)) > 1 or is_most)
        moments = later if goes_on else slice(moments.start, later.start)
    return moments


@kernel
def _likeliest_change(lost, probed, weight):
    """The first moment of another rate, or NONE; and whether that is lower. Each kind of probe is compared with itself,
    so a change in the mix is no change."""
    so_far, expected = np.zeros((2, len(lost)))
    for kind in range(lost.shape[1]):
        rate, own, of = lost[:, kind].sum() / max(probed[:, kind].sum(), 1e-9), 0.0, 0.0
        for at in range(len(lost)):
            own, of = own + lost[at, kind], of + probed[at, kind]
            so_far[at], expected[at] = so_far[at] + own, expected[at] + of * rate
    best, found = -np.inf, (NONE, False)
    for at in range(len(lost) - 1):
        before, after = so_far[at] * (expected[-1] - expected[at]), (so_far[-1] - so_far[at]) * expected[at]
        if max(before, after) < 2 * min(before, after):
            continue
        odds = weight * _odds_of_two_rates(so_far[at], expected[at], so_far[-1], expected[-1])
        # Every fault begins and ends, so that takes less to believe than any other change.
        odds -= CLEAR_ODDS if so_far[at] == 0 or so_far[at] == so_far[-1] else RIVAL_ODDS
        odds -= (after > before) * math.log(max(weight * so_far[at], 1))  # a run of bad luck can begin at any loss
        if odds > best and odds >= 0:
            best, found = odds, (at + 1, after < before)
    return found


@kernel
def _without_milder(fault, lost, probed, is_taken, samples):
    """Leaves out each way, class, size and kind of probe that plainly loses less than the rest. A mean over those would
    follow whichever had been sent last. But a whole switch keeps each way and kind that loses about what was proved,
    since only the proof has set other causes against the rest."""
    is_taken = is_taken.copy()
    for axis in range(is_taken.ndim - 1 if samples else -1, -1, -1):
        is_size, is_class = axis + PLACE + 1 == SIZE, axis + PLACE + 1 == CLASS
        (own, of), is_milder = np.zeros((2, is_taken.shape[axis])), np.zeros(is_taken.shape[axis], np.bool_)
        for cell in np.ndindex(is_taken.shape):
            own[cell[axis]] += lost[cell] * is_taken[cell]
            of[cell[axis]] += probed[cell] * is_taken[cell]
        all_lost, all_probed, kept, most_odds = own.sum(), of.sum(), 0.0, 0.0
        for at in range(len(own)):
            odds = samples / all_lost * _odds_of_two_rates(own[at], of[at], all_lost, all_probed)
            is_milder[at] = odds > RIVAL_ODDS / 2 and own[at] * all_probed < all_lost * of[at]
            if fault["port"] == NONE and not (is_size or is_class):
                is_milder[at] &= 2 * own[at] < fault["rate"] * of[at]
            kept, most_odds = kept + own[at] * (not is_milder[at]), max(most_odds, odds * is_milder[at])
        # Among so many kinds, one with few probes has a few losses now and then by chance.
        # And a fault that spares large probes is rarer still than such luck.
        may_be_few = not (is_size and is_milder[1])
        # Later probes of the other kinds cannot correct a rate of one kind, so it must be plain that those differ.
        # That small probes lose less needs no more showing, since bit errors do so.
        is_plain = (is_size and may_be_few) or most_odds > RIVAL_ODDS
        if (may_be_few and kept >= LARGE_SHARE * all_lost) or (is_plain and kept >= 2 * LEAST_EVENTS):
            for cell in np.ndindex(is_taken.shape):
                is_taken[cell] &= not is_milder[cell[axis]]
    return is_taken
