"""Fabrics with IPv6, alone and beside IPv4."""

from dataclasses import replace

import pytest

from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.checks.coverage import never_falsely_healthy
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation
from tests.lab.sim.conftest import OF_PAGES

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
LOSS = {"at": 3, "kind": "loss", "switch": "leaf-0-1", "rate": 0.001, "direction": "up"}
ONE_TUNNEL = {"at": 0, "kind": "decap_limit", "per_second": 0, "family": 6}


def simulate(*events: dict, duration: float = 14, classes: tuple = ("default",), **shape: object) -> Record:
    fields = {"seed": 83800002, "duration": duration, "cluster": {"analyzers": 1}, "classes": classes}
    fabric = FABRIC | {"families": [4, 6]} | shape
    return Simulation(Scenario.model_validate(fields | {"fabric": fabric, "events": events})).run()


def not_healthy_at_the_end(record: Record) -> frozenset[str]:
    return [reading for reading in record.coverage if reading.seen_at < record.scenario.duration][-1].not_healthy


def last_said(record: Record) -> dict[str, str | None]:
    assert not [*map(str, problems_in(record, OF_PAGES))]
    return {alert.switch: alert.traffic_class for alert in record.claims}


def test_a_fabric_without_ipv4_is_healthy_and_its_loss_is_paged():
    record = simulate(LOSS, families=[6])
    assert not findings_of(record).problems and last_said(record) == {"leaf-0-1": None}


@pytest.mark.parametrize(("family", "said"), [(4, "IPv4"), (6, "IPv6"), (None, None)])
def test_a_fault_of_one_family_says_so(family, said):
    assert last_said(simulate(LOSS | {"family": family})) == {"leaf-0-1": said}


@pytest.mark.parametrize(
    ("narrowed", "said"),
    [({"family": 6}, "IPv6"), ({"queue": "storage"}, "storage"), ({"family": 6, "queue": "storage"}, "storage/IPv6")],
)
def test_with_two_queues_a_fault_is_said_to_be_of_a_family_a_queue_or_both(narrowed, said):
    record = simulate(LOSS | {"rate": 0.004} | narrowed, classes=("default", "storage"))
    assert last_said(record) == {"leaf-0-1": said}


def test_loss_of_large_packets_is_not_said_to_spare_ipv6_whose_loopbacks_shrink_faster():
    fault = LOSS | {"switch": "leaf-1-1", "rate": 0.003, "direction": "across", "min_bytes": 1400}
    assert last_said(simulate(fault)) == {"leaf-1-1": None}


def test_a_family_that_is_not_mirrored_is_not_said_to_be_spared_and_leaves_no_switch_healthy():
    record = simulate({"at": 0, "kind": "mirror_off", "switch": "*", "family": 6}, LOSS)
    assert {(alert.switch, alert.traffic_class) for alert in record.claims} == {("leaf-0-1", None)}
    assert not_healthy_at_the_end(record) == {*record.layout.switches}


def test_a_switch_whose_only_family_is_not_mirrored_must_be_called_unobserved():
    record = simulate({"at": 0, "kind": "mirror_off", "switch": "*", "family": 6}, families=[6])
    assert not [*never_falsely_healthy(record)]
    record.coverage[:] = [replace(each, unobserved=frozenset(), partial=each.not_healthy) for each in record.coverage]
    assert "is not called unobserved" in next(never_falsely_healthy(record))


@pytest.mark.parametrize("switch", ["*", "leaf-0-0", "tor-1-1"])
def test_a_switch_that_stops_ending_one_familys_tunnels_is_neither_paged_nor_healthy(switch):
    record = simulate(ONE_TUNNEL | {"switch": switch}, duration=8)
    assert not record.claims and {switch.replace("*", "spine-0-0")} <= not_healthy_at_the_end(record)


@pytest.mark.parametrize(
    "place",
    [
        {"switch": "spine-0-1"},
        {"switch": "leaf-0-1"},
        {"switch": "tor-0-1"},
        {"switch": "leaf-0-1", "direction": "across"},
        {"switch": "leaf-0-1", "peer": "spine-1-0"},
    ],
    ids=lambda place: "-".join(place.values()),
)
def test_a_switch_that_drops_all_of_one_family_is_paged(place):
    record = simulate(LOSS | {"rate": 1, "family": 6, "direction": "any"} | place)
    assert len(last_said(record)) == 1


def test_pods_of_one_family_beside_a_pod_of_both_are_healthy():
    one_family = {"ipv4_only": ["*t-0-*", "tor-0-*", "leaf-0-*"], "ipv6_only": ["*t-1-*", "tor-1-*", "leaf-1-*"]}
    record = simulate(pods=3, duration=12, **one_family)
    assert not findings_of(record).problems and not not_healthy_at_the_end(record)


def test_a_sound_switchs_few_losses_from_above_do_not_hold_back_a_page_for_east_west():
    east_west = LOSS | {"rate": 1, "family": 6, "direction": "across"}
    above = LOSS | {"switch": "spine-1-0", "rate": 0.002, "direction": "down", "stage": "egress", "expect": "either"}
    assert "leaf-0-1" in last_said(simulate(east_west, above))
