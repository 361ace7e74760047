"""An analyzer that keeps being paused stands aside, until it has run steadily again.

It is never away for long enough to be taken for dead. So it would keep its share of the copies and batches, fall
seconds behind, and hold up every other analyzer's looks. journal/slow-analyzers.md has the figures.
"""

import math

LEAST_PAUSE_S = 0.45  # chosen: several of the main loop's longest sleeps, so that crowded cores do not make one
REST_S = (
    5.0  # chosen: half the promise. A second pause within so long is a stutter, and a rest lasts as long after each
)
MEETING_S = 0.6  # derived: after a pause, a heartbeat must go each way before the others are live again
NEEDED_S = (
    60.0  # chosen: one that had to cut a rest short takes no other for so long, or all might keep changing places
)


class Stutter:
    def __init__(self, analyzers: int) -> None:
        self._enough = math.ceil(analyzers / 2)
        self._asked_at, self._cpu_s = math.inf, 0.0
        self._woke_at = self._resting_until = self._needed_until = -math.inf
        self._short_s = 0.0  # of its own running, since enough others were last live

    def should_rest(self, others: int, now: float, cpu_s: float) -> bool:
        """Whether this analyzer has been paused so often that it should leave its share to the others. Ask at each
        tick. `others` are the live analyzers besides it. `cpu_s` is the thread's: work is no pause."""
        gap_s, worked_s = max(now - self._asked_at, 0), cpu_s - self._cpu_s
        self._asked_at, self._cpu_s = now, cpu_s
        if is_pause := gap_s - worked_s > LEAST_PAUSE_S:
            if now - gap_s - self._woke_at < REST_S and now > self._needed_until:
                self._resting_until = now + REST_S
            self._woke_at = now
        self._short_s = (self._short_s + (worked_s if is_pause else gap_s)) * (others < self._enough)
        if self._short_s > MEETING_S and now < self._resting_until:
            self._resting_until, self._needed_until = now, now + NEEDED_S
        return now < self._resting_until
