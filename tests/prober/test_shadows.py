"""A prober sends the shadows that it is ordered to, counts them itself, and spends no copy on them."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from hopsight.cluster.messages import CHANGED, LOST, OVERDUE, PROMPT, SLOW, Orders
from hopsight.cluster.shadows import END, LONE, PASSED, SENT, SEVERAL, SHADOW_KEYS, WHOLE
from hopsight.plan.rounds import RACKS, SEGMENT, SWITCHES, Plan, segment
from hopsight.prober.baseline import BaselinePlanner
from hopsight.prober.caps import NicCaps
from hopsight.prober.followup import FollowUpPlanner
from hopsight.prober.orders import OrderBook
from hopsight.prober.shadows import are_shadows, shadows_of

RUNS = 40


def told(site, *runs: list[int], kind: int = RACKS) -> dict[int, int]:
    """The runs of each fate, if the first ones had those states and the rest were answered."""
    size = len(runs[0])
    plan = Plan.of(0, [segment(kind, 0, RUNS, marked=False, run=size, visits=int(kind == SWITCHES), key=SHADOW_KEYS)])
    states = np.full(plan.count, PROMPT, np.uint8)
    states[: size * len(runs)] = np.ravel(runs)
    rows = shadows_of(site, plan, states)
    return {fate: round(rows["runs"][rows["fate"] == fate].sum()) for fate in rows["fate"].tolist()}


@pytest.mark.parametrize(
    ("run", "fate"),
    [
        ([PROMPT, LOST, PROMPT], LONE),
        ([CHANGED, PROMPT, PROMPT], LONE),
        ([LOST, LOST, PROMPT], SEVERAL),
        ([PROMPT, LOST, LOST], END),
        ([LOST, LOST, LOST], WHOLE),
    ],
)
def test_a_run_is_told_by_the_order_of_its_losses(site, run, fate):
    assert told(site, run) == {SENT: RUNS, fate: 1}


@pytest.mark.parametrize("state", [OVERDUE, SLOW])
def test_a_run_whose_host_may_be_stalled_counts_as_neither_lost_nor_sent(site, state):
    assert told(site, [PROMPT, state, PROMPT]) == {SENT: RUNS - 1}


def test_one_outage_counts_once(site):
    assert told(site, *[[LOST, LOST]] * 5, kind=SWITCHES) == {SENT: RUNS, WHOLE: 1}


def test_a_stream_that_mostly_dies_clears_no_switch(site):
    assert told(site, *[[LOST, LOST]] * 30, kind=SWITCHES) == {PASSED: RUNS - 30}


def test_shadows_are_sent_unmarked_and_a_lost_one_is_not_sent_again(site):
    caps, book = NicCaps(site, BaselinePlanner(site, Random(0)).load), OrderBook(site)
    planner = FollowUpPlanner(site, caps, 0, Counter())
    shadows = np.array([segment(SWITCHES, 0, 1000, marked=False, visits=1, key=SHADOW_KEYS)], SEGMENT)
    book.take(0, Orders(shadows[:0], shadows=shadows), 10.0, 10.0)
    planner.take_orders(book.joined(), range(6), 0)
    planner.note_lost(planner.segments(10.0, 1.0))
    sent = planner.segments(10.1, 1.0)
    assert sent["runs"].sum() and are_shadows(sent).all() and not sent["marked"].any()


def test_each_cell_is_told_only_of_the_shadows_that_it_ordered(site):
    plan = Plan.of(0, [segment(RACKS, rack, RUNS, marked=False, run=2, key=SHADOW_KEYS) for rack in (0, 1)])
    plan.segments["ordered_by"] = 3, 5
    states = np.full(plan.count, PROMPT, np.uint8)
    racks = [{*site.rack_of[shadows_of(site, plan, states, cell)["nic"]].tolist()} for cell in (3, 4, 5)]
    assert racks == [{0}, set(), {1}]
