"""The topology changes while the system runs: see journal/live-topology.md."""

import gc
import weakref
from collections import Counter

import numpy as np
import pytest
from false_statements import with_events

from hopsight.base.records import Coverage, Reason
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.cells.seat import Seat
from hopsight.localizer.evidence.policers import REPLIES
from hopsight.topology.load import build_fabric
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.network.churn import Edit, edited, steps_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CHECKS
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 12}
ONE_CELL, THREE_CELLS = {"headroom": 1}, {"headroom": 1, "cell_size": 8}


def simulation(duration: float, probing: dict, *events: dict, churn: dict | None = None) -> Simulation:
    fields = {"duration": duration, "fabric": FABRIC, "probing": probing, "events": events}
    return Simulation(Scenario.model_validate(fields | {"topology_churn": churn or {}}))


def loss(at: float, seconds: float, switch: str, rate: float = 0.01) -> dict:
    return {"at": at, "for": seconds, "kind": "loss", "switch": switch, "rate": rate, "direction": "down"}


@pytest.fixture
def no_tail(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Simulation, "_length_s", lambda run: run.scenario.duration)


def test_a_host_with_two_nics_on_its_tor_moves_with_both():
    told, host = topology_of(Scenario(duration=1, fabric=FABRIC)), "host-0-0-0"
    told.hosts[host].append("192.0.2.77")
    tor = next(switch for switch in told.switches if switch.name == "tor-0-0")
    tor.ports, tor.chips = [*tor.ports, host], []
    moved = build_fabric(edited(told, (Edit(unlinked=(host, "tor-0-0"), linked=(host, "tor-1-1")),)))
    assert [moved.names[tor] for tor in moved.nic_switch[np.array(moved.nic_host) == host]] == 2 * ["tor-1-1"]


def test_the_lab_leaves_the_rack_of_a_host_that_an_event_names_alone():
    off = {"at": 0, "kind": "host_off", "host": "host-1-1-2"}
    fields = {"duration": 100, "fabric": FABRIC, "events": [off], "topology_churn": {"host_every": 1}}
    assert "host-1-1-" not in str(steps_of(Scenario.model_validate(fields)))


def test_hosts_come_go_and_move_with_no_gap_in_probing_and_no_switch_the_worse_for_it():
    run = simulation(18, THREE_CELLS, churn={"host_every": 2})
    steps = steps_of(run.scenario)
    touched = {name for step in steps for name in (*step.edits[0].unlinked, *step.edits[0].linked)}
    doubted = Counter[str]()

    def watch(at, picture) -> None:
        report = picture.report()
        doubted.update(report.partial + report.unobserved if 8 < at < 18 else ())

    record = run.run(watch)
    nodes = (view := run.ledger.read_coverage()[0].view).nodes
    assert nodes["prober-0"]["topology_changes"] == nodes["prober-1"]["topology_changes"] > len(steps) / 2
    assert view.topology == build_fabric(edited(topology_of(run.scenario), steps[-1].edits)).fingerprint
    assert not any(
        counters.get("batches_not_traced") or counters.get("replies_discarded") for counters in nodes.values()
    )
    sent = np.histogram(record.wire.sent_at, np.arange(0.5, 17.9, 0.05))[0]
    assert sent.min() > 0.6 * np.median(sent)
    assert not record.alerts and doubted.keys() <= touched


def test_faults_are_paged_in_time_while_switches_and_hosts_change_and_nodes_fail():
    failures = [{"at": 6, "for": 4, "kind": "kill", "process": "prober-0"}]
    failures += [{"at": 15, "for": 5, "kind": "kill", "process": "analyzer-1"}]
    faults = loss(4, 14, "tor-1-2", 0.003), loss(14, 14, "spine-0-0", 0.003)
    record = simulation(30, THREE_CELLS, *failures, *faults, churn={"host_every": 2, "switch_every": 8}).run()
    assert not [*map(str, problems_in(record, CHECKS))]
    assert [alert.switch for alert in record.firing] == ["tor-1-2", "spine-0-0"]


