"""A busy host's stall ends within 5 s, whether or not its prober lives to hear of that."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 20}
NOISE = {"mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.3}


def test_a_busy_host_is_not_called_silent_when_its_prober_dies() -> None:
    fields = {"seed": 2, "duration": 12, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    kill = {"at": 6, "for": 6, "kind": "kill", "process": "prober-0"}
    record = Simulation(Scenario.model_validate(fields | {"events": [kill]})).run()
    assert not [text for reading in record.coverage for text in reading.caveats if "not answering" in text]


def test_a_busy_host_is_not_called_silent_when_its_one_answer_between_two_stalls_went_to_a_dead_prober() -> None:
    fabric = FABRIC | {"pods": 1, "spines_per_plane": 1, "hosts_per_tor": 60}
    kill = {"at": 2, "for": 6, "kind": "kill", "process": "prober-1"}
    fields = {"seed": 0, "duration": 9, "fabric": fabric, "noise": NOISE, "events": [kill]}
    (simulation := Simulation(Scenario.model_validate(fields))).run()
    assert "hosts_silent" not in {kind for kind, _ in simulation.noticed}


@pytest.mark.parametrize(("seed", "for_s"), [(3, 6), (44001, 4)])
def test_a_busy_host_is_not_called_silent_when_the_stores_have_had_no_quorum(seed: int, for_s: int) -> None:
    fields = {"seed": seed, "duration": 18, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    pauses = [{"at": 4, "for": for_s, "kind": "pause", "process": store} for store in ("store-1", "store-2")]
    record = Simulation(Scenario.model_validate(fields | {"events": pauses})).run()
    assert not [text for reading in record.coverage for text in reading.caveats if "not answering" in text]


def test_where_hosts_are_probed_only_every_few_seconds_a_silent_one_is_called_so_and_a_busy_one_is_not() -> None:
    fields = {"seed": 4, "duration": 20, "fabric": FABRIC, "cluster": {"analyzers": 1}, "probe_budget": 3}
    down = {"at": 1, "kind": "host_down", "rack": "tor-1-1"}
    off, noise = {"at": 1, "kind": "host_off", "rack": "tor-0-0"}, NOISE | {"busy_hosts": 0.03}
    record = Simulation(Scenario.model_validate(fields | {"noise": noise, "events": [down, off]})).run()
    silent = {switch for reading in record.coverage for kind, switch in reading.notices if kind == "hosts_silent"}
    assert silent == {"tor-1-1"}
    assert any(("hosts_off", "tor-0-0") in reading.notices for reading in record.coverage if reading.seen_at <= 11)


def test_a_silent_host_is_told_in_time_though_its_prober_dies_meanwhile() -> None:
    events = [{"at": 1, "kind": "host_down", "host": "host-0-0-1"}, {"at": 5.5, "kind": "kill", "process": "prober-0"}]
    fields = {"seed": 1, "duration": 16, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    readings = Simulation(Scenario.model_validate(fields)).run().coverage
    told_after = min(it.seen_at for it in readings if ("hosts_silent", "tor-0-0") in it.notices) - 1
    assert told_after <= 10, f"told after {told_after} s"


def test_a_host_that_is_switched_off_while_it_is_stalled_is_called_off_and_never_silent() -> None:
    stall = {"at": 1, "for": 4, "kind": "host_stall", "host": "host-0-0-1", "drop": 1}
    events = [stall, {"at": 5, "kind": "host_off", "host": "host-0-0-1"}]
    fields = {"seed": 1, "duration": 13, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    readings = Simulation(Scenario.model_validate(fields)).run(until=13).coverage
    kinds = {kind for reading in readings for kind, _ in reading.notices if reading.seen_at <= 13}
    assert kinds & {"hosts_off", "hosts_silent"} == {"hosts_off"}
