"""The false alarms that the detective should raise, from arithmetic alone. See journal/false-alarms.md.

A background drop opens a case against each switch beside it. The chance of each count of drops is carried from
round to round, with the rounds that the detective would order, until an alarm is raised or the gain is gone.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np

from hopsight.analyzer.join import mirrors_egress
from hopsight.lab.sim.background import LEAD_BURSTS, MISSING_COPIES, STEP_S, Traffic
from hopsight.localizer.blame import ANY, PENALTIES, SHARES
from hopsight.localizer.cases import is_worth_pursuing, round_length
from hopsight.localizer.dossier import BACKGROUND_MARGIN, LEAST_SHARE, MEMORY_S, PRIOR_LOSS
from hopsight.localizer.experiments import VARIANTS
from hopsight.localizer.verdict import LEAST_PROBES, SURE, Thresholds
from hopsight.topology.fabric import Fabric

LOOKALIKES = 1 + MISSING_COPIES  # a drop at the next switch looks the same if its copy is lost
MOST_AT_ONCE = 8  # drops in one round
GRAIN = 500  # crossings are rounded to this, so that alike states merge
HOPELESS = 1e-5  # a state is dropped once its chance, times the odds that it has gained, is less


class Suspect(NamedTuple):
    """A theory about one of the switches at the boundary of a first drop."""

    peers: int  # the switches of its level, which share the fleet's bursts
    is_tor: bool
    has_rival: bool  # there is a switch at the boundary's other end too
    both_ways: bool


class Round(NamedTuple):
    """Probes that cross the suspect."""

    link: float  # at the boundary of the first drop
    beside: float  # the same way, by other links
    back: float


class State(NamedTuple):
    drops: int
    link: float
    crossings: float
    alone: bool  # some drop fits neither the rival, nor for a theory about both ways the one about one way
    twice: bool = False  # more than one burst has lost a probe


def alarms_per_s(fabric: Fabric, traffic: Traffic, thresholds: Thresholds) -> float:
    """Without the test against neighbours, which only ever removes alarms."""
    rate, lead, ordered = 0.0, sum(LEAD_BURSTS), traffic.ordered_probes / max(traffic.ordered_bursts, 1e-9)
    for suspect, boundaries in Counter(_suspects(fabric)).items():
        cases = _Cases(suspect, traffic, thresholds)
        for probes in set(LEAD_BURSTS):  # all of a lead's bursts go to one rack
            first = Round(probes, lead - probes, lead) if suspect.is_tor else Round(probes, 0, 0)
            drops = traffic.loss * traffic.leads * probes * LEAD_BURSTS.count(probes)
            rate += boundaries * drops * cases.alarms_per_drop(first, by_the_way=False)
        first = Round(ordered, 0, ordered * suspect.is_tor)
        rate += boundaries * traffic.loss * traffic.ordered_probes * cases.alarms_per_drop(first, by_the_way=True)
    return rate


def _suspects(fabric: Fabric) -> Iterator[Suspect]:
    """For each switch on a probe's way out and back, where drops come just after the ingress copy."""
    peers, levels = np.bincount(fabric.level).tolist(), [*range(fabric.levels), *reversed(range(fabric.levels))]
    egress, tors = fabric.egress[np.searchsorted(fabric.level, levels)], fabric.levels - 1
    no_egress = [not mirrors_egress.py_func(egress[hop], hop, fabric.levels, len(levels)) for hop in range(len(levels))]
    for hop, level in enumerate(levels):
        yield from (Suspect(peers[level], level == tors, no_egress[hop], both_ways) for both_ways in (False, True))
        if hop and no_egress[hop - 1]:  # the previous switch's drops could be this one's
            yield Suspect(peers[level], level == tors, True, False)
            if hop < len(levels) - 1 and no_egress[-hop - 2]:
                yield Suspect(peers[level], level == tors, True, True)


