"""A ToR that drops everything for its hosts, with its copies, for a few milliseconds at a time."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 10}
OUTAGES = {"kind": "loss", "rate": 0.025, "burst_ms": 5, "direction": "down", "stage": "egress", "eats_mirror": True}


def test_a_tor_with_short_outages_towards_its_hosts_is_paged() -> None:
    fields = {"duration": 8, "fabric": FABRIC, "cluster": {"analyzers": 1}}
    record = Simulation(Scenario.model_validate(fields | {"events": [OUTAGES | {"at": 0, "switch": "tor-0-1"}]})).run()
    assert [alert.switch for alert in record.firing] == ["tor-0-1"]


def test_one_whose_mirror_is_off_just_while_its_hosts_drop_everything_is_not() -> None:
    causes = {"kind": "mirror_off", "switch": "tor-0-1"}, {"kind": "host_down", "rack": "tor-0-1"}
    events = [cause | {"at": turn * 0.11, "for": 0.006} for turn in range(45) for cause in causes]
    fields = {"duration": 5, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    assert not Simulation(Scenario.model_validate(fields)).run().firing
