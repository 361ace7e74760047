"""The latest orders of each cell, joined into one set that keeps within the fleet's allowance of marked probes."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from hopsight.cluster.messages import FOR_NEW_PAGE, Orders
from hopsight.plan.rounds import BOOST, SEGMENT, Avoided, Plan, join, pick
from hopsight.plan.site import Site
from hopsight.prober.reach import Reach

ORDERS_LIFE_S = 1.5
NEW_PAGES_SHARE = 0.75  # chosen: of a cell's share; the rest keeps its open alerts and its links' tests going
NO_SEGMENTS = np.zeros(0, SEGMENT)


@dataclass
class Standing:
    orders: Orders
    at: float
    has_lapsed: bool = False


class OrderBook:
    def __init__(self, site: Site, prober: int = 0) -> None:
        self._reach = Reach(site, prober)
        self._site, self._random = site, np.random.default_rng(0)
        self._standing: dict[int, Standing] = {}
        self._boosts: list[np.ndarray] = []
        # Those that the first cell with fresh orders reaches, so that all probers go by one list; and its `running_s`.
        self.probers: tuple[tuple[str, ...], float] = (), -np.inf
        self._first = len(site.cells)

    def take_over(self, old: "OrderBook", translate: Callable[[Orders], Orders]) -> None:
        """Continues the accounts that were kept for the previous topology."""
        self._standing = {cell: replace(it, orders=translate(it.orders)) for cell, it in old._standing.items()}
        self._boosts = [translate(Orders(NO_SEGMENTS, boosts=boosts)).boosts for boosts in old._boosts]
        self.probers, self._first = old.probers, old._first

    def take(self, cell: int, orders: Orders, now: float, running_s: float) -> bool:
        """Takes a cell's orders, and returns whether they may change what this prober does. Orders that do not fit the
        fabric are ignored."""
        before = self._standing.get(cell)
        is_news = before is None or before.has_lapsed or _differ(before.orders, orders)
        marked_first = np.argsort(orders.boosts["marked"] == 0, kind="stable")  # as in any plan
        orders = orders._replace(boosts=pick(orders.boosts, marked_first))
        plans = Plan(0, orders.streams, avoided=orders.avoided), Plan(0, orders.boosts), Plan(0, orders.shadows)
        if is_news and not all(plan.fits(self._site.fabric, self._site.graph) for plan in plans):
            return False
        self._standing[cell] = Standing(orders, now)
        if cell <= self._first or running_s - self.probers[1] > ORDERS_LIFE_S / 2:
            self._first, self.probers = cell, (orders.probers, running_s)
        self._boosts += [orders.boosts] * is_news
        return is_news

    def lapse(self, now: float) -> bool:
        """Whether a cell has just been silent for too long. Its probes then stop, but its limits stay."""
        old = [each for each in self._standing.values() if now - each.at > ORDERS_LIFE_S and not each.has_lapsed]
        for each in old:
            each.has_lapsed = True
        return bool(old)

    def joined(self) -> Orders:
        """All cells' orders as one, with the boosts that have come since the last call. The prober is blind only if
        every cell is."""
        every = [each.orders for each in self._standing.values()]
        fresh = [each.orders for each in self._standing.values() if not each.has_lapsed]
        most = _fair_share([orders.total for orders in fresh], self._site.rates.most_marked)
        boosts, self._boosts = join([NO_SEGMENTS, *self._boosts]), []
        lists = zip(*(orders.avoided for orders in every), strict=True)
        return Orders(
            join([NO_SEGMENTS, *(self._cut_to(most, orders) for orders in fresh), *(it.shadows for it in fresh)]),
            self._reach.avoiding_others(Avoided(*(tuple(sorted(set().union(*numbers))) for numbers in lists))),
            tuple(limit for orders in every for limit in orders.limited_racks),
            deaf=bool(fresh) and all(orders.deaf for orders in fresh),
            boosts=boosts,
            few_repeats=any(orders.few_repeats for orders in fresh),
            pings=tuple(name for orders in fresh for name in orders.pings),
            crossed=tuple(name for orders in fresh for name in orders.crossed),
        )

    def _cut_to(self, most: float, orders: Orders) -> np.ndarray:
        """The orders, cut down to `most` probes. What a new page needs may already be as little as a policed mirror
        allows, so the rest is cut first."""
        if orders.total <= most:
            return orders.streams
        streams = orders.streams.copy()
        is_first = streams["key"] & FOR_NEW_PAGE > 0
        wanted = min(float(streams["runs"] @ (1.0 * streams["run"] * is_first)), orders.total)
        given = max(min(wanted, NEW_PAGES_SHARE * most), wanted * most / orders.total)
        shares = np.where(is_first, given / max(wanted, 1), (most - given) / max(orders.total - wanted, 1))
        shares[streams["purpose"] == BOOST] = 1  # top-ups have a budget of their own
        streams["runs"] = streams["runs"] * shares + self._random.random(len(streams))
        return streams


def _differ(old: Orders, new: Orders) -> bool:
    """Whether new orders change anything. Most have no probes for this prober, and only repeat what to avoid."""
    rules = [(it.avoided, it.limited_racks, it.deaf, it.few_repeats, it.pings, it.crossed) for it in (old, new)]
    return (
        bool(len(old.streams) or len(new.streams) or len(new.boosts) or len(old.shadows) + len(new.shadows))
        or rules[0] != rules[1]
    )


def _fair_share(totals: list[float], allowance: float) -> float:
    """The most that any one cell may have. What a cell does not use goes to the others in equal parts."""
    for served, total in enumerate(sorted(totals)):
        if total * (len(totals) - served) > allowance:
            return allowance / (len(totals) - served)
        allowance -= total
    return np.inf
