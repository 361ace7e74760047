"""Virtual time: things to do, each at its moment. Ties go to whichever was planned first, so a run replays."""

import heapq
import itertools
from collections.abc import Callable


class Agenda:
    def __init__(self, now: float) -> None:
        self.now = now
        self._planned: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()

    def at(self, moment: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._planned, (max(moment, self.now), next(self._order), action))

    def run_until(self, end: float) -> None:
        while self._planned and self._planned[0][0] <= end:
            self.now, _, action = heapq.heappop(self._planned)
            action()
        self.now = end
