"""Each fault is told from the sound gear that loses the same probes."""

import pytest

from hopsight_lab.checks.detection import times_to_alert
from hopsight_lab.checks.evidence import alert_evidence, no_false_alerts
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
NO_DECAP, STALL = (
    {"kind": "decap_limit", "per_second": 0},
    {"kind": "host_stall", "delay_ms": [100, 1500], "drop": 0.05},
)
SILENT_RACK = "a ToR that ends no IP-in-IP, and one that drops everything"
CASES = {
    "a shut link, while a dead ToR and a ToR that is off kill routed probes": [
        {"kind": "link_down", "switch": "spine-0-0", "peer": "border-0"},
        {"kind": "switch_off", "switch": "tor-1-1"},
        {"kind": "switch_down", "switch": "tor-0-0"},
    ],
    "a dead spine, where flows are sprayed": [
        {"at": 0, "kind": "rebalance", "switch": "*", "every_ms": 0},
        {"kind": "switch_down", "switch": "spine-1-0"},
    ],
    "a stalled rack under a dead leaf": [STALL | {"rack": "tor-0-1"}, {"kind": "switch_down", "switch": "leaf-0-0"}],
    SILENT_RACK: [
        NO_DECAP | {"switch": "tor-1-0"},
        {"kind": "loss", "switch": "tor-0-0", "direction": "down", "rate": 1},
    ],
    "a spine's loss after its early egress copies, with no IP-in-IP": [
        NO_DECAP | {"at": 0, "switch": "*"},
        {"at": 0, "kind": "early_egress_copy", "switch": "*"},
        {"kind": "loss", "switch": "spine-0-0", "direction": "up", "stage": "egress", "rate": 0.02},
    ],
    "a harsh policer, under a mirror that is policed too": [
        {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 10_000, "burst": 250},
        {"kind": "decap_limit", "switch": "leaf-1-1", "per_second": 1000, "burst": 100},
    ],
    "damage that only a border's egress copy shows": [
        {"kind": "corruption", "switch": "border-0", "direction": "down", "rate": 0.01}
    ],
}


@pytest.mark.parametrize("case", CASES)
def test_each_fault_is_paged_and_nothing_else(case: str) -> None:
    allowed_s = 10 if case == SILENT_RACK else 5  # its hosts may be stalled, and are waited for
    fields = {"seed": 1, "duration": 1 + allowed_s, "fabric": FABRIC, "cluster": {"analyzers": 1}}
    fields |= {"noise": {"loss": 2e-6, "mirror_loss": 0.01}, "probing": {"headroom": 1}}
    record = Simulation(Scenario.model_validate(fields | {"events": [{"at": 1} | it for it in CASES[case]]})).run()
    assert [*no_false_alerts(record), *alert_evidence(record)] == []
    assert [str(fault) for fault, seconds in times_to_alert(record) if seconds > allowed_s] == []
