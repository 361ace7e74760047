"""A localizer node: holds its share of the cells, and runs a decider for each. It has no socket, and knows nothing of
how a decider reaches its answers.

Cells fail apart. One that raises an exception starts afresh by itself, and one that is overloaded gets only the time
that the others leave.
"""

import math
from collections import Counter
from collections.abc import Callable
from functools import partial

import structlog

from hopsight.cluster.holders import Holders
from hopsight.cluster.liveness import STALE_S
from hopsight.cluster.messages import LedgerClient, Peers, aged
from hopsight.localizer.cell import site_of
from hopsight.localizer.cell_peers import CellPeers
from hopsight.localizer.decider import PASS_S, PUBLISH_S, Decider
from hopsight.localizer.experiments.experimenter import Experimenter
from hopsight.localizer.fence import CellLedgerClient, Tenure
from hopsight.localizer.localizer import Localizer
from hopsight.localizer.placement import Share
from hopsight.plan.site import Site

FIRST_REST_S, LONGEST_REST_S = 0.05, 5.0  # from the sixth error in a row, long enough for a standby to take over
SOUND_AFTER_S = 30.0
TURN_S = PASS_S / 2  # chosen: after so much work the node reads its messages again, and the lightest cell goes first
LOAD_MEMORY_S = 1.0  # chosen: a cell's load is averaged over about this long

log = structlog.get_logger()


class HeldCell:
    """A cell's decider, the messages that wait for it, and what it has lately cost."""

    def __init__(self, site: Site, tenure: Tenure) -> None:
        self.number, self.site, self.tenure = tenure.owner.cell, site, tenure
        self.decider: Decider | None = None
        self.received: list[tuple[str, tuple, float]] = []  # each with the time at which it came
        self.due_at = self.started_at = self.rests_until = self._charged_at = -math.inf
        self._rest_s, self._spent_s = FIRST_REST_S, 0.0

    def spent_s(self, now: float) -> float:
        return self._spent_s * math.exp((self._charged_at - now) / LOAD_MEMORY_S)

    def charge(self, seconds: float, now: float) -> None:
        self._spent_s, self._charged_at = self.spent_s(now) + seconds, now

    def rest(self, now: float) -> None:
        """Drops the decider after an error. Each error in a row doubles the wait for the next decider."""
        rest_s = FIRST_REST_S if now - self.started_at > SOUND_AFTER_S else self._rest_s
        self.decider, self.received, self._rest_s = None, [], min(2 * rest_s, LONGEST_REST_S)
        self.due_at = self.rests_until = now + rest_s


