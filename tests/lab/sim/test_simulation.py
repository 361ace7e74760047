"""The production cores in virtual time. These are small versions of the campaigns."""

from itertools import groupby
from pathlib import Path

import pytest
from known_bugs import assert_none

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.findings import Findings, findings_of
from hopsight_lab.sim.simulation import Simulation

DRILLS = Path(__file__).parents[3] / "drills"
SCENARIOS = Path(__file__).parent / "scenarios"
FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}


def scenario_of(*events: dict, duration: float = 11, **fabric: object) -> Scenario:
    fields = {"fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Scenario.model_validate({"duration": duration, "events": events, **fields})


def simulate(scenario: Scenario) -> Findings:
    return findings_of(Simulation(scenario).run())


def states_of(record: Record) -> list[tuple[str, str]]:
    """The alerts' switches and states, less the updates of an alert that is open. One for any other switch would be
    listed."""
    fired = {alert.switch for alert in record.firing}
    return [(a.switch, a.state) for a in record.alerts if a.state != "updated" or a.switch not in fired]


def test_a_seed_replays_exactly() -> None:
    scenario = scenario_of({"at": 1, "kind": "loss", "switch": "tor-0-1", "rate": 0.001}, duration=5)
    first, second = (Simulation(scenario).run() for _ in range(2))
    assert first.firing
    assert (first.alerts, first.run) == (second.alerts, second.run)


def test_a_fault_that_no_probe_meets_is_reported_as_missed() -> None:
    findings = simulate(scenario_of({"at": 1, "kind": "loss", "switch": "tor-0-1", "rate": 1, "direction": "across"}))
    assert findings.timings[0].late
    assert any("never alerted" in problem.text for problem in findings.problems)


def test_a_fault_is_found_next_to_a_known_one() -> None:
    known = {"at": 0, "kind": "loss", "switch": "leaf-1-0", "rate": 0.001, "direction": "up"}
    beside = {"at": 2, "kind": "loss", "switch": "tor-1-2", "rate": 0.001, "direction": "up", "stage": "egress"}
    assert not simulate(scenario_of(known, beside | {"eats_mirror": True}, duration=12, mirror_egress=False)).problems


def test_the_promise_holds_at_ten_times_the_background() -> None:
    faults = [
        {"at": at, "kind": "loss", "switch": switch, "rate": 0.001, "direction": direction}
        for at, switch, direction in ((2, "tor-0-1", "down"), (4, "leaf-1-0", "up"), (6, "spine-1-1", "down"))
    ]
    scenario = scenario_of(*faults, duration=16)
    scenario.noise.loss *= 10
    assert not simulate(scenario).problems


def test_a_very_bad_link_is_not_pinned_on_its_sound_end_alone() -> None:
    link = {"at": 1, "kind": "loss", "switch": "tor-1-2", "peer": "leaf-1-0", "stage": "egress", "rate": 0.86}
    assert not simulate(scenario_of(link, duration=6, erspan=1)).problems


def test_loss_of_nearly_everything_is_not_pinned_on_the_switches_that_few_probes_reach() -> None:
    heavy = {"at": 1, "kind": "loss", "switch": "tor-1-1", "rate": 0.93, "direction": "down", "min_bytes": 1000}
    record = Simulation(scenario_of(heavy, duration=4, leaves_per_pod=4)).run()
    assert [alert.switch for alert in record.firing] == ["tor-1-1"]


def test_a_dead_tor_with_more_clues_than_its_file_holds_is_named_once_and_resolves() -> None:
    down = {"at": 2, "for": 6, "kind": "switch_down", "switch": "tor-1-3"}
    fabric = FABRIC | {"tors_per_pod": 6, "leaves_per_pod": 4, "hosts_per_tor": 20, "spine_chips": 4}
    fields = {
        "seed": 1,
        "duration": 50,
        "fabric": fabric,
        "noise": NOISE | {"mirror_duplicate": 0.001, "clock_skew_ms": 200},
        "events": [down],
    }
    record = Simulation(Scenario.model_validate(fields)).run()
    assert [(alert.switch, alert.state) for alert in record.alerts] == [("tor-1-3", "firing"), ("tor-1-3", "resolved")]


@pytest.mark.parametrize("rate", [0.002, 0.05])
def test_a_black_hole_that_looks_like_the_hosts_leaves_its_tor_not_healthy(rate: float) -> None:
    hole = {"at": 1, "kind": "blackhole", "switch": "tor-1-2", "rate": rate, "direction": "up", "eats_mirror": True}
    record = Simulation(scenario_of(hole | {"expect": "either"}, duration=20)).run()
    during = [row for row in record.coverage if 11 < row.seen_at - record.run.started_at < 20]
    assert during and all(list(row.partial) == ["tor-1-2"] for row in during)
    assert not record.firing


def test_hosts_that_stall_side_by_side_are_not_taken_for_a_black_hole() -> None:
    scenario = scenario_of(duration=15, hosts_per_tor=40)
    scenario.noise.busy_hosts = 0.1
    simulation = Simulation(scenario)
    simulation.run()
    assert not [switch for kind, switch in simulation.noticed if kind == "last_hop_loss"]


def test_replies_lost_at_a_leaf_with_no_mirror_are_not_put_down_to_the_last_hop() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "leaf-1-0", "rate": 0.005, "direction": "up", "expect": "either"}
    scenario = scenario_of(loss, duration=20, unmirrored=["leaf-1-0"])
    scenario.noise.mirror_loss = 0.2
    simulation = Simulation(scenario)
    simulation.run()
    assert simulation.noticed == {("unobserved_loss", "leaf-1-0")}


