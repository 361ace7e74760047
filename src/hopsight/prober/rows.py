"""What a prober keeps of each probe in flight: one row of eight bytes."""

from dataclasses import dataclass

import numpy as np

from hopsight.jit import hot, step
from hopsight.plan import RUN, Plan, share

# A probe goes from UNSENT to OUT, and to OVERDUE if it is still out when its slice is looked over.
# CHANGED is a tour that came home with a good checksum but another payload: answered, yet a lead.
UNSENT, OUT, OVERDUE, ANSWERED, LATE, CHANGED = range(6)
# `target` is the NIC, or for a tour -1 - its route.
FLIGHT = np.dtype([("target", "i4"), ("port", "u2"), ("slice", "u1"), ("state", "u1")])
SHORTEST_TRAIN = 2 * RUN  # fewer neighbours may all have gone to one rack


@step
def row_out(target, port, part):
    """A FLIGHT that has just been sent, as one little-endian word."""
    return target & 0xFFFFFFFF | port << 32 | part << 48 | OUT << 56


@dataclass
class Round:
    """Probes with consecutive IDs, sent in equal slices."""

    first: int
    plan: Plan
    slices: int
    rows: np.ndarray  # FLIGHT
    slice_s: float = 0.0
    deadline: float = np.inf  # nothing is sent after this, since others may soon seal its batch
    starts_at: float = 0.0
    owner: str = ""
    own_drops: int = 0  # the prober's count when it began
    slices_sent: int = 0
    looked_over: int = 0
    ended_at: float = np.inf

    @property
    def next_due_at(self) -> float:
        return self.starts_at + self.slices_sent * self.slice_s

    @property
    def unsent(self) -> float:
        """The probes that it has yet to send."""
        return self.plan.count * (1 - self.slices_sent / self.slices) * (self.ended_at == np.inf)

    def lacks_a_train(self, part: int, parts: int) -> bool:
        """Whether many neighbours in that share of it are still out. Then they are more likely slow than lost."""
        return _lacks_a_train(self.plan.segments, part, parts, self.rows)

    def answered(self, start: int, stop: int) -> np.ndarray:
        states = self.rows["state"][start:stop]
        return (states >= ANSWERED) & (states != CHANGED)


@hot
def _lacks_a_train(segments, part, parts, rows):
    base = 0
    for segment in segments:
        low, high = share(segment, base, part, parts)
        length = min(SHORTEST_TRAIN, high - low)
        for start in range(low, high - length + 1, max(1, length // 2)) if length > 1 else range(0):
            at = start
            while at < start + length and rows[at]["state"] == OUT:
                at += 1
            if at == start + length:
                return True
        base += segment["count"]
    return False


@hot
def list_unanswered(rows, missing, late):
    """Fills in the indexes of probes with no reply and of those with a late one. Returns how many of each."""
    missed = slow = 0
    for index in range(len(rows)):
        if rows[index]["state"] < ANSWERED:
            missing[missed], missed = index, missed + 1
        elif rows[index]["state"] == LATE:
            late[slow], slow = index, slow + 1
    return missed, slow


def unanswered(rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    missing, late = np.empty(len(rows), np.uint32), np.empty(len(rows), np.uint32)
    missed, slow = list_unanswered(rows, missing, late)
    if not slow:
        return missing[:missed].copy(), late[:0].copy()
    late, late_rows = late[:slow], rows[late[:slow]]
    # No host delays a tour. Where one came late, so did its slice, and the hosts are not to blame.
    held_up = late_rows["slice"][late_rows["target"] < 0]
    return missing[:missed].copy(), late[~np.isin(late_rows["slice"], held_up)] if len(held_up) else late.copy()
