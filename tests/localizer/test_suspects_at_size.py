"""A large fleet has more suspects than marked probes. Those that are likely to page get them first."""

import numpy as np
import pytest

from hopsight.cluster import messages
from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.coverage.untested import OVERLOADED
from hopsight.localizer.evidence.merging import Merger
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import QUIET_RATE, RIVAL_ODDS
from hopsight.plan.rounds import REPEAT, Avoided
from hopsight.topology.graph import BOUNCE, DOWN, NONE
from tests.localizer.test_crowding import LARGE as FLEET
from tests.localizer.test_crowding import ordered_for, report, suspect
from tests.localizer.test_work_and_size import routes_to

FAULTY = "tor-3-3"


def look_at(bench, routes: list[list[str]], runs: int, *how, **kind) -> messages.Evidence:
    """One round, of which the localizer has not heard yet."""
    bench.waits_s = 0.001
    bench.send(routes, runs, *how, **kind)
    bench.waits_s = 0.0
    return bench._waiting.pop()[1]


def lose_at_hosts(bench, tor: str, hosts: list[int]) -> None:
    look = look_at(bench, routes_to(tor), len(hosts), 2, REPEAT)
    first = bench.site.fabric.rack_start[bench.number[tor] - bench.site.fabric.first_tor]
    look.losses["nic"] = first + np.array(hosts)
    bench.watch.read("analyzer-0", look, bench.now)


def with_baseline(bench, seconds: float):
    routed = np.full((len(bench.site.fabric) - bench.site.fabric.first_tor, bench.site.classes, 2), 1000.0)
    for number, _ in enumerate(bench.rounds(seconds)):
        bench.report_unmarked(bench.unmarked(0), routed)
        yield number


def test_a_fault_gets_its_probes_though_dozens_of_racks_lose_as_many_at_one_port(new_bench):
    bench = new_bench(searching=True, **FLEET, hosts_per_tor=16)
    noisy, ordered = [f"tor-{pod}-0" for pod in range(4, 26)], [0.0]
    for number in with_baseline(bench, 4):
        for tor in noisy[number % 2 :: 2] * (number > 4):
            lose_at_hosts(bench, tor, [0])
        if number >= 20:
            lose_at_hosts(bench, FAULTY, [number % 16])
            ordered.append(ordered_for(bench, FAULTY))
    assert bench.watch.trials[bench.number[FAULTY]].is_strong
    assert max(ordered) > 18_000
    assert not any(trial.is_strong for node, trial in bench.watch.trials.items() if bench.site.name_of(node) in noisy)


