"""What a webhook's failure to accept a message says: that the message is at fault, the receiver, or either."""

from typing import NamedTuple

from hopsight.api.notify.notifier import Undelivered
from hopsight.base.records import AlertEvent

REJECTIONS = {400, 406, 409, 412, 413, 415, 417, 422, 424, 451}  # the message is at fault
UNAUTHORIZED, TOO_MANY, BUSY = 401, 429, 503
WAITS = {UNAUTHORIZED, TOO_MANY, BUSY}  # the receiver asks for the same message again, later
UNKNOWN_TYPE = {404, 405, 501}  # the usual answers of a working receiver to a type that it does not know


class Answer(NamedTuple):
    """To one event."""

    event: AlertEvent
    is_history: bool
    generation: int  # the ledger's, when it was sent
    error: Undelivered | None
    took_s: float


def is_crash(error: Undelivered) -> bool:
    """Whether either may be at fault: the receiver hung up, took too long, or gave any answer not listed above.

    A handler that raises an exception shows as a 500, a closed connection, or its proxy's 502 or 504.
    """
    return error.has_arrived and error.status not in REJECTIONS | WAITS
