"""Reads a trail: where each of its lost probes could have been dropped, and how likely it is to be innocent.

A switch can lose a packet in two places: BEFORE its ingress copy, or so that the copy is lost with it, and
AFTER that copy. A probe last seen at one mirror point was dropped at one of the places up to the next, or
further on if the copies in between were lost as well. The same burst measures how often that happens.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from hopsight.analyzer.join import mirrors_egress
from hopsight.messages import Break, Trail
from hopsight.topology.fabric import Fabric

BEFORE, AFTER = range(2)
UNKNOWN, PROBER_END, FIRST_NIC = -1, -2, -3  # neighbours that are not switches; NIC n is FIRST_NIC - n
LIKELY, NEGLIGIBLE = 0.2, 0.004  # chances that the copies in between were lost
DEAD_FLOW_PROBES = 16  # a shorter burst may be lost whole by chance
FLOOD_PROBES, FLOOD_SPILL, BUNCHED_SPILL = 20, 0.05, 0.25  # see Path.spill_of_flood
FEW_PASSES = 30  # too few to measure one mirror point by
UNMIRRORED_SHARE = 0.9  # of its copies missing, and a switch was not in view
SURPRISE = 4  # lost probes are a clue only if they are this many times what loss further on would leave here


class Symptom(Enum):
    LOSS = "loss"
    DEAD_FLOW = "dead flow"  # every probe of a flow is lost; that is one piece of evidence, not many
    CORRUPTION = "corruption"


class Hop(NamedTuple):
    switch: int
    source: int
    following: int
    from_below: bool
    to_below: bool
    outward: bool


class Place(NamedTuple):
    hop: int
    side: int
    weight: float  # the chance that a probe dropped here would have been last seen where this one was

    @property
    def number(self) -> int:
        """That of the mirror point that follows it."""
        return 2 * self.hop + self.side


class Reach(NamedTuple):
    places: list[Place]
    points: list[tuple[int, float]]  # the later mirror points, each with the chance of missing all up to it
    end: float  # the chance of having got unseen as far as the host, or the prober


class Path:
    """A trail's hops and mirror points."""

    def __init__(self, fabric: Fabric, trail: Trail, is_dark: Callable[[int], bool], sent_at: float = 0.0) -> None:
        self.trail, self.sent_at, self._outward = trail, sent_at, trail.outward_hops
        self.hops = _hops(fabric, trail, _fill_gaps(fabric, trail, is_dark))
        self.points = [
            point
            for at, hop in enumerate(self.hops)
            for point in (2 * at, 2 * at + 1)
            if point % 2 == 0
            or trail.copies[point]
            or (
                hop.switch >= 0 and mirrors_egress.py_func(fabric.egress[hop.switch], at, self._outward, len(self.hops))
            )
        ]
        self.by_switch: dict[int, tuple[int, int]] = {}  # copies that were due, and missing
        for point in self.points:
            passed, missed = self.by_switch.get(self.switch_at(point), (0, 0))
            self.by_switch[self.switch_at(point)] = passed + trail.passed[point], missed + trail.missed[point]
        if self.is_numbered and not self.by_switch[self.tor][0]:  # no reply and no egress copy: the numbers vouch
            self.by_switch[self.tor] = trail.sent, trail.sent - trail.copies[2 * self._outward - 2]
        self.lost_at = [0] * (2 * len(self.hops) + 1)  # the last entry, index -1, is for no point at all
        for found in trail.breaks:
            self.lost_at[found.point] += found.probes * (not found.until)

    @property
    def tor(self) -> int:
        """For a flow to a host."""
        return self.hops[self._outward - 1].switch

    @property
    def is_numbered(self) -> bool:
        """Whether its ToR numbered most copies, so that a drop there shows without any reply."""
        return 2 * self.trail.numbered > self.trail.sent

    @property
    def vouched_by_numbers(self) -> range:
        """The places at which a drop shows in the ToR's numbers, however many copies were lost."""
        tor_point = 2 * self._outward - 2
        return range(tor_point - 1, tor_point + 2) if self.is_numbered else range(0)

    def switch_at(self, point: int) -> int:
        return self.hops[point // 2].switch

    def was_mirrored_by(self, switch: int) -> bool:
        passed, missed = self.by_switch[switch]
        return missed < UNMIRRORED_SHARE * passed

    def miss_chance(self, point: int) -> float:
        """On the high side. A point with little to go on borrows from the same switch's others. However few replies
        vouch for them, no more copies can have been lost than are missing from the whole burst."""
        trail = self.trail
        passed, missed = trail.passed[point], trail.missed[point]
        if passed < FEW_PASSES:
            passed, missed = self.by_switch[self.switch_at(point)]
        vouched = (missed + 3 + 2 * math.sqrt(missed)) / (passed + 3)
        at_most = (trail.sent - trail.copies[point] + 3) / trail.sent if 2 * trail.passed[point] < trail.sent else 1.0
        return min(1.0, vouched, at_most)

    @property
    def beside_host(self) -> range:
        """The places at which a drop would be put down to the host, so that clean probes there prove nothing."""
        last = max(point for point in self.points if point < 2 * self._outward)
        return range(last + 1, 2 * self._outward + 1) if self.trail.flow.nic >= 0 else range(0)

    @property
    def dead_at(self) -> int | None:
        """The furthest point that any probe reached, if none of the burst came back."""
        trail = self.trail
        if trail.answered or trail.sent < DEAD_FLOW_PROBES or any(found.until for found in trail.breaks):
            return None
        return max(found.point for found in trail.breaks)

    def entered(self, clues: list["Clue"]) -> list[int]:
        """For each place, the probes that got as far as the last mirror point before it. Both ends of a link must
        get the same count, or under heavy loss the difference alone would seem to tell them apart. Lost probes count
        too where they may have got unseen, or a fault there would explain them all at the cost of the few survivors."""
        left, counts = self.trail.sent, []
        for place in range(2 * len(self.hops)):
            if place - 1 in self.points:
                left = self.trail.sent - self.lost_at[-1] - sum(self.lost_at[: place - 1])
            counts.append(left if place < 2 * self._outward else max(0, left - self.trail.recounted))
        for clue in (clue for clue in clues if clue.symptom is Symptom.LOSS):
            unseen_at = min((point for point in self.points if point > clue.found.point), default=len(counts))
            for beyond in (place for place in clue.places if place.number > unseen_at):
                counts[beyond.number] += round(beyond.weight * clue.found.probes)
        return counts

    def reach(self, last_seen: int, miss_chance: Callable[[int], float]) -> Reach:
        """Walks on from a mirror point until too many copies would have had to be lost."""
        weight, reach = 1.0, Reach([], [], 0.0)
        for point in range(last_seen + 1, 2 * len(self.hops) + 1):
            if point == 2 * self._outward and self.trail.flow.nic >= 0:
                return reach._replace(end=weight)
            if point == 2 * len(self.hops):  # with no copy as it leaves, the prober vouches for its own socket
                return reach._replace(end=weight * (point - 1 in self.points))
            reach.places.append(Place(point // 2, AFTER if point % 2 else BEFORE, weight))
            if point in self.points:
                weight *= miss_chance(point)
                reach.points.append((point, weight))
                if weight < NEGLIGIBLE / 1000:
                    break
        return reach

    def confused_with(self, hop: int, side: int, least_weight: float) -> range:
        """The places, numbered as the mirror points that follow them, that a drop at this one may be put down to."""
        place, weight = 2 * hop + side, 1.0
        first = 2 * self._outward if self.trail.flow.nic >= 0 and hop >= self._outward else 0
        for point in reversed([point for point in self.points if first <= point < place]):
            if (weight := weight * self.miss_chance(point)) < least_weight:
                first = point + 1
                break
        shown = (point for point in self.points if point >= place and self.miss_chance(point) < UNMIRRORED_SHARE)
        return range(first, next(shown, place) + 1)

    def spill_together(self, point: int) -> float:
        """The same as `spill`, where copies go missing together, as when an analyzer or the management path falls
        behind for a moment. Answered probes show how often a probe that got further looks as if it had not."""
        leg_end = 2 * self._outward if point < 2 * self._outward else 2 * len(self.hops)
        if not self.trail.ends or not any(point < later < leg_end for later in self.points):
            return 0.0
        further = sum(self.trail.ends[point + 1 : leg_end])
        return sum(self.lost_at[point + 1 : -1]) * self.trail.ends[point] / (further + 1)

    def spill_of_flood(self, point: int) -> float:
        """The least to expect where many probes are lost further along the same leg. If those were the last to be
        sent, or their replies were late, far more of their copies are still on the way than the burst's average."""
        to_host = self.trail.flow.nic >= 0 and point < 2 * self._outward
        end = 2 * self._outward - 2 if to_host else 2 * len(self.hops)
        floods = (f for f in self.trail.breaks if point < f.point < end and f.probes >= FLOOD_PROBES and not f.until)
        return sum(f.probes * (BUNCHED_SPILL if f.bunched else FLOOD_SPILL) for f in floods)

    def spill(self, reach: Reach) -> float:
        """How many probes lost further on are expected to look as if they were lost here.

        The host and the prober are each charged one more lost probe than they showed, since a few may hide
        behind a count of none. Those last seen at a point include what spilled there, so that is not added again.
        """
        unseen = 0.0  # probes that passed the point, and have no copy from it or from any later one
        for point, _ in reversed(reach.points):
            chance = self.miss_chance(point)
            unseen = chance * max(unseen, self.lost_at[point] / max(1 - chance, 0.02))
        return unseen + reach.end / (1 - reach.end)


@dataclass
class Clue:
    symptom: Symptom
    at: float
    path: Path
    found: Break
    places: list[Place]  # may be narrowed until it is filed; the cached properties are for after that
    innocent: float  # the rate, for each probe or flow, at which it would happen with no fault
    is_background: bool = False  # whether it is counted as what healthy switches lose
    is_closed: bool = False  # put down to a known fault, after it was filed
    support: tuple[np.ndarray, np.ndarray] | None = field(default=None, init=False)  # blame keeps its reading here

    @property
    def count(self) -> int:
        return 1 if self.symptom is Symptom.DEAD_FLOW else self.found.runs

    @property
    def is_drowned(self) -> bool:
        """Whether loss further on may well have left as much here. Then the burst says nothing of these places, for
        or against: with its crossings counted and its drops not, it would speak for a switch that is at fault."""
        return self.symptom is Symptom.LOSS and self.found.probes < SURPRISE * self.innocent * self.path.trail.sent

    def switches(self, least_weight: float = LIKELY) -> set[int]:
        return {self.path.hops[place.hop].switch for place in self.places if place.weight >= least_weight}

    @cached_property
    def likely(self) -> set[int]:
        return self.switches()

    @cached_property
    def possible(self) -> set[int]:
        return self.switches(NEGLIGIBLE) - {UNKNOWN}

    @cached_property
    def healthy_switches(self) -> float:
        """How many switches' background loss would look like this."""
        return max(1, sum(place.weight for place in self.places if place.side == AFTER))

    def silent_switches(self) -> set[int]:
        """For a dead flow, those beyond its last copy that no burst since has shown to be mirroring."""
        beyond = (place for place in self.places if place.side == AFTER and place.hop > self.found.point // 2)
        return {self.path.hops[place.hop].switch for place in beyond}

    def boundary(self) -> tuple[int, int]:
        """The switches at the last mirror point that showed the probes well, and at the one after."""
        path, point = self.path, self.found.point
        following = self.found.until or next((later for later in path.points if later > point), None)
        last_seen = path.switch_at(point) if point >= 0 else UNKNOWN
        return last_seen, UNKNOWN if following is None else path.switch_at(following)


def _fill_gaps(fabric: Fabric, trail: Trail, is_dark: Callable[[int], bool]) -> list[int]:
    """A hop that left no copy is known all the same if only one switch, or only one unmirrored switch, fits."""
    switches = list(trail.switches)
    for at in (at for at, switch in enumerate(switches) if switch < 0):
        toward_hosts = 1 if at < trail.outward_hops else -1
        lower, upper = switches[at + toward_hosts], at - toward_hosts
        if lower < 0:
            continue
        fitting = fabric.above[lower]
        if 0 <= upper < len(switches) and switches[upper] >= 0:
            fitting = [switch for switch in fitting if switches[upper] in fabric.above[switch]]
        if len(fitting) > 1 and trail.passed[2 * at]:
            fitting = [switch for switch in fitting if is_dark(switch)]
        if len(fitting) == 1:
            switches[at] = fitting[0]
    return switches


def _hops(fabric: Fabric, trail: Trail, switches: list[int]) -> list[Hop]:
    outward, nic, hops = trail.outward_hops, trail.flow.nic, []
    for at, switch in enumerate(switches):
        source = PROBER_END if at == 0 else FIRST_NIC - nic if at == outward else switches[at - 1]
        to_host = nic >= 0 and at == outward - 1
        following = FIRST_NIC - nic if to_host else PROBER_END if at == len(switches) - 1 else switches[at + 1]
        if at < outward and trail.flow.waypoints:
            from_below = source >= 0 and fabric.level[source] > fabric.level[switch]
            to_below = to_host or (following >= 0 and fabric.level[following] > fabric.level[switch])
        else:
            from_below, to_below = at >= outward, at < outward
        hops.append(Hop(switch, source, following, bool(from_below), bool(to_below), at < outward))
    return hops
