"""Whether one gap of a trial's table shows a fault. This is the only way to an alert, and it keeps no state.

Odds are natural logarithms of likelihood ratios. Four things must hold:

1. The losses are far beyond background, and came at several moments.
2. They fit one place in the switch: all of it, a line chip or a link.
3. They are not its neighbours': controls that were sent at the same moments were spared.
4. The other probes of their runs show a fault, and not a full queue or a policer.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.experiments import (
    DAMAGED,
    DIED,
    ENTIRE,
    LONELY,
    LONG_PROBES,
    LONG_RUNS,
    PARTIAL,
    PROBES,
    QUEUE_DROP,
    RUNS,
    SEVERAL,
    SINGLE,
    TAIL,
)
from hopsight.localizer.experiments.table import BACKGROUND, ENTRY, EXIT, FULL_SHARE, MISPLACED
from hopsight.topology.graph import NONE

QUIET_SHARE = 0.2  # given: of `alerting.critical`; loss at this rate never pages
SPELLS = 4  # derived: gear that is switched off or on shows whole runs lost in two or three
BEYOND_ODDS = 13.0  # derived: a month of trials at full size has some e^16, few of them at switches that lose so much
CRITICAL_ODDS = 8.5  # derived: a minute at the quiet rate has some 30 fresh starts, and is to page once in 200
FAULT_COST = 3.0  # chosen: for supposing a fault in one more switch, as if one in twenty had one
LINK_COST, CHIP_COST = (
    6.0,
    4.5,
)  # chosen: the same for one link; and for one to a switch whose line chip may be at fault
RIVAL_ODDS = 8.0  # chosen: against faults in the neighbours
CONTROL_ODDS = 3.0  # chosen: of those, from controls alone, since one cause may be at work in all the neighbours
SPREAD_ODDS = 5.0  # chosen: against faults on single links, which may be their far ends'
NARROW_ODDS = 7.0  # derived: for one link or chip against the whole switch, which then seems narrow once in 1,000
WHOLE_ODDS = 4.0  # chosen: the other way, for a trial to end
# Chosen: ports are compared as if there were at most so many losses. Outages, and faults nearby, make the ports of one
# faulty switch differ twofold, which more losses would take for proof of separate faults.
COMPARED = 40
ONLY_SHARE = math.exp(-NARROW_ODDS / COMPARED)  # derived: a port with more of the probes cannot earn NARROW_ODDS
POOLED_ODDS = 6.0  # chosen: from each of the two controls for lost replies, and from that for a dark mirror
PATTERN_ODDS = 8.0  # chosen: against a full queue or a token bucket
STEADY_ODDS = 16.0  # chosen: for a port losing from most of its runs. Those of one moment are not independent
QUEUE_ODDS, QUEUE_SPELLS = 16.0, 10  # chosen: for a full queue
SPELL_HITS = 4  # chosen: up to so many runs with a loss in each spell are taken to be independent
QUEUE_HITS = 0.35  # chosen: the most that it hits, of all long runs
# Derived: of runs with a loss, those that lose several; at up to 1% at random, and in a queue that drops 10% or more.
SEVERAL_SHARES = 0.1, 0.8
WHOLE_SHARES = 0.85, 0.3  # chosen: of runs with a loss, those that an outage takes whole; and a policer or a queue


class Sort(IntEnum):
    damage = 0
    random = 1
    outage = 2  # or a black hole, for probes that share a flow
    queue = 3


SHAPES = {Sort.damage: [DAMAGED], Sort.random: [SINGLE, SEVERAL, PARTIAL], Sort.outage: [ENTIRE]}


class Gap(NamedTuple):
    """What is known of one gap. The arrays have a column for each port of the switch, and last one for none."""

    counts: np.ndarray  # by ENTRY or EXIT, column, and what is counted
    rival_end: int  # ENTRY or EXIT; NONE if no other switch shares the gap
    odds: np.ndarray  # that the arms lost there and their twins did not
    link_costs: np.ndarray
    chips: np.ndarray
    spells: int
    steady: float  # the best odds so far that some port lost from most of its runs
    mirror_odds: float = math.inf  # against whole runs being lost by hosts while the switch's mirror was dark
    # For a ToR's replies, taken together: the lesser odds from its two controls; and the share of blocked uplinks.
    pooled: tuple[float, float] | None = None
    whole_spells: int = SPELLS  # those in which a run was lost whole


class Place(NamedTuple):
    end: int = NONE  # ENTRY or EXIT, unless it is the whole switch
    column: int = NONE  # for a link
    chip: int = NONE


class Finding(NamedTuple):
    sort: Sort
    place: Place
    is_critical: bool
    is_settled: bool  # more probes would hardly change its place or its severity
    events: float
    rate: float
    probes: float


def odds_beyond(events: np.ndarray | float, expected: np.ndarray | float) -> np.ndarray:
    """For whatever rate fits best, against the expected one."""
    ratio = np.maximum(events / (np.asarray(expected) + 1e-9), 1)
    return np.asarray(events * (np.log(ratio) - 1 + 1 / ratio))


def verdict(gap: Gap, critical: float) -> Finding | Wait:
    """`critical` is the rate from which a fault pages."""
    total = gap.counts[ENTRY].sum(axis=0)
    sorts = [sort for sort, shapes in SHAPES.items() if total[shapes].sum() >= SPELLS <= gap.spells]
    results = [_judge(gap, sort, critical) for sort in sorts]
    findings = (result for result in results if isinstance(result, Finding))
    return min(
        findings,
        key=lambda it: it.sort is Sort.queue,
        default=max(results, key=lambda it: it is not Wait.losses, default=Wait.losses),
    )


def _judge(gap: Gap, sort: Sort, critical: float) -> Finding | Wait:
    counts, among = gap.counts, RUNS if sort is Sort.outage else PROBES
    events = counts[..., SHAPES[sort]].sum(axis=-1)
    misplaced = counts[..., MISPLACED] * events[ENTRY].sum() / max(counts[ENTRY, :, DIED].sum(), 1)
    expected = BACKGROUND * counts[..., among] + 2 * misplaced * (sort is not Sort.damage)
    gains = odds_beyond(events, expected)
    if _likeliest_place(gap, events, expected, gains)[1] < BEYOND_ODDS:
        return Wait.losses
    usual = BACKGROUND * counts[..., among]
    events = (events - expected + usual).clip(0)
    kept = COMPARED / max((events - usual)[ENTRY].sum(), COMPARED)
    gains = kept * odds_beyond(events, usual)
    place, gain, lead = _likeliest_place(gap, kept * events, kept * usual, gains)

    if gap.pooled:
        least, blocked = gap.pooled
        share = counts[ENTRY, :, DIED].sum() / counts[ENTRY, :, PROBES].sum()
        if least < POOLED_ODDS or blocked / 4 < share < 1.5 * blocked:  # what a dead uplink would take
            return Wait.rival
    elif gap.rival_end != NONE and sort is not Sort.damage:  # a damaged probe's own intact copy is its control
        rivals, odds = gains[gap.rival_end], gap.odds.clip(0)
        by_neighbours = (rivals - FAULT_COST - odds).clip(0).sum()
        by_links = (rivals - gap.link_costs).clip(0).sum()
        is_cleared = gain - FAULT_COST - by_neighbours >= RIVAL_ODDS and odds.sum() >= CONTROL_ODDS
        if not (is_cleared and gain - FAULT_COST - by_links >= SPREAD_ODDS):
            worst = int(rivals.argmax())
            if odds[worst] < RIVAL_ODDS or rivals[worst] < BEYOND_ODDS:
                return Wait.rival
            sent = counts[gap.rival_end, :, among]
            is_only = sent[worst] > ONLY_SHARE * sent.sum() and rivals[worst] >= gain
            if place != Place(gap.rival_end, worst) and not is_only and (place.chip == NONE or rivals[worst] < gain):
                return Wait.link
            place = Place(gap.rival_end, worst)

    own = counts[max(place.end, ENTRY), _columns_of(gap, place)].sum(axis=0)
    shown = _by_pattern(gap, sort, own)
    if shown is None:
        return Wait.rival
    lost = float(own[SHAPES[sort]].sum())
    loudness = -lost * math.log(QUIET_SHARE) - own[among] * critical * (1 - QUIET_SHARE)
    is_settled = not -2 * CRITICAL_ODDS < loudness < CRITICAL_ODDS and not -WHOLE_ODDS < lead < NARROW_ODDS
    is_by_runs = sort is Sort.outage or (shown is Sort.random and own[SEVERAL] < own[SINGLE] / 4)
    rate = lost / own[among] if is_by_runs else (own[DIED] or lost) / own[PROBES]
    is_critical = loudness >= CRITICAL_ODDS and shown is not Sort.queue
    return Finding(shown, place, bool(is_critical), bool(is_settled), lost, min(float(rate), 1), float(own[among]))


def _likeliest_place(
    gap: Gap, events: np.ndarray, expected: np.ndarray, gains: np.ndarray
) -> tuple[Place, float, float]:
    """With its odds against background, and the lead of the best narrow place over the whole switch."""
    whole = float(odds_beyond(events[ENTRY].sum(), expected[ENTRY].sum()))
    best, best_gain, lead = Place(), whole, -math.inf
    for end in (ENTRY, EXIT):
        column, ports = int(gains[end, :-1].argmax()), np.count_nonzero(expected[end, :-1])
        narrow = [(Place(end, column), gains[end, column], math.log(ports + 1))] * int(ports > 1)
        if gap.chips.any():
            by_chip = odds_beyond(*(np.bincount(gap.chips, each[end, :-1]) for each in (events, expected)))
            narrow.append((Place(end, chip=int(by_chip.argmax())), by_chip.max(), math.log(ports + 1) + 1))
        for place, gain, cost in narrow:
            if gain - cost - whole > lead:
                best, best_gain, lead = place, float(gain), float(gain - cost - whole)
    return (best, best_gain, lead) if lead >= NARROW_ODDS else (Place(), whole, lead)


def _columns_of(gap: Gap, place: Place) -> np.ndarray | slice:
    if place.end == NONE:
        return slice(None)
    return np.flatnonzero(gap.chips == place.chip) if place.column == NONE else np.array([place.column])


def _by_pattern(gap: Gap, sort: Sort, own: np.ndarray) -> Sort | None:
    """What the other probes of the runs show it to be, if they do."""
    if sort is Sort.outage:
        if gap.whole_spells < SPELLS:
            return None
        cut = max(own[PARTIAL] - BACKGROUND * own[PROBES], 0) + own[SEVERAL] + own[TAIL]
        return sort if _odds_of(own[ENTIRE], cut, *WHOLE_SHARES) >= PATTERN_ODDS <= gap.mirror_odds + 2 else None
    if sort is Sort.damage or (gap.steady >= STEADY_ODDS and 2 * own[TAIL] < own[SINGLE] + own[SEVERAL]):
        return sort
    if own[PARTIAL] + 4 * own[TAIL] > 3 * (own[SINGLE] + own[SEVERAL]):  # too few have witnesses
        return None
    if gap.pooled and gap.pooled[0] >= PATTERN_ODDS:  # the loopbacks that were spared went through the same queues
        return sort
    alone = own[LONELY] + own[SINGLE] * math.log(1 - SEVERAL_SHARES[0])
    alone += own[SEVERAL] * math.log(SEVERAL_SHARES[0] / SEVERAL_SHARES[1])
    is_sparse = own[SINGLE] + own[SEVERAL] <= SPELL_HITS * gap.spells
    if alone >= PATTERN_ODDS or (is_sparse and _odds_of_steady_loss(own) >= PATTERN_ODDS):
        return sort
    is_queue = not gap.pooled and alone <= -QUEUE_ODDS and gap.spells >= QUEUE_SPELLS and gap.steady < STEADY_ODDS / 2
    return Sort.queue if is_queue and own[SINGLE] + own[SEVERAL] < QUEUE_HITS * own[LONG_RUNS] else None


def _odds_of_steady_loss(own: np.ndarray) -> float:
    """For loss at random, at the measured rate, against the full queue that is most like it. A few percent show
    too little by their lone losses, or by the share of runs that they hit; together those do."""
    runs, hit = own[LONG_RUNS], own[SINGLE] + own[SEVERAL]
    if not (own[LONG_PROBES] and FULL_SHARE * runs < hit < runs):
        return 0.0
    length = own[LONG_PROBES] / runs + 2
    rate = min(1 - (1 - hit / runs) ** (1 / length), QUEUE_DROP)
    lone = (length * it * (1 - it) ** (length - 1) / (1 - (1 - it) ** length) for it in (rate, QUEUE_DROP))
    return _odds_of(hit, runs - hit, hit / runs, FULL_SHARE) + _odds_of(own[SINGLE], own[SEVERAL], *lone)


def _odds_of(these: float, others: float, share: float, rival_share: float) -> float:
    return these * math.log(share / rival_share) + others * math.log((1 - share) / (1 - rival_share))
