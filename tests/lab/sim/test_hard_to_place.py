"""Faults whose place no single copy shows, and sound gear that leaves the same copies."""

import pytest

from hopsight_lab.checks.coverage import overdue_never_healthy
from hopsight_lab.checks.detection import times_to_alert
from hopsight_lab.checks.evidence import alert_evidence, no_false_alerts, no_needless_pages
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
NO_DECAP = {"at": 0, "kind": "decap_limit", "per_second": 0}
EATEN = {"direction": "down", "eats_mirror": True}
CASES = {
    "a black hole for replies, whose uplink no copy shows": [
        {"kind": "blackhole", "switch": "tor-0-1", "direction": "up", "rate": 0.01}
    ],
    "a spine that drops everything on the way down": [
        {"kind": "loss", "switch": "spine-0-1", "direction": "down", "rate": 1}
    ],
    "a leaf's black hole that eats its copies, with no IP-in-IP": [
        NO_DECAP | {"switch": "*"},
        EATEN | {"at": 3, "kind": "blackhole", "switch": "leaf-0-1", "rate": 0.02},
    ],
    "the same spine with no IP-in-IP, and no copy of a large probe": [
        NO_DECAP | {"switch": "*"},
        {"at": 0, "kind": "mirror_mtu", "switch": "*"},
        EATEN | {"at": 3, "kind": "loss", "switch": "spine-0-1", "rate": 0.02},
    ],
}


def run(events: list[dict], duration: float, **fields: object) -> Record:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}} | fields
    fields |= {"noise": {"loss": 2e-6, "mirror_loss": 0.01}}
    record = Simulation(Scenario.model_validate(fields | {"events": [{"at": 1} | it for it in events]})).run()
    checks = no_false_alerts, no_needless_pages, alert_evidence, overdue_never_healthy
    assert [problem for check in checks for problem in check(record)] == []
    return record


@pytest.mark.parametrize("case", CASES)
def test_a_fault_that_is_hard_to_place_is_paged(case: str) -> None:
    [(_, seconds)] = times_to_alert(run(CASES[case], CASES[case][-1].get("at", 1) + 6))
    assert seconds < 6


def test_a_fault_is_paged_at_a_tor_whose_queues_always_drop_a_little() -> None:
    queues = {"at": 0, "kind": "congestion", "switch": "tor-0-1", "direction": "down", "rate": 0.0004}
    fault = {"at": 14, "kind": "loss", "switch": "tor-0-1", "direction": "down", "rate": 0.001}
    fabric = FABRIC | {"pods": 1, "tors_per_pod": 4, "spines_per_plane": 1, "hosts_per_tor": 16}
    [alert] = run([queues, fault], 18, fabric=fabric).firing
    assert (alert.switch, alert.severity) == ("tor-0-1", "critical") and alert.seen_at > 14


def test_a_tor_is_not_blamed_for_replies_lost_on_an_uplink_that_no_loopback_can_test() -> None:
    hole = EATEN | {"at": 2, "kind": "blackhole", "switch": "leaf-0-0", "peer": "tor-0-1", "direction": "up"}
    record = run([NO_DECAP | {"switch": "leaf-0-0"}, hole | {"rate": 0.2}], 7)
    assert all("leaf-0-0" in (alert.switch, alert.peer) for alert in record.firing)


def test_a_top_switch_that_is_off_is_not_paged_for_silent_hosts_while_all_copies_are_late() -> None:
    events = [
        {"at": 2.4, "kind": "switch_off", "switch": "border-1"},
        {"at": 0, "kind": "host_off", "rack": "tor-*", "share": 0.3},
        {"at": 3.5, "kind": "mirror_delay", "switch": "*", "delay_ms": [3000, 9000]},
    ]
    assert not run(events, 7, fabric=FABRIC | {"erspan": 1, "mirror_egress": False}).alerts


def test_a_tor_whose_mirror_and_hosts_stop_at_the_same_moments_is_not_paged() -> None:
    stall = {"kind": "host_stall", "rack": "tor-0-0", "delay_ms": [0, 1]}
    troubles = stall | {"drop": 1}, {"kind": "mirror_off", "switch": "tor-0-0"}
    events = [{"at": 1 + 0.31 * number, "for": 0.03} | trouble for number in range(22) for trouble in troubles]
    assert not run(events, 8, fabric=FABRIC | {"mirror_egress": False}).alerts


def test_a_black_hole_for_replies_is_paged_at_a_tor_that_ends_no_ip_in_ip() -> None:
    hole = {"kind": "blackhole", "switch": "tor-0-1", "direction": "up", "rate": 0.05, "within": 5}
    [(_, seconds)] = times_to_alert(run([NO_DECAP | {"switch": "tor-0-1"}, hole], 6))
    assert seconds < 5


def test_a_tor_that_ends_no_ip_in_ip_is_not_paged_for_a_black_hole_at_the_far_end_of_an_uplink() -> None:
    hole = {"kind": "blackhole", "switch": "leaf-0-1", "peer": "tor-0-1", "direction": "up", "eats_mirror": True}
    record = run([NO_DECAP | {"switch": "tor-0-1"}, hole | {"rate": 0.1}], 5)
    assert all("leaf-0-1" in (alert.switch, alert.peer) for alert in record.claims)
