"""A bad link is due an alert though it loses too small a share of either end's probes to fail the check before
`healthy`. Too few probes cross a link to bound its loss, so this asks the opposite: whether those that did show it."""

import numpy as np

from hopsight.cluster.messages import PINNED, UNMARKED
from hopsight.localizer.coverage.healthy import PERIODS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import explain
from hopsight.localizer.evidence.losses import LossLog, take
from hopsight.localizer.evidence.places import ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.policed import may_be_policed_further_on, may_be_policers
from hopsight.localizer.tuning import BACKGROUND, HEALTHY_ODDS, KNOWN_MARGIN, LINK_SHARE, LOUD, RECENT_S, WINDOW_S
from hopsight.topology.graph import NONE, UPPER

ROWS_KEPT = 1 << 12


class LossyLinks:
    """A link is one way of it, and is known by the port that it leaves from."""

    def __init__(self, evidence: Evidence, now: float) -> None:
        self._evidence, self._log = evidence, LossLog(ROWS_KEPT)
        self._moments = now - RECENT_S * np.arange(PERIODS + 2)[::-1]  # of the last reviews
        # The links that have lately lost a probe, in order; and the marked loopbacks that had crossed each by then.
        self._links, self._crossed = np.zeros(0, np.int64), np.zeros((0, len(self._moments)))
        self.lossy: list[int] = []  # those that seem to lose what is due an alert

    def add(self, rows: np.ndarray) -> None:
        """Only loopbacks count. What a host drops seems lost further up whenever its ToR's copies go missing."""
        is_placed = (rows["loss"]["flags"] & UNMARKED == 0) & (rows["loss"]["nic"] < 0)
        self._log.add(take(rows, np.flatnonzero(is_placed & (rows["explained"] < LOUD))))

    def review(self, now: float) -> None:
        evidence, rows = self._evidence, self._log.since(0)
        rows = rows[np.searchsorted(rows["at"], now - WINDOW_S) :]
        explain(evidence.known, rows)
        numbers, links = self._links_of(rows)
        times, events, others = rows["at"][numbers], rows["loss"]["events"][numbers], rows["explained"][numbers]
        each, counts = np.unique(links, return_counts=True)
        self._count_probes(each, now)
        was_lossy, self.lossy = {*self.lossy}, []
        for at in np.flatnonzero(counts > 1).tolist():
            link, own = int(each[at]), links == each[at]
            if counts[at] > 2 or link in was_lossy:
                odds = self._odds(link, self._crossed[at], times[own], events[own], others[own])
                self.lossy += [link] * (odds > HEALTHY_ODDS * (link not in was_lossy))

    def _count_probes(self, links: np.ndarray, now: float) -> None:
        places, crossed = self._evidence.places, np.zeros((len(links), len(self._moments)))
        crossed[np.isin(links, self._links), :-1] = self._crossed[np.isin(self._links, links), 1:]
        rates = places.rates(places.of_port[links, 0] + LEAVING, now)[..., PROBES]
        rates = rates[:, np.arange(rates.shape[1]) & PINNED > 0].sum(axis=1)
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
        return np.nonzero(is_known)[0], links[is_known]

    def _odds(self, link: int, crossed: np.ndarray, times: np.ndarray, events: np.ndarray, others: np.ndarray) -> float:
        """Of the loss that is due, against background at both ends; since whichever of its losses gives the most. That
        one only begins the count."""
        site = self._evidence.site
        lower = 2 * max(site.graph.owner[link], site.graph.peer[link]) + UPPER
        due = LINK_SHARE * site.promise.loss * (site.graph.sides[lower + 1] - site.graph.sides[lower])
        gains = events * np.log((due + KNOWN_MARGIN * others) / (2 * BACKGROUND + KNOWN_MARGIN * others))
        probes = crossed[-1] - np.interp(times, self._moments, crossed)
        return float((gains.sum() - np.cumsum(gains) - due * probes).max())