class LocalizerNode:
    def __init__(
        self,
        site: Site,
        peers: Peers,
        ledger_client: LedgerClient,
        alerts_client: LedgerClient,
        decider: Callable[..., Decider] | None = None,
        stopwatch: Callable[[], float] = float,
        survives_errors: bool = False,
    ) -> None:
        """`alerts_client` keeps alerts from queueing behind coverage. The defaults are a simulation's:
        computing takes no time, and an exception ends the run."""
        self._site, self._peers, self._ledger_clients = site, peers, (ledger_client, alerts_client)
        self._new_decider: Callable[..., Decider] = decider or (Experimenter if site.probing.experiments else Localizer)
        self._stopwatch, self._survives_errors = stopwatch, survives_errors
        self._holders = Holders(peers, len(site.cells))
        self._share = Share(peers, self._holders, len(site.cells))
        self._gather_s = PASS_S if len(site.cells) > 1 else 0.0  # for how long a cell's messages wait for company
        self._now = -math.inf
        self.counters: Counter[str] = Counter()
        self.cells: dict[int, HeldCell] = {}

    def wakes_for_messages(self) -> bool:
        """Waking is much of a quiet node's cost. With several cells it is enough to read the messages at each pass."""
        return bool(self.cells) and not self._gather_s

    def owned(self) -> list[int]:
        return [number for number, cell in self.cells.items() if cell.decider and cell.decider.in_charge]

    def tick(self, received: list[tuple[str, tuple]], now: float) -> float:
        """Returns when it next has something to do."""
        self._now, turn_ends = now, self._stopwatch() + TURN_S
        parts = [(sender, *part) for sender, message in received for part in self._holders.open(sender, message)]
        has_all = self._take_share(now)
        for sender, number, message in parts:
            if (cell := self.cells.get(number)) and now >= cell.rests_until:
                cell.received.append((sender, message, now))
                cell.due_at = min(cell.due_at, now + self._gather_s)
        due = [cell for cell in self.cells.values() if now >= (cell.due_at if self._gather_s else cell.rests_until)]
        for cell in sorted(due, key=lambda cell: cell.spent_s(now)):
            began = self._stopwatch()
            self._guarded(cell, partial(self._run, cell, now))
            cell.charge((ended := self._stopwatch()) - began, now)
            if ended > turn_ends:
                break
        self.counters["cells_held"], self.counters["cells_owned"] = len(self.cells), len(self.owned())
        idle_s = (self._gather_s or PUBLISH_S) if has_all else 0.0
        return min([now + idle_s, *(cell.due_at for cell in self.cells.values())])

    def _take_share(self, now: float) -> bool:
        """Whether it now has all that it should. Setting up a cell takes a while, so a tick takes on only one."""
        warm = {number for number, cell in self.cells.items() if cell.decider and cell.decider.is_warm}
        wanted = self._share.wanted(self.cells, warm.union(self.owned()), now)
        self.cells = {number: self.cells[number] for number in wanted if number in self.cells}
        if missing := [number for number in wanted if number not in self.cells]:
            site, number = self._site, missing[0]
            self.cells[number] = HeldCell(site_of(site, number), Tenure(number, len(site.cells), self._peers.name))
        self._share.announce(self.cells, warm.intersection(self.cells), now)
        return len(missing) <= 1

    def _run(self, cell: HeldCell, now: float) -> None:
        waiting, cell.received = cell.received, []
        if waiting and now - waiting[0][2] > STALE_S:  # as the transport does with what a pause has held up
            waiting = [letter for letter in waiting if now - letter[2] <= STALE_S]
        decider = cell.decider or self._start(cell, now)
        received = [(sender, aged(message, now - at) if at < now else message) for sender, message, at in waiting]
        cell.due_at = decider.tick(received, now)

    def _start(self, cell: HeldCell, now: float) -> Decider:
        def deliver(answer: Callable[[], None]) -> None:
            if cell.decider is decider and self.cells.get(cell.number) is cell:
                self._guarded(cell, answer)

        cell.started_at, site = now, self._site
        peers = CellPeers(self._peers, self._holders, cell.number, self._share.holders)
        cell_size = (site.probing.cell_size or 0) * (len(site.cells) > 1)
        ledger_clients = [
            CellLedgerClient(ledger_client, cell.tenure, cell_size, deliver) for ledger_client in self._ledger_clients
        ]
        owns = partial(self._owns, cell.number)
        decider: Decider = self._new_decider(cell.site, peers, *ledger_clients, self.counters, owns, cell.tenure.renew)
        cell.decider = decider
        return decider

    def _owns(self, cell: int, switch: str) -> bool:
        """The first cell answers for the alerts of switches that the topology no longer has."""
        number = self._site.fabric.number.get(switch)
        return cell == (0 if number is None else self._site.cells.of_switch[number])

    def _guarded(self, cell: HeldCell, work: Callable[[], None]) -> None:
        """A cell's holders hear the same evidence, so what makes one raise an exception would end them all at once.
        Instead each drops that cell's evidence, and starts afresh from the ledger."""
        try:
            work()
        except Exception:
            if not self._survives_errors:
                raise
            self.counters["inference_errors"] += 1
            log.exception("a cell met an error, and starts afresh", cell=self._site.cells.names[cell.number])
            cell.rest(self._now)
