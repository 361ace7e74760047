"""The alert writer: what the ledger last said of each switch, and appends to that by compare-and-set.

A decision is tried once, as the successor of the event that its maker knew of. It is never kept, retried or
renumbered, since by then it may be false. So the caller compares its evidence with `open` at each tick, and writes
whenever the two differ: see journal/alert-writer.md.
"""

import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from functools import partial

import structlog

from hopsight.base.records import AlertEvent, Maintenance
from hopsight.cluster.messages import LedgerClient

REFRESH_S = 1.0
RETRY_S = 0.1  # after a reading that failed
FRESH_S = 3.0  # a refresh, and the time for which the ledger's client may wait out an election
SEND_WITHIN_S = 1.0  # a decision that other calls, or a pause, have held up for longer is not sent
EVENTS_KEPT = 32  # chosen: of each switch, which is several alerts
RESOLVED_BEFORE = "it had been resolved, and the ledger lost that"

log = structlog.get_logger()


class AlertWriter:
    def __init__(
        self,
        ledger_client: LedgerClient,
        counters: Counter[str],
        changed: Callable[[AlertEvent], None] = lambda event: None,
        owns: Callable[[str], bool] = lambda switch: True,
    ) -> None:
        """`changed` is told of each switch's last event when it is learnt, whoever wrote it. It knows the whole fleet's
        alerts, but lists and writes only those of the switches that its cell `owns`."""
        self._ledger_client, self._counters, self._changed, self._owns = ledger_client, counters, changed, owns
        self._own_open: set[str] = set()
        self.latest: dict[str, AlertEvent] = {}
        self.maintenance: set[str] = set()
        self._claims: dict[str, AlertEvent] = {}
        self._reopened: dict[str, AlertEvent] = {}  # the event that the ledger went back to, from a resolution
        self._lost_open: dict[str, bool] = {}
        self._resolutions: dict[str, AlertEvent] = {}  # each switch's last, though it may have fired again since
        self._learnt = defaultdict[str, deque[tuple[int, float]]](lambda: deque(maxlen=EVENTS_KEPT))  # `seq` and `at`
        self._writing: set[str] = set()
        self._in_doubt: set[str] = set()  # their last write failed, and the ledger has not been read since
        self._now = self._read_at = self._refresh_at = -math.inf
        self._reading = False

    @property
    def has_read(self) -> bool:
        return self._read_at > -math.inf

    def is_fresh(self, now: float) -> bool:
        """Whether the ledger was read lately enough to decide by."""
        return now - self._read_at <= FRESH_S

    def open(self, switch: str) -> AlertEvent | None:
        """What the switch's open alert says: its last `firing` or `updated`, or an acknowledgement's copy of that."""
        return self._claims.get(switch)

    def open_switches(self) -> list[str]:
        return sorted(self._own_open)

    def reopened(self) -> list[str]:
        """The switches whose alert is open only because the ledger has lost its resolution."""
        still = (switch for switch, event in self._reopened.items() if self.latest.get(switch) == event)
        return sorted(filter(self._owns, still))

    def had_fired_again(self, switch: str) -> bool:
        """Whether the ledger has also lost a later alert, which was open, of a switch that is `reopened`."""
        return self._lost_open.get(switch, False)

    def keep_open(self, switch: str) -> None:
        self._reopened.pop(switch, None)

    def in_maintenance(self, switch: str) -> bool:
        return switch in self.maintenance

    def is_writing(self, switch: str) -> bool:
        """True from `write` until `open` shows what came of it."""
        return switch in self._writing or switch in self._in_doubt

    def write(self, event: AlertEvent, now: float) -> bool:
        """Whether the event was sent, with its `seq` filled in. It may still fail, or lose to another writer's."""
        if refusal := self._refusal(event, now):
            self._counters[f"alerts_held_{refusal}"] += 1
            return False
        last, self._now = self.latest.get(event.switch), now
        event = event.model_copy(update={"seq": last.seq + 1 if last else 1})
        self._writing.add(event.switch)
        is_rise = bool(last and event.calls_anew(last))
        self._ledger_client.ask(
            "append_alert", event, None, is_rise, then=partial(self._written, event), by=now + SEND_WITHIN_S
        )
        return True

    def resolve(self, switch: str, now: float, note: str | None = None) -> bool:
        cleared = {"state": "resolved", "at": time.time(), "by": None, "note": note}
        log.info("resolved", switch=switch)
        return self.write(self.latest[switch].without_evidence().model_copy(update=cleared), now)

    def _refusal(self, event: AlertEvent, now: float) -> str | None:
        if not self._owns(event.switch):
            return "for_another_cell"
        if not self.is_fresh(now):
            return "ledger_not_read"
        if self.is_writing(event.switch):
            return "already_writing"
        if event.state == "firing":
            return "in_maintenance" if self.in_maintenance(event.switch) else None
        return None if self.open(event.switch) else "not_open"

    def _written(self, event: AlertEvent, won: bool | Exception) -> None:
        self._writing.remove(event.switch)
        if won is True:
            self._counters["alerts_written"] += 1
            self._learn(event)
        else:
            self._counters["alerts_forestalled" if won is False else "alerts_unconfirmed"] += 1
            self._in_doubt.add(event.switch)
            self._refresh()

    def tick(self, now: float) -> None:
        self._now = now
        if now >= self._refresh_at:
            self._refresh()

    def _refresh(self) -> None:
        """Reads the ledger again. Calls are answered in order, so a pending reading began after any answered write."""
        if not self._reading:
            self._reading = True
            self._ledger_client.ask("maintenance", then=self._note_maintenance)
            self._ledger_client.ask("latest_alerts", then=partial(self._refreshed, self._now))

    def _note_maintenance(self, works: list[Maintenance] | Exception) -> None:
        """Takes the list of maintenance. If reading it failed, the ledger itself still refuses new alerts there."""
        if not isinstance(works, Exception):
            self.maintenance = {work.switch for work in works}

    def _refreshed(self, asked_at: float, latest: dict[str, AlertEvent] | Exception) -> None:
        self._reading = False
        if isinstance(latest, Exception):
            self._refresh_at = asked_at + RETRY_S
            return
        self._read_at, self._refresh_at = asked_at, asked_at + REFRESH_S
        self._in_doubt.clear()
        # The ledger's client hands out the same objects until they change, so most of the fleet's cost next to nothing.
        news = [event for switch, event in latest.items() if self.latest.get(switch) is not event]
        differing = [known for switch, known in self.latest.items() if latest.get(switch) is not known]
        for known in [known for known in differing if not _leads_to(known, latest.get(known.switch))]:
            self._forget(known)
            kept, end = latest.get(known.switch), self._resolutions.pop(known.switch, None)
            learnt = self._learnt.pop(known.switch, ())
            if kept and end and kept.state != "resolved" and _came_before(kept, end, dict(learnt)):
                self._reopened[kept.switch], self._lost_open[kept.switch] = kept, known.state != "resolved"
        for event in news:
            self._learn(event)
        self._own_open = set(filter(self._owns, self._claims))  # a switch may have left the topology since

    def _forget(self, lost: AlertEvent) -> None:
        """Forgets an event that the ledger has lost, as in a restore, since it would refuse any that followed it."""
        self._counters["alerts_forgotten"] += 1
        del self.latest[lost.switch]
        self._own_open.discard(lost.switch)
        if self._claims.pop(lost.switch, None):
            self._changed(lost.model_copy(update={"state": "resolved"}))

    def _learn(self, event: AlertEvent) -> None:
        last = self.latest.get(event.switch)
        if last and event.seq <= last.seq:
            return
        self.latest[event.switch] = event
        self._learnt[event.switch].append((event.seq, event.at))
        if event.state == "resolved":
            self._claims.pop(event.switch, None)
            self._own_open.discard(event.switch)
            self._resolutions[event.switch] = event
        elif not (event.state == "acknowledged" and last and last.seq == event.seq - 1 and self.open(event.switch)):
            self._claims[event.switch] = event.as_claim()
            self._own_open.update(filter(self._owns, [event.switch]))
        self._changed(event)


def _came_before(kept: AlertEvent, end: AlertEvent, learnt: dict[int, float]) -> bool:
    """Whether the kept event came before `end`, and was not written by another localizer since the ledger went back.
    Their clocks are compared only if this one never learnt of an event with that `seq`."""
    return kept.seq < end.seq and (learnt[kept.seq] == kept.at if kept.seq in learnt else kept.at < end.at)


def _leads_to(known: AlertEvent, last: AlertEvent | None) -> bool:
    return last is not None and (last.seq > known.seq or (last.seq, last.at) == (known.seq, known.at))
