"""Faults that take all or most of what they meet. They look like shut links, policers or silent hosts."""

import math

import pytest
from known_bugs import assert_none

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 4, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 100], "busy_hosts": 0.01}
TOR = "tor-1-1"
ALL = {"at": 2, "kind": "loss", "rate": 1}
OUT = ALL | {"stage": "egress"}


def run(*events: dict, until: float = math.inf, seed: int | None = None, **fabric: object) -> Record:
    fields = {"fabric": FABRIC | {"spine_chips": 2} | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    fields |= {} if seed is None else {"seed": seed}
    return Simulation(Scenario.model_validate({"duration": 12, "events": events, **fields})).run(until=until)


def assert_is_alerted(record: Record) -> None:
    findings = findings_of(record)
    assert not [str(timing) for timing in findings.timings if timing.late]
    assert_none([problem for problem in findings.problems if problem.check != "healthy_when_quiet"])


@pytest.mark.parametrize(("switch", "direction"), [("border-0", "down"), ("leaf-1-0", "up"), (TOR, "up")])
def test_a_switch_that_drops_all_that_leaves_by_one_side_is_not_taken_for_one_link(switch: str, direction: str) -> None:
    assert_is_alerted(run(OUT | {"switch": switch, "direction": direction}))


@pytest.mark.parametrize(
    "fault",
    [
        pytest.param(ALL | {"direction": "down"}, id="all that comes from above"),
        pytest.param(OUT | {"direction": "up", "eats_mirror": True}, id="all that goes up, with its copies"),
    ],
)
def test_a_tor_that_stops_loopbacks_and_replies_at_once_is_named(fault: dict) -> None:
    assert_is_alerted(run(fault | {"switch": TOR}))


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([{"at": 0, "kind": "decap_limit", "switch": TOR, "per_second": 0}], id="it ends no IP-in-IP"),
        pytest.param([{"at": 4, "kind": "link_down", "switch": TOR, "peer": "leaf-1-0"}], id="one link is shut too"),
        pytest.param([{"at": 4, "for": 3, "kind": "switch_off", "switch": TOR}], id="it is back before its hosts"),
    ],
)
def test_a_sound_tor_whose_rack_goes_off_is_not(events: list[dict]) -> None:
    assert not run(*events, {"at": 4, "kind": "host_off", "rack": TOR, "share": 1}).firing


def test_a_tor_with_no_egress_copies_shows_by_its_numbers_what_it_ate_while_no_host_answers() -> None:
    stall = {"at": 0, "kind": "host_stall", "rack": TOR, "delay_ms": [0, 0], "drop": 1}
    eats = OUT | {"switch": TOR, "rate": 0.001, "direction": "down", "eats_mirror": True}
    findings = findings_of(run(stall, eats, mirror_egress=False))
    assert not findings.false_alerts
    assert not [str(timing) for timing in findings.timings if timing.late]


def test_sound_tors_are_healthy_beside_a_dead_border_though_a_spine_has_no_mirror() -> None:
    dead = {"at": 2, "kind": "switch_down", "switch": "border-0"}
    record = run(dead, until=10, tors_per_pod=6, hosts_per_tor=20, unmirrored=["spine-1-0"])
    readings = [reading for reading in record.coverage if 6 <= reading.seen_at <= 10]
    doubted = sum(switch.startswith("tor") for reading in readings for switch in reading.partial)
    assert doubted < len(record.layout.tiers["tor"]) * len(readings) / 4


def test_a_border_that_drops_all_for_both_probers_is_not_taken_for_a_fault_on_each_link() -> None:
    fault = OUT | {"switch": "border-1", "direction": "up"}
    assert_is_alerted(
        run(fault, pods=1, tors_per_pod=14, borders=4, levels=2, parallel_links=2, spine_chips=1, mirror_egress=False)
    )


def test_a_leafs_loss_on_its_way_up_is_named_beside_a_dead_spine() -> None:
    dead = {"at": 0, "kind": "switch_down", "switch": "spine-0-0"}
    assert_is_alerted(run(dead, OUT | {"switch": "leaf-0-0", "direction": "up", "rate": 0.001}, pods=2, spine_chips=1))


def test_a_leafs_loss_beside_a_dead_spine_is_named_on_other_seeds_too() -> None:
    dead = {"at": 0, "kind": "switch_down", "switch": "spine-0-0"}
    loss = OUT | {"switch": "leaf-0-0", "direction": "up", "rate": 0.001}
    for seed in range(83400011, 83400015):
        assert_is_alerted(run(dead, loss, seed=seed, pods=2, spine_chips=1))


def test_a_leafs_loss_beside_a_dead_spine_is_named_where_it_has_several_uplinks_left() -> None:
    dead = {"at": 0, "kind": "switch_down", "switch": "spine-0-0"}
    loss = OUT | {"switch": "leaf-0-0", "direction": "up", "rate": 0.001}
    assert_is_alerted(run(dead, loss, pods=2, spine_chips=1, spines_per_plane=3))


def only_leaf_without_ip_in_ip() -> Record:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    return run(no_ip_in_ip, OUT | {"switch": "leaf-0-0", "direction": "down"}, pods=2, leaves_per_pod=1)


def test_a_pods_only_leaf_that_drops_all_going_down_is_named_without_ip_in_ip() -> None:
    findings = findings_of(record := only_leaf_without_ip_in_ip())
    due = next(reading for reading in record.coverage if reading.seen_at == 10)
    assert {("decap_limited", "border-0"), ("decap_limited", "border-1")} <= due.notices
    assert not [str(timing) for timing in findings.timings if timing.late]
    assert {problem.check for problem in findings.problems} <= {"healthy_when_quiet", "notices_in_time"}


def test_each_switch_there_gets_its_notice_too() -> None:
    assert_is_alerted(only_leaf_without_ip_in_ip())


@pytest.mark.parametrize(("pods", "seed"), [(2, 9220001), (4, 9220002)])
def test_an_uplink_that_drops_all_is_named_though_no_copy_shows_the_replies_bound_for_it(pods: int, seed: int) -> None:
    fabric = {"pods": pods, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 4, "borders": 3}
    fabric |= {"hosts_per_tor": 12, "spine_chips": 2, "erspan": 3}
    policed = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 50000, "burst": 1250}
    loss = {"at": 2, "kind": "loss", "switch": "spine-0-3", "peer": "border-0", "rate": 1, "stage": "egress"}
    fields = {"seed": seed, "duration": 6, "fabric": fabric, "cluster": {"analyzers": 1}, "events": [policed, loss]}
    record = Simulation(Scenario.model_validate(fields | {"noise": {"loss": 2e-6, "mirror_delay_ms": [5, 800]}})).run()
    assert {(alert.switch, alert.peer) for alert in record.alerts} == {("spine-0-3", "border-0")}
