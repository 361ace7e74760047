"""The likeliest set of faults behind some clues, and whether it can do without a given switch.

A theory says that from some moment on, one switch has harmed a share of the packets that match one trait,
such as entering from above or leaving by chip 2. Its gain is the log of how much likelier it makes the clues
than no fault does, counting also the probes that matched and came to no harm. Each theory costs a penalty, the
log of how rare such a fault is, and an explanation is the set of theories with the best net gain.
"""

from bisect import bisect
from collections.abc import Callable
from copy import copy
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from hopsight.jit import kernel, step
from hopsight.localizer.boundaries import LIKELY, NEGLIGIBLE, UNKNOWN, Clue, Hop, Symptom
from hopsight.topology.fabric import Fabric

ANY, ENTERS_FROM_BELOW, LEAVES_DOWNWARD, ACROSS, CHIP_IN, CHIP_OUT, PORT_IN, PORT_OUT = range(8)
# Two chips must cost more than one switch and the margin, or a leaf that has two uplinks could never be named.
PENALTIES = np.array([7.0, 7.0, 7.0, 7.0, 9.0, 9.0, 12.0, 12.0])
LARGE_PENALTY, LARGE_BYTES = 1.0, (256, 1024)  # the census's probes pass one, and the scouts that fill the MTU both
SIZES = len(LARGE_BYTES) + 1
SHARES = np.array([1e-4, 2.2e-4, 4.7e-4, 1e-3, 2.2e-3, 4.7e-3, 0.01, 0.03, 0.1, 0.3, 0.6, 1.0])
MOST_FAULTS = 8
WORTH_REFINING, REFINEMENTS = 30.0, 2  # more gain than any alert needs, so that no false one is made likelier
OVERTAKEN = 0.5  # of its gain, when later faults have taken the rest
CERTAIN_GAIN = 50.0  # more would say no more, and may overflow as odds
TRAITS = len(PENALTIES)
VALUES = 1 << 26  # room for any switch or NIC in a packed theory


class Theory(NamedTuple):
    switch: int
    side: int
    trait: int
    value: int
    large_only: int  # the least `size_of` that it harms


class Fault(NamedTuple):
    theory: int  # its row
    share: float
    since: int  # the first clue that it explains
    gain: float  # before the penalty, given the explanation's other faults


def trait_reader(fabric: Fabric) -> Callable[[Hop], tuple[int, ...]]:
    @lru_cache(maxsize=1 << 16)
    def traits(hop: Hop) -> tuple[int, ...]:
        """Each trait's value; UNKNOWN where the hop has none."""
        chips = fabric.chips.get(hop.switch, {})
        across = 1 if hop.from_below and hop.to_below else UNKNOWN
        chip_in, chip_out = chips.get(hop.source, UNKNOWN), chips.get(hop.following, UNKNOWN)
        return 0, int(hop.from_below), int(hop.to_below), across, chip_in, chip_out, hop.source, hop.following

    return traits


def size_of(payload: int) -> int:
    return bisect(LARGE_BYTES, payload)