@pytest.mark.parametrize("probing", [ONE_CELL, THREE_CELLS], ids=["one cell", "three cells"])
@pytest.mark.usefixtures("no_tail")
def test_a_faulty_switch_that_is_removed_loses_its_alert_and_is_not_healthy_when_it_is_added_again(probing: dict):
    run, healthy_at = simulation(38, probing, loss(0, 38, "tor-1-1")), []
    run.change_topology(3, Edit(gone="tor-1-1"))
    run.change_topology(20)

    def watch(at, picture) -> None:
        report = picture.report()
        if "tor-1-1" in picture.fabric.number.keys() - {*report.faulty, *report.partial, *report.unobserved}:
            healthy_at.append(at)

    told = [alert for alert in run.run(watch).alerts if alert.state != "updated" and alert.seen_at < 38]
    assert [(alert.switch, alert.state) for alert in told] == [
        ("tor-1-1", it) for it in ("firing", "resolved", "firing")
    ]
    assert 3 < told[1].seen_at < 20 < told[2].seen_at
    assert not [at for at in healthy_at if 2 < at < 38]


@pytest.mark.usefixtures("no_tail")
def test_an_alert_stays_open_when_all_its_tors_hosts_leave_the_topology():
    """The fault is on the way down to the hosts, so the loopbacks that still visit the ToR all come home."""
    run = simulation(75, ONE_CELL, loss(0, 75, "tor-1-1") | {"stage": "egress"})
    run.change_topology(4, *(Edit(gone=f"host-1-1-{host}") for host in range(FABRIC["hosts_per_tor"])))
    told = [(alert.switch, alert.state) for alert in run.run().alerts if alert.state != "updated"]
    watched = run.localizers["analyzer-0"].cells[0].decider.watch.evidence.site.fabric
    assert watched.is_empty_rack[watched.number["tor-1-1"]] and told == [("tor-1-1", "firing")]


@pytest.mark.usefixtures("no_tail")
def test_a_faulty_tor_that_moves_to_the_end_of_the_file_keeps_its_alert_and_the_others_stay_watched():
    run = simulation(20, THREE_CELLS, loss(0, 20, "tor-0-1"), loss(4, 16, "tor-1-1"))
    told = topology_of(run.scenario)
    told.switches.sort(key=lambda switch: switch.name == "tor-0-1")
    record = run.run(lambda at, _: run._topologies.apply(build_fabric(told)) if at == 3 else None)
    paged = [(alert.switch, alert.state) for alert in record.alerts if alert.state != "updated"]
    assert paged == [("tor-0-1", "firing"), ("tor-1-1", "firing")] and record.firing[-1].seen_at < 8
    doubted = {it.seen_at: {name for name in it.not_healthy if name.startswith("tor-0")} for it in record.coverage}
    assert [doubted[at] for at in (5, 10, 15, 19)] == 4 * [{"tor-0-1"}]  # at 16 the successor begins to seek the fault


