"""Faults on one member of a bundle. All the pinned loopbacks of one prober take the same member."""

from pathlib import Path
from random import Random

import pytest

from hopsight_lab.checks import coverage, detection, evidence, precision
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns.wirings import empty_racks
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01}
OF_PAGES = [
    evidence.no_false_alerts,
    evidence.alert_evidence,
    precision.every_alert_precise,
    detection.alerts_in_time,
    coverage.overdue_never_healthy,
]
UP_FROM_TOR = {"kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-0", "stage": "ingress"}


def run(members: int, duration: int, *events: dict, **others: object) -> Record:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC | {"parallel_links": members}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events} | others))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(simulation, "_length_s", lambda: duration)
        return simulation.run()


def run_on_three_levels(members: int, duration: int, *events: dict, seed: int = 1) -> Record:
    fabric = {"file": str(Path(__file__).parent / "wirings" / f"bundles-of-{members}.yaml")}
    noise = NOISE | {"mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
    return run(members, duration, *events, fabric=fabric, noise=noise, seed=seed)


def links_named(record: Record) -> set[frozenset[str | None]]:
    return {frozenset((alert.switch, alert.peer)) for alert in record.claims}


@pytest.mark.parametrize(("member", "rate"), [(0, 0.3), (1, 0.3), (2, 0.02), (3, 1)])
def test_a_member_that_drops_large_packets_on_their_way_up_is_paged(member: int, rate: float) -> None:
    record = run(4, 13, UP_FROM_TOR | {"at": 1, "member": member, "rate": rate, "min_bytes": 1000})
    assert links_named(record) == {frozenset(("leaf-0-0", "tor-0-0"))}
    assert findings_of(record, OF_PAGES).problems == []


def test_the_alerts_for_members_stay_open_when_a_prober_dies() -> None:
    corrupts = {"at": 2, "kind": "corruption", "switch": "spine0", "peer": "leaf10", "member": 0, "rate": 0.1}
    drops = {"at": 2, "kind": "loss", "switch": "leaf01", "peer": "tor00", "member": 0, "rate": 0.1, "min_bytes": 1000}
    record = run_on_three_levels(4, 62, corrupts, drops, {"at": 8, "for": 54, "kind": "pause", "process": "prober-0"})
    assert [str(alert) for alert in record.alerts if alert.state == "resolved"] == []
    assert len(record.firing) == 2


@pytest.mark.parametrize("seed", [1, 17])
def test_a_dead_member_is_not_put_on_the_drained_bundle_beside_it(seed: int) -> None:
    drain = {"at": 3, "kind": "link_down", "switch": "tor10", "peer": "leaf11"}
    dead = {"at": 12, "kind": "loss", "switch": "leaf10", "peer": "tor10", "member": 0, "rate": 1, "eats_mirror": True}
    record = run_on_three_levels(2, 28, drain, dead, seed=seed)
    assert record.claims, "no page came"
    assert links_named(record) == {frozenset(("leaf10", "tor10"))}
    assert findings_of(record, OF_PAGES).problems == []


def test_loopbacks_that_were_to_be_routed_home_prove_nothing_by_dying_on_a_drained_bundle() -> None:
    drain = {"at": 1, "kind": "link_down", "switch": "tor10", "peer": "leaf11"}
    lossy = {"at": 6, "kind": "loss", "switch": "leaf10", "peer": "tor10", "member": 2, "rate": 0.5, "min_bytes": 1000}
    record = run_on_three_levels(4, 20, drain, lossy)
    assert links_named(record) == {frozenset(("leaf10", "tor10"))}


def test_a_drained_bundle_that_comes_back_dead_is_paged() -> None:
    drain = {"at": 1, "for": 5, "kind": "link_down", "switch": "tor-0-0", "peer": "leaf-0-0"}
    dead = [UP_FROM_TOR | {"at": 5.9, "rate": 1, "stage": stage} for stage in ("ingress", "egress")]
    record = run(2, 17, drain, dead[0] | {"eats_mirror": True}, dead[1])
    assert links_named(record) == {frozenset(("leaf-0-0", "tor-0-0"))}


def test_sound_bundles_are_healthy() -> None:
    record = run(4, 12)
    assert not record.alerts and not record.coverage[-1].partial | record.coverage[-1].unobserved


def test_an_empty_rack_below_bundles_is_not_healthy_since_no_probe_spreads_over_their_members_downwards() -> None:
    wiring = topology_of(Scenario.model_validate({"duration": 1, "fabric": FABRIC | {"parallel_links": 2}}))
    empty_racks(wiring, Random(0))
    scenario = Scenario.model_validate({"duration": 12, "fabric": {"wiring": wiring.model_dump(exclude_unset=True)}})
    reading = next(reading for reading in Simulation(scenario).run().coverage if reading.seen_at == 12)
    assert reading.partial == set(scenario.fabric.empty_racks) != set()


def test_tors_below_bundles_earn_healthy_by_marked_loopbacks_where_the_baseline_is_cut() -> None:
    fields = {"duration": 20, "fabric": FABRIC | {"parallel_links": 2}, "probing": {"max_gbit": 0.03}}
    readings = Simulation(Scenario.model_validate(fields)).run().coverage
    assert any(not reading.partial | reading.unobserved for reading in readings)


def test_a_dead_member_in_each_of_a_tors_bundles_is_put_on_its_bundle() -> None:
    dead = UP_FROM_TOR | {"at": 2, "member": 0, "rate": 1, "eats_mirror": True}
    record = run(2, 14, dead, dead | {"switch": "leaf-0-1"})
    assert links_named(record) == {frozenset((leaf, "tor-0-0")) for leaf in ("leaf-0-0", "leaf-0-1")}


def test_what_a_leaf_eats_is_not_put_on_its_twin_whose_bundle_to_that_tor_is_drained() -> None:
    drain = {"at": 1.2, "kind": "link_down", "switch": "tor10", "peer": "leaf11"}
    dead = {"at": 4.8, "kind": "blackhole", "switch": "leaf10", "peer": "tor10", "member": 0, "rate": 1}
    record = run_on_three_levels(2, 9, drain, dead | {"stage": "egress", "eats_mirror": True}, seed=83510028)
    assert links_named(record) == {frozenset(("leaf10", "tor10"))}


def test_replies_that_an_unmirrored_leaf_eats_are_not_put_on_the_ports_of_their_hosts() -> None:
    drain = {"at": 1.2, "kind": "link_down", "switch": "tor10", "peer": "leaf11"}
    dead = {"at": 4.8, "kind": "blackhole", "switch": "leaf10", "peer": "tor10", "member": 0, "rate": 1}
    dark = {"at": 0.2, "kind": "mirror_off", "switch": "leaf10"}
    record = run_on_three_levels(2, 10, drain, dead | {"eats_mirror": True}, dark)
    assert not any(("last_hop_loss", "tor10") in reading.notices for reading in record.coverage)
