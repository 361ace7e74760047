"""A switch above the leaves drops only packets that are larger than any loopback is by the time that it gets there."""

import math

import pytest
from known_bugs import assert_none

from hopsight_lab.checks import coverage, detection, evidence, precision
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
GIANTS = {"at": 3, "kind": "loss", "switch": "spine-0-0", "rate": 1, "min_bytes": 1497, "eats_mirror": True}
AT_BORDER = {"switch": "border-0", "direction": "down", "stage": "egress"}
AT_LEAF = {"switch": "leaf-0-0", "eats_mirror": False}
TO_TOR = AT_LEAF | {"peer": "tor-0-0", "stage": "egress"}
NOTHING_FALSE = [evidence.no_false_alerts, evidence.alert_evidence, coverage.overdue_never_healthy]


def run(*events: dict, seed: int = 1, until: float = math.inf) -> Record:
    fields = {"seed": seed, "duration": 17, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": events})).run(until=until)


@pytest.mark.parametrize(
    "fault",
    [
        pytest.param({}, id="all, with their copies"),
        pytest.param({"rate": 0.3}, id="many"),
        pytest.param({"rate": 0.005, "eats_mirror": False}, id="a few, after their copies"),
        pytest.param({"peer": "border-0"}, id="all on one link"),
        pytest.param(AT_BORDER, id="a border"),
    ],
)
def test_loss_of_only_full_size_packets_is_paged_in_time(fault: dict) -> None:
    checks = [*NOTHING_FALSE, detection.alerts_in_time, precision.alerts_precise, precision.alert_details_true]
    assert_none(problems_in(run(GIANTS | fault), checks))


@pytest.mark.parametrize(
    "fault",
    [
        pytest.param(AT_LEAF | {"rate": 0.003}, id="a few at a leaf"),
        pytest.param(TO_TOR, id="all on a link to a ToR"),
        pytest.param(TO_TOR | {"rate": 0.3}, id="many on a link to a ToR"),
    ],
)
def test_loss_of_only_full_size_packets_just_above_a_tor_is_paged_in_time(fault: dict) -> None:
    checks = [*NOTHING_FALSE, detection.alerts_in_time, precision.alerts_precise, precision.alert_details_true]
    assert_none(problems_in(run(GIANTS | fault), checks))


def test_neither_of_two_spines_that_drop_full_size_packets_reads_healthy() -> None:
    assert_none(problems_in(run(GIANTS, GIANTS | {"switch": "spine-1-1"}), NOTHING_FALSE))


def test_a_spine_whose_mirror_cannot_copy_them_is_not_named_for_anothers_loss() -> None:
    assert_none(problems_in(run(GIANTS, {"at": 0, "kind": "mirror_mtu", "switch": "spine-1-1"}), NOTHING_FALSE))


@pytest.mark.parametrize("at", [3, 4])
def test_a_spine_that_cannot_copy_full_size_packets_is_not_named_for_anothers_link_which_is_paged_in_time(
    at: int,
) -> None:
    record = run(GIANTS | {"at": at, "peer": "border-0"}, {"at": 0, "kind": "mirror_mtu", "switch": "spine-1-1"})
    assert_none(problems_in(record, [*NOTHING_FALSE, detection.alerts_in_time]))


def test_a_border_that_drops_them_all_does_not_read_healthy() -> None:
    assert_none(problems_in(run(GIANTS | AT_BORDER), NOTHING_FALSE))


def test_a_spine_that_drops_the_least_that_is_due_does_not_read_healthy() -> None:
    for seed in range(1, 5):
        assert_none(problems_in(run(GIANTS | {"rate": 0.001}, seed=seed, until=17), [coverage.overdue_never_healthy]))


def test_a_tor_that_seems_to_take_only_those_gets_no_probes_for_racks_below_its_hosts(monkeypatch) -> None:
    monkeypatch.setattr("hopsight.localizer.search.streams.takes_only_full_size", lambda fault: fault is not None)
    fault = {"at": 1, "kind": "loss", "switch": "tor-0-0", "rate": 0.01, "direction": "down", "stage": "egress"}
    assert {alert.switch for alert in run(fault, until=4).firing} == {"tor-0-0"}
