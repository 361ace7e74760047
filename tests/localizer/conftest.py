"""A small Clos on which a test says what drops packets and which routes are probed. No packet is made: each probe's
trace is filled in directly, and the analyzers' own Summarizer turns the traces into `messages.Evidence`."""

from collections.abc import Iterator
from fnmatch import fnmatch
from functools import cache
from typing import NamedTuple

import numpy as np
import pytest

from hopsight.analyzer.evidence import Summarizer
from hopsight.analyzer.join import TRACE
from hopsight.base.config import Promise
from hopsight.base.records import Reason, Wait
from hopsight.cluster import messages
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.nearby import samples_near
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.watch import Watch
from hopsight.plan.rounds import FOLLOW_UP, NICS, REPEAT, RUN, STEP_S, SWITCHES, Avoided, Plan, segment
from hopsight.plan.site import Site
from hopsight.topology.fabric import mirrors_egress
from hopsight.topology.graph import LOWER, NONE, WAYS, ports_of
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

SHAPE = {"pods": 4, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 4}
ROUND_S, HOST = 0.125, "host"


@cache
def _site(**shape: object) -> Site:
    fields = {
        "fabric": SHAPE | {"spine_chips": 2} | shape,
        "cluster": {"probers": 1},
        "classes": ["default", "storage"],
    }
    scenario = Scenario.model_validate({"duration": 1} | fields)
    return Site.of(build_fabric(topology_of(scenario)), Promise(), scenario.system_probing, b"hand-built")


class Drop(NamedTuple):
    """Names are globs. A `switch` of HOST drops what has left the ToR that `behind` names."""

    switch: str
    rate: float  # of probes; but of runs, if `shape` is not random
    behind: str = "*"  # the hops before and after it
    ahead: str = "*"
    eats_copy: bool = False
    shape: str = "random"  # or a "queue" that drops 30% of a run, a policer's "tail", or the "whole" run
    held_ticks: int = 0  # for which a full queue holds the rest
    large_only: bool = False


