"""How many probes have tested each switch in the time that an alert may take. See journal/healthy.md.

`healthy` says that a fault which began that long ago would have been found by now. That takes a number of probes,
and not only a rate, so after a start or a gap it has to be earned again.
"""

from collections import deque

import numpy as np

from hopsight.rates import PURSUIT_S

REPORTING_S = 1.0  # from a probe to someone's reading of the coverage that counts it
JITTER_S = 0.5  # one report more or less falls within any stretch of time


class Vigil:
    def __init__(self, promised_s: float, switches: int) -> None:
        self._probing_s, self._switches = promised_s - PURSUIT_S, switches
        self._counts: deque[tuple[float, np.ndarray]] = deque()

    def add(self, crossings: np.ndarray, out_of_view: np.ndarray, now: float) -> None:
        """The `crossings` since the last call, by switch and direction. What came before a switch went out of view
        is forgotten too, since that is noticed only seconds later."""
        self._counts.append((now, crossings))
        while self._age_s(self._counts[0][0], now) >= self._probing_s + JITTER_S:
            self._counts.popleft()
        for _, counts in self._counts:
            counts[out_of_view] = 0

    def rate(self, now: float) -> np.ndarray:
        """Probes a second in each switch's least tested direction, of those whose leads have had time to be pursued."""
        pursued = (counts for at, counts in self._counts if self._age_s(at, now) >= 0)
        return sum(pursued, np.zeros((self._switches, 3))).min(axis=1) / self._probing_s

    @staticmethod
    def _age_s(counted_at: float, now: float) -> float:
        """From when their pursuit is over, by the time that anyone reads of them."""
        return now - counted_at + REPORTING_S - PURSUIT_S
