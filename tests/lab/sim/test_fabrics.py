"""Several fabrics in one cluster, the links between buildings, and a topology with no hosts."""

from pathlib import Path

import pytest
import yaml

from hopsight.topology.containerlab import import_containerlab
from hopsight_lab.answers.desk import Desk
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation
from tests.topology.test_containerlab import LABS

FLEETS = Path(__file__).parents[3] / "drills" / "topologies" / "fleets"
LINK = {"switch": "a-spine1", "peer": "b-spine1"}


def wiring_of(name: str) -> dict:
    return yaml.safe_load((FLEETS / f"{name}.yaml").read_text())


def run(wiring: dict, duration: float, *events: dict, seed: int = 1) -> Record:
    fields = {"seed": seed, "duration": duration, "fabric": {"wiring": wiring}, "events": events}
    return Simulation(Scenario.model_validate(fields)).run(until=duration)


def paged(record: Record) -> list[tuple[str, ...]]:
    return [tuple(sorted(filter(None, (alert.switch, alert.peer)))) for alert in record.firing]


def reading_at(record: Record, at: float):
    return next(reading for reading in record.coverage if reading.seen_at >= at)


@pytest.mark.parametrize("how", [{"stage": "egress"}, {"stage": "ingress", "eats_mirror": True}])
def test_the_promised_loss_on_a_link_between_buildings_pages_in_time(how) -> None:
    record = run(wiring_of("two-buildings"), 12, {"at": 2, "kind": "loss", "rate": 0.001} | LINK | how)
    assert paged(record) == [("a-spine1", "b-spine1")] and record.firing[0].severity == "critical"


def test_a_fault_of_the_whole_far_switch_is_not_put_on_the_link() -> None:
    record = run(wiring_of("two-buildings"), 12, {"at": 2, "kind": "loss", "rate": 0.002, "switch": "b-spine1"})
    assert paged(record) == [("b-spine1",)]


def test_a_link_between_buildings_that_is_shut_gets_a_notice_and_no_page() -> None:
    record = run(wiring_of("two-buildings"), 24, {"at": 2, "for": 12, "kind": "link_down"} | LINK)
    assert not record.firing and reading_at(record, 12).notices == {("unreachable", "a-spine1")}
    assert not reading_at(record, 12).not_healthy and not reading_at(record, 20).notices


def test_one_buildings_failed_prober_blinds_only_that_building() -> None:
    events = {"at": 1, "kind": "kill", "process": "prober-1"}, {"at": 11, "kind": "loss", "rate": 0.001} | LINK
    record = run(wiring_of("two-buildings"), 21, *events)
    reading, second = reading_at(record, 10.5), {"b-spine1", "b-spine2", "b-tor1", "b-tor2"}
    assert reading.not_healthy == reading.unobserved == second and reading.notices == {("blind", "")}
    assert paged(record) == [("a-spine1", "b-spine1")]


def test_every_fabric_is_healthy_when_quiet() -> None:
    for name in ("front-and-back", "underlay"):
        assert not (reading := reading_at(run(wiring_of(name), 10), 10)).not_healthy and not reading.notices
    assert any("only loopbacks test the fabric" in caveat for caveat in reading.caveats)


@pytest.mark.parametrize(
    ("seed", "ends"), [(83700102, ("spine-0-0", "spine-0-2")), (83700104, ("leaf-1-0", "leaf-3-0"))]
)
def test_a_link_between_buildings_is_paged_where_its_ends_are_in_different_cells(seed: int, ends: tuple) -> None:
    drawn = draw_scenario("buildings", seed)
    fault = {"at": 1, "kind": "loss", "switch": ends[0], "peer": ends[1], "rate": 0.01, "stage": "egress"}
    fields = {"seed": 1, "duration": 6, "fabric": drawn.fabric, "events": [fault], "probing": {"cell_size": 8}}
    simulation = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1}}))
    assert len({simulation.site.cells.of_switch[simulation.site.fabric.number[end]] for end in ends}) == 2
    assert paged(simulation.run(until=6)) == [ends]


