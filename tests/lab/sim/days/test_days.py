"""Long runs with many faults, most of which once gave a wrong answer. None guards a single fix: the run has changed
since, or a small test shows that bug. `make test` leaves them out. `make days` and `make score` run them."""

from dataclasses import replace
from pathlib import Path

import pytest
from known_bugs import assert_none

from hopsight_lab.checks import coverage, detection, evidence, precision
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

HERE = Path(__file__).parent
DEAD_BORDER, QUIET_CHIP = 11, 13  # among the events of production:61000033


@pytest.mark.parametrize("name", ["steady-loss", "whisper", "every-kind", "fault-long-over", "border-dies"])
def test_a_random_scenario_keeps_the_promises(name: str) -> None:
    assert_none(findings_of(Simulation(load_scenario(HERE / f"{name}.yaml")).run()).problems)


def test_no_detail_is_false_on_a_policed_working_day() -> None:
    record = Simulation(load_scenario(HERE / "policed-working-day.yaml")).run()
    assert_none(problems_in(record, [precision.every_alert_precise, coverage.overdue_never_healthy]))


def test_a_new_working_day_has_no_false_all_clear() -> None:
    assert_none(problems_in(Simulation(draw_scenario("production", 7100022)).run(), [detection.no_false_all_clear]))


def test_a_quiet_bad_link_is_named_on_a_working_day() -> None:
    assert_none(problems_in(Simulation(draw_scenario("production", 9300013)).run(), [precision.every_alert_precise]))


@pytest.mark.parametrize(
    ("campaign", "seed", "seconds"),
    [("production", 61000013, 33), ("production", 61000035, 62), ("real-gear", 63200002, 49)],
    ids=["sound spine", "ended links", "unmeasured mirror"],
)
def test_no_alert_is_false_in_a_days_first_seconds(campaign: str, seed: int, seconds: int) -> None:
    assert_none(problems_in(Simulation(draw_scenario(campaign, seed)).run(until=seconds), [evidence.no_false_alerts]))


@pytest.mark.parametrize(("seed", "seconds"), [(9300008, 44), (64200001, 47)], ids=["dead leaf", "lossy leaf"])
def test_no_leaf_is_named_for_another_pods_losses_on_a_working_day(seed: int, seconds: int) -> None:
    scenario = draw_scenario("production", seed)
    scenario.duration, scenario.events = seconds, [event for event in scenario.events if event.at < seconds]
    assert_none(problems_in(Simulation(scenario).run(), [evidence.no_false_alerts]))


def test_a_tor_is_never_named_for_one_leafs_link_to_it_and_the_whole_of_its_other_leaf() -> None:
    loss = {"kind": "loss", "rate": 0.001, "stage": "egress"}
    link = loss | {"at": 0.5, "switch": "leaf-1-0", "peer": "tor-1-1"}
    leaf = loss | {"at": 0.6, "switch": "leaf-1-1", "direction": "down"}
    fabric = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2}
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
    fields = {"duration": 8, "fabric": fabric | {"hosts_per_tor": 10}, "cluster": {"analyzers": 1}, "noise": noise}
    for seed in range(4300003, 4300015):
        record = Simulation(Scenario.model_validate(fields | {"seed": seed, "events": [link, leaf]})).run()
        assert not evidence.false_alerts(record), seed


def out_of_reach_while_its_border_is_dead(record: Record) -> Record:
    """The chip's only link upwards leads to that border, so its fault is overdue only once the border is back."""
    episodes, fault = record.episodes.copy(), record.episodes[QUIET_CHIP]
    episodes[QUIET_CHIP] = replace(fault, start=episodes[DEAD_BORDER].end - fault.spec.within)
    return replace(record, episodes=episodes)


@pytest.mark.parametrize(
    "chip", [0, pytest.param(1, marks=pytest.mark.truth.with_args(out_of_reach_while_its_border_is_dead)), 2]
)
def test_a_quiet_chip_beside_a_dead_border_reads_healthy_only_if_no_packet_can_meet_it(chip: int) -> None:
    """Each of these chips has one link to a border. As drawn, the fault is on chip 1, whose border is the dead one."""
    scenario = draw_scenario("production", 61000033)
    scenario.events[QUIET_CHIP] = scenario.events[QUIET_CHIP].model_copy(update={"chip": chip})
    record = Simulation(scenario).run(until=15)
    if chip == 1:
        harmed_at = record.wire.sent_at[record.wire.harmed & (record.wire.event == QUIET_CHIP)]
        assert (harmed_at > record.episodes[DEAD_BORDER].end - 0.01).all()
        record = out_of_reach_while_its_border_is_dead(record)
    assert_none(problems_in(record, [coverage.overdue_never_healthy]))
