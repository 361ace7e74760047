"""The search shares out its probes so that no suspect waits on another."""

import pytest

from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import FULL_RATE
from hopsight.plan.rounds import RACKS
from hopsight.topology.graph import BOUNCE, DOWN, UP

NEW = "tor-3-3"


def test_old_suspects_that_drag_on_leave_room_for_a_new_one(new_bench):
    """Every ToR of three pods loses probes that its leaves could have lost as well, so no trial can end."""
    bench = new_bench(searching=True)
    trials, watch, routes = bench.watch.trials, bench.watch, bench.to_hosts("tor-[012]-*")
    bench.drop("tor-[012]-*", 0.003, behind="leaf-*", eats_copy=True)
    for name in {route[3] for route in routes} | {route[2] for route in routes}:
        trials.count_afresh(Trial(bench.number[name], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    for _ in bench.rounds(2):
        bench.send(routes, 1000)
        watch.dispatcher.orders([], bench.now)
    old = [trial for trial in trials.values() if trial.stage is Stage.suspect and trial.is_promising]
    assert len(old) * 2 * FULL_RATE > bench.site.rates.marked, "they want more than the whole allowance"

    for _ in bench.rounds(0.25):
        bench.lose_unmarked(bench.to_hosts(NEW), 3)
    assert trials[bench.number[NEW]].stage is Stage.suspect
    streams = watch.dispatcher.orders([], bench.now).streams
    own = streams[(streams["kind"] == RACKS) & (streams["first"] == bench.number[NEW] - bench.site.fabric.first_tor)]
    enough = 10 / bench.site.promise.loss / (bench.site.promise.seconds / 2)  # to lose ten in half the promised time
    assert own["runs"] @ own["run"] >= enough
    assert streams["runs"] @ streams["run"] <= 1.05 * bench.site.rates.marked


def on_trial(bench, name: str, stage: Stage, aim: Aim) -> Trial:
    trial = Trial(bench.number[name], stage, aim, bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    return trial


def ordered_for(bench, tor: str) -> float:
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    own = streams[(streams["kind"] == RACKS) & (streams["first"] == bench.number[tor] - bench.site.fabric.first_tor)]
    return float(own["runs"] @ own["run"])


@pytest.mark.parametrize(("stage", "seconds"), [(Stage.suspect, 1.5), (Stage.lingering, 0.5)])
def test_a_trial_that_has_found_nothing_is_aimed_at_what_the_baseline_loses(new_bench, stage, seconds):
    bench = new_bench(searching=True)
    trial = on_trial(bench, NEW, stage, Aim(BOUNCE, PINNED))
    for _ in bench.rounds(seconds):
        bench.lose_unmarked(bench.to_hosts(NEW), 3)
    assert trial.stage is Stage.suspect and trial.aim.way in (DOWN, UP)


def test_a_trial_for_quiet_loss_that_has_found_nothing_does_not_delay_one_for_the_promised_loss(new_bench):
    untried, tried = new_bench(searching=True), new_bench(searching=True)
    trial = on_trial(tried, NEW, Stage.quiet, Aim(DOWN, 0))
    while not (other := untried.watch.trials.get(trial.node)) or other.stage is not Stage.suspect:
        for bench in (untried, tried):
            for _ in bench.rounds(0.125):
                bench.lose_unmarked(bench.to_hosts(NEW), 1)
    assert trial.stage is Stage.suspect


def test_a_suspect_is_not_cleared_between_two_of_its_outages(new_bench):
    bench = new_bench(searching=True)
    trial, routes = on_trial(bench, NEW, Stage.suspect, Aim(DOWN, 0)), bench.to_hosts(NEW)
    bench.drop(NEW, 0.002, behind="leaf-*", shape="whole")
    bench.probe(routes, seconds=0.25, rate=48_000, run=2)
    assert trial.is_promising and trial.fault is None
    bench.drops.clear()
    bench.watch.trials.count_afresh(trial, bench.now)  # as when it has had enough losses
    bench.probe(routes, seconds=1, rate=48_000, run=2)
    assert bench.watch.trials.get(trial.node) is trial and trial.stage is Stage.suspect


def test_probes_that_are_short_go_to_the_suspects_that_the_baseline_still_points_to(new_bench):
    bench, given = new_bench(searching=True), []
    for name in bench.site.fabric.names:
        on_trial(bench, name, Stage.suspect, Aim(DOWN, 0))
    for _ in bench.rounds(3):
        bench.lose_unmarked(bench.to_hosts(NEW), 1)
        given.append([ordered_for(bench, tor) for tor in (NEW, "tor-0-0")])
    own, other = map(sum, zip(*given[8:], strict=True))
    assert own > 2 * other


@pytest.mark.parametrize("seed", range(8))
def test_loss_that_goes_with_size_is_not_settled_as_a_warning_by_small_probes(new_bench, seed):
    bench = new_bench(searching=True, seed=seed)
    trial, routes = on_trial(bench, NEW, Stage.suspect, Aim(DOWN, 0)), bench.to_hosts(NEW)
    bench.drop(NEW, 0.00015, behind="leaf-*")
    bench.drop(NEW, 0.00085, behind="leaf-*", large_only=True)
    for _ in bench.rounds(8):
        trial = bench.watch.trials.get(trial.node, trial)
        if trial.stage is Stage.followed:
            break
        bench.send(routes, 250, large=bool(trial.aim.cell & LARGE))
        bench.send(routes, 30, large=not trial.aim.cell & LARGE)
    assert trial.proof is not None and trial.proof.is_critical
