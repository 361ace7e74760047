"""What keeps a cell's pages back. Once that may make one late, its views say that it is blind, which pages."""

import math
from collections import deque
from collections.abc import Iterable

from hopsight.base.records import OWN_TROUBLE
from hopsight.topology.watchable import some

LONGEST_HOLD_S = 7.0  # derived: the promised 10 s, less what a page takes. Two changes in a row hold for 6 s
ERRORS, ERRORS_WITHIN_S = 3, 20.0  # chosen: one costs a second or two; the longest rest after one is 5 s


class Holds:
    def __init__(self) -> None:
        self._held_since: dict[str, float] = {}
        self._errors_at = deque([-math.inf] * ERRORS, ERRORS)
        self._now = -math.inf

    def note_held(self, switches: Iterable[str], now: float) -> None:
        """Notes, at each tick, the switches for which a change of topology lets no alert be written."""
        self._held_since, self._now = {name: self._held_since.get(name, now) for name in switches}, now

    def note_error(self, now: float) -> None:
        self._errors_at.append(now)

    @property
    def blindness(self) -> str | None:
        if self._now - self._errors_at[0] < ERRORS_WITHIN_S:
            return f"{OWN_TROUBLE}a localizer keeps meeting errors. Its log has them."
        if late := sorted(name for name, since in self._held_since.items() if self._now - since > LONGEST_HOLD_S):
            return f"{OWN_TROUBLE}the topology keeps changing around {some(late)}."
        return None
