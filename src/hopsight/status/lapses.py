"""Blindness that comes and goes. No I/O.

A moment of sight between two lapses is no watch, so it must not start the wait for `HopsightBlind` afresh.
"""

import math
from collections import deque

WINDOW_S, LEAST_LAPSES, LEAST_BLIND_S = 30.0, 3, 8.0  # chosen: more than two failovers in a row cost
STEADY_S = 8.0  # chosen: of unbroken sight, after which the earlier lapses no longer matter


class Lapses:
    """The recent spells in which one api node was blind. One thread notes them, and any may ask."""

    def __init__(self) -> None:
        self._ended = deque[tuple[float, float]]()  # the start and the end of each
        self._sees_until = self._unsteady_until = self._unsteady_from = -math.inf
        self._blind_s = 0.0

    def note_sight(self, now: float, until: float) -> None:
        """Notes that the node sees now, and will until then even if it learns nothing more."""
        if -math.inf < self._sees_until < now:
            self._note_lapse(self._sees_until, now)
        self._sees_until = until

    def note_blindness(self, now: float) -> None:
        self._sees_until = min(self._sees_until, now)

    def saw_at(self, now: float) -> float:
        """When the node last saw steadily."""
        return self._unsteady_from if self._is_unsteady(now) else min(self._sees_until, now)

    def in_words(self, now: float) -> str | None:
        """A sentence for the operator if the node's sight is unsteady; otherwise None."""
        if not self._is_unsteady(now):
            return None
        return f"its sight comes and goes: it was lately blind for {self._blind_s:.0f} s of {WINDOW_S:.0f}"

    def _is_unsteady(self, now: float) -> bool:
        return min(self._sees_until, now) < self._unsteady_until

    def _note_lapse(self, start: float, end: float) -> None:
        self._ended.append((start, end))
        while self._ended[0][1] < end - WINDOW_S:
            self._ended.popleft()
        blind_s = sum(last - max(first, end - WINDOW_S) for first, last in self._ended)
        if len(self._ended) >= LEAST_LAPSES and blind_s >= LEAST_BLIND_S:
            if not self._is_unsteady(start):  # the words stay the same, so that the page is not posted again and again
                self._unsteady_from, self._blind_s = start, blind_s
            self._unsteady_until = end + STEADY_S
