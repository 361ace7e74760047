"""What an api node keeps for repairs, and the threads that keep it fresh. None of them is on a page's way."""

import math
import threading
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from functools import partial

import numpy as np
import structlog

from hopsight.base.config import Config
from hopsight.base.repairs import Work
from hopsight.ledger import keys
from hopsight.ledger.alerts.routed import first_labels, forget_labels, stored_labels
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.archive.files import SECONDS_PER_DAY
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import get
from hopsight.ledger.lineage import Generation
from hopsight.ledger.repairs import delays
from hopsight.ledger.repairs.countdown import TICK_S, Countdown
from hopsight.ledger.repairs.happening import EVERYWHERE, Happening, add_happenings, hashes_of
from hopsight.ledger.repairs.labels import LabelStore
from hopsight.ledger.repairs.stretch import SWITCH
from hopsight.ledger.repairs.timeline import TimelineStore
from hopsight.plan.classes import class_names
from hopsight.repair import absences, happenings, members
from hopsight.repair.clocks import is_shared, of_clock
from hopsight.repair.delays import Delays
from hopsight.repair.gnmi import cables
from hopsight.repair.gnmi.watch import POWER_S, WORDS_S, SwitchWatch
from hopsight.repair.held_back import Holds, is_held_back, since_its_end_s
from hopsight.repair.labels import Labels
from hopsight.repair.port_counters import Prometheus
from hopsight.repair.recorder import Recorder, Seen
from hopsight.repair.relapses import Relapses
from hopsight.repair.restored import LOOK_S, RestoredAlerts
from hopsight.repair.slow_racks import SlowRacks
from hopsight.repair.verify_results import VerifyResults
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.coverage import Picture
from hopsight.status.tracker import Tracker
from hopsight.topology.fabric import Fabric

NOTE_S, FOLLOW_S, DELAYS_S = 1.0, 1.0, 2.0
SHARED_S = 1.0  # chosen: two views
READ_AHEAD_S = 60.0  # derived: the timeline gains a stretch each minute
LABELS_S, FIRST_LABELS_S = 1.5, 3.0  # chosen: the most that a page waits for labels; at a node that has just started
SAVE_S = 15.0  # chosen: if every api node dies, so much of the timeline is unrecorded

log = structlog.get_logger()


