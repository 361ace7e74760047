"""Campaigns' seeds that gave a wrong answer, cut short. Each is judged only for that answer."""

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
    problems = findings_of(Simulation(load_scenario(SCENARIOS / f"{name}.yaml")).run()).problems
    assert not [problem.text for problem in problems if problem.check == CHECK_OF[name]]
