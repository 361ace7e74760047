"""What the trials had counted at each of the last reviews. A count may begin before its fault does, and the probes
that got through then say nothing of what the fault spares."""

from collections import deque

import numpy as np

from hopsight.cluster.messages import CUT, FOR_LARGE
from hopsight.localizer.evidence.places import WAY, Places
from hopsight.topology.graph import WAYS

REVIEWS_KEPT = 64  # derived: about the 10 s in which an alert is due
CUTS = [CUT, FOR_LARGE + CUT]


class History:
    def __init__(self, places: Places, tallies: np.ndarray) -> None:
        """`tallies` are the mirrors', whose CUTS are never cleared."""
        self._places, self._tallies = places, tallies
        self.counted_since = np.full(len(places.is_tried), -np.inf)  # when each node's present count began
        self.tried_since = self.counted_since.copy()  # and its present trial
        self._reviews = deque[tuple[float, np.ndarray, np.ndarray, np.ndarray]](maxlen=REVIEWS_KEPT)

    def note(self, now: float) -> None:
        nodes = np.flatnonzero(self._places.is_tried)
        counts = self._places.total[self._places.first[nodes, None] + WAY + np.arange(WAYS)]
        self._reviews.append((now, nodes, counts, self._tallies[nodes[:, None], CUTS]))

    def between(self, node: int, first: float, last: float) -> tuple[float, np.ndarray]:
        """When the review after `first` was, and the probes that crossed the switch from then until the review after
        `last`, by way, cell and unit. Both times must lie in its present count."""
        (began, before, _), (_, after, _) = self._following(node, first), self._following(node, last)
        return began, (after - before).clip(0)

    def cut_between(self, node: int, first: float, last: float) -> float:
        """The runs that passed the switch between those reviews, and whose last two probes its mirror did not copy."""
        return float((self._following(node, last)[2] - self._following(node, first)[2]).sum())

    def _following(self, node: int, moment: float) -> tuple[float, np.ndarray, np.ndarray]:
        for at, nodes, counts, cuts in self._reviews:
            if at >= moment and node in nodes:
                return at, counts[place := np.searchsorted(nodes, node)], cuts[place]
        return np.inf, self._places.own(node)[WAY : WAY + WAYS], self._tallies[node, CUTS]
