"""Campaigns' seeds that gave a wrong answer, cut short. Each is judged only for that answer."""

import math
from pathlib import Path

import pytest

from hopsight_lab.scenario.schema import load_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

SCENARIOS = Path(__file__).parent / "scenarios"
CHECK_OF = {
    "corrupting-link": "every_alert_precise",
    "dead-chip-pages-leaf": "no_false_alerts",
    "dead-chip-reads-healthy": "overdue_never_healthy",
    "eaten-replies": "never_falsely_healthy",
    "last-hop-loss-after-a-stall": "never_falsely_healthy",
    "leaf-known-on-one-link": "no_false_alerts",
    "lossy-prober-unmeasured-mirrors": "no_false_alerts",
    "shut-link": "no_false_alerts",
    "two-leaves-eat-replies": "no_false_alerts",
}


@pytest.mark.parametrize("name", CHECK_OF)
def test_the_answer_is_right(name: str) -> None:
    scenario = load_scenario(SCENARIOS / f"{name}.yaml")
    until = scenario.duration if CHECK_OF[name] == "overdue_never_healthy" else math.inf  # it reads no further
    problems = findings_of(Simulation(scenario).run(until=until)).problems
    assert not [problem.text for problem in problems if problem.check == CHECK_OF[name]]
