"""Loss that leaves no copy at its leaf gets no notice elsewhere."""

from hopsight_lab.checks.notices import notices_true
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}


def test_replies_that_a_leaf_takes_are_not_said_to_vanish_at_the_hosts_for_want_of_a_copy():
    hole = {"at": 0, "kind": "blackhole", "switch": "leaf-1-1", "rate": 0.8, "direction": "up", "eats_mirror": True}
    fields = {"seed": 1, "duration": 10, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": [hole]}
    fields |= {"probing": {"headroom": 1}, "noise": {"loss": 2e-6, "mirror_loss": 0.03}}
    assert not [*notices_true(Simulation(Scenario.model_validate(fields)).run())]


def test_loss_at_a_leaf_with_no_mirror_leaves_the_top_switches_healthy():
    loss = {"at": 0, "kind": "loss", "switch": "leaf-1-1", "rate": 0.02, "expect": "either"}
    fields = {"seed": 1, "duration": 10, "fabric": FABRIC | {"unmirrored": ["leaf-1-1"]}, "events": [loss]}
    record = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1}})).run(until=10)
    at_end = next(reading for reading in record.coverage if reading.seen_at == 10)
    assert at_end.notices == {("unobserved_loss", "leaf-1-1")}
    assert not at_end.not_healthy & {"border-0", "border-1"}
