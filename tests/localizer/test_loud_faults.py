"""Loud faults that were once never alerted, on hand-built evidence: see conftest.py."""

import pytest

from hopsight.localizer.events import Events
from hopsight.localizer.search.trial import Aim
from hopsight.topology.graph import NONE

SPINE = "spine-0-0"


@pytest.mark.parametrize("rate", [0.02, 0.25])
def test_a_chip_with_ports_on_both_sides_is_one_fault(bench, rate):
    """What it eats on either side looks like the loss of the neighbour there, and only the two together do not."""
    graph, spine = bench.site.graph, bench.number[SPINE]
    for peer in graph.peer[(graph.owner == spine) & (graph.chip == 0)].tolist():
        bench.drop(SPINE, rate, behind=bench.site.name_of(peer), eats_copy=True)
    bench.probe(bench.to_hosts("spine-0-*") + bench.loopbacks("spine-0-*"))
    alerts = [Events(bench.evidence).of(proof, Aim(0, 0), bench.now) for proof in bench.named().values()]
    assert [(alert.switch, alert.peer, alert.chip, alert.direction) for alert in alerts] == [(SPINE, None, 0, "any")]


@pytest.mark.parametrize("rate", [0.5, 0.8])
def test_a_switch_that_eats_most_packets_is_not_taken_for_a_fault_on_each_link(bench, rate):
    """Chance then takes whole runs and their ends, which must not count for its rivals alone."""
    bench.drop(SPINE, rate, behind="border-*", eats_copy=True)
    bench.probe(bench.to_hosts("spine-0-*") + bench.loopbacks("spine-0-*"), run=2)
    assert {name: int(proof.fault["port"]) for name, proof in bench.named().items()} == {SPINE: NONE}
