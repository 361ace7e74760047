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
        (61000035, 62, evidence.no_false_alerts),
    ],
    ids=["sound spine", "quiet link", "ended links"],
)
def test_nothing_false_is_said(seed: int, seconds: int, check, monkeypatch: pytest.MonkeyPatch) -> None:
    simulation = Simulation(draw_scenario("production", seed))
    monkeypatch.setattr(simulation, "_length_s", lambda: seconds)
    assert [problem.check for problem in findings_of(simulation.run(), [check]).problems] == []


@pytest.mark.parametrize("chip", [0, 1, 2])
def test_a_quiet_chip_beside_a_dead_border_reads_healthy_only_if_no_packet_can_meet_it(chip, monkeypatch) -> None:
    """Each of these chips has one link to a border. As drawn, the fault is on chip 1, whose border is the dead one."""
    scenario = draw_scenario("production", 61000033)
    scenario.events[13] = scenario.events[13].model_copy(update={"chip": chip})
    simulation = Simulation(scenario)
    monkeypatch.setattr(simulation, "_length_s", lambda: 15)
    record = simulation.run()
    problems, dead_until = [*coverage.overdue_never_healthy(record)], scenario.events[11].ends_at(scenario.duration)
    if chip == 1:
        assert (record.wire.sent_at[record.wire.harmed & (record.wire.event == 13)] > dead_until - 0.01).all()
        [fault] = (fault for fault in record.faults if fault.index == 13)
        if all(at <= dead_until for at in coverage.healthy_though_overdue(record, fault)):
            problems = [problem for problem in problems if not problem.startswith("event 13 ")]
    assert problems == []


def test_a_link_is_not_doubted_for_the_loopbacks_that_it_takes_over_from_a_faulty_switchs(monkeypatch) -> None:
    simulation = Simulation(draw_scenario("production", 63400000))
    monkeypatch.setattr(simulation, "_length_s", lambda: 14)
    beside_faults = {"spine-2-1", "leaf-2-2", "spine-3-1", "leaf-2-3"}
    assert not any(beside_faults <= reading.partial for reading in simulation.run().coverage if reading.seen_at > 10)
