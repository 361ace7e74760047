import pytest
from added_details import without_added_details

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 6, "tors_per_pod": 4, "leaves_per_pod": 6, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}


@pytest.mark.parametrize("seed", range(3))
def test_loss_that_tours_met_first_is_not_said_to_spare_the_traffic_to_and_from_hosts(seed: int) -> None:
    loss = {"at": 0.5, "kind": "loss", "rate": 0.005, "direction": "up"}
    events = [loss | {"switch": f"leaf-{pod}-{pod}"} for pod in range(6)]
    simulation = Simulation(Scenario.model_validate({"seed": seed, "duration": 3, "fabric": FABRIC, "events": events}))
    simulation.run()
    assert len(without_added_details([event for _, event in simulation.ledger.alerts])) == len(events)
    assert {alert.direction for _, alert in simulation.ledger.alerts} <= {"up", "any"}


def test_a_switch_that_eats_all_of_its_east_west_traffic_is_not_taken_for_links_that_flap() -> None:
    fabric = {
        "pods": 2,
        "tors_per_pod": 3,
        "leaves_per_pod": 2,
        "spines_per_plane": 2,
        "borders": 2,
        "hosts_per_tor": 10,
    }
    loss = {"at": 2, "kind": "loss", "switch": "leaf-0-1", "rate": 1, "direction": "across", "eats_mirror": True}
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    fields = {"seed": 1, "duration": 6, "fabric": fabric, "cluster": {"analyzers": 1}, "noise": noise, "events": [loss]}
    assert [alert.switch for alert in Simulation(Scenario.model_validate(fields)).run().firing] == ["leaf-0-1"]
