"""Which alerts a link's maintenance keeps from the pager. No I/O."""

import math
import threading
from collections.abc import Iterable

from hopsight.base.repairs import Work
from hopsight.ledger.alerts.state import WITHOUT_LEDGER, Alert
from hopsight.ledger.repairs.ended import Ended
from hopsight.repair.happenings import faulty_places
from hopsight.repair.wiring import Place, Wiring, by_its_host

CLEAN_S = 10.0  # given: the time in which loss that is due an alert must show
RESOLVED_IN_S = 60.0  # given: an alert that outlasts its loss by more is not known to be over
QUIET_S = 30.0  # given: an alert stays open for so long after its last loss
UNSEEN_S = 20.0  # derived: loss that came back since the last look would keep its alert open for longer than this


def is_held_back(alert: Alert, wiring: Wiring, works: Iterable[Work]) -> bool:
    """Whether the alert names only links that were in maintenance as it fired, and still are.

    A link that has left the topology has no upper end, so the ends are compared in either order.
    """
    switch = alert.fired.switch
    near = (work for work in works if work.peer and switch in (work.switch, work.peer))
    begun = [Place(work.switch, work.peer) for work in near if _began_before(work, alert)]
    worked_on = {frozenset(port) for place in begun for port in wiring.ports_in(place)}
    return bool(worked_on) and all(
        worked_on.issuperset(map(frozenset, wiring.ports_in(it))) or _has_left_with(it, alert, wiring, begun)
        for it in faulty_places(alert.claim, wiring)
    )


def since_its_end_s(alert: Alert, wiring: Wiring, works: list[Work], ends: list[Ended], wall_now: float) -> float:
    """How long ago the maintenance that held it back ended, by the ledger's record. Infinite if there was none; and for
    a resolved alert, if its link may have lost probes since."""
    own = [end for end in ends if alert.fired.switch in (end.work.switch, end.work.peer)]
    own = sorted((end for end in own if alert.position <= end.alert_events), key=lambda end: -end.at)
    for count, end in enumerate(own, 1):  # a hold ends with the first of its links' maintenances
        if is_held_back(alert, wiring, [*works, *(each.work for each in own[:count])]):
            has_lost = alert.state == "resolved" and alert.last.at - end.at > QUIET_S
            return math.inf if has_lost else max(0.0, wall_now - end.at)
    return math.inf


def _has_left_with(link: Place, alert: Alert, wiring: Wiring, begun: Iterable[Place]) -> bool:
    """Whether the topology has lost a port of that host that is in maintenance, and each one that the alert names."""
    named = {part.interface for part in alert.claim.all_parts if part.peer == link.peer}
    is_gone = None not in named and named.isdisjoint(wiring.interfaces(link.switch, str(link.peer)))
    return is_gone and any(by_its_host(port) == link and not wiring.nics_at(port) for port in begun)


class Holds:
    """An alert stays open for half a minute after its loss. So one that was held back stays so after its maintenance,
    while its link is seen to lose nothing. A node that goes blind holds it until it should have resolved.
    Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._held: dict[tuple[str, int], tuple[float, float]] = {}  # when it was last in maintenance, and last held
        self._overdue_at: dict[tuple[str, int], float] = {}  # of those whose link was clean when last seen

    def outlast_maintenance(self, now: float) -> bool:
        """Whether any does. Its loss may come back at any moment."""
        with self._lock:
            return any(worked_at < held_at > now - UNSEEN_S for worked_at, held_at in self._held.values())

    def lasts(
        self, alert: Alert, is_in_maintenance: bool, clean_s: float | None, now: float, ended_s: float = math.inf
    ) -> bool:
        """Whether the alert is still kept from the pager. `is_in_maintenance` is the answer of `is_held_back`, and
        `ended_s` that of `since_its_end_s`. By that, a node that did not see the end takes the hold up, if the link has
        been clean ever since. `clean_s` is None while this node is blind."""
        with self._lock:
            name = alert.fired.switch, alert.raised.seq
            worked_at, held_at = self._held.pop(name, (-math.inf, -math.inf))
            overdue_at = self._overdue_at.pop(name, -math.inf)
            if clean_s is not None:
                overdue_at = now - clean_s + RESOLVED_IN_S if clean_s >= CLEAN_S else -math.inf
            if now - held_at >= UNSEEN_S and (alert.state == "resolved" or (clean_s or 0) >= ended_s):
                worked_at, held_at = now - ended_s, now
            is_quiet = now < overdue_at if clean_s is None else clean_s >= CLEAN_S
            is_clean = alert.state == "resolved" or (is_quiet and len(alert.claim.all_parts) == 1)
            if is_in_maintenance:
                self._held[name] = now, now
            elif is_clean and now - worked_at < RESOLVED_IN_S and now - held_at < UNSEEN_S:
                self._held[name] = worked_at, now
            while self._held and now - self._held[oldest := next(iter(self._held))][1] >= UNSEEN_S:
                del self._held[oldest]
                self._overdue_at.pop(oldest, None)
            if name in self._held:
                self._overdue_at[name] = overdue_at
            return name in self._held


def _began_before(work: Work, alert: Alert) -> bool:
    """Whether the maintenance began before the alert, by the ledger's order. A record of 0.2.0 has only its writer's
    clock. So has an unconfirmed alert, whose place in that order is too early at a node that has missed events."""
    is_earlier = (work.since or work.at) <= alert.fired.at
    if work.after_event is None:
        return is_earlier
    return work.after_event < alert.position or (is_earlier and alert.fired.note == WITHOUT_LEDGER)
