"""Networks from topology files. `benchmarks/each_switch.py` does the same for every switch and way."""

from pathlib import Path

import pytest

from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight_lab.sim.simulation import Simulation

FILES = sorted((Path(__file__).parents[3] / "drills" / "topologies").glob("*.yaml"))


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_quiet_loss_on_a_tor_and_then_on_a_spine_is_named(file: Path) -> None:
    quiet = on_topology(file)
    spine, tor = "spine1", next(name for name in quiet.fabric.switches() if quiet.fabric.tier_of(name) == "tor")
    events = [
        {"at": 1, "kind": "loss", "switch": tor, "rate": 0.001, "direction": "down", "stage": "egress"},
        {"at": 4, "kind": "loss", "switch": spine, "rate": 0.001, "direction": "up"},
    ]
    scenario = Scenario.model_validate(quiet.model_dump(exclude_unset=True) | {"duration": 15, "events": events})
    assert findings_of(Simulation(scenario).run(), CAMPAIGN_CHECKS).problems == []


@pytest.mark.parametrize(
    ("name", "unobserved", "partial", "untested"),
    [
        ("empty-rack", set(), set(), "links that are shut"),
        ("prober-under-leaf", set(), set(), "tested only together, on: leaf1"),
        ("two-ips-peer-link", set(), set(), "one level: leaf1 to leaf2, leaf3 to leaf4"),
    ],
)
def test_what_is_not_probed_is_reported_and_the_rest_is_healthy(name, unobserved, partial, untested) -> None:
    scenario = on_topology(FILES[0].with_stem(name)).model_copy(update={"duration": 12})
    reading = next(reading for reading in Simulation(scenario).run(until=12).coverage if reading.seen_at == 12)
    assert (reading.unobserved, reading.partial) == (unobserved, partial)
    assert any(caveat.endswith(untested) for caveat in reading.caveats)


def run_on(name: str, duration: int, *events: dict, seed: int = 1) -> Record:
    fields = on_topology(FILES[0].with_stem(name)).model_dump(exclude_unset=True)
    return Simulation(Scenario.model_validate(fields | {"seed": seed, "duration": duration, "events": events})).run()


def test_quiet_loss_at_an_empty_racks_tor_is_paged() -> None:
    record = run_on("empty-rack", 6, {"at": 2, "kind": "loss", "switch": "leaf5", "rate": 0.001, "direction": "down"})
    assert {(alert.switch, alert.severity) for alert in record.claims} == {("leaf5", "critical")}


def test_quiet_loss_at_an_empty_racks_tor_is_paged_behind_policed_mirrors() -> None:
    mirrors = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 5000, "burst": 200}
    record = run_on("empty-rack", 12, mirrors, {"at": 2, "kind": "loss", "switch": "leaf5", "rate": 0.002})
    assert {alert.switch for alert in record.claims} == {"leaf5"} and record.claims[-1].severity == "critical"


def test_a_black_hole_that_takes_the_copies_is_named_at_a_spine_below_a_probers_tor() -> None:
    hole = {"at": 1, "kind": "blackhole", "switch": "spine1", "rate": 0.1, "direction": "down", "stage": "egress"}
    assert {alert.switch for alert in run_on("prober-under-leaf", 4, hole | {"eats_mirror": True}, seed=2).alerts} == {
        "spine1"
    }


def test_an_empty_rack_that_is_switched_off_pages_nobody_and_holds_up_no_other_page() -> None:
    link = {"at": 4, "kind": "loss", "switch": "spine1", "peer": "leaf2", "rate": 0.01}
    record = run_on("empty-rack", 8, {"at": 1, "kind": "switch_off", "switch": "leaf5"}, link)
    assert {frozenset((alert.switch, alert.peer)) for alert in record.alerts} == {frozenset(("spine1", "leaf2"))}
    assert record.alerts[0].seen_at < 8
    assert "leaf5" in next(reading for reading in record.coverage if reading.seen_at == 8).unobserved


def test_loss_towards_the_servers_beside_a_prober_takes_healthy_from_its_tor_and_gets_a_notice() -> None:
    loss = {"at": 9, "kind": "loss", "switch": "leaf1", "rate": 0.001, "stage": "egress"}
    record = run_on("prober-under-leaf", 19, *(loss | {"peer": f"srv1-{number}"} for number in range(1, 5)))
    before, after = (next(reading for reading in record.coverage if reading.seen_at == at) for at in (9, 19))
    assert "leaf1" not in before.not_healthy and after.partial == {"leaf1"}
    assert any("between it and its hosts" in caveat for caveat in after.caveats)


def test_the_servers_beside_a_prober_tell_its_tors_loss_from_that_of_every_spine() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "leaf1", "rate": 0.003, "direction": "down", "stage": "egress"}
    assert {alert.switch for alert in run_on("prober-under-leaf", 7, loss).alerts} == {"leaf1"}


