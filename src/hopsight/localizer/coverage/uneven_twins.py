"""Switches above the racks that lose what is due an alert, by the large probes to hosts alone.

Loopbacks shrink on their way, so they can earn `healthy` for a switch that drops only full-size packets. No probe to a
host can be aimed at it, but a lost one's repeat shows which way it went. So each switch's losses are compared with
those of its twins, whose probes go on to the same racks and meet the same causes there.
"""

import numpy as np

from hopsight.base.jit import hot
from hopsight.cluster.messages import LARGE, UNMARKED
from hopsight.localizer.bounds.healthy import PERIODS
from hopsight.localizer.coverage.uneven_links import APART_S, LEAST_SHARE
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.tuning import BACKGROUND, HEALTHY_ODDS, RECENT_S, WIDE_MARGIN
from hopsight.topology.graph import DOWN, LOWER, ports_of

SENT, LOST, APART = COLUMNS = range(3)  # the last counts losses that are close together as one


class UnevenTwins:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._period, uppers = evidence, 0, evidence.site.fabric.first_tor
        self._counts, self._lost_at = np.zeros((PERIODS, len(COLUMNS), uppers)), np.full(uppers, -np.inf)
        self._group = np.unique(evidence.places.of_layer[:uppers, LOWER, 0], return_inverse=True)[1]
        self._was_beside_fault = np.zeros(uppers, bool)
        self.lossy: list[int] = []

    def add(self, rows: np.ndarray) -> None:
        _count(rows, self._evidence.site.fabric.levels, self._counts[self._period], self._lost_at)

    def review(self) -> None:
        """Updates `lossy`; call it once in each period."""
        evidence, uppers = self._evidence, slice(len(self._group))
        self._counts[self._period, SENT] = RECENT_S * evidence.baselines.rates[uppers, DOWN, :, LARGE].sum(axis=1)
        is_beside_fault = evidence.known.beside[uppers].max(axis=1) > BACKGROUND
        self._counts[..., is_beside_fault & ~self._was_beside_fault] = 0  # it may explain the losses before its proof
        self._was_beside_fault = is_beside_fault
        sent, lost, apart = self._counts.sum(axis=0) + 1e-9
        self._period = (self._period + 1) % PERIODS
        self._counts[self._period] = 0
        to_twins, by_twins = (np.bincount(self._group, own)[self._group] - own + 1e-9 for own in (sent, lost))
        mean, usual = (apart + by_twins) / (sent + to_twins), by_twins / to_twins
        odds = apart * np.log(apart / sent / mean) + by_twins * np.log(usual / mean)
        odds[self.lossy] += HEALTHY_ODDS / 2  # or each would come and go as single losses leave the window
        is_due = lost > sent * (WIDE_MARGIN * usual + LEAST_SHARE * evidence.site.promise.loss)
        uneven = np.flatnonzero(is_due & (apart > usual * sent) & (odds > HEALTHY_ODDS))
        # A spine's losses also set the leaves of its plane apart from their twins, though by less.
        graph, worse = evidence.site.graph, {node: uneven[odds[uneven] > odds[node]] for node in uneven.tolist()}
        self.lossy = [node for node in worse if not np.isin(worse[node], graph.peer[ports_of(graph, node)]).any()]


@hot
def _count(rows, levels, counts, lost_at):
    """Counts the lost large probes of the baseline at each switch on their way down. The rows are of one look."""
    for row in rows:
        loss = row["loss"]
        if loss["nic"] < 0 or not loss["large"] or loss["flags"] != UNMARKED or row["explained"] >= BACKGROUND:
            continue
        for hop in row["path"][1:levels]:
            if 0 <= hop["node"] < len(lost_at):
                counts[LOST, hop["node"]] += 1
                if row["sent_by"] > lost_at[hop["node"]] + APART_S:
                    counts[APART, hop["node"]] += 1
                    lost_at[hop["node"]] = row["sent_by"]
