"""Seeds of the `production` campaign that gave a wrong answer. Each runs until then, and is judged only for that."""

import pytest

from hopsight_lab.checks import coverage, evidence
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation


@pytest.mark.parametrize(
    ("seed", "seconds", "check"),
    [
        (61000013, 33, evidence.no_false_alerts),
        (61000028, 15, coverage.overdue_never_healthy),
        (61000033, 15, coverage.overdue_never_healthy),
        (61000035, 62, evidence.no_false_alerts),
    ],
    ids=["sound spine", "quiet link", "quiet chip", "ended links"],
)
def test_nothing_false_is_said(seed: int, seconds: int, check, monkeypatch: pytest.MonkeyPatch) -> None:
    simulation = Simulation(draw_scenario("production", seed))
    monkeypatch.setattr(simulation, "_length_s", lambda: seconds)
    assert [problem.check for problem in findings_of(simulation.run(), [check]).problems] == []
