from itertools import combinations

import pytest

from hopsight_lab.checks.limits import RECOVERY_S
from hopsight_lab.drill.chaos import draw_scenario
from hopsight_lab.scenario.schema import ProcessFailure, Scenario


@pytest.mark.parametrize("seed", range(20))
def test_no_two_nodes_of_a_role_fail_together(seed):
    scenario = Scenario.model_validate(draw_scenario(seed, failures=25))
    failures = [event for event in scenario.events if isinstance(event, ProcessFailure)]
    assert len(failures) == 25
    for earlier, later in combinations(failures, 2):
        roles = {failure.process.partition("-")[0] for failure in (earlier, later)}
        if len(roles) == 1 or "all" in roles:
            assert earlier.ends_at(scenario.duration) + RECOVERY_S <= later.at + 0.01


def test_a_seed_replays():
    assert draw_scenario(3, failures=10) == draw_scenario(3, failures=10) != draw_scenario(4, failures=10)
