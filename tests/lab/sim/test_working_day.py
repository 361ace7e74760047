"""Faults that were never alerted on a simulated working day, each beside the one ordinary thing that hid it."""

from pathlib import Path

import pytest

from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [20, 1500]}
QUIET = {"kind": "loss", "rate": 0.001}
EATS = QUIET | {"eats_mirror": True}
TO_HOSTS = EATS | {"switch": "tor-0-1", "direction": "down", "stage": "egress", "min_bytes": 1000}
DECAP = {"at": 0, "kind": "decap_limit"}
SPRAYED = [{"at": 0, "kind": "rebalance", "switch": tier} for tier in ("tor-0-*", "leaf-0-*")]
CASES = {
    "a ToR of the pod ends no IP-in-IP": (
        [DECAP | {"switch": "tor-0-2", "per_second": 0}],
        EATS | {"at": 6, "switch": "leaf-0-1", "direction": "across"},
    ),
    "its pod sprays packets": (
        SPRAYED,
        TO_HOSTS | {"at": 2},
    ),
    "late copies put some of its outages on the way down": (
        [],
        EATS | {"at": 1, "switch": "spine-1-0", "direction": "across", "rate": 0.015, "burst_ms": 2},
    ),
    "a spine above it is switched off": (
        [{"at": 0, "kind": "switch_off", "switch": "spine-0-1"}],
        {"at": 5, "kind": "blackhole", "switch": "tor-0-1", "direction": "up", "rate": 0.04},
    ),
}


def assert_in_time(scenario: Scenario) -> None:
    findings = findings_of(Simulation(scenario).run())
    [timing] = findings.timings
    assert not findings.false_alerts
    assert timing.required
    assert not timing.late


@pytest.mark.parametrize("case", CASES)
def test_the_fault_is_alerted_in_time(case: str) -> None:
    routine, fault = CASES[case]
    fields = {"seed": 1, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": [*routine, fault]}
    assert_in_time(Scenario.model_validate(fields | {"duration": fault["at"] + 10.5}))


def test_what_a_policer_took_before_its_limit_was_known_hides_no_fault() -> None:
    assert_in_time(load_scenario(Path(__file__).parent / "scenarios" / "policer-first-met.yaml"))


UP = QUIET | {"at": 2, "switch": "tor-0-1", "direction": "up"}
HARDER = {
    "a ToR drops all that leaves it, every other second": [
        UP | {"direction": "any", "stage": "egress", "rate": 1, "every": 2, "active": 1}
    ],
    "a ToR without IP-in-IP loses sprayed replies": [
        *SPRAYED,
        DECAP | {"switch": "tor-0-1", "per_second": 0},
        UP | {"stage": "egress"},
    ],
}


@pytest.mark.parametrize("case", HARDER)
def test_a_fault_that_no_loopback_can_show_is_alerted_in_time(case: str) -> None:
    fields = {"duration": 12.5, "fabric": FABRIC | {"erspan": 1}, "cluster": {"analyzers": 1}, "noise": NOISE}
    for seed in range(1, 4):  # now and then it is found by luck
        assert_in_time(Scenario.model_validate(fields | {"seed": seed, "events": HARDER[case]}))
