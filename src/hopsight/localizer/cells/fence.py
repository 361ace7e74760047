"""One cell's link to the ledger. Its views go under the cell's key, and its writes carry the owner's term.

The ledger refuses a write from an earlier term than the last that it took for the cell. So once a standby has taken
over and written anything, nothing that the old owner decided before can land.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from hopsight.base.records import Fenced, Owner, Publication
from hopsight.cluster.messages import LedgerClient

Deliver = Callable[[Callable[[], None]], None]


class Tenure:
    """The term under which one localizer writes for one cell."""

    def __init__(self, cell: int, cells: int, localizer: str) -> None:
        self.owner, self._latest = Owner(cell, cells, 1, localizer), 0

    def note_refusal(self, term: int) -> None:
        self._latest = max(self._latest, term)

    def renew(self) -> None:
        """Takes a later term than any that it was refused for. Only for a holder that knows itself to be the owner."""
        if self._latest >= self.owner.term:
            self.owner = self.owner._replace(term=self._latest + 1)


class CellLedgerClient:
    def __init__(self, ledger_client: LedgerClient, tenure: Tenure, cell_size: int, deliver: Deliver) -> None:
        """`cell_size` is as in `Coverage`. Each answer is handed over through `deliver`."""
        self._ledger_client, self._tenure, self._cell_size, self._deliver = ledger_client, tenure, cell_size, deliver

    def ask(self, method: str, *args: Any, then: Callable[[Any], None], by: float = math.inf) -> None:
        owner = self._tenure.owner
        match method:
            case "append_alert":
                args = (*args, owner)
            case "publish_coverage":
                args = (replace(args[0], cell_size=self._cell_size), owner)
        self._ledger_client.ask(method, *args, then=partial(self._answered, then), by=by)

    def _answered(self, then: Callable[[Any], None], answer: object) -> None:
        match answer:
            case Fenced(term):
                self._tenure.note_refusal(term)
                answer = False
            case Publication(fenced_by=term, view=view):
                self._tenure.note_refusal(term)
                if view and view.cell_size != self._cell_size:  # it is of other switches, as if of another topology
                    answer = answer._replace(view=replace(view, topology=~view.topology))
        self._deliver(partial(then, answer))
