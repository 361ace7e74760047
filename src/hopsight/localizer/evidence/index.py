"""Logs that find one switch's rows without reading the others'.

With many faults at once nearly all of a log is other switches', and reading it for each would cost their square.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.localizer.evidence.losses import (
    NEAR_HOPS,
    ROW,
    LossLog,
    heaviest,
    layer_ahead,
    near_hops,
    place_at,
    weight_of,
)
from hopsight.localizer.evidence.places import BY_LAYER, ENTERING, LEAVING, Places
from hopsight.localizer.tuning import STRAY_SHAPE
from hopsight.topology.graph import NONE

LAYER_WEIGHT = 0.25  # chosen: from this weight at a hop, its whole layer's losses bear on the switch


class IndexedLog(LossLog):
    """Each row has a few keys, and each of those is linked to the last row before it that had the same."""

    def __init__(self, most: int, dtype: np.dtype, keys: int, keys_of: Callable[[np.ndarray], np.ndarray]) -> None:
        """`keys_of` gives a line of keys for each row: numbers below `keys`, or NONE."""
        super().__init__(most, dtype)
        self._keys_of, self._latest = keys_of, np.full(keys, NONE)
        self._earlier = np.zeros((most, keys_of(self.since(0)).shape[1]), np.int32)  # a ring

    def add(self, rows: np.ndarray) -> int:
        first = super().add(rows)
        if len(rows):
            _link(np.ascontiguousarray(self._keys_of(self.since(first)), np.int64), first, self._latest, self._earlier)
        return first

    def find(self, keys: Sequence[int] | np.ndarray, number: int) -> np.ndarray:
        """The positions in `since(number)` of the rows that have any of those keys."""
        is_found, width = np.zeros(len(self.since(number)), bool), self._earlier.shape[1]
        start = (self.end - len(is_found)) * width
        _mark(np.array(keys, np.int64), start, width, self._latest, self._earlier.ravel(), is_found)
        return is_found.nonzero()[0]

    def having(self, keys: Sequence[int] | np.ndarray, at: float = -math.inf, first: int = 0) -> np.ndarray:
        """The rows that have any of those keys, of those that are in both `after(at)` and `since(first)`."""
        first = max(first, self.end - len(self.after(at)))
        return self.since(first).take(self.find(keys, first))


class PlacedLog(IndexedLog):
    """A log of losses, whose keys are the `widest` places of their near hops."""

    def __init__(self, most: int, places: Places) -> None:
        super().__init__(most, ROW, len(places.total), lambda rows: _widest_of_all(places, rows))
        self._first_places = places.first

    def near(self, node: int, at: float = -math.inf, first: int = 0) -> np.ndarray:
        """The rows, as of `having`, that the node or one of its hosts has more than a stray's chance to have lost."""
        return self.having([self._first_places[node]], at, first)


@inner
def widest(places, row, at):
    """The places that hold all the others at that hop."""
    hop = row["path"][at]
    if heaviest(hop) < STRAY_SHAPE:
        return signed(NONE), signed(NONE), signed(NONE)
    if hop["node"] == NONE:
        return signed(layer_ahead(places, row["path"][at - 1])), signed(NONE), signed(NONE)
    if weight_of(hop) < LAYER_WEIGHT:
        return signed(places.first[hop["node"]]), signed(NONE), signed(NONE)
    layers = place_at(places, hop, BY_LAYER + ENTERING), place_at(places, hop, BY_LAYER + LEAVING)
    return signed(places.first[hop["node"]]), signed(layers[0]), signed(layers[1])


@kernel
def _widest_of_all(places, rows):
    keys = np.full((len(rows), 3 * NEAR_HOPS), NONE)
    for number, row in enumerate(rows):
        for at in near_hops(row):
            for each, place in enumerate(widest(places, row, at)):
                keys[number, 3 * (at - row["seen_at"]) + each] = place
    return keys


@hot
def _link(keys, first, latest, earlier):
    """The keys of all rows are numbered in turn. `earlier` says for each how many keys back the same one last was."""
    width, at = earlier.shape[1], first % len(earlier)
    for number in range(len(keys)):
        for column in range(width):
            key, own = keys[number, column], (first + number) * width + column
            if key != NONE:
                earlier[at, column], latest[key] = min(own - latest[key], earlier.size), own
        at = 0 if at + 1 == len(earlier) else at + 1


@hot
def _mark(keys, start, width, latest, earlier, is_found):
    for key in keys:
        number, at = latest[key] - start, latest[key] % len(earlier)
        while number >= 0:
            is_found[np.uint32(number) // np.uint32(width)], back = True, earlier[at]
            number, at = number - back, at - back + len(earlier) * (back > at)
