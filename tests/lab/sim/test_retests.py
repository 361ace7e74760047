"""An alert is resolved only by probes like those that were lost, over the port that lost them."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
FULL_SIZE = {"kind": "loss", "switch": "tor-0-0", "min_bytes": 1470}
DAMAGE = {"kind": "corruption", "keeps_checksum": True}
CASES = {
    "large copies stop": (FULL_SIZE | {"rate": 0.05}, {"kind": "mirror_mtu", "switch": "*"}, {}),
    "the servers are off": (
        FULL_SIZE | {"rate": 0.1, "peer": "leaf-0-0", "eats_mirror": True},
        {"kind": "host_off", "rack": "tor-0-0"},
        {},
    ),
    "the rack is excluded": (
        {"kind": "loss", "switch": "leaf-0-0", "rate": 0.05, "direction": "across", "peer": "tor-0-0"},
        {"kind": "rack_excluded", "switch": "tor-0-0"},
        {},
    ),
    "the link is shut": (
        {"kind": "corruption", "switch": "leaf-0-0", "rate": 1, "stage": "egress", "peer": "tor-0-0"},
        {"kind": "link_down", "switch": "leaf-0-0", "peer": "tor-0-0"},
        {},
    ),
    "probes arrive damaged": (
        DAMAGE | {"switch": "tor-0-0", "rate": 0.05},
        DAMAGE | {"switch": "leaf-0-0", "rate": 1},
        {"leaves_per_pod": 1},
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_fault_that_can_no_longer_be_met_keeps_its_alert(case: str, monkeypatch: pytest.MonkeyPatch) -> None:
    fault, change, shape = CASES[case]
    events = [fault | {"at": 2}, change | {"at": 8}]
    fields = {"seed": 1, "duration": 64, "fabric": FABRIC | shape, "noise": NOISE, "events": events}
    simulation = Simulation(Scenario.model_validate(fields))
    monkeypatch.setattr(simulation, "_length_s", lambda: 64)
    states = [alert.state for alert in simulation.run().alerts if fault["switch"] in (alert.switch, alert.peer)]
    assert "firing" in states
    assert "resolved" not in states, "an all-clear while the fault lasts"
