"""Which traffic a fault was shown to hit, and which to spare. The best fit is often narrower than that, by chance."""

from typing import NamedTuple

import numpy as np

from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.places import PROBES, RUNS, WAY, Places
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.patterns import OUTAGE
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import PRECISE_ODDS, SURE
from hopsight.messages import LARGE, SORTS
from hopsight.topology.graph import WAYS


class Extent(NamedTuple):
    lost: np.ndarray  # the events that are surely its own, by way, class and whether large
    traffic: int  # the one class that it hits, or ANY
    spares_small: bool


def extent_of(places: Places, weighing: Weighing) -> Extent:
    """Other probes were spared only if it would have lost several of them, at its place and on the same ways."""
    fault, rows = weighing.fault, weighing.rows
    hops = rows["path"][np.arange(len(rows)), weighing.hops]
    by_cell = np.zeros((WAYS, places.total.shape[1]))
    np.add.at(by_cell, (hops["way"], hops["cell"]), rows["loss"]["events"] * (weighing.shares > SURE))
    probed = places.own(int(fault["node"]))[WAY : WAY + WAYS, :, RUNS if fault["pattern"] == OUTAGE else PROBES]
    # By way, class, whether pinned and whether large.
    lost, probed = (counts.reshape(WAYS, -1, SORTS // 2, 2) for counts in (by_cell, probed))
    classes = slice(None) if fault["traffic"] == ANY else slice(fault["traffic"], fault["traffic"] + 1)
    sizes = slice(int(fault["sort"]) & LARGE, None)
    own = probed[:, classes, :, sizes].sum(axis=(1, 3))

    def is_spared(wider: np.ndarray, field: str, value: int) -> bool:
        other = np.array([fault])[0]
        other[field] = value
        at_place = fault["events"] * (probed_by(places, other) / max(probed_by(places, fault), 1) - 1)
        on_ways = (lost.sum(axis=(1, 3)) * (wider.sum(axis=(1, 3)) - own) / own.clip(1)).sum()
        return bool(min(at_place, on_ways) > PRECISE_ODDS)

    return Extent(
        lost.sum(axis=2),
        int(fault["traffic"]) if is_spared(probed[..., sizes], "traffic", ANY) else ANY,
        is_spared(probed[:, classes], "sort", fault["sort"] & ~LARGE),
    )
