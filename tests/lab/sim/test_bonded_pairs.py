"""Trouble at both ToRs of a bonded pair, in a fabric of four levels. No copy shows which one a lost probe went to."""

from random import Random

import pytest

from hopsight_lab.checks import detection, evidence, notices, precision
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns.wirings import bond_servers
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}
OF_PAGES = [evidence.no_false_alerts, evidence.alert_evidence, precision.every_alert_precise, detection.alerts_in_time]
ONE, OTHER = "tor-0-0", "tor-0-1"


def run(duration: int, *events: dict, tors: int = 3, seed: int = 1) -> Record:
    wiring = topology_of(Scenario.model_validate({"duration": 1, "fabric": FABRIC | {"tors_per_pod": tors}}))
    bond_servers(wiring, Random(0))
    fields = {"seed": seed, "duration": duration, "fabric": {"wiring": wiring.model_dump(exclude_unset=True)}}
    simulation = Simulation(Scenario.model_validate(fields | {"noise": {"mirror_loss": 0.01}, "events": events}))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(simulation, "_length_s", lambda: duration)
        return simulation.run()


@pytest.mark.parametrize("tors", [2, 3], ids=["the whole pod", "a part of it"])
def test_a_tor_that_is_off_is_not_paged_when_its_partner_dies(tors: int) -> None:
    record = run(
        18, {"at": 1, "kind": "switch_off", "switch": ONE}, {"at": 9, "kind": "switch_down", "switch": OTHER}, tors=tors
    )
    assert {alert.switch for alert in record.alerts} == {OTHER}
    assert findings_of(record, [*OF_PAGES, notices.notices_in_time]).problems == []


def test_a_drained_link_is_not_paged_when_the_same_leafs_link_to_the_partner_dies() -> None:
    drain = {"at": 1, "for": 12, "kind": "link_down", "switch": ONE, "peer": "leaf-0-0"}
    dead = {"at": 6, "for": 7, "kind": "loss", "switch": "leaf-0-0", "peer": OTHER, "stage": "egress", "rate": 1}
    record = run(17, drain, dead, tors=2)
    assert {frozenset((alert.switch, alert.peer)) for alert in record.alerts} == {frozenset(("leaf-0-0", OTHER))}
    assert findings_of(record, [*OF_PAGES, notices.notices_in_time]).problems == []


@pytest.mark.parametrize("tors", [2, 3], ids=["the whole pod", "a part of it"])
def test_when_both_tors_die_no_listed_probe_is_said_to_have_gone_to_the_wrong_one(tors: int) -> None:
    record = run(8, *({"at": 2, "kind": "switch_down", "switch": tor} for tor in (ONE, OTHER)), tors=tors)
    assert {name for alert in record.alerts for name in (alert.switch, *alert.suspects)} >= {ONE, OTHER}
    assert findings_of(record, [evidence.alert_evidence]).problems == []


def test_what_a_tor_eats_for_its_hosts_is_not_put_on_a_partner_that_ends_no_ip_in_ip() -> None:
    hole = {"at": 2, "kind": "blackhole", "switch": OTHER, "rate": 0.02, "direction": "down", "stage": "egress"}
    refusal = {"at": 3, "kind": "decap_limit", "switch": ONE, "per_second": 0}
    assert ONE not in {alert.switch for alert in run(8, refusal, hole | {"eats_mirror": True}).alerts}


@pytest.mark.parametrize("seed", [1, 3, 4, 6])
def test_what_a_tor_eats_is_not_put_on_its_partner_or_a_leaf_when_their_copies_go_missing(seed: int) -> None:
    refusal = {"at": 3, "kind": "decap_limit", "switch": ONE, "per_second": 0}
    hole = {"at": 2, "kind": "blackhole", "switch": OTHER, "rate": 0.02, "direction": "down", "stage": "egress"}
    mirror = {"at": 1.34, "kind": "mirror_loss", "switch": "leaf-0-1", "rate": 0.4}
    gap = {"at": 3.91, "for": 3, "kind": "kill", "process": "analyzer-0"}
    record = run(9, refusal, hole | {"eats_mirror": True}, mirror, gap, seed=seed)
    assert {alert.switch for alert in record.claims} <= {OTHER}
