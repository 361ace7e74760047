"""Links that lose what is due an alert, by unmarked loopbacks alone.

Behind policed mirrors a link gets too few marked probes to show its loss. An unmarked loopback needs no copy, and its
route is known, but it may have been lost anywhere on that. So a link's losses are compared with those of its lower
end's other uplinks, whose loopbacks meet the same causes elsewhere.
"""

import math

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.messages import UNMARKED
from hopsight.localizer.bounds.healthy import PERIODS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import explain
from hopsight.localizer.evidence.losses import SHORT_ROW, LossLog, shortened, take
from hopsight.localizer.evidence.places import LEAVING
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.tuning import BACKGROUND, HEALTHY_ODDS, LEAST_EVENTS, LINK_SHARE, RECENT_S, WINDOW_S
from hopsight.plan.rounds import Avoided
from hopsight.topology.graph import BOUNCE, NONE, UP, UPPER

ROWS_KEPT = 1 << 11
APART_S = 0.05  # chosen: a link's losses that are closer together count as one, since they may be a burst's
LEAST_SHARE = 1 / 3  # chosen: of the losses that the due rate would give


class UnevenLinks:
    """A link is one way of it, and is known by the port that it leaves from."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._log, self._reviews = evidence, LossLog(ROWS_KEPT, SHORT_ROW), 0
        self._looped = np.zeros((PERIODS, len(evidence.site.fabric)), np.float32)  # that left each switch upwards
        self._avoided_at = np.full(evidence.site.nodes, -np.inf)  # when the baseline last went round each switch
        self.lossy: list[int] = []

    def add(self, rows: np.ndarray, is_steady: np.ndarray) -> None:
        """Logs the baseline's lost loopbacks. A boost's loopbacks all take one route. Its losses are left out, or else
        count as one with that route's."""
        is_looped = (rows["loss"]["nic"] == NONE) & (rows["loss"]["flags"] == UNMARKED)
        self._log.add(shortened(rows, is_looped & is_steady & (rows["explained"] < BACKGROUND)))

    def review(self, counts: np.ndarray, avoided: Avoided, now: float) -> None:
        """Updates `lossy`; call it once in each period. `counts` are as `Baselines.counts`."""
        evidence, fabric, rows = self._evidence, self._evidence.site.fabric, self._log.after(now - WINDOW_S)
        self._avoided_at[[*avoided.switches, *avoided.spared]] = now
        self._avoided_at[(evidence.known.faults["rate"] > 0) | ~evidence.can_loop] = now  # a standby orders nothing
        looped, self._reviews = self._looped[self._reviews % PERIODS], self._reviews + 1
        looped[:] = counts[: len(fabric), BOUNCE].sum(axis=(1, 2))
        looped[: fabric.first_tor] += counts[: fabric.first_tor, UP].sum(axis=(1, 2))
        explain(evidence.known, rows)
        which = _unexplained(evidence.policers.limits[LOOPBACKS], rows)
        rows = take(rows, which[np.sort(np.unique(rows["loss"]["key"][which], return_index=True)[1])])  # one per route
        if_due = LINK_SHARE * evidence.site.promise.loss * self._looped.sum(axis=0, dtype=float)
        graph, owned = evidence.site.graph, evidence.site.scope.owned
        odds = _odds(graph, evidence.links.table, self._avoided_at, rows, if_due, now - WINDOW_S)
        odds[self.lossy] += HEALTHY_ODDS / 2  # or each would come and go as single losses leave the window
        links = np.flatnonzero(odds > HEALTHY_ODDS)
        self.lossy = links[owned[graph.owner[links]] & owned[graph.peer[links]]].tolist()


@kernel
def _odds(graph, links, avoided_at, rows, if_due, since):
    """For each link, that it loses more than its fellows; 0 if by far less than `if_due`, which is by its lower end.
    A link that was lately blocked or avoided had fewer loopbacks, and is no fellow."""
    lost, steady, last = np.zeros(len(links)), np.zeros(len(links)), np.full(len(links), -np.inf)
    for row in rows:
        for at in range(1, row["hops"] - 2):
            port = row["path"][at]["ports"][LEAVING]
            if port != NONE:
                lost[port] += 1
                if row["sent_by"] > last[port] + APART_S:
                    steady[port], last[port] = steady[port] + 1, row["sent_by"]
    odds = np.zeros(len(links))
    for link in np.flatnonzero(steady > LEAST_EVENTS):
        lower, fellows, others = max(graph.owner[link], graph.peer[link]), 0, 0.0
        for uplink in range(graph.sides[2 * lower + UPPER], graph.sides[2 * lower + UPPER + 1]):
            fellow = uplink if graph.owner[link] == lower else graph.far_port[uplink]
            is_in_use = max(links[fellow]["blocked_at"], avoided_at[graph.peer[uplink]]) < since - RECENT_S
            if fellow != link and is_in_use and links[fellow]["passed_at"] > since:
                fellows, others = fellows + 1, others + lost[fellow]
        mean, usual = (steady[link] + others) / (fellows + 1), others / max(fellows, 1)
        if steady[link] - usual > LEAST_SHARE * if_due[lower]:
            odds[link] = steady[link] * math.log(steady[link] / mean) + others * math.log(usual / mean + 1e-9)
    return odds


@kernel
def _unexplained(limits, rows):
    """The rows that met no known fault, and no policer."""
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        is_so[number] = row["explained"] < BACKGROUND
        for hop in row["path"][: row["hops"]]:
            is_so[number] &= limits[hop["node"]] == np.inf
    return np.flatnonzero(is_so)
