"""Troubles that look like another kind get no notice of that kind."""

from pathlib import Path

import pytest
from known_bugs import assert_none

from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.checks.notices import notices_true
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
BUSY = NOISE | {"busy_hosts": 0.01}
TOR, NO_IP_IN_IP = "tor-0-1", {"at": 0, "kind": "decap_limit", "per_second": 0}
RESTART = {"for": 1, "kind": "kill", "process": "analyzer-0"}


def simulation(seconds: float, *events: dict, **fields: object) -> Simulation:
    usual = {"duration": seconds, "fabric": FABRIC, "noise": NOISE, "cluster": {"analyzers": 1}, "events": events}
    return Simulation(Scenario.model_validate(usual | fields))


def assert_true(run: Simulation) -> None:
    assert_none(problems_in(run.run(), [notices_true]))


def start_of(campaign: str, seed: int, seconds: float) -> Simulation:
    scenario = draw_scenario(campaign, seed)
    scenario.duration, scenario.events = seconds, [event for event in scenario.events if event.at < seconds]
    return Simulation(scenario)


def test_a_tor_that_drops_everything_is_not_said_to_end_no_ip_in_ip_while_late_replies_still_count() -> None:
    stall = {"at": 0, "kind": "host_stall", "rack": TOR, "share": 0.3, "delay_ms": [100, 1500]}
    assert_true(simulation(10, stall, {"at": 3, "kind": "loss", "switch": TOR, "rate": 1, "direction": "down"}))


def test_a_leaf_whose_last_spine_dies_is_not_said_to_end_no_ip_in_ip() -> None:
    events = [
        {"at": 1, "kind": "link_down", "switch": "leaf-0-0", "peer": "spine-0-0"},
        {"at": 6.8, "kind": "mirror_off", "switch": "leaf-0-0"},
        {"at": 7, "kind": "switch_down", "switch": "spine-0-1"},
    ]
    assert_true(simulation(14, *events, seed=100000001, cluster={}))


def test_a_dead_spine_is_not_called_off_below_borders_that_end_no_ip_in_ip() -> None:
    spine, fabric = {"switch": "spine-0-1"}, FABRIC | {"tors_per_pod": 2}
    events = [{"at": 2, "for": 12, "kind": "maintenance"} | spine, {"at": 5, "kind": "switch_down"} | spine]
    events = [NO_IP_IN_IP | {"switch": "*"}, *events, RESTART | {"at": 11}]
    assert_true(simulation(24, *events, seed=100005130, fabric=fabric, noise=BUSY))


def test_a_spine_that_is_back_with_no_mirror_and_no_ip_in_ip_is_not_called_off() -> None:
    events = [{"at": 0, "for": 8, "kind": "switch_off"}, {"at": 7, "kind": "mirror_off"}, NO_IP_IN_IP | {"at": 7}]
    readings = simulation(18, *(event | {"switch": "spine-0-0"} for event in events)).run().coverage
    told_at = [reading.seen_at for reading in readings if ("unreachable", "spine-0-0") in reading.notices]
    assert 8 in told_at and max(told_at) <= 8 + 8


def test_what_stalled_hosts_drop_is_not_unobserved_loss_where_no_loopback_gets() -> None:
    stall = {"at": 1, "kind": "host_stall", "rack": TOR, "delay_ms": [500, 12000], "drop": 0.5}
    events = [
        RESTART | {"at": 4},
        NO_IP_IN_IP | {"switch": TOR},
        stall,
        {"at": 4.5, "kind": "mirror_off", "switch": TOR},
    ]
    assert_true(
        simulation(15, *events, seed=100000001, fabric=FABRIC | {"leaves_per_pod": 4, "hosts_per_tor": 10}, noise=BUSY)
    )


def test_one_tors_heavy_loss_is_no_outage_of_its_pod() -> None:
    (run := start_of("bundles", 63200001, 8)).run()
    assert "ambiguous_loss" not in dict(run.noticed)


def test_replies_that_a_bonded_tor_drops_are_no_loss_at_its_partners_hosts() -> None:
    assert_true(start_of("bonds", 62000013, 8))


def test_switches_that_send_copies_are_not_called_dead_where_no_loopback_gets() -> None:
    assert_true(start_of("real-gear", 63300002, 7))


def test_a_pod_is_not_said_to_lack_large_packets_of_one_class_for_a_time_in_which_none_could_be_seen_to_pass() -> None:
    off = {"at": 12, "kind": "switch_off", "switch": "leaf-1-1"}
    fields = {"noise": NOISE | {"busy_hosts": 0.03, "mirror_loss": 0}, "classes": ["default", "storage"]}
    stall = {"at": 0, "kind": "host_stall", "rack": "tor-1-*", "share": 0.3, "delay_ms": [500, 5000]}
    assert_true(simulation(15, stall, off, fabric=FABRIC | {"hosts_per_tor": 40}, **fields))


def test_while_every_prober_loses_a_little_the_probers_get_the_notice_and_no_border() -> None:
    lossy = [
        {"at": 0, "kind": "prober_loss", "prober": f"prober-{n}", "direction": "down", "rate": 0.002} for n in (0, 1)
    ]
    (run := simulation(11, *lossy)).run(until=11)
    assert run.noticed == {("prober_loss", "prober-0"), ("prober_loss", "prober-1")}


def on_sample(name: str, probers: int, *events: dict) -> Simulation:
    fabric = {"file": Path(__file__).parents[3] / "drills" / "topologies" / f"{name}.yaml"}
    return simulation(12, *events, fabric=fabric, cluster={"analyzers": 1, "probers": probers})


@pytest.mark.parametrize(
    "fault", [{"kind": "switch_down"}, {"kind": "loss", "rate": 1, "stage": "egress"}], ids=["dead", "drops everything"]
)
def test_an_empty_racks_faulty_tor_gets_no_notice_of_sound_gear(fault: dict) -> None:
    assert_true(on_sample("empty-rack", 1, {"at": 1, "switch": "leaf5", "expect": "not_healthy"} | fault))


def test_a_leaf_whose_only_uplink_is_shut_is_not_called_out_of_service() -> None:
    shut = {"at": 1, "kind": "link_down", "switch": "leaf-0-0", "peer": "spine-0-0"}
    assert_true(simulation(12, shut, fabric=FABRIC | {"spines_per_plane": 1}))
