"""Suspicions that are not settled yet: which are worth more probes, how many, and when to weigh them again."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from hopsight.localizer.blame import Fault, Inquiry
from hopsight.localizer.boundaries import UNKNOWN, Clue, Path, Symptom
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.culprits import Culprit
from hopsight.localizer.experiments import FRESH_FLOWS, cross_checks, flows_like
from hopsight.localizer.verdict import SURE, Thresholds
from hopsight.messages import PATIENT_LOOKS_S, Order, Trail
from hopsight.plan import Burst
from hopsight.rates import PURSUIT_S
from hopsight.topology.fabric import Fabric

ROUND_DROPS, SHORTEST_ROUND, LONGEST_ROUND = 3, 32, 12_000  # the drops that a burst is sized for; probes; probes
URGENT_ROUNDS = 4  # after these, the probers put new leads first
QUICK_ROUNDS, ROUND_WAIT_S = 16, 0.7  # each of these follows as soon as the last is back, or after this long
SLOW_ROUND_S = 1.0  # between later ones
SCARCE_ROUNDS = 4  # go at once where the evidence has to wait for scarce replies
COLD_S = 6.0  # without a clue or an order, a case is dropped
SLOW_HOST_LOOKS_S = (0.25, 1.7, 4.0, 6.2)


def is_worth_pursuing(gain: float, share: float, background: float, thresholds: Thresholds) -> bool:
    """Loss too near the background leaves no sure clue, and long bursts after it only turn up more of the same."""
    is_faint = share < SURE * (share + background)
    return gain >= (thresholds.pursue_faint if is_faint else thresholds.pursue)


def round_length(share: float) -> int:
    return min(max(int(ROUND_DROPS / share), SHORTEST_ROUND), LONGEST_ROUND)


def tag_of(switch: int) -> int:
    """For the bursts that are ordered for its sake. All others that leave a trail have tag 0."""
    return switch + 1


def _switch_of(tag: int) -> int:
    return tag - 1


@dataclass
class Case:
    """A switch that more probes were ordered for."""

    opened_at: float
    rounds: int = 0
    busy_until: float = 0.0  # its order is under way
    ordered_at: float = 0.0
    awaited: float = 0.0  # probes. An order may come back in two parts, and must not then be followed by two.


class Cases:
    def __init__(
        self,
        fabric: Fabric,
        surveyor: Surveyor,
        culprits: dict[int, Culprit],
        order: Callable[[int, Order], None],
        thresholds: Thresholds,
    ) -> None:
        self._fabric, self._surveyor, self._culprits = fabric, surveyor, culprits
        self._order, self._thresholds = order, thresholds
        self._open: dict[tuple[Symptom, int], Case] = {}
        self._random = Random(0)

    def pursue(self, inquiry: Inquiry, fault: Fault, background: float, now: float) -> None:
        switch, clues = inquiry.theory(fault).switch, inquiry.caused_by(fault)
        if not clues or now - clues[-1].at > COLD_S:
            return
        if not is_worth_pursuing(fault.gain, fault.share, background, self._thresholds):
            return
        clue, trail = clues[-1], clues[-1].path.trail
        if len(clues) == clue.count == 1 and clue.symptom is Symptom.LOSS and self._is_by_the_way(clue):
            return
        if any((case := self._open.get((clue.symptom, s))) and case.busy_until > now for s in clue.switches()):
            return
        slow_host = trail.flow.nic >= 0 and self._has_slow_host(clue.path)
        needs_replies = not clue.found.skipped and clue.symptom is not Symptom.DEAD_FLOW
        rounds = SCARCE_ROUNDS if slow_host and needs_replies else 1
        bursts = self._bursts(clues, switch, fault.share, rounds)
        case = self._open.setdefault((clue.symptom, switch), Case(now))
        case.awaited = sum(burst.probes for burst in bursts) / 2
        few_dead = clue.symptom is Symptom.DEAD_FLOW and len(clues) < FRESH_FLOWS  # more would crowd out the rest
        if slow_host and few_dead and clue.likely == {clue.path.tor}:
            bursts += [Burst(flow, SHORTEST_ROUND) for flow in flows_like(trail.flow, self._random)]
        case.rounds, case.ordered_at = case.rounds + rounds, now
        case.busy_until = now + (SLOW_ROUND_S if case.rounds > QUICK_ROUNDS else ROUND_WAIT_S)
        if now - case.opened_at > PURSUIT_S and fault.gain > self._thresholds.fault:
            # Behind slow hosts a case drags for want of sure probes, long after the leaves have been cleared.
            suspects = set.intersection(*(each.likely for each in clues)) if slow_host else clue.likely
            self._surveyor.unlocated_at[list(suspects - {UNKNOWN})] = now
        if bursts:
            dragging = case.rounds > URGENT_ROUNDS
            looks_s = SLOW_HOST_LOOKS_S if slow_host else PATIENT_LOOKS_S if dragging else ()
            self._order(trail.prober, Order(bursts, looks_s, dragging))

    def opened_at(self, symptom: Symptom, switches: set[int], now: float) -> float:
        """When the oldest case about any of them was opened."""
        return min([now, *(self._open[symptom, each].opened_at for each in switches if (symptom, each) in self._open)])

    def came_back(self, trail: Trail, now: float) -> None:
        """A burst that was ordered, at its first look."""
        for symptom in Symptom:
            if (case := self._open.get((symptom, _switch_of(trail.tag)))) and case.rounds <= QUICK_ROUNDS:
                case.awaited -= trail.sent
                if case.awaited <= 0:
                    case.busy_until = now

    def take_ripe(self, now: float) -> list[tuple[Symptom, int]]:
        """The cases whose orders have come back or run out of time since the last call."""
        self._open = {key: case for key, case in self._open.items() if now - case.ordered_at <= COLD_S}
        ripe = [key for key, case in self._open.items() if 0 < case.busy_until <= now]
        for key in ripe:
            self._open[key].busy_until = 0.0
        return ripe

    def close(self, switch: int) -> None:
        for symptom in Symptom:
            self._open.pop((symptom, switch), None)

    def _bursts(self, clues: list[Clue], switch: int, share: float, rounds: int) -> list[Burst]:
        """The newest clue's flow again unless it is dead, and cross-checks unless there has been only one drop."""
        clue, tag = clues[-1], tag_of(switch)
        dead = clue.symptom is Symptom.DEAD_FLOW
        probes = SHORTEST_ROUND if dead else round_length(share)
        bursts = [] if dead else [Burst(clue.path.trail.flow, probes, True, tag)]
        if dead or sum(each.count for each in clues) > 1:
            elsewhere = [each for each in clues if each.likely != clue.likely and not dead]
            checked = [clue, *elsewhere[-1:]]  # two neighbours in one round, since a huddle of them must be ruled out
            others = [flow for each in checked for flow in cross_checks(self._fabric, each, switch, self._random)]
            bursts += [Burst(flow, max(SHORTEST_ROUND, probes // 2), True, tag) for flow in others]
        return [b._replace(probes=min(rounds * b.probes, LONGEST_ROUND)) if b.flow.nic >= 0 else b for b in bursts]

    def _has_slow_host(self, path: Path) -> bool:
        trail = path.trail
        return self._surveyor.is_troubled(path.tor) and bool(trail.burst_id or 2 * trail.answered < trail.sent)

    def _is_by_the_way(self, clue: Clue) -> bool:
        """Whether the burst was sent for another switch's sake. A lone drop there is nearly always background loss,
        and following it up would turn up more of the same. The scouts will raise it again if it is real."""
        trail = clue.path.trail
        if trail.tag:
            return _switch_of(trail.tag) not in clue.switches()
        if trail.flow.nic >= 0 and self._surveyor.is_troubled(clue.path.tor):
            return clue.path.tor not in clue.switches()
        crossed = clue.path.by_switch.keys() & self._culprits.keys()
        return any(self._culprits[switch].is_rechecked_by(clue.path) for switch in crossed)
