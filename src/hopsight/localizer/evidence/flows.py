"""Tells a black hole from other loss: a lost flow that is sent again dies again, in the same place."""

import numpy as np

from hopsight.jit import hot
from hopsight.localizer.evidence.known import Known, acts_at, known_rate
from hopsight.localizer.evidence.losses import HOST, LossLog, take
from hopsight.localizer.tuning import FEW, SILENT_S
from hopsight.messages import DEAD_FLOW, LARGE, UNMARKED
from hopsight.topology.graph import NONE

ROWS_KEPT = 1 << 13
NEARLY_ALL = 0.97  # chosen: loss from here up is a black hole whatever its cause


class Flows:
    def __init__(self, known: Known) -> None:
        self._known, self._log = known, LossLog(ROWS_KEPT)
        self._counts = np.zeros((len(known.faults), 2))  # at each known fault: flows sent again; those that died

    def add(self, rows: np.ndarray) -> None:
        if len(rows := take(rows, np.flatnonzero(rows["loss"]["flags"] & UNMARKED))):
            self._log.add(rows)
            _count(self._known, rows, NONE, -np.inf, self._counts)

    def count_afresh(self, node: int, now: float) -> None:
        """For a fault that has just become known."""
        self._counts[node] = 0
        _count(self._known, self._log.since(0), node, now - SILENT_S, self._counts)

    def is_black_hole(self, fault: np.void) -> bool:
        (repeated, died), rate = self._counts[fault["node"]], fault["rate"]
        by_chance = min(1 / FEW + 2 * rate, (1 + rate) / 2)  # that other loss takes the repeat, or is its neighbour's
        return bool(died > 1 + by_chance * repeated or (rate > NEARLY_ALL and not fault["sort"] & LARGE))


@hot
def _count(known, rows, node, since, counts):
    for row in rows:
        is_dead = row["loss"]["flags"] & DEAD_FLOW != 0
        for at in range(row["hops"] * (row["at"] > since)):
            hop = row["path"][at]
            fault = known.faults[hop["node"]]
            if hop["node"] == NONE or NONE != node != hop["node"] or not fault["rate"] or not acts_at(known.places, fault, hop):
                continue
            is_here = is_dead and hop["weights"][fault["mode"]] == 1 and hop["weights"][HOST] < 0.5
            if is_here or not is_dead:
                share = fault["rate"] / (fault["rate"] + known_rate(known, row, hop["node"]))
                counts[hop["node"], 0] += share
                counts[hop["node"], 1] += share * is_here
                break
