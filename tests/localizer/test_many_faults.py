"""When very many switches of a large fleet fail at once, none keeps another from its page."""

from dataclasses import replace
from itertools import count

import numpy as np
import pytest

from hopsight.localizer.budget import MANY_FAULTS
from hopsight.localizer.evidence.known import changed, new_fault
from hopsight.localizer.search.first_pages import NEW_PAGE_RATE, rates_for_pages
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.search.turns import takes_turn
from hopsight.localizer.tuning import RECENT_S
from hopsight.topology.graph import DOWN
from tests.localizer.test_crowding import LARGE as FLEET
from tests.localizer.test_crowding import ordered_for, suspect
from tests.localizer.test_suspects_at_size import lose_at_hosts, with_baseline

QUIET = "tor-3-3"


def losing(node: int, rate: float) -> Trial:
    trial = Trial(node, Stage.suspect, Aim(DOWN, 0), 0.0)
    trial.lead = changed(new_fault(node), rate=rate, events=4)
    return trial


def odds_after_a_proof_at(new_bench, proved: str, are_many: bool = False) -> float:
    """The screen's odds for a rack that has lost a dozen probes by way of its first leaf."""
    bench = new_bench(**FLEET, hosts_per_tor=16)
    for number in with_baseline(bench, 1.5):
        lose_at_hosts(bench, QUIET, [number])
    assert bench.watch.screen.is_strong(bench.number[QUIET])
    bench.watch.trials.are_many = are_many
    bench.watch.trials.drop_bystanders(bench.number[proved])
    return float(bench.watch.screen.tables.suspicions[bench.number[QUIET], LOUDER]["excess"])


@pytest.mark.parametrize("proved", ["tor-3-4", "tor-9-3", "leaf-9-0"])
def test_a_rack_stays_a_suspect_when_a_fault_is_proved_on_none_of_its_paths(new_bench, proved: str) -> None:
    assert odds_after_a_proof_at(new_bench, proved) > 0


@pytest.mark.parametrize("proved", ["leaf-3-0", "spine-0-0"])
@pytest.mark.parametrize("are_many", [False, True])
def test_a_rack_is_no_suspect_for_what_a_proved_fault_above_it_took(new_bench, proved: str, are_many: bool) -> None:
    assert odds_after_a_proof_at(new_bench, proved, are_many) == 0


def test_among_many_a_rack_stays_a_suspect_if_it_lost_by_way_of_another_leaf(new_bench) -> None:
    assert odds_after_a_proof_at(new_bench, "leaf-3-1", are_many=True) > 0


def test_a_quiet_fault_is_a_strong_suspect_though_a_hundred_racks_lose_more(new_bench) -> None:
    bench = new_bench(**FLEET, hosts_per_tor=16)
    bench.watch.screen.among_many = True
    others = [f"tor-{pod}-{tor}" for pod in range(4, 24) for tor in range(5)]
    for number in with_baseline(bench, 4):
        for tor in others:
            lose_at_hosts(bench, tor, [number % 16, (number + 8) % 16])
        if number >= 12 and number % 2:  # four a second, of 4,000 probes
            lose_at_hosts(bench, QUIET, [number // 2])
    assert bench.watch.screen.is_strong(bench.number[QUIET])


def test_a_hundred_suspects_get_more_than_the_usual_allowance(new_bench) -> None:
    bench = new_bench(searching=True, **FLEET)
    site = replace(bench.site, rates=replace(bench.site.rates, marked=48_000, most_marked=384_000))
    bench.watch.dispatcher._site = bench.watch.trials._site = site
    tors = [f"tor-{pod}-{tor}" for pod in range(25) for tor in range(4)]
    for tor in tors:
        suspect(bench, tor).is_strong = True
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    assert 300_000 < streams["runs"] @ (1.0 * streams["run"] * streams["marked"]) <= 384_000
    assert ordered_for(bench, tors[0]) > 2000


def test_scarce_probes_go_mostly_to_the_suspects_that_need_the_most() -> None:
    trials = {node: losing(node, 0.005 if node % 2 else 0.001) for node in range(40)}
    rates = rates_for_pages(dict.fromkeys(trials, NEW_PAGE_RATE), trials, range(40), 200_000)
    assert sum(rates.values()) == pytest.approx(200_000)
    assert rates[0] == pytest.approx(5 * rates[1])


def test_most_passes_leave_out_a_followed_fault_but_never_a_suspect() -> None:
    followed, moments = Trial(1, Stage.followed, Aim(DOWN, 0), 0.0), np.arange(0, 4, RECENT_S / 4).tolist()
    assert sum(takes_turn(followed, True, now) for now in moments) == 4 / RECENT_S
    assert all(takes_turn(losing(2, 0.001), True, now) for now in moments)
    assert all(takes_turn(followed, False, 4 + now) for now in moments)


def test_open_alerts_count_as_many_faults_in_a_fleet_of_any_size(new_bench) -> None:
    for shape in (FLEET, {"pods": 4, "tors_per_pod": 20}):
        bench = new_bench(searching=True, **shape)
        for node in range(bench.site.fabric.first_tor, bench.site.fabric.first_tor + MANY_FAULTS + 1):
            fault = Followed(changed(new_fault(node), rate=0.001), Aim(DOWN, 0))
            bench.watch.trials.count_afresh(
                Trial(node, Stage.followed, fault.aim, bench.now, faults=[fault]), bench.now
            )
        bench.watch.trials.advance(bench.now, False)
        assert bench.watch.trials.are_many


def test_marked_boosts_of_routes_keep_to_an_allowance(new_bench) -> None:
    bench, marked = new_bench(searching=True, **FLEET), 0
    bench.lose_unmarked(bench.loopbacks(QUIET)[:1], 1, large=True)
    (loss, _), *_ = bench.watch.screen.leads
    for _ in bench.rounds(4):
        bench.watch.screen.leads[:] = [(loss, True)] * 64
        boosts = bench.watch.dispatcher.boosts(bench.now)
        marked += int(boosts["runs"] @ boosts["run"])
    assert bench.site.rates.marked < marked < 3 * bench.site.rates.marked


@pytest.mark.parametrize(("switch", "counts"), [("leaf-3-0", 2), ("tor-3-3", 1)])
def test_among_many_only_a_tors_own_fault_is_taken_from_its_first_count(new_bench, monkeypatch, switch, counts) -> None:
    bench, began = new_bench(searching=True), set()
    monkeypatch.setattr(bench.watch.trials, "_count_faults", lambda: MANY_FAULTS + 1)
    bench.drop(switch, 0.005, ahead="host" if switch.startswith("tor") else "tor-*")
    trial = suspect(bench, switch)
    for _ in bench.rounds(8):
        if trial.fault is None:
            began.add(trial.began_at)
            bench.send(bench.to_hosts("tor-3-*"), 400)
            bench.send(bench.loopbacks("tor-3-*"), 400)
    assert trial.fault is not None and len(began) == counts


def test_weighing_stops_by_the_clock_and_goes_on_in_the_next_pass(new_bench) -> None:
    bench = new_bench(searching=True)
    trials = [suspect(bench, f"tor-{pod}-0") for pod in range(4)]
    bench.drop("tor-*-0", 0.01, ahead="host")
    bench.send(bench.to_hosts("tor-*-0"), 400)
    bench.watch.trials.stopwatch = count(step=0.15).__next__  # so slow a core has time for one weighing in a pass
    for passes in range(1, 4):
        bench.watch.trials.advance(bench.now + passes / 100, False)
        assert sum(trial.weighed > 0 for trial in trials) == passes
