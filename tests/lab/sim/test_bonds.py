"""Servers that are bonded to two ToRs under one address. In mlag-one-ip.yaml, leaf1 and leaf2 are such a pair."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from hopsight.localizer.coverage.notices.check import Check, Finding, Rival
from hopsight_lab.checks import evidence, load, notices
from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

PAIRS = Path(__file__).parents[3] / "drills" / "topologies" / "mlag-one-ip.yaml"


def simulation_of(duration: int, *events: dict, file: Path = PAIRS) -> Simulation:
    fields = on_topology(file).model_dump(exclude_unset=True) | {"seed": 1, "duration": duration, "events": events}
    return Simulation(Scenario.model_validate(fields))


def run(simulation: Simulation) -> Record:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(simulation, "_length_s", lambda: simulation.scenario.duration)
        return simulation.run()


def test_a_dead_tor_is_named_and_nothing_is_said_of_its_partner_though_that_loses_half_its_replies() -> None:
    record = run(simulation_of(7, {"at": 2, "kind": "switch_down", "switch": "leaf2"}))
    assert {(alert.switch, alert.kind) for alert in record.alerts} == {("leaf2", "down")}
    assert findings_of(record, [evidence.alert_evidence, notices.notices_true, load.every_nic_probed]).problems == []


def test_loss_at_the_last_hop_names_the_partner_too_and_is_not_told_once_that_is_proved_faulty() -> None:
    site = simulation_of(1).site
    source = SimpleNamespace(find=lambda now: [Finding("last_hop_loss", site.fabric.number["leaf1"], "probes vanish")])
    check, beside_fault = Check(site, 0), Check(site, 0)
    assert "also bonded to leaf2" in check.notices(check.review([source], 1), 1)[0].text
    beside_fault.rival_at[Rival.proved_loss, site.fabric.number["leaf2"]] = 1
    assert beside_fault.review([source], 1) == []


def test_a_dead_tor_is_named_where_no_switch_ends_ip_in_ip() -> None:
    refusal = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    death = {"at": 3, "kind": "switch_down", "switch": "tor1"}
    record = run(simulation_of(13, refusal, death, file=PAIRS.with_stem("pairs-and-rails")))
    assert {alert.switch for alert in record.alerts} == {"tor1"}


def test_a_black_hole_towards_the_hosts_that_takes_the_copies_too_is_named() -> None:
    hole = {"at": 1, "kind": "blackhole", "switch": "leaf1", "rate": 0.1, "direction": "down", "stage": "egress"}
    assert {alert.switch for alert in run(simulation_of(6, hole | {"eats_mirror": True})).alerts} == {"leaf1"}


def test_flows_that_neither_tor_copies_are_put_on_the_one_that_loses_loopbacks_too() -> None:
    hole = {"at": 1, "kind": "blackhole", "switch": "leaf1", "rate": 0.02, "direction": "down", "eats_mirror": True}
    assert {alert.switch for alert in run(simulation_of(6, hole)).alerts} == {"leaf1"}


def test_lost_replies_are_put_on_the_tor_that_they_came_back_by() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "leaf2", "rate": 0.005, "direction": "up"}
    assert {alert.switch for alert in run(simulation_of(6, loss)).alerts} == {"leaf2"}


def test_loss_towards_the_hosts_is_named_though_each_run_is_sprayed_over_both_tors() -> None:
    loss = {"at": 1, "kind": "loss", "switch": "leaf2", "rate": 0.003, "direction": "down", "stage": "egress"}
    record = run(simulation_of(7, loss, {"at": 0, "kind": "rebalance", "switch": "*"}))
    assert {alert.switch for alert in record.alerts} == {"leaf2"}


def test_a_tor_that_its_servers_keep_only_as_a_backup_is_not_healthy() -> None:
    simulation = simulation_of(10)
    fabric, nodes = simulation.site.fabric, simulation._network._tables.nodes
    is_under_leaf1 = fabric.nic_switch == fabric.number["leaf1"]
    nodes["seed"][len(fabric) :][: len(is_under_leaf1)][is_under_leaf1] = 0  # so every flow hashes to that member
    assert run(simulation).coverage[-1].not_healthy == {"leaf2"}
