"""Since when each link has been stopping loopbacks, if a stray one that gets through is not taken for the end."""

import numpy as np

from hopsight.localizer.tuning import SHUT_S


class TroubledSpells:
    def __init__(self, ports: int, now: float) -> None:
        self._reviewed_at = now
        self._began_at, self._seen_at, self._blocked_s = np.zeros((3, ports))

    def review(self, ports: np.ndarray, links: np.ndarray, is_blocked: np.ndarray, now: float) -> None:
        """For the troubled ports, each with its LINK."""
        is_dying = links["deaths"] > 0
        is_new = is_dying & (links["died_at"] > self._seen_at[ports] + SHUT_S)
        self._began_at[ports[is_new]], self._blocked_s[ports[is_new]] = links["died_at"][is_new], 0
        self._blocked_s[ports[is_blocked]] += now - self._reviewed_at
        self._seen_at[ports[is_dying]] = self._reviewed_at = now

    def began_at(self, ports: np.ndarray, blocked_s: float) -> np.ndarray:
        """For each port, if it has been blocked for so long in all since then; or else infinity."""
        return np.where(self._blocked_s[ports] > blocked_s, self._began_at[ports], np.inf)
