"""Seeds of the `production` campaign that gave a wrong answer. Each runs until then, and is judged only for that."""

from hopsight_lab.checks import coverage
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation


def test_a_quiet_link_behind_policed_mirrors_does_not_read_healthy() -> None:
    record = Simulation(draw_scenario("production", 61000028)).run(until=15)
    assert not [*coverage.overdue_never_healthy(record)]


def test_a_link_is_not_doubted_for_the_loopbacks_that_it_takes_over_from_a_faulty_switchs() -> None:
    record = Simulation(draw_scenario("production", 63400000)).run(until=14)
    beside_faults = {"spine-2-1", "leaf-2-2", "spine-3-1", "leaf-2-3"}
    assert not any(beside_faults <= reading.partial for reading in record.coverage if reading.seen_at > 10)
