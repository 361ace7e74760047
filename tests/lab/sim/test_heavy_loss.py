"""Loss of 1% or more is paged in time, even where sound gear could have lost each single probe."""

from contextlib import nullcontext

import pytest

from hopsight_lab.checks import detection, evidence, hosts, precision
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.large_fleet import every_fleet_is_large

FABRIC = {"pods": 1, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}
NO_EGRESS = {"mirror_egress": False}
TWO_PODS = NO_EGRESS | {"pods": 2, "tors_per_pod": 2}
POLICERS = {"at": 0, "kind": "decap_limit", "switch": "tor-*", "per_second": 3000, "burst": 300}
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
SPRAYING = {"at": 0, "kind": "rebalance", "switch": "*"}
LATE_COPIES = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
OF_PAGES = (
    evidence.no_false_alerts,
    evidence.alert_evidence,
    hosts.no_host_alerts,
    precision.every_alert_precise,
    detection.alerts_in_time,
)


def loss(switch: str, rate: float, at: float = 2, **how: object) -> dict:
    return {"at": at, "kind": "loss", "switch": switch, "rate": rate} | how


def pages(fabric: dict, *events: dict, missing: float = 0.03, as_large: bool = False, **others: object) -> list[str]:
    """The switches that were paged. Asserts that each page is true, and that none is late."""
    fields = {"seed": 1, "duration": 13, "fabric": FABRIC | fabric, "noise": {"loss": 2e-6, "mirror_loss": missing}}
    with every_fleet_is_large() if as_large else nullcontext():
        record = Simulation(Scenario.model_validate(fields | {"events": events} | others)).run()
    problems = [*map(str, problems_in(record, OF_PAGES))]
    assert not problems, "\n".join(problems)
    return sorted({alert.switch for alert in record.claims})


@pytest.mark.parametrize(("rate", "burst_ms"), [(0.27, 0.2), (0.02, 2), (0.17, 20)])
def test_outages_at_a_tor_are_not_taken_for_its_policer_and_its_hosts(rate: float, burst_ms: float) -> None:
    assert pages(NO_EGRESS, POLICERS, loss("tor-0-1", rate, direction="down", burst_ms=burst_ms)) == ["tor-0-1"]


def test_a_policer_above_hosts_that_drop_and_limit_their_replies_is_not_taken_for_outages() -> None:
    limited = {"at": 0, "kind": "host_policer", "rack": "tor-*", "per_second": 300, "burst": 60}
    stalled = {"at": 2, "kind": "host_stall", "rack": "tor-0-[01]", "delay_ms": [0, 50], "drop": 0.5}
    assert pages(NO_EGRESS, POLICERS | {"at": 2, "per_second": 1000, "burst": 100}, limited, stalled) == []


def test_outages_that_eat_loopbacks_across_a_spine_are_paged_though_some_seem_lost_on_their_way_down() -> None:
    fault = loss("spine-0-0", 0.1, direction="across", stage="egress", burst_ms=20, eats_mirror=True)
    assert pages(TWO_PODS, fault, missing=0.1) == ["spine-0-0"]


def test_outages_are_told_from_a_deep_queue_though_quiet_faults_lie_further_on() -> None:
    quiet = [loss(border, 0.002, at=0, direction="up") for border in ("border-0", "border-1")]
    fault = loss("spine-0-0", 0.04, at=3, direction="across", stage="egress", burst_ms=0.2)
    assert pages(TWO_PODS, *quiet, fault, missing=0.05, duration=14) == ["border-0", "border-1", "spine-0-0"]


def test_tors_from_which_nothing_leaves_are_paged_though_two_classes_make_the_census_come_seldom() -> None:
    faults = [loss(f"tor-0-{tor}", 1, at=2 + tor * 0.2, stage="egress") for tor in (1, 4, 11)]
    paged = pages(
        {"tors_per_pod": 12, "hosts_per_tor": 15}, *faults, classes=["default", "storage"], duration=15, seed=4
    )
    assert paged == ["tor-0-1", "tor-0-11", "tor-0-4"]


def test_a_fault_that_takes_only_what_turns_across_a_spine_from_one_link_is_put_on_that_link() -> None:
    fault = loss("spine-0-0", 1, direction="across", chip=1, eats_mirror=True)
    assert pages(TWO_PODS | {"spine_chips": 4, "spines_per_plane": 2}, fault, as_large=True) == ["spine-0-0"]


def test_a_tor_that_drops_all_large_packets_is_paged_though_it_polices_loopbacks() -> None:
    fault = loss("tor-0-1", 1, direction="up", stage="egress", min_bytes=512)
    assert pages({"erspan": 1}, POLICERS | {"per_second": 6000, "burst": 600}, fault, as_large=True) == ["tor-0-1"]


def test_a_dead_spine_is_paged_where_packets_are_sprayed_and_no_switch_ends_ip_in_ip() -> None:
    dead = {"at": 6, "kind": "switch_down", "switch": "spine-1-1"}
    assert pages({"spines_per_plane": 2}, NO_IP_IN_IP, SPRAYING, dead, duration=17) == ["spine-1-1"]


@pytest.mark.parametrize("seed", [84400203, 84400207])
def test_a_dead_spines_alert_lists_no_loopback_that_a_border_refused(seed: int) -> None:
    dead = {"at": 6, "kind": "switch_down", "switch": "spine-1-1"}
    assert pages({"spines_per_plane": 2}, NO_IP_IN_IP, SPRAYING, dead, duration=17, seed=seed) == ["spine-1-1"]


@pytest.mark.parametrize("kind", ["switch_off", "mirror_off"])
def test_one_that_only_falls_silent_there_is_not(kind: str) -> None:
    silent = {"at": 6, "kind": kind, "switch": "spine-1-1"}
    assert pages({"spines_per_plane": 2}, NO_IP_IN_IP, SPRAYING, silent, duration=17) == []


def test_a_dead_spine_is_not_held_up_by_a_fault_on_each_of_its_two_uplinks_as_a_rival() -> None:
    fabric = {"pods": 4, "tors_per_pod": 3, "spines_per_plane": 4, "spine_chips": 4, "erspan": 1}
    gear = [
        {"at": 0, "kind": "mirror_mtu", "switch": "*"},
        NO_IP_IN_IP | {"switch": "tor-*"},
        {"at": 0, "kind": "early_egress_copy", "switch": "*"},
        {"at": 0, "kind": "host_firewall", "rack": "tor-*", "share": 0.3},
        SPRAYING | {"switch": "spine-*"},
    ]
    noise = {"loss": [2e-7, 2e-5], "mirror_loss": 0.01, "mirror_delay_ms": [1, 5], "clock_skew_ms": 2000}
    dead = {"at": 6, "for": 11, "kind": "switch_down", "switch": "spine-1-2"}
    others = {"noise": noise | {"busy_hosts": 0.01}, "cluster": {"analyzers": 1}, "duration": 17}
    assert pages(fabric, *gear, dead, **others) == ["spine-1-2"]


def test_loss_of_east_west_traffic_at_one_port_is_not_taken_for_a_full_queue() -> None:
    fault = loss("leaf-1-0", 0.1, stage="egress", direction="across", peer="tor-1-1")
    assert pages({"pods": 2, "tors_per_pod": 3, "spines_per_plane": 2}, fault, noise=LATE_COPIES) == ["leaf-1-0"]
