"""Recent evidence, filed by switch: the clues, and the probes that crossed unharmed."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from functools import partial

import numpy as np

from hopsight.localizer.blame import Inquiry, size_of, trait_reader
from hopsight.localizer.boundaries import NEGLIGIBLE, UNKNOWN, Clue, Path, Place, Symptom
from hopsight.localizer.crossings import FLOWS, PROBES, Crossings
from hopsight.localizer.culprits import Culprit
from hopsight.localizer.mirrors import Mirrors
from hopsight.messages import Break
from hopsight.records import Tally
from hopsight.topology.fabric import Fabric

MEMORY_S, MOST_CLUES = 25.0, 96
# Chances that a lost probe got unseen to the host or the prober, above which they get the benefit of the doubt.
DOUBTFUL_END, DOUBTFUL_END_IF_SKIPPED = 0.3, 0.9
CLEAR_CUT = 1e-4  # a clue that lost copies would leave less often than this is counted as background loss
# What a healthy switch is taken to lose until its peers have shown otherwise, and how many crossings that counts for.
PRIOR_LOSS, PRIOR_CROSSINGS, BACKGROUND_MARGIN, BACKGROUND_S = 2e-6, 2e6, 1.5, 300.0
INNOCENT_CORRUPTION, INNOCENT_DEAD_FLOW, INNOCENT_DEAD_END, DEAD_END_WAIT_S = 1e-6, 1e-4, 0.02, 3.0
BACKGROUND_SLACK = 0.9  # a switch is cleared against a lower background, so that it stays so while that wavers
MANY_DEAD_ENDS = 3  # flows that end at so many siblings at once more likely die at a neighbour that they share
LEAST_SHARE = 5  # times the background; a switch that loses less is not at fault


class Dossier:
    def __init__(self, fabric: Fabric, mirrors: Mirrors) -> None:
        self._fabric, self._mirrors, self.traits = fabric, mirrors, trait_reader(fabric)
        self.crossings = Crossings(len(fabric))
        self._clues: defaultdict[int, list[Clue]] = defaultdict(list)
        self._whole_since = np.full(len(fabric), -np.inf)  # older clues have been pushed out of each file
        self._lost, self._crossed = np.zeros(len(fabric)), self.crossings.probes
        self._numbered, self._false_skips = np.zeros((2, len(fabric)))
        self._background, self._dead_end_at = PRIOR_LOSS, np.full(len(fabric), -np.inf)
        self._blameless: dict[tuple[Symptom, int], float] = {}  # as long as the background is at least this

    # Reading trails

    def clues_in(self, path: Path, now: float) -> list[Clue]:
        trail = path.trail
        if trail.numbered:
            self._numbered[path.tor] += trail.numbered
            self._false_skips[path.tor] += trail.false_skips
        clues = [self._loss(path, found, now) for found in trail.breaks if found.until or found.point != path.dead_at]
        if (dead_at := path.dead_at) is not None:
            found = max((found for found in trail.breaks if found.point == dead_at), key=lambda found: found.probes)
            dead = Clue(Symptom.DEAD_FLOW, now, path, found, [], INNOCENT_DEAD_FLOW)
            dead.places, _, at_the_host = path.reach(dead_at, lambda point: 0.0)
            # Short of the host, a dead flow's other breaks are only its lost copies.
            # If few of its probes showed even at the furthest point, the next may simply have missed them all.
            seen_well = dead_at < 0 or 4 * trail.copies[dead_at] >= trail.sent
            if dead.places and not at_the_host:
                return [dead] if seen_well else []
        return [clue for clue in clues if clue]

    def _loss(self, path: Path, found: Break, now: float) -> Clue | None:
        if found.until:
            places = path.reach(found.point, lambda point: float(point < found.until)).places
            return Clue(Symptom.CORRUPTION, now, path, found, places, INNOCENT_CORRUPTION)
        reach = path.reach(found.point, path.miss_chance)
        if reach.end > (DOUBTFUL_END_IF_SKIPPED if found.skipped else DOUBTFUL_END):
            return None
        spill = max(path.spill(reach), path.spill_together(found.point), path.spill_of_flood(found.point))
        if found.skipped:
            spill *= min(1.0, (2 * self._false_skips[path.tor] + 3) / (self._numbered[path.tor] + 1))
        places = [place for place in reach.places if place.weight >= NEGLIGIBLE]
        clue = Clue(Symptom.LOSS, now, path, found, places, spill / path.trail.sent)
        return clue if UNKNOWN not in clue.switches() else None

    def file(self, path: Path, clues: list[Clue], shadow: set[int], murky: set[int], now: float) -> None:
        """No drop at the places in `shadow` could have become a clue, so passing them counts for nothing.
        At those in `murky` only a dead flow could have."""
        trail, dead = path.trail, next((clue for clue in clues if clue.symptom is Symptom.DEAD_FLOW), None)
        if dead and any(_same_flow(dead, old) for switch in dead.switches() for old in self._clues.get(switch, ())):
            return
        # A clue without the probes that it came from would look like loss at a very high rate.
        sure = {place.number for clue in clues for place in clue.places if place.weight == 1}
        if (dead_at := path.dead_at) is not None:  # even if that is no clue, none of its probes got any further
            shadow = shadow.union(range(dead_at + 1, 2 * len(path.hops)))
        shadow = shadow - sure
        if dead:  # how far it could have got is not known yet, so beyond its end each inquiry counts it afresh
            shadow |= set(range(dead.found.point + 1, 2 * len(path.hops)))
            if UNKNOWN in dead.likely:
                self._dead_end_at[list(dead.possible)] = now
                if any(self._is_full_since(switch, now - 2 * DEAD_END_WAIT_S) for switch in dead.possible):
                    return  # such clues count only once they have waited, so a flood must not push them all out first
        entered = [0 if place in shadow else probes for place, probes in enumerate(path.entered(clues))]
        shadow |= murky - sure
        counted = [0 if dead or place in shadow else probes for place, probes in enumerate(entered)]
        rows, size = [], size_of(trail.flow.payload)
        for at, (hop, before, after) in enumerate(zip(path.hops, entered[::2], entered[1::2], strict=True)):
            if hop.switch >= 0 and (before or after):
                counts = *counted[2 * at : 2 * at + 2], before > 0, after > 0
                rows.append((hop.switch, *counts, hop.outward, size * hop.outward, *self.traits(hop)))
        self.crossings.add(rows, now, path.sent_at)
        for clue in clues:
            if clue.symptom is Symptom.LOSS:  # with no crossings to set against it, a theory there would cost nothing
                clue.places = [place for place in clue.places if place.number not in shadow]
            for switch in clue.possible:
                self._clues[switch].append(clue)
                if len(self._clues[switch]) > MOST_CLUES:
                    self._whole_since[switch] = max(self._whole_since[switch], self._clues[switch].pop(0).path.sent_at)
            if clue.symptom is Symptom.LOSS and clue.innocent < CLEAR_CUT:
                self._lost[path.hops[clue.places[0].hop].switch] += clue.count
                clue.is_background = True
        self.reconsider(clues)

    def reconsider(self, clues: list[Clue]) -> None:
        """They are new or have changed, so the switches that could have left them may be blameless no more."""
        for clue in clues:
            for switch in clue.possible:
                self._blameless.pop((clue.symptom, switch), None)

    def _is_full_since(self, switch: int, since: float) -> bool:
        clues = self._clues.get(switch, [])
        return len(clues) == MOST_CLUES and clues[0].at > since

    def set_aside(self, clues: list[Clue]) -> None:
        """A likely fault's clues say nothing about the background. Several quiet faults could hide in one they made."""
        for clue in clues:
            if clue.is_background:
                first, clue.is_background = clue.path.hops[clue.places[0].hop].switch, False
                self._lost[first] = max(0.0, self._lost[first] - clue.count)

    def close(self, switch: int, share: float) -> None:
        """The switch is found to be at fault. What happened on its links says nothing more of their other ends, for
        or against, so both the clues and the crossings go. Either alone would tilt the scales."""
        neighbours = [*self._fabric.above[switch], *self._fabric.below[switch]]
        self.crossings.strike_out(switch, neighbours)
        # Its own file keeps only the newest. Older ones, left with its neighbours, would accuse it again and again.
        clues = {id(clue): clue for near in (switch, *neighbours) for clue in self._clues.get(near, ())}
        self._clues.pop(switch, None)
        gone = {number for number, clue in clues.items() if not self._outlives(clue, switch, share)}
        for other in set().union(*(clues[number].possible for number in gone)) & self._clues.keys():
            self._clues[other] = [clue for clue in self._clues[other] if id(clue) not in gone]

    def _outlives(self, clue: Clue, switch: int, share: float) -> bool:
        """Reads a clue anew, now that the switch is known to be at fault. False if nothing is left of it."""
        hops, is_its = clue.path.hops, switch in clue.switches()
        kept = [p for p in clue.places if switch != (hops[p.hop].source, hops[p.hop].following)[p.side]]
        if is_its:
            self.set_aside([clue])
        if clue.symptom is not Symptom.LOSS and is_its:
            return False
        if clue.symptom is Symptom.DEAD_FLOW:
            return True
        if kept[:1] != clue.places[:1] or hops[kept[0].hop].switch == switch:
            return False
        if is_its:  # its crossings further back stay on file. At a rate no less than its own it can accuse nobody
            clue.innocent, clue.is_closed = max(clue.innocent, clue.found.probes / clue.path.trail.sent), True
        else:
            clue.innocent += share * sum(p.weight for p in clue.places if hops[p.hop].switch == switch)
        clue.places, clue.support = kept, None
        return True

    def age(self, now: float, seconds: float) -> None:
        oldest = max(now - MEMORY_S, self.crossings.complete_since)
        for switch in [switch for switch, clues in self._clues.items() if not clues or clues[0].at < oldest]:
            self._clues[switch] = [clue for clue in self._clues[switch] if clue.at >= oldest]
            if not self._clues[switch]:
                del self._clues[switch]
        for counts in (self._lost, self._crossed, self._numbered, self._false_skips):
            counts *= np.exp(-seconds / BACKGROUND_S)
        self._learn_background()

    def _learn_background(self) -> None:
        """What healthy switches lose, from all of them together. One that loses far more is not listened to."""
        lossy, crossed = np.flatnonzero(self._lost), self._crossed.sum() + PRIOR_CROSSINGS
        for _ in range(2):
            lost = np.minimum(self._lost[lossy], 3 * self._background * self._crossed[lossy] + 2).sum()
            self._background = float(lost + PRIOR_LOSS * PRIOR_CROSSINGS) / crossed

    # Weighing them

    def background(self) -> float:
        return BACKGROUND_MARGIN * max(self._background, PRIOR_LOSS)

    def tally_without(self, switches: list[int]) -> Tally:
        return Tally(*(float(np.delete(counts, switches).sum()) for counts in (self._lost, self._crossed)))

    def inquiry(
        self, symptom: Symptom, switch: int, killing: list[Culprit], now: float, also: Iterable[int] = ()
    ) -> Inquiry | None:
        """Everything that bears on a switch, on those that could be blamed instead, and on their own rivals.
        It takes in `also` even if no one of them could be blamed alone."""
        suspects, clues, newest = {switch, *also}, dict[int, Clue](), {switch, *also}
        for ring in range(3):
            for suspect in newest:
                for clue in self._clues.get(suspect, ()):
                    if clue.symptom is symptom and id(clue) not in clues and (read := self._reread(clue, killing, now)):
                        clues[id(clue)] = read
            rivals = set().union(*(clue.possible for clue in clues.values())) - suspects if ring < 2 else ()
            if not (newest := {rival for rival in rivals if self._could_be_blamed(symptom, rival)}):
                break
            suspects |= newest
        # Where one suspect's older clues are gone, the crossings that they came with would seem to clear it.
        since = self._whole_since[list(suspects)].max()
        kept = [clue for clue in clues.values() if clue.path.sent_at >= since]
        return self._inquiry(symptom, kept, suspects, self.background()) if kept else None

    def _could_be_blamed(self, symptom: Symptom, switch: int) -> bool:
        """A theory gains most with no other beside it. If even so none of a switch's pays its penalty, it is in no
        explanation, and that lasts until its next clue. So an inquiry does not spread through a healthy fleet."""
        if symptom is Symptom.DEAD_FLOW:  # these are read anew each time
            return True
        if self._blameless.get((symptom, switch), np.inf) <= self.background():
            return False
        clues = [clue for clue in self._clues.get(switch, ()) if clue.symptom is symptom]
        background = BACKGROUND_SLACK * self.background()
        if clues and self._inquiry(symptom, clues, {switch}, background).explain(most=1)[1]:
            return True
        self._blameless[symptom, switch] = background
        return False

    def _inquiry(self, symptom: Symptom, clues: list[Clue], suspects: set[int], background: float) -> Inquiry:
        clues = sorted(clues, key=lambda clue: clue.path.sent_at)[-2 * MOST_CLUES :]
        background *= symptom is Symptom.LOSS
        innocent = np.array([clue.innocent + background * clue.healthy_switches for clue in clues])
        column = FLOWS if symptom is Symptom.DEAD_FLOW else PROBES
        # A reset has no payload to corrupt.
        exposure = partial(self.crossings.exposure, column=column, outward_only=symptom is Symptom.CORRUPTION)
        return Inquiry(clues, innocent, suspects, self.traits, exposure, LEAST_SHARE * background)

    def _reread(self, clue: Clue, killing: list[Culprit], now: float) -> Clue | None:
        """A dead flow cannot measure the mirrors beyond its end, so it is read in the light of other bursts."""
        if clue.symptom is not Symptom.DEAD_FLOW:
            return clue
        path, known = clue.path, {culprit.switch for culprit in killing if culprit.may_be_losing(clue.at)}
        if any(hop.switch in known for hop in path.hops[clue.found.point // 2 + 1 :]):
            return None  # it may have got there unseen, as when an analyzer is lost, and would have died there anyway
        reach = path.reach(
            clue.found.point, lambda point: float(not self._mirrors.clear(path.switch_at(point), clue.at))
        )
        places = [place for place in reach.places if place.weight]
        unknown = next((place for place in places if path.hops[place.hop].switch == UNKNOWN), None)
        if not unknown:
            return None if reach.end else replace(clue, places=places)
        # The next switch is unknown. Tours cross every candidate on known paths, so if one of those were
        # at fault it would soon have clues of its own.
        before: list[Place] = places[: places.index(unknown)]
        if not before or now - clue.at < DEAD_END_WAIT_S:
            return None
        last = path.hops[before[-1].hop]
        above, below = self._fabric.above, self._fabric.below
        onward, back = (below, above) if last.to_below else (above, below)
        siblings = back[onward[last.switch][0]] if onward[last.switch] else []
        if np.count_nonzero(now - self._dead_end_at[siblings] < 2 * DEAD_END_WAIT_S) >= MANY_DEAD_ENDS:
            return None
        innocent = INNOCENT_DEAD_FLOW
        for candidate in onward[last.switch]:
            lately = (old for old in self._clues.get(candidate, ()) if old.at > clue.at - 2 * DEAD_END_WAIT_S)
            dead = [old.switches() for old in lately if old.symptom is Symptom.DEAD_FLOW]
            rivals = [switches for switches in dead if UNKNOWN not in switches]
            if candidate in known or self._mirrors.is_dark(candidate):
                return None
            if any(last.switch not in switches for switches in rivals):
                return None
            if rivals or not self._mirrors.clear(candidate, clue.at):  # it may have got that far unseen after all
                innocent = INNOCENT_DEAD_END
        return replace(clue, places=before, innocent=innocent)


def _same_flow(one: Clue, other: Clue) -> bool:
    first, second = one.path.trail, other.path.trail
    return one.symptom is other.symptom and (first.prober, first.flow) == (second.prober, second.flow)
