"""Runs in which a sweep of unused seeds found something false."""

import pytest
from known_bugs import assert_none

from hopsight_lab.checks import evidence, paging, precision
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation

# The check, the campaign and its seed, and how many seconds of it.
CASES = {
    "a policer is no nearly dead ToR": (evidence.no_false_alerts, "production", 65000034, 2),
    "a spine is not named for its leaves' black holes": (evidence.no_false_alerts, "production", 65000023, 49),
    "a border's loss is not put on each prober's link": (precision.listed_links_true, "failures", 65000004, 18),
    "a fault that is paged as it begins pages once": (paging.growth_true, "production", 65000016, 4),
    "a rate is not a fifth of the truth": (precision.every_alert_precise, "real-gear", 64200008, 54),
}


@pytest.mark.parametrize("case", CASES)
def test_what_is_said_is_true(case: str) -> None:
    check, campaign, seed, seconds = CASES[case]
    scenario = draw_scenario(campaign, seed)
    scenario.duration, scenario.events = seconds, [event for event in scenario.events if event.at < seconds]
    assert_none(problems_in(Simulation(scenario).run(), [check]))


def test_the_first_page_for_a_port_that_corrupts_everything_names_its_link() -> None:
    fabric = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2}
    fault = {"at": 2, "kind": "corruption", "switch": "leaf-0-0", "peer": "tor-0-0", "stage": "egress", "rate": 1}
    fields = {"duration": 6, "fabric": fabric | {"hosts_per_tor": 10}, "cluster": {"analyzers": 1}, "events": [fault]}
    fields["noise"] = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
    for seed in range(65200000, 65200008):
        record = Simulation(Scenario.model_validate(fields | {"seed": seed})).run()
        assert record.firing[0].peer, "it names the whole leaf"
