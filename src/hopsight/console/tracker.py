"""Keeps the newest coverage and each switch's last alert in memory, so that asking for them never waits on etcd."""

import math
import threading
import time
from dataclasses import dataclass, field, replace

import structlog

from hopsight.console.coverage import Picture, Reading
from hopsight.console.curves import Curves
from hopsight.ledger.client import ALERTS_PER_READ, Ledger, LedgerUnavailable
from hopsight.ledger.history import History
from hopsight.records import AlertEvent
from hopsight.topology.fabric import Fabric

COVERAGE_POLL_S = 0.5
ROOM_POLL_S = 5.0
EARLIER_ALERTS = 10  # for each switch; older ones are only in the feed

log = structlog.get_logger()


@dataclass(frozen=True)
class Board:
    """The alert feed up to a cursor, folded: for each switch, its events since it last fired."""

    cursor: int = 0
    last: dict[str, list[AlertEvent]] = field(default_factory=dict)
    open: frozenset[str] = frozenset()
    earlier: dict[str, list[list[AlertEvent]]] = field(default_factory=dict)  # the alerts before the last

    def followed_by(self, events: list[AlertEvent]) -> "Board":
        if not events:
            return self
        last, earlier = dict(self.last), dict(self.earlier)
        for event in events:
            if event.state == "firing" and event.switch in last:
                earlier[event.switch] = [*earlier.get(event.switch, ()), last[event.switch]][-EARLIER_ALERTS:]
            if event.state == "resolved" and event.switch in earlier:  # and so are those that it fired again over
                stories = earlier[event.switch]
                earlier[event.switch] = [story + [event] * (story[-1].state != "resolved") for story in stories]
            last[event.switch] = [event] if event.state == "firing" else [*last.get(event.switch, ()), event]
        still_open = frozenset(switch for switch, story in last.items() if story[-1].state != "resolved")
        return Board(self.cursor + len(events), last, still_open, earlier)

    def stories(self, switch: str) -> list[list[AlertEvent]]:
        """The events of each of its latest alerts, the newest alert first."""
        return [self.last[switch], *reversed(self.earlier.get(switch, ()))] if switch in self.last else []

    def worst_first(self) -> list[AlertEvent]:
        def rank(switch: str) -> tuple[float, str]:
            firing = self.last[switch][0]
            return -(1 if firing.kind == "down" else firing.loss.estimate if firing.loss else 0), switch

        return [event for switch in sorted(self.open, key=rank) for event in self.last[switch]]


class Tracker:
    """One thread writes `board` and the reading, each as a whole new value, so readers need no lock."""

    def __init__(self, fabric: Fabric, ledger: Ledger, history: History) -> None:
        self.board = Board()
        self.curves = Curves()
        self.trouble: str | None = None  # what is wrong with the ledger, as a sentence for the operator
        self._fabric, self._ledger, self._history = fabric, ledger, history
        self._reading = Reading()
        self._read_at = self._room_checked_at = -math.inf
        self._stopped = threading.Event()

    def start(self) -> None:
        threading.Thread(target=self._run, name="tracker", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def picture(self) -> Picture:
        return Picture(self._fabric, self._reading, self.board.open, time.monotonic())

    def current_board(self) -> Board:
        """Has every event confirmed before the call. Raises LedgerUnavailable."""
        board = self.board
        while True:
            events = self._history.alerts(board.cursor).events
            board = board.followed_by(events)
            if len(events) < ALERTS_PER_READ:
                return board

    def _run(self) -> None:
        while not self._stopped.is_set():
            try:
                self._look()
            except Exception as error:  # whatever it was, the safe answer is to be blind and to try again
                if not isinstance(error, LedgerUnavailable):
                    log.exception("cannot read the ledger")
                self._reading = replace(self._reading, coverage=None)
                self.trouble, self._room_checked_at = str(error), -math.inf
                self._stopped.wait(COVERAGE_POLL_S)

    def _look(self) -> None:
        """Alerts come first, so that no view is shown without the alerts that were open before it."""
        due_at = self._read_at + COVERAGE_POLL_S
        self.board = self.board.followed_by(self._history.await_alerts(self.board.cursor, due_at - time.monotonic()))
        if (now := time.monotonic()) >= due_at:
            found, last_alert = self._ledger.read_coverage()
            if last_alert > self.board.cursor:
                self.board = self.current_board()
            self._reading, self._read_at = self._reading.followed_by(found, now), now
            if view := self._reading.coverage:
                self.curves.add(
                    view, {switch: self.board.last[switch][0].seq for switch in self.board.open}, time.time()
                )
        if now - self._room_checked_at > ROOM_POLL_S:
            self.trouble, self._room_checked_at = self._ledger.room().refusal, now
