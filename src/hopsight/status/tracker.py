"""Keeps the newest coverage and each switch's last alerts in memory, so that asking for them never waits on etcd.

It shows the topology that the localizers report on, whichever file this node has.
"""

import math
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import structlog

from hopsight.base.config import Config
from hopsight.base.controls import Controls
from hopsight.base.inputs import BadInput
from hopsight.base.records import LostWrites, Publication
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.history import History
from hopsight.ledger.store.advice import ask_about_disks, ask_about_tls, ask_for_advice
from hopsight.security import expiry
from hopsight.status.coverage import STALE_AFTER_S, Picture, Pictures, Reading
from hopsight.status.curves import Curves
from hopsight.status.fabrics import Fabrics
from hopsight.status.lapses import Lapses
from hopsight.status.mixed_views import MixedViews
from hopsight.status.restricted import Restricted
from hopsight.topology.fabric import Fabric

COVERAGE_POLL_S = 0.5
ROOM_POLL_S = 5.0
ADVICE_POLL_S = 2.0
DISKS_POLL_S = 5.0  # derived: as often as a guard measures its disk
SLOW_READ_S = 0.5  # derived: a view takes three commits and three waits of half a second to be shown, and has 3 s
TLS_POLL_S = 30.0  # chosen: between two tries of new connections to the stores
SAVE_S = 1.0
LOSS_TOLD_S = 3600.0
UNREAD_S = 3 * COVERAGE_POLL_S  # a longer gap between two reads is a pause of this node, or of the ledger
RECOVERY_S = 10.0  # chosen: after such a gap, ample time for a localizer to publish again
SLOW = f"the ledger takes over {SLOW_READ_S:g} s for a commit: check the stores' disks, and the round trips to them"

log = structlog.get_logger()


class LostAlert(NamedTuple):
    """An alert that was open when the ledger went back to before it."""

    generation: int
    alert: Alert


class LastRead(NamedTuple):
    """What the ledger said last."""

    at: float  # when it was asked
    stamp: str  # of the controls
    has_room: bool


