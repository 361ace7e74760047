"""When hopsight itself cannot see, it says so and blames nobody. When one analyzer fails, it goes on seeing."""

import pytest

from hopsight.status.coverage import Picture
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import quorum
from hopsight_lab.sim.simulation import WARM_UP_S, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 20}
DURATION = 10  # a host is called silent after six seconds
BLINDING = {
    "no reply and no copy": {"kind": "switch_down", "switch": "border-0"},
    "replies but no copy": {"kind": "mirror_loss", "switch": "*", "rate": 1},
}


def watch(scenario: Scenario) -> tuple[Record, dict[float, Picture]]:
    pictures: dict[float, Picture] = {}
    record = Simulation(scenario).run(pictures.__setitem__, until=scenario.duration + 1)
    return record, {at: picture for at, picture in pictures.items() if 0 <= at <= scenario.duration}


@pytest.fixture(scope="module")
def steady_rate() -> float:
    return Simulation(Scenario.model_validate({"duration": 2, "fabric": FABRIC})).run().run.probes_sent / 2


@pytest.mark.parametrize("cause", BLINDING)
def test_a_cluster_that_never_saw_anything_says_so_blames_no_host_and_slows_down(cause: str, steady_rate: float):
    scenario = Scenario.model_validate(
        {"duration": DURATION, "fabric": FABRIC, "events": [{"at": 0} | BLINDING[cause]]}
    )
    scenario.events[0] = scenario.events[0].model_copy(update={"at": -WARM_UP_S})  # before the first probe
    record, pictures = watch(scenario)
    for at, picture in pictures.items():
        status, kinds = picture.status("api-0", [], []), {notice.kind for notice in picture.notices}
        assert not status.coverage["healthy"] and kinds <= {"blind"}, at
        assert at < 2 or (kinds == {"blind"} and not status.ready), at
        assert not [name for name in ("tor-0-0", "tor-1-1") if picture.suspect(name)], at
        assert "hosts_not_answering" not in {reason.name for reason, n in picture.reason_counts().items() if n}, at
    assert not [alert for alert in record.alerts if alert.seen_at < DURATION]
    assert 0 < record.run.probes_sent / DURATION <= steady_rate


def test_switches_stay_healthy_when_the_leading_analyzer_is_killed_and_comes_back():
    kill = {"at": 6, "for": 6, "kind": "kill", "process": "analyzer-0"}
    _, pictures = watch(Scenario.model_validate({"duration": 20, "fabric": FABRIC, "events": [kill]}))
    reports = {at: picture.report() for at, picture in pictures.items() if at >= 5}
    shares = {at: report.healthy / report.switches for at, report in reports.items()}
    assert not {at: share for at, share in shares.items() if share < 0.9}


@pytest.mark.parametrize("seconds", [4, 10])
def test_switches_stay_healthy_when_the_leading_analyzer_is_cut_off_and_comes_back(seconds: int):
    cut = {"at": 9, "for": seconds, "kind": "cut", "process": "analyzer-0"}
    _, pictures = watch(
        Scenario.model_validate({"seed": 1, "duration": seconds + 13, "fabric": FABRIC, "events": [cut]})
    )
    reports = {at: picture.report() for at, picture in pictures.items() if at >= 8}
    assert not [at for at, report in reports.items() if report.healthy < 0.75 * report.switches]


def test_the_longest_election_among_the_stores_blinds_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(quorum, "ELECTION_S", (quorum.ELECTION_S[1],) * 2)
    events = [{"at": 4, "for": 4, "kind": "pause", "process": "store-leader"}]
    _, pictures = watch(Scenario.model_validate({"duration": 9, "fabric": FABRIC, "events": events}))
    assert not [at for at, picture in pictures.items() if at > 3 and picture.report().blind]
