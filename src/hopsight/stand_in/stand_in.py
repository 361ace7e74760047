"""Takes probers' batches and localizers' alerts while this node has no ledger, and hands them to it afterwards.

It stands in only if it has read the ledger since it was last asked to restrict the probes. So a pause that was
confirmed here, or only asked for, stops every prober: each needs the word of all api nodes. That reading may be from
before a restart: see `handed_on`.
"""

import math
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain

import structlog
from fastapi import Request, Response

from hopsight.base.config import Config
from hopsight.base.records import AlertEvent
from hopsight.cluster.stand_in import Answer, Asked, outline
from hopsight.ledger import admission, lent
from hopsight.ledger.alerts import unconfirmed
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.repairs.known_works import NEVER
from hopsight.stand_in.handed_on import HandedOn, Knowledge
from hopsight.stand_in.known_alerts import KnownAlerts, follows
from hopsight.stand_in.log import Entry, StandInLog
from hopsight.status.tracker import LastRead, Tracker
from hopsight.status.wording import listed

HAND_OVER_S = 0.25  # chosen: between two groups of batches, so that the analyzers can seal each before it is given up
MOST_EVENTS = 20_000  # chosen: more than an alert for each switch of a large fleet
LENDING_S = 3.0  # derived: a prober borrows twice a second, and waits 2 s for the ledger after a refusal
STEADY_S = 2.0  # chosen: of loans. The first ones may have waited through a pause, with old news
TOLD_S = 1.5  # derived: several of gNMI's reviews; after that, a view from the ledger is at least as new
FRESH_S = 10.0  # derived: no alert gets its all-clear so soon after a claim

log = structlog.get_logger()


