"""The shadows (`cluster/shadows.py`) that the search calls for, and what it takes from their sightings."""

import math
from random import Random

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.places import RUNS
from hopsight.localizer.search.screen import LOUDER, Screen
from hopsight.localizer.search.sighted import aim_at_way
from hopsight.localizer.search.streams import BOUNCED, HOMEWARD, ROUTED, SHORT_RUN, ZIGZAG, Stream, Streams
from hopsight.localizer.search.trial import Aim, Trial
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import CLEAR_ODDS, CRITICAL_ODDS, FULL_RATE, SEARCH_STEP
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import BOUNCE, DOWN, LOWER, NONE, UPPER, ports_of

SHADOW_RATE = FULL_RATE / 2  # derived: through one switch; it is cleared in half a second, or sighted in one
MOST_SHADOWED = 8  # derived: switches at a time in a crowded cell; of those, its allowance does for four that lose
MOST_HUNCHES = 8  # derived: together they take less than suspicions of quiet loss may
HUNCH_S = 2.0  # chosen: for so long, shadows that got through count against a hunch


class ShadowStreams:
    def __init__(self, evidence: Evidence, screen: Screen, trials: Trials) -> None:
        self._evidence, self._screen, self._trials, self._site = evidence, screen, trials, evidence.site
        self._streams, self._random = Streams(evidence, trials), Random(0)

    def wanted(self, now: float) -> list[list[Stream]]:
        """Two lists of streams: for the switches that seem to lose, and for the other suspects and the hunches."""
        if not (is_policed := np.isfinite(self._evidence.policers.copy_limits)).any():
            return []
        trials, losing, others = self._trials, list[Stream](), list[Stream]()
        odds, aims = trials.sighted.window.odds_by_way(now - HUNCH_S), dict[int, Aim]()
        for node, trial in trials.items():
            if trial.is_loud or (trial.was_critical and trial.is_active(now)):
                odds[node] = -np.inf
            elif trial.stage.is_urgent and node < len(self._site.fabric):
                aims[node] = trial.sighted or Aim(trial.aim.way, trial.aim.cell | LARGE, trial.aim.port)
        hunches = self._hunches(odds, [*aims]) if trials.sighted or self._evidence.known.faults["rate"].any() else {}
        wanted = hunches | aims
        for node in self._likeliest([*wanted], is_policed, now):
            aim = wanted[node]
            is_likely = node in aims and (trials[node].is_promising or _has_begun_to_lose(trials[node]))
            is_losing = is_likely or (node in aims and odds[node].max() > CLEAR_ODDS)
            if not (is_losing or node in trials.sighted.likely):
                others.append(self._streams.aimed(node, aim, SHADOW_RATE, SHORT_RUN))
                continue
            sighting = trials.sighted.get(node)
            is_short = sighting.unit == RUNS if sighting else self._random.random() < 1 / 2
            is_settled = sighting and sighting.critical_odds > 2 * CRITICAL_ODDS
            share = 1 / 2 if is_settled else 1
            streams = self._through_and_round(node, aim, SHORT_RUN if is_short else RUN)
            losing += [stream._replace(rate=share * stream.rate) for stream in streams]
        return [[it._replace(marked=False) for it in each if it.kind != HOMEWARD] for each in (losing, others)]

    def _likeliest(self, nodes: list[int], is_policed: np.ndarray, now: float) -> list[int]:
        """The nodes that the budget has places for, in the order given. Each policed mirror earns one place, and most
        are given up while the localizer or a prober is short of CPU."""

        def need(node: int) -> tuple[bool, ...]:
            trial = self._trials.get(node)
            may_page, is_promising = (trial.may_page, trial.is_promising) if trial else (False, False)
            return may_page, may_page and is_promising, bool(is_policed[node]), bool(trial and not trial.is_everyday)

        places = self._trials.budget.slack * min(int(is_policed.sum()), MOST_SHADOWED)
        places /= SEARCH_STEP if self._trials.is_overloaded(now) or self._trials.is_starved(now) else 1
        chosen = {*sorted(nodes, key=need, reverse=True)[: math.ceil(min(places, len(nodes)))]}
        return [node for node in nodes if node in chosen]

    def _hunches(self, shadowed: np.ndarray, but: list[int]) -> dict[int, Aim]:
        """The switches that are likeliest to lose, by the baseline and the shadows together, though none is a suspect
        yet. Among many faults each of the baseline's losses says little, and it takes seconds to make one."""
        tests, probes = self._screen.tables.tests, self._screen.tables.probes
        since = (np.stack([probes.sum(axis=-1), probes[..., LARGE]], axis=-1) - tests["at_probes"]).clip(0)
        screened = (tests["odds"][..., LOUDER] - self._evidence.sought[LOUDER] * since).max(axis=-1).clip(0, CLEAR_ODDS)
        odds = screened + shadowed
        odds[(screened == 0) & (shadowed < 1)] = odds[but] = odds[len(self._site.fabric) :] = -math.inf
        odds[~self._trials.may_try] = -math.inf
        best = odds.max(axis=(1, 2))
        nodes = [node for node in np.argsort(-best)[:MOST_HUNCHES].tolist() if best[node] > -CLEAR_ODDS / 2]
        return {node: aim_at_way(self._site, node, *divmod(int(odds[node].argmax()), odds.shape[2])) for node in nodes}

    def _through_and_round(self, node: int, aim: Aim, run: int) -> list[Stream]:
        """Shadows like those that it seems to lose, others through it, and some through its neighbours alone."""
        graph, can_loop, rate = self._site.graph, self._evidence.can_loop, SHADOW_RATE / SEARCH_STEP
        streams = self._streams.through(node, aim, SHADOW_RATE, run)
        is_routed, nodes = streams[0].kind == ROUTED, self._site.nodes
        other = Aim(DOWN, aim.cell) if aim.way == BOUNCE else Aim(BOUNCE, aim.cell | PINNED)
        streams.append(self._streams.aimed(node, other, rate * (1 + is_routed), run))
        if (port := self._link_of(node, UPPER, aim.port)) != NONE:
            beside = [each for each in ports_of(graph, graph.peer[port], LOWER) if node != graph.peer[each] < nodes]
            for far_port in graph.far_port[self._random.sample(beside, min(len(beside), 1))].tolist():
                via = far_port if graph.level[node] else NONE
                like = Aim(DOWN, aim.cell) if is_routed else Aim(BOUNCE, aim.cell, via)
                streams.append(self._streams.aimed(int(graph.owner[far_port]), like, 2 * rate, run))
        port = self._link_of(node, LOWER, aim.port)
        if aim.way != BOUNCE and port != NONE and can_loop[node] and can_loop[below := int(graph.peer[port])]:
            streams.append(Stream(ZIGZAG, below, rate, aim.cell, run))
            streams.append(Stream(BOUNCED, below, rate, aim.cell, run, int(graph.far_port[port])))
        return streams

    def _link_of(self, node: int, side: int, suspected: int) -> int:
        """The suspected port if it is a link on that side, or else any such port; NONE if there is none."""
        graph = self._site.graph
        ports = [port for port in ports_of(graph, node, side) if graph.far_port[port] != NONE]
        return suspected if suspected in ports else self._random.choice(ports or [NONE])


def _has_begun_to_lose(trial: Trial) -> bool:
    """Whether the suspect has lost marked probes, and may be due a page. A sighting takes a second or two, and gains
    nothing once the marked probes have shown as much."""
    return trial.may_page and trial.lead is not None
