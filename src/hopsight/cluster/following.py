"""When an analyzer or a localizer leaves its topology for that of some probers. It has no socket or clock.

The longer it has had no prober, the less it asks of them. Its own may only be slow to start, and it would strand them
by joining a stray. journal/held-topology.md has the reasons.
"""

import math
from collections.abc import Callable

from hopsight.cluster.liveness import HEARTBEAT_S

HALF_AFTER_S = 5.0  # chosen: ample time to hear every prober that runs
ANY_AFTER_S = 30.0  # chosen: longer than a prober takes to start, at 12,000 switches


class Following:
    def __init__(self, probers_elsewhere: Callable[[float, int], int], probers: int, dated: float) -> None:
        """The first is as in `Transport`. `dated` is when this node's topology was written."""
        self._probers_elsewhere, self._probers, self._dated = probers_elsewhere, probers, dated
        self._has_met_prober, self._alone_s, self._asked_at = False, 0.0, math.inf

    def to_follow(self, live_probers: int, now: float) -> int:
        """The fingerprint of that topology, or 0. Call it often: its own pauses do not count."""
        ran_s, self._asked_at = min(max(now - self._asked_at, 0), HEARTBEAT_S), now
        self._alone_s = 0.0 if live_probers else self._alone_s + ran_s * bool(self._probers_elsewhere(-math.inf, 1))
        self._has_met_prober |= bool(live_probers)
        if live_probers:
            return 0
        if self._alone_s > ANY_AFTER_S:
            return self._probers_elsewhere(-math.inf, 1)
        least = math.ceil(self._probers / 2) if self._alone_s > HALF_AFTER_S else self._probers // 2 + 1
        return self._probers_elsewhere(self._dated if self._has_met_prober else -math.inf, least)

    def should_return(self, live_probers: int, own: int) -> bool:
        """For a node that has followed: whether as many probers now run its `own` topology."""
        return bool(live_probers) and self._probers_elsewhere(-math.inf, live_probers) == own
