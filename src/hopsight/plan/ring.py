"""Room for the probes of the rounds now alive, in one array, so that a compiled loop finds any by indexing."""

import copy

import numpy as np

from hopsight.base.jit import step
from hopsight.base.records import INDEX_BITS, MAX_BATCH
from hopsight.wire.tokens import SLOTS

OFFSET, COUNT, MASK = range(3)
CACHE_LINE_BYTES = 64


class Ring:
    """A round is known by its first probe's ID."""

    def __init__(self, dtype: np.dtype, capacity: int, probers: int = 1) -> None:
        room = np.zeros(capacity * dtype.itemsize + CACHE_LINE_BYTES, np.uint8)
        self.rows = room[-room.ctypes.data % CACHE_LINE_BYTES :][: capacity * dtype.itemsize].view(dtype)
        self.slots = np.zeros((probers, SLOTS, 3), np.int64)
        self._spans: dict[int, tuple[int, int]] = {}
        self._slot_of: dict[int, tuple[int, int]] = {}
        self._holder: dict[tuple[int, int], int] = {}

    def sibling(self) -> "Ring":
        """A ring with its rounds among the same rows, in which a token finds only those that it claimed itself."""
        other = copy.copy(self)
        other.slots, other._slot_of, other._holder = np.zeros_like(self.slots), {}, {}
        return other

    def claim(self, first: int, prober: int, slot: int, count: int, mask: int) -> np.ndarray | None:
        """The round's rows, with whatever was in them; None if there is no room."""
        start = 0
        for taken_from, taken_to in sorted(self._spans.values()):  # the lowest gap, so that few pages are ever touched
            if taken_from - start >= count:
                break
            start = taken_to
        if start + count > len(self.rows):
            return None
        self._spans[first], self._slot_of[first], self._holder[prober, slot] = (
            (start, start + count),
            (prober, slot),
            first,
        )
        self.slots[prober, slot] = start, count, mask
        return self.rows[start : start + count]

    def offset(self, first: int) -> int:
        return self._spans[first][0]

    def holds(self, first: int) -> bool:
        return self._holder.get(self._slot_of[first]) == first

    def release(self, first: int) -> None:
        del self._spans[first]
        if self._holder.get(slot := self._slot_of.pop(first)) == first:  # or a restarted prober has the slot now
            self.slots[slot] = 0


@step
def find_row(slots, prober, ticket):
    """The row that a deciphered token points at, or -1."""
    slot = ticket >> INDEX_BITS
    index = (ticket & (MAX_BATCH - 1)) ^ slots[prober, slot, MASK]
    return slots[prober, slot, OFFSET] + index if index < slots[prober, slot, COUNT] else -1
