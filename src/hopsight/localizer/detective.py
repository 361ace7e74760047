"""From trails to findings: files the clues, weighs them, and asks for the probes that would settle the rest."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from hopsight.localizer.blame import Fault, Inquiry
from hopsight.localizer.boundaries import LIKELY, UNKNOWN, Clue, Path, Symptom
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.culprits import MOST_BELIEF, Culprit, explain_away
from hopsight.localizer.dossier import Dossier
from hopsight.localizer.experiments import cross_checks
from hopsight.localizer.kinds import PATIENCE_S, kind_of
from hopsight.localizer.last_hops import LastHops
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.silence import Silence
from hopsight.localizer.verdict import LEAST_PROBES, SURE, Finding, Thresholds, decide
from hopsight.messages import Order, Trail
from hopsight.plan import Burst, Flow
from hopsight.records import Kind
from hopsight.topology.fabric import Fabric

ROUND_DROPS, SHORTEST_ROUND, LONGEST_ROUND = 3, 32, 12_000
STALE_S = 0.2  # a round that is older when it is summed up may have been overtaken by others
ROUND_WAIT_S, LINGER_WAIT_S, QUICK_ROUNDS, SLOW_ROUND_S, COLD_S = 0.7, 2.5, 16, 1.0, 6.0
MOST_LINGERING, SCARCE_ROUNDS, URGENT_ROUNDS = 48, 4, 4
LATE_COPY_LOOKS_S, SLOW_HOST_LOOKS_S = (1.7,), (0.25, 1.7, 4.0, 6.2)


def is_worth_pursuing(gain: float, share: float, background: float, thresholds: Thresholds) -> bool:
    """Loss too near the background leaves no sure clue, and long bursts after it only turn up more of the same."""
    is_faint = share < SURE * (share + background)
    return gain >= (thresholds.pursue_faint if is_faint else thresholds.pursue)


def round_length(share: float) -> int:
    return min(max(int(ROUND_DROPS / share), SHORTEST_ROUND), LONGEST_ROUND)


@dataclass
class Case:
    """A switch that more probes were ordered for."""

    rounds: int = 0
    busy_until: float = 0.0  # its order is under way
    ordered_at: float = 0.0
    awaited: float = 0.0  # probes. An order may come back in two parts, and must not then be followed by two.


class Detective:
    def __init__(
        self,
        fabric: Fabric,
        mirrors: Mirrors,
        surveyor: Surveyor,
        order: Callable[[int, Order], None],
        accuse: Callable[[Finding, list[Clue], Kind], None],
        thresholds: Thresholds,
    ) -> None:
        self._fabric, self._mirrors, self._surveyor = fabric, mirrors, surveyor
        self._order, self._accuse, self._thresholds = order, accuse, thresholds
        self.dossier, self.culprits = Dossier(fabric, mirrors), dict[int, Culprit]()
        self._cases: dict[tuple[Symptom, int], Case] = {}
        self._due: dict[tuple[Symptom, int], None] = {}  # to be weighed, in order of arrival
        self._dying_since: dict[int, float] = {}
        self._lingering: dict[Flow, float] = {}
        self._silence = Silence(surveyor.promised_loss)
        self._last_hops = LastHops(mirrors, surveyor, order)
        self._random = Random(0)

    def read(self, trails: list[Trail], now: float, age_s: float = 0.0) -> None:
        """The bursts of one round. They were sent side by side, so its tours show how the mirrors did meanwhile."""
        paths = [Path(self._fabric, trail, self._mirrors.is_dark) for trail in trails]
        controls: dict[int, float] = {}
        for tour in (path for path in paths if path.trail.flow.nic < 0):
            for at, hop in enumerate(tour.hops):
                if hop.switch >= self._fabric.first_tor:
                    controls[hop.switch] = max(controls.get(hop.switch, 0.0), tour.miss_chance(2 * at))
        self._mirrors.note_life(paths, now - age_s)
        self._last_hops.read([path for path in paths if not self._silence.has_seen(path)], now)
        first = self.dossier.crossings.written
        clues = sum(self._read(path, controls.get(path.tor, 1.0), now) for path in paths)
        if age_s > STALE_S and not clues:  # or probes sent before a fault began would clear its switch
            self.dossier.crossings.backdate(first, age_s)

    def _read(self, path: Path, tor_miss_chance: float, now: float) -> int:
        """Returns how many clues it filed."""
        trail = path.trail
        crossed = [self.culprits[switch] for switch in path.by_switch.keys() & self.culprits.keys()]
        if first_look := not self._silence.has_seen(path):
            self._mirrors.watch(path, now)
            self._wait_for_late_copies(path, now)
            for culprit in crossed:
                if culprit.is_rechecked_by(path):
                    culprit.saw_recheck(path)
        known = [culprit for culprit in crossed if culprit.explains(self._silence.first_look_at(path, now))]
        troubled = trail.flow.nic >= 0 and self._surveyor.is_troubled(path.tor)
        every = self.dossier.clues_in(path, now)
        clues, blind = self._silence.view(path, [c for c in every if not c.is_drowned], troubled, tor_miss_chance, now)
        news = [clue for clue in clues if not explain_away(known, clue, self.dossier.background(), now)]
        news = [clue for clue in news if not clue.is_drowned]  # by what known faults may spill there
        for clue in news:
            self._due |= dict.fromkeys((clue.symptom, switch) for switch in sorted(clue.switches() - {UNKNOWN}))
        murky = {2 * p.hop + p.side for clue in every if clue.is_drowned for p in clue.places if p.weight >= LIKELY}
        for culprit in known:
            (blind if culprit.kills else murky).update(culprit.shadow(path))
        self.dossier.file(path, news, blind, murky, now)
        for symptom in Symptom if trail.tag and first_look else ():
            if (case := self._cases.get((symptom, trail.tag - 1))) and case.rounds <= QUICK_ROUNDS:
                case.awaited -= trail.sent
                case.busy_until = case.busy_until if case.awaited > 0 else now
        return len(news)

    def _wait_for_late_copies(self, path: Path, now: float) -> None:
        """A burst that mattered, and was summed up before some switch's copies were in, is sent again to linger."""
        trail = path.trail
        if not trail.tag and not 0 < trail.sent - trail.answered < trail.sent / 2:
            return
        late = [switch for switch, counts in path.by_switch.items() if self._mirrors.is_late(switch, *counts)]
        if late:
            self._lingering = {flow: at for flow, at in self._lingering.items() if now - at < LINGER_WAIT_S + 1}
            if trail.flow not in self._lingering and len(self._lingering) < MOST_LINGERING:
                self._lingering[trail.flow] = now
                probes = min(2 * trail.sent, LONGEST_ROUND)
                self._order(
                    trail.prober,
                    Order([Burst(trail.flow, probes, True, trail.tag or late[0] + 1)], LATE_COPY_LOOKS_S, True),
                )

    def work(self, now: float, most_inquiries: int = 40) -> bool:
        """Returns whether more is waiting to be weighed."""
        self._silence.forget(now)
        for key, case in list(self._cases.items()):
            if now - case.ordered_at > COLD_S:
                del self._cases[key]
            elif 0 < case.busy_until <= now:
                case.busy_until, self._due[key] = 0.0, None
        for _ in range(most_inquiries):
            if not self._due:
                break
            symptom, switch = key = next(iter(self._due))
            del self._due[key]
            if inquiry := self.dossier.inquiry(
                symptom, switch, {c.switch for c in self.culprits.values() if c.kills}, now
            ):
                self._weigh(inquiry, symptom, switch, now)
        return bool(self._due)

    def _weigh(self, inquiry: Inquiry, symptom: Symptom, switch: int, now: float) -> None:
        near = {switch}.union(*(clue.likely for clue in inquiry.clues if switch in clue.likely and not clue.is_closed))
        score, faults = inquiry.explain()
        at_fault = {inquiry.theory(fault).switch for fault in faults}
        faults = [fault for fault in faults if inquiry.theory(fault).switch in near]
        for fault in faults:
            self.dossier.set_aside(inquiry.caused_by(fault))
            finding = decide(self._fabric, inquiry, score, fault, at_fault, self._thresholds)
            if finding and self._settle(finding, now):
                self._due[symptom, switch] = None  # what is left is weighed afresh
                return
        for fault in [*faults, *filter(None, [inquiry.strongest(inquiry.about(switch))] if not faults else [])]:
            self._pursue(inquiry, fault, now)
            self._due.pop((symptom, inquiry.theory(fault).switch), None)

    def _settle(self, finding: Finding, now: float) -> bool:
        """Names the switch if it was in view, and otherwise only remembers that the loss is there."""
        switch, since, mirrors = finding.switch, finding.clues[0].at, self._mirrors
        if finding.symptom is Symptom.DEAD_FLOW:
            self._dying_since[switch] = since
        elif now - self._dying_since.get(switch, -math.inf) < PATIENCE_S:
            return False  # a burst that was under way when the switch died looks like loss
        if finding.rests_on_clean_probes and not finding.is_still_happening(now):
            return False
        shown = finding.in_view
        if finding.symptom is Symptom.DEAD_FLOW and not mirrors.heard(switch, since):
            # Dead, or only unmirrored? A dead switch also stops carrying the probes that bounce off it.
            down = not self._surveyor.carrying[switch] and not mirrors.bypassed[switch]
            if not down and not mirrors.is_dark(switch):
                return False
            shown = shown if down and self._fabric.erspan[switch] else []
        elif finding.symptom is Symptom.DEAD_FLOW and shown:
            # A flow that dies on the way to a silent switch proves nothing against a live one: that one may be dead.
            shown = [clue for clue in shown if not clue.silent_switches() - {switch}]
            if len(shown) < LEAST_PROBES:
                return False
        if finding.peer is not None and not mirrors.heard(finding.peer, since):
            return False
        if not shown and any(c.path.by_switch[switch][1] < 0.9 * c.path.by_switch[switch][0] for c in finding.clues):
            return False  # it is in view, and more evidence will come
        if not (kind := kind_of(finding, mirrors, self._surveyor.carrying[switch], now)):
            return False
        share = 1.0 if finding.symptom is Symptom.DEAD_FLOW else finding.share
        culprit = self.culprits.setdefault(switch, Culprit(switch, share, now, set(), set()))
        if finding.peer is None or finding.maybe_wider:
            culprit.harms |= finding.harms
        if finding.peer is not None:
            culprit.peers.add(finding.peer)
        culprit.corrupts |= finding.symptom is Symptom.CORRUPTION
        culprit.share, culprit.belief, culprit.losing_at, culprit.clean_probes = share, MOST_BELIEF, now, 0
        culprit.inherited = False
        self.dossier.close(switch, share)
        self._surveyor.unlocated_at[[switch, *self._fabric.above[switch], *self._fabric.below[switch]]] = -math.inf
        for symptom in Symptom:
            self._cases.pop((symptom, switch), None)
        if shown:
            self._accuse(finding, shown, kind)
        return True

    def _pursue(self, inquiry: Inquiry, fault: Fault, now: float) -> None:
        theory, clues = inquiry.theory(fault), inquiry.caused_by(fault)
        if not clues or now - clues[-1].at > COLD_S:
            return
        if not is_worth_pursuing(fault.gain, fault.share, self.dossier.background(), self._thresholds):
            return
        clue, trail = clues[-1], clues[-1].path.trail
        if len(clues) == clue.count == 1 and clue.symptom is Symptom.LOSS and self._is_by_the_way(clue):
            return
        if any((case := self._cases.get((clue.symptom, s))) and case.busy_until > now for s in clue.switches()):
            return
        case = self._cases.setdefault((clue.symptom, theory.switch), Case())
        dead = clue.symptom is Symptom.DEAD_FLOW
        probes = SHORTEST_ROUND if dead else round_length(fault.share)
        repeated = dead or sum(c.count for c in clues) > 1
        others = cross_checks(self._fabric, clue, theory.switch, self._random) if repeated else []
        flows = [] if dead else [trail.flow]
        bursts = [Burst(flow, probes, True, theory.switch + 1) for flow in flows]
        bursts += [Burst(flow, max(SHORTEST_ROUND, probes // 2), True, theory.switch + 1) for flow in others]
        slow_hosts = trail.flow.nic >= 0 and self._has_slow_host(clue.path)
        # Where the evidence has to wait for scarce replies, several rounds go at once.
        rounds = SCARCE_ROUNDS if slow_hosts and not clue.found.skipped and not dead else 1
        bursts = [b._replace(probes=min(rounds * b.probes, LONGEST_ROUND)) if b.flow.nic >= 0 else b for b in bursts]
        case.awaited = sum(burst.probes for burst in bursts) / 2
        case.rounds, case.ordered_at = case.rounds + rounds, now
        case.busy_until = now + (SLOW_ROUND_S if case.rounds > QUICK_ROUNDS else ROUND_WAIT_S)
        if case.rounds > QUICK_ROUNDS and fault.gain > self._thresholds.fault:
            self._surveyor.unlocated_at[list(clue.switches() - {UNKNOWN})] = now
        if bursts:
            self._order(trail.prober, Order(bursts, SLOW_HOST_LOOKS_S * slow_hosts, case.rounds > URGENT_ROUNDS))

    def _has_slow_host(self, path: Path) -> bool:
        trail = path.trail
        return self._surveyor.is_troubled(path.tor) and bool(trail.burst_id or 2 * trail.answered < trail.sent)

    def _is_by_the_way(self, clue: Clue) -> bool:
        """Whether the burst was sent for another switch's sake. A lone drop there is nearly always background loss,
        and following it up would turn up more of the same. The scouts will raise it again if it is real."""
        trail = clue.path.trail
        if trail.tag:
            return trail.tag - 1 not in clue.switches()
        if trail.flow.nic >= 0 and self._surveyor.is_troubled(clue.path.tor):
            return clue.path.tor not in clue.switches()
        crossed = clue.path.by_switch.keys() & self.culprits.keys()
        return any(self.culprits[switch].is_rechecked_by(clue.path) for switch in crossed)
