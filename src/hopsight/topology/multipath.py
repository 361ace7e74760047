"""Where many flows go, if each switch deals them evenly over its ways on, as multipath hashing does."""

import numpy as np

from hopsight.topology.fabric import Fabric


class Multipath:
    def __init__(self, fabric: Fabric) -> None:
        self._switches, self._first_tor = len(fabric), fabric.first_tor
        links = [(upper, lower, 1 / len(above)) for lower, above in enumerate(fabric.above) for upper in above]
        upper, lower, share = (np.array(column) for column in zip(*links, strict=True))
        levels = [fabric.level[upper] == level for level in range(fabric.levels - 1)]
        self._links = [(upper[on], lower[on], share[on]) for on in levels]  # from the top

    def spread(self, by_rack: np.ndarray) -> np.ndarray:
        """How many of the probes to each rack cross each switch on their way down."""
        rate = np.zeros(self._switches)
        rate[self._first_tor :] = by_rack
        for upper, lower, share in reversed(self._links):
            rate += np.bincount(upper, rate[lower] * share, len(rate))
        return rate
