"""Room for the probes of the batches now alive, in one array, so that a compiled loop finds any by indexing."""

import numpy as np

from hopsight.jit import step
from hopsight.records import INDEX_BITS, MAX_BATCH
from hopsight.wire.tokens import SLOTS, slot_of

OFFSET, COUNT, MASK = range(3)


class Ring:
    def __init__(self, dtype: np.dtype, capacity: int, probers: int = 1) -> None:
        self.rows = np.zeros(capacity, dtype)
        self.slots = np.zeros((probers, SLOTS, 3), np.int64)
        self._held: dict[int, tuple[int, int, int]] = {}  # batch: prober, start, stop

    def claim(self, prober: int, batch: int, count: int, mask: int) -> np.ndarray | None:
        """The batch's rows, with whatever was in them; None if there is no room."""
        spans = sorted(span[1:] for span in self._held.values())
        start = 0
        for taken_from, taken_to in spans:  # the lowest gap, so that few pages are ever touched
            if taken_from - start >= count:
                break
            start = taken_to
        if start + count > len(self.rows):
            return None
        for other in [b for b, span in self._held.items() if span[0] == prober and slot_of(b) == slot_of(batch)]:
            self._held[other] = (-1, *self._held[other][1:])  # keeps its rows, but no longer its slot
        self._held[batch] = (prober, start, start + count)
        self.slots[prober, slot_of(batch)] = start, count, mask
        return self.rows[start : start + count]

    def offset(self, batch: int) -> int:
        return self._held[batch][1]

    def release(self, batch: int) -> None:
        prober, _, _ = self._held.pop(batch, (-1, 0, 0))
        if prober >= 0:
            self.slots[prober, slot_of(batch)] = 0


@step
def find_row(slots, prober, ticket):
    """The row that a deciphered token points at, or -1."""
    slot = ticket >> INDEX_BITS
    index = (ticket & (MAX_BATCH - 1)) ^ slots[prober, slot, MASK]
    return slots[prober, slot, OFFSET] + index if index < slots[prober, slot, COUNT] else -1
