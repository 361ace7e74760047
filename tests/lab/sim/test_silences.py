"""Times when nothing comes back: from the whole wire, or from a whole rack."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 10}


def run(*events: dict, seed: int = 0) -> Record:
    fields = {"seed": seed, "duration": 9, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    return Simulation(Scenario.model_validate(fields)).run()


def test_garbage_does_not_keep_a_prober_waiting_for_replies_that_were_lost() -> None:
    garbage = {"at": 0, "kind": "garbage", "per_second": 2000}
    cut = {"at": 1, "for": 0.3, "kind": "switch_down", "switch": "border-0"}
    record = run(garbage, cut, {"at": 3, "kind": "loss", "switch": "tor-1-1", "rate": 0.01})
    assert {alert.switch: alert.seen_at for alert in record.firing}["tor-1-1"] < 6


@pytest.mark.parametrize("seed", range(2))
def test_a_tor_that_passes_nothing_to_its_hosts_is_not_healthy_and_gets_a_notice(seed: int) -> None:
    """Such a ToR looks just like a rack whose hosts are all off, which may raise no alert."""
    total = {"at": 1, "kind": "loss", "switch": "tor-1-1", "rate": 1, "direction": "down", "stage": "egress"}
    record = run(total, seed=seed)
    during = [reading for reading in record.coverage if 6 <= reading.seen_at <= 9]
    assert during and all("tor-1-1" in reading.not_healthy for reading in during)
    assert ("hosts_off", "tor-1-1") in during[-1].notices
    assert {alert.switch for alert in record.alerts} <= {"tor-1-1"}
