"""What the campaigns draw, and how their results add up."""

import math
from collections import Counter
from random import Random
from typing import get_args

import pytest
import yaml
from typer.testing import CliRunner

from hopsight_lab.checks.catalogue import Problem
from hopsight_lab.cli.simulate import app
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.conditions import Condition, RealGear
from hopsight_lab.scenario.schema import ProcessFailure, Scenario, Shape, SwitchFault
from hopsight_lab.sim import report
from hopsight_lab.sim.campaigns import CAMPAIGNS, draw_scenario, due, real_gear
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.faults import SHAPES
from hopsight_lab.sim.findings import Findings, Timing, shape_of

SHAPE = Shape(
    pods=4, tors_per_pod=4, leaves_per_pod=4, spines_per_plane=3, borders=2, hosts_per_tor=(20, 20), spine_chips=4
)


@pytest.fixture(scope="module")
def production() -> list[Scenario]:
    return [draw_scenario("production", seed) for seed in range(60)]


def faults_of(scenarios: list[Scenario]) -> list[tuple[SwitchFault, Shape]]:
    return [(event, s.fabric) for s in scenarios for event in s.events if isinstance(event, SwitchFault)]


@pytest.mark.parametrize("campaign", CAMPAIGNS)
def test_a_seed_gives_one_scenario_which_its_file_gives_back(campaign: str) -> None:
    for seed in range(3):
        scenario = draw_scenario(campaign, seed)
        assert Scenario.model_validate(yaml.safe_load(scenario.as_yaml())) == scenario == draw_scenario(campaign, seed)


def test_production_draws_every_shape_of_fault_mostly_at_the_least_rate_that_is_due(production) -> None:
    faults = [fault for fault, _ in faults_of(production)]
    assert set(map(shape_of, faults)) == SHAPES.keys() - {"port"} | {"host port", "across", "eats_mirror"}
    rates = Counter(fault.rate for fault in faults if shape_of(fault) in ("plain", "queue", "min_bytes", "blackhole"))
    assert min(rates) == 0.001 and rates[0.001] > rates.total() / 2 and max(rates) == 1


def test_production_draws_every_way_through_every_tier(production) -> None:
    faults = faults_of(production)
    cases = {(f.switch.split("-")[0], f.direction, f.stage, f.eats_mirror) for f, _ in faults if f.switch[0] != "b"}
    assert len(cases) == 3 * 4 * 2 * 2 - 4  # a ToR has no `across`
    assert all((f.expect == "not_healthy") == due.looks_like_the_hosts(f, shape) for f, shape in faults)


def test_a_tor_that_drops_all_that_is_bound_for_its_hosts_is_never_due() -> None:
    faults = [fault for fault, _ in faults_of([draw_scenario("loud", seed) for seed in range(40)])]
    total = [f for f in faults if due.to_hosts(f) and f.rate == 1 and not f.min_bytes]
    assert total and {fault.expect for fault in total} == {"not_healthy"}
    assert min(fault.rate for fault in faults) >= 0.01
    parts = {("link" if f.peer else f.chip is not None, bool(f.min_bytes), bool(f.burst_ms)) for f in faults}
    assert len(parts) == 3 * 3


def test_production_draws_faults_at_host_ports_while_the_hosts_are_stalled(production) -> None:
    assert any(
        stall.kind == "host_stall" and stall.rack == fault.switch and stall.share == 1 and 0 < fault.at - stall.at < 5
        for scenario in production
        for fault, _ in faults_of([scenario])
        if due.at_host_ports(fault) and fault.expect == "alert"
        for stall in scenario.events
    )


def test_every_condition_is_drawn_beside_faults_and_without_them(production) -> None:
    conditions = {kind for event in get_args(Condition) for kind in get_args(event.model_fields["kind"].annotation)}
    innocent = [draw_scenario("innocent", seed) for seed in range(30)]
    assert not faults_of(innocent)
    for scenarios in (production, innocent):
        assert conditions <= {event.kind for scenario in scenarios for event in scenario.events}
        assert any(scenario.topology_mistakes for scenario in scenarios)


