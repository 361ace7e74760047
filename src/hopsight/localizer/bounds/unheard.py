"""Lost unmarked probes that a prober has counted, and that no analyzer has told of.

The probes that speak for `healthy` are counted in one message, straight from their prober. The news of a loss takes
five, by way of an analyzer. Where messages are lost or late, a faulty switch would keep its probes and lose its losses.
"""

import math

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.cluster.messages import LARGE, SORTS, UNMARKED
from hopsight.localizer.tuning import RECENT_S, WINDOW_S
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, NONE, UP, WAYS

WAITED_PERIODS = 3  # derived: a prober reports once in a period, and slows down if analyzers take longer than another
COUNTED, HEARD = range(2)


class UnheardLosses:
    """Sets the probers' counts of losses against those heard of, in arrays by node, way and class."""

    def __init__(self, site: Site) -> None:
        shape, partner = (site.nodes, WAYS, site.classes), site.fabric.partner
        self._lately, self._period = np.zeros((WAITED_PERIODS, 2, *shape), np.float32), 0
        self._balance = np.zeros(shape, np.float32)  # counted less heard, of those that may yet be matched
        self.heard = np.zeros(shape, np.float32)  # fading, over WINDOW_S
        self._paired = np.flatnonzero(partner != np.arange(len(partner)))[:, None]
        self._partners = partner[self._paired]

    def add_counted(self, repeated: np.ndarray) -> None:
        """Adds a prober's count of repeated probes, as messages.Baseline has it."""
        counted = self._lately[self._period, COUNTED].ravel()
        repeated = repeated[(repeated["key"] >= 0) & (repeated["key"] < len(counted))]
        np.add.at(counted, repeated["key"], repeated["probes"])

    def add_heard(self, rows: np.ndarray) -> None:
        _count_heard(rows, self._lately[self._period, HEARD])

    def take_overdue(self) -> np.ndarray:
        """Ends a period, and returns the losses that have now been waited for in vain. A prober does not know which
        ToR of a bonded pair had a host's probe, so such a loss counts for both."""
        news = self._lately[self._period]
        news[:, self._paired, [DOWN, UP]] += news[:, self._partners, [DOWN, UP]]
        self.heard = self.heard * math.exp(-RECENT_S / WINDOW_S) + news[HEARD]
        balance, (counted, heard) = self._balance + news[COUNTED] - news[HEARD], self._lately.sum(axis=0)
        self._balance, self._period = balance.clip(-heard, counted), (self._period + 1) % WAITED_PERIODS
        self._lately[self._period] = 0
        return np.asarray((balance - counted).clip(0))


@inner
def counted_hops(row, counts):
    """The hops that a lost probe surely was to cross, if it `counts`: a loopback's, or the two at a host's ToR."""
    outward = signed(row["loss"]["outward_hops"])
    first, last = (1, signed(row["hops"]) - 2) if row["loss"]["nic"] < 0 else (outward, outward + 1)
    return range(first, last + 1 if counts else first)


@inner
def is_counted_at(row, at):
    """Whether the probe counts towards `healthy` at that hop. Only large probes and replies do."""
    hop = row["path"][at]
    return hop["node"] != NONE and (hop["cell"] & LARGE != 0 or at > row["loss"]["outward_hops"])


@hot
def _count_heard(rows, heard):
    for row in rows:
        for at in counted_hops(row, row["loss"]["flags"] & UNMARKED != 0):
            if is_counted_at(row, at):
                heard[row["path"][at]["node"], row["path"][at]["way"], row["path"][at]["cell"] // SORTS] += 1
