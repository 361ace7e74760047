"""Cursors, judged by a ledger that may have gone back since they were given."""

import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hopsight.ledger.lineage import CURSOR_PATTERN, Generation, Lineage, WentBack


def then(lineage: Lineage, id: int, alerts: int, lost: bool = False) -> Lineage:
    return Lineage((*lineage.generations, Generation(id=id, alerts=alerts, lost=lost)))


FOUNDED = then(Lineage(), 1, 0)


def verdict(lineage: Lineage, cursor: str) -> int | tuple[int, int]:
    """The position; or where to go on, and how many are void."""
    try:
        return lineage.position("alerts", cursor)
    except WentBack as news:
        return lineage.position("alerts", news.cursor), news.void


@pytest.mark.parametrize(
    ("now", "expected"),
    [
        pytest.param(FOUNDED, 10, id="nothing happened"),
        pytest.param(then(then(FOUNDED, 2, 10), 3, 12), 10, id="two outages"),
        pytest.param(then(FOUNDED, 2, 4), (4, 6), id="a loss that no node saw"),
        pytest.param(then(FOUNDED, 2, 12, lost=True), (10, 0), id="what it had yet to read is lost"),
        pytest.param(then(Lineage(), 2, 0), (0, 10), id="a new ledger"),
    ],
)
def test_a_cursor_stands_or_is_told_how_much_does(now, expected):
    assert verdict(now, FOUNDED.cursor("alerts", 10)) == expected
    assert verdict(now, "") == 0


def test_a_cursor_from_a_generation_that_is_lost_goes_on_from_what_both_share():
    """The wrong backup was restored, and then a later one."""
    cursor = then(FOUNDED, 2, 5, lost=True).cursor("alerts", 30)
    assert verdict(then(FOUNDED, 3, 20, lost=True), cursor) == (5, 25)


def test_a_cursor_from_before_there_were_generations_stands():
    assert verdict(then(Lineage(), 1, 10), "10") == 10


@given(st.lists(st.tuples(st.integers(0, 99), st.integers(0, 3)), max_size=12))
def test_no_reader_is_let_go_on_from_a_position_that_holds_something_else(steps):
    """At each step the ledger goes back to any earlier state, unnoticed, and then writes some events."""
    states: list[tuple[Lineage, list[int]]] = [(FOUNDED, [])]
    for generation, (back_to, writes) in enumerate(steps, 2):
        lineage, feed = states[back_to % len(states)]
        states += [(then(lineage, generation, len(feed)), feed + [generation] * n) for n in range(writes + 1)]
    now, feed = states[-1]
    for lineage, read in states:
        cursor = lineage.cursor("alerts", len(read))
        assert re.fullmatch(CURSOR_PATTERN, cursor)
        result = verdict(now, cursor)
        kept = result[0] if isinstance(result, tuple) else result
        assert read[:kept] == feed[:kept]
        assert kept == len(read) or result == (kept, len(read) - kept)