def bare_rails(rails: int, probers: int) -> dict:
    own = {f"prober-{n}": f"10.0.0.{n + 1}" for n in range(probers)}
    hosts = {f"gpu{n}": [f"10.2.{rail}.{n + 1}" for rail in range(rails)] for n in range(4)}
    switches = [
        {"name": f"rail{n}", "address": f"10.1.0.{n + 1}", "mac": f"02:00:00:00:00:0{n}", "mirror": {}}
        | {"ports": [*own, *hosts]}
        for n in range(rails)
    ]
    return {"probers": own, "hosts": hosts, "switches": switches}


@pytest.mark.parametrize("kind", ["switch_down", "switch_off"])
@pytest.mark.parametrize("rails", [["rail0"], ["rail0", "rail1"]])
def test_a_rail_that_stops_is_paged_as_dead_or_off(rails: list[str], kind: str, causes_paged) -> None:
    record = run(bare_rails(3, probers=1), 13, *({"at": 3, "kind": kind, "switch": rail} for rail in rails))
    assert sorted((alert.switch, alert.kind) for alert in record.firing) == [(rail, "down") for rail in rails]
    assert all(("switched_off", rail) in set().union(*causes_paged(record)) for rail in rails)


@pytest.mark.parametrize("rails", [4, 3], ids=["that has another rail", "that has no other"])
def test_a_rail_that_drops_probes_for_its_hosts_before_it_copies_them_is_told_from_its_prober(rails: int) -> None:
    fault = {"at": 1, "kind": "loss", "switch": "rail0", "rate": 0.01, "direction": "down", "stage": "egress"}
    record = run(bare_rails(rails, probers=2), 11, fault | {"eats_mirror": True})
    assert [alert.switch for alert in record.firing] == ["rail0"]


def test_the_promised_loss_towards_a_rack_of_two_hosts_pages_in_time() -> None:
    fault = {"at": 1, "kind": "loss", "switch": "b-tor2", "rate": 0.001, "direction": "down", "stage": "egress"}
    for seed in range(12):
        record = run(wiring_of("two-buildings"), 11, fault, seed=seed)
        assert any(alert.severity == "critical" for alert in record.claims), "it was not paged in time"


def test_the_promised_loss_towards_a_rack_of_one_host_pages_in_time() -> None:
    wiring = wiring_of("two-buildings")
    del wiring["hosts"][wiring["switches"][-1]["ports"].pop()]
    fault = {"at": 1, "kind": "loss", "switch": "b-tor2", "rate": 0.001, "direction": "down", "stage": "egress"}
    for seed in range(24):
        record = run(wiring, 11, fault, seed=seed)
        assert any(alert.severity == "critical" for alert in record.claims), "it was not paged in time"


def test_coverage_says_that_a_small_racks_page_may_be_late() -> None:
    small, none = (reading_at(run(wiring_of(name), 4), 4).caveats for name in ("two-buildings", "underlay"))
    assert [any("nic_cap allows too few probes" in text for text in each) for each in (small, none)] == [True, False]


def test_rails_that_are_dead_or_lossy_are_not_told_as_their_probers_loss() -> None:
    events = [{"at": 1, "kind": "switch_down", "switch": rail} for rail in ("rail0", "rail1")]
    loss = {"at": 1, "kind": "loss", "direction": "down"}
    events += [loss | {"switch": "rail2", "rate": 0.12, "stage": "egress", "burst_ms": 5, "eats_mirror": True}]
    record = run(bare_rails(4, 1), 16, *events, loss | {"switch": "rail3", "rate": 0.035})
    assert not any(kind == "prober_loss" for reading in record.coverage for kind, _ in reading.notices)


def test_the_two_planes_of_a_containerlab_file_run() -> None:
    wiring = import_containerlab(LABS / "two-planes.clab.yml", [])[0].model_dump()
    fault = {"at": 2, "kind": "loss", "rate": 0.001, "switch": "p1-spine", "direction": "up"}
    assert [alert.switch for alert in run(wiring, 12, fault).firing] == ["p1-spine"]


