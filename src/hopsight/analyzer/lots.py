"""Records that no pursuit waits for gather into larger lots, since a letter costs more than a thousand records.

A pursuit waits for a focus round's copies, but not for the last of them to trickle in.
"""

from collections import defaultdict

import numpy as np

from hopsight.jit import hot, signed
from hopsight.messages import COPY
from hopsight.records import FIRST_FOCUS_ROUND, INDEX_BITS
from hopsight.wire.tokens import ROUNDS_PER_BATCH, SLOTS

GATHER_S, FULL_LOT = 0.1, 8192
TRICKLE = 100  # times fewer of a round's copies than once came together
FORGET_S = 2.0  # long before a slot is used again


class Lots:
    def __init__(self, probers: int) -> None:
        self._held: defaultdict[str, bytearray] = defaultdict(bytearray)
        self._due_at: dict[str, float] = {}
        self._counts, self._peaks = np.zeros((2, probers, SLOTS), np.int32)
        self._forget_at = 0.0

    def take(self, arrivals: list[tuple[str, np.ndarray]], now: float) -> list[tuple[str, np.ndarray]]:
        """Takes each owner's new records, and returns those that should go now."""
        if now >= self._forget_at:
            self._forget_at, self._peaks[:] = now + FORGET_S, 0
        going = []
        for owner, records in arrivals:
            if _is_awaited(records, self._counts, self._peaks) or len(records) >= FULL_LOT:
                going.append((owner, self._release(owner, records) if owner in self._held else records))
            else:
                self._held[owner] += records.tobytes()
                self._due_at.setdefault(owner, now + GATHER_S)
        return going + [(owner, self._release(owner)) for owner, at in list(self._due_at.items()) if at <= now]

    def _release(self, owner: str, newest: np.ndarray | None = None) -> np.ndarray:
        del self._due_at[owner]
        return np.frombuffer(self._held.pop(owner) + (b"" if newest is None else newest.tobytes()), COPY)


@hot
def _is_awaited(records, counts, peaks):
    """`counts` is all zeros before and after."""
    for at in range(len(records)):
        counts[signed(records[at]["prober"]), signed(records[at]["ticket"]) >> INDEX_BITS] += 1
    awaited = False
    for at in range(len(records)):
        prober, slot = signed(records[at]["prober"]), signed(records[at]["ticket"]) >> INDEX_BITS
        count = counts[prober, slot]
        if count:
            counts[prober, slot] = 0
            peaks[prober, slot] = max(count, peaks[prober, slot])
            if slot % ROUNDS_PER_BATCH >= FIRST_FOCUS_ROUND and TRICKLE * count >= peaks[prober, slot]:
                awaited = True
    return awaited
