"""Whether any analyzer's capture is behind or overflowing. Every mirror may then be missing copies."""

import math

from hopsight.cluster.messages import MirrorHealth
from hopsight.localizer.tuning import SILENT_S, WINDOW_S

BEHIND_S = 0.3  # chosen: a capture that is further behind than this may be losing copies


class Captures:
    def __init__(self) -> None:
        self._swamped_until: dict[str, float] = {}
        self._overflows: dict[str, float] = {}

    def hear(self, analyzer: str, health: MirrorHealth, now: float) -> None:
        overflows = health.counters.get("copies_overflowed", 0)
        is_behind = health.counters.get("capture_behind_seconds", 0) > BEHIND_S
        if is_behind or overflows > self._overflows.get(analyzer, math.inf):
            self._swamped_until[analyzer] = now + WINDOW_S  # its next report may be long in coming
        elif analyzer in self._swamped_until:
            self._swamped_until[analyzer] = min(self._swamped_until[analyzer], now + SILENT_S)
        self._overflows[analyzer] = overflows

    def are_swamped(self, now: float) -> bool:
        return now < max(self._swamped_until.values(), default=now)
