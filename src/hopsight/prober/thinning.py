"""Which racks go short when a busy prober has no time for its plan.

A ToR reads `healthy` only with nearly all of its probes, so taking a tenth from each would leave none so. Instead its
last racks are *thinned*, and the rest keep the lean pace (journal/room-to-spare.md).
"""

import math
from typing import NamedTuple

from hopsight.plan.rates import KEPT_SHARE, LEAST_BUSY_SHARE

LEAST_SHARE = 0.6  # chosen: of the lean pace. The promised loss then still drops a probe in time in 199 cases of 200
STEPS = 32  # chosen: the shares of its racks that it may thin. Streams start afresh at each change


class Thinning(NamedTuple):
    racks: range
    thin_pace: float
    full_pace: float  # of all else

    @classmethod
    def even(cls, pace: float) -> "Thinning":
        return cls(range(0), pace, pace)

    @classmethod
    def of(cls, own: range, pace: float, lean_pace: float) -> "Thinning":
        """It is as much work as that `pace` for all. None is thinned while all can do with that, or if none could."""
        share = pace / lean_pace
        if not own or not LEAST_SHARE < share < LEAST_BUSY_SHARE / KEPT_SHARE:
            return cls.even(pace)
        thinned = math.ceil(len(own) * math.ceil(STEPS * (1 - share) / (1 - LEAST_SHARE)) / STEPS)
        if thinned == len(own):
            return cls.even(pace)
        return cls(own[-thinned:], lean_pace - (lean_pace - pace) * len(own) / thinned, lean_pace)

    def pace_of(self, rack: int) -> float:
        return self.thin_pace if rack in self.racks else self.full_pace