def test_a_tor_with_no_mirror_that_eats_replies_gets_a_notice() -> None:
    eats = {"at": 1, "kind": "loss", "switch": "tor-1-2", "rate": 0.01, "direction": "up", "eats_mirror": True}
    simulation = Simulation(scenario_of(eats | {"expect": "either"}, duration=6, unmirrored=["tor-1-2"]))
    assert not simulation.run().firing
    assert simulation.noticed == {("unobserved_loss", "tor-1-2")}


@pytest.mark.parametrize("leaf_fault", [{"kind": "loss", "rate": 0.002}, {"kind": "blackhole", "rate": 0.02}])
def test_a_known_fault_on_a_leaf_does_not_excuse_flows_that_die_before_they_reach_it(leaf_fault: dict) -> None:
    hole = {"at": 3, "kind": "blackhole", "switch": "tor-1-2", "rate": 0.05, "direction": "up", "eats_mirror": True}
    events = leaf_fault | {"at": 0, "switch": "leaf-1-0"}, hole | {"expect": "either"}
    record = Simulation(scenario_of(*events, duration=13, leaves_per_pod=4)).run()
    assert all("tor-1-2" in row.partial for row in record.coverage if 10 <= row.seen_at <= 13)
    assert [alert.switch for alert in record.firing] == ["leaf-1-0"]


def test_a_dead_switch_is_called_down_though_its_last_copies_straggle_in() -> None:
    slow = {"at": 0, "kind": "mirror_delay", "switch": "leaf-1-0", "delay_ms": [0, 3000]}
    record = Simulation(scenario_of(slow, {"at": 2, "kind": "switch_down", "switch": "leaf-1-0"}, duration=7)).run()
    assert [(alert.switch, alert.kind) for alert in record.firing] == [("leaf-1-0", "down")]


