"""A switch with one bad chip begins to police IP-in-IP."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 4, "tors_per_pod": 1, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 5}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}


def test_an_alert_goes_on_naming_the_chip_once_its_switch_polices_ip_in_ip() -> None:
    events = [
        {"at": 1, "kind": "loss", "switch": "spine-0-1", "chip": 1, "rate": 0.05},
        {"at": 6, "kind": "decap_limit", "switch": "spine-0-1", "per_second": 1000},
    ]
    fields = {"seed": 1, "duration": 20, "fabric": FABRIC | {"spine_chips": 2}, "cluster": {"analyzers": 1}}
    record = Simulation(Scenario.model_validate(fields | {"noise": NOISE, "events": events})).run()
    assert {(alert.switch, alert.chip) for alert in record.claims} == {("spine-0-1", 1)}
