"""A fleet's size sets only numbers, and no size is a cliff."""

import numpy as np

from hopsight.localizer.budget import CROWDED, ROOMY, Budget
from hopsight.localizer.coverage.untested import OVERLOADED
from hopsight.localizer.tuning import QUIET_RATE
from hopsight.plan.rounds import Avoided
from tests.localizer.test_crowding import ordered_for, report, suspect


def test_one_more_pod_changes_every_number_only_a_little(new_bench):
    sites = [new_bench(pods=pods, tors_per_pod=40).site for pods in (23, 24)]
    assert ROOMY < sites[0].nodes < CROWDED < sites[1].nodes
    assert np.allclose(*map(Budget.of, sites), rtol=0.2)


def test_a_likely_page_gets_its_probes_amid_many_suspects_at_every_size_between(new_bench):
    for pods in (8, 14, 20):
        bench = new_bench(searching=True, pods=pods, tors_per_pod=40)
        for number in range(40):
            suspect(bench, f"tor-{number % 5}-{number // 5}")
        suspect(bench, "tor-7-7").is_strong = True
        assert ordered_for(bench, "tor-7-7") > 2 * ordered_for(bench, "tor-0-1")


def test_a_small_fabrics_localizer_that_is_behind_says_so_too(new_bench):
    bench = new_bench(searching=True)
    list(bench.rounds(0.5))
    bench.now += 0.4
    list(bench.rounds(0.5))
    assert OVERLOADED in bench.watch.surveyor.report([], [], {}, Avoided(), bench.now).untested


def test_a_small_fabrics_probes_in_no_hurry_give_way_too_while_the_baseline_is_shed(new_bench):
    bench = new_bench(searching=True)
    report(bench, pace_percent=15)
    assert bench.watch.trials.leisure_rate(bench.now) == QUIET_RATE / 4