class Tracker:
    """One thread writes `alerts` and the reading, each as a whole new value, so readers need no lock."""

    def __init__(
        self,
        config: Config,
        fabric: Fabric,
        ledger: Ledger,
        history: History,
        fabrics: Fabrics | None = None,
        expiry_times: Mapping[str, float] | None = None,
    ) -> None:
        """`expiry_times` are those of the certificates that this node started with."""
        self._fabrics, self._viewed_at = fabrics, -math.inf  # when the last fresh view was made, of any topology
        self._mixed = MixedViews(fabrics.in_use, ledger.read_applied) if fabrics else None
        self.alerts = AlertState()
        self.before_going_back: AlertState | None = None  # as last read before the ledger last lost writes
        self.curves = Curves()
        self._read_trouble: str | None = None  # as a sentence for the operator, like the next three
        self._lack_of_room: str | None = None
        self._slowness: str | None = None
        self.disk_troubles: list[str] = []
        self._config, self.fabric, self._ledger, self._history = config, fabric, ledger, history
        self._has_quorum, self._generation = True, 0
        self._restricted: Restricted | None = None
        self._changes_seen, self._stamp = 0, ""  # of the controls
        self._loss_seen: tuple[LostWrites | None, float] = None, -math.inf  # and when, if not at the first reading
        self._lost: dict[str, LostAlert] = {}
        self._stores_advice: str | None = None  # what a person should do about the stores
        self._refusal: str | None = None  # of a certificate, between this node and a store
        self.expiry_times = dict(expiry_times or {})
        self._reading, self._pictures, self._confirmed_pictures = Reading(), Pictures(), Pictures()
        self._read_at, self._lapses = -math.inf, Lapses()
        self._first_read_at = math.inf
        self._refused_at = -math.inf  # when a request began that found the ledger gone
        self._interrupted_at = -math.inf  # when the last long gap between reads ended
        self._stopped = threading.Event()
        self._changing = threading.Lock()  # so that a reading is never seen with the topology before or after its own

    def start(self) -> None:
        threading.Thread(target=self._run, name="tracker", daemon=True).start()
        threading.Thread(target=self._ask_guards, name="advice", daemon=True).start()
        threading.Thread(target=self._measure_room, name="room", daemon=True).start()
        threading.Thread(target=self._save, name="saving", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def picture(self) -> Picture:
        fabric, reading = self._shown()
        reading = replace(reading, coverage=None) if self._read_at < self._refused_at else reading
        now, probers = time.monotonic(), self._config.probers
        return self._pictures.of(fabric, reading, self.alerts.open, now, probers, self._advice, (), self._restricted)

    def _shown(self) -> tuple[Fabric, Reading]:
        with self._changing:
            return self.fabric, self._reading

    def fabric_of(self, fingerprint: int) -> Fabric | None:
        """The topology that a plan's numbers refer to, unless that was never stored. Raises LedgerUnavailable."""
        fabric = self.fabric
        if fingerprint in (0, fabric.fingerprint):
            return fabric
        return self._fabrics.past(fingerprint) if self._fabrics else None

    def confirmed_picture(self) -> tuple[Picture, AlertState]:
        """A picture with every alert and maintenance that was confirmed before the call, or else a stale one."""
        if (picture := self.picture()).stale:
            return picture, self.alerts
        asked_at = time.monotonic()
        try:
            works, alerts = self._ledger.maintenance(), self.confirmed_alerts()
            fabric, reading = self._shown()
        except LedgerUnavailable:
            works, alerts, fabric, reading = [], self.alerts, self.fabric, Reading()
            self._refused_at = max(self._refused_at, asked_at)
        worked_on, probers = [work.switch for work in works], self._config.probers
        now, pictures = time.monotonic(), self._confirmed_pictures
        known = now, probers, self._advice, worked_on, self._restricted
        return pictures.of(fabric, reading, alerts.open, *known), alerts

    @property
    def filed(self) -> int:
        """The fingerprint of this node's own topology file. If that has just changed, it waits for its check."""
        if not self._fabrics:
            return self.fabric.fingerprint
        self._fabrics.await_check()
        return self._fabrics.filed

    @property
    def is_starting(self) -> bool:
        """Whether this node has read the ledger for too short a time to have dated a view."""
        return time.monotonic() < self._first_read_at + STALE_AFTER_S

    @property
    def certificate_trouble(self) -> str | None:
        """A sentence for the operator about an expiring certificate. Connections outlive their certificates, so nothing
        else may show it yet."""
        return expiry.in_words(self.expiry_times, time.time(), expiry.WARNED_S) or self._refusal

    @property
    def has_ledger(self) -> bool:
        return self._has_quorum and self._read_at > -math.inf

    @property
    def read_at(self) -> float:
        """When the last reading of the ledger that succeeded was asked for, by the monotonic clock."""
        return self._read_at

    @property
    def last_before_outage(self) -> LastRead | None:
        """What was last read before the ledger was lost; None while this node has it, or if it has never had it."""
        return None if self._has_quorum else self.last_read

    @property
    def last_read(self) -> LastRead | None:
        """None if this node has not read the ledger since it started."""
        with self._changing:
            return LastRead(self._read_at, self._stamp, not self._lack_of_room) if self._read_at > -math.inf else None

    @property
    def has_lost_ledger(self) -> bool:
        """Whether the last try to read it failed."""
        return not self._has_quorum

    @property
    def trouble(self) -> str | None:
        """What is wrong with the ledger, as a sentence for the operator."""
        return self._read_trouble or self._lack_of_room

    @property
    def saw_at(self) -> float:
        """When this node last saw steadily."""
        return self._lapses.saw_at(time.monotonic())

    @property
    def unsteadiness(self) -> str | None:
        """A sentence, while this node's blindness comes and goes."""
        return self._lapses.in_words(time.monotonic())

    @property
    def loss(self) -> LostWrites | None:
        """The writes that the ledger has lately gone on without, if any. A node that saw that happen needs no date."""
        loss, is_news = self._ledger.rollbacks.loss, time.monotonic() < self._loss_seen[1] + LOSS_TOLD_S
        return loss if loss and (is_news or time.time() < loss.at + LOSS_TOLD_S) else None

    def confirmed_alerts(self) -> AlertState:
        """Has every event confirmed before the call. Raises LedgerUnavailable."""
        return self._history.alert_state(self.alerts)

    def lost_alerts(self) -> dict[str, LostAlert]:
        """The last lost alert of each switch that this node knows of. Raises LedgerUnavailable."""
        before = self.alerts
        return self._lost | self._lost_between(before, self._history.alert_state(before))

    def with_past(self, alerts: AlertState, switch: str) -> AlertState:
        """The state with the switch's alerts that had ended when this node started; its saved curve is loaded too.
        Without the ledger there is only what is in memory, and the next picture is stale."""
        asked_at = time.monotonic()
        if self._has_quorum and self._read_at >= self._refused_at:
            try:
                alerts = self._history.alert_reader.with_past(alerts, switch)
                if last := alerts.last.get(switch):
                    self.curves.load(self._ledger.etcd, switch, last.fired.seq)
            except LedgerUnavailable:
                self._refused_at = max(self._refused_at, asked_at)
        return alerts

    def _lost_between(self, before: AlertState, after: AlertState) -> dict[str, LostAlert]:
        lost = self._history.alert_reader.lost_between(before, after)
        return {switch: LostAlert(before.lineage.current.id, before.last[switch]) for switch in lost}

    def _catch_up(self) -> None:
        alerts = self.confirmed_alerts()
        lost = self._lost_between(self.alerts, alerts)
        if lost or alerts.cursor < self.alerts.cursor or alerts.lineage.last_loss != self.alerts.lineage.last_loss:
            self._lost, self.curves = self._lost | lost, Curves()  # a chart goes by its alert's `seq`
            earlier = self.before_going_back  # a loss may be seen first, and noted later
            if not self.is_starting and not (earlier and earlier.lineage == self.alerts.lineage):
                self.before_going_back = self.alerts
        self.alerts = self._history.alert_reader.thinned(alerts, time.monotonic())

    def _run(self) -> None:
        while not self._stopped.is_set():
            try:
                self._look()
            except Exception as error:  # whatever it was, the safe answer is to be blind and to try again
                if not isinstance(error, LedgerUnavailable):
                    log.exception("cannot read the ledger")
                self._has_quorum = False
                self._reading, self._read_trouble = replace(self._reading, coverage=None), str(error)
                self._lapses.note_blindness(time.monotonic())
                self._stopped.wait(COVERAGE_POLL_S)

    def _measure_room(self) -> None:
        wait_s = 0.0
        while not self._stopped.wait(wait_s):
            wait_s = COVERAGE_POLL_S
            with suppress(LedgerUnavailable):
                room = self._ledger.room()
                self._lack_of_room, wait_s = room.refusal or room.shortage, ROOM_POLL_S

    def _ask_guards(self) -> None:
        """Polls the guards, in its own thread, since a silent one must not delay the first reading afterwards."""
        checked_at, disks_checked_at = time.monotonic(), -math.inf
        while not self._stopped.wait(ADVICE_POLL_S):
            with suppress(BadInput):  # our key and certificate may be half renewed
                self._stores_advice = None if self._has_quorum else ask_for_advice(self._config)
                if self._config.security.tls and (self._refusal or time.monotonic() > checked_at + TLS_POLL_S):
                    checked_at, self._refusal = time.monotonic(), ask_about_tls(self._config)
                if time.monotonic() > disks_checked_at + DISKS_POLL_S:
                    disks_checked_at, self.disk_troubles = time.monotonic(), ask_about_disks(self._config)

    @property
    def _advice(self) -> str | None:
        """The causes that this node knows of, and what a person should do, if hopsight is blind."""
        causes = (self._refusal, self._lack_of_room, self._slowness) if self._has_quorum else (self._stores_advice,)
        expired = expiry.in_words(self.expiry_times, time.time())
        return "; ".join(filter(None, (expired, *causes, *self.disk_troubles))) or None

    def _save(self) -> None:
        """Leaves in the ledger, and on the disk, what the next api node to start will need."""
        while not self._stopped.wait(SAVE_S):
            with suppress(LedgerUnavailable):
                self._ledger.rollbacks.keep_ends()
                alerts = self.alerts  # first, since its generation must be no newer than the curves
                self._history.alert_reader.summarize(alerts)
                self.curves.save(self._ledger.etcd, alerts.lineage.current.id)

    def _next_fabric(self, reading: Reading, now: float) -> Fabric | None:
        """The topology to change to: a fresh view's, or the applied one once there has been no view for a while."""
        if not self._fabrics:
            return None
        wanted = 0
        if (view := reading.coverage) and now - reading.made_after <= STALE_AFTER_S:
            wanted, self._viewed_at = view.topology, reading.made_after
        elif now - max(self._viewed_at, self._interrupted_at, self._refused_at) > RECOVERY_S:
            applied, filed = self._ledger.read_applied(), self._fabrics.filed
            wanted = applied.fingerprint if applied else filed
        return None if wanted in (0, self.fabric.fingerprint) else self._fabrics.in_use(wanted)

    def _read(self, found: Publication, now: float) -> tuple[Fabric, Reading]:
        found, fabric = self._mixed.in_one(found, self.fabric) if self._mixed else (found, self.fabric)
        reading = self._reading.followed_by(found, now, fabric)
        if fabric is self.fabric and (other := self._next_fabric(reading, now)):
            log.info("changing to the new topology")
            return other, self._reading.followed_by(found, now, other)
        return fabric, reading

    def _restricted_by(self, controls: Controls, fabric: Fabric, now: float) -> Restricted | None:
        found, missed = None, controls.changes - self._changes_seen
        if missed > 1 and now - self._read_at > UNREAD_S:
            unseen = self._ledger.controls.last_changes(controls)[:missed]
            found = Restricted.after_unseen(unseen, fabric, controls, now, time.time())
        self._changes_seen = controls.changes
        return found or Restricted.following(self._restricted, fabric, controls, now)

    def _look(self) -> None:
        """Reads the ledger's news. Alerts come first, so that no view is shown without the alerts that were open before
        it."""
        due_at = self._read_at + COVERAGE_POLL_S
        if heard := self._history.await_alerts(self.alerts.cursor, due_at - time.monotonic()):
            try:
                self._catch_up()
            except LedgerUnavailable:  # they were committed, and must be paged though no read can follow
                self.alerts = self.alerts.followed_by(heard)
                raise
        if (now := time.monotonic()) >= due_at:
            found, last_alert, controls, lineage = self._ledger.read_present()
            self._read_trouble, self._slowness = None, SLOW if time.monotonic() - now > SLOW_READ_S else None
            if (loss := self._ledger.rollbacks.loss) != self._loss_seen[0]:
                self._loss_seen = loss, now if self._read_at > -math.inf else -math.inf
            if not self._has_quorum or UNREAD_S < now - self._read_at < math.inf:
                self._interrupted_at = now
            self._has_quorum, self._first_read_at = True, min(self._first_read_at, now)
            if lineage.current.id != self._generation or last_alert < self.alerts.cursor:  # the second, without guards
                self._catch_up()
                self._reading, self._generation = Reading(), lineage.current.id
            elif last_alert > self.alerts.cursor:
                self._catch_up()
            fabric, reading = self._read(found, now)
            restricted = self._restricted_by(controls, fabric, now)
            with self._changing:
                self.fabric, self._restricted, self._reading, self._read_at = fabric, restricted, reading, now
                self._stamp = controls.stamp
            if self.picture().blindness:  # even if only to one cell
                self._lapses.note_blindness(now)
            else:
                self._lapses.note_sight(time.monotonic(), self._reading.made_after + STALE_AFTER_S)
            if view := self._reading.coverage:
                fired = {switch: self.alerts.last[switch].fired.seq for switch in self.alerts.open}
                self.curves.add(view, fired, time.time())
