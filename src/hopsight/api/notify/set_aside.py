"""The events that a webhook has not accepted though later ones go on, and when each is given up.

A 500 may only mean that the receiver is down, so no number of them gives an event up. Once it has had its last tries
it holds nothing back, and is tried seldom. Once the receiver has heard that its alert is over it is *history*, and is
sent in a form that cannot reopen that alert.
"""

from collections import Counter

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Progress, Rejected

LAST_TRIES = 6  # once the receiver has taken something else: a part of it may still be down
MOST_REJECTED, REJECTED_KEPT_S = 100, 86_400.0
MOST_HISTORY = 1000  # a receiver adds to these only by taking a later event, so one with so many is not merely down
MOST_ASIDE, MOST_OF_ONE = 2000, 3  # with so many in all, a switch with so many waits, and the record stays small


def entry_at(progress: Progress, position: int) -> Rejected | None:
    return next((old for old in progress.rejected if old.position == position), None)


def held_back(progress: Progress) -> set[str]:
    """The switches whose next events must wait."""
    waiting = {old.switch for old in progress.rejected if old.holds_back}
    if len(progress.rejected) < MOST_ASIDE:
        return waiting
    kept = Counter(old.switch for old in progress.rejected if old.crashed and not old.is_history)
    return waiting.union(switch for switch, events in kept.items() if events >= MOST_OF_ONE)


def after_missing(progress: Progress, first: int, last: int) -> Progress:
    """The archive has lost the events at those positions. The receiver is told so, in their place."""
    if first > last:
        return progress
    rejected = tuple(old for old in progress.rejected if not first <= old.position <= last)
    held = tuple(each for each in progress.held if not first <= each[0] <= last)
    accepted, missed = 0 if first <= progress.accepted <= last else progress.accepted, (*progress.missed, (first, last))
    return progress.model_copy(update={"rejected": rejected, "held": held, "accepted": accepted, "missed": missed})


def after_putting_off(progress: Progress, position: int, event: AlertEvent, *, is_in_doubt: bool) -> Progress:
    """From now on a 401, 429 or 503 to this event counts as a crash."""
    holds_back, tries_left = event.state != "acknowledged", None if is_in_doubt else LAST_TRIES
    this = Rejected(position, event.switch, is_in_doubt, True, holds_back, tries_left)
    put_off = (*(old.position for old in progress.rejected if old.position in progress.put_off), position)
    return _after(progress, position, [*progress.rejected, this]).model_copy(update={"put_off": put_off})


def after_acceptance(progress: Progress, position: int, event: AlertEvent) -> Progress:
    """If the event came late, its switch's newest is repeated, so that the receiver hears that last."""
    kept, this, switch = {}, entry_at(progress, position), event.switch
    ends_alert = event.state in ("resolved", "firing")
    for old in progress.rejected:
        is_passed = old.switch == switch and old.position < position
        is_repeat = old.passed_by == old.position
        if old == this or (is_passed and (is_repeat or not old.crashed)):
            continue
        if is_passed and not old.is_history:
            old = old._replace(passed_by=max(position, old.passed_by), holds_back=False, is_history=ends_alert)
        if old.is_history:
            old = old._replace(is_in_doubt=False, tries_left=0)
        elif old.crashed and (is_passed or old.tries_left is None):
            old = old._replace(is_in_doubt=False, tries_left=LAST_TRIES)
        kept[old.position] = old
    if this and (newest := this.passed_by) > position:
        kept.setdefault(newest, Rejected(newest, switch, crashed=True, tries_left=LAST_TRIES, passed_by=newest))
    return _after(progress, position, list(kept.values())).model_copy(update={"accepted": position})


def after_refusal(
    progress: Progress, position: int, event: AlertEvent, *, crashed: bool, is_in_doubt: bool, now: float
) -> Progress:
    """An acknowledgement holds nothing back: it says nothing new of the fault, so it may come late."""
    if not (this := entry_at(progress, position)):
        this = Rejected(position, event.switch, is_in_doubt, crashed, is_in_doubt and event.state != "acknowledged")
    elif not crashed:
        this = Rejected(position, event.switch, passed_by=this.passed_by)
    elif this.tries_left:
        this = this._replace(tries_left=this.tries_left - 1, holds_back=this.holds_back and this.tries_left > 1)
    kept = sorted([*(old for old in progress.rejected if old.position != position), this])
    hopeless = [old for old in kept if not (old.crashed or old.is_in_doubt)]
    is_over = this in hopeless and (this.passed_by or now - event.at > REJECTED_KEPT_S)
    given_up = [this] if is_over else hopeless[:-MOST_REJECTED]
    return _after(progress, position, [old for old in kept if old not in given_up])


def is_history(progress: Progress, position: int, event: AlertEvent) -> bool:
    """So is an end that was overtaken: it would close the next alert."""
    this = entry_at(progress, position)
    return this is not None and (this.is_history or (event.state == "resolved" and this.passed_by > position))


def after_history(progress: Progress, position: int, *, is_answered: bool) -> Progress:
    kept = [
        old._replace(is_history=True, tries_left=0) if old.position == position else old
        for old in progress.rejected
        if not (is_answered and old.position == position)
    ]
    return _after(progress, position, kept)


def _after(progress: Progress, position: int, rejected: list[Rejected]) -> Progress:
    too_many = sorted(old for old in rejected if old.is_history)[:-MOST_HISTORY]
    rejected = [old for old in rejected if old not in too_many]
    held = tuple(each for each in progress.held if each[0] != position)
    changes = {"position": max(progress.position, position), "rejected": tuple(sorted(rejected)), "held": held}
    return progress.model_copy(update=changes)
