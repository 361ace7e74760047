"""The seals that were last decoded, for all of an api node's readers. Decoding is most of the cost of a page."""

import threading
from collections import OrderedDict
from collections.abc import Hashable, Sequence

from hopsight.base.records import Seal

MOST_BYTES = 96 << 20  # chosen: a tenth of an api node's memory at 12,000 switches
BYTES_BESIDE = 1000  # measured: about what the objects of an empty seal take


class DecodedSeals:
    """Thread-safe. What was longest unused goes first."""

    def __init__(self) -> None:
        self._kept, self._bytes, self._lock = OrderedDict[Hashable, Sequence[Seal]](), 0, threading.Lock()

    def get(self, name: Hashable) -> Sequence[Seal] | None:
        with self._lock:
            if name in self._kept:
                self._kept.move_to_end(name)
            return self._kept.get(name)

    def keep(self, name: Hashable, seals: Sequence[Seal]) -> Sequence[Seal]:
        """Returns the seals."""
        with self._lock:
            self._bytes += _size(seals) - _size(self._kept.pop(name, ()))
            self._kept[name] = seals
            while self._bytes > MOST_BYTES and len(self._kept) > 1:
                self._bytes -= _size(self._kept.popitem(last=False)[1])
        return seals


def _size(seals: Sequence[Seal]) -> int:
    parts = ((it.exceptions.nbytes, it.outcomes.nbytes, len(it.paths), len(it.intent.plan)) for it in seals)
    return sum(BYTES_BESIDE + sum(sizes) for sizes in parts)
