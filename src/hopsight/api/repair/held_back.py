"""Which alerts a link's maintenance keeps from the pager. No I/O."""

from collections.abc import Iterable

from hopsight.api.repair.happenings import faulty_places
from hopsight.api.repair.wiring import Place, Wiring
from hopsight.base.repairs import Work
from hopsight.ledger.alerts.state import Alert


def is_held_back(alert: Alert, wiring: Wiring, works: Iterable[Work]) -> bool:
    """Whether it names only links that were in maintenance as it fired, and still are."""
    switch = alert.fired.switch
    near = (work for work in works if work.peer and switch in (work.switch, work.peer))
    worked_on = {Place(work.switch, work.peer) for work in near if _began_before(work, alert)}
    return bool(worked_on) and worked_on.issuperset(faulty_places(alert.claim, wiring))


def _began_before(work: Work, alert: Alert) -> bool:
    """By the ledger's order. A record of 0.2.0 has only its writer's clock."""
    if work.after_event is None:
        return (work.since or work.at) <= alert.fired.at
    return work.after_event < alert.position
