"""Uplinks on which loopbacks die, but which replies are seen to cross.

No copy shows which uplink a lost reply was to take, so its death is shared among all that stop loopbacks. That is a
guess. A link that copies show to carry more replies than are guessed to die on it is not dead.
"""

import math

import numpy as np

from hopsight.localizer.evidence.places import LEAVING, RUNS, Places
from hopsight.localizer.tuning import RECENT_S, SHUT_S


class CrossedUplinks:
    def __init__(self, places: Places) -> None:
        self._places, self._reviewed_at = places, -math.inf
        self._runs = np.zeros(len(places.of_port))  # fading, as at the last review
        self._crossed_at = np.full(len(places.of_port), -np.inf)

    def review(self, ports: np.ndarray, links: np.ndarray, now: float) -> np.ndarray:
        """For each troubled port, with its LINK: whether it is such a one. Of a bundle, one member may be dead."""
        places, graph = self._places, self._places.graph
        runs = RECENT_S * places.summed_rates(places.of_port[ports, 0] + LEAVING, RUNS, now, pinned=False)
        news = runs - self._runs[ports] * math.exp((self._reviewed_at - now) / RECENT_S)
        self._runs[ports], self._reviewed_at = runs, now
        is_uplink = (ports < graph.sides[2 * graph.owner[ports] + 1]) & (graph.level[graph.owner[ports]] > 0)
        is_crossed = is_uplink & ~places.is_bundle[ports] & (news > links["dying"] + 1)
        self._crossed_at[ports[is_crossed & (now > links["died_at"] + SHUT_S)]] = now
        return np.asarray(self._crossed_at[ports] > now - SHUT_S)
