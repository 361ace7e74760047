"""A prober joins the cells' orders. What one cell does, or fails to do, costs no other its probes."""

from dataclasses import replace

import numpy as np
import pytest

from hopsight.cluster.messages import FOR_NEW_PAGE, Orders
from hopsight.plan.rounds import RACKS, SEGMENT, SWITCHES, Avoided, segment
from hopsight.prober.orders import ORDERS_LIFE_S, OrderBook


def orders_for(rack: int, rate: float, **more) -> Orders:
    return Orders(np.array([segment(RACKS, rack, rate)], SEGMENT), total=rate, **more)


def test_together_they_keep_within_the_allowance_and_the_modest_lose_nothing(site):
    book, allowance = OrderBook(site), site.rates.marked
    for cell, share in enumerate((0.1, 0.6, 3.0)):
        book.take(cell, orders_for(cell, share * allowance), 0.0, 0.0)
    assert book.joined().streams["runs"] / allowance == pytest.approx([0.1, 0.45, 0.45], abs=1e-4)


def test_a_silent_cell_loses_only_its_own_probes_and_its_links_stay_avoided(site):
    book = OrderBook(site)
    book.take(0, orders_for(0, 100, avoided=Avoided(ports=(3,))), 0.0, 0.0)
    book.take(1, orders_for(1, 100, avoided=Avoided(ports=(2,))), 1.0, 1.0)
    assert book.lapse(ORDERS_LIFE_S + 0.1)
    joined = book.joined()
    assert (joined.streams["first"].tolist(), joined.avoided.ports) == ([1], (2, 3))


def test_a_prober_is_blind_only_if_every_cell_is(site):
    book = OrderBook(site)
    book.take(0, orders_for(0, 100, deaf=True), 0.0, 0.0)
    book.take(1, orders_for(1, 100), 0.0, 0.0)
    assert not book.joined().deaf
    book.take(1, orders_for(1, 100, deaf=True), 0.1, 0.1)
    assert book.joined().deaf


def test_orders_that_do_not_fit_the_fabric_change_nothing(site):
    book = OrderBook(site)
    book.take(0, orders_for(0, 100), 0.0, 0.0)
    assert not book.take(0, orders_for(10**6, 100), 0.1, 0.1)
    assert book.joined().streams["first"].tolist() == [0]


def test_a_boost_is_sent_once(site):
    book, boost = OrderBook(site), np.array([segment(RACKS, 0, 1)], SEGMENT)
    book.take(0, orders_for(0, 100, boosts=boost), 0.0, 0.0)
    assert [len(book.joined().boosts) for _ in range(2)] == [1, 0]


@pytest.mark.parametrize("is_busy", [True, False], ids=["busy", "small"])
def test_orders_are_taken_though_a_marked_boost_follows_an_unmarked_one(site, is_busy):
    book = OrderBook(replace(site, rates=replace(site.rates, is_busy=is_busy)))
    boosts = np.array([segment(SWITCHES, 0, 100, marked=marked, visits=1) for marked in (False, True)], SEGMENT)
    assert book.take(0, orders_for(0, 100, boosts=boosts), 0.0, 0.0)
    assert len(book.joined().boosts) == 2


def test_a_cell_that_orders_too_many_keeps_those_for_a_new_page(site):
    book, allowance = OrderBook(site), site.rates.marked
    streams = [segment(RACKS, 0, allowance / 2, key=FOR_NEW_PAGE), segment(RACKS, 1, 1.5 * allowance)]
    book.take(0, Orders(np.array(streams, SEGMENT), total=2 * allowance), 0.0, 0.0)
    assert book.joined().streams["runs"] / allowance == pytest.approx([0.5, 0.5], abs=1e-4)