@pytest.mark.parametrize(("seed", "probing"), [(9950, {}), (9951, {}), (9951, {"cell_size": 10})], ids=str)
@pytest.mark.usefixtures("no_tail")
def test_faults_that_begin_just_after_a_planes_spines_became_new_ones_are_paged_rightly(seed: int, probing: dict):
    fields = {"seed": seed, "duration": 11, "fabric": FABRIC | {"tors_per_pod": 6, "spines_per_plane": 2}}
    faults = [loss(6, 5, "tor-1-1", 0.001), loss(6, 5, "leaf-0-1", 0.001) | {"direction": "up"}]
    fields |= {"cluster": {"analyzers": 1}, "probing": probing, "topology_churn": {}, "events": faults}
    told = topology_of((run := Simulation(Scenario.model_validate(fields))).scenario)
    told.switches.sort(key=lambda switch: switch.name.startswith("spine-0"))
    record = run.run(lambda at, _: run._topologies.apply(build_fabric(told)) if at == 4 else None)
    assert {(alert.switch, alert.peer) for alert in record.alerts} == {("tor-1-1", None), ("leaf-0-1", None)}
    assert {alert.switch for alert in record.alerts if alert.severity == "critical"} == {"tor-1-1", "leaf-0-1"}


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.usefixtures("no_tail")
def test_a_tors_loss_is_not_put_on_its_link_to_the_only_plane_that_is_not_new(seed: int):
    fields = {"seed": seed, "duration": 7, "fabric": FABRIC | {"tors_per_pod": 6, "spines_per_plane": 2}}
    fields |= {"cluster": {"analyzers": 1}, "probing": ONE_CELL, "topology_churn": {}}
    run = Simulation(Scenario.model_validate(fields | {"events": [loss(4, 3, "tor-1-1") | {"eats_mirror": seed == 3}]}))
    (told := topology_of(run.scenario)).switches.sort(key=lambda switch: switch.name.startswith("spine-0"))
    record = run.run(lambda at, _: run._topologies.apply(build_fabric(told)) if at == 3 else None)
    assert {(alert.switch, alert.peer) for alert in record.alerts} == {("tor-1-1", None)}
    assert record.firing[0].seen_at < 6


def while_spines_change_places(planes: dict[int, int], *faults: dict):
    """`planes` has, by time, the one whose two spines are swapped in the file."""
    fields = {"seed": 5, "duration": max(planes) + 9, "cluster": {"analyzers": 1}, "probing": ONE_CELL}
    fields |= {"fabric": FABRIC | {"tors_per_pod": 5, "leaves_per_pod": 4, "spines_per_plane": 2, "hosts_per_tor": 8}}
    run = Simulation(Scenario.model_validate(fields | {"topology_churn": {}, "events": faults}))
    told = topology_of(run.scenario)

    def swap(at, _) -> None:
        if at in planes:
            one, other = (n for n, switch in enumerate(told.switches) if switch.name.startswith(f"spine-{planes[at]}"))
            told.switches[one], told.switches[other] = told.switches[other], told.switches[one]
            run._topologies.apply(build_fabric(told))

    return run.run(swap)


def blind_at(record) -> list[float]:
    return [it.seen_at for it in record.coverage if it.seen_at > 2 and any(kind == "blind" for kind, _ in it.notices)]


@pytest.mark.usefixtures("no_tail")
def test_spines_that_keep_changing_hold_no_tors_page():
    record = while_spines_change_places({4: 0, 7: 1, 10: 2}, loss(5, 14, "tor-1-1", 0.05))
    assert {(alert.switch, alert.peer) for alert in record.alerts} == {("tor-1-1", None)}
    assert record.firing[0].seen_at < 8 and not blind_at(record)


@pytest.mark.usefixtures("no_tail")
@pytest.mark.truth.with_args(with_events({"at": 2, "for": 10, "kind": "flaky", "process": "analyzer-0"}))  # held pages
def test_a_leaf_whose_pages_stay_held_makes_its_cell_blind_until_they_are_not():
    run = simulation(20, ONE_CELL)
    told = topology_of(run.scenario)

    def replace_spine(at, _) -> None:
        if at in range(2, 13, 2):
            next(switch for switch in told.switches if switch.name == "spine-0-0").address = f"192.0.2.{at:.0f}"
            run._topologies.apply(build_fabric(told))

    times = blind_at(run.run(replace_spine))
    assert times and 8 < min(times) <= 12 and max(times) < 20


