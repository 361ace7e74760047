"""Whether a fault is on one of a ToR's two uplinks, on both, or all over the leaf at one's far end."""

import numpy as np
import pytest

from hopsight.localizer.evidence.uplinks import Way
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.located import is_placed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN, NONE, UPPER

TOR = "tor-3-3"


@pytest.mark.parametrize(("others_rate", "has_stood"), [(0, True), (0.0002, False)])
def test_one_did_not_lose_alone_if_the_other_lost_too_at_first(new_bench, others_rate: float, has_stood: bool):
    bench = new_bench(searching=True)
    bench.drop(TOR, 0.005, behind="leaf-3-0")
    trial = Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    while trial.fault is None or trial.fault["port"] == NONE:
        assert bench.now < 110
        bench.probe(bench.to_hosts(TOR), 0.125)
    bench.drop(TOR, others_rate, behind="leaf-3-1")
    for _ in bench.rounds(0.5):
        for leaf, runs in (("leaf-3-0", 60), ("leaf-3-1", 300)):  # apart, or the few rows would be thinned out
            bench.send(bench.to_hosts(TOR, leaf), runs)
    assert trial.fault is not None and trial.fault["port"] != NONE
    trial.lost_at = later = bench.now + 5
    assert trial.has_stood(later) == has_stood


@pytest.mark.parametrize(("behind", "is_named"), [(TOR, True), ("tor-3-*", False)], ids=["one link", "the whole leaf"])
def test_replies_that_only_a_count_puts_on_one_link_do_not_clear_its_leaf(bench, behind: str, is_named: bool):
    """No ToR ends IP-in-IP, and by chance just one's count has shown which uplink its replies die on."""
    bench.evidence.policers.note_refusing([bench.number[f"tor-3-{number}"] for number in range(4)], bench.now)
    bench.probe(routes := bench.to_hosts("tor-3-*"), 0.5, run=2)
    bench.drop("leaf-3-1", 0.05, behind=behind, eats_copy=True, shape="whole")
    bench.evidence._uplinks._short[Way(bench.number[TOR], UPPER, 0)] = bench.number["leaf-3-1"], bench.now
    bench.probe(routes + 8 * bench.to_hosts(TOR), 2, run=2)
    rows = bench.rows_near(TOR)
    own = rows[rows["path"]["node"][np.arange(len(rows)), rows["seen_at"]] == bench.number[TOR]]
    weighing = best_weighing(bench.evidence.known, bench.number[TOR], own)  # as if the others' had not been sampled
    assert weighing.fault["port"] != NONE
    assert is_placed(bench.evidence, weighing, bench.now).any() == is_named
