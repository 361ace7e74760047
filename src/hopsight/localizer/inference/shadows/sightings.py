"""Where the shadows are lost, by their paths alone. A switch is *sighted* if no explanation does without it.

Lone losses are explained apart from runs that were lost whole, as by an outage or a black hole. A sighting names no
switch: a link's fault gives one at both ends, and a rack's hosts give one at their ToR. It only rules out the rivals of
marked losses (`vouched.py`).
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.shadows import END, LONE, SEVERAL, WHOLE
from hopsight.localizer.evidence.places import PROBES, RUNS, WAY
from hopsight.localizer.inference.explain import BARRED, MOST_CAUSES, Mixture, grow
from hopsight.localizer.inference.shadows.causes import FLOOR, are_at, list_causes, nodes_at
from hopsight.localizer.inference.shadows.window import Window
from hopsight.localizer.tuning import (
    CLEAR_ODDS,
    ENOUGH,
    FAULT_COST,
    LOUD,
    QUEUE_DROPS,
    RIVAL_ODDS,
    STRAY_SHAPE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import BOUNCE, NONE, WAYS

LEAST_LOSSES, MOST_LOSSES = 6, 1500  # chosen: for a sighting; and that are explained, as an even sample of more
LEAST_SHARE = 0.4  # chosen: of the loss on its paths. Less may be an error in the rate of a louder cause
MOST_RATE = 4 * LOUD  # chosen: marked probes soon show a louder fault, and its sighting would hide a quiet one
TURN_GAIN = 2.5  # derived: a loopback that turns at a switch takes its copies once, and other probes two or three times
# Derived: for a lone loss in a long run, against the shallowest full queue. A short run that is lost whole gives more.
LONE_ODDS = -math.log(RUN * QUEUE_DROPS[0] * (1 - QUEUE_DROPS[0]) ** (RUN - 1) / (1 - (1 - QUEUE_DROPS[0]) ** RUN))


class Sighting(NamedTuple):
    causes: np.ndarray  # CAUSE, of its switch and links; the one that has lost most comes first
    rate: float  # of that one
    way: int  # on which a marked probe is likeliest to be lost, for the copies that it takes
    traffic: int  # likewise
    is_routed: bool  # most of its losses were of probes to hosts
    unit: int  # RUNS if they were lost whole
    is_wide: bool  # its links alone do not explain them
    is_narrow: bool  # one of its links does, and the whole switch does not
    is_no_queue: bool  # a full one would have spoilt their runs in another way
    is_no_policer: bool  # likewise
    critical_odds: float  # against the loss that never pages


def sightings_in(window: Window, quiet: float, work: np.ndarray) -> tuple[dict[int, Sighting], set[int]]:
    """The sightings by node; and the nodes that the best explanation has, if only by a little. `quiet` is the loss that
    never pages. What they explain is added to `window.others`. `work` is counted down."""
    sightings, likely = dict[int, Sighting](), set[int]()
    for fate, unit in ((LONE, PROBES), (WHOLE, RUNS)):
        if len(numbers := np.flatnonzero(window.losses["fate"] == fate)) > LEAST_LOSSES:
            explanation = Explanation(window, numbers, unit, work)
            likely.update(explanation.margins)
            for node in [node for node, margin in explanation.margins.items() if margin > RIVAL_ODDS]:
                if found := explanation.sighting_of(node, quiet):
                    sightings.setdefault(node, found)
    return sightings, likely


class Explanation:
    """The few causes that best fit those `numbers` of the window's losses."""

    def __init__(self, window: Window, numbers: np.ndarray, unit: int, work: np.ndarray) -> None:
        every, row_of = math.ceil(len(numbers) / MOST_LOSSES), np.full(len(window.losses), NONE)
        self._window, self._unit, self._numbers = window, unit, (numbers := numbers[::every])
        row_of[numbers] = np.arange(len(numbers))
        tables = window.visits, window.starts, row_of, window.span_of, window.losses["traffic"].astype(np.int64)
        self._causes, *entries = list_causes(
            window.places.first, *tables, window.column, window.crossed, unit, 1 / every
        )
        self._mixture = Mixture._make([*entries, np.ones(len(numbers)), np.full(len(numbers), FLOOR), work])
        self._counts = np.zeros(len(self._causes))
        self._score = grow(self._mixture, self._counts, MOST_CAUSES)
        self.margins: dict[int, float] = {}  # for each node that it has, the odds against the best without that
        while self._mixture.work[0] > 0 and self._try_without_one():
            pass

    def _try_without_one(self) -> bool:
        """Tries doing without one more node, which may give a better explanation. False once all are tried."""
        places, which = self._window.places, self._causes["place"]
        nodes = (node for place in which[self._counts > 0].tolist() for node in nodes_at(places, place))
        if (node := next((node for node in nodes if node not in self.margins), NONE)) == NONE:
            return False
        other, fewer = _without(self._mixture, self._counts, np.logical_or(*are_at(places, node, which)))
        if other > self._score + 1:
            self._score, self._counts, self.margins = grow(self._mixture, fewer, MOST_CAUSES), fewer, {}
        else:
            self.margins[node] = self._score - other
        return True

    def sighting_of(self, node: int, quiet: float) -> Sighting | None:
        """The node's sighting, if it has one. None if the work runs out, since a better explanation may be missed."""
        window, mixture, counts = self._window, self._mixture, self._counts
        is_inside, is_link = are_at(window.places, node, self._causes["place"])
        used = np.flatnonzero((is_inside | is_link) * counts)
        used, every = used[np.argsort(-counts[used])], np.flatnonzero(counts)
        own, shares, events = _rates_by(mixture, used, counts[used]), np.zeros(len(window.losses)), counts[used].sum()
        shares[self._numbers] = own / (FLOOR + _rates_by(mixture, every, counts[every]))
        window.others[self._numbers] += own
        scale = min(1.0, 2 * ENOUGH / events)  # lest a small error in the model add up
        cause = self._causes[used[0]]
        rate = float(counts[used[0]] / cause["probed"])
        if events < LEAST_LOSSES or shares @ shares < LEAST_SHARE * events or scale * self.margins[node] < RIVAL_ODDS:
            return None
        if not cause["goes_on"] or rate > MOST_RATE:
            return None
        against_queue, against_policer = self._odds_against_gear(cause, shares)
        if self._unit == RUNS and against_queue < -WIDE_MARGIN * events:
            return None  # heavy loss takes some short runs whole by chance
        is_alike = is_inside if is_inside[used[0]] else is_link
        is_told = scale * (self._score - _without(mixture, counts, is_alike)[0]) > RIVAL_ODDS
        sighting = Sighting(
            self._causes[used],
            rate,
            *self._best_way(node, shares, int(cause["first"])),
            bool(2 * shares @ (window.losses["nic"] >= 0) > events),
            self._unit,
            bool(is_told and is_inside[used[0]]),
            bool(is_told and is_link[used[0]] and len(used) == 1),
            against_queue > RIVAL_ODDS,
            against_policer > RIVAL_ODDS,
            scale * (self._score - self._score_if_quiet(is_inside | is_link, quiet)) - CLEAR_ODDS,
        )
        return sighting if mixture.work[0] > 0 else None

    def _best_way(self, node: int, shares: np.ndarray, first: int) -> tuple[int, int]:
        """The way and class with the most loss for each copy, by a low estimate, from that span on."""
        window, rates = self._window, np.zeros((WAYS, self._window.crossed.shape[2]))
        for way, traffic in np.ndindex(rates.shape):
            place = window.places.first[node] + WAY + way
            lost = shares @ window.weights_at(place, traffic, 0, first)
            probed = window.crossed[first:, window.column[place], traffic, :, self._unit].sum()
            rates[way, traffic] = (lost - 1.5 * math.sqrt(lost)) / (probed + 1) * (TURN_GAIN if way == BOUNCE else 1)
        return divmod(int(rates.argmax()), rates.shape[1])

    def _odds_against_gear(self, cause: np.void, shares: np.ndarray) -> tuple[float, float]:
        """The odds against a full queue, and against a policer. Every run there that looks like theirs is for them."""
        losses, stray = self._window.losses, math.log(STRAY_SHAPE)
        weights = self._window.weights_at(*cause.item()[:5]).clip(max=1)
        lone, several, ends = (float(weights @ (losses["fate"] == fate)) for fate in (LONE, SEVERAL, END))
        if self._unit == RUNS:  # such a queue spoils five runs in part for each that it takes whole
            return float(LONE_ODDS * shares @ (weights > 0) - lone + stray * several), 0.0
        in_long_runs = float(shares @ ((weights > 0) & (losses["run"] >= RUN)))
        return LONE_ODDS * in_long_runs + stray * several, -stray * (in_long_runs - ends)

    def _score_if_quiet(self, is_own: np.ndarray, quiet: float) -> float:
        """The best score if one of those causes loses just what never pages, and the rest of them nothing."""
        mixture, own, others = self._mixture, np.flatnonzero(is_own), np.flatnonzero(self._counts * ~is_own)
        rates, counts = FLOOR + _rates_by(mixture, others, self._counts[others]), quiet * self._causes["probed"][own]
        best = [_gains(mixture, own, counts, rates).argmax()]
        with_it = mixture._replace(floors=FLOOR + _rates_by(mixture, own[best], counts[best]))
        return float(_without(with_it, self._counts, is_own)[0] - counts[best].sum() - FAULT_COST)