@pytest.mark.parametrize(
    ("first", "second", "kinds"),
    [
        ({"kind": "loss", "rate": 0.001}, {"kind": "switch_down"}, ["loss", "down"]),
        ({"kind": "loss", "rate": 0.001}, {"kind": "corruption", "rate": 0.05}, ["loss", "corruption"]),
        ({"kind": "loss", "rate": 0.001}, {"kind": "loss", "rate": 0.002, "direction": "up"}, ["loss"]),
    ],
)
def test_an_open_alert_is_updated_for_another_kind_of_fault_and_does_not_fire_again(
    first: dict, second: dict, kinds: list[str]
) -> None:
    events = first | {"at": 0, "switch": "leaf-1-0"}, second | {"at": 4, "switch": "leaf-1-0"}
    record = Simulation(scenario_of(*events, duration=10)).run()
    assert states_of(record) == [("leaf-1-0", "firing")]
    assert [kind for kind, _ in groupby(alert.kind for alert in record.alerts)] == kinds


@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "loss", "rate": 0.02},
        {"kind": "loss", "rate": 0.5, "peer": "spine-0-1"},
        {"kind": "blackhole", "rate": 0.05},
        {"kind": "corruption", "rate": 0.05},
        {"kind": "switch_down"},
    ],
)
def test_a_flapping_fault_is_one_alert(fault: dict) -> None:
    flapping = fault | {"at": 1, "switch": "leaf-1-0", "every": 4, "active": 1.3}
    record = Simulation(scenario_of(flapping, duration=18)).run()
    assert [state for _, state in states_of(record)] == ["firing"]
    assert {alert.kind for alert in record.alerts} == {fault["kind"].removeprefix("switch_")}
    assert not findings_of(record).false_alerts


def test_a_second_bad_link_of_a_switch_is_alerted_while_the_first_is_open() -> None:
    link = {"kind": "loss", "peer": "leaf-1-0", "rate": 0.05, "eats_mirror": True}
    events = link | {"at": 0, "switch": "tor-1-0"}, link | {"at": 4, "switch": "tor-1-2"}
    assert not simulate(scenario_of(*events, duration=14, leaves_per_pod=3)).problems


def test_a_second_bad_link_is_alerted_where_the_first_was_named_from_their_common_end() -> None:
    link = {"kind": "loss", "peer": "leaf-1-0", "rate": 0.05, "eats_mirror": True}
    events = link | {"at": 0, "switch": "tor-1-0"}, link | {"at": 4, "switch": "tor-1-2"}
    record = Simulation(scenario_of(*events, duration=14, leaves_per_pod=3).model_copy(update={"seed": 2})).run()
    assert not findings_of(record).problems


def test_a_bad_link_is_alerted_while_its_other_end_has_an_alert_open() -> None:
    ended = {"at": 0, "for": 3, "kind": "loss", "switch": "spine-0-0", "rate": 0.02, "direction": "up"}
    link = {"at": 4, "kind": "loss", "switch": "leaf-1-0", "peer": "spine-0-0", "stage": "egress", "rate": 0.03}
    assert not simulate(scenario_of(ended, link, duration=14, pods=4, mirror_egress=False)).problems


@pytest.mark.parametrize(("seed", "dark_at"), [(1, 3.4), (0, 1.1), (2, 2.0)])
def test_spines_whose_copies_stop_for_a_moment_are_not_blamed_for_a_dead_leaf(seed: int, dark_at: float) -> None:
    dead = {"at": 1, "kind": "switch_down", "switch": "leaf-1-1"}
    dark = {"at": dark_at, "for": 1.2, "kind": "mirror_loss", "switch": "spine-1-[01]", "rate": 1}
    scenario = scenario_of(dead, dark, duration=9, leaves_per_pod=2, spines_per_plane=4, borders=8)
    record = Simulation(scenario.model_copy(update={"seed": seed})).run()
    assert [(alert.switch, alert.kind) for alert in record.firing] == [("leaf-1-1", "down")]


def test_loss_on_the_way_up_that_eats_its_copies_is_given_no_wrong_direction() -> None:
    eaten = {"at": 1, "kind": "loss", "switch": "tor-0-1", "rate": 0.001, "eats_mirror": True}
    simulation = Simulation(scenario_of(eaten | {"direction": "up", "stage": "egress"}, duration=4))
    simulation.run()
    assert [event.direction for _, event in simulation.ledger.alerts] in (["any"], ["up"])