class StandIn:
    """One api node's stand-in for the ledger. Thread-safe."""

    def __init__(
        self, config: Config, node: str, ledger: Ledger, tracker: Tracker, handed_on: HandedOn | None = None
    ) -> None:
        self._apis, self._ledger, self._tracker = sorted(config.apis), ledger, tracker
        self._log = StandInLog(config.state_dir / node / "without-the-ledger")
        self._changes, self._changed_at, self._lent_at = 0, -math.inf, -math.inf
        self._lending_since, self._taken_at = -math.inf, dict[str, float]()  # without a break; each switch's last claim
        self._most_read: int | None = None  # as in `Asked`, at the last loan
        self._clean_s: dict[str, tuple[float, float]] = {}  # as in `Asked`, each with when it came
        self._known, self._works = KnownAlerts(), ledger.known_works
        self._handed = 0  # how many of the log's events this node has offered to the ledger
        self._lock, self._stopped = threading.RLock(), threading.Event()
        self._handed_on, self._have_all_restarted = handed_on, False  # as in `Asked`, at the last loan
        self._inherited = handed_on.take() if handed_on else None
        self._inherited_alerts = self._inherited.alerts if self._inherited else AlertState()
        if self._inherited and (works := self._inherited.works_now):
            self._works.learn(works)

    def start(self) -> None:
        threading.Thread(target=self._run, name="stand-in", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    @property
    def events(self) -> list[AlertEvent]:
        """The events that the ledger may lack, in order."""
        return self._log.events

    @property
    def unsettled_switches(self) -> set[str]:
        """Those of which Alertmanager must not yet get the ledger's word: it lacks an event of theirs, or another api
        node may still be paging them as unconfirmed. Handing over a long outage's batches takes far longer."""
        with self._lock:
            return {event.switch for event in self._log.events[0 if self.is_lending else self._handed :]}

    def hand_over(self, *switches: str) -> None:
        """Appends now the unconfirmed events that concern those switches. Call it before any write that concerns them,
        which came later and must be later in the ledger too. Raises LedgerUnavailable."""
        with self._lock:
            events, named = self._log.events, set(switches)
            unhanded = events[self._handed :]
        due = {it.switch for it in unhanded if named.intersection([it.switch, *(part.peer for part in it.all_parts)])}
        unconfirmed.join(self._ledger, [event for event in events if event.switch in due])

    @property
    def trouble(self) -> str | None:
        """A sentence for the operator about unconfirmed alerts, since nothing else in the API shows them."""
        switches = [*dict.fromkeys(event.switch for event in self._log.events if event.state != "resolved")]
        return f"there are unconfirmed alerts for {listed(switches, 10)}; see `hopsight alerts`" if switches else None

    @property
    def knows_the_past(self) -> bool:
        """False at a node that has not read the ledger since it started, since its pages would lack the hosts' labels.
        If no other node has read it either, such a page is better than none."""
        return self._tracker.has_ledger or self._tracker.last_before_outage is not None or self._have_all_restarted

    @property
    def _before_restart(self) -> Knowledge | None:
        """What this node knew before it restarted, until it reads the ledger."""
        return self._inherited if self._inherited and not self._tracker.last_read else None

    @property
    def _read_alerts(self) -> AlertState:
        return self._inherited_alerts if self._before_restart else self._tracker.alerts

    def _last_before_outage(self) -> LastRead | None:
        if (known := self._before_restart) and self._tracker.has_lost_ledger:
            return known.read
        return self._tracker.last_before_outage

    def _hand_on(self) -> None:
        """Leaves what the next start needs, unless a request to restrict the probes is later than the last reading."""
        with self._lock:
            read = self._handed_on and (known.read if (known := self._before_restart) else self._tracker.last_read)
            if self._handed_on and read and not self._may_be_restricted(read):
                alerts, works = self._read_alerts, self._works.newer_than(NEVER)
                losses, now = [it for it in alerts.lineage.generations if it.lost], time.monotonic()
                self._handed_on.keep(
                    Knowledge(read=read, alert_events=alerts.cursor, losses=losses, works=works, at=now)
                )

    def _may_be_restricted(self, read: LastRead) -> bool:
        return bool(self._changes) or self._changed_at >= read.at

    @property
    def is_lending(self) -> bool:
        return time.monotonic() < self._lent_at + LENDING_S

    def is_current(self, switch: str) -> bool:
        """Whether the ledger cannot have ended that switch's unconfirmed alert, unknown to this node: its last claim is
        fresh, or every api node has been without the ledger since it was."""
        return (self._lending_since if self.is_lending else time.monotonic()) < self.fresh_until(switch)

    def fresh_until(self, switch: str) -> float:
        """The monotonic time before which no node can have ended that switch's unconfirmed alert."""
        return self._taken_at.get(switch, -math.inf) + FRESH_S

    @property
    def has_read_the_most(self) -> bool:
        """Whether no api node has the ledger, and none has read an event there that this one lacks. None can then have
        ended an alert that is open here, whatever breaks there have been in the lending."""
        with self._lock:
            is_steady = self.is_lending and self._lent_at - self._lending_since >= STEADY_S
            return is_steady and self._most_read is not None and self._most_read <= self._tracker.alerts.cursor

    def clean_s(self, switch: str) -> float | None:
        """For how long the switch's open alert has lost nothing, if a localizer without the ledger has just said."""
        seconds, told_at = self._clean_s.get(switch, (0.0, -math.inf))
        return seconds if time.monotonic() < told_at + TOLD_S else None

    def alerts(self) -> AlertState:
        """The alerts as any node last read them, followed by the unconfirmed events."""
        with self._lock:
            return self._known.state(self._read_alerts, self._log.events, self._works.alert_events)

    @contextmanager
    def changing_maintenance(self, places: Iterable[tuple[str, str | None]]) -> Iterator[None]:
        """Wraps the start or end of those parts' maintenance. It is confirmed only once this node has read it back,
        since the ledger may fail before any other does. Raises LedgerUnavailable."""
        self.hand_over(*filter(None, chain(*places)))
        yield
        self._works.read(self._ledger.etcd)
        self._hand_on()

    @contextmanager
    def restricting(self) -> Iterator[None]:
        """Wraps a request that may pause, limit or exclude."""
        with self._lock:
            self._changes += 1
            if self._handed_on:
                self._handed_on.withdraw()
        try:
            yield
        finally:
            with self._lock:
                self._changes, self._changed_at = self._changes - 1, time.monotonic()

    def serve(self, _: Request, body: bytes) -> Response:
        """Answers a prober or a localizer. A page goes out even if this disk fails: the other nodes keep it too."""
        asked, is_kept = Asked.model_validate_json(body), True
        try:
            with self._lock:
                if refusal := self._refusal(asked):
                    return Response(refusal, 409)
                if asked.works:
                    self._works.learn(asked.works)
                self._clean_s |= {switch: (seconds, time.monotonic()) for switch, seconds in asked.clean_s.items()}
                self._known.learn(asked.confirmed, self._tracker.alerts)
                event = None if asked.event in self._log.events[-1:] else asked.event  # or it is a repeat
                is_kept = not event or self._takes(event, asked)
                entry = Entry(last_batch=asked.last_batch, spent=asked.spent, event=event if is_kept else None)
                write = self._log.add(entry) if entry.last_batch or entry.event else None
            if write:
                write()
        except OSError as error:
            if asked.last_batch:
                return Response(f"its disk cannot be written: {error.strerror or error}", 507)
        with self._lock:
            if asked.last_batch:
                self._lending_since = self._lending_since if self.is_lending else time.monotonic()
                self._lent_at, self._most_read = time.monotonic(), asked.most_read
                self._have_all_restarted = asked.have_all_restarted
            return Response(self._answer(asked, is_kept).model_dump_json())

    def _answer(self, asked: Asked, is_kept: bool) -> Answer:
        events, read = [] if asked.stamp is not None else self._log.events, self._tracker.alerts
        latest = {event.switch: event for event in events}
        latest |= {
            name: read.last[name].last
            for name in latest.keys() & read.last.keys()
            if read.last[name].last.seq >= latest[name].seq
        }
        about = [*asked.about, *([asked.event.switch] if asked.event else [])]
        latest |= {name: last for name in about if (last := self._last(name))}
        return Answer(
            is_kept=is_kept,
            latest=[*latest.values()],
            events=[event for event in events if event.seq > asked.seqs.get(event.switch, 0)],
            at=time.monotonic(),
            read_to=None if self._before_restart else read.cursor,
            has_restarted=bool(self._before_restart),
            confirmed=[event for name in asked.about if name in read.last for event in outline(read.last[name].events)],
            works=self._works.newer_than(asked.works_at),
            works_at=self._works.moment,
        )

    def _last(self, switch: str) -> AlertEvent | None:
        return self._known.last(switch, self._tracker.alerts, self._log.events)

    def _refusal(self, asked: Asked) -> str | None:
        read = self._last_before_outage()
        if asked.apis != self._apis:
            return "its configuration lists other api nodes"
        if asked.is_starting:
            return None
        if asked.stamp is None:  # until the ledger has the unconfirmed events, a localizer must not write past them
            return None if read or (self._log.events and self._tracker.has_ledger) else "it is not without the ledger"
        if not read:
            return "it has the ledger, or has not read it since it started"
        if self._may_be_restricted(read):
            return "an operator has asked to restrict the probes"
        return None if read.has_room and asked.stamp == read.stamp else "the ledger would have refused it too"

    def _takes(self, event: AlertEvent, asked: Asked) -> bool:
        """Whether to keep the event. Its request may have waited while this node was paused, and the ledger have ended
        that alert meanwhile, so it is dated by when it was sent."""
        if asked.is_admitted:
            is_taken = not any(it.seq >= event.seq for it in self._log.events if it.switch == event.switch)
        else:
            worked_on = {work.switch for work in self._works.in_force() if not work.peer}
            rivals_last = self._last(rival) if (rival := admission.rival_of(event)) else None
            is_barred = admission.is_barred(event, asked.is_rise, worked_on, rivals_last)
            is_taken = not is_barred and follows(event, self._last(event.switch))
        is_taken = is_taken and len(self._log.events) < MOST_EVENTS
        if is_taken and event.state != "resolved":  # an all-clear may follow that at once
            self._taken_at[event.switch] = min(time.monotonic(), asked.sent_after or math.inf)
        return is_taken

    def _run(self) -> None:
        opened: dict[int, int] = {}  # for each epoch, the last batch
        while not self._stopped.wait(HAND_OVER_S):
            try:
                self._hand_on()
                if not self._log.has_room:
                    with self._lock:
                        self._log.take_room()
                if self._log and self._tracker.has_ledger:
                    events = self._log.events
                    self.hand_over(*(event.switch for event in events[self._handed :]))
                    self._handed = len(events)
                    unopened = [
                        (epoch, it) for epoch, it in self._log.last_batches.items() if opened.get(epoch) != it.batch
                    ]
                    for epoch, last in unopened[:1]:
                        if lent.open_some(self._ledger.etcd, last, self._log.spent):
                            opened[epoch] = last.batch
                    with self._lock:
                        is_done = opened == {epoch: last.batch for epoch, last in self._log.last_batches.items()}
                        if is_done and self._handed == len(self._log.events):
                            self._log.clear()
                            self._handed, opened = 0, {}
                with self._lock:
                    if self._tracker.has_ledger and not self._log.events:
                        self._known.forget()
            except LedgerUnavailable:  # the tracker reports that
                pass
            except Exception:  # whatever it was, the next turn may go well
                log.exception("cannot hand over to the ledger what was kept while it was away")