@pytest.mark.parametrize("probing", [ONE_CELL, THREE_CELLS], ids=["one cell", "three cells"])
def test_a_leaf_that_gets_its_first_servers_is_not_healthy_until_a_decider_tests_their_ports(probing: dict):
    run = simulation(1, probing)
    told, versions, cells = topology_of(run.scenario), run._topologies.at_start(), run.site.cells
    cell = int(cells.of_switch[number := run.site.fabric.number["leaf-0-0"]])
    seat, leaf = Seat(versions, cell, 0), next(switch for switch in told.switches if switch.name == "leaf-0-0")
    leaf.ports, leaf.chips, told.hosts["server"] = [*leaf.ports, "server"], [], ["192.0.2.1"]
    run._topologies.apply(build_fabric(told))
    versions.current = versions.build(run._topologies.latest)
    view = seat.view(Coverage(*np.zeros((2, len(cells.switches(cell))), np.uint8)))
    assert [*cells.switches(cell)[view.reasons != Reason.watched]] == [number] and not seat.drift.replaced_at_age_s


@pytest.mark.usefixtures("no_tail")
def test_a_pod_that_a_new_switch_pushes_into_another_cell_keeps_its_alert_and_is_watched_again():
    fields = {"duration": 26, "fabric": FABRIC | {"pods": 4}, "probing": ONE_CELL | {"cell_size": 14}}
    run = Simulation(Scenario.model_validate(fields | {"topology_churn": {}, "events": [loss(0, 26, "tor-2-1")]}))
    run.change_topology(3, Edit(gone="tor-0-2"))
    record = run.run()
    assert [alert.state for alert in record.alerts if alert.state != "updated" and alert.seen_at < 26] == ["firing"]
    last = [reading for reading in record.coverage if 20 <= reading.seen_at <= 25]
    assert [(it.faulty, it.unobserved) for it in last] == 6 * [({"tor-2-1"}, set())]
    assert {name for it in last for name in it.partial} == {"leaf-2-0", "leaf-2-1"}  # masked now and then


@pytest.mark.usefixtures("no_tail")
def test_a_successor_knows_a_policer_that_it_never_met_and_its_forerunner_is_freed_with_no_collection(request):
    run = simulation(16, ONE_CELL)
    run.change_topology(1, Edit(gone="tor-0-0"))
    node, forerunner = run.localizers["analyzer-0"], list[weakref.ref]()
    request.addfinalizer(gc.enable)
    gc.disable()

    def watch(at, picture) -> None:
        if at == 0:
            policers, tor = node.cells[0].decider.watch.evidence.policers, run.site.fabric.number["tor-1-1"]
            policers.limits[REPLIES, tor], policers.policed_at[REPLIES, tor] = 5000, ZERO
            policers.dropping_at[REPLIES, tor] = ZERO
            forerunner.extend(map(weakref.ref, (*node.cells[0].seated[0], node.cells[0].decider.watch.evidence)))

    run.run(watch)
    evidence = node.cells[0].decider.watch.evidence
    limited = np.flatnonzero(np.isfinite(evidence.policers.limits[REPLIES]))
    assert node.counters["deciders_replaced"] == 1 and [*map(evidence.site.name_of, limited)] == ["tor-1-1"]
    assert evidence.policers.dropping_at[REPLIES, limited[0]] == ZERO
    assert [part() for part in forerunner] == [None] * 3


@pytest.mark.parametrize("probing", [ONE_CELL, THREE_CELLS], ids=["one cell", "three cells"])
@pytest.mark.usefixtures("no_tail")
def test_racks_that_go_back_to_a_restarted_prober_stay_observed(probing: dict):
    kills = [{"at": at, "for": 3, "kind": "kill", "process": "prober-0"} for at in (1, 7.1)]
    unobserved = set[str]()

    def watch(at, picture) -> None:
        unobserved.update(picture.unobserved if any(3 <= at - kill["at"] <= 6 for kill in kills) else ())

    simulation(14, probing, *kills).run(watch)
    assert not unobserved


