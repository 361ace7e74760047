"""An analyzer that keeps being paused gives up its copies and batches, unless the others need it."""

from collections.abc import Callable

import pytest

from hopsight.analyzer.stutter import Stutter
from hopsight.cluster.liveness import Liveness
from hopsight.cluster.messages import ANALYZER

TICK_S = 0.02


def rests(is_paused: Callable[[float], bool], others: Callable[[float], int], analyzers: int = 3) -> list[float]:
    stutter, times = Stutter(analyzers), (tick * TICK_S for tick in range(1500))
    return [now for now in times if not is_paused(now) and stutter.should_rest(others(now), now, 0.0)]


@pytest.mark.parametrize(("every", "paused"), [(1, 0.8), (0.9, 0.6), (2.5, 1.5)])
def test_an_analyzer_rests_from_its_second_pause_until_it_has_run_steadily(every: float, paused: float) -> None:
    def others(now: float) -> int:
        return 0 if now < 5 * every and now % every < paused + 0.1 else 2  # as it wakes, they seem dead

    resting = rests(lambda now: 0 < now < 5 * every - 0.01 and now % every < paused, others)
    assert resting[0] == pytest.approx(every + paused, abs=0.05)
    assert resting[-1] == pytest.approx(4 * every + paused + 5, abs=0.05)


def test_single_pauses_and_long_work_are_no_stutter() -> None:
    assert not rests(lambda now: now % 10 > 7, lambda _: 2)
    stutter = Stutter(3)
    assert not any(stutter.should_rest(2, now, now) for now in range(10))


@pytest.mark.parametrize(("analyzers", "others"), [(1, 0), (2, 0), (3, 1)])
def test_an_analyzer_does_not_rest_without_half_of_the_others(analyzers: int, others: int) -> None:
    assert not rests(lambda now: now > 1 and now % 1 < 0.6, lambda _: others, analyzers)


def test_a_resting_analyzer_comes_back_for_good_when_the_others_fail_or_rest_too() -> None:
    assert 10 < rests(lambda now: now % 1 < 0.6, lambda now: 0 if 10 < now < 13 else 2)[-1] < 12.1


def test_the_others_pass_over_one_that_rests() -> None:
    resting, other = Liveness("analyzer/a"), Liveness("prober/p")
    resting.meet(other.label)
    other.meet(resting.label)
    for now, is_resting in ((0.0, False), (0.1, True), (0.2, False)):
        resting.ledger.is_resting, other.ledger.answered_at = is_resting, now
        resting.believes(other.header_for(resting.label, now), now)
        other.believes(resting.header_for(other.label, now), now)
        other.beat(now, lambda _: None)
        assert other.live(ANALYZER) == ["a"] * (not is_resting)
