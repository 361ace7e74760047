"""Keeps the newest coverage and each switch's last alerts in memory, so that asking for them never waits on etcd."""

import math
import threading
import time
from dataclasses import replace

import structlog

from hopsight.config import Config
from hopsight.console.coverage import Picture, Reading
from hopsight.console.curves import Curves
from hopsight.ledger.alert_state import AlertState
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.history import History
from hopsight.ledger.rollback import Rollbacks
from hopsight.ledger.store.advice import ask_for_advice
from hopsight.records import LostWrites
from hopsight.topology.fabric import Fabric

COVERAGE_POLL_S = 0.5
ROOM_POLL_S = 5.0
ADVICE_POLL_S = 2.0
LOSS_TOLD_S = 3600.0

log = structlog.get_logger()


class Tracker:
    """One thread writes `alerts` and the reading, each as a whole new value, so readers need no lock."""

    def __init__(self, config: Config, fabric: Fabric, ledger: Ledger, history: History) -> None:
        self.alerts = AlertState()
        self.curves = Curves()
        self.trouble: str | None = None  # what is wrong with the ledger, as a sentence for the operator
        self.revision = 0  # the last that it has seen
        self._config, self._fabric, self._ledger, self._history = config, fabric, ledger, history
        self._rollbacks, self._has_quorum, self._is_outdated = Rollbacks(ledger.etcd), True, False
        self._advice: str | None = None  # what a person should do about the stores
        self._reading = Reading()
        self._read_at = self._room_checked_at = -math.inf
        self._stopped = threading.Event()

    def start(self) -> None:
        threading.Thread(target=self._run, name="tracker", daemon=True).start()
        threading.Thread(target=self._ask_guards, name="advice", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def picture(self) -> Picture:
        return Picture(
            self._fabric, self._reading, self.alerts.open, time.monotonic(), self._config.probers, self._advice
        )

    @property
    def loss(self) -> LostWrites | None:
        """If the ledger has lately gone on without some of its writes."""
        loss = self._rollbacks.loss
        return loss if loss and time.time() < loss.at + LOSS_TOLD_S else None

    def confirmed_alerts(self) -> AlertState:
        """Has every event confirmed before the call. Raises LedgerUnavailable."""
        return self._history.alert_state(self.alerts)

    def _run(self) -> None:
        while not self._stopped.is_set():
            try:
                self._look()
            except Exception as error:  # whatever it was, the safe answer is to be blind and to try again
                if not isinstance(error, LedgerUnavailable):
                    log.exception("cannot read the ledger")
                self._reading = replace(self._reading, coverage=None)
                self.trouble, self._room_checked_at, self._has_quorum = str(error), -math.inf, False
                self._stopped.wait(COVERAGE_POLL_S)

    def _ask_guards(self) -> None:
        """In a thread of its own, since a guard that does not answer must not delay the first reading afterwards."""
        while not self._stopped.wait(ADVICE_POLL_S):
            self._advice = None if self._has_quorum else ask_for_advice(self._config)

    def _look(self) -> None:
        """Alerts come first, so that no view is shown without the alerts that were open before it."""
        due_at = self._read_at + COVERAGE_POLL_S
        self.alerts = self.alerts.followed_by(self._history.await_alerts(self.alerts.cursor, due_at - time.monotonic()))
        if (now := time.monotonic()) >= due_at:
            self._is_outdated |= self._rollbacks.check()
            found, last_alert = self._ledger.read_coverage()
            self.revision, self._has_quorum = found.revision, True
            if self._is_outdated or last_alert < self.alerts.cursor:  # a restore of an etcd that has no guards
                self.alerts, self._reading, self._is_outdated = self._history.alert_state(), Reading(), False
            elif last_alert > self.alerts.cursor:
                self.alerts = self.confirmed_alerts()
            self._reading, self._read_at = self._reading.followed_by(found, now), now
            if view := self._reading.coverage:
                fired = {switch: self.alerts.last[switch].fired.seq for switch in self.alerts.open}
                self.curves.add(view, fired, time.time())
        if now - self._room_checked_at > ROOM_POLL_S:
            self.trouble, self._room_checked_at = self._ledger.room().refusal, now