@pytest.mark.parametrize(
    ("fields", "rate"),
    [
        ({"switch": "leaf-0-0"}, 0.001),
        ({"switch": "leaf-0-0", "peer": "tor-0-0"}, 0.0016),
        ({"switch": "leaf-0-0", "peer": "spine-0-0"}, 0.0012),
        ({"switch": "tor-0-0", "peer": "host-0-0-0"}, 0.008),
        ({"switch": "tor-0-0", "direction": "down", "per_bytes": 1500}, 0.001),
        ({"switch": "tor-0-0", "direction": "up", "per_bytes": 1500}, 0.001 * 1518 / 64),
        ({"switch": "tor-0-0", "burst_ms": 2}, 0.01),
        ({"switch": "tor-0-0", "every": 4, "active": 1}, 0.004),
        ({"switch": "spine-0-0", "chip": 1, "direction": "down"}, 0.002),
        ({"switch": "spine-0-0", "chip": 1, "direction": "up"}, 0.004),
        ({"switch": "spine-0-0", "chip": 2, "direction": "down"}, math.inf),
    ],
)
def test_the_rate_from_which_a_fault_is_due(fields: dict, rate: float) -> None:
    fault = SwitchFault.model_validate({"at": 0, "kind": "loss", "rate": 1, **fields})
    assert due.least_rate(fault, SHAPE, rack_hosts=20) == pytest.approx(rate)


def test_real_gear_draws_every_trait_and_leaves_most_faults_due() -> None:
    scenarios = [draw_scenario("real-gear", seed) for seed in range(30)]
    traits = {kind for event in get_args(RealGear) for kind in get_args(event.model_fields["kind"].annotation)}
    events = [event for scenario in scenarios for event in scenario.events]
    assert traits | {"decap_limit"} <= {event.kind for event in events}
    assert any(event.kind == "congestion" and event.queue_ms == 0.04 for event in events)
    expected = Counter(fault.expect for fault, _ in faults_of(scenarios))
    assert expected["alert"] > 0.8 * expected.total() and len(expected) == 3


NO_DECAP = {"kind": "decap_limit", "switch": "*", "per_second": 0}
FIREWALLS = {"kind": "host_firewall", "rack": "tor-0-*"}
TO_HOSTS, FROM_HOSTS = (
    {"switch": "tor-0-0", "direction": "down", "stage": "egress"},
    {"switch": "tor-0-0", "direction": "up"},
)
BIT_ERRORS = {"switch": "leaf-0-0", "direction": "down", "per_bytes": 1500}


@pytest.mark.parametrize(
    ("trait", "fields", "expect"),
    [
        ({"kind": "mirror_mtu", "switch": "*"}, BIT_ERRORS, "not_healthy"),
        ({"kind": "mirror_mtu", "switch": "tor-*"}, BIT_ERRORS, "alert"),
        ({"kind": "mirror_mtu", "switch": "*"}, TO_HOSTS, "alert"),
        ({"kind": "cut_through", "switch": "*"}, BIT_ERRORS, "alert"),
        (NO_DECAP, BIT_ERRORS, "alert"),
        (NO_DECAP, BIT_ERRORS | {"direction": "up"}, "either"),
        (NO_DECAP, {"switch": "leaf-0-0", "direction": "up"}, "alert"),
        (NO_DECAP, {"switch": "spine-0-0", "direction": "across"}, "either"),
        (NO_DECAP | {"switch": "tor-*"}, {"switch": "spine-0-0", "direction": "across"}, "alert"),
        (NO_DECAP | {"switch": "tor-*"}, {"switch": "leaf-0-0", "direction": "across"}, "either"),
        (NO_DECAP | {"switch": "tor-*"}, BIT_ERRORS | {"direction": "up", "stage": "egress"}, "alert"),
        (NO_DECAP | {"switch": "leaf-*"}, {"switch": "spine-0-0", "direction": "across"}, "alert"),
        (NO_DECAP | {"switch": "leaf-*"}, FROM_HOSTS | {"stage": "egress", "min_bytes": 128}, "alert"),
        (NO_DECAP | {"switch": "leaf-*"}, FROM_HOSTS | {"stage": "egress"}, "alert"),
        (NO_DECAP | {"switch": "leaf-*"}, {"switch": "border-0", "direction": "across"}, "alert"),
        (NO_DECAP | {"switch": "leaf-0-0"}, FROM_HOSTS | {"stage": "egress", "min_bytes": 128}, "alert"),
        (NO_DECAP, FROM_HOSTS | {"per_bytes": 1500}, "alert"),
        ({"kind": "early_egress_copy", "switch": "*"}, TO_HOSTS, "not_healthy"),
        ({"kind": "early_egress_copy", "switch": "*"}, TO_HOSTS | {"switch": "spine-0-0"}, "alert"),
        (FIREWALLS, FROM_HOSTS, "not_healthy"),
        (FIREWALLS, FROM_HOSTS | {"stage": "egress"}, "alert"),
        (FIREWALLS, TO_HOSTS, "alert"),
        (FIREWALLS | {"share": 0.3}, FROM_HOSTS, "alert"),
    ],
)
def test_what_is_due_on_real_gear(trait: dict, fields: dict, expect: str) -> None:
    draft = Draft(Random(0), 30, erspan=3, mirror_egress=True)
    draft.add({"at": 0} | trait)
    assert real_gear.expectation(draft, SwitchFault(at=0, kind="loss", rate=0.001, **fields)) == expect


