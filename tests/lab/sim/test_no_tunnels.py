"""A wide fabric in which no switch ends IP-in-IP, so that only probes to hosts can test it."""

import numpy as np
import pytest

from hopsight_lab.record.record import NULL, Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.large_fleet import every_fleet_is_large

FABRIC = {"pods": 3, "tors_per_pod": 8, "leaves_per_pod": 8, "spines_per_plane": 4, "borders": 3, "hosts_per_tor": 12}
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
POLICED = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 20_000, "burst": 2000}


def run(seconds: float, *events: dict, gear: dict = NO_IP_IN_IP, until_paged: bool = False, **fabric: int) -> Record:
    fields = {"duration": seconds, "fabric": FABRIC | {"erspan": 1} | fabric, "events": [gear, *events]}
    with every_fleet_is_large():
        simulation = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1}}))
        alerts = simulation.ledger.alerts
        return simulation.run(
            until=seconds, is_over=lambda: until_paged and any(event.severity == "critical" for _, event in alerts)
        )


def loopbacks_by_second(record: Record) -> np.ndarray:
    """The loopbacks of each second in the record, which has all that a switch dropped and a sample of the others."""
    return np.bincount(record.wire.sent_at[record.wire.nic == NULL].clip(0).astype(int))


@pytest.fixture(scope="module")
def sound() -> Record:
    return run(10)


def test_loopbacks_fall_to_a_trickle_in_three_seconds(sound: Record) -> None:
    sent = loopbacks_by_second(sound)
    assert sent[0] > 10_000
    assert sent[3:].max() < 1000


def test_every_switch_reads_partial_and_what_is_untested_is_said(sound: Record) -> None:
    last = sound.coverage[-1]
    assert last.partial == {*sound.layout.switches}
    assert any("large packets on their way up" in text for text in last.caveats)
    assert ("decap_limited", "border-0") in last.notices


def test_every_switch_reads_partial_and_what_is_untested_is_said_after_a_prober_restarts() -> None:
    record = run(21, {"at": 6, "for": 1, "kind": "kill", "process": "prober-1"})
    assert record.coverage[-1].partial == {*record.layout.switches}
    assert ("decap_limited", "border-0") in record.coverage[-1].notices
    assert loopbacks_by_second(record)[10:].max() < 1000


def test_a_tor_that_drops_every_large_packet_on_its_way_up_does_not_read_healthy() -> None:
    fault = {"switch": "tor-1-3", "rate": 1, "direction": "up", "stage": "egress", "min_bytes": 128}
    record = run(11, {"at": 0, "kind": "loss", "expect": "not_healthy"} | fault)
    assert ["tor-1-3" in reading.not_healthy for reading in record.coverage if reading.seen_at >= 10] == [True, True]


def test_loopbacks_are_sent_again_once_one_comes_home() -> None:
    assert loopbacks_by_second(run(5, gear=NO_IP_IN_IP | {"for": 1.5}))[4] > 2000


@pytest.mark.parametrize(
    "fault",
    [
        {"switch": "spine-2-1", "rate": 0.001, "direction": "down", "stage": "egress"},
        {"switch": "leaf-1-3", "rate": 0.001, "direction": "up", "stage": "ingress"},
        {"switch": "tor-1-3", "rate": 0.001, "direction": "up", "stage": "egress"},
        {"switch": "tor-1-3", "rate": 0.01, "direction": "up", "stage": "egress", "burst_ms": 2},
    ],
    ids=["spine", "leaf", "tor", "outages of replies"],
)
def test_quiet_loss_is_paged_in_time_behind_policed_mirrors(fault: dict) -> None:
    record = run(13, POLICED, {"at": 3, "kind": "loss"} | fault, until_paged=True)
    assert {alert.switch for alert in record.claims if alert.severity == "critical"} == {fault["switch"]}
    assert not findings_of(record).false_alerts


def test_outages_of_replies_at_one_leaf_are_not_put_on_its_tors() -> None:
    fault = {"switch": "leaf-1-3", "rate": 0.1, "direction": "up", "stage": "ingress", "burst_ms": 2}
    record = run(10, {"at": 3, "kind": "loss", "eats_mirror": True} | fault)
    assert {alert.switch for alert in record.claims} <= {"leaf-1-3"}


def test_a_dead_spine_is_paged() -> None:
    record = run(13, {"at": 3, "kind": "switch_down", "switch": "spine-2-1"}, until_paged=True)
    assert [alert.switch for alert in record.firing] == ["spine-2-1"]


def test_tors_whose_mirrors_leave_them_three_marked_losses_a_second_are_all_paged_in_time() -> None:
    faults = [
        {"at": 3, "kind": "loss", "switch": f"tor-{n % 3}-{n}", "rate": 0.001, "direction": "up"} for n in range(6)
    ]
    record = run(13, POLICED | {"switch": "tor-*", "per_second": 10_000, "burst": 1000}, *faults)
    paged = {alert.switch for alert in record.claims if alert.severity == "critical" and alert.seen_at < 13}
    assert paged == {fault["switch"] for fault in faults}


def test_what_never_pages_does_not_though_its_rack_loses_that_both_ways() -> None:
    faults = [{"at": 1, "kind": "loss", "switch": f"tor-{n % 3}-{n}", "rate": 0.0002} for n in range(4)]
    assert {alert.severity for alert in run(16, POLICED, *faults).claims} == {"warning"}


def test_three_stalled_hosts_hide_no_loss_on_the_way_to_the_rest_of_their_rack() -> None:
    stalls = [{"at": 1, "kind": "host_stall", "host": f"host-1-3-{n}", "delay_ms": [200, 6000]} for n in range(3)]
    fault = {"at": 3, "kind": "loss", "switch": "tor-1-3", "rate": 0.001, "direction": "down"}
    record = run(13, POLICED, *stalls, fault, until_paged=True, hosts_per_tor=32)
    assert [(alert.switch, alert.severity) for alert in record.claims][-1:] == [("tor-1-3", "critical")]
