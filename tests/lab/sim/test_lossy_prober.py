"""A prober that loses probes leaves its own to the others, for as long as that helps."""

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 21, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
LOSSY = {"at": 0, "kind": "prober_loss", "prober": "prober-0", "direction": "down", "rate": 0.002}
STOOD_DOWN = "so the others probe its racks"


def run(duration: float, *events: dict, **fields: object) -> Record:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events} | fields
    return Simulation(Scenario.model_validate(fields)).run()


def seconds_stood_down(record: Record) -> list[float]:
    return [reading.seen_at for reading in record.coverage if any(STOOD_DOWN in text for text in reading.caveats)]


def test_a_lossy_prober_stands_down_in_a_fleet_of_several_cells_and_takes_its_racks_back_once_mended() -> None:
    fault = {"at": 3, "for": 10, "kind": "loss", "switch": "tor-0-5", "rate": 0.001, "direction": "up"}
    record = run(14, LOSSY | {"for": 8}, fault, probing={"cell_size": 1})
    assert not findings_of(record).problems
    seconds = seconds_stood_down(record)
    assert {*range(4, 9)} <= {*seconds} and max(seconds) < 22


def test_a_lossy_prober_stands_down_among_a_few_racks_too() -> None:
    record = run(6, LOSSY, fabric=FABRIC | {"tors_per_pod": 2})
    assert not findings_of(record).problems and 5 in seconds_stood_down(record)


def test_a_lossy_prober_takes_all_the_racks_when_the_only_sound_one_dies() -> None:
    kill = {"at": 5, "kind": "kill", "process": "prober-1"}
    faults = [{"at": 5, "kind": "loss", "switch": tor, "rate": 0.02, "within": 5} for tor in ("tor-0-5", "tor-1-5")]
    record = run(11, LOSSY, kill, *faults)
    findings = findings_of(record)
    assert 4 in seconds_stood_down(record)
    assert not findings.false_alerts and not any(timing.late for timing in findings.timings)


def test_quiet_loss_is_paged_in_time_though_every_prober_loses_probes() -> None:
    loss = {"at": 2, "kind": "loss", "rate": 0.001, "direction": "up"}
    faults = [loss | {"switch": tor} for tor in ("tor-0-5", "tor-0-17", "tor-1-9")]
    timings = findings_of(run(13, LOSSY, LOSSY | {"prober": "prober-1"}, *faults)).timings
    assert not any(timing.late for timing in timings), "a page was late"
