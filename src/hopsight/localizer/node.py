"""A localizer node: holds its share of the cells, and runs a decider for each. It has no socket, and knows nothing of
how a decider reaches its answers.

Trials and cells fail apart. An exception ends the trial that raised it, or else starts its cell afresh. A cell that is
overloaded gets only the time that the others leave. A change of topology reaches a cell through seat.py.
"""

import math
from collections import Counter
from collections.abc import Callable
from functools import partial

import structlog

from hopsight.cluster.holders import Holders, VersionsHeld, untagged
from hopsight.cluster.liveness import STALE_S
from hopsight.cluster.messages import LedgerClient, Peers, Watching, aged
from hopsight.cluster.versions import Version, Versions
from hopsight.localizer.cells.cell import site_of
from hopsight.localizer.cells.cell_peers import CellPeers
from hopsight.localizer.cells.fence import CellLedgerClient, Tenure
from hopsight.localizer.cells.holds import Holds
from hopsight.localizer.cells.placement import Share
from hopsight.localizer.cells.seat import Seat, SeatLedgerClient
from hopsight.localizer.localizer import Localizer
from hopsight.localizer.tuning import PASS_S, PUBLISH_S
from hopsight.plan.site import Site

FIRST_REST_S, LONGEST_REST_S = 0.05, 5.0  # from the sixth error in a row, long enough for a standby to take over
SOUND_AFTER_S = 30.0
TURN_S = PASS_S / 2  # chosen: after so much work the node reads its messages again, and the lightest cell goes first
AGE_SPREAD = 0.2  # derived: the most with which a new host still has a decider within a minute
LOAD_MEMORY_S = 1.0  # chosen: a cell's load is averaged over about this long

log = structlog.get_logger()


class HeldCell:
    """A cell's decider, the messages that wait for it, and what it has lately cost."""

    def __init__(self, tenure: Tenure) -> None:
        self.number, self.tenure, self.holds = tenure.owner.cell, tenure, Holds()
        self.seated: list[tuple[Seat, Localizer]] = []  # its decider, and then any successor
        self.received: list[tuple[str, tuple, float, Version]] = []  # each with the time at which it came
        self.due_at = self.started_at = self.rests_until = self._charged_at = -math.inf
        self._rest_s, self._spent_s = FIRST_REST_S, 0.0

    @property
    def decider(self) -> Localizer | None:
        return self.seated[0][1] if self.seated else None

    def spent_s(self, now: float) -> float:
        return self._spent_s * math.exp((self._charged_at - now) / LOAD_MEMORY_S)

    def charge(self, seconds: float, now: float) -> None:
        self._spent_s, self._charged_at = self.spent_s(now) + seconds, now

    def rest(self, now: float) -> None:
        """Drops the decider after an error. Each error in a row doubles the wait for the next decider."""
        rest_s = FIRST_REST_S if now - self.started_at > SOUND_AFTER_S else self._rest_s
        self.seated, self.received, self._rest_s = [], [], min(2 * rest_s, LONGEST_REST_S)
        self.due_at = self.rests_until = now + rest_s


