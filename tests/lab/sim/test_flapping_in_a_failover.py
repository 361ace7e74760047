"""A flapping fault's alert stays open when one of its spells falls in the moment that a node of hopsight fails."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}
TORS = ("tor-0-0", "tor-0-1")
LOSS = {"kind": "loss", "rate": 0.02, "direction": "down", "expect": "either"}


@pytest.mark.parametrize("process", ["prober-0", "analyzer-0"])
def test_no_all_clear_comes_soon_after_a_spell_that_nobody_saw(process: str) -> None:
    events = [LOSS | {"switch": tor, "at": at, "for": lasts} for tor in TORS for at, lasts in ((0, 2), (20.6, 0.3))]
    events.append({"at": 20.5, "for": 30, "kind": "kill", "process": process})
    fields = {"duration": 26, "fabric": FABRIC, "cluster": {"analyzers": 2}, "events": events}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert {alert.switch for alert in record.firing if alert.seen_at < 4} == set(TORS)
    assert record.coverage[-1].seen_at > 36
    assert not [str(alert) for alert in record.alerts if alert.state == "resolved" and alert.seen_at < 48]
