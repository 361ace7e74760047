"""Outages of a whole pod: times in which none of its ToRs got some kind of traffic, from any leaf.

Each probe is then copied as it enters a leaf, and never again. The leaves may drop it, or the ToRs may, with its copy.
Switches that share their power or their configuration fail together, so it counts for nothing that one side has fewer.
Such losses prove nothing against either side.
"""

import math
from bisect import bisect_left, insort
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from hopsight.jit import kernel
from hopsight.localizer.evidence.known import ANY, Known
from hopsight.localizer.evidence.losses import EATEN, SHOWN, is_placed
from hopsight.localizer.evidence.mirrors import Mirrors
from hopsight.localizer.evidence.places import ENTERING, PROBES, WAY
from hopsight.localizer.tuning import ACTIVE_S, FEW, QUIET_S, RECENT_S
from hopsight.messages import CORRUPTED, DUE, FOR_LARGE, LARGE, PINNED, SORTS
from hopsight.site import Site
from hopsight.topology.graph import DOWN, UPPER, ports_of

# The kinds of traffic are each class, by its number; ANY; and this. A list by kind has those two at its end.
ANY_LARGE = -2
TOLD_S = 2 * RECENT_S  # derived: the census is told of once a round, up to a round after it was sent
SAME_ROUND_S = RECENT_S / 16  # chosen: two looks at one round date it alike, but for their time in transit


class Stop(NamedTuple):
    """A whole run that was lost between two switches."""

    at: float
    leaf: int
    tor: int
    is_routed: bool


@dataclass
class Outage:
    since: float
    until: float
    tors: list[int]  # but for those that had stopped before it


@dataclass
class Traffic:
    """One kind, in one pod. Each time is the middle of a round, so it does not matter in which order they are told."""

    passes: list[float] = field(default_factory=list)
    stops: set[Stop] = field(default_factory=set)
    outages: list[Outage] = field(default_factory=list)


