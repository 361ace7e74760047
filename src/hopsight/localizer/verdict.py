"""When an explanation is good enough to wake someone, and what the alert then says."""

import math
from dataclasses import dataclass
from itertools import product

from hopsight.localizer import blame
from hopsight.localizer.blame import Fault, Inquiry, Theory
from hopsight.localizer.boundaries import BEFORE, LIKELY, Clue, Symptom
from hopsight.localizer.rechecks import recheck_rows
from hopsight.records import AlertEvent, Evidence, Loss
from hopsight.topology.fabric import Fabric


@dataclass(frozen=True)
class Thresholds:
    """In natural-log odds. journal/false-alarms.md derives them."""

    fault: float = 17.0  # net gain that shows there is a fault at all
    switch: float = 9.0  # what the best explanation must lose by leaving the switch out
    pursue: float = 1.5  # gain at which more probes are worth sending
    pursue_faint: float = 4.5  # the same for a share that is near the background


LEAST_PROBES, MOST_PROBES, MOST_RECHECKS = 3, 40, 6
SURE, LINK_SIGHTINGS = 0.9, 3
FRESH_S = 1.0


@dataclass
class Finding:
    theory: Theory
    switch: int
    peer: int | None
    clues: list[Clue]  # those that the fault caused, almost surely
    crossed: float
    margin: float

    @property
    def symptom(self) -> Symptom:
        return self.clues[0].symptom

    @property
    def harmed(self) -> int:
        return sum(1 if clue.symptom is Symptom.DEAD_FLOW else clue.found.probes for clue in self.clues)

    @property
    def sides(self) -> set[int]:
        places = ((clue.path.hops[place.hop], place) for clue in self.clues for place in clue.places)
        return {place.side for hop, place in places if hop.switch == self.switch and place.weight >= LIKELY}

    @property
    def harms(self) -> set[tuple[int, bool, bool]]:
        """The side of the ingress copy, `from_below` and `to_below` of each way through it that is taken to be bad."""
        trait, value = (self.theory.trait, self.theory.value) if self.theory.switch == self.switch else (blame.ANY, 0)
        return {
            (side, from_below, to_below)
            for side, from_below, to_below in product(self.sides, (False, True), (False, True))
            if trait >= blame.CHIP_IN or value == (0, from_below, to_below, from_below and to_below)[trait]
        }

    @property
    def rests_on_clean_probes(self) -> bool:
        """Whether every clue would fit some one neighbour too, which only its clean crossings have cleared."""
        return len(set.intersection(*(clue.switches() for clue in self.clues))) > 1

    def is_still_happening(self, now: float) -> bool:
        """Once a fault has stopped, clean crossings clear the guilty switch as well as any other."""
        return now - self.clues[-1].at <= FRESH_S and self.clues[0].at < self.clues[-1].at

    @property
    def share(self) -> float:
        return min(1.0, self.harmed / self.crossed)


def decide(inquiry: Inquiry, score: float, fault: Fault, thresholds: Thresholds) -> Finding | None:
    """A fault of the best explanation stands if it is strong, and no explanation without its switch comes close."""
    theory = inquiry.theory(fault)
    if fault.gain - inquiry.penalty[fault.theory] < thresholds.fault:
        return None
    sure = (inquiry.certainty(fault) >= SURE) & (inquiry.weights[fault.theory] >= 0.2)
    clues = [clue for clue, kept in zip(inquiry.clues, sure, strict=True) if kept]
    if not clues:
        return None
    crossed = inquiry.exposures[fault.theory, fault.since]
    on_port = theory.trait >= blame.PORT_IN and theory.value >= 0
    margin = score - inquiry.explain(~inquiry.about(theory.switch))[0]
    if margin >= thresholds.switch:
        return Finding(theory, theory.switch, theory.value if on_port else None, clues, crossed, margin)

    # Two ends of one link cannot be told apart. Name both, once other links of each have been seen to be clean.
    ends = set.intersection(*(clue.switches() for clue in clues))
    if len(ends) != 2 or len({clue.at for clue in clues}) < LINK_SIGHTINGS:
        return None
    wider = inquiry.trait < blame.PORT_IN
    peer, switch = sorted(
        ends, key=lambda end: inquiry.explain(inquiry.about(end) & wider, inquiry.penalty / 100, 1)[0]
    )
    margin = score - inquiry.explain(~inquiry.about(switch) & ~inquiry.port_to(peer, switch))[0]
    return Finding(theory, switch, peer, clues, crossed, margin) if margin >= thresholds.switch else None


