"""From trails to findings: files the clues, weighs them, and leaves what is not yet settled to `cases`."""

import math
from collections.abc import Callable

from hopsight.localizer.blame import Inquiry
from hopsight.localizer.boundaries import LIKELY, UNKNOWN, Path, Symptom
from hopsight.localizer.cases import LONGEST_ROUND, Cases, tag_of
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.culprits import MOST_BELIEF, Culprit, explain_away
from hopsight.localizer.dossier import Dossier
from hopsight.localizer.doubts import at_heavier_loss, before_the_dark
from hopsight.localizer.huddles import margin_over_huddles, rivals_of
from hopsight.localizer.kinds import PATIENCE_S, kind_of
from hopsight.localizer.last_hops import LastHops
from hopsight.localizer.links import within_bounds
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.silence import Silence
from hopsight.localizer.verdict import LEAST_PROBES, Finding, Thresholds, decide
from hopsight.localizer.witnesses import Witness, witnesses
from hopsight.messages import Order, Trail
from hopsight.plan import Burst, Flow
from hopsight.records import Kind
from hopsight.topology.fabric import Fabric

LINGER_GAP_S, MOST_LINGERING = 3.5, 48  # between two lingering bursts of one flow; flows within that time
LATE_COPY_LOOKS_S = (1.7,)