class Pods:
    def __init__(self, site: Site, known: Known, mirrors: Mirrors) -> None:
        self._site, self._known, self._places, self._mirrors = site, known, known.places, mirrors
        self._pod_of = self._places.of_layer[:, UPPER, 1] + ENTERING  # the place at which probes come up from its ToRs
        tors = np.arange(site.fabric.first_tor, len(site.fabric))
        self._tors = {pod: tors[self._pod_of[tors] == pod] for pod in np.unique(self._pod_of[tors]).tolist()}
        self._traffic: dict[tuple[int, int], Traffic] = {}  # by pod and kind, where runs have lately been lost
        self._watched: list[int] = []  # the pods in which they were lost on their way to several ToRs

    def add(self, rows: np.ndarray, before: dict[int, list[float]], at: float, now: float) -> None:
        """Of one look. `before` is from `count_passed`, before its counts were added."""
        losses, fabric = rows["loss"], self._site.fabric
        for row in _find_stops(rows, fabric.first_tor, len(fabric)).tolist():
            leaf, tor = rows["path"]["node"][row, rows["seen_at"][row] :][:2].tolist()
            kinds = [ANY] + [ANY_LARGE] * bool(losses["large"][row])
            for kind in kinds + [int(losses["traffic"][row])] * (self._site.classes > 1):
                traffic = self._traffic.setdefault((int(self._pod_of[tor]), kind), Traffic())
                traffic.stops.add(Stop(at, leaf, tor, bool(losses["nic"][row] >= 0)))
        for pod, counts in self.count_passed(now).items():
            for kind in range(ANY_LARGE, self._site.classes):
                if counts[kind] > before[pod][kind] + 0.5:
                    insort(self._traffic.setdefault((pod, kind), Traffic()).passes, at)

    def count_passed(self, now: float) -> dict[int, list[float]]:
        """By pod and kind, a count that rises with each probe that is known to have got into a ToR. A reply is always
        small, so the size is taken from the copies that were due."""
        counts = {}
        for pod in self._watched:
            came_up = RECENT_S * self._places.rates(np.array(pod), now)[:, PROBES].reshape(-1, SORTS).sum(axis=1)
            small, large = self._mirrors.tallies[self._tors[pod]].sum(axis=0)[[DUE, FOR_LARGE + DUE]].tolist()
            counts[pod] = [*came_up.tolist(), large, small + large + float(came_up.sum())]
        return counts

    def review(self, now: float) -> None:
        for (pod, kind), traffic in [*self._traffic.items()]:
            if pod not in self._watched:  # then nothing says what passed beside them
                traffic.passes = sorted({stop.at for stop in traffic.stops})
            traffic.stops = {stop for stop in traffic.stops if stop.at > now - ACTIVE_S}
            del traffic.passes[: bisect_left(traffic.passes, now - ACTIVE_S - TOLD_S)]
            traffic.outages = [outage for outage in traffic.outages if outage.until > now - QUIET_S]
            if len({stop.tor for stop in traffic.stops if stop.is_routed}) > 1:  # loopbacks die on shut links too
                self._find_outages(pod, traffic, now)
            if not (traffic.stops or traffic.outages or pod in self._watched):
                del self._traffic[pod, kind]
        self._watched = sorted(
            {pod for (pod, _), it in self._traffic.items() if it.outages or len({stop.tor for stop in it.stops}) > 1}
        )

    def _find_outages(self, pod: int, traffic: Traffic, now: float) -> None:
        """Each lies between two rounds in which probes passed, or after the last."""
        passes, tors, between = traffic.passes, self._tors[pod], defaultdict[int, list[Stop]](list)
        for stop in sorted(traffic.stops):
            number = bisect_left(passes, stop.at - SAME_ROUND_S)
            if number == len(passes) or passes[number] > stop.at + SAME_ROUND_S:
                between[number].append(stop)
        for number, stops in between.items():
            since, until = passes[number - 1] if number else stops[0].at, stops[-1].at
            is_long = (passes[number] if number < len(passes) else until) - since > RECENT_S
            is_wide = len({stop.tor for stop in stops}) >= min(FEW, len(tors) // 2 + 1)
            if not (is_long and is_wide and self._leaves_in_use(tors, now) <= {stop.leaf for stop in stops}):
                continue
            if traffic.outages and since < traffic.outages[-1].until + RECENT_S:  # one round may straddle its start
                traffic.outages[-1].until = max(traffic.outages[-1].until, until)
                continue
            were_sound = (self._mirrors.passed_at[tors] > since - TOLD_S) & (self._known.faults["rate"][tors] < 0.5)
            if np.count_nonzero(were_sound) > 1:  # the last ToR to stop is one cause, and its leaves would be several
                traffic.outages.append(Outage(since, until, tors[were_sound].tolist()))

    def _leaves_in_use(self, tors: np.ndarray, now: float) -> set[int]:
        graph, places = self._site.graph, self._places
        leaves = np.unique(np.concatenate([graph.peer[ports_of(graph, tor, UPPER)] for tor in tors.tolist()]))
        is_routed = np.arange(SORTS * self._site.classes) & PINNED == 0
        return {*leaves[places.rates(places.first[leaves] + WAY + DOWN, now)[:, is_routed, PROBES].sum(1) > 1].tolist()}

    def were_cut_off(self, rows: np.ndarray, hops: np.ndarray) -> np.ndarray:
        """For each row and its hop: whether that is into a ToR whose whole pod was cut off from such probes. A pod
        that has lately been so may be so again, until probes have passed for long enough to show that it was not."""
        is_so, hop = np.zeros(len(rows), bool), rows["path"][np.arange(len(rows)), hops]
        for (_, kind), traffic in self._traffic.items():
            is_like = hop["cell"] & LARGE > 0 if kind == ANY_LARGE else (hop["cell"] // SORTS == kind) | (kind == ANY)
            for outage in traffic.outages:
                is_unsure = rows["sent_by"] > max(traffic.passes[-1:], default=-math.inf) - TOLD_S
                is_then = is_unsure | (rows["sent_by"] < outage.until + TOLD_S)
                is_so |= is_like & is_then & np.isin(hop["node"], outage.tors)
        return np.asarray(is_so & (hop["way"] >> 1 == UPPER) & (rows["loss"]["last"] != 2 * hops - 3))

    def outages(self) -> list[tuple[int, list[Outage]]]:
        """Each kind of traffic that a pod has lately been cut off from, and when."""
        return [(kind, traffic.outages) for (_, kind), traffic in self._traffic.items() if traffic.outages]


@kernel
def _find_stops(rows, first_tor, switches):
    """The whole runs whose last copy is from entering a leaf, on their way to a ToR whose mirror had been working."""
    is_stop = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        loss, ahead = row["loss"], row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]
        is_whole = is_placed(row) and loss["together"] == loss["arrived"] and not loss["flags"] & CORRUPTED
        is_short = 0 <= row["path"][row["seen_at"]]["node"] < first_tor <= ahead["node"] < switches
        is_between = not loss["last"] & 1 and ahead["weights"][EATEN] > 0.5 > ahead["weights"][SHOWN]
        is_stop[number] = is_whole and is_short and is_between
    return np.flatnonzero(is_stop)
