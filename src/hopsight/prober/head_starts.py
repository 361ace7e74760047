"""Marked probes for a rack that is about to be a suspect, sent before any localizer can have ordered them.

A localizer hears of a rack's losses a third of a second after its prober knows of them, and its orders take as long
again to bear fruit. These probes fill that time. They decide nothing: a trial counts them like any others, and those
that come before it opens only help to open it. A small fleet's rounds are short enough without them.
"""

import math

import numpy as np

from hopsight.plan.rounds import RUN, pick
from hopsight.plan.site import Site
from hopsight.prober.allowance import Allowance
from hopsight.prober.tuning import BOOST_RATE, HEAD_START_AFTER, HEAD_START_DROPS, HEAD_START_REST_S
from hopsight.topology.renumbering import Renumbering, carry

SAVED_S = 2.0  # chosen: of their allowance, which is half of what the localizers may usually order


class HeadStarts:
    def __init__(self, site: Site) -> None:
        self._size, self._is_large = HEAD_START_DROPS / site.promise.loss, site.batching > 1
        self._began_at = np.full(len(site.fabric.rack_start) - 1, -math.inf)  # each rack's last
        self._allowance = Allowance(site.rates.marked / 2 / len(site.fabric.prober_names), SAVED_S, -math.inf)

    def take_over(self, old: "HeadStarts", change: Renumbering) -> None:
        carry(change.racks, old._began_at, self._began_at)
        self._allowance = old._allowance

    def are_under_way(self, now: float) -> np.ndarray:
        """For each rack."""
        return np.asarray(now < self._began_at + self._size / BOOST_RATE)

    def due(self, boosts: np.ndarray, lately: np.ndarray, now: float) -> np.ndarray:
        """The head starts that take the place of some of these boosts of racks. Each rack has lost so many `lately`."""
        if not self._is_large:
            return boosts[:0]
        racks, first = np.unique(boosts["first"], return_index=True)
        is_due = (lately[racks] > HEAD_START_AFTER) & (now > self._began_at[racks] + HEAD_START_REST_S)
        self._allowance.refill(now)
        starts = pick(boosts, first[is_due][: int(self._allowance.level / self._size)])
        starts["marked"], starts["run"], starts["runs"] = True, RUN, self._size // RUN
        self._began_at[starts["first"]] = now
        self._allowance.level -= self._size * len(starts)
        return starts
