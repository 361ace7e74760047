"""A queue that drops nine packets in ten takes most short runs whole, as an outage does."""

from hopsight.localizer.inference.proof import Proof

TOR = "tor-0-0"


def is_named(bench, partly_lost: float) -> bool:
    """By the last second alone, as just after its trial's count began again. Then chance spoils no run in part."""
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