def test_failures_stutter_as_faults_begin_and_strike_the_leader_long_after_they_end() -> None:
    pairs = [
        (failure, fault)
        for scenario in (draw_scenario("failures", seed) for seed in range(10))
        for fault, _ in faults_of([scenario])
        for failure in scenario.events
        if isinstance(failure, ProcessFailure)
    ]
    stuttering = {one.process[:-2] for one, fault in pairs if one.every and abs(one.at - fault.at) <= 1}
    assert stuttering == {"analyzer", "prober"}
    assert any(one.process == "analyzer-0" and 40 < one.at - fault.ends_at(math.inf) < 60 for one, fault in pairs)


def test_beside_loud_draws_one_loud_fault_that_is_due_on_every_sort_of_fabric() -> None:
    scenarios = [draw_scenario("beside-loud", seed) for seed in range(60)]
    faults = [fault for fault, _ in faults_of(scenarios)]
    assert len(faults) == len(scenarios)
    assert all(f.rate >= 0.1 and f.expect == "alert" and f.at + f.within < scenarios[0].duration for f in faults)
    parts = {("chip" if f.chip is not None else Shape.tier_of(f.switch), f.rate == 1) for f in faults}
    assert parts == {(part, is_total) for part in ("leaf", "spine", "chip", "border") for is_total in (True, False)}
    assert len({(s.fabric.levels, s.fabric.parallel_links > 1) for s in scenarios}) == 2 * 2
    assert len({(s.fabric.levels, s.cluster.probers) for s in scenarios}) == 2 * 2
    assert all(10 <= scenario.fabric.tors_per_pod <= 50 for scenario in scenarios)
    beside = {"decap_limit", "mirror_limit", "host_policer", "host_stall", "maintenance", "switch_off", "link_down"}
    assert {event.kind for scenario in scenarios for event in scenario.events} == beside | {"loss", "switch_down"}


def test_a_fabric_of_two_levels_with_bundles_is_wired_so() -> None:
    shape = SHAPE.model_copy(update={"levels": 2, "parallel_links": 3, "pods": 1, "spine_chips": 1})
    ports = {switch.name: Counter(switch.ports) for switch in topology_of(Scenario(duration=1, fabric=shape)).switches}
    assert ports["border-1"] == {"prober-0": 1, "prober-1": 1} | {f"tor-0-{tor}": 3 for tor in range(4)}
    assert (len(ports), ports["tor-0-2"]["border-0"]) == (2 + 4, 3)


def test_a_stutter_is_many_short_pauses() -> None:
    pause = ProcessFailure(at=1, lasts=2.25, kind="pause", process="prober-0", every=1, active=0.5)
    assert pause.spells(60) == [(1, 1.5), (2, 2.5), (3, 3.25)]


def test_saved_results_add_up_with_each_scenario_counted_once(tmp_path) -> None:
    found = Timing("event 0", "link", 0.01, True, 10, 2.0, "critical loss", True, False)
    missed = Timing("event 0", "link", 0.01, True, 10, math.inf, "", False, True)
    first, second = Findings("a", [found], 0, 0, []), Findings("b", [missed], 2, 1, [Problem("alerts_in_time", "late")])
    report.save([first], tmp_path / "1.json")
    report.save([first, second], tmp_path / "2.json")
    result = CliRunner().invoke(app, ["campaign-report", *map(str, tmp_path.iterdir()), "--check", "alerts_in_time"])
    lines = {" ".join(line.split()) for line in result.stdout.splitlines()}
    assert result.exit_code == 1
    assert lines >= {
        "b: alerts_in_time: late",
        "all but ports 2 1 50.00% 0 1 2.00 s never never 1",
        "links and ports named as such: 1 of 2 (50.00%)",
        "sound switches named: 1; false alert events of any sort: 2",
        "failed alerts_in_time: 1 times, in 1 scenarios",
        "1 of 2 scenarios passed every check",
    }
