import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}


@pytest.mark.parametrize("drop", [0.6, 0.75, 0.92, 0.95])
def test_a_queue_that_drops_most_of_a_run_is_not_taken_for_an_outage(drop: float) -> None:
    """Four senders to one port lose three packets in four. ERSPAN 2 has no clock to show the wait of the others."""
    events = [{"at": 1, "kind": "congestion", "switch": "tor-*", "direction": "down", "rate": 0.005, "drop": drop}]
    fields = {"seed": 1, "duration": 8, "fabric": FABRIC | {"erspan": 2}, "cluster": {"analyzers": 1}, "events": events}
    simulation = Simulation(Scenario.model_validate(fields))
    simulation.run()
    assert not [(event.switch, event.kind) for _, event in simulation.ledger.alerts if event.kind != "congestion"]


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([{"kind": "congestion", "switch": "tor-*", "drop": 1}], id="full queues"),
        pytest.param([{"kind": "loss", "switch": "tor-0-1", "stage": "egress", "burst_ms": 2}], id="outages"),
    ],
)
def test_one_that_drops_all_of_it_is_listed_beside_outages(events: list[dict], causes_paged) -> None:
    events = [event | {"at": 1, "direction": "down", "rate": 0.005} for event in events]
    fields = {"seed": 1, "duration": 6, "fabric": FABRIC | {"erspan": 2}, "cluster": {"analyzers": 1}, "events": events}
    record = (simulation := Simulation(Scenario.model_validate(fields))).run()
    assert causes_paged(record) == [{("fault", it.switch), ("full_queue", it.switch)} for it in record.firing]
    assert record.firing or not record.faults
    assert not any(event.congestion_ruled_out for _, event in simulation.ledger.alerts)
