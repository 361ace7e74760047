"""The fleet of `made_up_fleet.py`, for cells that decide by experiments. Each probe of an arm gets its own fate."""

from dataclasses import replace
from typing import Any

import numpy as np
from made_up_fleet import Fleet, ForCells, World

from hopsight.analyzer.readings import Reader
from hopsight.analyzer.unwrapping import unwrapping_in
from hopsight.base.jit import kernel, signed
from hopsight.cluster.experiments import ArmOrders
from hopsight.cluster.messages import LOST
from hopsight.plan.rounds import NICS, OF_ARM, Plan, aim, join, pick
from hopsight.plan.site import Site
from hopsight.prober.baseline import BASELINE_S
from hopsight.prober.caps import FOLLOW_UP_S
from hopsight.prober.experiments import Experiments
from hopsight.prober.flight import NIC
from hopsight.prober.losses import PENDING
from hopsight.prober.rows import FLIGHT, Round


class ArmsFleet(Fleet):
    def __init__(self, site: Site, world: World, random: np.random.Generator) -> None:
        self._reader, self._nics = Reader(site), np.zeros(len(site.rack_of) + 1, NIC)
        super().__init__(site, world, random, in_turns=False)
        self._experiments = [Experiments(site, prober) for prober in range(len(self._probers))]
        self._now = 0.0

    def take_orders(self, orders: Any, cell: int = 0, prober: int = 0) -> None:
        assert isinstance(orders, ArmOrders)
        self._experiments[prober].book.take(cell, orders, self._racks[prober], prober, len(self._probers), self._now)

    def _follow_up_round(self, sender: int, now: float) -> list[tuple[str, ForCells]]:
        experiments, follow_up, self._now = self._experiments[sender], self._follow_ups[sender], now
        experiments.follow(follow_up, now)
        plan, sent = experiments.with_arms(self._plan(sender, follow_up.segments(now, 1.0), FOLLOW_UP_S), now), []
        if plan.marked:
            traces, heard = self._carried(self._world, plan, now, 1.0)
            if news := unwrapping_in(plan, traces, traces["seen"].copy(), heard.states):
                experiments.marks.hear(news)
            sent.append(("analyzer-0", self._reader.read(plan, traces, traces["seen"].copy(), heard)))
        steady = self._shares[sender][0].copy()
        steady["runs"] = steady["runs"] * (FOLLOW_UP_S / BASELINE_S) + self._random.random(len(steady))
        lost = _pending(
            self._world._replace(arms=plan.arms), join([self._lost_unmarked(steady, now), self._lost_arms(plan, now)])
        )
        self.sent.update(marked=plan.marked, boosted=plan.count - plan.marked)
        return [*sent, (self._probers[sender], experiments.unmarked.reports(lost))]

    def _lost_arms(self, plan: Plan, now: float) -> np.ndarray:
        """Tallies the unmarked arms, and returns the flows of their lost probes."""
        plain = replace(plan, segments=pick(plan.segments, plan.segments["marked"] == 0))
        as_marked = replace(plain, segments=plain.segments.copy())
        as_marked.segments["marked"] = 1
        (traces, heard), rows = self._carried(self._world, as_marked, now, 1.0), np.zeros(plain.count, FLIGHT)
        rows["nic"], rows["state"], lost = traces["nic"], heard.states, np.flatnonzero(heard.states == LOST)
        self._experiments[plan.prober].unmarked.tally(Round(0, plain, rows), self._nics, True, now)
        flows, nics = pick(plain.segments, np.searchsorted(plain.counts.cumsum(), lost, "right")), rows["nic"][lost]
        flows["kind"][nics >= 0], flows["first"][nics >= 0] = NICS, nics[nics >= 0]
        return flows

    def _steady_share(self, prober: int, now: float) -> list[tuple[str, ForCells]]:
        _, census, baseline = self._shares[prober]
        unmarked = self._experiments[prober].unmarked.reports(np.zeros(0, PENDING), to_all=True)
        from_prober = [(self._probers[prober], parts) for parts in (unmarked, baseline)]
        return [("analyzer-0", census), ("analyzer-0", self._health), *from_prober]

    def _evidence(self, world: World, plan: Plan, now: float, share: float) -> dict[int, Any]:
        traces, heard = self._carried(world, plan, now, share)
        return self._reader.read(plan, traces, traces["seen"].copy(), heard)

    def _without_losses(self, census: dict[int, Any]) -> ForCells:
        return census


@kernel
def _pending(world, flows):
    lost = np.zeros(len(flows), PENDING)
    for at, flow in enumerate(flows):
        entry, tables = lost[at], (world.graph, world.is_open, world.is_usable, world.arms)
        entry["flow"], entry["hops"] = flow, aim(*tables, flow, signed(flow["key"]), entry["path"])[1]
        entry["arm"] = world.arms[flow["via"]]["number"] if flow["purpose"] == OF_ARM else 0
    return lost
