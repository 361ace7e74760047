"""Faults of a ToR that sound gear could match only by two causes at once, and what comes closest to those."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
TOR, LEAF = "tor-0-1", "leaf-0-0"
RACK_OFF = {"at": 2, "kind": "host_off", "rack": TOR, "share": 1}
MIRROR = {"at": 2, "switch": TOR}
LOSS = {"at": 3, "kind": "loss", "switch": TOR, "rate": 0.01}


def run(duration: float, *events: dict, **fabric: object) -> Record:
    fields = {"seed": 1, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"duration": duration, "events": events})).run()


@pytest.mark.parametrize(
    "mirror",
    [
        pytest.param({"kind": "mirror_loss", "rate": 0.99}, id="loses nearly all"),
        pytest.param({"kind": "mirror_limit", "per_second": 5}, id="is policed"),
        pytest.param({"kind": "mirror_delay", "delay_ms": [1500, 3000]}, id="lags"),
    ],
)
def test_a_rack_that_goes_off_pages_nobody_though_its_tors_mirror(mirror: dict) -> None:
    assert not run(10, RACK_OFF, MIRROR | mirror).firing


def test_a_rack_that_keeps_going_off_below_a_tor_that_ends_little_ip_in_ip_pages_nobody() -> None:
    policer = {"at": 0, "kind": "decap_limit", "switch": TOR, "per_second": 1}
    assert not run(12, policer, *(RACK_OFF | {"at": at, "for": 1} for at in range(2, 12, 2))).firing


def test_a_tor_that_eats_all_for_its_hosts_is_not_called_down_while_loopbacks_pass_it() -> None:
    record = run(12, LOSS | {"rate": 1, "direction": "down", "stage": "egress", "eats_mirror": True})
    assert {(alert.switch, alert.kind) for alert in record.claims} == {(TOR, "loss")}


def test_a_leaf_that_eats_all_on_the_way_up_is_not_called_down_where_no_switch_ends_ip_in_ip() -> None:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    record = run(8, no_ip_in_ip, LOSS | {"switch": LEAF, "rate": 1, "direction": "up", "eats_mirror": True})
    assert {alert.switch for alert in record.claims} == {LEAF}
    assert "down" not in {alert.kind for alert in record.claims}


SHUT = {"at": 0, "kind": "link_down", "switch": TOR, "peer": "leaf-0-1"}


@pytest.mark.parametrize("direction", ["any", "down"])
def test_a_tor_without_egress_copies_is_named_for_its_loss_while_one_of_two_uplinks_is_shut(direction: str) -> None:
    record = run(8, SHUT, LOSS | {"direction": direction, "within": 4}, mirror_egress=False)
    assert {(alert.switch, alert.peer) for alert in record.claims} == {(TOR, None)}
    assert not any(timing.late for timing in findings_of(record).timings)


def test_a_tor_is_not_named_for_its_leafs_loss_and_as_much_at_its_hosts() -> None:
    hosts = {"at": 3, "kind": "host_stall", "rack": TOR, "delay_ms": [0, 0], "drop": 0.01}
    eats = LOSS | {"switch": LEAF, "direction": "up", "eats_mirror": True}
    assert {alert.switch for alert in run(8, SHUT, hosts, eats, mirror_egress=False).claims} == {LEAF}
