"""Only probes of the classes that a fault took can show it to be over, whatever later proofs and owners make of it."""

from dataclasses import replace

import pytest

from hopsight.cluster.messages import PINNED, SORTS
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.known import ANY, changed
from hopsight.localizer.search.fault_list import put_first
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN

LEAF, DEFAULT, STORAGE = "leaf-3-0", 0, 1


@pytest.fixture
def bench(new_bench):
    return new_bench(searching=True)


def proved_in_storage(bench) -> Trial:
    trial = Trial(bench.number[LEAF], Stage.suspect, Aim(DOWN, 0), bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    bench.drop(LEAF, 0.005)
    bench.probe(bench.loopbacks(LEAF), seconds=2, rate=8000, traffic=STORAGE)
    bench.drops.clear()
    assert trial.fault is not None and len(trial.faults) == 1
    return trial


def prove_again(bench, trial: Trial, fitted: int, lost: int, last_lost: int) -> None:
    """A new proof of the same place. It fits the `fitted` class, and all its losses but the last are of `lost`."""
    proof, aim = trial.faults[0].proof, trial.fault_aim
    rows = proof.rows.copy()
    rows["loss"]["traffic"], rows["loss"]["traffic"][-1] = lost, last_lost
    proof = replace(proof, fault=changed(proof.fault, traffic=fitted), rows=rows)
    put_first(bench.evidence, trial, proof, replace(aim, cell=SORTS * last_lost + PINNED), bench.now)
    assert len(trial.faults) == 1


def is_ever_over(bench, trial: Trial, *classes: int) -> bool:
    for _ in bench.rounds(55):
        for traffic in classes:
            bench.send(bench.loopbacks(LEAF), 20, traffic=traffic)
        if trial.is_over(bench.now):
            return True
    return False


@pytest.mark.parametrize("last_lost", [STORAGE, DEFAULT], ids=["plainly", "with a stray"])
def test_a_proof_that_fits_every_class_is_not_ended_by_a_class_that_it_never_lost(bench, last_lost: int) -> None:
    trial = proved_in_storage(bench)
    prove_again(bench, trial, ANY, STORAGE, last_lost)
    assert not is_ever_over(bench, trial, DEFAULT)
    assert is_ever_over(bench, trial, STORAGE)


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_a_class_that_an_earlier_proof_lost_must_be_clean_too(bench, is_taken_over: bool) -> None:
    trial = proved_in_storage(bench)
    prove_again(bench, trial, STORAGE, STORAGE, STORAGE)
    prove_again(bench, trial, ANY, DEFAULT, DEFAULT)
    if is_taken_over:
        events = Events(bench.evidence)
        trial.faults = [events.to_follow(trial.node, events.to_store(trial.faults[0]), bench.now)]
    assert not is_ever_over(bench, trial, DEFAULT)
    ordered = bench.watch.dispatcher.orders([], bench.now).streams
    assert STORAGE in ordered["traffic"][ordered["first"] == trial.node], "no probe of that class is asked for"
    assert is_ever_over(bench, trial, DEFAULT, STORAGE)
