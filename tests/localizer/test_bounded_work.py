"""No evidence makes a weighing or a pass unbounded, and one that is cut short proves nothing. See conftest.py."""

import numpy as np

from hopsight.base.records import Wait
from hopsight.localizer.evidence.known import FAULT
from hopsight.localizer.evidence.mirrors import RUN_END
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference import candidates, weigh
from hopsight.localizer.inference.explain import compare
from hopsight.localizer.inference.nearby import samples_near
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.work import FIRST_ROWS, MOST_ROWS, MOST_WORK, allowance
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN, NONE

SPINE, TOR = "spine-0-0", "tor-1-1"


def overrun(bench) -> None:
    """Every ToR's policer cuts runs short, and so many copies are missing that any switch may have."""
    bench.missing["*"] = 0.5
    for shape in ("tail", "whole"):
        bench.drop("tor-*", 0.3, shape=shape)


def test_however_early_the_work_runs_out_nothing_is_proved(bench):
    bench.drop(SPINE, 0.01)
    bench.probe(bench.to_hosts("spine-0-*") + bench.loopbacks("spine-0-*"))
    known, node, rows = bench.evidence.known, bench.number[SPINE], bench.rows_near(SPINE)

    def is_proved(work: np.ndarray) -> bool:
        return isinstance(
            check(bench.evidence, candidates.best_weighing(known, node, rows, work=work), bench.now), Proof
        )

    assert is_proved(left := allowance())
    assert not any(is_proved(share * (MOST_WORK - left)) for share in np.linspace(0, 0.999, 40))


def test_a_flood_of_losses_is_weighed_by_a_sample_that_stands_for_them_all(new_bench):
    bench = new_bench(tors_per_pod=10)
    overrun(bench)
    bench.probe(bench.loopbacks(), seconds=4, rate=200_000)
    never = np.full(bench.evidence.site.nodes, -np.inf)
    logged = bench.evidence.log.since(0)
    first, last = samples_near(bench.evidence.known, bench.number[SPINE], bench.evidence.log, 0, never)
    assert len(first) < 2 * FIRST_ROWS < len(last) < MOST_ROWS < len(logged) / 2
    assert 0.8 < first["loss"]["probes"].sum() / last["loss"]["probes"].sum() < 1.25


def test_when_every_switch_is_a_suspect_the_work_is_limited_and_each_has_its_turn(new_bench, monkeypatch):
    bench, entries = new_bench(searching=True), []
    monkeypatch.setattr(
        weigh, "compare", lambda mixture, *how: entries.append(len(mixture.rows)) or compare(mixture, *how)
    )
    trials = [Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now) for node in bench.number.values()]
    for trial in trials:
        bench.watch.trials.count_afresh(trial, bench.now)
    overrun(bench)
    bench.probe(bench.loopbacks(), seconds=4, rate=100_000)
    assert sum(entries) < 4 * 5e6, "to list so many takes half a core"
    assert all(trial.weighed_at > 0 and trial.fault is None for trial in trials)


def test_a_tors_limit_on_loopbacks_is_learned_though_the_mirrors_above_it_are_overrun(bench):
    bench.drop(TOR, 0.3, shape="tail")
    for _ in bench.rounds(1):
        bench.evidence.mirrors.shares[: bench.site.fabric.first_tor, :, RUN_END] = 0.5
        bench.evidence.mirrors.add = lambda *_: None
        bench.send(bench.loopbacks(TOR), 100)
    assert np.flatnonzero(np.isfinite(bench.evidence.policers.limits[LOOPBACKS])).tolist() == [bench.number[TOR]]


def test_a_loud_fault_is_weighed_before_the_neighbours_that_it_makes_suspects_of(new_bench):
    bench = new_bench(searching=True, tors_per_pod=30)
    trials = {name: Trial(bench.number[name], Stage.suspect, Aim(DOWN, 0), bench.now) for name in bench.number}
    for trial in trials.values():
        bench.watch.trials.count_afresh(trial, bench.now)
    overrun(bench)
    bench.probe(bench.loopbacks(), seconds=1, rate=50_000)
    culprit = trials["leaf-0-0"]
    for trial in trials.values():  # all have just had their turn, and the culprit's was the last and the dearest
        trial.weighed, trial.weighed_at, trial.cost_s = bench.evidence.news[trial.node], bench.now - 1, 0.02
    culprit.weighed, culprit.weighed_at, culprit.cost_s, since = 0, bench.now - 0.9, MOST_WORK, bench.now
    bench.drop("leaf-0-0", 1)
    bench.probe(bench.loopbacks(), seconds=1, rate=50_000)
    assert culprit.weighed_at > since


def test_when_work_is_short_the_rival_that_others_wait_for_is_weighed_before_a_bystander(new_bench):
    bench, weighed = new_bench(searching=True), []
    trials, lead = bench.watch.trials, np.zeros(1, FAULT)[0]
    bystander, rival, waiting = (
        Trial(bench.number[name], Stage.suspect, Aim(DOWN, 0), bench.now) for name in (TOR, "border-0", SPINE)
    )
    for trial in (bystander, rival, waiting):
        trials.count_afresh(trial, bench.now)
        trial.weighed_at, trial.cost_s, bench.evidence.news[trial.node] = bench.now - 0.5, 0.01, 100
    lead["rate"], lead["events"], rival.cost_s = 0.1, 20, 0.015
    waiting.lead, waiting.wait, waiting.rival = lead, Wait.rival, rival.node
    trials._was_late, trials._weigh = True, lambda trial, *_: weighed.append(trial.node)
    trials.advance(bench.now, False)
    assert weighed.index(rival.node) < weighed.index(bystander.node)


def test_when_work_is_short_a_loud_fault_that_goes_on_is_weighed_before_it_would_lapse(new_bench):
    bench, weighed = new_bench(searching=True), []
    trials, fault = bench.watch.trials, np.zeros(1, FAULT)[0]
    fault["rate"], fault["events"], fault["port"] = 0.3, 100, NONE
    dead = Trial(
        bench.number[SPINE],
        Stage.followed,
        Aim(DOWN, 0),
        bench.now,
        faults=[Followed(fault, Aim(DOWN, 0))],
        lost_at=bench.now - 1.6,
    )
    neighbour = Trial(bench.number["border-0"], Stage.suspect, Aim(DOWN, 0), bench.now)
    for trial in (dead, neighbour):
        trials.count_afresh(trial, bench.now)
        trial.weighed_at, trial.cost_s, bench.evidence.news[trial.node] = bench.now - 1.6, 0.02, 1000
    trials._was_late, trials._weigh = True, lambda trial, *_: weighed.append(trial.node)
    trials.advance(bench.now, True)
    assert weighed == [dead.node, neighbour.node]
