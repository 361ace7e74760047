"""Seeds of earlier sweeps in which something false was said."""

from known_bugs import assert_none

from hopsight_lab.checks import evidence, outcomes
from hopsight_lab.checks.catalogue import Check, problems_in
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation


def assert_holds(check: Check, seed: int, seconds: float) -> None:
    scenario = draw_scenario("production", seed)
    scenario.duration, scenario.events = seconds, [event for event in scenario.events if event.at < seconds]
    assert_none(problems_in(Simulation(scenario).run(), [check]))


def test_most_lost_probes_are_decided_while_a_border_eats_all_that_comes_from_the_probers() -> None:
    assert_holds(outcomes.outcomes_decided, 8200035, 6)


def test_an_alert_for_corruption_lists_only_its_own_probes() -> None:
    assert_holds(evidence.alert_evidence, 9300010, 4)


def test_a_leaf_is_no_black_hole_just_after_a_tor_below_it_has_died() -> None:
    assert_holds(evidence.no_false_alerts, 9300008, 44)


def test_a_leaf_gets_no_warning_for_the_large_probes_that_a_leaf_of_another_pod_drops() -> None:
    assert_holds(evidence.no_false_alerts, 64200001, 47)
