"""Which switch took routed probes that vanished between two levels, where no loopback gets there to show it.

Routing spreads probes evenly over equal switches. One of them stops sending copies. If just then all of its neighbours,
above and below, begin to lose just its share, while the others go on passing theirs, then it is still sent that share.
Had it been switched off, or lost only its mirror, they would lose nothing.
"""

import math

import numpy as np

from hopsight.cluster.messages import HEALTH_S, UNMARKED
from hopsight.localizer.evidence.mirrors import Mirrors
from hopsight.localizer.evidence.places import LEAVING, RUNS, SIDE, Places
from hopsight.localizer.evidence.unnamed import find_unnamed, name_next_hop
from hopsight.localizer.tuning import KNOWN_MARGIN, LEAST_EVENTS, RECENT_S, SILENT_S, WIDE_MARGIN
from hopsight.topology.graph import LOWER, NONE, UPPER, first_tor_of, is_above, ports_of


class Gaps:
    def __init__(self, places: Places, mirrors: Mirrors, ancestors: np.ndarray, now: float) -> None:
        self._places, self._mirrors, self._ancestors, self._reviewed_at = places, mirrors, ancestors, now
        self._lost = np.zeros(2 * len(places.graph.level))  # for each side of each node: such runs, fading
        self._calm_at = np.full(len(self._lost), -np.inf)  # when it last lost far less than one link's share
        self._uncopied = 0.0  # lost routed runs that left no copy at all, fading: the large less the small
        self.dead: set[int] = set()
        self.were_dead: set[int] = set()  # before this evidence began, so that it could not see them stop

    def name(self, losses: np.ndarray, can_loop: np.ndarray, now: float) -> np.ndarray:
        """The same losses, with such a switch as their next hop."""
        if not len(losses) or can_loop.all():
            return losses
        is_uncopied = (losses["nic"] >= 0) & (losses["last"] < 0) & (losses["flags"] & UNMARKED == 0)
        by_size = np.bincount(losses["large"][is_uncopied], losses["runs"][is_uncopied], 2)
        self._uncopied += float(by_size[1] - by_size[0])
        graph, found = self._places.graph, find_unnamed(losses)
        found = found[found["is_routed"] & found["is_marked"] & (found["node"] != NONE)]
        sides = 2 * found["node"] + found["side"]
        np.add.at(self._lost, sides, losses["runs"][found["number"]])
        for node in self.dead if len(found) else ():
            leads_there = [
                tor for tor in np.unique(found["tor"]) if is_above.py_func(graph, self._ancestors, node, tor)
            ]
            for side in (UPPER, LOWER):
                runs = found[np.isin(sides, self._facing(node, side)) & np.isin(found["tor"], leads_there)]
                losses = name_next_hop(self._places, self._mirrors.in_view, losses, runs, node, side, now)
        return losses

    def review(self, can_loop: np.ndarray, now: float) -> None:
        if can_loop.all():
            self.dead, self._lost[:], self._calm_at[:], self._reviewed_at = set(), 0, now, now
            return
        graph, lossy = self._places.graph, np.flatnonzero(self._lost > 1)
        is_calm = np.ones(len(self._lost), bool)
        is_calm[lossy] = WIDE_MARGIN * self._lost[lossy] < self._per_link(lossy, now)
        self._calm_at[is_calm] = now
        is_between = (graph.level > 0) & (np.arange(len(graph.level)) < first_tor_of(graph))
        passed_at = self._mirrors.passed_at  # a copy may come seconds late, so this goes by when its probe was sent
        is_silent = np.isfinite(np.maximum(passed_at, self._mirrors.copied_at)) & (passed_at < now - SILENT_S)
        self.were_dead = {node for node in self.were_dead if np.isinf(passed_at[node])}
        is_silent[[*self.were_dead]] = True
        self.dead = {
            node
            for node in np.flatnonzero(is_silent & is_between).tolist()
            if not can_loop[graph.peer[ports_of(graph, node, UPPER)]].any() and self._is_still_sent_to(node, now)
        }
        self._lost *= (fade := math.exp((self._reviewed_at - now) / RECENT_S))
        self._uncopied *= fade
        self._reviewed_at = now

    def may_take_runs(self, node: int, can_loop: np.ndarray, going_up: bool) -> bool:
        """Whether runs keep vanishing on their way down to it, or also up, where no loopback gets."""
        above, below = self._facing(node, UPPER), self._facing(node, LOWER)
        is_tested = can_loop[above // 2].any(), not going_up or (can_loop[node] and can_loop[below // 2].any())
        lost = (self._lost[np.unique(sides)].sum() for sides in (above, below))
        return any(not tested and runs > LEAST_EVENTS for tested, runs in zip(is_tested, lost, strict=True))

    def twins_of(self, node: int) -> list[int]:
        """The other switches that lie between its neighbours above and its neighbours below."""
        graph = self._places.graph
        between = (
            {twin for end in self._facing(node, side).tolist() for twin in graph.peer[ports_of(graph, *divmod(end, 2))]}
            for side in (UPPER, LOWER)
        )
        return sorted(map(int, set.intersection(*between) - {node}))

    def _facing(self, node: int, side: int) -> np.ndarray:
        """The far side of each link of that side."""
        return np.asarray(2 * self._places.graph.peer[ports_of(self._places.graph, node, side)] + 1 - side)

    def _per_link(self, sides: np.ndarray, now: float) -> np.ndarray:
        """The routed runs that have lately left by each link of those sides."""
        places = self._places
        rates = places.summed_rates(places.first[sides // 2] + SIDE + 2 * LEAVING + sides % 2, RUNS, now, pinned=False)
        return np.asarray(RECENT_S * rates / np.diff(places.graph.sides)[sides].clip(1))

    def _is_still_sent_to(self, node: int, now: float) -> bool:
        """Whether the switches above still send routed probes to this silent one. A twin that was losing before, or
        that has stopped too, could be taking the same probes."""
        graph, is_new, above = self._places.graph, node not in self.dead, self._facing(node, UPPER)
        margin = KNOWN_MARGIN if is_new else LEAST_EVENTS
        for sides in (above, self._facing(node, LOWER)):
            lost, share = self._lost[np.unique(sides)].sum(), self._per_link(sides, now).sum()
            if not share / margin < lost < share * margin or lost < 2 * LEAST_EVENTS * is_new:
                return False
        twins = np.setdiff1d(graph.peer[ports_of(graph, above[0] // 2, LOWER)], node)
        passed_at = self._mirrors.passed_at
        # Sprayed runs are not counted as they pass, so its copies must tell. But where large probes leave no copy,
        # those that it takes would be all that is left unexplained, and seem eaten by a top switch.
        if len(twins) and (passed_at[twins] < now - SILENT_S).all() and self._uncopied < LEAST_EVENTS:
            passed_at = self._mirrors.copied_at - HEALTH_S
        is_at_once = abs(np.median(self._calm_at[above]) - passed_at[node]) < SILENT_S / WIDE_MARGIN
        is_at_once = (is_at_once or node in self.were_dead) and passed_at[node] < now - SILENT_S
        return not is_new or bool(is_at_once and (passed_at[twins] > now - SILENT_S / 2).all())