def test_the_fleet_stays_watched_beside_a_dead_spine() -> None:
    fabric = {"pods": 6, "tors_per_pod": 24, "leaves_per_pod": 4, "borders": 4}
    down = {"at": 0, "kind": "switch_down", "switch": "spine-1-1"}
    quiet = {"at": 6, "kind": "loss", "switch": "tor-2-5", "rate": 0.001}
    assert_none(simulate(scenario_of(down, quiet, duration=13, **fabric)).problems)


def test_a_small_black_hole_is_found_where_no_copy_shows_the_next_hop() -> None:
    hole = {"at": 1, "kind": "blackhole", "switch": "tor-0-1", "rate": 0.01, "direction": "up"}
    assert not simulate(scenario_of(hole)).problems


def test_a_black_hole_that_eats_its_copies_is_not_pinned_on_the_switch_before_it() -> None:
    hole = {"at": 1, "kind": "blackhole", "switch": "leaf-0-1", "rate": 0.01, "direction": "up", "eats_mirror": True}
    assert not simulate(scenario_of(hole)).problems


AT_HOST_PORTS = {"kind": "loss", "switch": "tor-0-1", "direction": "down", "stage": "egress", "eats_mirror": True}


def test_a_tor_that_eats_everything_for_its_hosts_is_told_from_a_dead_rack_with_no_mirror() -> None:
    dead = {"at": 1, "kind": "host_down", "rack": "tor-1-1", "share": 1}
    flickers = [{"at": at, "for": 0.7, "kind": "mirror_off", "switch": "tor-1-1"} for at in range(1, 10)]
    assert not simulate(scenario_of(AT_HOST_PORTS | {"at": 1, "rate": 1}, dead, *flickers)).problems


def test_a_tors_numbers_show_what_it_ate_while_its_hosts_are_stalled() -> None:
    stall = {"at": 0, "kind": "host_stall", "rack": "tor-0-1", "share": 1, "delay_ms": [500, 12000], "drop": 0.2}
    assert not simulate(scenario_of(stall, AT_HOST_PORTS | {"at": 1, "rate": 0.001})).problems


@pytest.mark.parametrize("name", ["innocent-1", "innocent-2"])
def test_a_random_scenario_keeps_the_promises(name: str) -> None:
    assert_none(simulate(load_scenario(SCENARIOS / f"{name}.yaml")).problems)


@pytest.mark.parametrize(
    ("loud", "quiet"),
    [
        ({"kind": "switch_down", "switch": "border-0"}, {"switch": "tor-1-1", "stage": "egress"}),
        ({"kind": "blackhole", "switch": "spine-1-0", "rate": 0.1}, {"switch": "leaf-1-1", "stage": "egress"}),
    ],
)
def test_a_quiet_fault_is_soon_found_below_one_that_kills_whole_flows(loud: dict, quiet: dict) -> None:
    loss = {"at": 4, "kind": "loss", "rate": 0.001, "direction": "up", "within": 4}
    scenario = scenario_of(loud | {"at": 0}, loss | quiet, duration=8, borders=3, spines_per_plane=3)
    assert not simulate(scenario).problems


def test_a_tor_that_drops_all_for_its_hosts_looks_like_a_rack_that_is_off_and_is_not_healthy() -> None:
    fault = {"at": 1, "kind": "loss", "switch": "tor-1-2", "rate": 1, "direction": "down", "stage": "egress"}
    fault |= {"expect": "not_healthy", "within": 6}
    assert not simulate(scenario_of(fault, hosts_per_tor=20, nics_per_host=2, leaves_per_pod=4)).problems


@pytest.mark.parametrize("name", ["neighbours-1", "neighbours-2", "neighbours-3"])
def test_bad_neighbours_are_named_and_not_the_sound_switch_between_them(name: str) -> None:
    findings = simulate(load_scenario(SCENARIOS / f"{name}.yaml"))
    assert not findings.false_alerts
    assert not any(timing.late for timing in findings.timings)