@pytest.mark.usefixtures("no_tail")
def test_a_prober_that_starts_on_a_newer_topology_leaves_its_racks_to_the_others_until_all_have_that(monkeypatch):
    monkeypatch.setattr("hopsight_lab.sim.topologies.PREPARING_S", 3.0)
    monkeypatch.setattr("hopsight_lab.sim.failures.START_UP_S", (1.0, 1.0))
    run = simulation(10, ONE_CELL, {"at": 0.5, "for": 2, "kind": "kill", "process": "prober-0"})
    run.change_topology(3.4, Edit(gone="host-1-1-0"))
    wire = run.run().wire
    nodes = run.ledger.read_coverage()[0].view.nodes
    assert nodes["prober-0"]["probes_sent"] and not any(told.get("batches_not_traced") for told in nodes.values())
    assert np.diff(np.sort(wire.sent_at[(wire.nic >= 0) & (wire.nic < 12) & (wire.sent_at > 3)])).max() < 0.6


@pytest.mark.usefixtures("no_tail")
def test_the_alert_for_a_link_to_a_dead_prober_outlasts_a_change():
    fault = {"at": 1, "kind": "loss", "switch": "border-0", "peer": "prober-0", "rate": 0.05}
    fields = {"duration": 62, "fabric": FABRIC | {"pods": 1}, "cluster": {"analyzers": 1}, "probing": ONE_CELL}
    events = fault, {"at": 5, "kind": "kill", "process": "prober-0"}
    run = Simulation(Scenario.model_validate(fields | {"topology_churn": {}, "events": events}))
    run.change_topology(7, Edit(gone="tor-0-2"))
    told = [(alert.switch, alert.state) for alert in run.run().alerts if alert.state in ("firing", "resolved")]
    assert run.localizers["analyzer-0"].counters["deciders_replaced"] == 1 and told == [("border-0", "firing")]


def test_the_last_releases_alert_for_a_link_to_a_dead_prober_outlasts_a_change(monkeypatch):
    signed = Events._signature
    monkeypatch.setattr(Events, "_signature", lambda *given: signed(*given) | {"signature_peer": None})
    test_the_alert_for_a_link_to_a_dead_prober_outlasts_a_change()


@pytest.mark.parametrize("peer", ["host-1-0-3", "leaf-1-0"])
@pytest.mark.usefixtures("no_tail")
def test_a_link_whose_far_end_is_renamed_pages_no_more(peer: str):
    fault = {"at": 0, "kind": "loss", "switch": "tor-1-0", "peer": peer, "rate": 0.2}
    fault |= {"stage": "egress"} if peer.startswith("host") else {}
    fields = {"duration": 28, "fabric": FABRIC, "cluster": {"analyzers": 1}, "probing": ONE_CELL, "events": [fault]}
    run = Simulation(Scenario.model_validate(fields | {"topology_churn": {}}))
    told = edited(topology_of(run.scenario), (Edit(gone="tor-0-2"),))  # so that a successor begins at once
    renamed = type(told).model_validate_json(told.model_dump_json().replace(f'"{peer}"', '"renamed"'))
    alerts = run.run(lambda at, _: run._topologies.apply(build_fabric(renamed)) if at == 6 else None).alerts
    assert (alerts[0].peer, alerts[-1].peer) == (peer, "renamed")
    assert {(alert.switch, alert.grew) for alert in alerts} == {("tor-1-0", None)}


@pytest.mark.usefixtures("no_tail")
def test_a_tor_that_eats_probes_with_their_copies_is_paged_in_time_below_a_new_leaf():
    fault = loss(5, 10, "tor-1-1", 0.001) | {"eats_mirror": True}
    for seed in (63500002, 63500006, 63500013):
        fields = {"seed": seed, "duration": 15, "fabric": FABRIC, "cluster": {"analyzers": 1}, "topology_churn": {}}
        told = topology_of((run := Simulation(Scenario.model_validate(fields | {"events": [fault]}))).scenario)
        told.switches.sort(key=lambda switch: switch.name == "leaf-1-0")
        record = run.run(lambda at, _, run=run, told=told: at == 3 and run._topologies.apply(build_fabric(told)))
        assert [alert for alert in record.alerts if alert.severity == "critical"], "no page in 10 s"
