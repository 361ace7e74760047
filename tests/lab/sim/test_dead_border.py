from pathlib import Path

from hopsight_lab.scenario.schema import load_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation


def test_behind_one_dead_border_of_two_the_rest_stays_watched_and_no_host_is_blamed() -> None:
    scenario = load_scenario(Path(__file__).parents[3] / "drills" / "dead-border.yaml")
    scenario.duration, scenario.events = 22, [scenario.events[0].model_copy(update={"at": 5})]
    simulation = Simulation(scenario)
    record = simulation.run()
    assert not findings_of(record).problems
    assert sum(len(row.partial) for row in record.coverage if 15 <= row.seen_at <= 22) <= 2
    assert not simulation.noticed