class Bench:
    """A route is a list of names. One that has HOST in it is routed, and any other is a loopback."""

    def __init__(self, searching: bool = False, seed: int = 0, **shape: object) -> None:
        """Unless it is `searching`, every switch's probes are counted from the start, and no trial ever opens."""
        self.site, self.now, self._random = _site(**shape), 100.0, np.random.default_rng(seed)
        self.watch, self._summarizer, self._next_id = Watch(self.site, self.now), Summarizer(self.site), 0
        self.of_one_family = self._summarizer.of_one_family
        self.evidence, self.number = self.watch.evidence, self.site.fabric.number
        self.drops: list[Drop] = []
        self.missing: dict[str, float] = {}  # the share of each switch's copies that never arrive
        self.counters: dict[str, float] = {}  # the analyzer's
        self.waits_s = 0.0  # for slow hosts: a round that is sent meanwhile is told of so much later
        self.answered = messages.PROMPT  # the state of the probes that get a reply
        self._waiting: list[tuple[float, messages.Evidence]] = []
        if not searching:
            self.evidence.places.is_tried[:], self.watch.trials.advance = True, lambda *_: None

    def drop(self, switch: str, rate: float, **how: object) -> None:
        self.drops.append(Drop(switch, rate, **how))

    # Routes

    def to_hosts(self, *through: str) -> list[list[str]]:
        """Every way to a rack's hosts that crosses all of these; the replies come back the same way."""
        return [[*down, HOST, *down[::-1]] for down in self._ways_down(through)]

    def loopbacks(self, *through: str) -> list[list[str]]:
        """The same ways, but turning back at the ToR."""
        return [[*down, *down[-2::-1]] for down in self._ways_down(through)]

    def _ways_down(self, through: tuple[str, ...]) -> list[list[str]]:
        graph, name_of = self.site.graph, self.site.name_of
        ways = [[node] for node in np.flatnonzero(graph.level == 0).tolist()]
        for _ in range(self.site.fabric.levels - 1):
            ways = [[*way, peer] for way in ways for peer in graph.peer[ports_of(graph, way[-1], LOWER)].tolist()]
        named = [[name_of(node) for node in way] for way in ways]
        return [way for way in named if all(any(fnmatch(name, glob) for name in way) for glob in through)]

    # What the localizer hears

    def probe(self, routes: list[list[str]], seconds: float = 2, rate: float = 24_000, run: int = RUN, **kind) -> None:
        """Marked probes, `rate` a second over all the routes together. `kind` is their `traffic` and `large`."""
        for _ in self.rounds(seconds):
            self.send(routes, round(rate * ROUND_S / run), run, **kind)

    def rounds(self, seconds: float) -> Iterator[None]:
        """Yields for each round, after which the mirrors report and the localizer makes a pass."""
        for _ in range(round(seconds / ROUND_S)):
            self.now += ROUND_S
            yield
            while self._waiting and self._waiting[0][0] <= self.now:
                self.watch.read("analyzer-0", self._waiting.pop(0)[1], self.now)
            fabric = self.site.fabric
            copies = np.array([self._missing_at(name) < 1 for name in fabric.names], np.uint32) * (fabric.erspan > 0)
            self.watch.read("analyzer-0", messages.MirrorHealth(copies, [], dict(self.counters)), self.now)
            self.watch.advance(self.now)

    def send(self, routes: list[list[str]], runs: int, run: int = RUN, purpose: int = FOLLOW_UP, **kind) -> None:
        """One round, spread over the routes."""
        each, rows, traces, lost = np.bincount(self._random.integers(len(routes), size=runs)), [], [], []
        for route, count in zip(routes, each.tolist(), strict=False):
            if count:
                how = {"run": run, "purpose": purpose, "key": int(self._random.integers(1 << 30))} | kind
                rows.append(segment(NICS if HOST in route else SWITCHES, 0, count, **how))
                found = self._trace(route, count, run, kind.get("large", False), purpose != REPEAT)
                traces.append(found[0].ravel().view(np.uint8))
                lost.append(found[1].ravel())
        plan, all_traces = (
            Plan(0, Plan.of(0, rows).segments, round(ROUND_S / STEP_S)),
            np.concatenate(traces).view(TRACE),
        )
        plan.segments["dscp"] = self.site.dscps[kind.get("traffic", 0)][1]
        unanswered = messages.OVERDUE if self.waits_s else messages.LOST
        states = np.where(np.concatenate(lost), unanswered, self.answered).astype(np.uint8)
        heard = messages.Heard(self._next_id, states, ROUND_S + self.waits_s, False)
        self._next_id += len(states)
        evidence = self._summarizer.evidence(plan, all_traces, all_traces["seen"].copy(), heard)
        if self.waits_s:
            self._waiting.append((self.now + self.waits_s, evidence))
        else:
            self.watch.read("analyzer-0", evidence, self.now)

    def lose_unmarked(self, routes: list[list[str]], probes: int, **kind: object) -> None:
        """Loses unmarked probes. All that the localizer hears of one is its marked repeat, which gets through."""
        if probes:
            self.send(routes, probes, 2, REPEAT, **kind)

    def unmarked(self, rate: float) -> np.ndarray:
        """An argument for `report_unmarked`: that many a second, by switch, way, class and size."""
        return np.full((len(self.site.fabric), WAYS, self.site.classes, 2), rate, float)

    def report_unmarked(self, looped: np.ndarray, routed: np.ndarray, answering: float = 1.0) -> None:
        """One round of the baseline, in probes a second: loopbacks as in `unmarked`, and by rack, class and size."""
        loopbacks, racks = np.zeros(looped.size, messages.COUNT), (routed * ROUND_S).astype(np.float32)
        loopbacks["key"], loopbacks["probes"] = np.arange(looped.size), np.round(looped.ravel() * ROUND_S)
        hosts = (racks.sum(axis=(1, 2))[:, None] * np.array([[1, answering, 0]], np.float32)).astype(np.int32)
        baseline = messages.Baseline(ROUND_S, 0, racks, loopbacks, hosts, np.zeros(0, np.int32), False, {})
        self.watch.read("prober-0", baseline, self.now)

    def _missing_at(self, switch: str) -> float:
        return max((share for glob, share in self.missing.items() if fnmatch(switch, glob)), default=0.0)

    def _trace(self, route: list[str], runs: int, run: int, large: bool, may_drop: bool) -> tuple[np.ndarray, ...]:
        """Each probe's trace and whether it was lost, by run and probe."""
        fabric, path = self.site.fabric, [self.number[name] for name in route if name != HOST]
        outward, traces = route.index(HOST) if HOST in route else len(path), np.zeros((runs, run), TRACE)
        traces["outward_hops"], traces["hops"], traces["path"], traces["nic"] = outward, len(path), NONE, NONE
        traces["clocks"][..., : 2 * len(path)] = np.repeat(fabric.erspan[path] == 3, 2)  # 0 without a clock
        if HOST in route:
            rack = path[outward] - fabric.first_tor
            traces["nic"] = self._random.integers(*fabric.rack_start[rack : rack + 2], size=(runs, 1))
        is_alive, names = np.ones((runs, run), bool), ["prober-0", *route, "prober-0"]
        for at, name in enumerate(route):
            drops = [
                drop
                for drop in (self.drops if may_drop else ())
                if all(map(fnmatch, names[at : at + 3], (drop.behind, drop.switch, drop.ahead)))
                and (not drop.large_only or (large and at < outward))
            ]
            hop, arrived = at - (at > outward), is_alive.copy()
            for drop in drops:
                is_dropped = self._dropped(drop, runs, run)
                is_alive &= ~is_dropped
                arrived &= ~(is_dropped & drop.eats_copy)
                traces["clocks"][is_dropped.any(axis=1), :, 2 * hop + 1] += drop.held_ticks
            if name == HOST:
                continue
            has_egress = mirrors_egress(fabric.egress[path[hop]], hop, outward, len(path))
            made = np.stack([arrived, is_alive & has_egress], axis=-1) & (fabric.erspan[path[hop]] > 0)
            seen = made & (self._random.random(made.shape) >= self._missing_at(name))
            traces["seen"] |= (seen @ [1, 2] << 2 * hop).astype(np.uint32)
            is_planned = HOST not in route or outward - 1 <= hop <= outward
            traces["path"][..., hop] = np.where(seen.any(axis=-1) | is_planned, path[hop], NONE)
            if hop == outward - 1 and fabric.erspan[path[hop]] > 1:
                traces["sequences"][..., :2] = np.cumsum(made).reshape(made.shape) % 256
        return traces, ~is_alive

    def _dropped(self, drop: Drop, runs: int, run: int) -> np.ndarray:
        draws, is_met = self._random.random((runs, run)), self._random.random((runs, 1)) < drop.rate
        return {
            "random": draws < drop.rate,
            "queue": is_met & (draws < 0.3),
            "tail": is_met & (np.arange(run) > draws[:, :1] * (run - 1)),
            "whole": is_met & (draws < 1),
        }[drop.shape]

    # What the two checks say

    def rows_near(self, switch: str, since: int = 0) -> np.ndarray:
        log, never = self.evidence.log, np.full(self.site.nodes, -np.inf)
        return [*samples_near(self.evidence.known, self.number[switch], log, since, never)][-1]

    def verdict(self, switch: str, is_congestion: bool = False, since: int = 0) -> Proof | Wait:
        """The check's verdict on the switch's fault that fits best."""
        rows, known = self.rows_near(switch, since), self.evidence.known
        weighing = best_weighing(known, self.number[switch], rows, is_congestion) if len(rows) else None
        return check(self.evidence, weighing, self.now) if weighing else Wait.losses

    def named(self) -> dict[str, Proof]:
        """The switches that an alert for a fault may name."""
        verdicts = {name: self.verdict(name) for name in self.site.fabric.names}
        return {name: proof for name, proof in verdicts.items() if isinstance(proof, Proof) and proof.is_covered}

    def reason(self, switch: str, maintenance: tuple[str, ...] = ()) -> Reason:
        view = self.watch.surveyor.report([], [self.number[name] for name in maintenance], {}, Avoided(), self.now)
        return Reason(view.reasons[self.number[switch]])


@pytest.fixture(scope="session")
def new_bench() -> type[Bench]:
    return Bench


@pytest.fixture
def bench() -> Bench:
    return Bench()
