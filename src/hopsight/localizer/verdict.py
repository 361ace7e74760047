"""When an explanation is good enough to wake someone, and how much of its detail may be claimed."""

from collections.abc import Container
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product

import numpy as np

from hopsight.localizer import blame
from hopsight.localizer.blame import Fault, Inquiry
from hopsight.localizer.boundaries import LIKELY, Clue, Symptom
from hopsight.messages import LOUD_SHARE
from hopsight.topology.fabric import Fabric


@dataclass(frozen=True)
class Thresholds:
    """In natural-log odds. journal/false-alarms.md derives them."""

    fault: float = 17.0  # net gain that shows there is a fault at all
    switch: float = 9.0  # what the best explanation must lose by leaving the switch out
    huddled: float = 3.0  # and how much more, if a known fault may hide the loss of a neighbour that fits as well
    detail: float = 5.0  # and by leaving out a link or a chip, if that is to be named too
    witnesses: float = 5.8  # against two wrong probes in the alert's list, or it waits a little for better ones
    pursue: float = 1.5  # gain at which more probes are worth sending
    pursue_faint: float = 4.5  # the same for a share that is near the background


LEAST_PROBES, SURE = 3, 0.9
LINK_SIGHTINGS, STALLED_SIGHTINGS = 3, 7  # rounds that showed the loss
FRESH_S, LIGHTER = 1.0, 5  # loss that is this recent, and at most this many times lighter, is still happening
ENDED = 5.0  # log odds
HASTY_DOUBT, LAST_LOOK_S = 0.03, 5.9  # an alert with no surer probe waits this long from its first burst's first look
RECENT_S = 7.0  # as long as the last look at a burst to stalled hosts may take


