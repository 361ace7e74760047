"""A standby that takes over tells only of what is so now."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}


def test_a_probers_loss_that_is_long_over_is_not_told_again() -> None:
    loss = {"at": 0, "for": 4, "kind": "prober_loss", "prober": "prober-0", "direction": "down", "rate": 0.002}
    kill = {"at": 24, "for": 2, "kind": "kill", "process": "analyzer-0"}
    fields = {"seed": 9300001, "duration": 26, "fabric": FABRIC, "cluster": {"analyzers": 2}, "events": [loss, kill]}
    record = Simulation(Scenario.model_validate(fields)).run()
    told_at = [reading.seen_at for reading in record.coverage if ("prober_loss", "prober-0") in reading.notices]
    assert min(told_at) < 4 and max(told_at) < 24


def test_localizers_that_fail_in_turn_hand_on_a_notice_only_while_its_loss_goes_on() -> None:
    drops = {"at": 0, "kind": "host_stall", "delay_ms": [0, 2], "drop": 0.003}
    kills = [{"at": 8 + 7 * turn, "for": 1, "kind": "kill", "process": f"analyzer-{turn % 2}"} for turn in range(5)]
    events = [drops | {"rack": "tor-0-0", "for": 6}, drops | {"rack": "tor-0-1"}, *kills]
    fields = {"seed": 1, "duration": 40, "fabric": FABRIC, "cluster": {"analyzers": 2}, "events": events}
    readings = [
        it for it in Simulation(Scenario.model_validate(fields)).run(until=40).coverage if 5 <= it.seen_at <= 40
    ]
    assert all(("last_hop_loss", "tor-0-1") in reading.notices for reading in readings)
    assert max(reading.seen_at for reading in readings if ("last_hop_loss", "tor-0-0") in reading.notices) < 6 + 20


def test_a_switch_that_forwards_without_copies_or_ip_in_ip_is_not_handed_on_as_off() -> None:
    gear = {"at": 0, "switch": "spine-0-0"}
    events = [gear | {"kind": "mirror_off"}, gear | {"kind": "decap_limit", "per_second": 0}]
    events.append({"at": 7, "for": 1, "kind": "kill", "process": "analyzer-0"})
    fabric, noise = FABRIC | {"pods": 2, "spines_per_plane": 2}, {"mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    fields = {"seed": 1, "duration": 14, "fabric": fabric, "noise": noise, "cluster": {"analyzers": 1}}
    record = Simulation(Scenario.model_validate(fields | {"events": events})).run(until=14)
    assert not any(("unreachable", "spine-0-0") in reading.notices for reading in record.coverage)


def test_a_top_switch_whose_mirror_stops_before_its_twins_was_measured_is_not_handed_on_as_off() -> None:
    events = [{"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}]
    events += [{"at": 2, "for": 1, "kind": "kill", "process": "analyzer-0"}]
    events += [{"at": 5, "kind": "mirror_off", "switch": "border-1"}]
    fields = {"seed": 1, "duration": 15, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    record = Simulation(Scenario.model_validate(fields)).run(until=15)
    assert not any(("unreachable", "border-1") in reading.notices for reading in record.coverage)
