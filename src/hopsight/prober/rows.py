"""What a prober keeps of each probe in flight: one row of twelve bytes."""

import math
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.base.memory import claim
from hopsight.cluster.messages import LATE, OVERDUE, PROMPT, UNSENT
from hopsight.plan.rounds import REPEAT, STEP_S, Plan
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.wire.lanes import LANES
from hopsight.wire.streaming import LINE_BYTES, expect_later

SLICE_S = SLICE_STEPS * STEP_S
# `nic` is NONE for a loopback. `step` counts the prober's steps, modulo STEPS_KEPT. `state` is as in messages.py.
FLIGHT = np.dtype([("nic", "i4"), ("step", "i4"), ("port", "u2"), ("state", "u1")], align=True)
FLIGHT_BYTES = FLIGHT.itemsize  # loops on lanes take a row as three words
WITHHELD = 1  # the `port` of one that is UNSENT because its host or its route lacks its family
SLICES_KEPT = 2048  # longer than any round is kept
STEPS_KEPT = SLICES_KEPT * SLICE_STEPS
LISTED_AHEAD = 512  # measured: rows. They have left every cache by the time that their round is reported


@dataclass(eq=False)
class Round:
    """Probes with consecutive IDs, sent in slices. A prober numbers its slices in one sequence."""

    first: int
    plan: Plan
    rows: np.ndarray  # FLIGHT
    offset: int = 0  # of those rows in the ring
    first_slice: int = 0
    deadline: float = math.inf  # nothing is sent after this, since others may soon seal its batch
    owner: str = ""
    own_drops: int = 0  # the prober's count when it began
    blind_failures: int = 0  # the same, of `Sender.blind_failures`
    has_overflowed: bool = False  # the prober's socket, since it began
    void: set[int] = field(default_factory=set)  # those of its slices whose replies were then due
    is_baseline: bool = False
    started_at: float = math.inf
    ended_at: float = math.inf
    slices_sent: int = 0
    looked_over: int = 0
    looks: int = 0  # how often its owner has been asked for one
    look_at: float = math.inf
    asked_at: float = 0.0  # for its last look
    is_reported: bool = False

    @property
    def slices(self) -> int:
        return self.plan.steps // SLICE_STEPS

    def states(self, count: int) -> np.ndarray:
        """The states of the round's first `count` probes, as evidence. Any that an overflow may have left without a
        reply counts as UNSENT; and so do all that were sent with it, or only the losses would be left out."""
        rows = self.rows[:count]
        states = rows["state"].copy()
        if self.has_overflowed:
            is_repeat = np.repeat(self.plan.segments["purpose"] == REPEAT, self.plan.counts)[:count]
            states[(states == OVERDUE) & (rows["nic"] >= 0) & ~is_repeat] = UNSENT  # a slow host may have replied
            states[np.isin((rows["step"] // SLICE_STEPS - self.first_slice) % SLICES_KEPT, [*self.void])] = UNSENT
        return states

    def as_sent(self) -> np.ndarray:
        """The round's segments, less the runs that count as UNSENT."""
        segments, counts = self.plan.segments.copy(), self.plan.counts
        unsent = np.searchsorted(np.cumsum(counts), np.flatnonzero(self.states(len(self.rows)) == UNSENT), side="right")
        segments["runs"] = (counts - np.bincount(unsent, minlength=len(counts))) // segments["run"]
        return segments

    @cached_property
    def late_steps(self) -> np.ndarray:
        """How late each step of each slice left: see messages.Heard."""
        return np.zeros((self.slices, SLICE_STEPS), np.uint16)

    @cached_property
    def most_in_slice(self) -> int:
        return int(-(-self.plan.segments["runs"] // self.slices) @ self.plan.segments["run"])


@inner
def claim_rows(rows, first):
    """Starts to fetch a row for each lane, to be written."""
    for row in range(0, LANES, LINE_BYTES // FLIGHT_BYTES):
        claim(rows, first + row)


@hot
def _list_unanswered(rows, missing, late, held_up):
    """Fills in the indexes of probes with no reply and of those with a late one. Returns how many of each.
    No host delays a loopback. Where one came late, so did its slice, and the hosts are not to blame."""
    missed = slow = kept = 0
    for index in range(len(rows)):
        expect_later(rows, index + LISTED_AHEAD)
        if rows[index]["state"] < PROMPT:
            missing[missed], missed = index, missed + 1
        elif rows[index]["state"] == LATE:
            late[slow], slow = index, slow + 1
            held_up[rows[index]["step"] // SLICE_STEPS] |= rows[index]["nic"] < 0
    for index in late[:slow]:
        if not held_up[rows[index]["step"] // SLICE_STEPS]:
            late[kept], kept = index, kept + 1
    return missed, kept


def unanswered(rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    missing, late = np.empty(len(rows), np.uint32), np.empty(len(rows), np.uint32)
    missed, slow = _list_unanswered(rows, missing, late, np.zeros(SLICES_KEPT, bool))
    return missing[:missed].copy(), late[:slow].copy()
