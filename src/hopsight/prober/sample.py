"""Every so many replies, kept for delays.py to time."""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import inner
from hopsight.base.pages import untouched_zeros

MOST_SAMPLED = 1 << 17  # derived: over twice the most that `delay_samples` asks for between two timings
# One in `stride` is kept, or none if that is 0. So many have been `heard` and `kept` since they were last taken.
COUNTS = np.dtype([("stride", "i8"), ("heard", "i8"), ("kept", "i8")])


class Sample(NamedTuple):
    counts: np.ndarray  # one of COUNTS
    tickets: np.ndarray
    arrivals: np.ndarray

    @classmethod
    def empty(cls) -> "Sample":
        return cls(np.zeros(1, COUNTS), *(untouched_zeros((MOST_SAMPLED,), np.dtype(kind)) for kind in ("u4", "f8")))

    def so_far(self) -> tuple[int, np.ndarray, np.ndarray]:
        """How many replies have been heard; and the tickets and arrivals of those that were kept."""
        _, heard, kept = self.counts.item(0)
        return heard, self.tickets[:kept], self.arrivals[:kept]

    def begin(self, stride: int) -> None:
        self.counts[0] = stride, 0, 0


@inner
def add_to_sample(sample, tickets, arrivals):
    counts = sample.counts[0]
    if counts["stride"]:
        for reply in range(-counts["heard"] % counts["stride"], len(tickets), counts["stride"]):
            if counts["kept"] < MOST_SAMPLED:
                sample.tickets[counts["kept"]], sample.arrivals[counts["kept"]] = tickets[reply], arrivals[reply]
                counts["kept"] += 1
        counts["heard"] += len(tickets)
