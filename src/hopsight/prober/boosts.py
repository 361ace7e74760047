"""A boost is a few thousand more probes where one was lost. A fault soon loses another of them; background does not."""

from collections import Counter

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import COUNT, SORTS, cell_of
from hopsight.cluster.translation import segments_in
from hopsight.plan.rounds import BOOST, EVERY_MS, NICS, RACKS, RUN, SEGMENT, SWITCHES, Avoided, aim, join, pick
from hopsight.plan.site import Site
from hopsight.prober.head_starts import HeadStarts
from hopsight.prober.tuning import (
    BOOST_DROPS,
    BUSY_BOOST,
    BUSY_SAVED_BOOSTS,
    CHAIN_S,
    ENOUGH_LOSSES,
    FIRST_BUSY_BOOST,
    LATELY_S,
    NIC_BOOST,
    PRESSING_BOOSTS,
    PRESSING_MEANS,
    SAVED_BOOSTS,
    TRIED_RATE,
)
from hopsight.topology.graph import BOUNCE, DOWN, NONE, UP, WAYS
from hopsight.topology.renumbering import Renumbering, carry
from hopsight.topology.routes import MAX_HOPS

# Derived. A route's boost is all one flow, so towards `healthy` it may only make up for the loss that caused it.
ROUTE_CREDIT = 0.82
NOTHING_AVOIDED = Avoided()
FEW_RACKS = 20  # chosen: racks with no loss that are added to a mean, so that one faulty rack does not set it


def flows_in(change: Renumbering, flows: np.ndarray) -> np.ndarray:
    """The flows as another version of the topology numbers them. If its links differ, a loopback's key no longer gives
    the same route."""
    return segments_in(change, pick(flows, (flows["kind"] != SWITCHES) | change.keeps_links))


class Boosts:
    def __init__(self, site: Site, counters: Counter[str]) -> None:
        self._site, self._counters, racks = site, counters, len(site.fabric.rack_start) - 1
        self._size = BOOST_DROPS / site.promise.loss
        self._owed_until, self._is_tried = np.zeros(racks), np.zeros(racks, bool)
        self._lost_at, self._lately = np.full(racks, -np.inf), np.zeros(racks)  # its last loss, and its losses by then
        self._head_starts = HeadStarts(site)
        self.flows = np.zeros(0, SEGMENT)  # their `runs` are those still to be sent; the marked ones come first

    def take_over(self, old: "Boosts", change: Renumbering) -> None:
        carry(change.racks, old._owed_until, self._owed_until)
        carry(change.racks, old._lost_at, self._lost_at)
        self._head_starts.take_over(old._head_starts, change)
        self.flows = flows_in(change, old.flows)

    def give_way(self, ordered: np.ndarray) -> None:
        """Stops the boosts of racks for which many probes a second are ordered, since they would take their room."""
        self._is_tried = ordered > TRIED_RATE

    def add_routes(self, flows: np.ndarray) -> None:
        if len(flows):
            flows["stride"] = 0
            self._add([flows])

    def add_racks(self, lost: np.ndarray, now: float, may_mark: bool = True) -> None:
        """Boosts the racks of lost probes to NICs. Over time a rack's boosts add up to no more than the promise's own
        rate.

        Most losses are background, and whole boosts for those would be a fifth of all probes. So a busy prober makes a
        rack's first boost smaller, and only another loss soon after earns a whole one. If it `may_mark`, a rack
        that goes on losing gets a head start.
        """
        rates, racks = self._site.rates, self._site.rack_of[lost["first"]]
        is_first, each_s = now - self._lost_at[racks] > CHAIN_S, self._size / rates.needed
        self._lately[racks], self._lost_at[racks] = self._lost_lately(now, racks), now
        np.add.at(self._lately, racks, 1)
        saved = np.where(is_first, *(BUSY_SAVED_BOOSTS if rates.is_busy else [SAVED_BOOSTS] * 2))
        if self._site.batching == 1:  # only a large fleet cannot afford a whole boost for a loss a second later
            is_first &= self._owed_until[racks] < now
        has_enough = self._is_tried | ((self._lately > ENOUGH_LOSSES) & (self._site.batching > 1))
        has_enough |= self._head_starts.are_under_way(now)
        chosen = _take_credit(racks, has_enough, self._owed_until, now, each_s, saved)
        if not chosen.any():
            return
        to_nics = pick(lost, chosen)
        to_nics["every"], to_nics["stride"], to_nics["port"], to_nics["run"] = EVERY_MS, 1, 0, 1
        to_nics["ordered_by"] = NONE
        to_racks = to_nics.copy()
        to_racks["kind"], to_racks["first"], to_nics["runs"] = RACKS, racks[chosen], NIC_BOOST * self._size
        shares = np.where(is_first[chosen], FIRST_BUSY_BOOST, BUSY_BOOST) if rates.is_busy else 1 - NIC_BOOST
        to_racks["runs"] = shares * self._size
        starts = self._head_starts.due(to_racks, self._lately, now) if may_mark else to_racks[:0]
        self._add([to_racks, to_nics, starts])
        if len(starts):  # they need all the room
            is_replaced = np.isin(self._site.racks_of(self.flows), starts["first"]) & (self.flows["marked"] == 0)
            self.flows = pick(self.flows, ~is_replaced)
        self._counters["boosts"] += len(to_nics)

    def are_pressing(self, now: float) -> np.ndarray:
        """For each of `flows`: whether it is marked, or its rack has lost several probes in a row, as at a fault."""
        flows, each_s = self.flows, self._size / self._site.rates.needed
        if self._site.rates.is_busy:  # a fault at a border has every rack lose that often
            lately = self._lost_lately(now, slice(None))
            is_losing = np.append(lately > PRESSING_BOOSTS + PRESSING_MEANS * self._usual(lately, now), False)
            return np.asarray((flows["marked"] > 0) | is_losing[self._site.racks_of(flows)])
        owed_s = np.append(self._owed_until, 0)[self._site.racks_of(flows)] - now
        return np.asarray((flows["marked"] > 0) | (owed_s > PRESSING_BOOSTS * each_s))

    def _lost_lately(self, now: float, racks: np.ndarray | slice) -> np.ndarray:
        return np.asarray(self._lately[racks] * np.exp((self._lost_at[racks] - now) / LATELY_S))

    def _usual(self, lately: np.ndarray, now: float) -> float:
        """The mean losses of the racks that this prober still probes, as far as their losses show."""
        is_own = self._lost_at > now - 4 * LATELY_S
        return float(lately[is_own].sum() / (is_own.sum() + FEW_RACKS))

    def _add(self, more: list[np.ndarray]) -> None:
        """Adds boosts, and keeps those of one size together so that they share a train."""
        flows = join([self.flows, *more])
        flows["purpose"] = BOOST
        self.flows = pick(flows, np.lexsort((flows["kind"] == SWITCHES, flows["large"], flows["marked"] == 0)))

    def spend(self, sent: np.ndarray, seconds: float) -> None:
        """Takes the probes that were sent off the boosts. What a cap holds back is not kept for long, since it would
        come too late to help."""
        flows, is_rack = self.flows, self.flows["kind"] == RACKS
        least = np.where(flows["kind"] == NICS, NIC_BOOST, 1) * self._size * seconds
        least[is_rack & (flows["marked"] > 0)] /= RUN / 3  # a head start is of long runs, and three boosts in size
        flows["runs"] -= np.maximum(sent, least.astype(np.int64))
        self.flows = pick(flows, (flows["runs"] > 0) & ~(is_rack & self._is_tried[flows["first"] * is_rack]))


