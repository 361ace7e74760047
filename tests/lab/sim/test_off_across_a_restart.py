"""A switch is off, and one that shares its traffic is dead. To a new localizer both stopped as it began."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 3, "borders": 3, "hosts_per_tor": 12}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
OFF, TWIN = "spine-0-0", "spine-0-1"
GOES_OFF = {"at": 0, "kind": "switch_off", "switch": OFF}
RESTART = {"at": 8, "for": 1, "kind": "kill", "process": "analyzer-0"}


def dies(switch: str, at: float) -> dict:
    return {"at": at, "kind": "switch_down", "switch": switch}


def run(*events: dict) -> Record:
    fields = {"seed": 9240002, "duration": 16, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    return Simulation(Scenario.model_validate(fields | {"fabric": FABRIC | {"mirror_egress": False}})).run()


def paged(record: Record) -> set[str]:
    return {" or ".join(alert.suspects) for alert in record.firing}


@pytest.mark.parametrize("at", [pytest.param(5, id="dead before"), pytest.param(8.5, id="dies in the gap")])
def test_after_a_restart_a_switch_is_still_known_to_be_off_and_only_its_twin_is_paged(at: float) -> None:
    record = run(GOES_OFF, dies(TWIN, at), RESTART)
    assert paged(record) == {TWIN}
    assert all(("unreachable", OFF) in reading.notices for reading in record.coverage[13:17])


@pytest.mark.parametrize("others", [pytest.param([], id="alone"), pytest.param([TWIN], id="beside its dead twin")])
def test_one_that_comes_back_dead_in_the_gap_is_paged(others: list[str]) -> None:
    record = run(GOES_OFF | {"for": 8.5}, dies(OFF, 8.5), *(dies(other, 5) for other in others), RESTART)
    assert paged(record) == {OFF, *others}


def test_a_switch_that_comes_back_dead_beside_its_dead_twin_while_it_is_watched_is_paged() -> None:
    assert paged(run(GOES_OFF | {"for": 6}, dies(OFF, 6), dies(TWIN, 3))) == {OFF, TWIN}


@pytest.mark.parametrize(("off", "dead"), [("border-0", "border-1"), ("border-1", "border-0")])
def test_where_one_goes_off_and_the_other_dies_within_the_gap_they_share_one_true_page(off, dead, causes_paged) -> None:
    record = run(GOES_OFF | {"at": 8.2, "switch": off}, dies(dead, 8.9), RESTART)
    assert causes_paged(record) == [{("fault", "border-0", "border-1")}]


IN_WORK = {"at": 0, "kind": "maintenance", "switch": OFF}


def test_a_switch_in_maintenance_is_known_to_be_off_and_its_twin_that_dies_in_the_gap_is_paged() -> None:
    assert paged(run(IN_WORK, GOES_OFF, dies(TWIN, 8.5), RESTART)) == {TWIN}


def test_a_switch_is_still_known_to_be_off_if_its_maintenance_ends_in_the_gap() -> None:
    record = run(IN_WORK | {"for": 8.5}, GOES_OFF, dies(TWIN, 5), RESTART)
    assert paged(record) == {TWIN}
    assert all(("unreachable", OFF) in reading.notices for reading in record.coverage[13:17])


def test_one_that_comes_back_dead_as_its_maintenance_ends_in_the_gap_is_paged() -> None:
    assert paged(run(IN_WORK | {"for": 8.5}, GOES_OFF | {"for": 8.5}, dies(OFF, 8.5), RESTART)) == {OFF}
