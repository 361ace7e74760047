"""A ToR or its last link fails while routing goes round its other leaf."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
SHUT = {"at": 0, "kind": "link_down", "switch": "leaf-0-0"}
WORK = {
    "leaf drained": [SHUT | {"peer": "spine-0-0"}, SHUT | {"peer": "spine-0-1"}],
    "spines off": [{"at": 0, "kind": "switch_off", "switch": spine} for spine in ("spine-0-0", "spine-0-1")],
    "leaf off": [{"at": 0, "kind": "switch_off", "switch": "leaf-0-0"}],
    "uplink shut": [SHUT | {"peer": "tor-0-1"}],
}
DEATH = {"at": 3, "kind": "switch_down", "switch": "tor-0-1"}
LINK = {"at": 3, "kind": "loss", "switch": "leaf-0-1", "peer": "tor-0-1", "stage": "egress"}


def paged(work: str, fault: dict) -> set[tuple[str, str | None]]:
    fields = {"duration": 6, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    record = Simulation(Scenario.model_validate(fields | {"events": [*WORK[work], fault]})).run(until=6)
    pages = [alert for alert in record.claims if alert.severity == "critical" and alert.seen_at < 6]
    return {(alert.switch, alert.peer) for alert in pages}


@pytest.mark.parametrize("work", ["leaf drained", "spines off"])
def test_a_dead_tor_is_paged_whole(work: str) -> None:
    assert paged(work, DEATH) == {("tor-0-1", None)}


def test_a_dead_tor_is_paged_with_its_last_link_where_no_detour_can_get_to_it() -> None:
    assert paged("leaf off", DEATH) == {("tor-0-1", "leaf-0-1")}


def test_a_dead_last_link_is_not_called_the_whole_tor() -> None:
    assert paged("leaf drained", LINK | {"rate": 1}) == {("tor-0-1", "leaf-0-1")}


@pytest.mark.parametrize("work", ["leaf drained", "leaf off", "uplink shut"])
def test_a_lossy_last_link_is_paged(work: str) -> None:
    assert paged(work, LINK | {"rate": 0.005}) == {("tor-0-1", "leaf-0-1")}


def test_a_last_link_that_is_lossy_on_the_way_up_is_paged() -> None:
    up = LINK | {"rate": 0.005, "stage": "ingress", "direction": "up", "eats_mirror": True}
    assert paged("leaf off", up) == {("tor-0-1", "leaf-0-1")}