@dataclass
class Finding:
    inquiry: Inquiry
    fault: Fault
    explanation: list[Fault]  # that one, and the others that were fitted with it
    switch: int
    peer: int | None
    chip: int | None
    clues: list[Clue]  # those that the fault caused, almost surely
    margin: float
    maybe_wider: bool = False  # than the link with `peer`
    others: set[int] = field(default_factory=set)  # the far ends of the links that may be just as bad

    @property
    def crossed(self) -> float:
        return self.inquiry.exposures[self.fault.theory, self.fault.since]

    @property
    def spared(self) -> float:
        """Of dead flows: how many others have crossed the same way, and lived."""
        return self.crossed - self.inquiry.weights[self.fault.theory, self.fault.since :].sum()

    @cached_property
    def in_view(self) -> list[Clue]:
        """The clues that may be shown, if enough: the switch is at their boundary, and its mirror worked for them."""
        shown = [
            clue
            for clue in self.clues
            if self.switch in clue.boundary()
            and (clue.symptom is Symptom.DEAD_FLOW or clue.path.was_mirrored_by(self.switch))
        ]
        return shown if sum(clue.count for clue in shown) >= LEAST_PROBES else []

    @property
    def symptom(self) -> Symptom:
        return self.clues[0].symptom

    @property
    def harmed(self) -> int:
        """Behind stalled hosts few clues are sure, and those alone would make the loss seem far lighter."""
        if self.symptom is Symptom.DEAD_FLOW:
            return len(self.clues)
        unsure = (clue for clue in self.inquiry.caused_by(self.fault) if clue.path.trail.burst_id)
        return sum(clue.found.probes for clue in {id(clue): clue for clue in (*self.clues, *unsure)}.values())

    @property
    def sides(self) -> set[int]:
        places = ((clue.path.hops[place.hop], place) for clue in self.clues for place in clue.places)
        return {place.side for hop, place in places if hop.switch == self.switch and place.weight >= LIKELY}

    @property
    def harms(self) -> set[tuple[int, bool, bool]]:
        """The side of the ingress copy, `from_below` and `to_below` of each way through it that is taken to be bad."""
        theory = self.inquiry.theory(self.fault)
        trait, value = (theory.trait, theory.value) if theory.switch == self.switch else (blame.ANY, 0)
        return {
            (side, from_below, to_below)
            for side, from_below, to_below in product(self.sides, (False, True), (False, True))
            if trait >= blame.CHIP_IN or value == (0, from_below, to_below, from_below and to_below)[trait]
        }

    @cached_property
    def ends(self) -> set[int]:
        """The switches that every clue would fit."""
        return set.intersection(*(clue.likely for clue in self.clues))

    @property
    def rests_on_clean_probes(self) -> bool:
        """Whether every clue would fit some one neighbour too, which only its clean crossings have cleared."""
        return len(self.ends) > 1

    @property
    def seems_over(self) -> bool:
        """The clues of a burst to slow hosts are dated by its first look, so they always seem to have stopped."""
        trail = self.clues[-1].path.trail
        is_prompt = trail.flow.nic < 0 or not trail.burst_id
        return self.symptom is Symptom.LOSS and is_prompt and self.inquiry.gain_by_ending(self.fault) > ENDED

    def hangs_on_its_onset(self, rivals: set[int], levels: np.ndarray, now: float) -> bool:
        """Whether later rounds alone would blame one of the `rivals` instead. A quiet fault's first round soon weighs
        little among the rest; a loud one's goes on counting."""
        if self.fault.share < LOUD_SHARE and now - self.clues[0].at > FRESH_S:
            return False
        blamed = self.inquiry.blamed_after_onset(self.fault, levels)
        fitted = {self.inquiry.theory(fault).switch for fault in self.explanation}
        return self.switch not in blamed and bool(rivals & blamed - fitted)

    def awaits_replies(self, now: float) -> bool:
        """Whether late replies may yet weed out lost copies from its probes, before the first burst's last look."""
        unsure = (c.path.trail.burst_id and c.innocent > HASTY_DOUBT * self.fault.share for c in self.clues)
        first = self.inquiry.caused_by(self.fault)[0]
        return all(unsure) and now - first.at < LAST_LOOK_S

    def is_news(self, now: float) -> bool:
        """Whether enough of what may be shown is recent, and from more than one burst. A theory has a start but no
        end, so one stray drop could otherwise revive a fault that is long over."""
        recent = [clue for clue in self.in_view if now - clue.at <= RECENT_S]
        return sum(clue.count for clue in recent) >= LEAST_PROBES and len({id(clue.path) for clue in recent}) > 1

    def is_still_happening(self, now: float) -> bool:
        """Once a fault has stopped, clean crossings clear the guilty switch as well as any other. So the loss
        must have been seen again, about as heavy, by a burst that was sent beside the cross-checks. Slow hosts
        tell of that only seconds later: there it must have been seen beside several rounds of them."""
        again = [
            clue
            for clue in self.inquiry.caused_by(self.fault)
            if clue.path.trail.tag and clue.found.probes >= self.fault.share * clue.path.trail.sent / LIGHTER
            if clue.at > self.clues[0].at
        ]
        slow_rounds = {clue.at for clue in again if clue.path.trail.burst_id}
        return len(slow_rounds) >= LINK_SIGHTINGS or any(now - clue.at <= FRESH_S for clue in again)

    @property
    def always_beside(self) -> set[int]:
        """The neighbours that every harmed probe came from, or was bound for."""
        hops = ([hop for hop in clue.path.hops if hop.switch == self.switch] for clue in self.clues)
        return set.intersection(*({end for hop in some for end in (hop.source, hop.following)} for some in hops))

    @property
    def share(self) -> float:
        return min(1.0, self.harmed / self.crossed)


