"""One of a node's networks is cut, or one path between two nodes, and the rest works. That excuses no deadline."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TORS = "tor-0-1", "tor-1-1"  # one of each prober's


def paged_after_s(cut: dict, faults_at: float) -> dict[str, float]:
    loss = {"at": faults_at, "kind": "loss", "rate": 0.001, "direction": "down", "stage": "egress"}
    events = [{"kind": "cut", "process": "prober-0"} | cut, *(loss | {"switch": tor} for tor in TORS)]
    fields = {"seed": 1, "duration": faults_at + 10, "fabric": FABRIC, "cluster": {"analyzers": 2}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    simulation.run()
    pages = [(event.switch, at) for at, event in simulation.ledger.alerts if event.severity == "critical"]
    return {switch: at - ZERO - faults_at for switch, at in reversed(pages)}


@pytest.mark.parametrize("peers", ["lab", "analyzer-0"], ids=["from the fabric", "from the localizer in charge"])
def test_the_racks_of_a_prober_that_is_cut_off_in_part_are_alerted_in_time(peers: str) -> None:
    paged = paged_after_s({"at": 1, "peers": peers}, faults_at=1)
    assert sorted(paged) == sorted(TORS) and max(paged.values()) < 10


def test_a_prober_whose_racks_are_off_is_not_taken_for_cut_off_where_no_loopback_returns() -> None:
    events = [
        {"at": 0, "kind": "decap_limit", "switch": "border-*", "per_second": 0},
        {"at": 5, "kind": "host_down", "rack": "tor-0-*"},
    ]
    fields = {"seed": 1, "duration": 13, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    record = Simulation(Scenario.model_validate(fields | {"events": events})).run()
    assert not [notice for reading in record.coverage for notice in reading.notices if "prober_loss" in notice]


def test_a_prober_that_reaches_neither_holder_of_a_cell_leaves_its_racks_to_the_other() -> None:
    cut = {"at": 3, "kind": "cut", "process": "prober-1", "peers": "analyzer-[02]"}
    fields = {"seed": 1, "duration": 20, "fabric": FABRIC, "probing": {"headroom": 1, "cell_size": 8}}
    record = Simulation(Scenario.model_validate(fields | {"events": [cut]})).run(until=20)
    assert [reading.unobserved for reading in record.coverage if reading.seen_at >= 15] == 6 * [set()]