def test_a_faulty_tor_stays_a_suspect_while_it_waits_for_marked_probes(new_bench):
    """A routed probe crosses it twice, and the suspicion at one visit must not explain away the loss at the other."""
    bench = new_bench(searching=True, **FLEET, hosts_per_tor=16)
    for number in with_baseline(bench, 12):
        if number > 4 and number % 4 == 0:
            lose_at_hosts(bench, FAULTY, [number // 4 % 16])
    assert bench.watch.trials[bench.number[FAULTY]].is_screened
    assert bench.watch.trials[bench.number[FAULTY]].stage is Stage.suspect


def test_everyday_congestion_does_not_keep_a_trial(new_bench):
    bench = new_bench(searching=True, **FLEET)
    trial, routes = suspect(bench, FAULTY), bench.to_hosts(FAULTY)
    for rate, seconds in ((0.01, 0.25), (0.002, 4)):
        bench.drops.clear()
        bench.drop(FAULTY, rate, ahead="host", shape="queue", held_ticks=10)
        bench.probe(routes, seconds)
    assert trial.is_congested and bench.watch.trials.get(trial.node) is not trial


def test_a_trial_keeps_to_large_probes_though_bit_errors_take_a_few_small_ones(new_bench):
    bench = new_bench(searching=True, **FLEET)
    trial = Trial(bench.number[FAULTY], Stage.suspect, Aim(BOUNCE, PINNED | LARGE), bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    bench.drop(FAULTY, 0.001, large_only=True)
    bench.drop(FAULTY, 0.00006)
    bench.probe(bench.loopbacks(FAULTY), 0.25, large=True)
    bench.probe(bench.loopbacks(FAULTY), 1, rate=60_000)
    assert trial.lead is not None and trial.aim.cell & LARGE


def test_a_localizer_that_is_behind_drops_its_quiet_suspects_and_says_so(new_bench):
    bench = new_bench(searching=True, **FLEET)
    trials, loud = bench.watch.trials, suspect(bench, FAULTY)
    trials.count_afresh(quiet := Trial(bench.number["tor-4-4"], Stage.quiet, Aim(DOWN, 0), bench.now), bench.now)

    def says_so_after(gap_s: float, seconds: float) -> bool:
        bench.now += gap_s
        list(bench.rounds(seconds))
        return OVERLOADED in bench.watch.surveyor.report([], [], {}, Avoided(), bench.now).untested

    assert not says_so_after(0, 0.5) and quiet.node in trials
    assert says_so_after(0.4, 0.5) and quiet.node not in trials and loud.node in trials
    assert not says_so_after(0, 6)


def test_probes_in_no_hurry_give_way_while_the_baseline_is_shed(new_bench):
    bench = new_bench(searching=True, pods=104, tors_per_pod=40)
    report(bench, pace_percent=15)
    assert bench.watch.trials.leisure_rate(bench.now) == QUIET_RATE / 16


def test_a_ticks_looks_are_counted_the_same_when_they_are_read_as_one(new_bench):
    apart, together = new_bench(**FLEET), new_bench(**FLEET)
    apart.drop(FAULTY, 0.01)
    apart.missing["leaf-*"] = 0.2
    looks = [look_at(apart, routes_to(FAULTY), 40)._replace(age_s=age, seconds=0.04) for age in (0.09, 0.15, 0.11, 1.4)]
    letters = [("analyzer-0", look) for look in looks]
    merged = Merger(together.site).merged(letters)
    assert [(look.age_s, look.seconds) for _, look in merged] == [(0.15, pytest.approx(0.1)), (1.4, 0.04)]
    for bench, own in ((apart, letters), (together, merged)):
        for sender, look in own:
            bench.watch.read(sender, look, bench.now)
    assert together.evidence.log.end == apart.evidence.log.end > 0
    assert np.array_equal(together.evidence.mirrors.tallies, apart.evidence.mirrors.tallies)
    assert np.allclose(together.evidence.places.total, apart.evidence.places.total)
    assert np.allclose(together.evidence.mirrors.shares, apart.evidence.mirrors.shares, atol=0.05)


def test_a_fault_in_a_rack_with_a_full_queue_makes_a_strong_suspect(new_bench):
    """The queue's losses are noise only at the ports that have had them."""
    bench = new_bench(**FLEET, hosts_per_tor=16)
    screen, node = bench.watch.screen, bench.number[FAULTY]
    for number in with_baseline(bench, 20):
        if number % 10 == 0:
            lose_at_hosts(bench, FAULTY, [number // 10 % 3])
            screen.clear(node, LOUDER)
    assert not screen.is_strong(node)
    for number in with_baseline(bench, 1):
        lose_at_hosts(bench, FAULTY, [3 + number])
    assert screen.is_strong(node)


def test_a_strong_suspect_is_tried_at_once_however_many_weak_ones_wait(new_bench):
    bench = new_bench(searching=True, **FLEET, hosts_per_tor=16)
    for number in range(1, 40):
        suspect(bench, f"tor-{3 + number % 2}-{number // 2 + 10}")
    for number in with_baseline(bench, 1):
        lose_at_hosts(bench, FAULTY, [number])
    assert bench.watch.trials[bench.number[FAULTY]].may_page


def test_a_suspect_that_has_had_its_dose_waits_for_the_answer_with_few_probes(new_bench):
    bench = new_bench(searching=True, **FLEET)
    suspect(bench, FAULTY).is_strong = True
    at_first = ordered_for(bench, FAULTY)
    bench.now += 0.6
    assert 0 < ordered_for(bench, FAULTY) < at_first / 2


@pytest.mark.parametrize(("boosted_losses", "is_strong"), [(0, False), (2, True)])
def test_two_marked_losses_on_a_route_that_keeps_losing_make_a_strong_suspect(new_bench, boosted_losses, is_strong):
    bench = new_bench(**FLEET)
    route = bench.loopbacks(FAULTY)[:1]
    looks = [look_at(bench, route, 1, 2, REPEAT) for _ in range(1 + boosted_losses)]
    bench.drop(FAULTY, 1.0)
    looks.append(look_at(bench, route, 2, 1))
    for look in looks:
        look.losses["key"], look.losses["events"] = 77, 1
        bench.watch.read("analyzer-0", look, bench.now)
    bench.watch.screen.tables.tests["spread"] -= 3  # for the marked boost's probes that got through
    assert bench.watch.screen.is_strong(bench.number[FAULTY]) == is_strong


def test_suspects_whose_losses_the_screen_has_forgotten_give_up_their_places(new_bench):
    bench = new_bench(searching=True, **FLEET)
    for _ in with_baseline(bench, 0.5):
        bench.lose_unmarked(bench.to_hosts("tor-0-*"), 200)
    before = len(bench.watch.trials)
    bench.watch.trials.drop_bystanders(NONE)
    list(with_baseline(bench, 0.25))
    assert sum(trial.stage is Stage.suspect for trial in bench.watch.trials.values()) < before / 3


def test_leaves_that_are_merely_suspected_do_not_hide_a_fault_in_their_pod(new_bench):
    bench = new_bench(**FLEET, hosts_per_tor=16)
    for leaf in ("leaf-3-0", "leaf-3-1"):
        bench.watch.trials.take_referral(bench.number[leaf], Aim(DOWN, 0), bench.now)
    for number in with_baseline(bench, 2.5):
        if number > 8:
            lose_at_hosts(bench, FAULTY, [number % 16])
    assert bench.watch.screen.is_strong(bench.number[FAULTY])


def test_tests_of_the_links_to_a_leaf_that_is_off_make_no_suspect(new_bench):
    bench = new_bench(**FLEET)
    bench.drop(FAULTY, 1.0, ahead="leaf-3-1")
    route = [["border-0", "spine-0-0", "leaf-3-0", FAULTY, "leaf-3-1", "spine-1-0", "border-0"]]
    bench.evidence.unreachable = [bench.number["leaf-3-1"]]
    for _ in range(3):
        bench.send(route, 1, 2)
    assert not bench.watch.screen.tables.tests["odds"][bench.number[FAULTY]].any()


def test_what_a_link_took_before_it_was_known_to_be_blocked_is_forgotten_at_its_ends(new_bench):
    bench = new_bench(searching=True, **FLEET)
    odds, node = bench.watch.screen.tables.tests["odds"], bench.number[FAULTY]
    odds[node, [BOUNCE, DOWN]], bench.evidence.review = 30, lambda now: None
    bench.evidence.unreachable = [bench.number["leaf-3-1"]]
    list(bench.rounds(0.25))
    assert not odds[node, BOUNCE].any() and odds[node, DOWN].all()


def test_one_lost_run_of_loopbacks_gets_one_boost_and_makes_no_suspect(new_bench):
    bench = new_bench(**FLEET)
    look = look_at(bench, bench.loopbacks(FAULTY)[:1], 4, 2, REPEAT)
    look.losses["key"] = 77
    bench.watch.read("analyzer-0", look, bench.now)
    assert len(bench.watch.screen.leads) == 1 and not bench.watch.screen.suspects(LOUDER, 0)


def test_once_a_fault_is_proved_the_leaves_beside_it_give_up_their_places(new_bench):
    bench = new_bench(searching=True, **FLEET)
    odds, beside = bench.watch.screen.tables.tests["odds"], [bench.number[leaf] for leaf in ("leaf-3-1", "leaf-4-1")]
    odds[beside, BOUNCE], trial = 30, suspect(bench, FAULTY)
    bench.drop(FAULTY, 0.001, ahead="host")
    bench.probe(bench.to_hosts(FAULTY), 2)
    assert trial.fault is not None and odds[beside, BOUNCE].any(axis=(1, 2, 3)).tolist() == [False, True]


def test_a_lossy_link_makes_no_strong_suspect_further_along_its_loopbacks(new_bench):
    bench = new_bench(**FLEET)
    route = bench.loopbacks(FAULTY)[0]
    bench.drop(route[0], 0.02, ahead=route[1])
    bench.probe([route], 1, run=2)
    assert [bench.watch.screen.is_strong(bench.number[name]) for name in (route[0], FAULTY)] == [True, False]


def test_a_fault_whose_first_losses_were_taken_for_noise_still_makes_a_strong_suspect(new_bench):
    bench = new_bench(**FLEET, hosts_per_tor=16)
    screen, node = bench.watch.screen, bench.number[FAULTY]
    for number in with_baseline(bench, 24):
        if number % 4 == 0:
            lose_at_hosts(bench, FAULTY, [number // 4 % 16])
        if number < 100:
            screen.clear(node, LOUDER)
    assert screen.is_strong(node)


def test_a_strong_suspect_whose_losses_pause_is_counted_again_before_it_is_cleared(new_bench):
    bench = new_bench(searching=True, **FLEET)
    trial, routes = suspect(bench, FAULTY), bench.to_hosts(FAULTY)
    bench.watch.screen.is_strong, bench.watch.screen.likeliest = lambda node: True, lambda node: (DOWN, 0)
    bench.drop(FAULTY, 0.001, ahead="host")
    bench.probe(routes, 0.125)
    assert trial.is_promising and trial.fault is None
    trial.is_strong = True
    bench.drops.clear()
    while not trial.was_recounted:
        bench.probe(routes, 0.125)
        assert bench.watch.trials[trial.node].stage is Stage.suspect and bench.now < 120
    bench.probe(routes, 1)
    assert trial.node not in bench.watch.trials


@pytest.mark.parametrize(("spells", "is_named"), [(2, False), (4, True)])
def test_a_busy_probers_losses_name_a_link_only_after_several_outages(new_bench, spells, is_named):
    bench = new_bench(pods=5, tors_per_pod=40)
    routes = bench.loopbacks(FAULTY) + bench.loopbacks("leaf-3-0", "tor-3-[4-7]")
    bench.probe(routes, 0.5)
    routes += bench.to_hosts(FAULTY)
    for _ in range(spells):
        bench.drop(FAULTY, 0.3, behind="leaf-3-0", shape="whole", eats_copy=True)
        bench.probe(routes, 0.125)
        bench.drops.clear()
        bench.probe(routes, 0.625)
    assert isinstance(bench.verdict(FAULTY), Proof) == is_named, bench.verdict(FAULTY)


@pytest.mark.parametrize("seed", range(4))
def test_a_full_queue_on_the_way_down_does_not_thin_a_fault_on_the_way_up(new_bench, seed):
    """Taken for the whole ToR's, it seemed to lose half as much, and its leaves took seconds longer to rule out."""
    bench = new_bench(seed=seed, pods=26, tors_per_pod=40)
    bench.drop("tor-3-3", 0.001, behind="host")
    bench.drop("tor-3-3", 0.002, ahead="host", shape="queue", held_ticks=10)
    bench.probe(bench.to_hosts("tor-3-3") * 2 + bench.loopbacks("tor-3-3") + bench.loopbacks("tor-3-4"), 1, 40_000)
    weighing = best_weighing(bench.evidence.known, bench.number["tor-3-3"], bench.rows_near("tor-3-3"))
    assert weighing.fault["rate"] > 0.0006 and weighing.margin > RIVAL_ODDS
