"""Keeps one prober's loopbacks to the switches that it can reach, where probers are under different switches."""

import numpy as np

from hopsight.plan.rounds import SWITCHES, Avoided, pick
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, are_uplinks
from hopsight.topology.reach import open_below_tops, reach_of


class Reach:
    def __init__(self, site: Site, prober: int) -> None:
        graph, self._routing = site.graph, site.routing
        self._graph, self._prober, self._reached = graph, prober, reach_of(graph)
        self._is_whole = bool(self._reached.all())  # every prober reaches every switch
        # For each node: no one prober's loopbacks can be relied on to cross all of its uplinks.
        self._needs_all = np.zeros(len(graph.level), bool)
        if not self._is_whole:
            up = np.flatnonzero(are_uplinks(graph))
            self._needs_all[graph.owner[up[~self._reached[:, graph.peer[up]].all(axis=0)]]] = True
        self._foreign_tops = np.flatnonzero(~self._reached[prober] & (graph.level == 0)).tolist()

    def avoiding_others(self, avoided: Avoided) -> Avoided:
        """Adds the other probers' top switches to what is avoided. What lies only below the other probers' switches
        then has no way home, and is avoided too."""
        if not self._foreign_tops:
            return avoided
        return avoided._replace(switches=tuple(sorted({*avoided.switches, *self._foreign_tops})))

    def share_out(self, rows: np.ndarray, is_mine: np.ndarray, senders: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Corrects, for each segment, whether this prober sends it and how many do. A loopback that some prober cannot
        send is shared by all that can; and so is one to a switch that they reach by different links."""
        if self._is_whole:
            return is_mine, senders
        can = np.asarray(self._reached[:, self._named_in(rows)].all(axis=1))
        is_private = (
            (rows["kind"] == SWITCHES)
            & (rows["span"] == 1)
            & (~can.all(axis=0) | self._needs_all[self._named_in(rows)[0]])
        )
        return np.where(is_private, can[self._prober], is_mine), np.where(is_private, can.sum(axis=0).clip(1), senders)

    def sendable(self, rows: np.ndarray, avoided: Avoided) -> np.ndarray:
        """The rows, less the loopbacks whose only ways are another prober's. `avoided` is from `avoiding_others`."""
        if self._is_whole:
            return rows
        has_way_home = open_below_tops(self._graph, np.array(avoided.switches, np.int64))[1]
        is_own = self._reached[self._prober] & (has_way_home | (self._graph.level == 0))
        is_loopback = rows["kind"] == SWITCHES
        is_sendable = ~is_loopback | is_own[self._named_in(rows)].all(axis=0)
        for at in np.flatnonzero(is_loopback & (rows["span"] > 1)):  # it takes any of its span if none is usable
            is_usable = self._routing.usable(avoided, int(rows["traffic"][at]))
            is_sendable[at] = is_usable[rows["first"][at] :][: rows["span"][at]].any() and rows["via"][at] == NONE
        return pick(rows, is_sendable)

    def _named_in(self, rows: np.ndarray) -> np.ndarray:
        """For each loopback: its first switch, and both ends of the link that it must take, if not sideways."""
        graph, is_drawn = self._graph, (rows["kind"] == SWITCHES)
        first, via = rows["first"] * is_drawn, np.where(is_drawn & (rows["via"] < graph.sides[-1]), rows["via"], NONE)
        ends = np.where(via == NONE, first, [graph.owner[via], graph.peer[via]])
        return np.array([first, *np.where(ends < len(graph.level), ends, first)])
