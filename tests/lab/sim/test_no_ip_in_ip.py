"""A ToR that ends no IP-in-IP loses every loopback. That is no part of any fault that it also has."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 4, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 10}
GEAR = [
    {"at": 0, "kind": "decap_limit", "switch": "tor-0-1", "per_second": 0},
    {"at": 0, "kind": "rebalance", "switch": "*", "every_ms": 0},
]


@pytest.mark.parametrize("rate", [0.83, 0.6])
def test_heavy_loss_on_its_way_up_is_paged_for_the_replies_that_it_drops(rate: float) -> None:
    loss = {"at": 4, "kind": "loss", "switch": "tor-0-1", "rate": rate, "direction": "up", "stage": "egress"}
    fields = {"duration": 8, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": [*GEAR, loss | {"within": 3}]}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert not findings_of(record).problems
    assert {probe.leg for alert in record.claims for probe in alert.evidence} == {"reply"}


def test_a_tor_without_it_that_drops_all_on_one_uplink_is_alerted() -> None:
    loss = {"at": 5, "kind": "loss", "switch": "tor-0-1", "peer": "leaf-0-0", "rate": 1, "stage": "egress"}
    fabric = FABRIC | {"leaves_per_pod": 2, "spines_per_plane": 2}
    fields = {"duration": 15, "fabric": fabric, "cluster": {"analyzers": 1}, "events": [GEAR[0], loss]}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert record.firing
    assert not findings_of(record).problems


def test_a_dead_spine_is_alerted_where_no_switch_has_it() -> None:
    events = [GEAR[0] | {"switch": "*"}, {"at": 3, "kind": "switch_down", "switch": "spine-0-0"}]
    fabric = FABRIC | {"leaves_per_pod": 2, "spines_per_plane": 2}
    fields = {"duration": 13, "fabric": fabric, "cluster": {"analyzers": 1}, "events": events}
    assert [alert.switch for alert in Simulation(Scenario.model_validate(fields)).run().firing] == ["spine-0-0"]


def test_a_tor_that_drops_all_on_its_uplink_to_a_leaf_without_it_is_alerted() -> None:
    loss = {"at": 5, "kind": "loss", "switch": "tor-0-1", "peer": "leaf-0-0", "rate": 1, "stage": "egress"}
    fabric, gear = FABRIC | {"leaves_per_pod": 2, "spines_per_plane": 2}, GEAR[0] | {"switch": "leaf-0-0"}
    fields = {"duration": 16, "fabric": fabric, "cluster": {"analyzers": 1}, "events": [gear, loss]}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert record.firing
    assert not findings_of(record).problems


@pytest.mark.parametrize(
    ("kind", "twin"),
    [
        ("switch_off", {"at": 3.5, "kind": "switch_down"}),
        ("switch_off", {"at": 1, "kind": "loss", "rate": 0.5, "eats_mirror": True}),
        ("mirror_off", {"at": 3, "kind": "loss", "rate": 1, "eats_mirror": True, "peer": "border-0"}),
    ],
    ids=["off as its twin dies", "off beside a lossy twin", "its mirror stops as its twin's link dies"],
)
def test_one_that_only_falls_silent_there_is_not(kind: str, twin: dict) -> None:
    events = [GEAR[0] | {"switch": "*"}, {"at": 3, "kind": kind, "switch": "spine-0-0"}, twin | {"switch": "spine-0-1"}]
    fabric = FABRIC | {"leaves_per_pod": 2, "spines_per_plane": 2}
    fields = {"duration": 8, "fabric": fabric, "cluster": {"analyzers": 1}, "events": events}
    assert {alert.switch for alert in Simulation(Scenario.model_validate(fields)).run().firing} <= {"spine-0-1"}


def test_a_dead_link_to_a_spine_is_alerted_there_too() -> None:
    link = {"at": 3, "kind": "loss", "rate": 1, "stage": "egress", "switch": "leaf-0-0", "peer": "spine-0-0"}
    fabric = FABRIC | {"leaves_per_pod": 2, "spines_per_plane": 2}
    fields = {
        "duration": 13,
        "fabric": fabric,
        "cluster": {"analyzers": 1},
        "events": [GEAR[0] | {"switch": "*"}, link],
    }
    assert Simulation(Scenario.model_validate(fields)).run().firing


@pytest.mark.parametrize("ways", [1, 2])
def test_a_link_from_a_top_switch_is_alerted_whether_it_is_dead_one_way_or_both(ways: int) -> None:
    ends, loss = ["border-0", "spine-0-0"], {"at": 3, "kind": "loss", "rate": 1, "stage": "egress"}
    events = [GEAR[0] | {"switch": "*"}, *(loss | {"switch": ends[way], "peer": ends[1 - way]} for way in range(ways))]
    fabric = FABRIC | {"leaves_per_pod": 2, "spines_per_plane": 2}
    fields = {"duration": 10, "fabric": fabric, "cluster": {"analyzers": 1}, "events": events}
    record = Simulation(Scenario.model_validate(fields)).run()
    alert = [claim for claim in record.claims if claim.seen_at < 10][-1]
    assert len(record.firing) == 1 and {alert.switch, alert.peer} == {*ends}
