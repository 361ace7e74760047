"""Two properties that need no tuning, each on runs that differ in only one thing."""

import math
import statistics

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import Findings, findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01}
FAULTS = {
    "a leaf": ({"switch": "leaf-0-0", "direction": "down"}, 0.001),
    "a ToR": ({"switch": "tor-0-1", "direction": "up"}, 0.001),
    "a link": ({"switch": "leaf-0-0", "peer": "spine-0-0", "stage": "egress"}, 0.02),
}
CHANCE_S = 1.0  # for the median of three seeds
CONDITIONS = {
    "a shut link": {"kind": "link_down", "switch": "leaf-0-1", "peer": "tor-0-0"},
    "a leaf off": {"kind": "switch_off", "switch": "leaf-0-1"},
    "hosts off": {"kind": "host_off", "rack": "tor-0-*", "share": 0.3},
    "hosts that police": {"kind": "host_policer", "rack": "tor-0-*", "per_second": 500, "burst": 50},
    "policed mirrors": {"kind": "mirror_limit", "switch": "tor-0-0", "per_second": 8000, "burst": 100},
    "policed loopbacks": {"kind": "decap_limit", "switch": "spine-0-0", "per_second": 2000, "burst": 50},
    "full queues": {"kind": "congestion", "switch": "tor-0-*", "direction": "down", "rate": 0.0005, "queue_ms": 0.04},
    "a mirror that loses copies": {"kind": "mirror_loss", "switch": "tor-0-0", "rate": 0.5},
    "a paused analyzer": {"kind": "pause", "process": "analyzer-0", "at": 3, "for": 2},
}


def run(
    fault: dict, rate: float, seed: int, seconds: int, *conditions: dict, until: float = math.inf
) -> tuple[Findings, set[str]]:
    """A run's findings, and the switches that were named for a fault."""
    events = [*({"at": 0} | condition for condition in conditions), {"at": 2, "kind": "loss", "rate": rate} | fault]
    fields = {"fabric": FABRIC, "cluster": {"analyzers": 1 + len(conditions)}, "noise": NOISE, "events": events}
    record = Simulation(Scenario.model_validate({"duration": 2 + seconds, "seed": seed} | fields)).run(until=until)
    return findings_of(record), {alert.switch for alert in record.alerts if alert.kind != "congestion"}


@pytest.mark.parametrize("name", FAULTS)
def test_a_louder_fault_is_not_alerted_later(name: str) -> None:
    (fault, least), medians = FAULTS[name], {}
    for rate in (least, 0.14, 1.0):
        runs = (run(fault, rate, seed, 5, until=2 + 5 + CHANCE_S) for seed in range(3))
        medians[rate] = statistics.median(findings.timings[0].seconds for findings, _ in runs)
    assert medians[least] < 5 and max(medians.values()) <= medians[least] + CHANCE_S, medians


@pytest.mark.parametrize("condition", CONDITIONS)
def test_a_condition_may_delay_an_alert_but_never_names_another_switch(condition: str) -> None:
    findings, named = run(*FAULTS["a leaf"], 0, 10, CONDITIONS[condition])
    assert named <= {"leaf-0-0"} and not findings.false_alerts