class _Cases:
    def __init__(self, suspect: Suspect, traffic: Traffic, thresholds: Thresholds) -> None:
        self._suspect, self._loss, self._thresholds = suspect, traffic.loss, thresholds
        self._background = BACKGROUND_MARGIN * max(traffic.loss, PRIOR_LOSS)
        # Other cases' bursts cross the suspect too. They come whole, and count only while the clues are remembered.
        probes = traffic.leads * sum(LEAD_BURSTS) + traffic.ordered_probes
        visits = traffic.leads * (1 if suspect.is_tor else len(LEAD_BURSTS)) + traffic.ordered_bursts
        self._passing = STEP_S * probes / suspect.peers
        self._visit = max(probes / visits, self._passing)
        self._visit_chance = 1 / (1 + suspect.peers / (visits * MEMORY_S))

    def alarms_per_drop(self, first: Round, by_the_way: bool) -> float:
        states = {state: chance / state.drops for state, chance in self._after(State(1, 0, 0, False), first)}
        alarms = 0.0
        while states:
            later = defaultdict[State, float](float)
            for state, chance in states.items():
                gain, share = _best_fit(state.drops, state.crossings, self._background)
                if state.twice and self._is_alarm(state.drops, gain, share):
                    alarms += chance * self._own_part(state, share)
                elif gain > 0 and chance * math.exp(gain) > HOPELESS:
                    going_on, following = self._next_round(state, by_the_way)
                    for outcome, likelihood in self._after(state, following):
                        later[outcome] += chance * going_on * likelihood
            states = later
        return alarms

    def _own_part(self, state: State, share: float) -> float:
        """The same alarm is also counted for another suspect if its drops all fit that, and from an earlier drop
        if one came near enough to add to the gain."""
        suspect, near = self._suspect, math.log1p(share / self._background) / share
        part = 1 if state.alone else 0 if suspect.both_ways else 1 / (1 + suspect.has_rival)
        return part * math.exp(-self._loss * near)

    def _is_alarm(self, drops: int, gain: float, share: float) -> bool:
        """However low the threshold, a theory that does not pay its penalty is in no explanation."""
        strong = gain - PENALTIES[ANY] >= max(self._thresholds.fault, 0)
        return strong and drops >= LEAST_PROBES and share >= SURE * (share + self._background * LOOKALIKES)

    def _next_round(self, state: State, by_the_way: bool) -> tuple[float, Round]:
        """The chance that there is one, and its probes. The detective goes by the narrowest theory that fits."""
        gain, share = _best_fit(state.drops, state.crossings if state.alone else state.link, self._background)
        if (by_the_way and state.drops == 1) or not is_worth_pursuing(gain, share, self._background, self._thresholds):
            return self._visit_chance, Round(0, self._visit, self._visit)
        probes = round_length(share)
        checked = (1 + state.alone) * (state.drops > 1 and self._suspect.has_rival)  # boundaries
        beside = checked * VARIANTS * probes / 2 + self._passing
        return 1.0, Round(probes, beside, (probes + beside) if self._suspect.is_tor else self._passing)

    def _after(self, state: State, sent: Round) -> Iterator[tuple[State, float]]:
        plain, telling = (sent.link + sent.beside, sent.back) if self._suspect.both_ways else (sent.link, sent.beside)
        link, crossings = state.link + sent.link, GRAIN * round((state.crossings + plain + telling) / GRAIN)
        for (some, chance), (others, likelihood) in product(*(_poisson(self._loss * n) for n in (plain, telling))):
            alone = state.alone or others > 0
            twice = alone or state.twice or (some > 0 and state.crossings > 0)
            drops = state.drops + some + others
            yield State(drops, 0 if alone else link, crossings, alone, twice), chance * likelihood


@cache
def _poisson(mean: float) -> list[tuple[int, float]]:
    counts = range(MOST_AT_ONCE if mean else 1)
    return [(count, math.exp(-mean) * mean**count / math.factorial(count)) for count in counts]


@cache
def _best_fit(drops: int, crossings: float, background: float) -> tuple[float, float]:
    """The gain, and the share at which it is reached."""
    shares = SHARES[LEAST_SHARE * background <= SHARES].tolist()
    return max((drops * math.log1p(share / background / LOOKALIKES) - share * crossings, share) for share in shares)
