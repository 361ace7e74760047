"""A mirror that is dark most of the time, as when its analyzer is paused again and again."""

import numpy as np
import pytest

from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.proof import Proof

LEAF = "leaf-0-0"


def flicker(bench, seconds: int) -> None:
    """Makes the mirror flicker, and ends in a gap."""
    for _ in range(seconds):
        for missing, lasts in ((0, 0.25), (1, 0.75)):
            bench.missing[LEAF] = missing
            bench.probe(bench.loopbacks(LEAF) + bench.loopbacks("leaf-*-1", "tor-0-*"), lasts, rate=48_000)


def test_the_probes_of_its_gaps_do_not_dilute_a_switchs_loss(bench):
    flicker(bench, 2)
    own = bench.evidence.places.own(bench.number[LEAF])
    own[:] = 0
    bench.probe(bench.loopbacks(LEAF), 0.25)
    in_gap, bench.missing[LEAF] = own.sum(), 0
    bench.probe(bench.loopbacks(LEAF), 0.25)
    assert in_gap < (own.sum() - in_gap) / 10


def test_a_fault_that_its_copies_have_shown_is_named_in_a_gap_too(bench):
    bench.drop(LEAF, 0.002)
    flicker(bench, 5)
    assert bench.named().keys() == {LEAF} and bench.named()[LEAF].is_critical


@pytest.mark.parametrize("eats_copy", [False, True])
def test_loss_that_never_pages_does_not_page_there(bench, eats_copy: bool):
    bench.drop(LEAF, 0.0002, behind="spine-*", eats_copy=eats_copy)
    for _ in range(12):
        flicker(bench, 1)
        for missing in (1, 0):
            bench.missing[LEAF] = missing
            bench.probe(bench.loopbacks(LEAF), 0.125)
            assert not (isinstance(proof := bench.verdict(LEAF), Proof) and proof.is_covered and proof.is_critical)


def test_a_mirror_that_has_stopped_once_has_no_gaps(bench):
    bench.drop(LEAF, 0.002)
    bench.probe(bench.loopbacks(LEAF), 2)
    bench.missing[LEAF] = 1
    bench.probe(bench.loopbacks(LEAF), 1)
    assert not bench.named() and not np.any(bench.evidence.mirrors.is_flickering)


def test_what_a_switch_eats_with_the_copy_does_not_read_higher_for_its_gaps(bench):
    bench.drop(LEAF, 0.001, behind="spine-*", eats_copy=True)
    flicker(bench, 8)
    weighing = best_weighing(bench.evidence.known, bench.number[LEAF], bench.rows_near(LEAF))
    fault = np.array([weighing.fault])[0]
    fault["mode"] = EATEN
    eaten, fault["mode"] = probed_by(bench.evidence.places, fault), SHOWN
    assert eaten > 2 * probed_by(bench.evidence.places, fault) and weighing.fault["rate"] < 0.0013


def test_a_large_fleets_trial_begins_again_after_a_gap_whose_looks_all_came_at_once(new_bench):
    """That happens when an analyzer is cut off, and the others wait a second for its copies."""
    bench, tor = new_bench(searching=True, pods=26, tors_per_pod=40), "tor-3-3"
    bench.probe(routes := bench.to_hosts(tor)[:8], 0.25, 4000)
    bench.drop(tor, 0.001, behind="leaf-*")
    for _ in bench.rounds(0.25):
        bench.lose_unmarked(routes, 8)
    for missing in [1] * 8 + [0] * 2:
        bench.missing[tor], bench.now = missing, bench.now + 0.125
        bench.send(routes, 125)
    bench.probe(routes, 1.5, 16_000)
    trial = bench.watch.trials[bench.number[tor]]
    assert trial.was_critical and trial.fault["mode"] == SHOWN
