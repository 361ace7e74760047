"""An alert is resolved only by probes like those that were lost, over the port that lost them."""

import pytest

from hopsight_lab.record.record import Record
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


def _record_of(*events: dict, **shape: int) -> Record:
    fields = {"seed": 1, "duration": 18, "fabric": FABRIC | shape, "noise": NOISE, "events": events}
    return Simulation(Scenario.model_validate(fields)).run()


def test_a_port_that_corrupts_everything_is_named() -> None:
    last = _record_of(CASES["the link is shut"][0] | {"at": 2}).claims[-1]
    assert {last.switch, last.peer} == {"leaf-0-0", "tor-0-0"}, "its link is not named"


def test_a_corrupting_tor_does_not_read_healthy_below_a_leaf_that_corrupts_everything() -> None:
    tor, leaf, shape = CASES["probes arrive damaged"]
    record = _record_of(leaf | {"at": 1}, tor | {"at": 4}, **shape)
    overdue = [reading for reading in record.coverage if 14 < reading.seen_at < 18]
    assert all("tor-0-0" in reading.not_healthy for reading in overdue), "it reads healthy"


def test_a_mended_fault_is_cleared_though_large_copies_have_never_arrived(monkeypatch: pytest.MonkeyPatch) -> None:
    loss = {"at": 3, "for": 7, "kind": "loss", "switch": "leaf-0-0", "rate": 0.05, "min_bytes": 1000}
    events = [{"at": 0, "kind": "mirror_mtu", "switch": "*"}, loss]
    fields = {"seed": 1, "duration": 60, "fabric": FABRIC | {"pods": 1}, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    monkeypatch.setattr(simulation, "_length_s", lambda: 60)
    assert simulation.run().alerts[-1].state == "resolved", "it stays open"


@pytest.mark.parametrize(("copies_stop_at", "is_mended"), [(0, True), (8, False)])
def test_a_new_localizer_knows_whether_the_fault_was_proved_without_large_copies(
    copies_stop_at: float, is_mended: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    mended = {"for": 9, "switch": "leaf-0-0", "min_bytes": 1000}
    loss = FULL_SIZE | {"at": 3, "rate": 0.05} | (mended if is_mended else {})
    restart = {"at": 6 if is_mended else 12, "for": 1, "kind": "kill", "process": "analyzer-0"}
    events = [{"at": copies_stop_at, "kind": "mirror_mtu", "switch": "*"}, loss, restart]
    fields = {"seed": 1, "duration": 66, "fabric": FABRIC | {"pods": 1}, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    monkeypatch.setattr(simulation, "_length_s", lambda: 66)
    states = [alert.state for alert in simulation.run().alerts]
    assert "firing" in states
    assert ("resolved" in states) == is_mended
