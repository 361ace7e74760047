"""Loss of 1% or more that is still paged late, or not at all. tests/known_failures/ lists each."""

import pytest

from tests.lab.sim.test_heavy_loss import LATE_COPIES, NO_EGRESS, NO_IP_IN_IP, SPRAYING, loss, pages

TOR, ONE_ANALYZER = "tor-0-1", {"analyzers": 1}
WIDER = {"pods": 2, "tors_per_pod": 3, "spines_per_plane": 2, "hosts_per_tor": 10}


def test_large_black_holes_for_replies_at_all_tors_of_a_pod_are_paged() -> None:
    holes = [loss(tor, 0.3, kind="blackhole", direction="up") for tor in ("tor-0-0", TOR)]
    assert pages(WIDER | {"tors_per_pod": 2}, *holes, cluster=ONE_ANALYZER) == ["tor-0-0", TOR]


def test_five_percent_at_a_leaf_is_paged_in_time_with_three_probes_a_second_for_each_nic() -> None:
    fabric = {"pods": 4, "tors_per_pod": 6, "leaves_per_pod": 4, "spines_per_plane": 3, "borders": 3}
    fabric |= {"hosts_per_tor": [16, 40], "spine_chips": 4}
    noise = LATE_COPIES | {"mirror_duplicate": 0.001, "clock_skew_ms": 200}
    stall = {"at": 4, "for": 16, "kind": "host_stall", "rack": "tor-3-[01]", "delay_ms": [200, 6000], "drop": 0.2}
    fault = loss("leaf-1-2", 0.05, at=8, direction="down") | {"for": 12}
    assert pages(fabric, stall, fault, noise=noise, probe_budget=3, duration=20, seed=12) == ["leaf-1-2"]


def test_a_dead_spine_is_paged_with_spraying_and_neither_ip_in_ip_nor_large_copies() -> None:
    small = {"at": 0, "kind": "mirror_mtu", "switch": "*"}
    dead = {"at": 6, "kind": "switch_down", "switch": "spine-1-1"}
    assert pages({"spines_per_plane": 2}, NO_IP_IN_IP, SPRAYING, small, dead, duration=17) == ["spine-1-1"]


def test_outages_on_the_way_to_hosts_that_drop_half_are_paged() -> None:
    stall = {"at": 0, "kind": "host_stall", "rack": TOR, "delay_ms": [0, 50], "drop": 0.5}
    fault = loss(TOR, 0.025, direction="down", stage="egress", burst_ms=5, eats_mirror=True)
    assert pages(NO_EGRESS | {"erspan": 1}, stall, fault) == [TOR]


def test_loss_on_the_way_to_silent_hosts_is_paged_where_copies_are_interleaved() -> None:
    gear = {"at": 0, "kind": "host_firewall", "rack": "tor-*"}, {"at": 0, "kind": "interleaved_copies", "switch": "*"}
    assert pages({}, *gear, loss(TOR, 0.19, direction="down", stage="egress", eats_mirror=True)) == [TOR]


def test_long_outages_are_paged_at_a_tor_without_ip_in_ip_that_copies_before_it_drops() -> None:
    gear = NO_IP_IN_IP | {"switch": "tor-*"}, {"at": 0, "kind": "early_egress_copy", "switch": "tor-*"}
    assert pages({"erspan": 2}, *gear, loss(TOR, 0.17, at=5, stage="egress", burst_ms=20), duration=16) == [TOR]


def test_all_leaves_of_a_pod_that_lose_alike_on_their_way_down_are_paged() -> None:
    leaves = ["leaf-0-0", "leaf-0-1"]
    faults = [loss(leaf, 0.05, direction="down", stage="egress") for leaf in leaves]
    assert pages(WIDER | {"tors_per_pod": 2}, *faults, cluster=ONE_ANALYZER, noise=LATE_COPIES) == leaves


@pytest.mark.parametrize(
    "twin",
    [loss("spine-0-1", 0.5, at=1, eats_mirror=True), {"at": 5, "kind": "switch_down", "switch": "spine-0-1"}],
    ids=["loses half", "dies with it"],
)
def test_a_dead_spine_is_paged_without_ip_in_ip_though_its_twin_is_faulty_too(twin: dict) -> None:
    fabric = WIDER | {"tors_per_pod": 2, "spines_per_plane": 3}
    dead = {"at": 5, "kind": "switch_down", "switch": "spine-0-0"}
    assert pages(fabric, NO_IP_IN_IP, twin, dead, cluster=ONE_ANALYZER, noise=LATE_COPIES, duration=16)


def test_outages_on_the_way_up_are_paged_at_a_tor_that_polices_ip_in_ip() -> None:
    policer, fault = NO_IP_IN_IP | {"switch": TOR, "per_second": 6000}, loss(TOR, 0.03, direction="up", burst_ms=2)
    for seed in range(65400000, 65400004):
        assert pages(WIDER, policer, fault, cluster=ONE_ANALYZER, noise=LATE_COPIES, seed=seed) == [TOR]


def test_outages_on_the_way_up_at_such_a_tor_are_paged_in_time_on_other_seeds_too() -> None:
    policer, fault = NO_IP_IN_IP | {"switch": TOR, "per_second": 6000}, loss(TOR, 0.03, direction="up", burst_ms=2)
    for seed in range(83400021, 83400027):
        assert pages(WIDER, policer, fault, cluster=ONE_ANALYZER, noise=LATE_COPIES, seed=seed) == [TOR]


def test_a_servers_port_that_drops_all_large_packets_is_paged_at_a_headroom_of_1() -> None:
    fault = loss(TOR, 1, peer="host-0-1-0", stage="egress", min_bytes=1000)
    assert pages(WIDER, fault, cluster=ONE_ANALYZER, probing={"headroom": 1}), "it is not paged"


def test_one_percent_on_the_uplink_of_a_congested_tor_is_paged() -> None:
    congestion = {"at": 2, "kind": "congestion", "switch": TOR, "rate": 0.02}
    assert TOR in pages({}, congestion, loss(TOR, 0.01, at=12, peer="leaf-0-0"), duration=24)
