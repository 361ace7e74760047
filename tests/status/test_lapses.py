"""Blindness that comes and goes."""

import pytest

from hopsight.notify.own_health import BLIND_FOR_S
from hopsight.status.lapses import STEADY_S, Lapses


def lived(sees, until: float) -> Lapses:
    """An api node looks twice a second, and what it sees is good until just after the next look."""
    lapses = Lapses()
    for now in (step / 2 for step in range(int(2 * until) + 1)):
        lapses.note_sight(now, now + 0.6) if sees(now) else lapses.note_blindness(now)
    return lapses


def test_moments_of_sight_do_not_put_off_the_page():
    lapses = lived(lambda now: now < 10 or now % 5 < 1, until=40)
    assert 40 - lapses.saw_at(40) > BLIND_FOR_S and "comes and goes" in lapses.in_words(40)


@pytest.mark.parametrize(
    "is_blind",
    [lambda now: 10 < now < 38, lambda now: 10 < now < 18 or 30 < now < 38, lambda now: now % 10 == 5],
    ids=["one outage", "two failovers", "blinks"],
)
def test_sight_counts_at_once_after_lesser_trouble(is_blind):
    lapses = lived(lambda now: not is_blind(now), until=39)
    assert (lapses.saw_at(39), lapses.in_words(39)) == (39, None)


def test_sight_counts_again_once_it_has_lasted():
    end = 40 + STEADY_S + 1
    lapses = lived(lambda now: now >= 40 or now % 5 < 1, until=end)
    assert (lapses.saw_at(end), lapses.in_words(end)) == (end, None)