class LocalizerNode:
    def __init__(
        self,
        site: Site,
        peers: Peers,
        ledger_client: LedgerClient,
        alerts_client: LedgerClient,
        decider: Callable[..., Localizer] | None = None,
        stopwatch: Callable[[], float] = float,
        survives_errors: bool = False,
        versions: Versions | None = None,
    ) -> None:
        """`alerts_client` keeps alerts from queueing behind coverage. The defaults are a simulation's:
        computing takes no time, and an exception ends the run."""
        self._site, self._peers, self._ledger_clients = site, peers, (ledger_client, alerts_client)
        self._new_decider: Callable[..., Localizer] = decider or Localizer
        self._stopwatch, self._survives_errors = stopwatch, survives_errors
        self._holders = Holders(peers, len(site.cells))
        self._share = Share(peers, self._holders, len(site.cells))
        self._gather_s = PASS_S * site.batching * (len(site.cells) > 1)  # a cell's messages wait so long for company
        self._now = -math.inf
        self.counters: Counter[str] = Counter()
        self.cells: dict[int, HeldCell] = {}
        self._versions = versions or Versions(site)
        self._versions.prepare = self._prepare

    def _prepare(self, version: Version) -> None:
        for cell in list(self.cells.values()):
            for seat, _ in list(cell.seated):
                seat.prepare(version)

    def wakes_for_messages(self) -> bool:
        """Whether a message should wake this node at once. Waking is much of a quiet node's cost. For a standby, and
        with several cells, it is enough to read the messages at each pass."""
        return bool(self.owned()) and not self._gather_s

    def owned(self) -> list[int]:
        return [number for number, cell in self.cells.items() if cell.decider and cell.decider.in_charge]

    def tick(self, received: list[tuple[str, tuple]], now: float) -> float:
        """Does what is due, and returns when there is next something to do."""
        self._now, turn_ends = now, self._stopwatch() + TURN_S
        letters = (
            (sender, *untagged(message)) for sender, message in received if not isinstance(message, VersionsHeld)
        )
        parts = [(sender, tag, *part) for sender, whole, tag in letters for part in self._holders.open(sender, whole)]
        has_all = self._take_share(now)
        for sender, tag, number, message in parts:
            if not (version := self._versions.current if isinstance(message, Watching) else self._versions.tagged(tag)):
                self.counters["letters_of_unknown_topology"] += 1
            elif (cell := self.cells.get(number)) and now >= cell.rests_until:
                cell.received.append((sender, message, now, version))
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
        """Whether this node now holds all its cells. Setting one up takes a while, so a tick takes on only one."""
        warm = {number for number, cell in self.cells.items() if cell.decider and cell.decider.is_warm}
        wanted = self._share.wanted(self.cells, warm.union(self.owned()), now)
        for number in self.cells.keys() - wanted:
            self.cells[number].seated = []
        self.cells = {number: self.cells[number] for number in wanted if number in self.cells}
        if missing := [number for number in wanted if number not in self.cells]:
            self.cells[missing[0]] = HeldCell(Tenure(missing[0], len(self._site.cells), self._peers.name))
        self._share.announce(self.cells, warm.intersection(self.cells), now)
        return len(missing) <= 1

    def _run(self, cell: HeldCell, now: float) -> None:
        waiting, cell.received = cell.received, []
        if waiting and now - waiting[0][2] > STALE_S:  # as the transport does with what a pause has held up
            waiting = [letter for letter in waiting if now - letter[2] <= STALE_S]
        self._fill_seats(cell, now)
        cell.holds.note_held(cell.seated[0][0].drift.held, now)
        for seat, decider in cell.seated:
            decider.lacks_links = seat.drift.has_new_links
        letters = [(sender, aged(it, now - at) if at < now else it, version) for sender, it, at, version in waiting]
        cell.due_at = min(
            self._tick(cell, decider, [(sender, seat.heard(it, version)) for sender, it, version in letters])
            for seat, decider in cell.seated
        )

    def _tick(self, cell: HeldCell, decider: Localizer, received: list[tuple[str, tuple]]) -> float:
        try:
            return decider.tick(received, self._now)
        except Exception:
            if not (self._survives_errors and (suspect := decider.end_failed_trial(self._now))):
                raise
            self._note_error(cell, "a trial met an error, and starts afresh", suspect=suspect)
            return self._now

    def _note_error(self, cell: HeldCell, event: str, **fields: str) -> None:
        self.counters["inference_errors"] += 1
        cell.holds.note_error(self._now)
        log.exception(event, cell=self._site.cells.names[cell.number], **fields)

    def _fill_seats(self, cell: HeldCell, now: float) -> None:
        match cell.seated:
            case []:
                cell.started_at = now
                self._start(cell, now)
            case [(seat, _)] if now - seat.began_at >= seat.drift.replaced_at_age_s * self._lifespan(cell):
                self._start(cell, now)
            case [(last_seat, forerunner), (seat, successor)] if now - seat.began_at >= last_seat.stays_s:
                successor.inherit(forerunner, self._versions.between(last_seat.version, seat.version, cell.number))
                cell.seated, seat.is_learning, successor.may_lead = cell.seated[1:], False, True
                self.counters["deciders_replaced"] += 1
            case [_, (seat, _)] if seat.drift.arrived and not seat.is_hurried:  # it could not page them either
                cell.seated = cell.seated[:1]
                self._start(cell, now)

    def _lifespan(self, cell: HeldCell) -> float:
        """A cell's lifespan as a share of the usual, spread so that deciders do not all get successors at once."""
        return 1 + AGE_SPREAD * cell.number / len(self._site.cells)

    def _start(self, cell: HeldCell, now: float) -> None:
        """Seats a decider on the version that the fleet runs: as the successor, if the cell has a decider."""

        def deliver(answer: Callable[[], None]) -> None:
            # It must not name the decider, which holds it: a full collection, to free such a cycle, may never come.
            if seat in dict(cell.seated) and self.cells.get(cell.number) is cell:
                self._guarded(cell, answer)

        seat, site = Seat(self._versions, cell.number, now), self._versions.current.site
        peers = CellPeers(self._peers, self._holders, cell.number, self._share.holders, seat.said)
        cell_size = (site.probing.cell_size or 0) * (len(site.cells) > 1)
        ledger_clients = [
            SeatLedgerClient(seat, CellLedgerClient(ledger_client, cell.tenure, cell_size, deliver), cell.holds)
            for ledger_client in self._ledger_clients
        ]
        own = site_of(site, cell.number, seat.version.folding)
        decider: Localizer = self._new_decider(own, peers, *ledger_clients, self.counters, seat.owns, cell.tenure.renew)
        seat.is_learning, decider.may_lead, decider.stopwatch = bool(cell.seated), not cell.seated, self._stopwatch
        seat.is_hurried = any(last_seat.drift.held for last_seat, _ in cell.seated)
        cell.seated.append((seat, decider))

    def _guarded(self, cell: HeldCell, work: Callable[[], None]) -> None:
        """Runs one cell's work, and survives its errors. A cell's holders hear the same evidence, so what makes one
        raise an exception would end them all at once. Instead each drops that cell's evidence, and starts afresh from
        the ledger."""
        try:
            work()
        except Exception:
            if not self._survives_errors:
                raise
            self._note_error(cell, "a cell met an error, and starts afresh")
            cell.rest(self._now)
