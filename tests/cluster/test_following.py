"""When an analyzer or a localizer with no prober takes the topology of those that it hears."""

import math

import pytest

from hopsight.cluster.following import ANY_AFTER_S, HALF_AFTER_S, Following

OWN, THEIRS, PROBERS, DATED, STEP_S = 11, 22, 4, 100.0, 0.125


def hearing(probers: int, topology: int, dated: float) -> Following:
    return Following(lambda after, least: topology * (probers >= least and dated > after), PROBERS, DATED)


@pytest.mark.parametrize(
    ("probers", "dated", "after_s"),
    [(3, 200, 0), (2, 200, HALF_AFTER_S), (1, 200, ANY_AFTER_S), (4, 50, ANY_AFTER_S), (0, 200, math.inf)],
    ids=["most", "half", "one", "an older file", "none"],
)
def test_the_longer_it_has_had_no_prober_the_fewer_it_follows(probers: int, dated: float, after_s: float):
    following = hearing(probers, THEIRS, dated)
    assert not following.to_follow(1, 0.0)
    times = (STEP_S * step for step in range(1, 1000))
    assert next((now for now in times if following.to_follow(0, now) == THEIRS), math.inf) == after_s + STEP_S


def test_its_own_pause_is_no_time_without_a_prober():
    following = hearing(1, THEIRS, 200)
    assert not following.to_follow(0, 0.0) and not following.to_follow(0, 10 * ANY_AFTER_S)


@pytest.mark.parametrize(("here", "at_home", "returns"), [(1, 0, False), (1, 1, True), (2, 1, False), (1, 3, True)])
def test_it_returns_once_as_many_probers_run_its_own_topology(here: int, at_home: int, returns: bool):
    assert hearing(at_home, OWN, 50).should_return(here, OWN) == returns
