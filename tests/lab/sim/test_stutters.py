"""One of hopsight's own nodes stutters or loses packets. That excuses no deadline."""

import math

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TORS = "tor-0-0", "tor-0-2", "tor-1-1"
REPLIES_LOST = [{"at": 3, "kind": "loss", "switch": tor, "rate": 0.001, "direction": "up"} for tor in TORS]
PAUSE = {"at": 3, "kind": "pause", "process": "prober-0", "every": 2.5, "active": 1.5}


def assert_in_time(*events: dict, seed: int = 1, until: float = math.inf, **fabric: object) -> None:
    fields = {"seed": seed, "duration": 14, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    findings = findings_of(Simulation(Scenario.model_validate(fields | {"events": events})).run(until=until))
    assert not findings.false_alerts
    assert not [str(timing) for timing in findings.timings if timing.late]


def test_the_racks_of_a_prober_that_stutters_are_alerted_in_time() -> None:
    assert_in_time(*REPLIES_LOST, PAUSE)


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_a_prober_that_stood_down_takes_over_when_the_other_fails(kind: str) -> None:
    loud = [fault | {"at": 4, "rate": 0.01, "within": 4.5} for fault in REPLIES_LOST]
    other = {"at": 4, "kind": kind, "process": "prober-1"}
    assert_in_time(*loud, PAUSE | {"at": 2, "for": 1.5}, other)


def test_tors_whose_copies_a_stuttering_analyzer_has_no_room_for_are_alerted_in_time() -> None:
    """The simulator's sockets never overflow, so the copies are taken away at the mirrors."""
    gaps = [{"at": at, "for": 0.8, "kind": "mirror_off", "switch": tor} for at in range(3, 14) for tor in TORS]
    assert_in_time(*REPLIES_LOST, *gaps)


def test_tors_with_gaps_in_their_copies_are_alerted_in_time_on_other_seeds() -> None:
    gaps = [{"at": at, "for": 0.8, "kind": "mirror_off", "switch": tor} for at in range(3, 14) for tor in TORS]
    for seed in range(2, 6):
        assert_in_time(*REPLIES_LOST, *gaps, seed=seed)


def test_faults_beside_a_prober_that_loses_probes_are_alerted_in_time_under_policed_mirrors() -> None:
    down = {"at": 3, "kind": "loss", "direction": "down", "stage": "egress"}
    events = (
        {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 20_000, "burst": 500},
        {"at": 0, "kind": "prober_loss", "prober": "prober-1", "direction": "up", "rate": 0.011},
        down | {"switch": "spine-1-0", "rate": 0.001},
        down | {"switch": "border-0", "rate": 0.009},
    )
    for seed in range(1, 5):  # now and then they are found by luck, so further seeds run until the pages are due
        assert_in_time(*events, seed=seed, until=math.inf if seed == 1 else 13, erspan=1, mirror_egress=False)


def test_sound_switches_read_healthy_while_just_two_analyzers_are_cut_off_from_each_other() -> None:
    cut = {"at": 1, "kind": "cut", "process": "analyzer-2", "peers": "analyzer-0"}
    fields = {"seed": 1, "duration": 16, "fabric": FABRIC | {"pods": 3, "tors_per_pod": 4}, "events": [cut]}
    record = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 3}})).run()
    unwatched = [len(reading.partial | reading.unobserved) for reading in record.coverage if reading.seen_at > 6]
    assert max(unwatched) <= 0.2 * len(record.layout.switches)


def test_tors_that_drop_replies_are_alerted_in_time_beside_a_prober_that_drops_a_few_more() -> None:
    """With so many racks, marked probes cannot watch all of that prober's."""
    lossy = {"at": 0, "kind": "prober_loss", "prober": "prober-0", "direction": "up", "rate": 0.002}
    faults = [{"at": 3, "kind": "loss", "switch": f"tor-0-{n}", "rate": 0.001, "direction": "up"} for n in (0, 6, 12)]
    assert_in_time(lossy, *faults, tors_per_pod=25, leaves_per_pod=4, spines_per_plane=4, borders=4)
