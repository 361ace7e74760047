"""ToRs that drop nearly all that they should pass on.

Next to no host answers and next to no loopback returns, as with silent hosts below an overrun policer of IP-in-IP. The
few loopbacks that do return tell the two apart: a policer spares the first probes of a run, and a fault spares any.
So do the few replies: the ToR copies each as it comes from its host, and no policer would then drop it.
"""

import math

import numpy as np

from hopsight.base.jit import hot
from hopsight.cluster.messages import CORRUPTED, LOOPED, REPLIED, SCATTERED, TAIL, UNMARKED
from hopsight.localizer.evidence.link_counts import is_swallowed
from hopsight.localizer.evidence.mirrors import Mirrors
from hopsight.localizer.evidence.places import LEAVING, PROBES, Places
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, LEAST_EVENTS, RECENT_S, SURE, WIDE_MARGIN
from hopsight.plan.rounds import RUN
from hopsight.plan.site import Site
from hopsight.topology.graph import UPPER, ports_of

SPARED_FIRST, SPARED_OTHER, FIRST_OF_TWO, SECOND_OF_TWO = COLUMNS = range(4)


class NearlyDead:
    def __init__(self, site: Site, mirrors: Mirrors, places: Places, is_so: np.ndarray, now: float) -> None:
        """Keeps `is_so` up to date, for each node."""
        self._mirrors, self._places, self._is_so, self._reviewed_at = mirrors, places, is_so, now
        self._tors = slice(site.fabric.first_tor, len(site.fabric))
        self._lost = np.zeros(site.nodes)  # loopbacks that were last copied there, fading as those that passed do
        self._runs = np.zeros((site.nodes, len(COLUMNS)))  # fading: runs of which it spared a probe or two, by which
        self._swallowed = np.zeros(site.nodes)  # since the last review: see `is_swallowed`
        self._excess = np.zeros(site.nodes)[self._tors]  # a cumulative sum of those, less the other runs with a reply

    def add(self, rows: np.ndarray) -> None:
        _count(rows, self._lost, self._runs, self._swallowed)

    def review(self, now: float) -> None:
        """Updates which ToRs drop nearly everything. Call it before `Links.review`, which clears the count of
        replies."""
        seconds, self._reviewed_at, tors = now - self._reviewed_at, now, self._tors
        lost, passed = self._lost[tors], self._mirrors.tallies[tors, LOOPED]
        first, other, first_of_two, second_of_two = self._runs[tors].T
        is_no_policer = other > WIDE_MARGIN * first + np.where(self._is_so[tors], 1, LEAST_EVENTS)
        # An empty policer may gain room for one packet amid a long run, but seldom between two probes.
        is_no_policer &= first_of_two < WIDE_MARGIN * (second_of_two + LEAST_EVENTS)
        excess = self._excess + 2 * self._swallowed[tors] - self._mirrors.tallies[tors, REPLIED]
        self._excess, self._swallowed[:] = excess.clip(0, ENOUGH), 0
        for rack in np.flatnonzero(self._excess >= LEAST_EVENTS).tolist():
            self._excess[rack] *= self._excess[rack] > self._replies_passed_on(tors.start + rack, now)
        is_no_policer |= self._excess >= LEAST_EVENTS
        self._is_so[tors] = is_no_policer & (lost > SURE * (lost + passed) + 1)
        self._lost *= math.exp(-seconds / RECENT_S)
        self._runs *= math.exp(-seconds / ACTIVE_S)

    def _replies_passed_on(self, tor: int, now: float) -> float:
        """The ToR's replies that its leaves lately copied. A stalled host's come singly, and are not in REPLIED."""
        uplinks = self._places.of_port[ports_of(self._places.graph, tor, UPPER), 0] + LEAVING
        return RECENT_S * float(self._places.summed_rates(uplinks, PROBES, now, pinned=False).sum())


@hot
def _count(rows, lost, runs, swallowed):
    for row in rows:
        loss, node = row["loss"], row["path"][row["seen_at"]]["node"]
        swallowed[node] += loss["probes"] * is_swallowed(loss)
        if loss["nic"] >= 0 or loss["flags"] & (UNMARKED | CORRUPTED):
            continue
        lost[node] += loss["probes"]
        if loss["arrived"] == 2 and loss["together"] == 1:
            runs[node, FIRST_OF_TWO if loss["flags"] & TAIL else SECOND_OF_TWO] += loss["probes"]
        if loss["arrived"] > RUN / 2:
            runs[node, SPARED_FIRST] += loss["probes"] / loss["together"] * (loss["flags"] & TAIL != 0)
            if loss["flags"] & SCATTERED and loss["together"] > SURE * loss["arrived"]:
                runs[node, SPARED_OTHER] += loss["probes"] / loss["together"]
