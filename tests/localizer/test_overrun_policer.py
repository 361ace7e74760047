"""Many boosts, which are sent in pairs, overrun a policer of IP-in-IP whose limit is not yet known."""

import numpy as np
import pytest

from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.weigh import weigh
from hopsight.localizer.tuning import RIVAL_ODDS

TOR = "tor-0-0"


def overrun(bench, copied: float, strays: float) -> None:
    """The mirror's policer runs dry in the same bursts, so the drops past its share seem eaten. Where a token comes
    between the two probes of a pair, the second passes. No limit can be learnt from such pairs."""
    for _ in bench.rounds(3):
        bench.drops.clear()
        bench.drop(TOR, 0.6, shape="whole")
        if copied < 1:
            bench.drop(TOR, 1 - copied, shape="whole", eats_copy=True)
        bench.send(bench.loopbacks(TOR), 1000, run=2, large=True)
        bench.drops.clear()
        bench.drop(TOR, 0.5, eats_copy=copied < 1)
        bench.send(bench.loopbacks(TOR), round(1000 * strays), run=2, large=True)
        bench.drops.clear()
        bench.send(bench.loopbacks("tor-0-[123]"), 100, large=True)


@pytest.mark.parametrize(("copied", "strays"), [(0.5, 0.05), (0.5, 0.3), (1, 0.3)])
def test_a_switch_with_an_overrun_policer_is_not_named(new_bench, copied, strays):
    overrun(bench := new_bench(leaves_per_pod=8), copied, strays)
    assert not bench.named()


@pytest.mark.parametrize("eats_copy", [False, True])
def test_a_switch_that_takes_as_many_from_amid_long_runs_is(new_bench, eats_copy):
    bench = new_bench(leaves_per_pod=8)
    bench.drop(TOR, 0.5, eats_copy=eats_copy)
    for _ in bench.rounds(1):
        bench.send(bench.loopbacks(TOR), 1000, run=2, large=True)
        bench.send(bench.loopbacks("tor-0-*"), 100, large=True)
    assert isinstance(bench.verdict(TOR), Proof)


@pytest.mark.parametrize(("routed", "is_named"), [(0.005, False), (0.5, True)])
def test_routed_losses_bear_out_the_loopbacks_only_if_they_are_as_heavy(bench, routed, is_named):
    """Suppose that the weighing has given them all to one fault."""
    spine, policers = "spine-0-0", bench.evidence.policers
    node = bench.number[spine]
    policers.limits[LOOPBACKS, node], policers.policed_at[LOOPBACKS, node] = 1000, bench.now
    for _ in bench.rounds(2):
        for routes, rate, runs in ((bench.loopbacks(spine), 0.5, 100), (bench.to_hosts(spine), routed, 800)):
            bench.drop(spine, rate, ahead="border-*")
            bench.send(routes, runs, run=1)
            bench.drops.clear()
        bench.send(bench.loopbacks("spine-0-1"), 100)
    weighing = best_weighing(bench.evidence.known, node, bench.rows_near(spine))
    weighing.fault["sort"] = 0
    weighing = weigh(bench.evidence.known, weighing.fault, bench.rows_near(spine))
    fault, losses = weighing.fault, weighing.rows["loss"]
    fault["rate"], fault["events"] = losses["probes"].sum() / fault["probed"], losses["events"].sum()
    weighing = weighing._replace(shares=np.ones(len(losses)), margin=2 * RIVAL_ODDS, supposed_rate=routed)
    assert isinstance(check(bench.evidence, weighing, bench.now), Proof) == is_named
