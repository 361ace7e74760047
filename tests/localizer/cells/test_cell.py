"""What a cell of pods costs does not depend on how many other pods there are. The work is counted, not timed."""

import sys
import tracemalloc
from collections import Counter
from pathlib import Path

import numpy as np

from hopsight.base.config import Promise
from hopsight.cluster.encoding import encode
from hopsight.localizer.cells.cell import site_of
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.trials import Trials
from hopsight.plan.site import Site
from hopsight.prober.caps import FOLLOW_UP_S
from hopsight.topology.graph import DOWN
from hopsight.topology.load import fabric_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.sim.agenda import Agenda

BENCHMARKS = Path(__file__).parents[3] / "benchmarks"
WARM_UP_S, COUNTED_S = 2.0, 2.0


def work_of_a_cell(pods: int) -> Counter[str]:
    """The work of the last cell's owner. Its compiled loops go over its messages, or over its own nodes and ports."""
    from cell_load import BOOT, Owner, scenario_with
    from made_up_fleet import Fleet, draw_world

    scenario = scenario_with(pods, cell_size=250)
    scenario.fabric = scenario.fabric.model_copy(update={"spines_per_plane": 4, "hosts_per_tor": (8, 8)})
    scenario.cluster.probers, scenario.events = pods // 12, []
    site = Site.of(fabric_of(topology_of(scenario)), Promise(), scenario.system_probing, b"the work of one cell")
    random, agenda, work = np.random.default_rng(1), Agenda(BOOT), Counter[str]()
    fleet = Fleet(site, draw_world(site, scenario, random), random, in_turns=False)
    owner = Owner(site, len(site.cells) - 1, fleet, agenda, [])
    owner.share = lambda *_: None

    def count_call(*_: object) -> None:
        work["calls"] += 1

    while agenda.now < BOOT + WARM_UP_S + COUNTED_S:
        agenda.run_until(now := agenda.now + FOLLOW_UP_S + 1e-9)
        received = fleet.round_by_cell(now)[owner.cell]
        if now < BOOT + WARM_UP_S:
            owner.tick(received, now)
            continue
        work["bytes heard"] += sum(len(encode(message)) for _, message in received)
        tracemalloc.start()
        sys.setprofile(count_call)
        owner.decider.tick(received, now)
        sys.setprofile(None)
        work["bytes of scratch"] += tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    graph = owner.decider.watch.evidence.site.graph
    return work + Counter(nodes=len(graph.level), ports=len(graph.peer))


def only_its_last_tor(trials: Trials, tier: int, since: float) -> list[tuple[int, int, int]]:
    """Gives both fleets the same one suspect. A chance suspect's probes would outweigh all else, in either."""
    return [(int(np.flatnonzero(trials.may_try)[-1]), DOWN, 0)] * (tier == LOUDER)


def test_a_cells_work_does_not_grow_with_the_fleet(monkeypatch):
    monkeypatch.setattr(Trials, "_own_suspects", only_its_last_tor)
    monkeypatch.syspath_prepend(BENCHMARKS)
    small, large = work_of_a_cell(24), work_of_a_cell(192)
    assert len(small) == 5
    assert {what: large[what] / small[what] for what in small if large[what] > 1.5 * small[what]} == {}


def test_a_small_cell_of_a_busy_fleet_works_in_that_fleets_rounds(monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARKS)
    from cell_load import scenario_with

    scenario = scenario_with(20, cell_size=600)
    site = Site.of(fabric_of(topology_of(scenario)), Promise(), scenario.system_probing, b"the rounds of one cell")
    above_the_pods = site_of(site, 0)
    assert len(above_the_pods.fabric) < 600 and above_the_pods.batching == site.batching == 2
