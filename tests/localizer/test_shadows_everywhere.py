"""Shadows are sent in a fabric of any size and wiring, within a budget, and show only what they can there."""

from random import Random

import numpy as np
import pytest

from hopsight.base.config import Promise
from hopsight.cluster.shadows import LONE, SENT, SHADOW, Shadowed
from hopsight.localizer.cells.cell import edge_of, site_of
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.vouched import weigh_as_sighted
from hopsight.localizer.inference.work import allowance
from hopsight.localizer.search.room import Room
from hopsight.localizer.search.shadows import MOST_SHADOWED
from hopsight.localizer.search.streams import BOUNCED, Stream
from hopsight.localizer.watch import Watch
from hopsight.plan.rounds import RACKS, RUN
from hopsight.plan.site import Site
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns.wirings import bond_servers
from tests.localizer.conftest import SHAPE
from tests.localizer.test_crowding import LARGE, report, suspect

TOR = "tor-3-1"


def site_with(rewire=lambda topology: None, **probing: object) -> Site:
    scenario = Scenario.model_validate({"duration": 1, "fabric": SHAPE, "cluster": {"probers": 1}, "probing": probing})
    rewire(topology := topology_of(scenario))
    return Site.of(build_fabric(topology), Promise(), scenario.system_probing, b"hand-built")


def to_racks(site: Site, lossy: str) -> Shadowed:
    """Half a second of shadows to every rack, of which that one's lose 0.1%."""
    nics = np.arange(len(site.fabric.nic_switch))
    lost = np.resize(nics[site.fabric.nic_switch == site.fabric.number[lossy]], 6)
    rows = np.zeros(len(nics) + len(lost), SHADOW)
    rows["nic"], rows["run"], rows["large"], rows["fate"] = np.append(nics, lost), RUN, 1, SENT
    rows["runs"] = 6000 / RUN / np.bincount(site.fabric.nic_switch)[site.fabric.nic_switch[rows["nic"]]]
    rows[["runs", "fate"]][len(nics) :] = 1, LONE
    return Shadowed(rows)


def sighted_in(watch: Watch, shadowed: Shadowed, now: float) -> set[str]:
    for step in range(6):
        watch.read("prober-0", shadowed, now - 2.5 + step / 2)
    watch.trials.sighted.review(now)
    return {watch.evidence.site.name_of(node) for node in watch.trials.sighted}


@pytest.mark.parametrize(
    ("policed", "do_lose", "pace_percent", "shadowed"),
    [(0, True, 100, 0), (1, True, 100, 1), (40, True, 100, MOST_SHADOWED), (40, True, 15, 2), (40, False, 100, 0)],
)
def test_a_large_fleet_shadows_only_its_likeliest_suspects(new_bench, policed, do_lose, pace_percent, shadowed):
    bench = new_bench(searching=True, **LARGE)
    report(bench, pace_percent)
    trials = [suspect(bench, f"tor-{number % 20}-{number // 20}") for number in range(40)]
    trials[-1].is_strong, bench.watch.trials.sighted.likely = True, {trial.node for trial in trials if do_lose}
    bench.evidence.policers.limits[COPIES, [trial.node for trial in trials[:policed]]] = 20_000
    shadows = bench.watch.dispatcher.orders([], bench.now).shadows
    rates = shadows["runs"] * shadows["run"]
    is_main = (shadows["kind"] == RACKS) & (rates > 0.75 * rates.max(initial=0))  # the controls have half as many
    tors = {*(bench.site.fabric.first_tor + shadows["first"][is_main]).tolist()}
    assert len(tors) == shadowed and (not tors or trials[-1].node in tors)
    assert rates.sum() <= bench.watch.trials.budget.shadow_rate


def test_a_cell_reads_shadows_in_the_fleets_numbers():
    fleet = site_with(cell_size=6)
    site = site_of(fleet, int(fleet.cells.of_switch[fleet.fabric.number[TOR]]))
    (edge := edge_of(site)).begin(watch := Watch(site, 90.0))
    [(_, shadowed)] = edge.read([("prober-0", to_racks(fleet, TOR))], 100.0)
    assert sighted_in(watch, shadowed, 100.0) == {TOR}


def test_neither_tor_of_a_bonded_server_is_sighted_for_what_the_other_may_have_lost():
    site = site_with(lambda topology: bond_servers(topology, Random(0)))
    bonded = next(name for node, name in enumerate(site.fabric.names) if site.fabric.partner[node] != node)
    assert not sighted_in(Watch(site, 90.0), to_racks(site, bonded), 100.0)


@pytest.mark.parametrize("members", [1, 2])
def test_routed_shadows_do_not_settle_the_severity_of_a_fault_below_a_bundle(new_bench, members):
    """One member above the ToR may have taken most of them."""
    bench = new_bench(parallel_links=members, spine_chips=1)
    assert sighted_in(bench.watch, to_racks(bench.site, TOR), bench.now) == {TOR}
    evidence, node = bench.evidence, bench.number[TOR]
    bench.drop(TOR, 0.001, ahead="host")
    bench.probe(bench.to_hosts(TOR), seconds=2, rate=4000)
    alone = best_weighing(evidence.known, node, rows := bench.rows_near(TOR))
    helped = weigh_as_sighted(evidence, node, bench.watch.trials.sighted[node], alone, rows, allowance())
    assert (helped.sighting.critical_odds > 0) == (members == 1)


def test_a_sighted_switch_comes_before_another_cells_suspect_at_that_ones_mirror(new_bench):
    bench = new_bench(searching=True)
    room, spine = Room(bench.evidence), bench.number["spine-0-0"]
    bench.evidence.policers.limits[COPIES, spine] = 10_000
    streams, given = [Stream(BOUNCED, bench.number["leaf-0-0"], 6000, 0)], []
    for tried_elsewhere in ([], [spine]):
        room.reset([], tried_elsewhere)
        given.append(room.share_first(streams).sum())
    assert given[1] == pytest.approx(given[0]) and given[0] > 0
