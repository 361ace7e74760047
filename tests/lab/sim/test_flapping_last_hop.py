"""A ToR that does not number its copies drops all that is bound for its hosts, for one second in four.

A rack whose hosts are off for those seconds brings the same bytes (test_same_packets.py), and must never page.
"""

from functools import cache

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
TOR = "tor-0-1"
CAUSES = {
    "tor": {"kind": "loss", "switch": TOR, "rate": 1, "direction": "down", "stage": "egress"},
    "rack": {"kind": "host_off", "rack": TOR},
}


@cache
def flapping(cause: str) -> Record:
    events = [{"at": at, "for": 1} | CAUSES[cause] for at in range(3, 22, 4)]
    fields = {"seed": 1, "duration": 22, "fabric": FABRIC | {"erspan": 1}, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": events})).run()


@pytest.mark.parametrize("cause", CAUSES)
def test_a_flapping_tor_does_not_read_healthy_between_its_spells(cause: str) -> None:
    readings = [reading for reading in flapping(cause).coverage if 6 < reading.seen_at < 22]
    assert all(TOR in reading.partial | reading.faulty for reading in readings)
    assert readings[-1].partial <= {TOR}


def test_nobody_is_paged_for_the_rack() -> None:
    assert not flapping("rack").firing


@pytest.mark.parametrize(("racks_each", "spell_s"), [(3, 0.2), (3, 0.3), (1, 1)])
def test_a_flapping_tor_is_not_healthy_if_its_spells_are_short_or_its_prober_has_no_other_rack(
    racks_each: int, spell_s: float
) -> None:
    events = [{"at": at + 0.2, "for": spell_s} | CAUSES["tor"] | {"switch": "tor-0-0"} for at in range(2, 15, 4)]
    fields = {"seed": 1, "duration": 16, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    fields["fabric"] = FABRIC | {"erspan": 1, "tors_per_pod": racks_each}
    readings = [it for it in Simulation(Scenario.model_validate(fields)).run(until=16).coverage if 4 < it.seen_at <= 16]
    assert all("tor-0-0" in reading.not_healthy for reading in readings) and readings[-1].not_healthy == {"tor-0-0"}
