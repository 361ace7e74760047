"""A mirror's policer leaves a trial few copies, and none may be wasted."""

import numpy as np
import pytest

from hopsight.cluster.messages import DUE, HEALTH_S, MISSED, PINNED
from hopsight.localizer.evidence.known import FAULT
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.patterns import OUTAGE
from hopsight.localizer.search.leads import aim_at
from hopsight.localizer.search.stopping import has_enough
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import LIMIT_S
from hopsight.plan.rounds import RUN, SWITCHES
from hopsight.topology.graph import BOUNCE, DOWN, NONE

LEAF = "leaf-0-0"


def police(bench, switch: str, limit: float) -> int:
    policers, node = bench.evidence.policers, bench.number[switch]
    policers.limits[COPIES, node], policers.policed_at[COPIES, node] = limit, bench.now
    return node


def test_a_limit_that_is_too_high_falls_to_what_an_overrun_mirror_passes(bench):
    policers, node = bench.evidence.policers, police(bench, LEAF, 40_000)
    policers.hear("analyzer-0", np.full(len(bench.site.fabric), 20_000 * HEALTH_S))
    for step in range(1, 11):
        bench.evidence.mirrors.tallies[node, [DUE, MISSED]] = 6000, 3000
        policers.review(bench.now + 0.15 * step)
    assert policers.limits[COPIES, node] <= 20_000


