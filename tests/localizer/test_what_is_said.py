"""An alert says no more of a fault than its probes showed, and lists none that sound gear may have dropped."""

import pytest

from hopsight.localizer.events import Events
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.trial import Aim
from hopsight.records import AlertEvent
from hopsight.topology.graph import DOWN

SEEDS = range(20)


def said_of(bench, switch: str) -> AlertEvent:
    proof = bench.verdict(switch)
    assert isinstance(proof, Proof)
    return Events(bench.evidence).of(proof, Aim(DOWN, 0), bench.now)


def test_one_class_or_size_is_not_named_because_a_few_other_probes_happened_to_get_through(new_bench) -> None:
    for seed in SEEDS:
        bench = new_bench(seed=seed)
        bench.drop("tor-1-1", 0.002, ahead="host")
        for _ in bench.rounds(1):
            bench.send(bench.to_hosts("tor-1-1"), 100, large=True)
            bench.send(bench.to_hosts("tor-1-1"), 8, large=True, traffic=1)
            bench.send(bench.to_hosts("tor-1-1"), 8)
        event = said_of(bench, "tor-1-1")
        assert (event.traffic_class, event.large_packets) == (None, False), seed


def test_large_packets_are_named_once_many_small_ones_have_got_through(bench) -> None:
    bench.drop("tor-1-1", 0.002, ahead="host", large_only=True)
    for _ in bench.rounds(1):
        for large in (False, True):
            bench.send(bench.to_hosts("tor-1-1"), 100, large=large)
    assert said_of(bench, "tor-1-1").large_packets


def test_loopbacks_that_a_policer_may_have_taken_are_not_listed_while_there_are_other_probes(bench) -> None:
    tor = bench.number["tor-1-1"]
    bench.drop("tor-1-1", 0.02, behind="leaf-*", ahead="leaf-*", shape="whole")  # its policer of IP-in-IP
    bench.evidence.policers.limits[LOOPBACKS, tor], bench.evidence.policers.policed_at[LOOPBACKS, tor] = 3000, bench.now
    bench.probe(bench.loopbacks("tor-1-1"), 0.5, 6000)
    bench.drop("tor-1-1", 0.05, behind="host", shape="whole")
    for _ in bench.rounds(1):
        bench.send(bench.loopbacks("tor-1-1"), 100)
        bench.send(bench.to_hosts("tor-1-1"), 100)
        bench.send(bench.loopbacks("tor-1-2"), 100)
    assert {probe.leg for probe in said_of(bench, "tor-1-1").evidence} == {"reply"}


@pytest.mark.parametrize(("dying", "kind"), [(0.5, "loss"), (1, "blackhole")])
def test_outages_whose_rate_is_understated_are_no_black_hole(bench, monkeypatch, dying: float, kind: str) -> None:
    """The trial's count began before the fault did. Half of the flows that an outage took get through when repeated."""
    routes, trace = bench.to_hosts("tor-1-1"), bench._trace
    bench.probe(routes, 1.5)
    bench.drop("tor-1-1", 0.5, behind="leaf-*", shape="whole", eats_copy=True)
    for _ in bench.rounds(0.875):
        bench.send(bench.to_hosts("tor-1-1") + bench.loopbacks("tor-1-1"), 100, 2)
        bench.send(bench.loopbacks("tor-1-2"), 100, 2)
    bench.drops = [bench.drops[0]._replace(rate=dying)]
    monkeypatch.setattr(bench, "_trace", lambda *route_and_more: trace(*route_and_more[:-1], True))
    bench.lose_unmarked(routes, 200)
    assert said_of(bench, "tor-1-1").kind == kind
