"""Shares out the fleet's marked probes, and tells the probers what to send and what to go round.

In order of need: troubled links, proved faults, suspects, switches to watch, and suspicions of quiet loss.
"""

import math
from collections import Counter
from functools import partial
from itertools import islice
from random import Random
from typing import Any

import numpy as np

from hopsight.cluster import messages
from hopsight.cluster.messages import FOR_NEW_PAGE, LARGE, SORTS, WHOLE_RUN
from hopsight.cluster.shadows import SHADOW_KEYS
from hopsight.localizer.bounds.healthy import LossBounds
from hopsight.localizer.budget import between
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS, REPLIES
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE
from hopsight.localizer.search.faulty_links import FaultyLinks
from hopsight.localizer.search.first_pages import NEW_PAGE_RATE, rates_for_pages
from hopsight.localizer.search.room import LEAST_LOOPED, NO_MIRROR, Room
from hopsight.localizer.search.screen import Screen
from hopsight.localizer.search.shadows import ShadowStreams
from hopsight.localizer.search.slow_count import SlowCount
from hopsight.localizer.search.streams import (
    CROSSING,
    DETOUR,
    HOMEWARD,
    ROUTED,
    SHORT_RUN,
    TRACED,
    ZIGZAG,
    ZIGZAG_VISITS,
    Stream,
    Streams,
)
from hopsight.localizer.search.top_ups import TopUps
from hopsight.localizer.search.traced import TracedFlows
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    FOCUS,
    FULL_RATE,
    LEAST_EVENTS,
    LOUD,
    RECENT_S,
    SEARCH_STEP,
    SILENT_S,
    WATCH_RATE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import EVERY_MS, NICS, RACKS, SEGMENT, SWITCHES, Avoided, join, pick, segment
from hopsight.prober.allowance import Allowance
from hopsight.prober.tuning import BOOST_DROPS, BOOST_RATE
from hopsight.topology.graph import DOWN, NONE, ports_of
from hopsight.topology.routes import DETOUR_VISITS, ROUTED_HOME

TURNS = 4  # chosen: the neediest streams are served first, in so many groups
MOST_REPEATS = 4  # chosen: of a trial's latest lost flows, those that are sent again
STEADY_SHARE = 0.3  # chosen: of what is left at a policer, for each of the needs that are in no hurry
ARMS_SHARE = 1 / 8  # chosen: of the marked probes, for all experiments together. New pages come first
NEAR_PAGE_SHARE = 0.8  # chosen: of what is then left there, for the suspects that have lost marked probes
SPARED_LIMIT = FULL_RATE / 2  # chosen: the baseline spares a switch that lets fewer loopbacks a second through
UNMARKED_COST = 1 / 8  # chosen: of an unmarked probe against a marked one, for the repeats of those that are lost
OPEN_ALERTS_SHARE = 1 / 3  # measured: of what may be ordered beyond the usual allowance, however many are to page
MOST_NEW_PAGES = 4  # chosen: a cell's, that get so much at once


