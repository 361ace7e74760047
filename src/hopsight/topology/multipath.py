"""Where many flows go, if each switch deals them evenly over its ways on, as multipath hashing does."""

import numpy as np

from hopsight.base.jit import hot
from hopsight.topology.fabric import TO_SWITCH, Fabric


class Multipath:
    def __init__(self, fabric: Fabric) -> None:
        self._switches, self._first_tor, self._levels = len(fabric), fabric.first_tor, fabric.levels
        lower, is_link = np.repeat(np.arange(len(fabric)), np.diff(fabric.port_start)), fabric.port_kind == TO_SWITCH
        lower, upper = lower[is_link], fabric.port_peer[is_link]
        links = np.sort((lower * len(fabric) + upper)[fabric.level[upper] == fabric.level[lower] - 1])
        lower, upper = np.divmod(links[np.diff(links, prepend=-1) > 0], len(fabric))
        share = 1 / np.bincount(lower)[lower]
        order = np.argsort(-fabric.level[upper], kind="stable")  # from the bottom
        self._links = upper[order].astype(np.uint32), lower[order].astype(np.uint32), share[order]

    def spread(self, by_rack: np.ndarray) -> np.ndarray:
        """How many of the probes to each rack cross each switch on their way down."""
        rate = np.zeros(self._switches)
        rate[self._first_tor :] = by_rack
        _pass_up(*self._links, rate)
        return rate

    def arriving(self, dropped: np.ndarray) -> np.ndarray:
        """The share of those that get to each switch, if each one above the racks drops that share of them."""
        (upper, lower, share), lost = self._links, np.zeros(self._switches)
        for _ in range(self._levels - 1):
            lost[:] = np.bincount(lower, share * (1 - (1 - lost[upper]) * (1 - dropped[upper])), self._switches)
        return 1 - lost


@hot
def _pass_up(upper, lower, share, rate):
    for link in range(len(upper)):
        rate[upper[link]] += rate[lower[link]] * share[link]
