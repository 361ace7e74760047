"""An alert calls on a person no more often than its fault gives cause for."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from hopsight_lab.checks.limits import EDGE_S
from hopsight_lab.checks.matching import causes_of
from hopsight_lab.record.record import Alert, Episode, Record

MOST_UPDATES = 5  # one each for its severity, kind, part and rate, and one for its direction, class and size


def pages_in_maintenance(record: Record) -> Iterator[str]:
    """During maintenance there may be no new alert and no rise to critical, for the switch or for a link to it."""
    rises = [update for said, update in _updates(record) if _rose(said[-1], update)]
    for work in record.of_kind("maintenance"):
        start, end = work.start + record.slack(EDGE_S), work.end - record.slack(EDGE_S)
        for alert in record.firing + rises:
            if work.switches & {alert.switch, alert.peer} and start <= alert.seen_at <= end:
                yield f"{alert} {'fired' if alert.state == 'firing' else 'rose to critical'} during {work}"


def link_alerted_once(record: Record) -> Iterator[str]:
    """Either end may be named for a bad link. While one is, the other needs a fault of its own to fire. In a strict
    record it does so afterwards too."""
    fired: dict[str, Alert] = {}  # each open alert's last firing
    for alert in record.alerts:
        if alert.state == "resolved" and not record.is_strict:
            fired.pop(alert.switch, None)
        elif alert.state == "firing":
            fired[alert.switch], causes = alert, causes_of(record, alert)
            for far_end in sorted(_far_ends(causes[0], alert.switch) & fired.keys()) if len(causes) == 1 else ():
                theirs = [fired[far_end]] + [record.open_alert(far_end, alert.seen_at)] * (not record.is_strict)
                if all(said and causes_of(record, said) == causes for said in theirs):
                    yield f"{alert} is a second alert, after {fired[far_end]}, for {causes[0]}"


def _far_ends(cause: Episode[Any], switch: str) -> frozenset[str]:
    """The switches at the other end of a fault's links. An event on several switches is a fault on each, and they are
    not each other's far ends."""
    return (cause.switches if switch == cause.peer else cause.ends - cause.switches) - {switch}


def growth_is_said(record: Record) -> Iterator[str]:
    """An update pages only if it says that it `grew`. It must when it becomes critical, or names a further link. The
    whole switch is no further if it was listed as a cause, and no other fault has begun since the last page."""
    for said, update in _updates(record):
        links, now = ({part.peer for alert in each for part in alert.parts or [alert]} for each in (said, [update]))
        paged_at = next((alert for alert in reversed(said) if alert.grew), said[0]).seen_at
        paged_for = [cause for cause in causes_of(record, said[-1]) if cause.start <= paged_at]
        if _lists_whole_switch(said[-1]) and causes_of(record, update) == paged_for:
            now -= {None}
        if not update.grew and (_rose(said[-1], update) or (None not in links and now - links)):
            yield f"{update} grew, and does not say so"


def _lists_whole_switch(alert: Alert) -> bool:
    causes = {(cause.kind, *cause.switches) for cause in alert.either.causes} if alert.either else set()
    return ("fault", alert.switch) in causes


def growth_true(record: Record) -> Iterator[str]:
    """Growth pages again and voids the acknowledgement, so it takes a rise to critical or a further fault."""
    for said, update in _updates(record):
        if update.grew and not _rose(said[-1], update):
            events = (*said, update)
            pages = [it for it in events if (it.grew or it is said[0]) and it.severity == update.severity]
            causes = {cause.index for it in events for part in it.parts or [it] for cause in causes_of(record, part)}
            if len(pages) > len(causes):
                yield f"{update} pages again for its {update.grew}, though no fault has grown"


def _updates(record: Record) -> Iterator[tuple[list[Alert], Alert]]:
    """Each update, after all that its alert has said since it fired."""
    for history in record.history.values():
        fired = 0
        for at, alert in enumerate(history):
            if alert.state != "updated":
                fired = at
            elif at > fired:
                yield history[fired:at], alert


def _rose(before: Alert, after: Alert) -> bool:
    return (before.severity, after.severity) == ("warning", "critical")


def no_update_storms(record: Record) -> Iterator[str]:
    """Each update is sent to whoever is on call. The count begins afresh when trouble at the switch begins or ends."""
    for switch, history in record.history.items():
        changes = sorted(at for cause in record.alertable if switch in cause.ends for at in (cause.start, cause.end))
        updates = defaultdict[int, list[Alert]](list)
        for alert in history:
            if alert.state == "updated":
                updates[bisect_right(changes, alert.seen_at)].append(alert)
        for storm in updates.values():
            if len(storm) > MOST_UPDATES:
                yield f"{len(storm)} updates while nothing changed at the switch, from {storm[0]} to {storm[-1]}"
