"""A ToR with no egress copies that drops nearly everything, and the sound gear that looks most like it."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}
TOR = "tor-1-1"


def run(duration: float, *events: dict) -> Record:
    fields = {"seed": 1, "fabric": FABRIC | {"erspan": 1, "mirror_egress": False}, "cluster": {"analyzers": 1}}
    fields |= {"duration": duration, "events": [{"at": 1} | event for event in events]}
    return Simulation(Scenario.model_validate(fields)).run()


@pytest.mark.parametrize("rate", [0.99, 0.9995])
def test_a_nearly_dead_tor_is_paged_at_once(rate: float) -> None:
    sprayed = {"at": 0, "kind": "rebalance", "switch": "*", "every_ms": 0}
    findings = findings_of(run(4, sprayed, {"kind": "loss", "switch": TOR, "rate": rate, "stage": "egress"}))
    assert findings.timings[0].seconds < 3 and not findings.false_alerts


def test_a_policer_above_hosts_that_drop_nearly_everything_is_not() -> None:
    policer = {"kind": "decap_limit", "switch": TOR, "per_second": 100, "burst": 2}
    assert not run(5, policer, {"kind": "host_stall", "rack": TOR, "delay_ms": [0, 1], "drop": 0.99}).alerts
