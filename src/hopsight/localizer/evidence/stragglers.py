"""Copies that trickle in from a ToR after it has stopped copying.

Where no loopback gets to a ToR, it is taken for dead only after some seconds without a copy. But a few copies are
seconds late, and each would begin that wait again. A mirror that merely lags sends as many copies as before, and one
that merely loses most of them still sends some in time.
"""

import numpy as np

from hopsight.cluster.messages import HEALTH_S
from hopsight.localizer.tuning import TINY_SHARE
from hopsight.plan.site import Site

STRAGGLING_S = 4.5  # chosen: copies that still come after that are those of a mirror that both lags and loses most


class Stragglers:
    def __init__(self, site: Site) -> None:
        census = HEALTH_S * site.rates.census * np.diff(site.fabric.rack_start)  # probes between two reports
        self._most = np.append(np.zeros(site.fabric.first_tor), 1 + 2 * TINY_SHARE * census)
        self._reports: dict[str, tuple[np.ndarray, float]] = {}  # each analyzer's last, and when it came
        self._had_one: set[int] = set()  # the ToRs of which `lone_left_out` has taken a copy

    def lone_left_out(self, copies: np.ndarray, tors: list[int]) -> np.ndarray:
        """The counts, without the first lone copy from each of the `tors`, which have long been silent. A mirror that
        lags and loses most sends a second."""
        lone = [tor for tor in tors if copies[tor] == 1 and tor not in self._had_one]
        self._had_one = {*self._had_one.intersection(tors), *lone}
        kept = copies.copy()
        kept[lone] = 0
        return kept

    def left_out(self, analyzer: str, copies: np.ndarray, tors: list[int], now: float) -> np.ndarray:
        """An analyzer's count for each switch, without such copies. `tors` have copied no recent probe in time."""
        self._reports[analyzer] = copies, now
        if not tors:
            return copies
        total = sum(counts[tors] for counts, at in self._reports.values() if at > now - 2 * HEALTH_S)
        kept = copies.copy()
        kept[tors] *= total > self._most[tors]
        return kept
