"""A storm of pause frames names the port where it begins, and its late probes page nobody."""

import pytest

from hopsight_lab.checks import pauses
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
STORM = {"at": 1, "kind": "pfc_storm", "switch": "tor-0-0", "peer": "host-0-0-3"}
NO_TUNNELS = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
STALL = {"at": 0, "kind": "host_stall", "rack": "tor-0-1", "delay_ms": [500, 6000]}
LINK = "tor-0-0:host-0-0-3"


def run(seconds: float, *events: dict, fabric: dict = FABRIC, **fields: object) -> tuple[Record, set[tuple]]:
    """Also gives the kind and place of each warning about delay."""
    fields |= {"seed": 85400003, "duration": seconds, "fabric": fabric, "cluster": {"analyzers": 1}, "events": events}
    simulation = Simulation(Scenario.model_validate({"classes": ["default", "storage"], "lossless": True} | fields))
    warned = set[tuple]()

    def watch(*_: object) -> None:
        warned.update((it.kind, *it.places[0][:2]) for it in simulation.delays if it.source != "spread")

    record = simulation.run(watch, until=seconds)
    assert not [*pauses.pauses_true(record), *pauses.pauses_in_time(record)]
    return record, warned


@pytest.mark.parametrize("families", [[4], [4, 6]])
def test_a_storm_that_spreads_two_hops_names_only_its_port_until_it_ends(families):
    record, warned = run(19, STORM | {"for": 10, "hold_ms": 20}, fabric=FABRIC | {"families": families})
    assert warned == {("pause", *LINK.split(":"))} and not record.alerts
    assert all(len(reading.pauses) == 1 for reading in record.coverage if 7 <= reading.seen_at <= 11)
    assert not record.coverage[-1].pauses


def test_probes_that_are_held_for_a_second_are_not_lost_and_real_loss_is_still_paged():
    loss = {"at": 3, "kind": "loss", "switch": "leaf-1-1", "rate": 0.001}
    record, _ = run(13, STORM | {"hold_ms": 100, "hops": 3}, loss)
    assert {alert.switch for alert in record.alerts} == {"leaf-1-1"}


@pytest.mark.parametrize("more", [[], [NO_TUNNELS]], ids=["loopbacks", "none"])
def test_a_stalled_hosts_reply_is_not_lost_while_it_waits_at_a_paused_uplink(more):
    assert not run(12, STORM | {"hold_ms": 30}, STALL, *more)[0].alerts


def test_a_held_reply_is_not_lost_in_a_class_that_nobody_declared_lossless():
    assert not run(8, STORM | {"hold_ms": 30}, STALL, lossless=False)[0].alerts, "a sound ToR was paged"


def test_stalled_and_slow_hosts_name_no_port():
    stalls = [
        {"at": 1, "kind": "host_stall", "rack": "tor-0-0", "share": 0.5, "delay_ms": [0, 3000], "drop": 0.2},
        {"at": 1, "kind": "host_stall", "host": "host-1-0-2", "delay_ms": [20, 30]},
        {"at": 1, "kind": "host_jitter", "rack": "tor-1-1", "share": 0.5, "most_ms": 20},
    ]
    assert not any(reading.pauses for reading in run(10, *stalls, noise={"busy_hosts": 0.05})[0].coverage)


def test_a_storm_from_a_switch_names_the_port_that_faces_it():
    _, warned = run(15, STORM | {"switch": "leaf-0-0", "peer": "tor-0-0"})
    assert warned == {("pause", "leaf-0-0", "tor-0-0")}


def test_servers_that_are_paused_in_turn_are_listed_with_the_one_that_pauses():
    said = run(8, STORM | {"hops": 1, "hosts": 0.3})[0].coverage[-1].pauses
    assert len(said) == 4 and all(LINK in text and "one or more of these" in text for text in said)


def test_a_pause_stays_named_while_its_prober_dies_and_the_topology_changes():
    kill = {"at": 7, "for": 4, "kind": "kill", "process": "prober-0"}
    record, _ = run(18, STORM, kill, topology_churn={"switch_every": 100, "host_every": 2})
    assert all(reading.pauses for reading in record.coverage if reading.seen_at >= 7)