class RepairKeeper:
    """Keeps labels, maintenance, the timeline and delays fresh. Thread-safe."""

    def __init__(
        self,
        config: Config,
        ledger: Ledger,
        tracker: Tracker,
        node: str = "",
        gnmi: SwitchWatch | None = None,
        all_alerts: Callable[[], AlertState] | None = None,
    ) -> None:
        """`all_alerts` gives the confirmed and the unconfirmed alerts as one."""
        self.all_alerts = all_alerts or (lambda: tracker.alerts)
        self._has_labels = False
        self._countdown = Countdown(ledger.etcd, node)
        self._etcd, self._tracker, self._node = ledger.etcd, tracker, node
        self.relapses, self._probing = Relapses(ledger, tracker), config.probing
        self._timeline, self.label_store = TimelineStore(ledger.etcd, self._identities), LabelStore(ledger.etcd)
        self.restored = RestoredAlerts(ledger, tracker, node, config.apis)
        self.recorder, self.delays = Recorder(self._timeline), Delays.of(config.probing, tracker.fabric)
        self.slow_racks = SlowRacks(self.delays.classes)
        self.first_labels, self.forget_labels = partial(first_labels, ledger.etcd), partial(forget_labels, ledger.etcd)
        self.stored_labels = partial(stored_labels, ledger.etcd)
        self.prometheus = Prometheus(config.repair.prometheus) if config.repair.prometheus else None
        self.gnmi = gnmi
        self.members_near: Callable[[Wiring, list[Place]], members.Members] | None = None  # for a drain
        if self.gnmi:
            self.members_near = partial(cables.members_near, self.gnmi.feed)
        elif self.prometheus:
            self.members_near = partial(members.members_near, self.prometheus)
        self._wiring, self.holds = Wiring(tracker.fabric), Holds()
        self.last_labels = Labels(self._wiring, {})  # for whoever cannot wait
        self._works, self._noted = ledger.known_works, (-math.inf, 0.0)
        self._mitigated: tuple[Picture, AlertState, dict[str, str]] | None = None
        self._confirmed: tuple[float, Picture, AlertState, Labels] | None = None  # and when it was asked for
        self._present: tuple[Picture, list[Work], list[Happening]] | None = None
        self._lock, self._stopped = threading.RLock(), threading.Event()

    def start(self) -> None:
        for chore, first_s, every_s in (
            (self.catch_up, 0, FOLLOW_S),
            (self._read_labels, 0, FOLLOW_S),
            (self._count_down, 0, TICK_S),
            (self.note, 0, NOTE_S),
            (
                VerifyResults(self._etcd, self._tracker, self, self.gnmi.feed if self.gnmi else None).conclude,
                0,
                FOLLOW_S,
            ),
            (self.relapses.watch, 0, FOLLOW_S),
            (self.restored.watch, 0, LOOK_S),
            (self._read_ahead, FOLLOW_S, READ_AHEAD_S),
            (self._read_delays, DELAYS_S, DELAYS_S),
            (self.label_store.settle_import, SAVE_S, SAVE_S),
            (self.recorder.save, SAVE_S, SAVE_S),
            *[(self._review_power, 0, POWER_S), (self._read_ports, 0, WORDS_S)] * bool(self.gnmi),
        ):
            how = chore, first_s, every_s
            threading.Thread(target=self._repeat, args=how, name=chore.__name__, daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()
        if self.gnmi:
            self.gnmi.feed.close()

    def wiring(self, fabric: Fabric) -> Wiring:
        with self._lock:
            if self._wiring.fabric is not fabric:
                self._wiring = Wiring(fabric)
            return self._wiring

    def _identities(self, topology: int) -> np.ndarray | None:
        fabric = self._tracker.fabric_of(topology)
        return None if fabric is None else Wiring(fabric).identities

    def labels(self, fabric: Fabric) -> Labels:
        """The labels as last read from the ledger."""
        with self._lock:
            wiring, known = self.wiring(fabric), self.label_store.known
            if self.last_labels.wiring is not wiring or self.last_labels.labels is not known:
                self.last_labels = Labels(wiring, known, self.last_labels)
            return self.last_labels

    def fresh_labels(self, picture: Picture) -> Labels:
        """The labels with every change that was confirmed before the call, unless this node has no ledger."""
        if not picture.stale:
            with suppress(LedgerUnavailable):
                self.label_store.read()
        return self.labels(picture.fabric)

    def confirmed(self, asked_at: float) -> tuple[Picture, AlertState, Labels]:
        """The picture, alerts and labels with all that was confirmed before that time, by the monotonic clock. So
        questions that have waited for their turn share one reading of the ledger, while its picture is true."""
        now, last = time.monotonic(), self._confirmed
        if not (last and max(asked_at, now - SHARED_S) < last[0] and now <= last[1].expires_at):
            picture, alerts = self._tracker.confirmed_picture()
            last = self._confirmed = now, picture, alerts, self.fresh_labels(picture)
        return last[1:]

    @property
    def works(self) -> list[Work]:
        """The maintenance, as any api node last read it."""
        return self._works.in_force()

    def mitigated(self, picture: Picture, alerts: AlertState) -> dict[str, str]:
        """See `absences.mitigations`. It never waits, and callers share the answer until either argument changes."""
        if (last := self._mitigated) is None or last[0] is not picture or last[1] is not alerts:
            last = self._mitigated = picture, alerts, absences.mitigations(picture, self._wiring, alerts)
        return last[2]

    def is_held_back(self, alert: Alert, alerts: AlertState) -> bool:
        """Whether the alert is only for links in maintenance, as last read; or that were mended in it; or
        for switches that are off."""
        picture, works, ends = self._tracker.picture(), self.works, self._works.ended
        is_in_maintenance = is_held_back(alert, self._wiring, works)
        ended_s = since_its_end_s(alert, self._wiring, works, ends, time.time())
        if ended_s < math.inf and alert.state != "resolved" and picture.stale and self._tracker.is_starting:
            return True  # until its first view says whether the link is clean
        clean_s = None if picture.blind else picture.clean_s.get(alert.fired.switch, 0)
        is_held = self.holds.lasts(alert, is_in_maintenance, clean_s, time.monotonic(), ended_s)
        return is_held or bool(self.gnmi and self.gnmi.holds(alert, picture))

    def taken_out(self, places: Collection[Place], loss: Generation) -> set[str]:
        """The switches of those parts that the topology lacks, unless an operator has applied it since the ledger went
        back. Nothing watches such a part, and nobody has asked for that. Raises LedgerUnavailable."""
        wiring = self.wiring(self._tracker.fabric)
        if not (lacking := {place.switch for place in places if not wiring.has(place)}):
            return lacking
        (applied,) = self._etcd.read(get(keys.APPLIED, keys_only=True))
        return set() if applied and applied[0].mod_revision > loss.revision else lacking

    def note(self, asked_at: float = math.inf) -> float:
        """Brings the timeline up to now, and returns that time. One noting serves all who were `asked_at` a time before
        it began, by the monotonic clock."""
        if asked_at <= (last := self._noted)[0]:
            return last[1]
        began_at, picture, now = time.monotonic(), self._tracker.picture(), time.time()
        known_to, wiring, alerts = self.all_alerts().cursor, self.wiring(picture.fabric), self._tracker.alerts
        if known_to > alerts.cursor:  # an outage's alerts are still reaching the feed, and would be dated as new
            return now

        def others(since: float) -> list[Happening]:
            return [*self.besides_alerts(picture, since, now), *of_clock(self._node, picture.nodes, since, now)]

        self.recorder.note(picture, wiring, alerts, others, now)
        self._noted = began_at, now
        return now

    def besides_alerts(self, picture: Picture, since: float, now: float) -> Iterator[Happening]:
        others = happenings.of_picture(picture, self.works, since, now)
        yield from self.delays.happenings(picture, others, self.slow_racks, [since, now], time.monotonic())

    def at_present(self, picture: Picture, now: float) -> list[Happening]:
        """What `besides_alerts` gives for the present. Questions share the answer for as long as their picture and the
        maintenance stand."""
        if (last := self._present) is None or last[0] is not picture or last[1] != self.works:
            last = self._present = picture, self.works, [*self.besides_alerts(picture, now, now)]
        return last[2]

    def seen_in(
        self, wiring: Wiring, names: Collection[str], span: tuple[float, float], matters: Callable[[Happening], object]
    ) -> Seen:
        """What was seen of those switches and hosts in the span. Raises LedgerUnavailable."""
        seen = Seen(np.zeros(len(wiring.fabric), SWITCH), set(hashes_of([*names, EVERYWHERE]).tolist()))
        which = np.array([wiring.fabric.number[name] for name in names if name in wiring.fabric.number], int)
        seen.add(self.recorder.stretches(wiring, *span, time.time()), which, *span, matters)
        doubts = of_clock(self._node, self._tracker.picture().nodes, span[0], time.time())  # the span is by this clock
        add_happenings(seen.happenings, filter(matters, doubts))
        return seen

    def catch_up(self) -> None:
        """Reads the maintenance before a page, so that every node holds it back alike. Raises LedgerUnavailable."""
        self._works.read(self._etcd)

    def await_labels(self) -> None:
        """Reads the labels before a page, for a short time at most. After a large import that takes far longer, and the
        page then goes out with the labels from before it."""
        (reader := threading.Thread(target=self._try, args=[self._read_labels], name="labels", daemon=True)).start()
        reader.join(LABELS_S if self._has_labels else FIRST_LABELS_S)

    def _count_down(self) -> None:
        picture = self._tracker.picture()
        self._countdown.tick(not picture.stale and is_shared(picture.nodes, time.time()))

    def _read_labels(self) -> None:
        self.label_store.read()
        self.labels(self._tracker.fabric)
        self._has_labels = True

    def _review_power(self) -> None:
        if self.gnmi:
            self.gnmi.review_power(self.all_alerts(), self.wiring(self._tracker.fabric), self._tracker.picture())

    def _read_ports(self) -> None:
        if self.gnmi:
            self.gnmi.read_ahead(self.all_alerts(), self.wiring(self._tracker.fabric))

    def _read_delays(self) -> None:
        if (classes := class_names(self._probing, self._tracker.fabric)) != self.delays.classes:
            self.delays, self.slow_racks = Delays.of(self._probing, self._tracker.fabric), SlowRacks(classes)
        asked_at = time.monotonic()
        self.delays.take(delays.read(self._etcd), asked_at)

    def _read_ahead(self) -> None:
        """What a question about the last day needs. Questions are rare, so most would otherwise find nothing ready."""
        now, _ = time.time(), self.wiring(self._tracker.fabric).hosts
        list(self._timeline.stretches(now - SECONDS_PER_DAY, now, now))

    def _repeat(self, chore: Callable[[], object], wait_s: float, every_s: float) -> None:
        while not self._stopped.wait(wait_s):
            wait_s = every_s
            self._try(chore)

    @staticmethod
    def _try(chore: Callable[[], object]) -> None:
        try:
            chore()
        except LedgerUnavailable:  # the tracker reports that
            pass
        except Exception:  # whatever it was, the next turn may go well
            log.exception("a chore of the api node failed", chore=chore.__name__)
