"""What an answer changes in a webhook's record. No I/O.

An event that the receiver rejects is set aside, and tried again until a later one of its switch is accepted.
"""

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Progress, Rejected

MOST_REJECTED, REJECTED_KEPT_S = 100, 86_400.0


def is_history(progress: Progress, position: int) -> bool:
    return any(old.position == position and old.is_history for old in progress.rejected)


def after_acceptance(progress: Progress, position: int, switch: str) -> Progress:
    """The progress once an event is accepted. The switch's earlier rejected events are given up, since they would now
    come out of order."""
    passed = {old.position for old in progress.rejected if old.switch == switch and not old.is_history}
    return _without(progress, {position, *(earlier for earlier in passed if earlier < position)})


def after_rejection(progress: Progress, position: int, event: AlertEvent, now: float) -> Progress:
    after = _without(progress, {position})
    if is_history(progress, position) or now - event.at > REJECTED_KEPT_S:
        return after
    rejected = sorted([*after.rejected, Rejected(position, event.switch)])
    too_many = [old for old in rejected if not old.is_history][:-MOST_REJECTED]
    return after.model_copy(update={"rejected": tuple(old for old in rejected if old not in too_many)})


def after_missing(progress: Progress, first: int, last: int) -> Progress:
    """The archive has lost the events at those positions. The receiver is told so, in their place."""
    if first > last:
        return progress
    return _without(progress, range(first, last + 1)).model_copy(update={"missed": (*progress.missed, (first, last))})


def after_telling_missed(told: tuple[int, int], progress: Progress, is_accepted: bool) -> Progress:
    missed = tuple(each for each in progress.missed if each != told or not is_accepted)
    return progress.model_copy(update={"missed": missed})


def _without(progress: Progress, positions: set[int] | range) -> Progress:
    rejected = tuple(old for old in progress.rejected if old.position not in positions)
    held = tuple(each for each in progress.held if each[0] not in positions)
    return progress.model_copy(update={"rejected": rejected, "held": held})
