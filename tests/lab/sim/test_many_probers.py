"""One of many probers fails, and the others each probe a part of its racks beside their own."""

import pytest

from hopsight_lab.checks import coverage, detection, evidence
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 4, "tors_per_pod": 5, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}
CHECKS = [evidence.no_false_alerts, detection.alerts_in_time, coverage.overdue_never_healthy]


@pytest.mark.parametrize("cell_size", [None, 14])
def test_its_racks_stay_watched_and_only_true_things_are_said_of_those_between_the_stretches(cell_size):
    events = [
        {"kind": "kill", "process": "prober-1", "at": 1, "for": 14},
        {"kind": "loss", "switch": "tor-1-2", "rate": 0.005, "direction": "down", "at": 5},
        {"kind": "host_off", "rack": "tor-2-1", "share": 0.25, "at": 2},
    ]
    probing = {"headroom": 1.5, "cell_size": cell_size}
    fields = {"duration": 18, "fabric": FABRIC, "cluster": {"probers": 5}, "probing": probing, "events": events}
    record = Simulation(Scenario.model_validate(fields)).run(until=18)
    assert not problems_in(record, CHECKS) and [alert.switch for alert in record.firing] == ["tor-1-2"]
    readings = [reading for reading in record.coverage if 12 <= reading.seen_at <= 15]
    assert readings and not any(reading.unobserved | reading.partial - {"tor-2-1"} for reading in readings)
    assert {switch for kind, switch in readings[-1].notices if kind == "hosts_off"} == {"tor-2-1"}
