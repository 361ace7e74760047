"""No switch ends IP-in-IP. A whole ToR is paged, and then the mirror of one of its two leaves stops."""

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
TOR = "tor-0-1"
EVENTS = (
    {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0},
    {"at": 5, "kind": "loss", "switch": TOR, "rate": 0.05, "direction": "down", "eats_mirror": True},
    {"at": 10, "kind": "mirror_off", "switch": "leaf-0-0"},
)


def run(duration: float, *events: dict) -> Record:
    fields = {"seed": 65100400, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}}
    return Simulation(Scenario.model_validate(fields | {"events": [*EVENTS, *events]})).run()


def test_a_tors_alert_is_not_narrowed_to_the_other_link_nor_resolved_when_that_is_shut() -> None:
    record = run(70, {"at": 28, "kind": "link_down", "switch": TOR, "peer": "leaf-0-1"})
    told = [*map(str, record.alerts)]
    assert {(alert.switch, alert.peer) for alert in record.claims} == {(TOR, None)}, f"it was narrowed: {told}"
    assert all(alert.state != "resolved" for alert in record.alerts), f"it was resolved: {told}"