def decide(
    fabric: Fabric,
    inquiry: Inquiry,
    score: float,
    fault: Fault,
    faults: list[Fault],
    thresholds: Thresholds,
    known: Container[int] = (),
) -> Finding | None:
    """One of the best explanation's `faults` stands if it is strong, and none without its switch comes close.
    The `known` switches were found at fault earlier."""
    at_fault = {inquiry.theory(each).switch for each in faults if LIGHTER * each.share > fault.share}

    def worth(theories: np.ndarray) -> float:
        """A search from nothing may go astray at its first pick, so one also starts from the other faults."""
        kept = [each for each in faults if not theories[each.theory]]
        afresh, _ = inquiry.explain_either_way(fabric.level, ~theories)
        return score - max(afresh, inquiry.explain_beside(kept, ~theories))

    def as_one_theory(end: int, allowed: np.ndarray | bool = True) -> float:
        elsewhere = [each for each in faults if inquiry.theory(each).switch not in ends]
        return inquiry.explain_beside(elsewhere, inquiry.about(end) & allowed, most=1)

    def is_on(port: np.ndarray) -> bool:
        lead = inquiry.lead_after_onset(fault, inquiry.about(switch) & ~port)
        return lead >= thresholds.detail and worth(port) >= thresholds.detail

    def on_chip(switch: int, chip: int | None) -> np.ndarray:
        ports = [peer for peer, its in fabric.chips.get(switch, {}).items() if its == chip]
        matches = np.where(inquiry.trait < blame.PORT_IN, inquiry.value == chip, np.isin(inquiry.value, ports))
        return inquiry.about(switch) & (inquiry.trait >= blame.CHIP_IN) & matches

    switch, _, trait, value, _ = inquiry.theory(fault)
    if fault.gain - inquiry.penalty[fault.theory] < thresholds.fault:
        return None
    sure = (inquiry.certainty(fault) >= SURE) & (inquiry.weights[fault.theory] >= LIKELY)
    clues = [clue for clue, kept in zip(inquiry.clues, sure, strict=True) if kept and not clue.is_closed]
    ends = set.intersection(*(clue.likely for clue in clues)) if clues else set()
    # A neighbour that all the clues would fit as well is not cleared if it has a like fault, or was not weighed.
    if not clues or any(end in at_fault or not inquiry.about(end).any() for end in ends - {switch}):
        return None
    margin = worth(inquiry.about(switch))
    # With hundreds of drops, two theories together fit better than one. A rival must not pay twice for that.
    for end in ends - {switch} if margin >= thresholds.switch else ():
        margin = min(margin, as_one_theory(switch) - as_one_theory(end))
    if margin >= thresholds.switch:
        on_link = trait >= blame.PORT_IN and value >= 0 and is_on(inquiry.port_to(switch, value))
        chip = fabric.chips.get(switch, {}).get(value) if trait >= blame.PORT_IN else value
        chip = chip if trait >= blame.CHIP_IN and worth(on_chip(switch, chip)) >= thresholds.detail else None
        return Finding(inquiry, fault, faults, switch, value if on_link else None, chip, clues, margin)

    # Two ends of one link cannot be told apart. Name both, once other links of each have been seen to be clean,
    # or when round after round has not been able to show it.
    sightings = len({clue.at for clue in clues})
    if len(ends) != 2 or sightings < LINK_SIGHTINGS:
        return None
    wider = inquiry.trait < blame.PORT_IN
    # Bursts that straddle a loud fault's onset give each link its own share. The end that bad links share is named.
    links = [{one.switch, one.value} for one in map(inquiry.theory, faults) if min(trait, one.trait) >= blame.PORT_IN]
    shared = {end: sum(end in link for link in links if link != ends) for end in ends}
    peer, switch = sorted(
        ends, key=lambda end: (shared[end], as_one_theory(end, wider) + thresholds.detail * (end in known))
    )
    chips = fabric.chips.get(switch, {})
    link = inquiry.port_to(switch, peer) | inquiry.port_to(peer, switch)
    is_link = worth(link) >= thresholds.detail
    chip = chips.get(peer) if is_link or worth(link | on_chip(switch, chips.get(peer))) >= thresholds.detail else None
    side = fabric.below[switch] if peer in fabric.below[switch] else fabric.above[switch]
    others = set() if is_link else {end for end in side if end != peer and chip in (None, chips.get(end))}
    if others and sightings < STALLED_SIGHTINGS:
        return None
    if (margin := worth(inquiry.about(switch) | inquiry.port_to(peer, switch))) < thresholds.switch:
        return None
    return Finding(inquiry, fault, faults, switch, peer, chip, clues, margin, not is_link, others)
