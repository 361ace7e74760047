"""The events that a webhook has not accepted though later ones go on, and when each is given up.

A 500 may only mean that the receiver is down. So an event that got it is kept until the receiver has accepted a new
one and still cannot take this.
"""

from hopsight.ledger.deliveries import Progress, Rejected
from hopsight.records import AlertEvent

LAST_TRIES = 6  # once the receiver has taken something else: a part of it may still be down
MOST_REJECTED, REJECTED_KEPT_S = 100, 86_400.0
MOST_ASIDE = 10_000  # then the feed waits, so that the webhook's record in the ledger stays small


def entry_at(progress: Progress, position: int) -> Rejected | None:
    return next((old for old in progress.rejected if old.position == position), None)


def held_back(progress: Progress) -> set[str]:
    """The switches whose next events must wait."""
    return {old.switch for old in progress.rejected if old.holds_back}


def after_holding(progress: Progress, position: int, switch: str) -> Progress:
    return progress.model_copy(update={"position": position, "held": (*progress.held, (position, switch))})


def after_acceptance(progress: Progress, position: int, event: AlertEvent) -> Progress:
    """If the event came late, its switch's newest is repeated, so that the receiver hears that last. One whose alert
    has ended gets just one more try, in case the receiver has only now come back: it could reopen that alert."""
    kept, this, switch = {}, entry_at(progress, position), event.switch
    ends_alert = event.state in ("resolved", "firing")
    for old in progress.rejected:
        is_passed = old.switch == switch and old.position < position
        if old == this or (is_passed and not old.crashed):
            continue
        if is_passed:
            old = old._replace(passed_by=max(position, old.passed_by), holds_back=False)
        if old.crashed and (is_passed or old.tries_left is None):
            old = old._replace(is_in_doubt=False, tries_left=1 if is_passed and ends_alert else LAST_TRIES)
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
    hopeless = [old for old in kept if not (old.crashed or old.is_in_doubt) or old.tries_left == 0]
    is_over = this in hopeless and (this.passed_by or now - event.at > REJECTED_KEPT_S)
    given_up = [this] if is_over else hopeless[:-MOST_REJECTED]
    return _after(progress, position, [old for old in kept if old not in given_up])


def _after(progress: Progress, position: int, rejected: list[Rejected]) -> Progress:
    held = tuple(each for each in progress.held if each[0] != position)
    changes = {"position": max(progress.position, position), "rejected": tuple(sorted(rejected)), "held": held}
    return progress.model_copy(update=changes)
