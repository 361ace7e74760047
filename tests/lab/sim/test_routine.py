"""Routine work gets a notice and no alert. Faults get the alert that fits them, and no other switch is named."""

import pytest

from hopsight.base.records import Wait
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}
SWAPPED = {"kind": "hosts_swapped", "name": "host-0-1-2", "other": "host-1-0-5"}
# What happens, and every notice that is then due.
ROUTINE = {
    "a shut link": ({"kind": "link_down", "switch": "leaf-0-1", "peer": "spine-1-0"}, {("link_shut", "spine-1-0")}),
    "a switch off": ({"kind": "switch_off", "switch": "leaf-1-0"}, {("unreachable", "leaf-1-0")}),
    "hosts off": ({"kind": "host_off", "rack": "tor-0-1", "share": 0.2}, {("hosts_off", "tor-0-1")}),
    "no decap": (
        {"kind": "decap_limit", "switch": "leaf-0-0", "per_second": 0, "burst": 1},
        {("decap_limited", "leaf-0-0")},
    ),
    "a prober's bad NIC": (
        {"kind": "prober_loss", "prober": "prober-1", "direction": "up", "rate": 0.005},
        {("prober_loss", "prober-1")},
    ),
}


def simulation(duration: float, *events: dict, **fields: object) -> Simulation:
    fields = {"duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events} | fields
    return Simulation(Scenario.model_validate(fields))


def notices_at(record: Record, second: int) -> frozenset[tuple[str, str]]:
    return next(reading.notices for reading in record.coverage if reading.seen_at == second)


@pytest.mark.parametrize("work", ROUTINE)
def test_routine_work_gets_its_own_notice_and_no_alert(work: str):
    event, notices = ROUTINE[work]
    record = simulation(10, event | {"at": 1}).run()
    assert not record.alerts and notices_at(record, 10) == notices


def no_decap(switch: str) -> dict:
    return {"kind": "decap_limit", "switch": switch, "per_second": 0, "burst": 1}


# Conditions that hide one another, and every notice that is then due.
TOGETHER = {
    "nothing is said of what loopbacks cannot reach": (
        [no_decap("border-*")],
        {("decap_limited", "border-0"), ("decap_limited", "border-1")},
    ),
    "a shut link to a switch without decap": (
        [no_decap("tor-0-1"), {"kind": "link_down", "switch": "tor-0-1", "peer": "leaf-0-0"}],
        {("decap_limited", "tor-0-1"), ("link_shut", "leaf-0-0")},
    ),
    "a host that is off among many with firewalls": (
        [{"kind": "host_off", "host": "host-0-1-3"}, {"kind": "host_firewall", "rack": "tor-0-1", "share": 0.8}],
        {("hosts_off", "tor-0-1"), ("hosts_silent", "tor-0-1")},
    ),
    "a prober's bad NIC, and borders that police their mirrors": (
        [
            ROUTINE["a prober's bad NIC"][0],
            {"kind": "mirror_limit", "switch": "border-*", "per_second": 10_000, "burst": 250},
        ],
        {("prober_loss", "prober-1")},
    ),
}


@pytest.mark.parametrize("work", TOGETHER)
def test_routine_work_gets_its_own_notice_beside_other_work(work: str):
    events, notices = TOGETHER[work]
    record = simulation(9, *(event | {"at": 0} for event in events)).run()
    assert not record.alerts and notices_at(record, 9) == notices


def test_hosts_that_have_changed_racks_get_a_notice_and_no_alert():
    record = simulation(8, topology_mistakes=[SWAPPED]).run()
    assert not record.alerts and notices_at(record, 8) == {("host_moved", "tor-0-1"), ("host_moved", "tor-1-0")}


@pytest.mark.parametrize(
    "fault",
    [
        {"direction": "down", "stage": "ingress", "eats_mirror": True},
        {"direction": "up", "stage": "egress"},
    ],
    ids=["with their copies, as they enter", "as they leave for the leaves"],
)
def test_six_faulty_tors_page_neither_of_their_leaves_and_none_reads_healthy(fault: dict):
    tors = {f"tor-0-{number}" for number in range(6)}
    events = [{"at": 0, "kind": "loss", "switch": tor, "rate": 0.002} | fault for tor in sorted(tors)]
    record = simulation(11, *events, fabric=FABRIC | {"pods": 1, "tors_per_pod": 6}).run()
    assert {alert.switch for alert in record.alerts} <= tors
    for reading in record.coverage:
        assert not 10 <= reading.seen_at <= 11 or tors <= reading.faulty | reading.partial | reading.unobserved


def test_congestion_is_only_a_warning():
    full = {"at": 1, "kind": "congestion", "switch": "tor-0-1", "direction": "down", "rate": 0.005}
    record = simulation(11, full).run()
    assert {(alert.switch, alert.kind, alert.severity) for alert in record.claims} == {
        ("tor-0-1", "congestion", "warning")
    }


def test_an_alert_is_updated_when_its_fault_worsens():
    loss = {"kind": "loss", "switch": "leaf-0-1", "direction": "down"}
    record = simulation(10, loss | {"at": 1, "for": 5, "rate": 0.001}, loss | {"at": 6, "rate": 0.3}).run()
    first, *later = (alert for alert in record.claims if alert.seen_at <= 10)
    assert {alert.switch for alert in record.alerts} == {"leaf-0-1"}
    assert first.state == "firing" and first.seen_at < 6 and first.loss < 0.004
    assert {alert.state for alert in later} == {"updated"} and later[-1].loss > 0.075


def test_the_api_says_why_a_suspect_has_no_alert():
    work = {"at": 0, "kind": "maintenance", "switch": "leaf-0-1"}
    pictures = {}
    simulation(5, work, {"at": 1, "kind": "loss", "switch": "leaf-0-1", "rate": 0.01}).run(
        pictures.__setitem__, until=5
    )
    suspect = pictures[5].suspect("leaf-0-1")
    assert (suspect.waiting_for, suspect.text) == ("maintenance", Wait.maintenance.value)
    assert suspect in pictures[5].report().suspects
    assert pictures[5].status("api-0", [], []).nodes["localizer/analyzer-0"]["waited_for_maintenance"]
