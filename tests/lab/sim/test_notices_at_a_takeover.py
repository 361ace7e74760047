"""A standby that takes over tells only of what is so now."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}


def test_a_probers_loss_that_is_long_over_is_not_told_again() -> None:
    loss = {"at": 0, "for": 4, "kind": "prober_loss", "prober": "prober-0", "direction": "down", "rate": 0.002}
    kill = {"at": 24, "for": 2, "kind": "kill", "process": "analyzer-0"}
    fields = {"seed": 9300001, "duration": 26, "fabric": FABRIC, "cluster": {"analyzers": 2}, "events": [loss, kill]}
    record = Simulation(Scenario.model_validate(fields)).run()
    told_at = [reading.seen_at for reading in record.coverage if ("prober_loss", "prober-0") in reading.notices]
    assert min(told_at) < 4 and max(told_at) < 24
