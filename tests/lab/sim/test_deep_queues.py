"""A switch with deep buffers holds packets for tens of milliseconds, and loses next to none."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
QUEUE = {"kind": "congestion", "switch": "tor-0-0", "direction": "up", "burst_ms": 60, "queue_ms": 50}


def test_probes_that_were_only_delayed_raise_no_alert() -> None:
    events = [QUEUE | {"at": 0, "rate": 2e-8, "drop": 1e-6}]  # full 2% of the time
    fields = {"seed": 1, "duration": 10, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    assert not findings_of(Simulation(Scenario.model_validate(fields | {"events": events})).run()).false_alerts
