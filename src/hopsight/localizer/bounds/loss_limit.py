"""The upper confidence limit of a count of losses, which says how many probes `healthy` takes."""

import math

import numpy as np

from hopsight.localizer.tuning import QUIET_SHARE

# Derived. In the likelihood ratio of the promised loss against quiet loss, one lost probe undoes as many answered ones
# as would have lost this many at the promised rate.
LOSS_COST = -math.log(QUIET_SHARE) / (1 - QUIET_SHARE)


class LossLimit:
    """A test that has lost k probes passes if the promised loss would have dropped, on average, `clean` of them, and
    LOSS_COST more for each of the k, and `surcharge(k)`. It drops as few as k only with the promise's `miss_chance`."""

    def __init__(self, miss_chance: float) -> None:
        limits = [_poisson_limit(0, miss_chance)]
        while (step := _poisson_limit(len(limits), miss_chance) - limits[-1]) > LOSS_COST:
            limits.append(limits[-1] + step)
        self.clean, self._counts = limits[0], np.arange(len(limits))
        self._surcharges = np.array(limits) - self.clean - LOSS_COST * self._counts

    def surcharge(self, lost: np.ndarray | float) -> np.ndarray:
        """What Poisson's limit adds for the first few losses. That limit rises ever more slowly, and would at last pass
        a switch that loses nearly the promised rate, so it is not followed any further."""
        return np.asarray(np.interp(lost, self._counts, self._surcharges), np.float32)

    def is_met(self, if_due: np.ndarray, lost: np.ndarray) -> np.ndarray:
        """Whether a test passes in which the promised loss would have dropped `if_due` probes."""
        return np.asarray(if_due - self.clean >= LOSS_COST * lost + self.surcharge(lost))


def _poisson_limit(count: int, chance: float) -> float:
    """The mean at which a Poisson count is at most `count` with that chance. Found by iterating on the tail's sum."""
    mean = -math.log(chance) + count
    for _ in range(100):
        mean = math.log(sum(mean**seen / math.factorial(seen) for seen in range(count + 1)) / chance)
    return mean
