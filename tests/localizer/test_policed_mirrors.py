"""A mirror's policer leaves a trial few copies, and none may be wasted."""

import numpy as np

from hopsight.cluster.messages import DUE, HEALTH_S, MISSED
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.plan.rounds import RUN, SWITCHES
from hopsight.topology.graph import DOWN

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