class Dispatcher:
    def __init__(self, evidence: Evidence, screen: Screen, trials: Trials, bounds: LossBounds) -> None:
        top_ups, self._slow_count = TopUps(evidence, bounds), SlowCount(evidence, screen, bounds)
        self._top_ups, self._faulty_links = top_ups, FaultyLinks(evidence)
        self.traced = TracedFlows(evidence.site)
        self._shadows = ShadowStreams(evidence, screen, trials)
        self._evidence, self._screen, self._trials, self._site = evidence, screen, trials, evidence.site
        self._streams, self._room, self._random = Streams(evidence, trials, self.traced), Room(evidence), Random(0)
        self.avoided, self._ordered_at = Avoided(), -math.inf
        self._repeated_to = 0  # in the log
        self.needing_copies: list[int] = []  # its suspects whose mirrors are policed
        self.tried_elsewhere: list[int] = []  # the same, of other cells
        self._for_boosts = Allowance(trials.budget.boost_rate, 1.0, -math.inf)
        self._levels = np.bincount(self._site.fabric.level)

    def orders(self, watched: list[tuple[int, int, int]], now: float) -> messages.Orders:
        """`watched` has the node, way and class of each test that unmarked probes cannot pass, in order of need."""
        site, streams, by_stage = self._site, self._streams, {stage: list[Stream]() for stage in Stage}
        fade, self._ordered_at = math.exp(max(self._ordered_at - now, -RECENT_S) / SILENT_S), now
        urgent = {
            node: list[Stream]() for node, trial in self._trials.items() if trial.stage in (Stage.suspect, Stage.proved)
        }
        near_warning = list[Stream]()
        for node, trial in self._trials.items():
            need = near_warning if trial.nears_warning else urgent.get(node, by_stage[trial.stage])
            need.extend(streams.of_trial(trial, now))
        needs_copies = any(self._needs_neighbours_copies(self._trials[node], now) for node in urgent)
        suspects = [node for node in urgent if self._needs_its_mirror(self._trials[node], now)]
        is_policed = np.isfinite(self._evidence.policers.copy_limits)
        self.needing_copies = [node for node in suspects if is_policed[node]]
        self._room.reset(suspects, self.tried_elsewhere)
        self._rows, self._left = list[tuple](), site.rates.marked
        sighted = [stream for node in urgent for stream in streams.of_sighting(self._trials[node])]
        for stream, rate in zip(sighted, self._room.share_first(sighted).tolist(), strict=True):
            self._rows += self._segments(stream, rate := min(rate, self._left / SEARCH_STEP))
            self._left -= rate
        overdue, link_tests = streams.of_overdue(now), streams.of_links() + streams.of_side_links(now)
        first_rows = self._give_reserve(urgent, by_stage[Stage.followed], link_tests, fade, now)
        self._give(overdue, 1 - STEADY_SHARE, self._left / SEARCH_STEP)
        self._give(link_tests, STEADY_SHARE, self._left / SEARCH_STEP)
        self._give(by_stage[Stage.followed], STEADY_SHARE, self._left / SEARCH_STEP)
        leisure = self._trials.leisure_rate(now)
        self._left /= 1 + self._trials.is_starved(now)
        watched = self._top_ups.others(watched)
        watches = [stream for each in watched[: int(leisure / WATCH_RATE)] for stream in streams.of_watch(*each)]
        given = self._give(watches, STEADY_SHARE / 2, self._left / SEARCH_STEP)
        if self._evidence.policers.are_any_known:
            first = [stream for node in [*urgent] if _is_near_page(self._trials[node]) for stream in urgent.pop(node)]
            others = [stream for each in urgent.values() for stream in each]
            self._give(first, NEAR_PAGE_SHARE, NEAR_PAGE_SHARE * self._left, others)
        self._give_by_need(urgent, fade)
        arms = [stream for trial in self._trials.values() for stream in streams.of_experiment(trial, now)]
        self._give(arms, STEADY_SHARE, min(self._left / 2, ARMS_SHARE * site.rates.marked))
        self._give(by_stage[Stage.lingering], 1 - STEADY_SHARE, min(self._left / 2, leisure))
        rest = [stream._replace(rate=stream.rate - rate) for stream, rate in zip(watches, given, strict=True)]
        self._give([stream for stream in rest if stream.rate > 1], 1 - STEADY_SHARE, self._left * (1 - STEADY_SHARE))
        shadows = self._give_shadows(now)
        if not needs_copies:
            self._give(near_warning, 1, self._left * (1 - STEADY_SHARE) / SEARCH_STEP ** self._trials.is_starved(now))
            self._give(by_stage[Stage.quiet], 1, min(self._left, leisure))
        beside = self._faulty_links.streams(self.avoided.switches + self.avoided.spared, now)
        self._give(beside, STEADY_SHARE, self._left / SEARCH_STEP)
        rows, limits = np.array(self._rows, SEGMENT), self._evidence.policers.limits
        rows["key"][:first_rows] |= FOR_NEW_PAGE
        rows = pick(rows, np.argsort(rows["marked"] == 0, kind="stable"))  # as in any plan
        caps = limits[REPLIES, site.fabric.first_tor : len(site.fabric)] / np.diff(site.fabric.rack_start).clip(1)
        racks = np.flatnonzero(np.isfinite(caps))
        limited = tuple(zip(racks.tolist(), caps[racks].tolist(), strict=True))
        boosts = join([self.boosts(now), self._repeats(now)])
        few = now - self._evidence.policers.overrun_at < SILENT_S
        rows = join([pick(rows, rows["runs"] > 0), self._top_ups.streams(now), self._slow_count.streams(now)])
        orders = messages.Orders(rows, self._avoided(now), limited, boosts=boosts, few_repeats=few, shadows=shadows)
        return orders._replace(crossed=self._crossed())

    def _crossed(self) -> tuple[str, ...]:
        """The ends of side links that the baseline spares only for a quiet fault. Nothing else tests those links."""
        ends = np.intersect1d(self._evidence.side_links.ends, self.avoided.spared).astype(int)
        is_roomy = self._evidence.policers.limits[LOOPBACKS, ends] >= SPARED_LIMIT
        return tuple(map(self._site.name_of, ends[is_roomy].tolist()))

    def _give_shadows(self, now: float) -> np.ndarray:
        """Shares out the shadows. They cost the analyzers nothing, so they have an allowance of their own. Most of it,
        and of what is left at the other policers, is for the switches that seem to lose. In a crowded fleet all of it
        is: each shadow costs a decider work to read."""
        allowance, for_others = self._trials.budget.shadow_rate, 1 - self._trials.budget.crowding
        rows, left, shares = [], allowance, ((1 - STEADY_SHARE, FOCUS), (for_others, STEADY_SHARE / 2))
        for wanted, (share, of_room) in zip(self._shadows.wanted(now), shares, strict=False):
            scale = min(1.0, share * left / (sum(stream.rate for stream in wanted) + 1e-9))
            streams = [stream._replace(rate=scale * stream.rate) for stream in wanted]
            given = self._room.share(streams, of_room, heeded=NO_MIRROR).tolist()
            rows += [self._segment(stream, rate) for stream, rate in zip(streams, given, strict=True)]
            left -= sum(given)
        if rows:  # suspicions of quiet loss, which would only overrun the mirrors, give way
            self._left = max(self._left - (allowance - left), (1 - FOCUS) * self._left)
        shadows = np.array(rows, SEGMENT)
        shadows["key"] = SHADOW_KEYS
        return pick(shadows, shadows["runs"] > 0)

    def _needs_its_mirror(self, trial: Trial, now: float) -> bool:
        """Whether all trials must keep under this suspect's mirror limit. Every probe crosses a top switch, so to keep
        within its limit holds back every other trial. That is done only for loud loss, which is soon proved once the
        runs that it spoils are copied whole."""
        if trial.is_sighted and self._site.graph.level[trial.node] > 0:
            return True
        if trial.lead is None or not trial.is_promising or self._site.graph.level[trial.node] > 0:
            return trial.is_promising
        is_loud = trial.lead["rate"] > LOUD / WIDE_MARGIN and not trial.is_congested
        return bool(is_loud and trial.fault is None and now - trial.promising_since < ACTIVE_S)

    def _needs_neighbours_copies(self, trial: Trial, now: float) -> bool:
        """Whether this trial needs room at its neighbours' policed mirrors. A probe that is dropped with its copy
        counts only if the hop before copied it. Where that mirror is policed, other trials' probes crowd out those
        copies, and the loss reads too low to page."""
        if trial.lead is None or not trial.is_promising or now - trial.promising_since > 2 * ACTIVE_S:
            return False
        peers = self._site.graph.peer[ports_of(self._site.graph, trial.node)]
        is_policed = np.isfinite(self._evidence.policers.copy_limits_of(peers[peers < self._site.nodes])).any()
        return bool(is_policed and trial.lead["mode"] == EATEN)

    def _give_reserve(
        self, urgent: dict[int, list[Stream]], followed: list[Stream], link_tests: list[Stream], fade: float, now: float
    ) -> int:
        """The more crowded the fleet, the more of what new pages and open alerts need is set aside for them. Those
        lists are left with the rest, which they share with all other needs. Returns how many rows are for new pages."""
        site, share, new_pages = self._site, self._trials.budget.crowding, {}
        for node in [node for node in urgent if self._trials[node].may_page]:
            new_pages[node], urgent[node] = _scaled(urgent[node], share), _scaled(urgent[node], 1 - share)
            if not urgent[node]:
                del urgent[node]
        open_alerts, most = _scaled(followed, share), (in_all := self._trials.most_marked(now))
        most -= min(sum(stream.rate for stream in open_alerts), OPEN_ALERTS_SHARE * (most - site.rates.marked))
        most = min(max(MOST_NEW_PAGES * NEW_PAGE_RATE, most - site.rates.marked / 2), most)
        new_pages = {node: streams for node, streams in new_pages.items() if streams}
        left = in_all - site.rates.marked / 2 - self._give_to_new_pages(new_pages, most, link_tests, fade)
        first_rows = len(self._rows)
        self._give(open_alerts, STEADY_SHARE, max(left, site.rates.marked / 2))  # or they would resolve late
        followed[:], half = _scaled(followed, 1 - share), site.rates.marked / 2
        # The rest of a cell's share is for whichever cells are likely to page.
        self._left = between(self._left, half / 2 if site.scope.folding else max(self._left, half), share)
        return first_rows

    def _give_to_new_pages(
        self, wanted: dict[int, list[Stream]], most: float, link_tests: list[Stream], fade: float
    ) -> float:
        """Gives marked probes to the suspects that have no alert yet, and returns how many a second. At a policer they
        leave room for the tests of their own links, without which their lost loopbacks may have died on a shut link."""
        trials, before = self._trials, self._left
        asked = {node: sum(stream.rate for stream in streams) for node, streams in wanted.items()}
        rates = rates_for_pages(asked, trials, trials.area_of, most, trials.are_many)
        later = [stream for streams in wanted.values() for stream in streams]
        for node, streams in wanted.items():
            later = later[len(streams) :]
            own_tests = [stream for stream in link_tests if stream.node == node]
            given = self._give(streams, 1 - STEADY_SHARE, rates[node], later + own_tests)
            trials[node].spent = fade * trials[node].spent + (1 - fade) * sum(given)
        return before - self._left

    def _give_by_need(self, wanted: dict[int, list[Stream]], fade: float) -> None:
        """Shares out probes among the trials. One that has not ended soon is unlikely to. So those that have had the
        fewest probes lately are served first, a few at a time, and each few may take most of what is left."""
        trials, least_left = self._trials, self._left * (1 - FOCUS) / 2
        # The many suspects that one cause makes of its area share one suspect's claim, as far as room is short.
        beside, crowding = Counter(trials.area_of[node] for node in wanted), trials.budget.crowding
        claims = {node: _claim(trials[node]) / between(1, beside[trials.area_of[node]], crowding) for node in wanted}
        order = sorted(wanted, key=lambda node: (trials[node].spent + crowding * WATCH_RATE) / claims[node])
        later = [stream for node in order for stream in wanted[node]]
        for turn in np.array_split(order, max(1, min(TURNS, len(order)))):
            streams = [stream for node in turn for stream in wanted[node]]
            later = later[len(streams) :]
            given = iter(self._give(streams, 1 - STEADY_SHARE, (self._left - least_left) * (1 - STEADY_SHARE), later))
            for node in turn:
                trials[node].spent = fade * trials[node].spent + (1 - fade) * sum(islice(given, len(wanted[node])))

    def _give(
        self, streams: list[Stream], share_of_room: float, most: float, later: list[Stream] | None = None
    ) -> list[float]:
        scale = min(1.0, most / (sum(stream.rate for stream in streams) + 1e-9))
        streams = [stream._replace(rate=scale * stream.rate) for stream in streams] if scale < 1 else streams
        given = self._room.share(streams, share_of_room, later).tolist()
        for stream, rate in zip(streams, given, strict=True):
            self._rows += self._segments(stream, rate)
            self._left -= rate
        return given

    def _segments(self, stream: Stream, rate: float) -> list[tuple]:
        if stream.kind != TRACED:
            return [self._segment(stream, rate)]
        runs, traffic, large = rate / stream.run / len(stream.flows), stream.cell // SORTS, bool(stream.cell & LARGE)
        each = partial(segment, NICS, traffic=traffic, large=large, run=stream.run)
        rows = np.array([each(nic, int(runs + self._random.random()), key=key) for nic, key in stream.flows], SEGMENT)
        rows["stride"] = 0
        return list(rows.tolist())

    def _segment(self, stream: Stream, rate: float) -> tuple:
        site, (kind, node, _, cell, run, port, marked, _) = self._site, stream
        runs = int(rate / run + self._random.random())
        every = 1 if run == SHORT_RUN and rate > 2 * WATCH_RATE else EVERY_MS
        shape: dict[str, Any] = {
            "traffic": cell // SORTS,
            "large": bool(cell & LARGE),
            "run": run,
            "every": every,
            "marked": marked,
        }
        if port >= site.graph.sides[-1]:  # only a crossing can take a side link
            return segment(SWITCHES, site.graph.owner[port], runs, via=port, **shape)
        if kind == ROUTED and port != NONE:
            return segment(NICS, int(site.graph.peer[port]) - site.nodes, runs, **shape)
        if kind == ROUTED:
            return segment(RACKS, node - site.fabric.first_tor, runs, **shape)
        if node >= len(site.fabric):  # a prober, which is tested beside the others
            return segment(SWITCHES, 0, runs, span=site.fabric.leading_tops, visits=1, **shape)
        if kind == ZIGZAG and site.graph.level[node] == 0:
            return segment(SWITCHES, 0, runs, span=site.fabric.leading_tops, visits=1, **shape)
        visits = {CROSSING: 0, ZIGZAG: ZIGZAG_VISITS, DETOUR: DETOUR_VISITS}.get(kind, 1)
        return segment(SWITCHES, node, runs, visits=visits, via=port, routed_home=kind == HOMEWARD, **shape)

    def boosts(self, now: float) -> np.ndarray:
        """The boosts for the routes of lost loopbacks. A rack is boosted by its prober, at once. A route waits for
        this, since it may cross a policer. Marked ones have an allowance: among many faults most routes lose, and the
        unmarked ones then count against it too."""
        site, level, rows = self._site, self._site.graph.level, []
        known = self._evidence.policers.limits[COPIES]  # a late prober's bursts make some of these read far too low
        are_roomy = np.isinf(known).all() or np.median(known[np.isfinite(known)]) > BOOST_RATE / 2
        self._for_boosts.refill(now)
        for loss, is_marked in self._screen.leads:
            probes = int((BOOST_DROPS if site.rates.is_busy and not is_marked else LEAST_EVENTS) / site.promise.loss)
            limits = self._evidence.policers.limits[:, path := loss["path"][: loss["hops"]]]
            lacks_room = is_marked and not (are_roomy or np.isinf(limits[COPIES]).all())
            lacks_room = lacks_room or bool(is_marked and np.isin(path, self.needing_copies).any())
            lacks_room = lacks_room or ((is_marked or self._trials.are_many) and self._for_boosts.level <= 0)
            if np.isinf(limits[LOOPBACKS]).all() and not lacks_room:
                self._for_boosts.level -= probes * (1 if is_marked else UNMARKED_COST * self._trials.are_many)
                lowest, shape = int(level[path].max()), {name: loss[name] for name in ("traffic", "large", "key")}
                shape |= {"marked": is_marked, "run": 1 + is_marked, "visits": (len(path) + 1) // 2 - lowest}
                shape["routed_home"] = loss["nic"] == ROUTED_HOME
                rows.append(segment(SWITCHES, path[lowest], probes // (1 + is_marked), **shape))
        self._screen.leads.clear()
        return np.array(rows, SEGMENT)

    def _repeats(self, now: float) -> np.ndarray:
        """Orders lost flows to be sent again, since only that can show a black hole. A prober finds no lost flow while
        its host is stalled, so it is given some of the runs that the ToR's numbering showed to be lost."""
        evidence, rows = self._evidence, []
        losses, self._repeated_to = evidence.log.since(self._repeated_to)["loss"], evidence.log.end
        is_numbered = (losses["flags"] == WHOLE_RUN) & (losses["nic"] >= 0) & (losses["limit"] < 2 * losses["hops"])
        for loss in losses[is_numbered][-MOST_REPEATS:]:
            if evidence.flows.needs_repeats(int(loss["path"][loss["outward_hops"]]), now):
                rows.append(segment(NICS, loss["nic"], 1, **{name: loss[name] for name in ("traffic", "large", "key")}))
        return np.array(rows, SEGMENT)

    def _avoided(self, now: float) -> Avoided:
        """What would only lose loopbacks, and so hide other faults. The baseline also spares what it would hinder."""
        evidence, graph, switches = self._evidence, self._site.graph, len(self._site.fabric)
        ports = {*evidence.links.having(State.blocked, State.shut, State.dead).tolist()}
        limits = evidence.policers.limits
        nodes = {*evidence.unreachable, *np.flatnonzero(limits[LOOPBACKS] < LEAST_LOOPED).tolist()}
        spared = {*np.flatnonzero(limits[LOOPBACKS] < SPARED_LIMIT).tolist()}
        self._faulty_links.review(self._trials.values())
        for node, trial in self._trials.items():
            if (fault := trial.main_fault) is None or now - trial.lost_at > ACTIVE_S or node >= switches:
                continue
            port, rate, aim = int(fault["port"]), fault["rate"], trial.fault_aim or trial.aim
            if fault["pattern"] == QUEUE and aim.way == DOWN and node >= self._site.fabric.first_tor:
                continue  # no loopback meets its queues to the hosts, and only loopbacks test its uplinks in full
            if node in evidence.starved.tors or node in evidence.faulty_at_hosts:
                continue  # they pass it, and show that it is not dead
            if port != NONE:
                ports |= {port} if graph.far_port[port] != NONE and rate > LOUD else set()
            elif rate > BACKGROUND * self._levels[graph.level[node]]:
                (nodes if rate > LOUD else spared).add(node)
        self.avoided = Avoided(*(tuple(sorted(numbers)) for numbers in (ports, nodes, spared - nodes)))
        return self.avoided


def _scaled(streams: list[Stream], share: float) -> list[Stream]:
    """The streams at that share of their rates; none if the share is 0."""
    return streams if share == 1 else [stream._replace(rate=share * stream.rate) for stream in streams if share]


def _is_near_page(trial: Trial) -> bool:
    """Whether a trial seems about to page. Outages don't count: any switch beside a loud fault seems to have them."""
    is_losing = trial.lead is not None and trial.is_promising and trial.lead["pattern"] != OUTAGE
    return bool(is_losing and trial.may_page and not trial.is_explained)


def _claim(trial: Trial) -> float:
    """A trial's weight when probes are short."""
    return (1 + trial.is_promising) * (1 if trial.is_likely else 1 / SEARCH_STEP**2)