class Detective:
    def __init__(
        self,
        fabric: Fabric,
        mirrors: Mirrors,
        surveyor: Surveyor,
        order: Callable[[int, Order], None],
        accuse: Callable[[Finding, list[Witness], Kind], None],
        thresholds: Thresholds,
    ) -> None:
        self._fabric, self._mirrors, self._surveyor = fabric, mirrors, surveyor
        self._order, self._accuse, self._thresholds = order, accuse, thresholds
        self.dossier, self.culprits = Dossier(fabric, mirrors), dict[int, Culprit]()
        self._cases = Cases(fabric, surveyor, self.culprits, order, thresholds)
        self._due: dict[tuple[Symptom, int], None] = {}  # to be weighed, in order of arrival
        self._dying: dict[int, tuple[float, float]] = {}  # the oldest dead flow of this spell, and still on file
        self._lingering: dict[Flow, float] = {}
        self._silence = Silence(surveyor.promised_loss)
        self._last_hops = LastHops(mirrors, surveyor, order)

    def read(self, trails: list[Trail], now: float, age_s: float = 0.0) -> None:
        """The bursts of one round. They were sent side by side, so its tours show how the mirrors did meanwhile."""
        paths = [Path(self._fabric, trail, self._mirrors.is_dark, now - age_s) for trail in trails]
        controls: dict[int, float] = {}
        for tour in (path for path in paths if path.trail.flow.nic < 0):
            for at, hop in enumerate(tour.hops):
                if hop.switch >= self._fabric.first_tor:
                    controls[hop.switch] = max(controls.get(hop.switch, 0.0), tour.miss_chance(2 * at))
        self._mirrors.note_life(paths, now - age_s)
        self._last_hops.read([path for path in paths if not self._silence.has_seen(path)], now)
        for path in paths:
            self._read(path, controls.get(path.tor, 1.0), now)

    def _read(self, path: Path, tor_miss_chance: float, now: float) -> None:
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
        clues, blind, corrected = self._silence.view(path, every, troubled, tor_miss_chance, now)
        clues = [clue for clue in clues if not clue.is_drowned]
        news = [clue for clue in clues if not explain_away(known, clue, self.dossier.background(), now)]
        news = [clue for clue in news if not clue.is_drowned]  # by what known faults may spill there
        self.dossier.reconsider(corrected)
        self._surveyor.unlocated_at[before_the_dark(self._fabric, self._mirrors, news)] = now
        self._surveyor.unlocated_at[at_heavier_loss(known, clues)] = now
        for clue in news + corrected:
            self._due |= dict.fromkeys((clue.symptom, switch) for switch in sorted(clue.switches() - {UNKNOWN}))
        murky = {p.number for clue in every if clue.is_drowned for p in clue.places if p.weight >= LIKELY}
        murky.difference_update(path.vouched_by_numbers)
        for culprit in known:
            (blind if culprit.kills else murky).update(culprit.shadow(path))
        self.dossier.file(path, news, blind, murky, now)
        if trail.tag and first_look:
            self._cases.came_back(trail, now)

    def _wait_for_late_copies(self, path: Path, now: float) -> None:
        """A burst that mattered, and was summed up before some switch's copies were in, is sent again to linger."""
        trail = path.trail
        if not trail.tag and not 0 < trail.sent - trail.answered < trail.sent / 2:
            return
        late = [switch for switch, counts in path.by_switch.items() if self._mirrors.is_late(switch, *counts)]
        if late:
            self._lingering = {flow: at for flow, at in self._lingering.items() if now - at < LINGER_GAP_S}
            if trail.flow not in self._lingering and len(self._lingering) < MOST_LINGERING:
                self._lingering[trail.flow] = now
                burst = Burst(trail.flow, min(2 * trail.sent, LONGEST_ROUND), True, trail.tag or tag_of(late[0]))
                self._order(trail.prober, Order([burst], LATE_COPY_LOOKS_S, dragging=True))

    def work(self, now: float, most_inquiries: int = 40) -> bool:
        """Returns whether more is waiting to be weighed."""
        self._silence.forget(now)
        self._due |= dict.fromkeys(self._cases.take_ripe(now))
        for _ in range(most_inquiries):
            if not self._due:
                break
            symptom, switch = key = next(iter(self._due))
            del self._due[key]
            if inquiry := self.dossier.inquiry(symptom, switch, self._killing(), now):
                self._weigh(inquiry, symptom, switch, now)
        return bool(self._due)

    def _killing(self) -> list[Culprit]:
        return [culprit for culprit in self.culprits.values() if culprit.kills]

    def _weigh(self, inquiry: Inquiry, symptom: Symptom, switch: int, now: float) -> None:
        near = {switch}.union(*(clue.likely for clue in inquiry.clues if switch in clue.likely and not clue.is_closed))
        score, explanation = inquiry.explain_either_way(self._fabric.level)
        faults = [fault for fault in explanation if inquiry.theory(fault).switch in near]
        for fault in faults:
            self.dossier.set_aside(inquiry.caused_by(fault))
            finding = decide(self._fabric, inquiry, score, fault, explanation, self._thresholds, self.culprits)
            if finding and self._beats_its_rivals(finding, now) and self._settle(finding, now):
                self._due[symptom, switch] = None  # what is left is weighed afresh
                return
        if not faults and (hunch := inquiry.strongest(inquiry.about(switch))):
            faults = [hunch]
        for fault in faults:
            self._cases.pursue(inquiry, fault, self.dossier.background(), now)
            self._due.pop((symptom, inquiry.theory(fault).switch), None)

    def _beats_its_rivals(self, finding: Finding, now: float) -> bool:
        switch, rivals = finding.switch, rivals_of(finding.switch, finding.clues)
        if rivals and finding.seems_over:
            return False  # and clean probes since then have cleared whoever was crossed most
        if rivals and finding.peer is None and finding.hangs_on_its_onset(rivals, self._fabric.level, now):
            return False
        if finding.peer is not None:
            return True
        above, below = self._fabric.above, self._fabric.below
        beside = (near for end in finding.ends & rivals for near in (*above[end], *below[end]))
        is_huddled = any(near in self.culprits and self.culprits[near].explains(now) for near in beside)
        if is_huddled and finding.margin < self._thresholds.switch + self._thresholds.huddled:
            return False
        if len(rivals) < 2:
            return True
        inquiry = self.dossier.inquiry(finding.symptom, switch, self._killing(), now, also=rivals)
        margin = margin_over_huddles(self._fabric, inquiry, switch, set(self.culprits)) if inquiry else 0.0
        return margin >= self._thresholds.switch

    def _settle(self, finding: Finding, now: float) -> bool:
        """Names the switch if it was in view, and otherwise only remembers that the loss is there."""
        switch, since, mirrors = finding.switch, finding.clues[0].at, self._mirrors
        began, latest = self._dying.get(switch, (-math.inf, -math.inf))
        if finding.symptom is Symptom.DEAD_FLOW:
            # A flood of dead flows pushes its own first clues out of the file.
            began = min(began, since) if now - latest < 2 * PATIENCE_S else since
            self._dying[switch] = began, since
        elif now - latest < PATIENCE_S:
            return False  # a burst that was under way when the switch died looks like loss
        if finding.rests_on_clean_probes and not finding.is_still_happening(now):
            return False
        shown = finding.in_view
        if shown and finding.symptom is Symptom.LOSS and (finding.awaits_replies(now) or not finding.is_news(now)):
            return False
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
        if finding.peer in finding.ends and not mirrors.heard(finding.peer, since):
            self._surveyor.unlocated_at[switch] = now
            return False
        if not shown and any(clue.path.was_mirrored_by(switch) for clue in finding.clues):
            return False  # it is in view, and more evidence will come
        if not (kind := kind_of(finding, mirrors, self._surveyor.carrying[switch], began, now)):
            return False
        pursued_since = self._cases.opened_at(finding.symptom, finding.ends, now)
        if not (claimed := within_bounds(finding, kind, self.culprits, mirrors, pursued_since, now)):
            return False
        blamed = set(self.culprits).union(*(culprit.peers for culprit in self.culprits.values()))
        if (listed := witnesses(claimed, shown, blamed, self._thresholds, now) if shown else []) is None:
            return False
        self._convict(claimed, now)
        if listed:
            self._accuse(claimed, listed, kind)
        return True

    def _convict(self, finding: Finding, now: float) -> None:
        switch = finding.switch
        share = 1.0 if finding.symptom is Symptom.DEAD_FLOW else finding.share
        culprit = self.culprits.setdefault(switch, Culprit(switch, share, now, set(), set()))
        if finding.peer is None or (finding.maybe_wider and (finding.others or culprit.harms)):
            culprit.harms |= finding.harms
            culprit.always_beside |= finding.always_beside
        if finding.peer is not None:
            culprit.peers.add(finding.peer)
        culprit.uncleared = finding.ends - {switch, UNKNOWN}
        culprit.corrupts |= finding.symptom is Symptom.CORRUPTION
        culprit.share, culprit.belief, culprit.losing_at, culprit.clean_probes = share, MOST_BELIEF, now, 0
        culprit.inherited = False
        self.dossier.close(switch, share)
        self._surveyor.unlocated_at[[switch, *self._fabric.above[switch], *self._fabric.below[switch]]] = -math.inf
        self._cases.close(switch)