def test_the_campaigns_draw_faults_between_buildings_beside_routine_work_and_failing_probers() -> None:
    def has_all(scenario: Scenario) -> bool:
        levels, kinds = scenario.fabric.levels, {event.kind for event in scenario.events}
        links = [event for event in scenario.events if event.kind == "loss" and event.peer in levels]
        return any(levels[it.switch] == levels[it.peer] for it in links) and {"kill", "host_stall"} <= kinds

    assert any(has_all(draw_scenario("buildings", seed)) for seed in range(12))
    assert {len(draw_scenario("back-ends", seed).fabric.fabrics) for seed in range(4)} == {2}
    assert not draw_scenario("underlay", 0).fabric.topology.hosts


@pytest.mark.parametrize("first", [{"rate": 0.0003}, {"rate": 0.005, "peer": "a-tor1", "stage": "egress"}])
def test_a_link_between_buildings_is_paged_beside_another_fault_of_its_near_end(first: dict) -> None:
    second = {"at": 16, "kind": "loss", "switch": "b-spine1", "peer": "a-spine1", "rate": 0.05, "stage": "egress"}
    record = run(wiring_of("two-buildings"), 26, {"at": 0, "kind": "loss", "switch": "a-spine1"} | first, second)
    assert record.firing[0].seen_at < 16
    assert any(it.severity == "critical" and "b-spine1" in (it.switch, it.peer) for it in record.claims)


def test_a_pause_on_a_link_between_buildings_is_named() -> None:
    storm = {"at": 1, "kind": "pfc_storm", "hold_ms": 30, "hops": 0} | LINK
    fields = {"seed": 1, "duration": 14, "fabric": {"wiring": wiring_of("two-buildings")}, "events": [storm]}
    simulation = Simulation(Scenario.model_validate(fields | {"classes": ["default", "storage"], "lossless": True}))
    assert any(reading.pauses for reading in simulation.run(until=14).coverage), "no pause was named"


@pytest.mark.parametrize(("near", "far"), [("spine1", "leaf2"), ("leaf2", "spine1")], ids=["down", "up"])
def test_an_underlays_link_that_is_dead_one_way_gets_its_notice_and_is_no_path(near, far) -> None:
    event = {
        "at": 6,
        "kind": "loss",
        "rate": 1,
        "switch": near,
        "peer": far,
        "stage": "egress",
        "expect": "not_healthy",
    }
    fields = {"seed": 1, "duration": 30, "fabric": {"wiring": wiring_of("underlay")}, "events": [event]}
    desk, verdicts, notices = Desk(Scenario.model_validate(fields)), {}, {}

    def watch(at: float, picture) -> None:
        desk.look(at, picture)
        if at in (5, 10, 20, 28):
            verdicts[at] = (report := desk.drain(["spine2:leaf2"], at - 3)) and report.verdict
            notices[at] = [(it.kind, it.switch, it.peer) for it in picture.notices]

    record = desk.run(watch)
    assert all({"spine1", "leaf2"} <= reading.not_healthy for reading in record.coverage if 16 <= reading.seen_at <= 30)
    assert [verdicts[at] == "safe" for at in (5, 10, 20, 28)] == [True, False, False, False]
    assert notices[20] == notices[28] == [("unreachable", "spine1", "leaf2")]


def test_an_underlays_link_that_drops_all_ipv6_downwards_is_paged_or_gets_a_notice() -> None:
    def with_ipv6(address: str) -> list[str]:
        return [address, f"2001:db8::{address.replace('.', ':')}"]

    wiring = wiring_of("underlay")
    wiring["probers"] = {name: with_ipv6(address) for name, address in wiring["probers"].items()}
    wiring["switches"] = [switch | {"address": with_ipv6(switch["address"])} for switch in wiring["switches"]]
    fault = {"at": 6, "kind": "loss", "rate": 1, "switch": "spine1", "peer": "leaf2", "stage": "egress", "family": 6}
    record = run(wiring, 22, fault)
    assert "leaf2" in reading_at(record, 20).not_healthy
    assert record.firing or reading_at(record, 20).notices, "nothing tells of it"
