"""Outages of a whole pod: times in which its ToRs got none of some kind of traffic from any leaf, or all lost much.

Each lost probe is then copied as it enters a leaf, and never again. The leaves may drop it, or the ToRs may, with its
copy. Switches that share their power or their configuration fail together, so it counts for nothing that one side has
fewer. Such losses prove nothing against either side.
"""

import math
from bisect import bisect_left, insort
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import (
    CORRUPTED,
    CROSSING,
    DUE,
    FOR_LARGE,
    HELD,
    LARGE,
    PINNED,
    SILENT_HOST,
    SORTS,
    TALLIES,
    UNMARKED,
)
from hopsight.localizer.evidence.known import ANY, Known
from hopsight.localizer.evidence.losses import EATEN, ROW, SHOWN, hops_at, is_placed
from hopsight.localizer.evidence.mirrors import ANY_COPY, Mirrors
from hopsight.localizer.evidence.places import ENTERING, PROBES, WAY
from hopsight.localizer.tuning import (
    ACTIVE_S,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOSSY_MIRROR,
    LOUD,
    QUIET_S,
    RECENT_S,
    SIGMAS,
    SILENT_S,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, UPPER, ports_of

TOLD_S = 2 * RECENT_S  # derived: the census is told of once a round, up to a round after it was sent
SAME_ROUND_S = RECENT_S / 16  # chosen: two looks at one round date it alike, but for their time in transit
FADE_S = SILENT_S / 2  # chosen: a share of loss is measured over so long
HEAVY = TINY_SHARE  # chosen: from this share up, the census and a few runs measure each ToR's loss
ECHO_MARGIN = 2.0  # chosen: a share of missing copies is measured on only a hundred of them
NOTICED = HEAVY / 4  # measured: loss of 5% reads as about 3%. A notice must also last, so a rough measure will do


class Kind(NamedTuple):
    """A kind of traffic."""

    traffic: int  # a class, or ANY
    is_large: bool  # or of any size

    @property
    def needs_loopbacks(self) -> bool:
        """Whether only loopbacks can show that this kind passes: replies are small, and copies are not counted by
        class."""
        return self.is_large and self.traffic != ANY

    def has(self, cells: np.ndarray) -> np.ndarray:
        return np.asarray(((cells // SORTS == self.traffic) | (self.traffic == ANY)) & (cells & LARGE >= self.is_large))


class Stop(NamedTuple):
    """Probes that were lost between two switches."""

    at: float
    leaf: int
    tor: int
    is_routed: bool
    is_whole: bool  # their run
    probes: float  # that count towards a share of loss
    uncounted: float  # of those, the ones that are not among the crossings


@dataclass
class Outage:
    since: float
    until: float
    tors: list[int]  # but for those that had stopped before it
    voids_losses: bool = True  # or else it is only worth a notice
    is_news: bool = True  # or else nearly all its losses were at ToRs with known faults
    # From when probes died whose passing would have been seen. Before that, none of those may have been sent, or
    # the probes may only have lacked their ToRs' copies.
    shown_since: float = -math.inf


@dataclass
class Traffic:
    """One kind of traffic in one pod. Each time is a round's middle, so the order of the news does not matter."""

    passes: list[float] = field(default_factory=list)
    stops: list[Stop] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    heavy: Outage | None = None  # the last time that all its ToRs lost much of it
    crossed: np.ndarray | float = 0.0  # fading: the routed probes that came down to each ToR, and then to each leaf
    comparable_since: float = -math.inf  # see `Pods._compare_leaves`
    compared_at: float = -math.inf


class Pods:
    def __init__(self, site: Site, known: Known, mirrors: Mirrors) -> None:
        self._site, self._known, self._places, self._mirrors = site, known, known.places, mirrors
        self._pod_of = self._places.of_layer[:, UPPER, 1] + ENTERING  # the place at which probes come up from its ToRs
        graph, tors = site.graph, np.arange(site.fabric.first_tor, len(site.fabric))
        self._tors = {pod: tors[self._pod_of[tors] == pod] for pod in np.unique(self._pod_of[tors]).tolist()}
        self._leaves = {
            pod: np.unique([peer for tor in own.tolist() for peer in graph.peer[ports_of(graph, tor, UPPER)]])
            for pod, own in self._tors.items()
        }
        classes = [ANY, *range(site.classes if site.classes > 1 else 0)]
        self._kinds = [Kind(traffic, is_large) for traffic in classes for is_large in (False, True)]
        self._cells, self._reviewed_at = np.arange(SORTS * site.classes), -math.inf
        self._has = np.array([kind.has(self._cells) for kind in self._kinds])
        self._traffic = defaultdict[tuple[int, Kind], Traffic](Traffic)  # where probes have lately been lost
        self._watched = np.zeros(0, np.int64)  # in order: the pods where they were lost on their way to several ToRs
        self._unanswered = np.zeros(site.nodes)  # fading, while any pod is watched: probes lost just after a ToR's copy
        self.worse_leaves: list[int] = []  # of pods whose ToRs all lose much: those that lose more than another leaf

    def add(self, rows: np.ndarray, tallies: np.ndarray, before: np.ndarray, at: float, now: float) -> None:
        """Takes in one look. `before` is what `came_up` gave before the look's crossings were counted."""
        first_tor, switches = self._site.fabric.first_tor, len(self._site.fabric)
        for traffic, is_large, *fields in _find_stops(rows, first_tor, switches):
            stop = Stop(at, *fields)
            for kind in self._kinds:
                if kind.traffic in (ANY, traffic) and kind.is_large <= is_large:
                    self._traffic[int(self._pod_of[stop.tor]), kind].stops.append(stop)
        if len(self._watched):
            _count_unanswered(rows, self._unanswered)
            passed = self.came_up(now) - before
            for pod, kind in _find_passes(self._watched, passed, self._pod_of, first_tor, switches, tallies):
                insort(self._traffic[pod, self._kinds[kind]].passes, at)

    def came_up(self, now: float) -> np.ndarray:
        """For each watched pod and each kind, a fading count of the probes that came back up from its ToRs."""
        return np.asarray(_came_up(self._places.recent, self._places.updated_at, self._watched, self._has, now))

    def warm_up(self) -> None:
        """Compiles the loops that run only while a pod is watched."""
        _count_unanswered(np.zeros(0, ROW), self._unanswered)
        _find_passes(self._watched, self.came_up(0.0), self._pod_of, 0, 0, np.zeros(0, CROSSING))

    def review(self, can_loop: np.ndarray, now: float) -> None:
        seconds, self._reviewed_at = min(now - self._reviewed_at, RECENT_S), now
        self._unanswered *= math.exp(-seconds / FADE_S)
        watched, self.worse_leaves = {*self._watched.tolist()}, []
        for (pod, kind), traffic in [*self._traffic.items()]:
            if pod not in watched:  # then nothing says what passed beside them
                traffic.passes = sorted({stop.at for stop in traffic.stops})
            traffic.stops = [stop for stop in traffic.stops if stop.at > now - ACTIVE_S]
            del traffic.passes[: bisect_left(traffic.passes, now - ACTIVE_S - TOLD_S)]
            traffic.outages = [outage for outage in traffic.outages if outage.until > now - QUIET_S]
            traffic.heavy = traffic.heavy if traffic.heavy and traffic.heavy.until > now - QUIET_S else None
            if len({stop.tor for stop in traffic.stops if stop.is_routed}) > 1:  # loopbacks die on shut links too
                loops = bool(can_loop[self._leaves[pod]].all())
                can_tell = self._can_tell(kind, traffic, loops)
                self._find_heavy_loss(pod, kind, traffic, seconds, now, can_tell or not loops)
                if can_tell:
                    self._find_outages(pod, kind, traffic, now)
            else:
                traffic.crossed = 0.0
            if not (traffic.stops or traffic.outages or traffic.heavy or pod in watched):
                del self._traffic[pod, kind]
        pods = {pod for (pod, _), it in self._traffic.items() if it.outages or len({stop.tor for stop in it.stops}) > 1}
        self._watched = np.array(sorted(pods), np.int64)

    def _can_tell(self, kind: Kind, traffic: Traffic, can_loop: bool) -> bool:
        """Where loopbacks go they must die too, or the mirrors may have stopped above silent hosts."""
        if can_loop:
            return not all(stop.is_routed for stop in traffic.stops)
        return not kind.needs_loopbacks

    def _find_outages(self, pod: int, kind: Kind, traffic: Traffic, now: float) -> None:
        """Notes the spells in which a whole pod passed nothing. Each lies between two rounds in which probes passed, or
        after the last."""
        passes, tors, between = traffic.passes, self._tors[pod], defaultdict[int, list[Stop]](list)
        for stop in sorted(stop for stop in traffic.stops if stop.is_whole):
            number = bisect_left(passes, stop.at - SAME_ROUND_S)
            if number == len(passes) or passes[number] > stop.at + SAME_ROUND_S:
                between[number].append(stop)
        for number, stops in between.items():
            since, until = passes[number - 1] if number else stops[0].at, stops[-1].at
            is_long = (passes[number] if number < len(passes) else until) - since > RECENT_S
            is_wide = len({stop.tor for stop in stops}) >= min(LEAST_EVENTS, len(tors) // 2 + 1)
            if not (is_long and is_wide and {*self._leaves_in_use(pod, now).tolist()} <= {it.leaf for it in stops}):
                continue
            others = [stop.tor for stop in stops if self._known.faults["rate"][stop.tor] < LOUD]
            is_news = len({*others}) > 1 and len(others) >= min(len(stops), 2 * LEAST_EVENTS)
            shown_since = min((it.at for it in stops if not (it.is_routed and kind.needs_loopbacks)), default=math.inf)
            is_news &= shown_since < math.inf
            if traffic.outages and since < traffic.outages[-1].until + RECENT_S:  # one round may straddle its start
                traffic.outages[-1].until = max(traffic.outages[-1].until, until)
                traffic.outages[-1].is_news |= is_news
                traffic.outages[-1].shown_since = min(traffic.outages[-1].shown_since, shown_since)
                continue
            were_sound = (self._mirrors.passed_at[tors] > since - TOLD_S) & (self._known.faults["rate"][tors] < 0.5)
            if np.count_nonzero(were_sound) > 1:  # the last ToR to stop is one cause, and its leaves would be several
                sound = tors[were_sound].tolist()
                traffic.outages.append(Outage(since, until, sound, is_news=is_news, shown_since=shown_since))

    def _find_heavy_loss(
        self, pod: int, kind: Kind, traffic: Traffic, seconds: float, now: float, can_tell: bool
    ) -> None:
        """Notes heavy loss of a whole pod, where nearly all its ToRs lose much and no leaf is spared. Only routed
        probes count: policers take loopbacks."""
        tors, nodes = self._tors[pod], np.append(self._tors[pod], self._leaves[pod])
        rates = self._routed_down(nodes, kind, now)
        traffic.crossed = traffic.crossed * math.exp(-seconds / FADE_S) + seconds * rates
        is_sound = (self._known.faults["rate"][tors] < LOUD) & (self._mirrors.passed_at[tors] > now - ACTIVE_S)
        sound, lost = {*tors[is_sound].tolist()}, np.zeros((2, self._site.nodes))
        stops = [stop for stop in traffic.stops if stop.probes and stop.tor in sound]
        if not can_tell or len({stop.tor for stop in stops}) <= max(LARGE_SHARE * len(sound), 1):
            return
        at, leaf, tor, _, _, *counts = np.array(stops).T
        for end in (leaf, tor):
            lost += [np.bincount(end.astype(int), it * np.exp((at - now) / FADE_S), len(lost[0])) for it in counts]
        probed = traffic.crossed + RECENT_S * rates + lost[1, nodes] + 1
        shares = lost[0, nodes] / probed
        in_use = self._leaves_in_use(pod, now)
        of_leaves = shares[len(tors) :][are_among(self._leaves[pod], in_use)]
        if (self._known.faults["rate"][in_use] > of_leaves / WIDE_MARGIN).all():
            return  # their other losses have proved them
        is_alike = of_leaves.min(initial=1) > of_leaves.max(initial=0) / WIDE_MARGIN
        share = np.sort(shares[: len(tors)][is_sound])[(len(sound) - 1) // 2]
        last = traffic.heavy if traffic.heavy and at.max() < traffic.heavy.until + ACTIVE_S else None
        if is_alike and share > NOTICED:
            voids_losses = bool(share > HEAVY or len(self._leaves[pod]) > 1 or (last and last.voids_losses))
            until, echoes = float(at.max()), self._by_missing_copies(tors) / probed[: len(tors)]
            is_shown = np.sort((shares[: len(tors)] - echoes)[is_sound])[(len(sound) - 1) // 2] > NOTICED
            shown_since = min(last.shown_since if last else until, until) if is_shown else math.inf
            since = last.since if last else until
            traffic.heavy = Outage(since, until, sorted(sound), voids_losses, shown_since=shown_since)
        if (is_alike and share > NOTICED) or not self._known.can_loop[self._leaves[pod]].all():
            self._compare_leaves(self._leaves[pod], rates[len(tors) :], traffic, stops, seconds, now)

    def _by_missing_copies(self, tors: np.ndarray) -> np.ndarray:
        """For each ToR, how many probes may seem lost on their way in, though it or its hosts dropped them."""
        missing = self._mirrors.shares[tors, :, ANY_COPY].max(axis=1).clip(max=LOSSY_MIRROR)
        return np.asarray(ECHO_MARGIN * missing * self._unanswered[tors])

    def _compare_leaves(
        self, leaves: np.ndarray, rates: np.ndarray, traffic: Traffic, stops: list[Stop], seconds: float, now: float
    ) -> None:
        """Finds leaves that lose more than the best, over an unbroken time of equal load and working mirrors."""
        is_copied = self._mirrors.shares[leaves, :, ANY_COPY].max() <= LOSSY_MIRROR
        is_copied &= self._mirrors.copied_at[leaves].min() > now - TOLD_S
        if not is_copied or rates.min() < LARGE_SHARE * rates.max():
            return
        if now - traffic.compared_at > 1.5 * seconds:
            traffic.comparable_since = now
        traffic.compared_at = now
        if stops := [stop for stop in stops if stop.at > traffic.comparable_since]:
            lost = np.bincount([it.leaf for it in stops], [it.probes for it in stops], self._site.nodes)[leaves]
            best = int(lost.argmin())
            for leaf, rate in zip(leaves.tolist(), rates.tolist(), strict=True):
                self.worse_leaves += [leaf] * _loses_more(stops, leaf, int(leaves[best]), max(rate / rates[best], 1))

    def _routed_down(self, nodes: np.ndarray, kind: Kind, now: float) -> np.ndarray:
        """The routed probes a second that go down through each of those switches."""
        rates = self._places.rates(self._places.first[nodes] + WAY + DOWN, now)[..., PROBES]
        return np.asarray(rates @ (kind.has(self._cells) & (self._cells & PINNED == 0)))

    def _leaves_in_use(self, pod: int, now: float) -> np.ndarray:
        return np.asarray(self._leaves[pod][self._routed_down(self._leaves[pod], Kind(ANY, False), now) > 1])

    def were_cut_off(self, rows: np.ndarray, hops: np.ndarray) -> np.ndarray:
        """For each row and its hop: whether that is into a ToR whose whole pod was cut off from such probes, or lost
        much of them. One that has lately been so may be so again, until it has had the time to show that it was not."""
        is_so, hop = np.zeros(len(rows), bool), hops_at(rows, hops)
        pods = {*self._pod_of[hop["node"]].tolist()}
        for kind, traffic in [(kind, traffic) for (pod, kind), traffic in self._traffic.items() if pod in pods]:
            for outage in (
                [*traffic.outages, traffic.heavy] if traffic.heavy and traffic.heavy.voids_losses else traffic.outages
            ):
                shown_at = self._reviewed_at if outage is traffic.heavy else max(traffic.passes, default=-math.inf)
                is_then = (rows["sent_by"] > shown_at - TOLD_S) | (rows["sent_by"] < outage.until + TOLD_S)
                is_so |= kind.has(hop["cell"]) & is_then & are_among(hop["node"], outage.tors)
        has_left = rows["loss"]["last"] == 2 * hops - 3  # its last copy is from leaving the leaf
        return np.asarray(is_so & (hop["way"] >> 1 == UPPER) & ~has_left)

    def troubled(self) -> list[tuple[Kind, Traffic]]:
        """The kinds that have had most losses come first, and of two that have had about the same ones the narrower:
        the rest of the wider kind may not have been probed."""
        found = [(kind, traffic) for (_, kind), traffic in self._traffic.items() if traffic.outages or traffic.heavy]
        return sorted(found, key=lambda it: -len(it[1].stops) - WIDE_MARGIN * (it[0].is_large + (it[0].traffic != ANY)))


def _loses_more(stops: list[Stop], leaf: int, other: int, times_the_probes: float) -> bool:
    """Whether a leaf loses more than the other, beyond chance and what mirrors differ by, and not only to one ToR."""
    weights = {leaf: 1.0, other: -times_the_probes / (1 - LOSSY_MIRROR)}
    tors = np.unique([stop.tor for stop in stops], return_inverse=True)[1]
    terms = np.array([stop.probes * weights.get(stop.leaf, 0) for stop in stops])
    excess, variance = np.bincount(tors, terms), np.bincount(tors, terms**2)
    is_rest = np.arange(len(excess)) != excess.argmax()
    is_on_others = excess[is_rest].sum() > SIGMAS / 2 * math.sqrt(variance[is_rest].sum())
    return bool(is_on_others and excess.sum() > SIGMAS * math.sqrt(variance.sum()))


@kernel
def _find_stops(rows, first_tor, switches):
    """Lists the losses whose last copy is from entering a leaf, on their way to a ToR whose mirror had been working.
    Each is its class, whether it is large, and the fields of a `Stop` but for the time."""
    stops = [(0, False, 0, 0, False, False, 0.0, 0.0)][:0]
    for row in rows:
        loss, ahead = row["loss"], row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]
        leaf, tor = signed(row["path"][row["seen_at"]]["node"]), signed(ahead["node"])
        is_between = not loss["last"] & 1 and ahead["weights"][EATEN] > 0.5 > ahead["weights"][SHOWN]
        if is_placed(row) and not loss["flags"] & CORRUPTED and 0 <= leaf < first_tor <= tor < switches and is_between:
            is_routed, is_whole = loss["nic"] >= 0, loss["together"] == loss["arrived"]
            probes = np.float64(loss["probes"]) * (is_routed and not loss["flags"] & (UNMARKED | HELD))
            uncounted = probes * (loss["flags"] & SILENT_HOST != 0)
            kind = signed(loss["traffic"]), loss["large"] != 0
            stops.append((*kind, leaf, tor, is_routed, is_whole, probes, uncounted))
    return stops


@kernel
def _count_unanswered(rows, counts):
    """Adds, for each ToR, the marked probes for its hosts that it copied and that were never seen again."""
    for row in rows:
        loss = row["loss"]
        if loss["nic"] >= 0 and row["seen_at"] == loss["outward_hops"] and not loss["flags"] & UNMARKED:
            counts[row["path"][row["seen_at"]]["node"]] += loss["probes"]


@kernel
def _came_up(recent, updated_at, pods, has, now):
    counts = np.zeros((len(pods), len(has)))
    for number, pod in enumerate(pods):
        fade = math.exp((updated_at[pod] - now) / RECENT_S)
        for kind, cell in np.ndindex(has.shape):
            counts[number, kind] += fade * recent[pod, cell, PROBES] * has[kind, cell]
    return counts


@kernel
def _find_passes(pods, passed, pod_of, first_tor, switches, tallies):
    """Lists each pod and kind of which a probe got into a ToR: it came back up, as counted in `passed`, or its copy was
    due. Copies are counted only by size, so they speak only for the first two kinds, which are of any class."""
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        if first_tor <= node < switches and what in (DUE, FOR_LARGE + DUE):
            number = min(np.searchsorted(pods, pod_of[node]), len(pods) - 1)
            for kind in range((pods[number] == pod_of[node]) * (1 + (what != DUE))):
                passed[number, kind] += tally["probes"]
    return [(pods[number], kind) for number, kind in np.ndindex(passed.shape) if passed[number, kind] > 0.5]
