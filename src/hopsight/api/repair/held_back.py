"""Which alerts a link's maintenance keeps from the pager. No I/O."""

from collections.abc import Iterable

from hopsight.api.repair.happenings import faulty_places
from hopsight.api.repair.wiring import Place, Wiring
from hopsight.base.repairs import Work
from hopsight.ledger.alerts.state import Alert


def is_held_back(alert: Alert, wiring: Wiring, works: Iterable[Work]) -> bool:
    """Whether it names only links that were in maintenance as it fired, and still are."""
    earlier = (work for work in works if (work.since or work.at) <= alert.fired.at)
    worked_on = {Place(work.switch, work.peer) for work in earlier if work.peer}
    return bool(worked_on) and worked_on.issuperset(faulty_places(alert.claim, wiring))
