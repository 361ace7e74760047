"""Loss of 0.01%, which is due a warning within a minute."""

from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation


def test_switches_that_lose_but_cannot_be_told_from_a_rival_are_not_healthy() -> None:
    scenario = draw_scenario("quiet-neighbours", 81000004)
    last = Simulation(scenario).run(until=30).coverage[-1]
    assert {event.switch for event in scenario.events} <= last.faulty | last.partial
