"""Ends a timed maintenance for one reader, if no api node is there to delete it: see `countdown`. No I/O."""

import math
import threading
from collections.abc import Sequence

from hopsight.base.records import Maintenance

UNCOUNTED_S = 10.0  # chosen: an api node that counts leaves a note each second, or 3 s after it starts
UNREAD_S = 3.0  # chosen: in a longer gap between two readings, the ledger may have taken no notes


class Uncounted:
    """Tells when a maintenance that no api node counts down is over. Thread-safe."""

    def __init__(self) -> None:
        self._seen_at: dict[tuple[float, float], float] = {}
        self._over: set[tuple[float, float]] = set()
        self._noted, self._noted_at, self._read_at = 0, 0.0, -math.inf
        self._lock = threading.Lock()

    def note(self, works: Sequence[Maintenance], noted: int, now: float, wall_now: float) -> None:
        """`noted` is the revision of the api nodes' newest note. The wall clock counts only while none leaves any."""
        with self._lock:
            if noted != self._noted or now - self._read_at > UNREAD_S:
                self._noted, self._noted_at = noted, now
            self._read_at, is_alone = now, now - self._noted_at > UNCOUNTED_S
            self._seen_at = {span: self._seen_at.get(span, now) for span in ((w.at, w.for_s) for w in works)}
            self._over = {
                (at, for_s)
                for (at, for_s), seen_at in self._seen_at.items()
                if now - seen_at >= for_s or (is_alone and wall_now >= at + for_s and now - seen_at > UNCOUNTED_S)
            }

    def is_over(self, work: Maintenance) -> bool:
        return (work.at, work.for_s) in self._over
