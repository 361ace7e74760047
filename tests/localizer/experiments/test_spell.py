import pytest

from hopsight.localizer.experiments.spell import CleanSpell


def long_enough_at(spell: CleanSpell, gap: tuple[float, float] = (0, 0)) -> float:
    """Its place is probed ten times a second from 0, but for the gap."""
    for now in (tenth / 10 for tenth in range(1000)):
        if not gap[0] < now < gap[1]:
            spell.add(1, now)
        if spell.is_long_enough:
            return now
    raise AssertionError("it never ended")


@pytest.mark.parametrize(("gap", "end"), [((0, 0), 30), ((10, 11), 41), ((25, 27), 50)])
def test_after_a_gap_it_begins_again_as_far_as_its_deadline_allows(gap: tuple[float, float], end: float) -> None:
    assert long_enough_at(CleanSpell(), gap) == pytest.approx(end, abs=0.7)


@pytest.mark.parametrize(("unseen_s", "end"), [(0, 10), (5, 25)])
def test_it_goes_on_from_another_localizers(unseen_s: float, end: float) -> None:
    (spell := CleanSpell()).take_over(20, (0, 0), unseen_s)
    assert long_enough_at(spell) == pytest.approx(end, abs=0.7)
