"""A rack's hosts stall for a second, long before its ToR fails. As ever, they take up to 20 ms to answer."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
EVENTS = [
    {"at": 0, "kind": "host_jitter", "rack": "tor-1-1", "most_ms": 20},
    {"at": 1, "for": 1, "kind": "host_stall", "rack": "tor-1-1", "delay_ms": [200, 1500]},
    {"at": 8, "kind": "loss", "switch": "tor-1-1", "rate": 0.002, "direction": "down", "stage": "egress"},
]


def test_the_fault_is_alerted_in_time() -> None:
    fields = {"duration": 22, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": EVENTS}
    findings = findings_of(Simulation(Scenario.model_validate(fields)).run())
    assert not [str(problem) for problem in findings.problems]
