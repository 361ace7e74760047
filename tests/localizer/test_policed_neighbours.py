"""The ToRs of a pod police IP-in-IP, and a leaf's trial meets those whose limits are not yet known."""

import numpy as np
import pytest

from hopsight.cluster.messages import SCATTERED
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.tuning import RIVAL_ODDS

LEAF = "leaf-0-0"


@pytest.fixture
def pod(new_bench):
    bench = new_bench(tors_per_pod=16)
    for tor in ("tor-0-0", "tor-0-1"):
        bench.evidence.policers.limits[LOOPBACKS, bench.number[tor]] = 5000
        bench.evidence.policers.policed_at[LOOPBACKS, bench.number[tor]] = bench.now
    return bench


def test_the_leaf_above_policed_tors_is_not_named(pod):
    """The trial's own loopbacks overrun them, and those by the other leaf come when there is room."""
    looped, beside, routed = pod.loopbacks(LEAF), pod.loopbacks("leaf-0-1"), pod.to_hosts(LEAF)
    for _ in pod.rounds(3):
        pod.drop("tor-0-*", 0.003, shape="whole")
        pod.send(looped, 300, run=2)
        pod.drops.clear()
        pod.send(beside, 300, run=2)
        pod.send(routed, 300, run=2)
    assert not pod.named()


def test_a_leafs_own_outages_are_proved_since_they_take_routed_probes_too(pod):
    looped, routed = pod.loopbacks(LEAF), pod.to_hosts(LEAF)
    pod.drop(LEAF, 0.005, shape="whole")
    for _ in pod.rounds(3):
        pod.send(looped, 300, run=2)
        pod.send(routed, 300, run=2)
    assert isinstance(pod.verdict(LEAF), Proof)


@pytest.mark.parametrize(("lossy", "is_named"), [("tor-0-0", False), ("tor-0-*", True)])
def test_what_the_policers_cut_does_not_make_one_tors_loss_seem_spread_over_its_links(new_bench, lossy, is_named):
    """Suppose that the weighing has come out for the leaf, and has given it a share of what the policers cut. Only the
    links on which probes are lost from amid their runs then speak against it."""
    bench = new_bench(tors_per_pod=6, leaves_per_pod=4)
    tors, policers = slice(bench.site.fabric.first_tor, len(bench.site.fabric)), bench.evidence.policers
    policers.limits[LOOPBACKS, tors], policers.policed_at[LOOPBACKS, tors] = 3000, bench.now
    bench.drop(LEAF, 0.02, behind=lossy, eats_copy=True)
    bench.drop("tor-0-*", 0.05, shape="whole")
    bench.probe(bench.loopbacks(LEAF), seconds=1, rate=6400, run=2)
    weighing = best_weighing(bench.evidence.known, bench.number[LEAF], bench.rows_near(LEAF))
    fault, flags = weighing.fault, weighing.rows["loss"]["flags"]
    shares = np.where(flags & SCATTERED, 0.96, 0.3)
    fault["pattern"], fault["rate"], fault["events"] = RANDOM, 0.04, shares @ weighing.rows["loss"]["events"]
    weighing = weighing._replace(shares=shares, margin=2 * RIVAL_ODDS, supposed_rate=0.04)
    assert isinstance(check(bench.evidence, weighing, bench.now), Proof) == is_named
