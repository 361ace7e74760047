"""A bad link is due an alert though it loses too small a share of either end's probes to fail the check before
`healthy`. Too few probes cross a link to bound its loss, so this asks the opposite: whether those that did show it."""

import math

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import kernel
from hopsight.cluster.messages import SCATTERED, SILENT_HOST, TAIL, UNMARKED
from hopsight.localizer.bounds.healthy import PERIODS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import explain
from hopsight.localizer.evidence.losses import HOST, NEGLIGIBLE, SHORT_ROW, LossLog, shortened
from hopsight.localizer.evidence.places import ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.policed import may_be_policed_further_on, may_be_policers
from hopsight.localizer.tuning import (
    BACKGROUND,
    HEALTHY_ODDS,
    KNOWN_MARGIN,
    LINK_SHARE,
    LOUD,
    RECENT_S,
    WIDE_MARGIN,
    WINDOW_S,
)
from hopsight.topology.graph import NONE, UPPER

ROWS_KEPT = 1 << 12


class LossyLinks:
    """A link is one way of it, and is known by the port that it leaves from."""

    def __init__(self, evidence: Evidence, now: float) -> None:
        self._evidence, self._log = evidence, LossLog(ROWS_KEPT, SHORT_ROW)
        self._moments = now - RECENT_S * np.arange(PERIODS + 2)[::-1]  # of the last reviews
        # The links that have lately lost a probe, in order; and the marked probes that had crossed each by then:
        # pinned loopbacks, or on a bundle all the others.
        self._links, self._crossed = np.zeros(0, np.int64), np.zeros((0, len(self._moments)))
        folding = evidence.site.scope.folding
        self._cell = (
            (folding.is_stand_in, folding.owned) if folding else tuple(np.zeros((2, evidence.site.nodes), bool))
        )
        self.lossy: list[int] = []  # those that seem to lose what is due an alert

    def add(self, rows: np.ndarray) -> None:
        """Logs the losses that may count against a link. What a host drops seems lost further up whenever its ToR's
        copies go missing. So routed probes count only on bundles, of which loopbacks test one member, and only those
        that their hosts can hardly have lost."""
        if len(which := _may_count(rows, *self._cell, any(self._evidence.site.rates.bundled))):
            self._log.add(shortened(rows, which))

    def review(self, now: float) -> None:
        evidence, rows = self._evidence, self._log.after(now - WINDOW_S)
        explain(evidence.known, rows)
        numbers, links = self._links_of(rows)
        each, which, counts = np.unique(links, return_inverse=True, return_counts=True)
        self._count_probes(each, now)
        odds = _odds(self._due(each), self._moments, self._crossed, rows, numbers, which)
        is_still = are_among(each, self.lossy) & (counts > 1) & (odds > 0)
        self.lossy = each[is_still | ((counts > 2) & (odds > HEALTHY_ODDS))].tolist()

    def _count_probes(self, links: np.ndarray, now: float) -> None:
        places, crossed = self._evidence.places, np.zeros((len(links), len(self._moments)))
        crossed[are_among(links, self._links), :-1] = self._crossed[are_among(self._links, links), 1:]
        leaving = places.of_port[links, 0] + LEAVING
        rates = places.summed_rates(leaving, PROBES, now, routed=False)
        if (is_bundle := self._are_bundles(links)).any():
            rates[is_bundle] = places.summed_rates(leaving[is_bundle], PROBES, now, pinned=False)
        crossed[:, -1] = crossed[:, -2] + rates * (now - self._moments[-1])
        self._links, self._crossed, self._moments = links, crossed, np.append(self._moments[1:], now)

    def _links_of(self, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each row's number, once for each link between two switches that lies next to its last copy; and that link."""
        graph, switches = self._evidence.site.graph, len(self._evidence.site.fabric)
        ports = rows["path"]["ports"][np.arange(len(rows)), rows["seen_at"]]
        has_come_in = (ports[:, ENTERING] != NONE) & (rows["loss"]["last"] & 1 == 0)
        links = np.stack([np.where(has_come_in, graph.far_port[ports[:, ENTERING]], NONE), ports[:, LEAVING]], axis=1)
        is_known = (links != NONE) & (np.maximum(graph.owner[links], graph.peer[links]) < switches)
        is_known &= ~(may_be_policers(self._evidence, rows) | may_be_policed_further_on(self._evidence, rows))[:, None]
        is_known &= (rows["loss"]["nic"] < 0)[:, None] | self._are_bundles(links)
        return np.flatnonzero(is_known) // 2, links[is_known]

    def _are_bundles(self, links: np.ndarray) -> np.ndarray:
        return np.asarray(self._evidence.places.is_bundle[links] & any(self._evidence.site.rates.bundled))

    def _due(self, links: np.ndarray) -> np.ndarray:
        """The loss from which each is due an alert."""
        site = self._evidence.site
        lower = 2 * np.maximum(site.graph.owner[links], site.graph.peer[links]) + UPPER
        return np.asarray(LINK_SHARE * site.promise.loss * (site.graph.sides[lower + 1] - site.graph.sides[lower]))


@kernel
def _may_count(rows, is_stand_in, owned, has_bundles):
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        loss, path = row["loss"], row["path"]
        if loss["flags"] & (UNMARKED | SILENT_HOST) or row["explained"] >= LOUD:
            continue
        if loss["nic"] >= 0:
            is_so[number] = has_bundles
            for hop in path[: row["hops"]]:
                is_so[number] &= hop["weights"][HOST] < NEGLIGIBLE * WIDE_MARGIN
            continue
        # A stand-in's link may be shut, and only its own cell knows.
        last, ahead = path[row["seen_at"]]["node"], path[min(row["seen_at"] + 1, row["hops"] - 1)]["node"]
        is_foreign = (is_stand_in[last] or is_stand_in[ahead]) and not (owned[last] or owned[ahead])
        is_so[number] = not is_foreign or loss["flags"] & (SCATTERED | TAIL) != 0
    return np.flatnonzero(is_so)


@kernel
def _odds(due, moments, crossed, rows, numbers, links):
    """For each link: the odds of the loss that is `due`, against background at both ends; since whichever of its losses
    gives the most. That one only begins the count. Row `numbers[n]` may have been lost on link `links[n]`."""
    odds, later_gains = np.full(len(due), -np.inf), np.zeros(len(due))
    for at in range(len(numbers) - 1, -1, -1):
        row, link = rows[numbers[at]], links[at]
        after = min(max(np.searchsorted(moments, row["at"], "right"), 1), len(moments) - 1)
        left = min(max((moments[after] - row["at"]) / (moments[after] - moments[after - 1]), 0.0), 1.0)
        probes = crossed[link, -1] - crossed[link, after] + left * (crossed[link, after] - crossed[link, after - 1])
        odds[link] = max(odds[link], later_gains[link] - due[link] * probes)
        others = KNOWN_MARGIN * row["explained"]
        later_gains[link] += row["loss"]["events"] * math.log((due[link] + others) / (2 * BACKGROUND + others))
    return odds
