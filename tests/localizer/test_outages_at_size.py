"""Outages of a few milliseconds in a large fleet, where a leaf's make suspects of its whole pod."""

import numpy as np
import pytest

from hopsight.base.records import Wait
from hopsight.localizer.inference.proof import Proof

LARGE, BUSY = {"pods": 26, "tors_per_pod": 40}, {"pods": 5, "tors_per_pod": 40}
LEAF, TOR = "leaf-3-0", "tor-3-3"


def test_a_pods_tors_do_not_keep_its_leaf_from_a_trial(new_bench):
    bench = new_bench(searching=True, **LARGE)
    routes = bench.to_hosts("tor-3-*")
    for _ in bench.rounds(0.5):
        bench.lose_unmarked(routes, 200)
    trials, tables, leaf = bench.watch.trials, bench.watch.screen.tables, bench.number[LEAF]
    for node in [node for node in trials if node < bench.site.fabric.first_tor]:
        trials.end(node)
    tors = [bench.number[f"tor-3-{number}"] for number in range(40)]
    tables.tests["spread"][[*tors, leaf]], tables.suspicions["at"][[*tors, leaf]] = 30, bench.now
    tables.suspicions["excess"][tors], tables.suspicions["excess"][leaf] = 26, 25
    trials.advance(bench.now, False)
    assert leaf in trials


@pytest.mark.parametrize(("lost_at_once", "stays"), [(12, True), (0, False)])
def test_a_suspect_whose_marked_probes_miss_its_outages_stays_on_trial_while_unmarked_ones_meet_them(
    new_bench, lost_at_once, stays
):
    bench = new_bench(searching=True, **LARGE)
    routes, trials = bench.to_hosts(TOR), bench.watch.trials
    for _ in bench.rounds(0.125):
        bench.lose_unmarked(routes, 4 + lost_at_once)
    trial = trials[bench.number[TOR]]
    bench.probe(routes, seconds=0.625)
    assert (trials.get(trial.node) is trial) == stays
    bench.probe(routes, seconds=3)
    assert trial.node not in trials


@pytest.mark.parametrize("is_leafs", [False, True])
def test_a_link_is_not_named_for_outages_that_take_the_leafs_other_links_in_the_same_moments(new_bench, is_leafs):
    """The controls are many, but a late prober has sent most of them between the outages."""
    bench = new_bench(**BUSY)
    own, others = bench.loopbacks(TOR) + bench.to_hosts(TOR), bench.loopbacks(LEAF, "tor-3-[4-7]")
    bench.probe(own + others, 0.5)
    for _ in range(6):
        for _ in bench.rounds(0.125):
            bench.drop(TOR, 0.1, behind=LEAF, shape="whole", eats_copy=True)
            bench.send(own + others, 250)
            bench.drop(LEAF, float(is_leafs), behind="spine-*", shape="whole")
            bench.send(others, 1)
        bench.drops.clear()
        bench.probe(own + others, 0.375, 48_000)
    verdict = bench.verdict(TOR)
    assert verdict is Wait.far_end if is_leafs else isinstance(verdict, Proof), verdict
    assert is_leafs or np.equal(bench.site.graph.peer[verdict.fault["port"]], bench.number[LEAF])
