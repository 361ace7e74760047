"""Runs in which the wider search found a broken promise."""

from known_bugs import assert_none

from hopsight_lab.checks import detection, evidence, paging, precision
from hopsight_lab.checks.catalogue import Check, problems_in
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.large_fleet import every_fleet_is_large


def assert_holds(check: Check, scenario: Scenario, seconds: float) -> None:
    """Runs the check on the scenario's first seconds."""
    scenario.duration, scenario.events = seconds, [event for event in scenario.events if event.at < seconds]
    assert_none(problems_in(Simulation(scenario).run(), [check]))


def test_in_a_large_fleet_a_tor_that_ends_no_ip_in_ip_is_no_black_hole() -> None:
    with every_fleet_is_large():
        assert_holds(evidence.no_false_alerts, draw_scenario("production", 62000000), 3)


def test_a_fault_whose_first_rate_was_far_too_low_pages_once() -> None:
    assert_holds(paging.growth_true, draw_scenario("empty-racks", 62000005), 6)


def test_a_top_switch_that_is_switched_off_just_after_another_died_is_not_paged() -> None:
    fabric = {
        "pods": 2,
        "tors_per_pod": 3,
        "leaves_per_pod": 2,
        "spines_per_plane": 2,
        "borders": 3,
        "hosts_per_tor": 10,
    }
    stops = [
        {"at": 2.5, "kind": "switch_down", "switch": "border-1"},
        {"at": 2.85, "kind": "switch_off", "switch": "border-0"},
    ]
    fields = {"duration": 6.5, "seed": 109220001, "fabric": fabric, "cluster": {"analyzers": 1}, "events": stops}
    fields["noise"] = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    assert_holds(evidence.no_false_alerts, Scenario.model_validate(fields), 6.5)


def test_a_racked_probers_pod_is_watched_while_that_prober_is_down() -> None:
    assert_holds(detection.alerts_in_time, draw_scenario("racked-probers", 62000007), 15)


def test_loopbacks_that_a_tor_eats_as_they_turn_show_no_direction() -> None:
    assert_holds(precision.alert_details_true, draw_scenario("production", 65000017), 22)


def test_a_policer_that_lets_one_probe_through_amid_a_run_is_no_nearly_dead_tor() -> None:
    assert_holds(evidence.no_false_alerts, draw_scenario("production", 65000034), 2)