def test_probes_that_cannot_have_been_copied_do_not_clear_a_suspect(new_bench):
    bench = new_bench(searching=True)
    node, bench.missing[LEAF] = police(bench, LEAF, 5000), 0.95
    bench.watch.trials.count_afresh(Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    bench.probe(bench.loopbacks(LEAF), seconds=0.25, rate=96_000)
    assert node in bench.watch.trials


def test_a_suspects_probes_are_large_and_its_controls_go_round_it(new_bench):
    bench = new_bench(searching=True)
    node = police(bench, LEAF, 40_000)
    bench.watch.trials.count_afresh(trial := Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    bench.drop(LEAF, 0.002, behind="spine-*", eats_copy=True)
    bench.probe(bench.loopbacks(LEAF), seconds=0.5, rate=8000)
    assert trial.is_promising and trial.fault is None
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    streams = streams[(streams["kind"] == SWITCHES) & (streams["marked"] > 0)]
    own, beside = (streams[is_so] for is_so in (streams["first"] == node, streams["first"] != node))
    assert np.average(own["large"], weights=own["runs"] * own["run"]) > 0.75 and own["visits"].max() == 1
    assert any(bench.site.name_of(first).startswith("leaf") for first in beside["first"])


def test_a_limit_on_loopbacks_is_near_what_passed_when_it_was_met(bench):
    policers, node = bench.evidence.policers, bench.number[LEAF]
    for _ in bench.rounds(0.25):
        bench.send(bench.loopbacks(LEAF), 12)
        policers.note_policing(node)
    passed = 2 * 12 * RUN / 0.125  # each comes by twice
    assert 0.7 * passed < policers.limits[LOOPBACKS, node] < passed


def report_copies(bench, rates: dict[str, float]) -> None:
    copies = np.array([rates.get(name, 100) * HEALTH_S for name in bench.site.fabric.names])
    bench.evidence.policers.hear("analyzer-0", copies)
    bench.evidence.policers.review(bench.now + 0.15)


def ordered_at(bench, switch: str, aim: Aim) -> np.ndarray:
    """The marked streams of a new trial of that switch."""
    trial = Trial(bench.number[switch], Stage.suspect, aim, bench.now, is_strong=True)
    bench.watch.trials.count_afresh(trial, bench.now)
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    return streams[streams["marked"] > 0]


@pytest.mark.parametrize(("unpoliced", "is_kept_under"), [((), True), (("tor-2-0", "tor-2-1"), False)])
def test_a_mirror_is_expected_to_have_the_limit_of_its_level(new_bench, unpoliced, is_kept_under):
    bench, policed = new_bench(searching=True), ("tor-0-0", "tor-1-0")
    for switch in policed:
        police(bench, switch, 8500)
    report_copies(bench, dict.fromkeys(policed, 10_000) | dict.fromkeys(unpoliced, 50_000))
    streams = ordered_at(bench, "tor-3-3", Aim(BOUNCE, PINNED))
    assert (streams["runs"] @ streams["run"] < 10_000) == is_kept_under
    assert np.isinf(bench.evidence.policers.limits[COPIES, bench.number["tor-3-3"]])


@pytest.mark.parametrize(
    ("probes", "loss", "are_few"),
    [(2000, 0.001, False), (2000, 0.02, False), (2000, 0.5, True), (100_000, 0.002, False)],
)
def test_repeats_are_cut_only_if_they_help_to_overrun_a_mirror(bench, probes, loss, are_few):
    node = bench.number["tor-0-0"]
    report_copies(bench, {"tor-0-0": 20_000})
    bench.evidence.mirrors.shares[node], bench.evidence.baselines.rates[node, DOWN] = 0.6, probes
    bench.evidence.policers.note_overrun(node, loss, bench.now)
    assert bench.watch.dispatcher.orders([], bench.now).few_repeats == are_few


@pytest.mark.parametrize(("repeated", "are_few"), [(0, False), (150, True)])
def test_repeats_are_not_cut_for_a_loud_loss_of_which_few_are_being_repeated(new_bench, repeated, are_few):
    """An example is one link's loss, or one that is misread while an analyzer is away."""
    bench = new_bench(searching=True)
    node, bench.missing[LEAF] = police(bench, LEAF, 17_000), 0.6
    bench.watch.trials.count_afresh(Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    bench.drop(LEAF, 0.05)
    for _ in bench.rounds(0.75):
        bench.evidence.policers.hear("analyzer-1", np.full(len(bench.site.fabric), 10_000 * HEALTH_S), bench.now)
        bench.evidence.baselines.rates[node, DOWN] = 20_000
        for large in (False, True):
            bench.send(bench.loopbacks(LEAF), 60, large=large)
        bench.lose_unmarked(bench.loopbacks(LEAF), repeated)
    assert bench.watch.dispatcher.orders([], bench.now).few_repeats == are_few


def police_level(bench, rate: float = 20_000) -> dict[str, float]:
    policed = dict.fromkeys(("tor-0-0", "tor-0-1", "tor-1-0", "tor-1-1", "tor-2-0"), rate)
    for switch in policed:
        police(bench, switch, 0.85 * rate)
    return policed


def test_late_reports_and_a_dead_analyzers_last_one_do_not_raise_the_expected_limit(bench):
    policers, policed = bench.evidence.policers, police_level(bench)
    rates = np.array([policed.get(name, 100) for name in bench.site.fabric.names])
    for analyzer, share, at in (("dead", 0.25, 0), ("live", 0.25, 0), ("live", 0.5, 1.1), ("live", 0.8, 1.9)):
        policers.hear(analyzer, share * rates, bench.now + at)
        policers.review(bench.now + at)
    assert policers.copy_limits[bench.number["tor-3-3"]] == pytest.approx(20_000, rel=0.01)


@pytest.mark.parametrize(
    ("misread", "passed", "limit"), [(6000, 20_000, 20_000), (30_000, 20_000, 20_000), (6000, 6000, 6000)]
)
def test_a_mirror_that_passes_what_its_level_does_has_that_limit(bench, misread, passed, limit):
    node = police(bench, "tor-3-3", misread)
    report_copies(bench, police_level(bench) | {"tor-3-3": passed})
    assert bench.evidence.policers.copy_limits[node] == pytest.approx(limit, rel=0.05)


def test_a_level_is_still_expected_to_be_policed_after_a_minute_without_an_overrun(bench):
    report_copies(bench, police_level(bench))
    bench.evidence.policers.review(bench.now + 2 * LIMIT_S)
    assert bench.evidence.policers.copy_limits[bench.number["tor-3-3"]] == 20_000


def test_without_egress_copies_a_tor_that_loses_probes_for_its_hosts_gets_loopbacks_too(new_bench):
    police(bench := new_bench(searching=True, mirror_egress=False), "tor-0-0", 17_000)
    streams = ordered_at(bench, "tor-0-0", Aim(DOWN, 0))
    probes = streams["runs"] * streams["run"]
    assert probes @ ((streams["kind"] == SWITCHES) & (streams["large"] > 0)) > 0.4 * probes.sum()


def test_a_trial_aims_at_the_losses_that_no_host_can_have_had(new_bench):
    bench = new_bench(mirror_egress=False)
    bench.drop("tor-0-0", 0.002, behind="leaf-*")
    bench.probe(bench.loopbacks("tor-0-0"), seconds=0.25)
    bench.probe(bench.to_hosts("tor-0-0"), seconds=0.25)
    weighing = best_weighing(bench.evidence.known, bench.number["tor-0-0"], bench.rows_near("tor-0-0"))
    assert (weighing.rows["loss"]["nic"][-1] >= 0, aim_at(weighing).way) == (True, BOUNCE)


@pytest.mark.parametrize("limit", [17_000, 6000], ids=["as the others", "misread"])
def test_a_route_gets_its_marked_boost_where_mirrors_can_copy_it(bench, limit):
    for switch, its_limit in ((LEAF, limit), ("leaf-2-0", 17_000), ("leaf-3-0", 17_000)):
        police(bench, switch, its_limit)
    bench.lose_unmarked(bench.loopbacks(LEAF), 1)
    bench.watch.screen.leads[:] = [(loss, True) for loss, _ in bench.watch.screen.leads]
    assert bench.watch.dispatcher.boosts(bench.now)["marked"].tolist() == [1]


def test_a_count_of_outages_goes_on_until_they_can_be_told_from_sound_gear(bench):
    node = police(bench, "tor-0-0", 17_000)
    lead = np.zeros(1, FAULT)[0]
    lead["node"], lead["port"], lead["pattern"], lead["rate"], lead["events"] = node, NONE, OUTAGE, 0.01, 45
    trial, bench.evidence.news[node] = Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now, lead=lead, rival=node), 200
    assert not has_enough(bench.evidence, trial, bench.now + 5)
    lead["events"] = 90
    assert has_enough(bench.evidence, trial, bench.now + 5)


def test_a_strong_suspect_gets_all_its_shadows_from_its_first_marked_loss(new_bench):
    bench = new_bench(searching=True)
    node = police(bench, "tor-0-0", 17_000)
    ordered_at(bench, "tor-0-0", Aim(BOUNCE, PINNED))
    bench.watch.trials[node].lead = np.zeros(1, FAULT)[0]
    shadows = bench.watch.dispatcher.orders([], bench.now).shadows
    probes, is_own = shadows["runs"] * shadows["run"], (shadows["first"] == node) & (shadows["kind"] == SWITCHES)
    assert probes @ is_own > 11_000 and probes @ ~is_own > 6000
