"""For how long an event that a webhook fails on keeps its switch's later events waiting. No I/O.

A crash (see `answers`) may be about the event or the receiver. So the event that was accepted last is repeated: if that
goes through and the new one still does not, it is set aside. Without that sign it is set aside in doubt, much later.
"""

import math
from collections import Counter
from enum import Enum, auto

from hopsight.api.notify.answers import BUSY, REJECTIONS, TOO_MANY, is_crash
from hopsight.api.notify.notifier import Undelivered
from hopsight.api.notify.set_aside import LAST_TRIES

CRASHING_FOR_S = 30.0  # chosen: the time that an event gets first
DOWN_FOR_S = 600.0  # chosen: and so much, if the repeat fails too: some receivers crash on any repeat


class Verdict(Enum):
    again_later = auto()
    again_soon = auto()  # one of its last tries
    rejected = auto()
    crashed = auto()
    in_doubt = auto()


class Spell:
    """How long a message has been failing: from each failure to the next answer, and the time that the first took."""

    def __init__(self) -> None:
        self._failed_at, self._seconds = math.inf, 0.0

    def has_lasted(self, is_failing: bool, took_s: float, now: float, for_s: float) -> bool:
        self._seconds += max(took_s * is_failing, now - self._failed_at)
        self._failed_at = now if is_failing else math.inf
        return is_failing and self._seconds > for_s


class Patience:
    """With one event."""

    def __init__(self) -> None:
        self._spell, self._repeats_until = Spell(), math.inf
        self._wants_repeat = self._took_repeat = self._was_down = False
        self._last_tries = Counter[int | None]()  # by status

    def wants_repeat(self, now: float) -> bool:
        return self._wants_repeat and now < self._repeats_until

    def after_failure(self, error: Undelivered, took_s: float, now: float, can_repeat: bool) -> Verdict:
        if error.status in REJECTIONS:
            return Verdict.rejected
        if not self._spell.has_lasted(is_crash(error), took_s, now, CRASHING_FOR_S):
            return Verdict.again_later
        if self._took_repeat:
            self._last_tries[error.status] += 1
            return Verdict.again_soon if self._last_tries[error.status] < LAST_TRIES else Verdict.crashed
        if not can_repeat or now >= self._repeats_until:
            return Verdict.in_doubt
        self._wants_repeat, self._repeats_until = True, min(self._repeats_until, now + DOWN_FOR_S - CRASHING_FOR_S)
        return Verdict.again_soon

    def after_repeat(self, error: Undelivered | None) -> bool:
        """Whether it showed the receiver to be up."""
        if error and error.status not in REJECTIONS:
            self._wants_repeat = error.status in (TOO_MANY, BUSY)
            self._was_down |= not self._wants_repeat
            return False
        if self._was_down:  # so the crashes until now said nothing of the event, and a part of it may be down still
            self._spell = Spell()
        self._wants_repeat, self._took_repeat, self._was_down = False, not self._was_down, False
        return True
