import math
from dataclasses import replace

import pytest

from hopsight.config import Probing, Promise
from hopsight.prober.costs import costs_of
from hopsight.prober.pacer import NOTICE_S, Pacer
from hopsight.rates import PURSUIT_S, needed_rate, plan_rates


def test_the_needed_rate_misses_no_more_often_than_promised():
    promise = Promise(loss=0.002, seconds=7, miss_chance=1e-3)
    assert math.exp(-needed_rate(promise) * promise.loss * (promise.seconds - PURSUIT_S)) <= promise.miss_chance


def test_a_probe_to_a_host_costs_twelve_copies(site):
    costs = costs_of(replace(site, rates=replace(site.rates, mirror_tests=0)))
    assert costs.copies == pytest.approx(12 * costs.census, rel=0.02)
    assert costs.tor_floor == pytest.approx(site.promise.loss / site.probing.headroom)


@pytest.mark.parametrize("budget", [1, 3, 4, 50, 2000])
def test_a_budget_holds_with_all_of_the_focus_spent(site, budget):
    rates = plan_rates(site.promise, Probing(budget=budget), site.fabric, site.tours)
    costs = costs_of(replace(site, rates=rates))
    assert costs.census + costs.scouts + costs.tours + costs.focus_allowance <= budget * costs.nics + 2
    assert rates.focus > 0 and (costs.tor_floor > site.promise.loss) == (budget < 2000)


def paces_under(pacer: Pacer, round_trips_s: list[float]) -> list[float]:
    paces = []
    for round_trip_s in round_trips_s:
        pacer.review(round_trip_s, behind_s=0.0, reply_rate=1e6)
        paces.append(pacer.pace)
    return paces


@pytest.mark.parametrize(("lag_s", "lowest"), [(0.3, 0.546363), pytest.param(0.5, 0.49, id="30% a step at most")])
def test_a_lagging_wire_sheds_scouts_until_it_recovers(lag_s, lowest):
    pacer = Pacer(headroom=4)
    assert pacer.pace > 1 / 4, "the promise holds from the start"
    assert paces_under(pacer, [0] * 5)[-1] == 1.0
    paces = paces_under(pacer, [0, lag_s, 0, lag_s, lag_s, lag_s, *[0] * 7])
    assert paces[:4] == [1.0] * 4 and min(paces) == pytest.approx(lowest) and paces[-1] == 1.0


def test_only_a_choked_wire_takes_the_pace_below_what_the_promise_needs():
    pacer = Pacer(headroom=4)
    assert min(paces_under(pacer, [0.2] * 20)) > 1 / 4 > paces_under(pacer, [0.5] * 4)[-1]


def test_a_prober_that_takes_over_racks_keeps_its_rate_at_first():
    pacer = Pacer(headroom=4)
    pacer.share_out(probers=4)
    paces_under(pacer, [0] * 5)
    pacer.share_out(probers=2)
    assert pacer.pace == 0.5 and paces_under(pacer, [0] * 4)[-1] == 1.0


def test_late_tours_make_the_prober_wait_longer_before_suspecting():
    pacer = Pacer(headroom=2)
    pacer.observe(hiccups=5, slowest_trip_s=0.1, horizon=10.0, now=10.0)
    assert pacer.notice_s > NOTICE_S and pacer.hiccup_at == 10.0


def test_a_wire_that_is_back_is_taken_to_carry_at_least_what_it_does():
    pacer = Pacer(headroom=4)
    for _ in range(12):
        pacer.review(0.0, behind_s=1.0, reply_rate=0.0)
    paces_under(pacer, [0.001])
    assert pacer.wire_rate >= 1e6
