"""Open bugs, each in a setting where it shows on most seeds. A test stops at the first seed that fails, so it still
shows its bug after a change that moves the random draws. tests/known_failures/ lists each."""

import pytest

from hopsight_lab.checks import detection, notices
from hopsight_lab.scenario.schema import Scenario
from tests.lab.sim.test_heavy_loss import FABRIC, NO_EGRESS, NO_IP_IN_IP, SPRAYING, loss
from tests.lab.sim.test_on_some_seeds import TWO_PODS, runs, scenario_of, until_paged

TOR, LEAF, SEEDS = "tor-0-1", "leaf-0-0", range(1, 13)
TWO_RACKS = FABRIC | {"tors_per_pod": 2, "hosts_per_tor": 4}
EATEN_ON_WAY_DOWN = {"direction": "down", "eats_mirror": True}
# In each the last event is the fault, which is paged in time without the others.
BESIDE = {
    "a loud uplink of its ToR": [loss(TOR, 0.3, at=1, peer=LEAF), loss(TOR, 0.001, at=4, direction="up")],
    "an alert for the ToR below": [loss(TOR, 0.4, at=0), loss(LEAF, 0.003, at=3, peer=TOR, direction="across")],
    "its ToR's congestion": [{"at": 0, "kind": "congestion", "switch": TOR, "rate": 0.02}, loss(TOR, 0.002, peer=LEAF)],
    "silent hosts and interleaved copies": [
        {"at": 0, "kind": "host_firewall", "rack": "tor-*"},
        {"at": 0, "kind": "interleaved_copies", "switch": "*"},
        loss(TOR, 0.04, stage="egress", **EATEN_ON_WAY_DOWN),
    ],
    "a leaf without IP-in-IP": [
        NO_IP_IN_IP | {"switch": LEAF},
        loss(LEAF, 0.05, kind="blackhole", peer=TOR, direction="up", eats_mirror=True),
    ],
}


def assert_last_fault_is_paged(scenario: Scenario) -> None:
    for record in runs(scenario, SEEDS, until=scenario.duration):
        assert detection.time_to_alert(record, record.faults[-1]) <= 10, "it was not paged in time"


@pytest.mark.parametrize("trouble", BESIDE)
def test_a_fault_is_paged_in_time_beside(trouble: str) -> None:
    events = BESIDE[trouble]
    assert_last_fault_is_paged(scenario_of(events[-1]["at"] + 10, FABRIC, *events))


def test_quiet_loss_of_late_replies_is_paged_at_a_tor_without_egress_copies() -> None:
    stall = {"at": 0, "kind": "host_stall", "rack": TOR, "delay_ms": [2000, 4000], "drop": 0.2}
    assert_last_fault_is_paged(scenario_of(12, FABRIC | NO_EGRESS, stall, loss(TOR, 0.001, direction="up")))


def test_a_tor_that_lets_a_stray_probe_through_is_paged_on_every_seed() -> None:
    """About one seed in four fails, so this tries more of them."""
    limited = {"at": 0, "kind": "host_policer", "rack": "tor-*", "per_second": 500, "burst": 100}
    fabric, fault = TWO_PODS | NO_EGRESS | {"erspan": 1}, loss("tor-1-1", 0.9999, at=1, stage="egress")
    for seed in range(1, 31):
        record = until_paged(scenario_of(11, fabric, SPRAYING, limited, fault, noise={}, seed=seed), "tor-1-1", 11)
        assert record.firing, "it was not paged in time"


def test_a_leaf_does_not_read_healthy_while_it_loses_what_is_due_from_a_tor_with_a_quiet_fault() -> None:
    faults = loss(TOR, 0.004, at=0), loss(LEAF, 0.001, at=3, peer=TOR, direction="across")
    for record in runs(scenario_of(16, FABRIC, *faults), SEEDS, until=16):
        assert all(LEAF in it.not_healthy for it in record.coverage if it.seen_at > 13), "the leaf read healthy"


def test_a_fault_that_spreads_to_the_whole_tor_pages_though_its_loss_only_doubles() -> None:
    link = loss("tor-1-1", 0.001, at=0.5, peer="leaf-1-0", **EATEN_ON_WAY_DOWN)
    leaf = loss("leaf-1-1", 0.001, at=0.6, direction="down", stage="egress")
    tor = loss("tor-1-1", 0.001, at=5, **EATEN_ON_WAY_DOWN)
    for record in runs(scenario_of(15, TWO_PODS, link, leaf, tor), SEEDS, until=15):
        told = [alert for alert in record.claims if alert.switch == "tor-1-1" and alert.seen_at > 5]
        assert any(alert.grew or alert.state == "firing" for alert in told), "nobody is paged for it"


def test_a_sound_tor_that_answers_no_probe_is_not_paged_if_its_mirror_stops_as_its_hosts_fall_silent() -> None:
    gear = NO_IP_IN_IP, NO_IP_IN_IP | {"kind": "processor_limit"}
    dark = {"at": 4, "kind": "mirror_off", "switch": TOR}, {"at": 4, "kind": "host_stall", "rack": TOR, "drop": 1}
    for record in runs(scenario_of(14, FABRIC, *gear, *dark), SEEDS, until=14):
        assert not record.firing, "a sound ToR is paged"


def test_a_queue_that_drops_everything_while_it_is_full_pages_nobody() -> None:
    queue = {"at": 1, "kind": "congestion", "switch": TOR, "direction": "up", "rate": 0.1, "drop": 1}
    for record in runs(scenario_of(5, FABRIC, queue), SEEDS, until=5):
        assert all(alert.severity == "warning" for alert in record.claims), "congestion pages"


def test_an_alert_resolves_in_time_behind_policed_mirrors_while_analyzers_fail_in_turn() -> None:
    policers = {"at": 5, "kind": "mirror_limit", "switch": "*", "per_second": 1500, "burst": 75}
    fault = loss(LEAF, 0.002, at=0.5) | {"for": 5}
    kills = [{"at": 9 + 8 * turn, "for": 6, "kind": "kill", "process": f"analyzer-{turn % 2}"} for turn in range(7)]
    for record in runs(scenario_of(66, TWO_RACKS, policers, fault, *kills, cluster={"analyzers": 2}), SEEDS, until=66):
        assert not record.open_alert(LEAF, 66), "it is open a minute after the repair"


def assert_notices_are_true(scenario: Scenario) -> None:
    for record in runs(scenario, SEEDS, until=scenario.duration):
        assert not [*notices.notices_true(record)], "a notice has no cause"


def test_a_leafs_loss_behind_policed_mirrors_is_not_told_as_loss_at_its_tors_hosts() -> None:
    policers = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 1000, "burst": 50}
    assert_notices_are_true(scenario_of(9, TWO_RACKS, policers, loss(LEAF, 0.1, at=0.5), cluster={"analyzers": 2}))


def test_a_nearly_dead_tor_brings_no_notice_for_the_other_tor_of_its_pod() -> None:
    limited = {"at": 0, "kind": "host_policer", "rack": "tor-*", "per_second": 100, "burst": 20}
    fabric = TWO_RACKS | NO_EGRESS | {"erspan": 1, "hosts_per_tor": 3}
    assert_notices_are_true(scenario_of(11, fabric, SPRAYING, limited, loss(TOR, 0.9998, at=1, stage="egress")))
