"""When a call that has no answer is sent again. No I/O and no clock. journal/repeats.md has the reasons.

A request that went to a dead store, or through a follower to a paused leader, is never answered and must be sent again.
One that waits in a slow ledger's queue must not be, or the repeats keep the ledger slow. A client can tell the two
apart only once a later request has been answered. Until then, one of its calls at a time is repeated for them all.
Nor can it tell a slow ledger from one slow store, so while answers are slow it now and then asks a second store too.
"""

import math
from collections import deque

# The waits between a client's repeats while nothing is answered. The first are short, to get past a paused leader.
# Two are sent after the longest election, since one of them may go to the silent store.
ATTEMPT_S = (0.2, 0.2, 0.2, 0.3, 0.3, 0.3, 0.5, 0.5, 0.5, 0.5, 1.0)
ANSWERS_TIMED = 3  # chosen: the quickest of so many shows the ledger's queue, and not one large request
PATIENCE = 2  # chosen: times that
COMPARE_EVERY_S = 2.0  # chosen: a few percent of a node's calls


class Repeats:
    """For all calls of one client. It is not thread-safe."""

    def __init__(self) -> None:
        self._took_s = deque([0.0], maxlen=ANSWERS_TIMED)
        self._answered_sent_at = -math.inf  # when the latest try that has been answered was sent
        self._blind, self._repeated_at = 0, -math.inf  # the repeats since any answer, and the last of them
        self._comparisons, self._compared_at = 0, -math.inf

    @property
    def is_prompt(self) -> bool:
        """Whether an answer is to be expected within the first wait."""
        return not self._blind and self._took_s[-1] <= ATTEMPT_S[0]

    def note_commit(self, sent_at: float, now: float) -> None:
        """Notes an answer that took a quorum."""
        self._took_s.append(now - sent_at)
        self._answered_sent_at, self._blind = max(self._answered_sent_at, sent_at), 0

    def note_refusal(self) -> None:
        """A store that refuses is electing or restarting, and has no queue that repeats could lengthen."""
        self._blind = 0

    def is_overtaken(self, sent_at: float) -> bool:
        return sent_at < self._answered_sent_at

    def due_at(self, sent_at: float) -> float:
        """When to repeat a try that was sent then, unless there is news first."""
        wait_s = max(ATTEMPT_S[0], min(PATIENCE * min(self._took_s), ATTEMPT_S[-1]))
        if self.is_overtaken(sent_at):
            return sent_at + wait_s
        return max(sent_at + wait_s, self._repeated_at + max(wait_s, ATTEMPT_S[min(self._blind, len(ATTEMPT_S) - 1)]))

    def comparison(self, now: float, others: int) -> int:
        """If a call is now to go to one of the other stores too, how many places further on that is. Otherwise 0."""
        is_slow = min(self._took_s) > ATTEMPT_S[0] and not self._blind
        if not (others and is_slow and now >= max(self._repeated_at, self._compared_at) + COMPARE_EVERY_S):
            return 0
        self._comparisons, self._compared_at = self._comparisons + 1, now
        return 1 + (self._comparisons - 1) % others

    def note_repeat(self, sent_at: float, now: float) -> None:
        """Notes that a try which was sent then is being repeated."""
        if not self.is_overtaken(sent_at):
            self._blind, self._repeated_at = self._blind + 1, now
