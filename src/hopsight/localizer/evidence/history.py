"""What the trials had counted at each of the last reviews. A count may begin before its fault does, and the probes
that got through then say nothing of what the fault spares."""

from collections import deque

import numpy as np

from hopsight.localizer.evidence.places import WAY, Places
from hopsight.topology.graph import WAYS

REVIEWS_KEPT = 64  # derived: about the 10 s in which an alert is due


class History:
    def __init__(self, places: Places) -> None:
        self._places, self._reviews = places, deque[tuple[float, np.ndarray, np.ndarray]](maxlen=REVIEWS_KEPT)

    def note(self, now: float) -> None:
        nodes = np.flatnonzero(self._places.is_tried)
        self._reviews.append((now, nodes, self._places.total[self._places.first[nodes, None] + WAY + np.arange(WAYS)]))

    def between(self, node: int, first: float, last: float) -> tuple[float, np.ndarray]:
        """From the review that followed `first` to that which followed `last`: when that began, and the probes that
        crossed the switch by way, cell and unit. Both times must lie in its present count."""
        (began, before), (_, after) = self._following(node, first), self._following(node, last)
        return began, (after - before).clip(0)

    def _following(self, node: int, moment: float) -> tuple[float, np.ndarray]:
        for at, nodes, counts in self._reviews:
            if at >= moment and node in nodes:
                return at, counts[np.searchsorted(nodes, node)]
        return np.inf, self._places.own(node)[WAY : WAY + WAYS]
