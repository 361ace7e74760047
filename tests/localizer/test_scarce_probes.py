"""Behind policers, marked probes go to the suspects that lose them, and a policer's own drops accuse nobody."""

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.nearby import samples_near
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.plan.rounds import SWITCHES
from hopsight.topology.graph import DOWN

LEAF, TOR = "leaf-0-0", "tor-0-0"


def overrun(bench, seconds: float = 0.5) -> None:
    bench.drop(TOR, 0.9, shape="tail")
    bench.probe(bench.loopbacks(TOR), seconds=seconds)
    assert bench.evidence.policers.are_any_known


def test_a_tors_policer_sets_no_limit_at_its_leaves_though_some_of_its_copies_are_lost(new_bench):
    bench = new_bench()
    bench.missing[TOR] = 0.05
    overrun(bench, seconds=2)
    assert np.flatnonzero(np.isfinite(bench.evidence.policers.limits[LOOPBACKS])).tolist() == [bench.number[TOR]]


def test_what_an_overrun_policer_cut_is_not_weighed_but_a_faults_losses_beside_it_are(new_bench):
    bench = new_bench()
    bench.drop(LEAF, 0.005)
    overrun(bench)
    evidence, leaf = bench.evidence, bench.number[LEAF]
    *_, rows = samples_near(evidence.known, leaf, evidence.log, 0, evidence.policers.dropping_at[LOOPBACKS])
    last_seen = rows["path"]["node"][np.arange(len(rows)), rows["seen_at"]]
    assert len(rows) > 10 and (last_seen == leaf).mean() > 0.9
    assert len(bench.rows_near(LEAF)) > 1.5 * len(rows)


def test_unmarked_loopbacks_that_are_lost_at_such_a_time_make_no_suspect(new_bench):
    bench = new_bench()

    def suspects_after_losses() -> list:
        for node in range(bench.site.nodes):
            bench.watch.screen.clear(node, LOUDER)
        bench.lose_unmarked(bench.loopbacks(TOR), 30)
        return bench.watch.screen.suspects(LOUDER, bench.now - 1)

    overrun(bench)
    bench.drops.clear()
    assert not suspects_after_losses()
    bench.probe(bench.loopbacks(TOR), seconds=1.5, rate=1000)
    assert suspects_after_losses()


def test_a_suspect_that_loses_probes_gets_most_of_a_policed_mirror(new_bench):
    bench = new_bench()
    overrun(bench)
    bench.drops.clear()
    trials, policers = bench.watch.trials, bench.evidence.policers
    leaves = [bench.number[f"leaf-{pod}-0"] for pod in (1, 2, 3)]
    for leaf in leaves:
        trials.count_afresh(Trial(leaf, Stage.suspect, Aim(DOWN, PINNED | LARGE), bench.now), bench.now)
    bench.drop("leaf-3-0", 0.002)
    bench.probe(bench.loopbacks("leaf-3-0"), seconds=0.25, rate=8000)
    trials[leaves[-1]].lead = best_weighing(bench.evidence.known, leaves[-1], bench.rows_near("leaf-3-0")).fault
    policers.limits[COPIES, bench.number["spine-0-0"]] = 10_000
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    rates = np.bincount(streams["first"], streams["runs"] * streams["run"] * (streams["kind"] == SWITCHES))[leaves]
    assert rates[-1] > 2 * rates[:-1].sum() and rates.all()
