"""A ToR goes on losing probes for its hosts after they have stopped answering."""

from dataclasses import replace

import pytest

from hopsight.topology.fabric import Fabric
from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 4}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
LOSS = {"at": 0, "kind": "loss", "rate": 0.02, "direction": "down", "stage": "egress"}
DOWN, STALL = {"at": 4, "kind": "host_down"}, {"at": 4, "kind": "host_stall", "delay_ms": [200, 6000]}


def resolved_switches(erspan: int) -> list[str]:
    """The switches whose alerts resolve. Of six faults, only that of tor-1-2 ends."""
    events = [
        LOSS | {"switch": "tor-0-0"},
        DOWN | {"rack": "tor-0-0"},
        LOSS | {"switch": "tor-0-1"},
        STALL | {"rack": "tor-0-1"},
        LOSS | {"switch": "tor-0-2", "eats_mirror": True},
        DOWN | {"rack": "tor-0-2"},
        LOSS | {"switch": "tor-1-0", "peer": "host-1-0-0"},
        DOWN | {"host": "host-1-0-0"},
        LOSS | {"switch": "tor-1-1", "peer": "host-1-1-0"},
        STALL | {"host": "host-1-1-0"},
        LOSS | {"switch": "tor-1-2", "for": 3},
    ]
    fabric = FABRIC | {"erspan": erspan}
    fields = {"duration": 42, "fabric": fabric, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert len({alert.switch for alert in record.claims}) == 6
    return [alert.switch for alert in record.alerts if alert.state == "resolved"]


@pytest.mark.parametrize("erspan", [1, 3])
def test_a_tors_alert_stays_open_while_its_hosts_stall(erspan: int) -> None:
    assert resolved_switches(erspan) == ["tor-1-2"]


def test_a_tors_alert_stays_open_though_the_topology_wrongly_says_that_copies_are_numbered(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def with_erspan_1(scenario: Scenario, fabric: Fabric, origin: float) -> Network:
        return Network(scenario, replace(fabric, erspan=fabric.erspan.clip(max=1)), origin=origin)

    monkeypatch.setattr("hopsight_lab.sim.simulation.Network", with_erspan_1)
    assert resolved_switches(erspan=3) == ["tor-1-2"]
