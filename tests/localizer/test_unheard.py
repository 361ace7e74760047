"""The losses that a prober has counted are matched with those that analyzers tell of."""

import numpy as np
import pytest

from hopsight.localizer.bounds.unheard import WAITED_PERIODS
from hopsight.plan.rounds import NICS, REPEAT, SWITCHES, Plan, segment
from hopsight.prober.repeats import RepeatCounts
from hopsight.topology.graph import DOWN, UP

TOR = "tor-0-0"
TO_HOST = Plan.of(0, [segment(NICS, 0, 1, purpose=REPEAT, large=True, run=2)])


def count(bench, plan: Plan) -> None:
    (counts := RepeatCounts(bench.site)).add(plan)
    bench.watch.bounds.unheard.add_counted(counts.take())


def overdue(bench, periods: int) -> np.ndarray:
    return sum((bench.watch.bounds.unheard.take_overdue() for _ in range(periods)), np.zeros(1))


def test_one_that_is_never_told_of_counts_once_at_its_tor_after_a_wait(bench) -> None:
    count(bench, TO_HOST)
    assert not overdue(bench, WAITED_PERIODS).any()
    found = overdue(bench, 10)
    assert found.sum() == 2 and found[bench.number[TOR], [DOWN, UP], 0].tolist() == [1, 1]


@pytest.mark.parametrize("periods", range(WAITED_PERIODS))
@pytest.mark.parametrize("order", [1, -1])
def test_one_that_is_told_of_a_little_sooner_or_later_does_not_count_again(bench, periods: int, order: int) -> None:
    steps = [lambda: count(bench, TO_HOST), lambda: bench.lose_unmarked(bench.to_hosts(TOR), 1, large=True)]
    first, second = steps[::order]
    first()
    between = overdue(bench, periods)
    second()
    assert not between.any() and not overdue(bench, 10).any()


def test_one_that_was_told_of_long_ago_hides_no_other(bench) -> None:
    bench.lose_unmarked(bench.to_hosts(TOR), 1, large=True)
    overdue(bench, WAITED_PERIODS + 1)
    count(bench, TO_HOST)
    assert overdue(bench, 10).sum() == 2


@pytest.mark.parametrize("is_told", [False, True])
def test_a_loopback_counts_at_each_hop_of_its_route_unless_it_is_told_of(bench, is_told: bool) -> None:
    plan = Plan.of(0, [segment(SWITCHES, bench.number[TOR], 1, purpose=REPEAT, large=True, visits=3, key=5)])
    (probe,) = plan.probes(bench.site.routing, np.arange(1))
    count(bench, plan)
    bench.lose_unmarked([[*map(bench.site.name_of, probe["route"][: probe["hops"]])]], int(is_told), large=True)
    assert overdue(bench, 10).sum() == probe["hops"] * (not is_told)
