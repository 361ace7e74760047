"""A queue that drops nine packets in ten takes most short runs whole, as an outage does."""

import pytest

from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.controls import outage_odds
from hopsight.localizer.inference.look_alikes import is_like_a_deep_queue
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.tuning import RIVAL_ODDS

TOR = "tor-0-0"


def is_named(bench, partly_lost: float) -> bool:
    """Whether the ToR is named by the last second alone, as just after its trial's count began again. Then chance
    spoils no run in part."""
    bench.drop(TOR, 0.005, ahead="host", shape="whole")
    bench.drop(TOR, partly_lost, ahead="host")
    bench.probe(bench.to_hosts(TOR), 3, run=2)
    bench.drops.pop()
    first = bench.evidence.log.end
    bench.evidence.places.own(bench.number[TOR])[:] = 0
    bench.probe(bench.to_hosts(TOR), 1, run=2)
    return isinstance(bench.verdict(TOR, since=first), Proof)


def test_the_runs_that_it_spoiled_in_part_count_after_a_new_count_has_begun(bench):
    assert not is_named(bench, 0.001)


def test_an_outage_spoils_none(bench):
    assert is_named(bench, 0)


def test_every_run_that_one_outage_takes_speaks_against_a_queue(bench):
    for _ in bench.rounds(2):
        bench.drop(TOR, 1, ahead="host")
        bench.send(bench.to_hosts(TOR)[:1], 200, run=2)  # so close together that they are one event
        bench.drops.clear()
        bench.send(bench.to_hosts(TOR), 3000, run=2)
    known, logged = bench.evidence.known, bench.evidence.log.since(0)
    fault = best_weighing(known, bench.number[TOR], bench.rows_near(TOR)).fault
    assert outage_odds(known, fault, logged, 0.0, 0.01) > RIVAL_ODDS


@pytest.mark.parametrize(("partly_lost", "is_like"), [(0.001, True), (0, False)])
def test_a_black_hole_of_routed_runs_must_be_told_from_one_as_an_outage_must(bench, partly_lost, is_like):
    bench.drop(TOR, 0.005, ahead="host", shape="whole")
    bench.drop(TOR, partly_lost, ahead="host")
    bench.probe(bench.to_hosts(TOR), 3, run=2)
    weighing = best_weighing(bench.evidence.known, bench.number[TOR], bench.rows_near(TOR))
    weighing.fault["pattern"] = FLOWS
    assert is_like_a_deep_queue(bench.evidence, weighing._replace(is_queueing=True), bench.now) == is_like


def test_each_run_of_loopbacks_speaks_against_a_queue_at_a_switch_that_makes_no_egress_copies(new_bench):
    bench = new_bench(mirror_egress=False)
    for _ in bench.rounds(1):
        bench.drop(TOR, 1)
        bench.send(bench.loopbacks(TOR)[:1], 100, run=2)
        bench.drops.clear()
        for large in (False, True):
            bench.send(bench.loopbacks(TOR), 1500, run=2, large=large)
    weighing = best_weighing(bench.evidence.known, bench.number[TOR], bench.rows_near(TOR))
    assert weighing.fault["pattern"] == OUTAGE and not is_like_a_deep_queue(bench.evidence, weighing, bench.now)