def _support(clue: Clue, traits: Callable[[Hop], tuple[int, ...]]) -> tuple[np.ndarray, np.ndarray]:
    """The theories that could have caused a clue, each packed into one number, and the weight that each has in it."""
    if clue.support is None:
        size = size_of(clue.path.trail.flow.payload)
        places = [(clue.path.hops[at], side, weight) for at, side, weight in clue.places if weight >= NEGLIGIBLE]
        found = [
            ((((hop.switch * 2 + side) * TRAITS + trait) * VALUES + value + VALUES // 2) * SIZES + large_only, weight)
            for hop, side, weight in places
            for trait, value in enumerate(traits(hop))
            if hop.switch >= 0 and value != UNKNOWN
            for large_only in range(1 + size * hop.outward)
        ]
        clue.support = np.array([key for key, _ in found], np.int64), np.array([weight for _, weight in found])
    return clue.support


class Inquiry:
    """`clues` are in the order of their sending: a long burst may be overtaken, and its probes must not clear a
    switch whose fault began after them. `exposure(theories, times)` gives, for rows with the fields of a Theory, how
    many matching probes or flows have crossed since each of those times."""

    def __init__(
        self,
        clues: list[Clue],
        innocent: np.ndarray,
        suspects: set[int],
        traits: Callable[[Hop], tuple[int, ...]],
        exposure: Callable[[np.ndarray, np.ndarray], np.ndarray],
        least_share: float,
    ) -> None:
        self.clues, self.innocent = clues, innocent
        keys, weights = zip(*(_support(clue, traits) for clue in clues), strict=True)
        owners = np.arange(len(clues)).repeat([len(some) for some in keys])
        table, self.weights = tabulate(
            np.concatenate(keys), np.concatenate(weights), owners, np.array(sorted(suspects)), len(clues)
        )
        self._table, self._exposure, self._times = table, exposure, np.array([clue.path.sent_at for clue in clues])
        self.exposures = exposure(table, self._times)
        if clues[0].symptom is Symptom.DEAD_FLOW:  # these are not among the crossings
            self.exposures += np.cumsum(self.weights[:, ::-1], axis=1)[:, ::-1]
        np.maximum(self.exposures, 1.0, out=self.exposures)
        self.switch, _, self.trait, self.value, large_only = table.T
        self.penalty = PENALTIES[self.trait] + LARGE_PENALTY * (large_only > 0)
        self._counts = np.array([clue.count for clue in clues], np.float64)
        self._shares = SHARES[least_share <= SHARES]

    def theory(self, fault: Fault) -> Theory:
        return Theory(*self._table[fault.theory].tolist())

    @property
    def tie_breaks(self) -> np.ndarray:
        """Penalties too small to rule a theory out, which still favour the commoner kind of fault."""
        return self.penalty / 100

    def explain(
        self, allowed: np.ndarray | bool = True, penalty: np.ndarray | None = None, most: int = MOST_FAULTS
    ) -> tuple[float, list[Fault]]:
        """The best net gain that the allowed theories reach, and the faults that reach it.

        Faults are picked one by one, so an early pick may be overtaken by later ones and still cost its penalty.
        Then the search is also made without its switch."""
        penalty = np.where(allowed, self.penalty if penalty is None else penalty, np.inf)
        score, chosen = best_explanation(
            self.weights, self.exposures, self._counts, self.innocent, penalty, self._shares, most
        )
        faults = [Fault(int(row), share, int(since), gain) for row, share, since, gain, _ in chosen.tolist()]
        for fault, gain_when_picked in zip(faults, chosen[:, 4].tolist(), strict=True):
            if fault.gain < OVERTAKEN * gain_when_picked:
                without = self.explain(~self.about(self.switch[fault.theory]), penalty, most)
                return without if without[0] > score else (score, faults)
        return score, faults

    def explain_beside(self, kept: list[Fault], allowed: np.ndarray, most: int = MOST_FAULTS) -> float:
        """The best net gain of an explanation that has those faults, and may add allowed ones."""
        rates, penalty = self.innocent + sum(map(self.rates, kept)), np.where(allowed, self.penalty, np.inf)
        cost = sum(one.share * self.exposures[one.theory, one.since] + self.penalty[one.theory] for one in kept)
        added, _ = best_explanation(self.weights, self.exposures, self._counts, rates, penalty, self._shares, most)
        return float(self._counts @ np.log(rates / self.innocent) - cost + added)

    def explain_jointly(self, rows: list[int], penalties: np.ndarray, allowed: np.ndarray) -> float:
        """The best net gain if the first two of `rows` may also count as one theory, or the first three, and so on."""
        weights, exposures = (
            np.vstack([table, table[rows].cumsum(axis=0)]) for table in (self.weights, self.exposures)
        )
        penalty = np.concatenate([np.where(allowed, self.penalty, np.inf), penalties])
        return best_explanation(weights, exposures, self._counts, self.innocent, penalty, self._shares, MOST_FAULTS)[0]

    def explain_either_way(self, levels: np.ndarray, allowed: np.ndarray | bool = True) -> tuple[float, list[Fault]]:
        """The first pick is whatever takes in most clues, and once it is made its neighbours gain too little to be
        picked, even if together they fit better. So the search is also made without its level of the fabric."""
        score, faults = self.explain(allowed)
        if not faults:
            return score, faults
        without = self.explain(allowed & (levels[self.switch] != levels[self.switch[faults[0].theory]]))
        return without if without[0] > score else (score, faults)

    def blamed_after_onset(self, fault: Fault, levels: np.ndarray) -> set[int]:
        """The switches that the clues would blame without those of the fault's first round. That round was under way
        as it began, so the clean bursts beside it may have crossed just before, and cleared the wrong switch."""
        later = copy(self)
        later._counts = self._counts * (self._times > self._times[fault.since])
        return {self.theory(each).switch for each in later.explain_either_way(levels)[1]}

    def strongest(self, allowed: np.ndarray) -> Fault | None:
        """The one theory with the most gain, however far from certain."""
        return next(iter(self.explain(allowed, self.tie_breaks, most=1)[1]), None)

    def odds_beside(self, fault: Fault, others: list[Fault], theories: np.ndarray, scale: float) -> np.ndarray:
        """For each of those theories and each clue: how much likelier the evidence is if by then it holds as well as
        that fault, both at `scale` times the fault's share; times its part in the clue. The `others` stay."""
        share, own, rest = scale * fault.share, self.rates(fault), self.innocent + sum(map(self.rates, others))
        rates, added = rest + scale * own, share * self.weights[theories]
        scaling = self._counts @ np.log(rates / (rest + own))
        scaling += (fault.share - share) * self.exposures[fault.theory, fault.since]
        gains = np.cumsum((self._counts * np.log1p(added / rates))[:, ::-1], axis=1)[:, ::-1]
        best = scaling + np.maximum.accumulate(gains - share * self.exposures[theories], axis=1)
        return np.exp(np.minimum(best, CERTAIN_GAIN)) * added / (added + rates)

    def gain_by_ending(self, fault: Fault) -> float:
        """How much better it would fit if it had stopped just after one of its clues, and was heavier until then."""
        after = self._exposure(self._table[[fault.theory]], np.nextafter(self._times, np.inf))[0]
        crossed = np.maximum(self.exposures[fault.theory, fault.since] - after, 1.0)
        caused, gains = (
            np.cumsum(self._counts * each)[np.searchsorted(self._times, self._times, side="right") - 1]
            for each in (self.certainty(fault), np.log1p(self.rates(fault) / self.innocent))
        )
        ended = gains + caused * (np.log(np.maximum(caused, 1e-9) / (crossed * fault.share)) - 1)
        return float(ended[fault.since :].max() - gains[-1] + fault.share * self.exposures[fault.theory, fault.since])

    def lead_after_onset(self, fault: Fault, rivals: np.ndarray) -> float:
        """Over the best of those `rivals` that fit all its clues, by crossings since its first round alone. That round
        was under way as it began, so the clean bursts beside it may have crossed just before."""
        fitting = rivals & (self.weights[:, self.rates(fault) >= LIKELY * fault.share] >= LIKELY).all(axis=1)
        later = np.searchsorted(self._times, self._times[fault.since], side="right")
        if later == len(self.clues):
            return 0.0
        return fault.share * (self.exposures[fitting, later].min(initial=np.inf) - self.exposures[fault.theory, later])

    def about(self, switch: int) -> np.ndarray:
        return self.switch == switch

    def port_to(self, switch: int, peer: int) -> np.ndarray:
        return (self.switch == switch) & (self.trait >= PORT_IN) & (self.value == peer)

    def caused_by(self, fault: Fault) -> list[Clue]:
        """The clues that it is likely to have left."""
        likely = np.flatnonzero(self.weights[fault.theory] >= LIKELY)
        return [self.clues[at] for at in likely[likely >= fault.since].tolist() if not self.clues[at].is_closed]

    def rates(self, fault: Fault) -> np.ndarray:
        """At which it leaves each clue."""
        return fault.share * self.weights[fault.theory] * (np.arange(len(self.clues)) >= fault.since)

    def certainty(self, fault: Fault) -> np.ndarray:
        """For each clue, the chance that this fault, rather than no fault, caused it."""
        rate = self.rates(fault)
        return rate / (rate + self.innocent)


@kernel
def tabulate(keys, weights, owners, suspects, clues):
    """The suspects' theories among the packed `keys`, unpacked and in order, and each one's weight in each clue."""
    switches = keys // (2 * TRAITS * VALUES * SIZES)
    kept = np.flatnonzero(suspects[np.searchsorted(suspects[:-1], switches)] == switches)
    packed = np.unique(keys[kept])
    table, summed = np.empty((len(packed), 5), np.int64), np.zeros((len(packed), clues))
    for at in kept:
        summed[np.searchsorted(packed, keys[at]), owners[at]] += weights[at]
    for row, key in enumerate(packed):
        rest, value = divmod(key // SIZES, VALUES)
        table[row] = rest // (2 * TRAITS), rest // TRAITS % 2, rest % TRAITS, value - VALUES // 2, key % SIZES
    return table, summed


@step
def _best_fit(weights, exposures, counts, rates, shares, totals):
    """One theory's greatest gain over clues that already happen at `rates`: gain, share and first clue."""
    best, best_share, best_since = 0.0, 0.0, 0
    totals[:] = 0.0
    for clue in range(len(counts) - 1, -1, -1):
        if weights[clue] > 0:
            for at, share in enumerate(shares):
                totals[at] += counts[clue] * np.log1p(share * weights[clue] / rates[clue])
                if totals[at] - share * exposures[clue] > best:
                    best, best_share, best_since = totals[at] - share * exposures[clue], share, clue
    if best < WORTH_REFINING:
        return best, best_share, best_since
    # Over hundreds of drops, the gap to the nearest of `shares` would outweigh the margin between two switches.
    for _ in range(REFINEMENTS):
        caused = 0.0
        for clue in range(best_since, len(counts)):
            caused += counts[clue] * best_share * weights[clue] / (best_share * weights[clue] + rates[clue])
        best_share = min(max(caused / exposures[best_since], shares[0]), 1.0)
    best = -best_share * exposures[best_since]
    for clue in range(best_since, len(counts)):
        if weights[clue] > 0:
            best += counts[clue] * np.log1p(best_share * weights[clue] / rates[clue])
    return best, best_share, best_since


@kernel
def best_explanation(weights, exposures, counts, innocent, penalty, shares, most):
    rates, chosen, faults, score = innocent.copy(), np.zeros((most, 5)), 0, 0.0
    ceiling = np.full(len(weights), np.inf)  # a theory's gain only falls as others are added
    totals = np.empty(len(shares))
    while faults < most:
        best = 0.0
        for row in range(len(weights)):
            if penalty[row] < np.inf and ceiling[row] - penalty[row] > best:
                gain, share, since = _best_fit(weights[row], exposures[row], counts, rates, shares, totals)
                ceiling[row] = gain
                if gain - penalty[row] > best:
                    best = gain - penalty[row]
                    chosen[faults, 0], chosen[faults, 1], chosen[faults, 2], chosen[faults, 4] = row, share, since, gain
        if best <= 0:
            break
        row = int(chosen[faults, 0])
        for clue in range(int(chosen[faults, 2]), len(rates)):
            rates[clue] += chosen[faults, 1] * weights[row, clue]
        ceiling[row], faults, score = 0.0, faults + 1, score + best
    for fault in range(faults):
        row, share, since = int(chosen[fault, 0]), chosen[fault, 1], int(chosen[fault, 2])
        chosen[fault, 3] = -share * exposures[row, since]
        for clue in range(since, len(rates)):
            without = max(rates[clue] - share * weights[row, clue], innocent[clue])
            chosen[fault, 3] += counts[clue] * np.log(rates[clue] / without)
    return score, chosen[:faults]
