"""A busy prober's baseline has little room for background loss, so the localizer orders unmarked probes to make up."""

import numpy as np
import pytest

from hopsight.cluster import messages
from hopsight.cluster.messages import LARGE
from hopsight.localizer.coverage.healthy import is_bounded
from hopsight.plan.rounds import BOOST, SEGMENT, SWITCHES, segment
from hopsight.prober.boosts import crossings_of
from hopsight.topology.graph import BOUNCE

BUSY, TOR, ROUND_S = {"pods": 5, "tors_per_pod": 40}, "tor-0-0", 0.125


def timeline(bench, seconds: float, is_looped: bool, lost_in_round) -> tuple[list[bool], float]:
    """A prober sends the baseline and the top-ups. `lost_in_round` is given the round's number and the probes of one
    test of TOR. Returns whether TOR passed the check after each round, and how many probes were added."""
    fabric, rate, passed, added = bench.site.fabric, bench.site.rates.needed, [], 0.0
    looped, routed = bench.unmarked(0), np.zeros((len(fabric) - fabric.first_tor, bench.site.classes, 2))
    looped[fabric.first_tor :, BOUNCE, :, LARGE] = routed[..., LARGE] = rate
    routes = bench.loopbacks(TOR) if is_looped else bench.to_hosts(TOR)
    for number, _ in enumerate(bench.rounds(seconds)):
        bench.report_unmarked(looped, routed)
        sent = bench.watch.dispatcher.orders([], bench.now).streams
        sent["runs"] = sent["runs"] * ROUND_S
        bench.watch.read("prober-0", messages.Boosted(crossings_of(bench.site, sent)), bench.now)
        bench.lose_unmarked(routes, lost_in_round(number, rate * ROUND_S + sent["runs"].sum()), large=True)
        passed.append(bool(is_bounded(bench.watch.bounds.odds()[0])[bench.number[TOR]]))
        added += sent["runs"].sum()
    return passed, added


@pytest.mark.parametrize("is_looped", [False, True])
def test_a_tor_stays_healthy_though_its_paths_lose_a_probe_every_three_seconds(new_bench, is_looped):
    passed, added = timeline(new_bench(**BUSY), 20, is_looped, lambda number, _: int(number % 24 == 0))
    assert all(passed[round(10 / ROUND_S) :])
    assert 0 < added < 20 * 1000


def test_a_fleet_that_loses_nothing_gets_no_top_up(new_bench):
    assert timeline(new_bench(**BUSY), 12, True, lambda *_: 0)[1] == 0


@pytest.mark.parametrize("is_looped", [False, True])
def test_top_ups_do_not_make_up_for_the_promised_loss(new_bench, is_looped):
    random, onset = np.random.default_rng(0), round(10 / ROUND_S)
    passed, _ = timeline(
        new_bench(**BUSY), 40, is_looped, lambda number, probes: random.poisson(0.001 * probes * (number >= onset))
    )
    assert passed[onset - 1] and not any(passed[2 * onset :])


def test_loopbacks_count_only_if_each_took_a_new_route_and_its_loss_would_be_followed_up(new_bench):
    bench = new_bench(**BUSY)
    sent = np.array([segment(SWITCHES, bench.number[TOR], 100, purpose=BOOST, marked=False, visits=1)], SEGMENT)
    assert [crossings_of(bench.site, sent, share)["probes"].sum() for share in (1, 0.5, 0)] == [100, 50, 0]
    sent["stride"] = 0
    assert not len(crossings_of(bench.site, sent))
