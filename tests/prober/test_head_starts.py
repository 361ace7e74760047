"""A large fleet's prober sends marked probes to a rack that keeps losing, before any order can come."""

import numpy as np
import pytest

from hopsight.plan.rates import lean_pace
from hopsight.plan.rounds import BOOST, RACKS, join
from hopsight.prober.boosts import crossings_of
from hopsight.prober.caps import FOLLOW_UP_S
from hopsight.prober.tuning import HEAD_START_DROPS
from tests.prober.test_followup import lost_to, orders_for, planner_for


def head_starts(site, planner, losses: int, start: float = 10.0, pace: float = 1.0) -> np.ndarray:
    """What is sent marked to a rack that loses one probe in each round, so many times."""
    sent = []
    for number, now in enumerate(np.arange(start, start + 3, 2 * FOLLOW_UP_S).tolist()):
        planner.note_lost(lost_to(*[number % 3] * (number < losses)))
        sent.append(planner.segments(now, pace))
    rows = join(sent)
    return rows[(rows["purpose"] == BOOST) & (rows["marked"] > 0)]


@pytest.fixture
def large(site, monkeypatch):
    monkeypatch.setitem(site.__dict__, "batching", 2)
    return site


def test_a_rack_that_keeps_losing_gets_one_head_start(large) -> None:
    planner = planner_for(large)
    sent = head_starts(large, planner, 8)
    assert set(sent[["kind", "first"]].tolist()) == {(RACKS, 0)}
    assert 0.3 < sent["runs"] @ sent["run"] * large.promise.loss / HEAD_START_DROPS <= 1
    assert not len(crossings_of(large, sent)), "they would count twice towards `healthy`"
    assert not len(head_starts(large, planner, 8, start=14.0))


def test_a_few_losses_earn_none(large) -> None:
    assert not len(head_starts(large, planner_for(large), 4))


def test_a_prober_that_sheds_sends_none(large) -> None:
    assert not len(head_starts(large, planner_for(large), 8, pace=0.95 * lean_pace(large.rates)))


def test_a_small_fleet_sends_none(site) -> None:
    assert not len(head_starts(site, planner_for(site), 8))


def test_none_is_sent_while_mirrors_or_analyzers_are_overrun(large) -> None:
    policed, lagging = planner_for(large), planner_for(large)
    policed.take_orders(orders_for([])._replace(few_repeats=True), range(6), 0)
    lagging.marked_share = 0.8
    assert not len(head_starts(large, policed, 8)) + len(head_starts(large, lagging, 8))