def test_loss_at_the_port_of_a_server_beside_a_prober_is_paged() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "leaf1", "peer": "srv1-1", "rate": 0.05, "stage": "egress"}
    assert {alert.switch for alert in run_on("prober-under-leaf", 4, loss).alerts} == {"leaf1"}


def test_a_probers_tor_is_not_healthy_while_the_servers_beside_it_are_off() -> None:
    record = run_on("prober-under-leaf", 10, *({"at": 0, "kind": "host_off", "host": f"srv1-{n}"} for n in range(1, 5)))
    reading = next(reading for reading in record.coverage if reading.seen_at == 10)
    assert (reading.partial, reading.notices, record.alerts) == ({"leaf1"}, frozenset(), [])


def test_the_loss_of_a_prober_that_has_a_switch_to_itself_names_both_and_pages_neither() -> None:
    loss = {"at": 2, "kind": "prober_loss", "prober": "prober-1", "rate": 0.02, "direction": "down"}
    record = run_on("two-probers-each-under-own-leaf", 8, loss)
    assert record.alerts == []
    assert any("its NIC, its cable or svc2" in caveat for reading in record.coverage for caveat in reading.caveats)


def test_a_spine_that_each_prober_reaches_by_another_link_is_tried_by_both() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "spine2", "rate": 0.001, "direction": "up", "stage": "egress"}
    record = run_on("two-probers-each-under-own-leaf", 4, loss)
    assert {(alert.switch, alert.peer) for alert in record.alerts} == {("spine2", None)}


def test_a_dead_spine_is_named_though_no_loopback_may_take_another_probers_way_round_it() -> None:
    record = run_on("two-probers-each-under-own-leaf", 6, {"at": 2, "kind": "switch_down", "switch": "spine1"})
    assert {(alert.switch, alert.kind) for alert in record.alerts} == {("spine1", "down")}


def test_what_a_probers_only_switch_eats_on_the_way_in_is_paged() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "svc2", "rate": 0.05, "direction": "down", "eats_mirror": True}
    assert {alert.switch for alert in run_on("two-probers-each-under-own-leaf", 4, loss).alerts} == {"svc2"}


def test_the_death_of_a_probers_only_switch_is_paged() -> None:
    record = run_on("two-probers-each-under-own-leaf", 12, {"at": 2, "kind": "switch_down", "switch": "svc1"})
    assert {alert.switch for alert in record.alerts} == {"svc1"}


@pytest.mark.parametrize(("stage", "rate"), [("ingress", 0.004), ("egress", 1)])
def test_a_fault_on_one_member_of_a_bundle_is_put_on_that_bundle(stage: str, rate: float) -> None:
    fault = {"at": 2, "kind": "loss", "switch": "spine1", "peer": "leaf2", "member": 0, "stage": stage, "rate": rate}
    record = run_on("parallel-links", 12, fault, seed=100)
    assert {frozenset((alert.switch, alert.peer)) for alert in record.alerts} == {frozenset(("spine1", "leaf2"))}


def test_a_prober_with_a_switch_to_itself_does_not_get_it_paged_while_a_spine_loses_too() -> None:
    spine = {"at": 6, "kind": "loss", "switch": "spine2", "rate": 0.003, "direction": "up"}
    prober = {"at": 7, "kind": "prober_loss", "prober": "prober-1", "rate": 0.003}
    record = run_on("two-probers-each-under-own-leaf", 19, spine, prober, seed=315)
    assert {alert.switch for alert in record.alerts} == {"spine2"}


def test_a_switch_whose_only_uplink_is_shut_is_not_said_to_have_all_its_links_shut() -> None:
    record = run_on("probers-in-racks", 8, {"at": 1, "kind": "link_down", "switch": "tor1-1", "peer": "leaf1-2"})
    said = {caveat for reading in record.coverage for caveat in reading.caveats if "all of its links" in caveat}
    assert said and all("towards the probers" in caveat for caveat in said)


EATS_FROM_ABOVE = {"switch": "spine1", "rate": 0.01, "direction": "down", "eats_mirror": True}


@pytest.mark.parametrize(
    ("name", "fault", "dark", "link"),
    [
        ("probers-in-racks", {"switch": "leaf1-1", "peer": "tor1-1", "rate": 0.004}, [], ("leaf1-1", "tor1-1")),
        ("two-probers-each-under-own-leaf", EATS_FROM_ABOVE, ["svc1"], ("spine1", "svc2")),
    ],
    ids=["the only link that is probed", "the only link that is mirrored"],
)
def test_a_link_that_no_other_can_be_compared_with_is_not_told_from_its_switch(name, fault, dark, link) -> None:
    mirrors = [{"at": 0, "kind": "mirror_off", "switch": switch} for switch in dark]
    record = run_on(name, 7, {"at": 4, "kind": "loss"} | fault, *mirrors)
    assert [timing.names_part for timing in findings_of(record).timings] == [True]
    page = record.firing[0]
    if page.either is None:  # the link behind the dark mirror was already shown to lose too, as it does
        assert dark and (page.switch, page.peer) == (fault["switch"], None)
    else:
        assert {(cause.kind, *cause.switches) for cause in page.either.causes} == {("link", *link), ("fault", link[0])}


