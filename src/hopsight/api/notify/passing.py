"""Lets pages pass an event that a webhook keeps putting off with 401, 429 or 503.

Those answers usually mean that the receiver can take nothing, so every event waits. But it may give them to one event
alone, as when it relays some to a service that is down. So a later event is tried now and then. Nothing changes unless
that is accepted, and then only acknowledgements and other switches' events have been overtaken.
"""

from hopsight.api.notify import set_aside
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Progress

LOOKED_AHEAD = 1000  # events

Waiting = list[tuple[int, AlertEvent]]  # with their positions, the oldest first


def candidates(progress: Progress, stuck: tuple[int, AlertEvent], waiting: Waiting) -> Waiting:
    """The first of each switch that need not wait for an earlier one. An acknowledgement holds nothing back."""
    firsts = dict[str, tuple[int, AlertEvent]]()
    for position, event in (stuck, *waiting):
        if event.state != "acknowledged":
            firsts.setdefault(event.switch, (position, event))
    held_back = set_aside.held_back(progress)
    return [first for switch, first in firsts.items() if first[0] != stuck[0] and switch not in held_back]


def after_passing(
    progress: Progress, stuck: tuple[int, AlertEvent], waiting: Waiting, taken: tuple[int, AlertEvent], now: float
) -> Progress:
    """The stuck event is set aside, with the acknowledgements that `taken` overtook. The rest keep their turns."""
    skipped = [(position, event) for position, event in waiting if position < taken[0] and position != stuck[0]]
    aside = [stuck, *((position, event) for position, event in skipped if event.switch == taken[1].switch)]
    for position, event in skipped:
        if position > progress.position:
            progress = set_aside.after_holding(progress, position, event.switch)
    for position, event in aside:
        progress = set_aside.after_refusal(progress, position, event, crashed=True, is_in_doubt=True, now=now)
    progress = set_aside.after_acceptance(progress, *taken)
    put_off = {*progress.put_off, *(position for position, _ in aside)} & {old.position for old in progress.rejected}
    return progress.model_copy(update={"put_off": tuple(sorted(put_off))})
