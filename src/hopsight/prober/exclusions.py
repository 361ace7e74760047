"""Keeps loopbacks out of the switches that operators have excluded, whatever the localizers order."""

import numpy as np

from hopsight.base.caches import cached_method
from hopsight.cluster.messages import Orders
from hopsight.plan.restriction import Restriction
from hopsight.plan.rounds import SWITCHES, Avoided, pick
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, side_ports


class Exclusions:
    def __init__(self, site: Site, restriction: Restriction) -> None:
        self._site, self._restriction = site, restriction
        self._is_excluded = np.zeros(site.nodes + 1, bool)  # the last stands for any NIC
        self._is_excluded[: len(site.fabric)] = restriction.is_excluded
        # A side link may lead to a switch that is excluded only because other probers test it.
        has_side_links = len(side_ports(site.graph)) > 0
        self._is_ruled_out = (
            Restriction.of(site.fabric, restriction.controls) if has_side_links else restriction
        ).is_excluded
        self._counts = cached_method(self._count_targets, 2)

    def orders(self, orders: Orders) -> Orders:
        if not (gates := self._restriction.gates):
            return orders
        avoided = orders.avoided._replace(switches=tuple(sorted({*orders.avoided.switches, *gates})))
        streams, boosts = (self.allowed(segments, avoided) for segments in (orders.streams, orders.boosts))
        return orders._replace(avoided=avoided, streams=streams, boosts=boosts)

    def allowed(self, segments: np.ndarray, avoided: Avoided) -> np.ndarray:
        """The segments, less those that are for something excluded or have no way round it. `avoided` is from
        `orders`."""
        if not self._restriction.gates:
            return segments
        kind, first, via = segments["kind"], segments["first"], segments["via"]
        is_routed = kind != SWITCHES
        is_barred = is_routed & (self._restriction.rack_limit[self._site.racks_of(segments) * is_routed] == 0)
        looped = np.flatnonzero(~is_routed)
        start, stop, via = first[looped], first[looped] + segments["span"][looped], via[looped]
        excluded, dead_ends = (counts[stop] - counts[start] for counts in self._counts(avoided))
        leads_out = (via != NONE) & self._is_excluded[self._site.graph.peer[via].clip(max=self._site.nodes)]
        is_sideways = via >= self._site.graph.sides[-1]
        leads_out[is_sideways] = self._is_ruled_out[self._site.graph.peer[via[is_sideways]]]
        is_barred[looped] = (excluded > 0) | leads_out | ((segments["visits"][looped] == 0) & (dead_ends > 0))
        return pick(segments, ~is_barred)

    def _count_targets(self, avoided: Avoided) -> tuple[np.ndarray, np.ndarray]:
        """Running counts, over the switches: of those that are excluded, and of those from which no open link leads
        down though one leads to an excluded switch. A route that must go down from there would take any link."""
        graph, switches = self._site.graph, len(self._site.fabric)
        starts, stops = graph.sides[LOWER::2][:switches], graph.sides[LOWER + 1 :: 2][:switches]

        def is_any_below(of_ports: np.ndarray) -> np.ndarray:
            counts = _running(of_ports)
            return counts[stops] > counts[starts]

        is_open = self._site.routing.left(avoided)[0] > 0
        is_dead_end = ~is_any_below(is_open) & is_any_below(self._is_excluded[graph.peer.clip(max=self._site.nodes)])
        return _running(self._restriction.is_excluded), _running(is_dead_end)


def _running(flags: np.ndarray) -> np.ndarray:
    return np.append(0, np.cumsum(flags))