@pytest.mark.parametrize("peer", [None, "svc2"])
def test_a_page_that_comes_before_the_link_behind_a_dark_mirror_is_weighed_lists_both_causes(peer) -> None:
    fault, dark = {"at": 4, "kind": "loss", "peer": peer}, {"at": 0, "kind": "mirror_off", "switch": "svc1"}
    page = run_on("two-probers-each-under-own-leaf", 7, fault | EATS_FROM_ABOVE, dark, seed=3).firing[0]
    causes = {(cause.kind, *cause.switches) for cause in page.either.causes}
    assert causes == {("link", "spine1", "svc2"), ("fault", "spine1")}


def test_a_dead_member_that_no_loopback_takes_is_not_called_slight_nor_a_full_queue() -> None:
    fault = {"at": 10, "kind": "loss", "switch": "spine1", "peer": "leaf2", "member": 1, "stage": "ingress", "rate": 1}
    claims = run_on("parallel-links", 16, fault, seed=105).claims
    assert claims and all(claim.loss > 0.5 / 4 and claim.either is None for claim in claims)


def test_a_member_that_eats_replies_does_not_get_the_tor_below_it_paged_as_a_whole() -> None:
    fault = {"at": 2, "kind": "loss", "switch": "spine1", "peer": "leaf4", "member": 0, "rate": 0.01}
    record = run_on("parallel-links", 9, fault | {"eats_mirror": True}, seed=5)
    assert {frozenset((alert.switch, alert.peer)) for alert in record.alerts} == {frozenset(("spine1", "leaf4"))}


def test_a_rack_straight_under_the_spines_is_named_by_a_cell_that_does_not_have_them() -> None:
    loss = {"at": 2, "kind": "loss", "switch": "rail2", "rate": 0.01, "direction": "down", "eats_mirror": True}
    fields = on_topology(FILES[0].with_stem("unlike-depth")).model_dump(exclude_unset=True)
    scenario = Scenario.model_validate(fields | {"duration": 6, "events": [loss], "probing": {"cell_size": 5}})
    assert len((simulation := Simulation(scenario)).site.cells) == 3
    assert {alert.switch for alert in simulation.run().alerts} == {"rail2"}


def test_a_member_that_drops_every_reply_is_put_on_its_bundle() -> None:
    fault = {"at": 2, "kind": "loss", "switch": "leaf2", "peer": "spine2", "member": 1, "stage": "egress", "rate": 1}
    record = run_on("parallel-links", 5, fault, seed=7)
    assert {frozenset((alert.switch, alert.peer)) for alert in record.alerts} == {frozenset(("spine2", "leaf2"))}


def test_a_member_that_eats_every_reply_at_the_spine_does_not_get_the_tor_paged_as_a_whole() -> None:
    fault = {"at": 2, "kind": "loss", "switch": "spine2", "peer": "leaf2", "member": 1, "rate": 1, "eats_mirror": True}
    record = run_on("parallel-links", 7, fault, seed=7)
    assert {frozenset((alert.switch, alert.peer)) for alert in record.alerts} == {frozenset(("spine2", "leaf2"))}


def test_a_tor_that_takes_a_members_share_of_its_replies_itself_is_paged_as_a_whole() -> None:
    fault = {"at": 2, "kind": "blackhole", "switch": "leaf2", "direction": "up", "rate": 0.25}
    assert {(alert.switch, alert.peer) for alert in run_on("parallel-links", 5, fault).alerts} == {("leaf2", None)}


def test_a_rack_straight_under_the_top_switches_is_not_called_dead_when_it_may_be_off() -> None:
    events = [{"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}]
    events.append({"at": 3, "kind": "switch_off", "switch": "rail1"})
    fields = on_topology(FILES[0].with_stem("pairs-and-rails")).model_dump(exclude_unset=True)
    fields |= {"seed": 201, "duration": 7, "events": events, "probing": {"cell_size": 6}}
    assert findings_of(Simulation(Scenario.model_validate(fields)).run()).false_alerts == 0


def test_a_far_tor_is_named_while_its_prober_has_only_one_leaf() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "tor4-1", "rate": 0.01, "direction": "down", "stage": "egress"}
    off = {"at": 1, "kind": "switch_off", "switch": "leaf2-2"}
    record = run_on("probers-in-racks", 9, loss | {"eats_mirror": True}, off, seed=202)
    assert {alert.switch for alert in record.alerts} == {"tor4-1"}
