"""What it takes for a switch to read healthy."""

import pytest

from hopsight.cluster.messages import MirrorHealth
from hopsight.localizer.coverage.survey import Surveyor
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}
TOR = "tor-1-1"


def healthy_seconds(duration: int, *events: dict) -> set[float]:
    fields = {"duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert not record.alerts
    return {reading.seen_at for reading in record.coverage if TOR not in reading.not_healthy}


@pytest.mark.parametrize(
    "gap",
    [
        pytest.param([{"kind": "kill", "process": "all"}], id="everything was down"),
        pytest.param([{"kind": "pause", "process": f"prober-{n}"} for n in (0, 1)], id="no probes"),
        pytest.param([{"kind": "mirror_off", "switch": TOR}], id="no copies"),
    ],
)
def test_after_a_long_gap_healthy_is_earned_again_in_3_to_9_s(gap: list[dict]) -> None:
    healthy = healthy_seconds(24, *(event | {"at": 6, "for": 9} for event in gap))
    assert 5 in healthy
    assert 15 + 3 <= min(second for second in healthy if second >= 14) <= 15 + 9


def test_a_mirror_that_was_sound_and_loses_most_copies_is_doubted_within_four_seconds() -> None:
    """The limit is three seconds of counts, and one for the probes to be judged."""
    healthy = healthy_seconds(14, {"at": 6, "kind": "mirror_loss", "switch": TOR, "rate": 0.95})
    assert 5 in healthy and not healthy & set(range(10, 15))


@pytest.mark.parametrize(("behind_s", "is_healthy"), [(1.2, False), (0.3, True)])
def test_no_switch_is_healthy_while_a_capture_is_far_behind(monkeypatch, behind_s: float, is_healthy: bool) -> None:
    hear = Surveyor.hear

    def hear_of_delay(surveyor: Surveyor, analyzer: str, health: MirrorHealth, now: float) -> None:
        delay = {"capture_behind_seconds": behind_s} if 6 < now - ZERO < 9 else {}
        hear(surveyor, analyzer, health._replace(counters=health.counters | delay), now)

    monkeypatch.setattr(Surveyor, "hear", hear_of_delay)
    healthy = healthy_seconds(13)
    assert {5, 13} <= healthy and [second in healthy for second in (8, 9)] == [is_healthy] * 2
