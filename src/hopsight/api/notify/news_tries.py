"""For how long news of the ledger that a webhook fails on keeps events waiting, and when it is given up. No I/O."""

import math
from enum import Enum, auto

from hopsight.api.notify.answers import UNKNOWN_TYPE, WAITS, is_crash
from hopsight.api.notify.notifier import REQUEST_S, Undelivered
from hopsight.api.notify.patience import CRASHING_FOR_S, Spell
from hopsight.api.notify.set_aside import LAST_TRIES
from hopsight.api.notify.turns import RETRY_S

RECOVERED_TRIED_S = 1.5  # chosen: a receiver may know only alerts, and after a mere outage no page should wait long
RETRY_UNANSWERED_S = 60.0  # chosen: each such try holds every event for REQUEST_S


class Fate(Enum):
    holds_back = auto()
    receiver_may_be_down = auto()  # events go on, as after the next two
    put_off = auto()
    put_off_again = auto()
    given_up = auto()


class NewsTries:
    """Those of one message."""

    def __init__(self) -> None:
        self.due_at = -math.inf
        self.has_try_to_count = False  # if the receiver is still up
        self._spell, self._tries_left = Spell(), math.inf
        self._put_off_after = 0  # the event that had been accepted last by then

    def after_failure(self, error: Undelivered, took_s: float, now: float, is_recovery: bool, accepted: int) -> Fate:
        was_put_off, for_s = self.due_at > -math.inf, RECOVERED_TRIED_S if is_recovery else CRASHING_FOR_S
        if not ((was_put_off and error.has_arrived) or self._spell.has_lasted(error.has_arrived, took_s, now, for_s)):
            return Fate.holds_back
        if self._tries_left <= 0 and is_crash(error):
            return Fate.given_up
        self._put_off_after = self._put_off_after if was_put_off else accepted
        is_up = accepted != self._put_off_after
        self.has_try_to_count = is_up and is_crash(error)
        self.due_at = now + (RETRY_UNANSWERED_S if took_s >= REQUEST_S else RETRY_S)
        if not is_up and (error.status in WAITS or not (is_recovery or error.status in UNKNOWN_TYPE)):
            return Fate.receiver_may_be_down
        return Fate.put_off_again if was_put_off else Fate.put_off

    def count_try(self) -> None:
        self._tries_left = min(self._tries_left, LAST_TRIES) - 1