def warm_up() -> None:
    """Compiles the loops that only a sighting needs."""
    none = np.zeros(0, np.int64)
    mixture = Mixture._make([none, none, *np.zeros((5, 1))])
    _gains(mixture, none, np.zeros(0), _rates_by(mixture, none, np.zeros(0)))


def _without(mixture: Mixture, counts: np.ndarray, is_barred: np.ndarray) -> tuple[float, np.ndarray]:
    """The score and the counts of the best explanation that is left."""
    fewer = counts * ~is_barred
    return grow(mixture._replace(costs=np.where(is_barred, BARRED, mixture.costs)), fewer, 2 * MOST_CAUSES), fewer


@kernel
def _rates_by(mixture, causes, counts):
    rates = np.zeros(len(mixture.floors))
    for number, cause in enumerate(causes):
        for at in range(mixture.starts[cause], mixture.starts[cause + 1]):
            rates[mixture.rows[at]] += counts[number] * mixture.chances[at]
    return rates


@kernel
def _gains(mixture, causes, counts, rates):
    """What each of those causes would add to the log likelihood by itself, with that count."""
    gains = -counts
    for number, cause in enumerate(causes):
        for at in range(mixture.starts[cause], mixture.starts[cause + 1]):
            gains[number] += math.log1p(counts[number] * mixture.chances[at] / rates[mixture.rows[at]])
    return gains
