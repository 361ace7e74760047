"""Faults that are due a page, though another cause would bring the same packets: see test_same_packets.py."""

from pathlib import Path

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
BEGINS_AT, PROMISE_S = 3, 10


def suspects_paged(fabric: dict, *events: dict, probers: int = 2) -> set[str]:
    fields = {"duration": BEGINS_AT + PROMISE_S, "fabric": fabric, "cluster": {"analyzers": 1, "probers": probers}}
    (simulation := Simulation(Scenario.model_validate(fields | {"events": events}))).run()
    return {switch for _, alert in simulation.ledger.alerts for switch in (alert.switch, *alert.suspects)}


def test_a_black_hole_that_takes_the_switchs_own_copies_on_their_way_through_the_fabric() -> None:
    in_band = {"at": 0, "kind": "in_band_copies", "switch": "*"}
    fault = {"at": BEGINS_AT, "kind": "blackhole", "switch": "leaf-0-0", "rate": 0.9, "direction": "up"}
    assert "leaf-0-0" in suspects_paged(FABRIC, in_band, fault | {"stage": "egress"})


def test_outages_at_an_empty_racks_tor() -> None:
    file = Path(__file__).parents[3] / "drills" / "topologies" / "empty-rack.yaml"
    fault = {"at": BEGINS_AT, "kind": "loss", "switch": "leaf5", "rate": 0.05, "burst_ms": 2, "eats_mirror": True}
    assert "leaf5" in suspects_paged({"file": file}, fault, probers=1)
