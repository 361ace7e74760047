import pytest

from hopsight.lab.scenario import Scenario
from hopsight.lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}


@pytest.mark.parametrize("drop", [0.6, 0.75, 0.92, 0.95])
def test_a_queue_that_drops_most_of_a_run_is_not_taken_for_an_outage(drop: float) -> None:
    """Four senders to one port lose three packets in four. ERSPAN 2 has no clock to show the wait of the others."""
    events = [{"at": 1, "kind": "congestion", "switch": "tor-*", "direction": "down", "rate": 0.005, "drop": drop}]
    fields = {"seed": 1, "duration": 8, "fabric": FABRIC | {"erspan": 2}, "cluster": {"analyzers": 1}, "events": events}
    simulation = Simulation(Scenario.model_validate(fields))
    simulation.run()
    assert not [(event.switch, event.kind) for _, event in simulation.ledger.alerts if event.kind != "congestion"]


def test_nor_is_one_that_drops_all_of_it() -> None:
    events = [{"at": 1, "kind": "congestion", "switch": "tor-*", "direction": "down", "rate": 0.005, "drop": 1}]
    fields = {"seed": 1, "duration": 6, "fabric": FABRIC | {"erspan": 2}, "cluster": {"analyzers": 1}, "events": events}
    assert {alert.kind for alert in Simulation(Scenario.model_validate(fields)).run().alerts} <= {"congestion"}
