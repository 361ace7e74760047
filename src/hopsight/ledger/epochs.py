"""Which epochs, and so which probe IDs, may have been used.

The ledger's own record of that can go back. The calendar cannot, so a prober never takes an epoch below the present
second. While that keeps ahead of the record, no ID is used again whatever the stores forgot, even in a new ledger.
A recovery goes a minute further, for clocks that differ. If the record is far ahead, it skips a stretch by chance.
"""

import random
import time
from pathlib import Path
from typing import NamedTuple

from hopsight.base.records import EPOCHS, INDEX_BITS, LONG_EPOCHS, LONG_NUMBER_BITS, epoch_of
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import (
    Etcd,
    Message,
    get,
    holds,
    put,
    times_written,
    written,
)
from hopsight.ledger.kept_number import keep_number, read_number

FIRST_SECOND = 1_767_225_600  # 1 January 2026
LAST_BY_CALENDAR = EPOCHS * 9 // 10  # in 2079. A later clock is wrong, and must not use up what is left
# The last that an operator may name, and that a restore may have gone on from. Years of epochs are left after each.
LAST_NAMED, LAST_NOTED = EPOCHS * 93 // 100, EPOCHS * 96 // 100
CLOCKS_DIFFER_S = 64  # chosen
WELL_PAST = CLOCKS_DIFFER_S // 2  # derived: with clocks that agree, a recovery goes further past every epoch
SKIPPED, SKIPPED_AT_MOST = 1024, 4096  # chosen: far more than all probers take at a start


def by_calendar() -> int:
    epoch = LONG_EPOCHS + int(time.time()) - FIRST_SECOND
    return epoch if LONG_EPOCHS <= epoch <= LAST_BY_CALENDAR else 0


def past_any_lost(last: int) -> int:
    """The last epoch that may have been given, if `last` is the last of which a ledger knows."""
    by_any_clock = by_calendar() + CLOCKS_DIFFER_S
    if last <= by_any_clock + CLOCKS_DIFFER_S and by_any_clock > LONG_EPOCHS:
        return max(last, by_any_clock)
    return far_past(last)


def far_past(last: int) -> int:
    return last + random.SystemRandom().randint(SKIPPED, SKIPPED_AT_MOST)  # it may go back to the same `last` again


class LastEpoch(NamedTuple):
    """The last that was given or skipped."""

    number: int
    unchanged: Message  # the condition for `raising_to`

    @classmethod
    def read(cls, etcd: Etcd) -> "LastEpoch":
        last, counter, skipped = etcd.read(get(keys.LAST_EPOCH), get(keys.EPOCH_COUNTER), get(keys.EPOCHS_SKIPPED))
        number, last_long = keys.number_held(last), times_written(counter) + keys.number_held(skipped)
        # A ledger from when every epoch was long has used the IDs of many short ones.
        number = max(number, epoch_of(((last_long + 1) << (LONG_NUMBER_BITS + INDEX_BITS)) - 1))
        return cls(number, holds(keys.LAST_EPOCH, last[0].value) if last else written(keys.LAST_EPOCH, 0))


def raising_to(epoch: int) -> Message:
    return put(keys.LAST_EPOCH, keys.checked_digits(epoch))


class OwnEpoch:
    """The last that one prober was given. It is kept in a file, since it may be beyond all that a restore knows of."""

    def __init__(self, file: Path | None) -> None:
        self._file, self.number = file, read_number(file)  # without the file, the calendar is still there

    def note(self, epoch: int) -> None:
        self.number = max(self.number, epoch)
        keep_number(self._file, self.number)