def witnesses(finding: Finding, rivals: set[int]) -> list[Clue]:
    """The clues that may be shown: the switch is at their boundary, and its mirror was working for them. Those
    that one of the other faulty switches could have caused are left out, if enough remain."""
    shown = []
    for clue in finding.clues:
        passed, missed = clue.path.by_switch[finding.switch]
        if finding.switch in clue.boundary() and (clue.symptom is Symptom.DEAD_FLOW or missed < 0.9 * passed):
            shown.append(clue)
    undisputed = [clue for clue in shown if not clue.switches() & rivals - {finding.switch}]
    return next((clues for clues in (undisputed, shown) if sum(clue.count for clue in clues) >= LEAST_PROBES), [])


def firing(fabric: Fabric, finding: Finding, shown: list[Clue], down: bool, seq: int, at: float) -> AlertEvent:
    def name(switch: int | None) -> str | None:
        return fabric.names[switch] if switch is not None and switch >= 0 else None

    evidence = [
        Evidence(
            probe_id=str(probe_id),
            leg="probe" if clue.path.hops[clue.places[0].hop].outward else "reply",
            last_seen=name(clue.boundary()[0]),
            next=name(clue.boundary()[1]),
            path=[name(hop.switch) for hop in clue.path.hops],
            last_point=clue.found.point,
        )
        for clue in shown[-MOST_PROBES:]
        for probe_id in clue.found.probe_ids[: max(1, MOST_PROBES // len(shown))]
    ]
    theory = finding.theory
    on_chip = theory.switch == finding.switch and theory.trait in (blame.CHIP_IN, blame.CHIP_OUT)
    chip = theory.value if on_chip else fabric.chips.get(finding.switch, {}).get(finding.peer or -1)
    flows = dict.fromkeys(clue.path.trail[:2] for clue in reversed(shown))
    return AlertEvent(
        switch=fabric.names[finding.switch],
        seq=seq,
        state="firing",
        kind=_kind(finding, down),
        at=at,
        peer=name(finding.peer),
        chip=chip,
        direction=_direction(finding, shown),
        loss=Loss.measured(finding.harmed, finding.crossed),
        evidence=evidence,
        eats_copies=finding.sides == {BEFORE} if len(finding.sides) == 1 else None,
        ruled_out=_ruled_out(fabric, finding, shown),
        recheck=recheck_rows(fabric, list(flows)[:MOST_RECHECKS]),
    )


def _kind(finding: Finding, down: bool):
    if finding.symptom is Symptom.DEAD_FLOW:
        return "down" if down else "loss" if finding.share > 0.9 else "blackhole"
    return "corruption" if finding.symptom is Symptom.CORRUPTION else "loss"


def _direction(finding: Finding, shown: list[Clue]):
    """What all the harmed probes had in common. A direction that no probe has tested is not claimed to be clean."""
    places = [(clue.path.hops[place.hop], place) for clue in shown for place in clue.places]
    ways = {
        (hop.from_below, hop.to_below) for hop, place in places if hop.switch == finding.switch and place.weight >= 0.2
    }
    if ways == {(True, True)}:
        return "across"
    if not any(from_below for from_below, _ in ways) or all(to_below for _, to_below in ways):
        return "down"
    return "up" if all(from_below for from_below, _ in ways) or not any(to_below for _, to_below in ways) else "any"


def _ruled_out(fabric: Fabric, finding: Finding, shown: list[Clue]) -> list[str]:
    mirror = [clue.path.by_switch[finding.switch] for clue in shown]
    passed, missed = (sum(counts) for counts in zip(*mirror, strict=True))
    reasons = ["busy or silent hosts: these probes were harmed at a hop boundary, not at a host"]
    if finding.symptom is Symptom.LOSS:
        reasons.append(f"lost mirror copies: {missed / passed:.1%} of its copies were missing, too few to explain this")
        reasons.append("background loss: its peers lose far less")
    rivals = set().union(*(clue.switches() for clue in shown)) - {finding.switch, finding.peer}
    if names := sorted(fabric.names[rival] for rival in rivals if rival >= 0):
        odds = f"10^{min(finding.margin / math.log(10), 99):.0f}"
        reasons.append(f"its neighbours {', '.join(names[:8])}: faults there fit the evidence {odds} times worse")
    return reasons
