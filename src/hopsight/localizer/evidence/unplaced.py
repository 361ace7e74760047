"""Routed probes that vanish at or beyond a ToR that makes no copy of them.

They may have been lost anywhere on the way home, so they are not weighed. But a few of them also lack the leaf's copy
by chance. With nothing left to show where the rest went, those would seem to have been dropped by the leaf. And
while they go on, an open alert on their way cannot be said to be over.
"""

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.messages import SILENT_HOST, UNMARKED
from hopsight.localizer.evidence.losses import EATEN, LossLog, hops_at, take
from hopsight.localizer.evidence.places import PROBES, WAY, Places
from hopsight.localizer.tuning import KNOWN_MARGIN, RECENT_S, SMALL_SHARE, SURE
from hopsight.topology.graph import DOWN

ROWS_KEPT = 1 << 11


class Unplaced:
    def __init__(self, places: Places, now: float) -> None:
        self._places, self._log = places, LossLog(ROWS_KEPT)
        self._lost, self._lost_at = np.zeros(len(places.graph.level)), np.full(len(places.graph.level), now)  # fading

    def since(self, at: float) -> np.ndarray:
        return self._log.after(at)

    def allow_for(self, rows: np.ndarray, now: float) -> None:
        """Raises the `beyond` of such rows to the rate at which their rack's losses leave those copies."""
        if not len(short := _short_of_their_tors(rows)):
            return
        losses, at_tor = rows["loss"], rows["loss"]["outward_hops"]
        hops, is_unplaced = hops_at(rows, at_tor).take(short), rows["beyond"][short] >= 1
        self._log.add(take(rows, short[is_unplaced]))
        tors, places = hops["node"], self._places
        self._lost[tors] *= np.exp((self._lost_at[tors] - now) / RECENT_S)
        self._lost_at[tors] = now
        np.add.at(self._lost, tors, losses["probes"][short] * is_unplaced)
        probed = RECENT_S * places.summed_rates(places.first[tors] + WAY + DOWN, PROBES, now, pinned=False)
        shares = np.minimum(KNOWN_MARGIN * self._lost[tors] / (probed + 1), SURE)
        # Where the leaf's mirror misses many copies, a loss without one already counts for the hops beyond it too.
        is_echo = (rows["seen_at"][short] + 1 < at_tor[short]) & (hops["weights"][:, EATEN] < SMALL_SHARE)
        rows["beyond"][short] = np.maximum(rows["beyond"][short], shares * hops["weights"][:, EATEN] * is_echo)


@kernel
def _short_of_their_tors(rows):
    """The marked probes for hosts that answer, whose last copy is from above their ToR."""
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        is_routed = row["loss"]["nic"] >= 0 and not row["loss"]["flags"] & (UNMARKED | SILENT_HOST)
        is_so[number] = is_routed and row["seen_at"] < row["loss"]["outward_hops"]
    return np.flatnonzero(is_so)
