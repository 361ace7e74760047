"""Shadows sight the switch that loses them, and rule out no rival that could have lost them as well."""

from collections.abc import Callable

import numpy as np
import pytest

from hopsight.cluster.shadows import LONE, SENT, SEVERAL, SHADOW, Shadowed
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.shadows.sightings import Sighting
from hopsight.localizer.inference.vouched import weigh_as_sighted
from hopsight.localizer.inference.work import allowance
from hopsight.localizer.tuning import RIVAL_ODDS
from hopsight.plan.rounds import RUN, SWITCHES, Plan, segment
from hopsight.topology.graph import NONE

LEAF, SPINE = "leaf-0-0", "spine-0-0"
EVERY_LEAF = [f"leaf-{pod}-{plane}" for pod in range(4) for plane in range(2)]
Loss = Callable[[list[str]], float]  # the share of the probes on a route that are lost


def sighted(bench, turning_at: list[str], loss: Loss, clustered: float = 0, seed: int = 0) -> dict[str, Sighting]:
    """The sightings after 3 s of loopbacks to each of those switches. So many of the runs that lose are `clustered`."""
    random, names = np.random.default_rng(seed), bench.site.fabric.names
    for step in range(6):
        rows = [segment(SWITCHES, bench.number[name], 300, visits=1, key=step * 999) for name in turning_at]
        probes = (plan := Plan.of(0, rows)).probes(bench.site.routing, np.arange(plan.count))
        sent = np.zeros(len(probes), SHADOW)
        sent[["nic", "runs", "run", "fate", "large"]] = NONE, 1, RUN, SENT, 1
        sent["hops"], sent["path"] = probes["hops"], probes["route"]
        chances = [RUN * loss([names[hop] for hop in row["path"][: row["hops"]]]) for row in sent]
        lost = sent[random.random(len(sent)) < chances]
        lost["fate"] = np.where(random.random(len(lost)) < clustered, SEVERAL, LONE)
        bench.now += 0.5
        for each in (sent, lost):
            bench.watch.read(bench.site.fabric.prober_names[0], Shadowed(each), bench.now)
    bench.watch.trials.sighted.review(bench.now)
    return {bench.site.name_of(node): sighting for node, sighting in bench.watch.trials.sighted.items()}


def test_each_of_several_lossy_switches_is_sighted_with_the_odds_for_a_page(bench):
    found = sighted(bench, EVERY_LEAF, lambda route: 0.001 * sum(map(route.count, (LEAF, "leaf-2-0", "spine-1-1"))))
    assert found.keys() == {LEAF, "leaf-2-0", "spine-1-1"}
    assert found[LEAF].is_wide and found[LEAF].is_no_queue and found[LEAF].critical_odds > 10


@pytest.mark.parametrize("seed", range(3))
def test_a_leaf_is_not_sighted_for_what_the_switches_above_it_lose_though_no_other_is_probed(bench, seed):
    assert LEAF not in sighted(bench, [LEAF], lambda route: 0.001 + 0.001 * route.count(SPINE), seed=seed)


def test_a_bad_link_is_sighted_at_both_ends_and_as_the_whole_of_neither(bench):
    found = sighted(bench, EVERY_LEAF, lambda route: 0.003 * (route[1:3] == [SPINE, LEAF]))
    assert found.keys() == {LEAF, SPINE} and not any(sighting.is_wide for sighting in found.values())


@pytest.mark.parametrize("seed", range(3))
def test_loss_that_never_pages_gives_next_to_no_odds_for_a_page(bench, seed):
    found = sighted(bench, [*EVERY_LEAF, *[LEAF] * 4], lambda route: 0.0002 * (LEAF in route), seed=seed)
    assert all(sighting.critical_odds < 2 for sighting in found.values())


def test_a_full_queue_is_not_ruled_out_by_the_lone_losses_among_its_clustered_ones(bench):
    assert not sighted(bench, EVERY_LEAF, lambda route: 0.004 * (LEAF in route), clustered=0.75)[LEAF].is_no_queue


def test_a_sighting_lapses_once_no_shadows_bear_it_out(bench):
    assert sighted(bench, EVERY_LEAF, lambda route: 0.001 * (LEAF in route))
    bench.watch.trials.sighted.review(bench.now + 5)
    assert not bench.watch.trials.sighted


def test_shadows_with_numbers_that_the_fabric_lacks_are_ignored(bench):
    rows = np.zeros(1, SHADOW)
    rows["nic"], rows["hops"], rows["path"] = NONE, 1, len(bench.site.fabric)
    bench.watch.read(bench.site.fabric.prober_names[0], Shadowed(rows), bench.now)
    assert not bench.evidence.shadows.spans


def test_a_sighting_helps_a_few_marked_losses_only_if_it_leans_towards_a_page(bench):
    sighting = sighted(bench, EVERY_LEAF, lambda route: 0.001 * (LEAF in route))[LEAF]
    evidence, node = bench.evidence, bench.number[LEAF]
    bench.drop(LEAF, 0.001)
    bench.probe([route[:3] + route[-2:] for route in bench.loopbacks(LEAF)], seconds=1, rate=2000)
    alone = best_weighing(evidence.known, node, rows := bench.rows_near(LEAF, 0))
    helped = weigh_as_sighted(evidence, node, sighting, alone, rows, allowance())
    assert alone.margin < RIVAL_ODDS < helped.margin
    for unfit in (sighting._replace(critical_odds=-1), sighting._replace(rate=0.02)):
        assert not weigh_as_sighted(evidence, node, unfit, alone, rows, allowance())
