"""A busy prober's baseline has little room for background loss, so the localizer orders unmarked probes to make up."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import pytest

from hopsight.base.records import Reason
from hopsight.cluster import messages
from hopsight.cluster.messages import LARGE
from hopsight.plan.rates import KEPT_SHARE
from hopsight.plan.rounds import BOOST, NICS, RACKS, SEGMENT, SWITCHES, Avoided, Plan, segment
from hopsight.prober.boosts import Boosts, crossings_of
from hopsight.topology.graph import BOUNCE, UPPER, ports_of

BUSY, TOR, ROUND_S = {"pods": 5, "tors_per_pod": 40}, "tor-0-0", 0.125
LOST_TO_HOST = segment(NICS, 0, 1, marked=False, large=True)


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
        passed.append(bool(bench.watch.bounds.is_bounded(bench.watch.bounds.odds()[0])[bench.number[TOR]]))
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


def test_loopbacks_count_as_far_as_their_loss_would_be_followed_up_and_less_if_all_took_one_route(new_bench):
    bench = new_bench(**BUSY)
    sent = np.array([segment(SWITCHES, bench.number[TOR], 100, purpose=BOOST, marked=False, visits=1)], SEGMENT)
    assert [crossings_of(bench.site, sent, share)["probes"].sum() for share in (1, 0.5, 0)] == [100, 50, 0]
    sent["stride"] = 0
    assert [crossings_of(bench.site, sent, share)["probes"].sum() for share in (1, 0.5, 0)] == [82, 41, 0]
    assert not len(crossings_of(replace(bench.site, rates=replace(bench.site.rates, is_busy=False)), sent))


def at_lean_pace(bench, seconds: float, more: float = 1.0) -> Iterator[int]:
    fabric, rate = bench.site.fabric, more * KEPT_SHARE * bench.site.rates.needed
    looped, routed = bench.unmarked(0), np.zeros((len(fabric) - fabric.first_tor, bench.site.classes, 2))
    looped[fabric.first_tor :, BOUNCE, :, LARGE] = routed[..., LARGE] = rate
    for number, _ in enumerate(bench.rounds(seconds)):
        bench.report_unmarked(looped, routed)
        yield number


def passes(bench) -> bool:
    return bool(bench.watch.bounds.is_bounded(bench.watch.bounds.odds()[0])[bench.number[TOR]])


def test_at_the_lean_pace_a_fleet_that_loses_nothing_is_healthy_with_no_top_up_and_no_marked_watch(new_bench):
    bench = new_bench(**BUSY)
    list(at_lean_pace(bench, 11))
    assert passes(bench) and not len(bench.watch.dispatcher.orders([], bench.now).streams)
    assert not len(bench.watch.dispatcher.orders([(bench.number[TOR], BOUNCE, 0)], bench.now).streams)


@pytest.mark.parametrize(("lost", "at_once"), [(1, True), (2, False)])
def test_one_lost_probe_and_no_more_has_a_second_for_its_boost(new_bench, lost, at_once):
    bench = new_bench(**BUSY)
    list(at_lean_pace(bench, 10))
    bench.lose_unmarked(bench.to_hosts(TOR), lost, large=True)
    assert passes(bench) == at_once
    list(at_lean_pace(bench, 1))
    assert not passes(bench)


@pytest.mark.parametrize(("lost_of_boost", "is_made_up_for"), [(0, True), (1, True), (2, True), (3, False), (9, False)])
def test_a_routes_boost_makes_up_for_its_lost_loopback_unless_it_loses_more(new_bench, lost_of_boost, is_made_up_for):
    bench = new_bench(**BUSY)
    list(at_lean_pace(bench, 10))
    for _ in range(1 + lost_of_boost):
        bench.lose_unmarked(bench.loopbacks(TOR)[:1], 1, large=True, key=77)
    (boosts := Boosts(bench.site, Counter())).add_routes(bench.watch.dispatcher.boosts(bench.now))
    bench.watch.read("prober-0", messages.Boosted(crossings_of(bench.site, boosts.flows)), bench.now)
    list(at_lean_pace(bench, 2))
    assert passes(bench) == is_made_up_for


def test_a_racks_first_boost_makes_up_for_its_lost_probe(new_bench):
    bench = new_bench(**BUSY)
    list(at_lean_pace(bench, 10))
    (boosts := Boosts(bench.site, Counter())).add_racks(Plan.of(0, [LOST_TO_HOST]).segments, bench.now)
    before = bench.watch.bounds.odds()[0][0, bench.number[TOR]]
    bench.lose_unmarked(bench.to_hosts(TOR), 1, large=True)
    bench.watch.read("prober-0", messages.Boosted(crossings_of(bench.site, boosts.flows)), bench.now)
    list(at_lean_pace(bench, 2))
    surcharge = bench.watch.bounds.limit.surcharge(1)  # a first loss costs more, which the lean pace has to spare
    assert (bench.watch.bounds.odds()[0][0, bench.number[TOR]] < before + surcharge + 0.01).all() and passes(bench)


def test_a_boost_counts_as_soon_as_it_is_told_of_as_its_loss_does(new_bench):
    bench = new_bench(**BUSY)
    list(at_lean_pace(bench, 10))
    bench.lose_unmarked(bench.to_hosts(TOR), 2, large=True)
    (boosts := Boosts(bench.site, Counter())).add_racks(Plan.of(0, [LOST_TO_HOST] * 2).segments, bench.now)
    bench.watch.read("prober-0", messages.Boosted(crossings_of(bench.site, boosts.flows)), bench.now)
    assert passes(bench)


@pytest.mark.parametrize(("of_one_chip", "is_healthy"), [(1, True), (2, False)])
def test_a_spine_stays_healthy_while_the_baseline_reaches_each_of_its_chips_by_most_borders(
    new_bench, of_one_chip, is_healthy
):
    """Each of its two chips has four of the eight borders."""
    bench = new_bench(borders=8)
    for _ in bench.rounds(10):
        bench.report_unmarked(bench.unmarked(2000), np.full((16, bench.site.classes, 2), 2000.0))
    graph = bench.site.graph
    ports = [port for port in ports_of(graph, bench.number["spine-0-0"], UPPER) if graph.chip[port] == 0]
    spared = tuple(graph.peer[ports[:of_one_chip]].tolist())
    view = bench.watch.surveyor.report([], [], {}, Avoided(spared=spared), bench.now)
    assert (view.reasons[bench.number["spine-0-0"]] == Reason.watched) == is_healthy


def test_racks_that_lost_nothing_get_no_top_up_because_most_others_were_boosted(new_bench):
    """A fault at a border boosts most racks."""
    bench = new_bench(**BUSY)
    list(at_lean_pace(bench, 10))
    racks, classes = range(len(bench.site.fabric.rack_start) * 2 // 3), range(bench.site.classes)
    shape = {"purpose": BOOST, "marked": False, "large": True}
    boosts = np.array(
        [segment(RACKS, rack, 2000, traffic=each, **shape) for rack in racks for each in classes], SEGMENT
    )
    bench.watch.read("prober-0", messages.Boosted(crossings_of(bench.site, boosts)), bench.now)
    list(at_lean_pace(bench, 2))
    assert not len(bench.watch.dispatcher.orders([], bench.now).streams)


def test_a_tor_passes_only_on_so_many_probes_that_the_promised_loss_would_have_taken_one(new_bench):
    bench = new_bench(**BUSY)
    list(at_lean_pace(bench, 11))
    promise, probes = bench.site.promise, 10 * KEPT_SHARE * bench.site.rates.needed
    assert not passes(bench) or (1 - promise.loss) ** probes <= promise.miss_chance, "it passes on too few"


@pytest.mark.parametrize("is_boosted", [True, False])
def test_in_a_large_fleet_a_top_up_waits_for_the_boost_of_a_lost_loopback(new_bench, monkeypatch, is_boosted):
    bench, ordered, more = new_bench(**BUSY), [], 1.12  # the plan has so many more loopbacks, since they shrink
    monkeypatch.setitem(bench.site.__dict__, "batching", 2)
    list(at_lean_pace(bench, 10, more))
    bench.lose_unmarked(bench.loopbacks(TOR)[:1], 1, large=True, key=77)
    shape = {"purpose": BOOST, "marked": False, "large": True, "visits": 1}
    boost = np.array([segment(SWITCHES, bench.number[TOR], 3000, **shape)], SEGMENT)
    for number in at_lean_pace(bench, 2, more):
        if is_boosted and number == 2:
            bench.watch.read("prober-0", messages.Boosted(crossings_of(bench.site, boost)), bench.now)
        ordered += bench.watch.dispatcher.orders([], bench.now).streams["first"].tolist()
    assert (bench.number[TOR] in ordered) != is_boosted
