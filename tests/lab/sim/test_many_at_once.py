"""Half of a small fleet's racks begin to lose at one moment."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 10, "tors_per_pod": 12, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 4}


def test_sixty_loud_faults_are_each_paged_in_time() -> None:
    loss = {"at": 1, "kind": "loss", "rate": 0.05, "direction": "down"}
    events = [loss | {"switch": f"tor-{pod}-{tor}"} for pod in range(10) for tor in range(6)]
    fields = {"seed": 7, "duration": 12, "fabric": FABRIC, "cluster": {"analyzers": 1, "probers": 1}, "events": events}
    findings = findings_of(Simulation(Scenario.model_validate(fields)).run(until=12))
    assert not findings.false_alerts
    assert [timing.late for timing in findings.timings] == [False] * 60