@kernel
def _take_credit(racks, is_tried, owed_until, now, each_s, saved):
    chosen = np.zeros(len(racks), np.bool_)
    for at, rack in enumerate(racks):
        if not is_tried[rack] and owed_until[rack] < now + (saved[at] - 0.5) * each_s:
            owed_until[rack], chosen[at] = max(owed_until[rack], now) + each_s, True
    return chosen


def crossings_of(
    site: Site, segments: np.ndarray, looped_share: float = 1.0, avoided: Avoided = NOTHING_AVOIDED
) -> np.ndarray:
    """The `crossings` of messages.Boosted. `looped_share` is the share of lost loopbacks that would be followed up."""
    routing, shares = (site.graph, *site.routing.left(avoided)), (1.0, ROUTE_CREDIT * site.rates.is_busy)
    return _crossings(
        *routing, site.fabric.first_tor, site.rack_of, segments, site.classes, *(looped_share * it for it in shares)
    )


@kernel
def _crossings(graph, is_open, is_usable, first_tor, rack_of, segments, classes, looped_share, route_share):
    """Counts the boosts' crossings. A ToR's top-up takes a new route each time. Of a route's boost, only `route_share`
    is counted."""
    found, filled, route = np.zeros(MAX_HOPS // 2 * len(segments), COUNT), 0, np.zeros(MAX_HOPS, np.int32)
    for row in segments:
        if row["purpose"] == BOOST and row["kind"] != SWITCHES and not row["marked"]:
            rack = signed(row["first"] if row["kind"] == RACKS else rack_of[row["first"]])
            for way in (DOWN, UP):
                node, large = first_tor + rack, row["large"] != 0 and way == DOWN  # a reply is always small
                found[filled]["key"] = (node * WAYS + way) * classes * SORTS + cell_of(row["traffic"], False, large)
                found[filled]["probes"], filled = row["runs"], filled + 1
        elif row["purpose"] == BOOST and row["stride"] and row["span"] == row["visits"] == 1:
            cell = cell_of(row["traffic"], True, row["large"] != 0)
            found[filled]["key"] = (row["first"] * WAYS + BOUNCE) * classes * SORTS + cell
            found[filled]["probes"], filled = row["runs"] * row["run"] * looped_share, filled + 1
        elif row["purpose"] == BOOST and not (row["stride"] or row["marked"]) and route_share:
            cell = cell_of(row["traffic"], True, row["large"] != 0)
            for node in route[: aim(graph, is_open, is_usable, row, signed(row["key"]), route)[1]]:
                if node >= first_tor:
                    found[filled]["key"] = (node * WAYS + BOUNCE) * classes * SORTS + cell
                    found[filled]["probes"], filled = row["runs"] * route_share, filled + 1
    return found[:filled]
