"""Switches already found at fault: their loss is no news, and they are probed until they are seen to be clean."""

import math
from dataclasses import dataclass, field
from itertools import product

from hopsight.localizer.boundaries import AFTER, BEFORE, LIKELY, UNKNOWN, Clue, Hop, Path, Symptom
from hopsight.localizer.rechecks import rechecks_of
from hopsight.messages import KILLING_SHARE
from hopsight.plan import Flow
from hopsight.records import AlertEvent
from hopsight.topology.fabric import Fabric

# Clean for this long, so that a flapping fault is one alert, and for enough probes that the old rate
# would have harmed this many.
CLEAN_S, CLEAN_DROPS = 40.0, 10
IN_FLIGHT_S, LOSING_S, UNSEEN_MEMORY_S = 2.5, 6.0, 10.0
DROWNING_SPILL = 2e-4  # of a burst's probes; beside so many, 0.1% of loss is no surprise
SPARED = 10  # times fewer losses than a fault would have caused
OWN_WEIGHT = 0.5  # a short recheck alone puts the chance of a lost copy at up to a third
STILL_LOSING, MOST_BELIEF = 7.0, 12.0  # log odds; one background drop is not enough


@dataclass
class Culprit:
    switch: int
    share: float  # of the probes in flows that it harms
    losing_at: float
    harms: set[tuple[int, bool, bool]]  # see Finding.harms; none if only links are bad
    peers: set[int]  # the far ends of its bad links
    corrupts: bool = False
    recheck: list[tuple[int, Flow]] = field(default_factory=list)  # none for a switch that may not be named
    always_beside: set[int] = field(default_factory=set)  # see Finding.always_beside
    belief: float = MOST_BELIEF
    clean_probes: int = 0
    inherited: bool = False  # known only from the ledger, so `losing_at` is just when it was read
    rechecked: int = 0  # probes, for the console's curve
    rechecks_lost: int = 0
    uncleared: set[int] = field(default_factory=set)  # neighbours whose own link to it would leave the same clues

    @classmethod
    def of_alert(cls, fabric: Fabric, alert: AlertEvent, now: float) -> "Culprit":
        share = alert.loss.estimate if alert.loss and alert.kind in ("loss", "corruption") else 1.0
        flows = rechecks_of(fabric, alert)
        sides = {True: {BEFORE}, False: {AFTER}, None: {BEFORE, AFTER}}[alert.eats_copies]
        peers = {fabric.number[alert.peer]} if alert.peer in fabric.number else set()
        is_wide = not peers or (alert.maybe_wider and alert.chip is None)
        harms = set(product(sides, (False, True), (False, True))) if is_wide else set()
        return cls(fabric.number[alert.switch], share, now, harms, peers, alert.kind == "corruption", flows)

    @property
    def kills(self) -> bool:
        return self.share >= KILLING_SHARE

    def strikes(self, hop: Hop, side: int) -> bool:
        if hop.switch != self.switch:
            return hop.switch in self.peers and self.switch == (hop.following if side == AFTER else hop.source)
        on_link = any(end in self.peers or (end == UNKNOWN and self.peers) for end in (hop.source, hop.following))
        return on_link or (side, hop.from_below, hop.to_below) in self.harms

    def weight_in(self, clue: Clue) -> float:
        """The chance that a probe which this fault dropped would leave that clue."""
        if not {Symptom.DEAD_FLOW: self.kills, Symptom.CORRUPTION: self.corrupts}.get(clue.symptom, True):
            return 0.0
        return max((chance for at, side, chance in clue.places if self.strikes(clue.path.hops[at], side)), default=0.0)

    def spared(self, path: Path) -> bool:
        """Whether the burst lost far too few for this fault to have been at work on it. A black hole spares most."""
        return self.share * path.trail.sent > SPARED * (path.trail.sent - path.trail.answered + 3)

    def shadow(self, path: Path) -> set[int]:
        """The places on a path at which any other fault's drops would be put down to this one, or drowned by it."""
        struck = [(at, side) for at, hop in enumerate(path.hops) for side in (BEFORE, AFTER) if self.strikes(hop, side)]
        least_weight = LIKELY if self.spared(path) else min(LIKELY, DROWNING_SPILL / self.share)
        return {place for at, side in struck for place in path.confused_with(at, side, least_weight)}

    def is_rechecked_by(self, path: Path) -> bool:
        return any(flow == path.trail.flow for _, flow in self.recheck)

    def saw_loss(self, clue: Clue, background: float, now: float) -> None:
        count = clue.found.probes if clue.symptom is Symptom.DEAD_FLOW else clue.count
        self.belief = min(MOST_BELIEF, self.belief + count * math.log1p(self.share / (clue.innocent + background)))
        self.rechecks_lost += clue.found.probes
        if self.belief >= STILL_LOSING:
            self.losing_at, self.clean_probes, self.inherited = now, 0, False

    def adopt(self, losing_at: float, now: float) -> None:
        """Takes another localizer's word for when the loss was last seen. It still has to see clean probes itself."""
        if self.inherited:
            self.losing_at = min(self.losing_at, losing_at)
            self.belief *= self.is_losing(now)

    def saw_recheck(self, path: Path) -> None:
        """Only probes that were seen beyond the switch count, so silence alone never resolves an alert."""
        passed = min(path.trail.passed[2 * at] for at, hop in enumerate(path.hops) if hop.switch == self.switch)
        self.belief = max(0.0, self.belief - self.share * passed)
        self.clean_probes += passed
        self.rechecked += path.trail.sent

    def went_unwatched(self, seconds: float, now: float) -> None:
        """Time without probes is not clean time, and the fault may have come back in it."""
        if self.recheck and not self.is_losing(now):
            self.losing_at += min(seconds, now - self.losing_at - LOSING_S)
        self.clean_probes = 0

    def explains(self, now: float) -> bool:
        """Once its rechecks come back clean, loss beside it is news again: it may be a neighbour's."""
        return self.belief >= STILL_LOSING or now - self.losing_at < IN_FLIGHT_S

    def is_losing(self, now: float) -> bool:
        return now - self.losing_at < LOSING_S

    def may_be_losing(self, at: float) -> bool:
        """Rechecks can miss a narrow fault. It is found again only once the probers follow its leads anew."""
        return self.explains(at) or self.is_losing(at - IN_FLIGHT_S)

    def is_clean(self, now: float) -> bool:
        return now - self.losing_at >= CLEAN_S and self.clean_probes * self.share >= CLEAN_DROPS


def explain_away(near: list[Culprit], clue: Clue, background: float, now: float) -> bool:
    """Whether a known fault is the likely cause. If not, what known faults could spill here is added to `innocent`."""
    weights = [(culprit, culprit.weight_in(clue)) for culprit in near]
    likely = [culprit for culprit, weight in weights if weight >= LIKELY]
    # If two could have done it, neither's alert is kept open by it. Nor by what is more likely a new fault beside it.
    is_its_own = len(likely) == 1 and likely[0].weight_in(clue) >= OWN_WEIGHT
    if is_its_own and (likely[0].is_rechecked_by(clue.path) or not likely[0].recheck):
        likely[0].saw_loss(clue, background, now)
    if not likely and clue.symptom is Symptom.LOSS:
        clue.innocent += sum(2 * one.share * weight for one, weight in weights if not one.spared(clue.path))
    return bool(likely)
