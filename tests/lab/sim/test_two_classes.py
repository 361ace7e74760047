"""A switch loses much in one class of traffic, and later a little in another."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}


def test_an_alert_stops_naming_the_first_class_once_a_second_loses_too() -> None:
    loss = {"kind": "loss", "switch": "leaf-0-0"}
    events = [loss | {"at": 0, "queue": "storage", "rate": 0.1}, loss | {"at": 3, "queue": "default", "rate": 0.003}]
    fields = {"seed": 1, "duration": 13, "fabric": FABRIC, "classes": ["default", "storage"], "events": events}
    fields |= {"cluster": {"analyzers": 1}, "noise": {"loss": 2e-6, "mirror_loss": 0.01}, "probing": {"headroom": 1}}
    (simulation := Simulation(Scenario.model_validate(fields))).run(until=13)
    before, after = ([event for at, event in simulation.ledger.alerts if at - ZERO < until][-1] for until in (3, 13))
    assert (before.traffic_class, after.traffic_class) == ("storage", None)
