"""Reads the alerts' present state, in a time that goes with the open alerts and not with the past ones.

A state begins from the ledger's newest summary, so it lacks the alerts that had ended by then. Those are read when
somebody asks about their switch, or about a probe that they list.
"""

import functools
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from itertools import dropwhile

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import EARLIER_ALERTS, AlertState
from hopsight.ledger.alerts.summaries import PAGE, AlertSummaries, GenerationOver, end_of_page
from hopsight.ledger.archive.alert_files import AlertFiles, AlertHole
from hopsight.ledger.archive.files import ArchiveUnavailable
from hopsight.ledger.client import Ledger
from hopsight.ledger.lineage import Lineage

PAST_ANY_END = 10**15  # a position from which to read where the feed ends, and no event
RECENT_S = 3600.0  # chosen: longer than Alertmanager is reminded of an alert that has ended
CACHED_SWITCHES = 256  # an open page of the console asks about its switch a few times a second


class AlertReader:
    """Blocking and thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, ledger: Ledger, files: AlertFiles) -> None:
        self._ledger, self._files, self._summaries = ledger, files, AlertSummaries(ledger.etcd, Lineage(), files)
        self._loading, self._loaded = threading.Lock(), AlertState()
        self._was_empty = False  # the feed, so its first events take one read, as later ones do
        self._noted = AlertState(), 0.0  # a state, and when
        self._summarized: tuple[AlertSummaries, int] | None = None  # and up to which page

    def state(self, known: AlertState) -> AlertState:
        """Has every event confirmed before the call. Callers that are far behind wait for one and the same load."""
        while not (alerts := self._brought_up_to_date(known)):
            with self._loading, suppress(GenerationOver):
                if known is self._loaded:
                    _, end, lineage = self._ledger.alert_news(PAST_ANY_END)
                    self._summaries = AlertSummaries(self._ledger.etcd, lineage, self._files)
                    self._loaded = self._summaries.open_at(end, time.time() - RECENT_S)
            known = self._loaded
        return alerts

    def _brought_up_to_date(self, known: AlertState) -> AlertState | None:
        """The state with the newer events; None if that takes several reads, or the ledger may have lost known ones."""
        if not known.cursor:
            events, end, lineage = self._ledger.alert_news(0 if self._was_empty else PAST_ANY_END)
            self._was_empty |= not end
            return AlertState(lineage=lineage).followed_by(events) if len(events) == end else None
        events, end, lineage = self._ledger.alert_news(known.cursor - 1)
        went_back = not (events and known.ends_with(events[0]))  # an etcd that has no guards
        if went_back or lineage.current != known.lineage.current or known.cursor + len(events) - 1 < end:
            return None
        return known.followed_by(events[1:])

    def last_seqs(self) -> dict[str, int]:
        """The `seq` of each switch's last event, however old."""
        return {switch: event.seq for switch, event in self._ledger.latest_alerts().items()}

    def open_at(self, position: int) -> AlertState:
        return self._summaries_in(self._ledger.rollbacks.check()).open_at(position)

    def rest_of_page(self, lineage: Lineage, position: int, limit: int) -> list[AlertEvent]:
        """The events after that position, in a page that is full. Raises AlertHole."""
        return self._summaries_in(lineage).events_between(position, min(position + limit, end_of_page(position + 1)))

    def thinned(self, alerts: AlertState, now: float) -> AlertState:
        """The state without alerts that ended long ago, so that a node does not grow. Call it from one thread only."""
        before, noted_at = self._noted
        if before.lineage.current != alerts.lineage.current or not 0 < before.cursor <= alerts.cursor:
            self._noted = alerts, now
        elif now - noted_at > RECENT_S and end_of_page(before.cursor) < alerts.cursor:
            alerts = alerts.without_those_ended_in(before)
            self._noted = alerts, now
        return alerts

    def summarize(self, alerts: AlertState) -> None:
        """Writes a summary for the next node that starts. It costs nothing until another page is full."""
        reached = self._summaries_in(alerts.lineage), alerts.cursor // PAGE
        if reached != self._summarized:
            reached[0].summarize(alerts.cursor)
            self._summarized = reached

    def with_past(self, alerts: AlertState, switch: str) -> AlertState:
        """The state with that switch's latest alerts, however old; or with the reason why it is `lacking`."""
        try:
            past = _past_events(self._summaries_in(alerts.lineage), switch, self._left_out_to(alerts))
        except (ArchiveUnavailable, AlertHole) as trouble:
            return replace(alerts, lacking=f"its older alerts cannot be read: {trouble}")
        if not past:
            return alerts
        known = (event for alert in alerts.alerts_of(switch) for event in alert.events)
        events = {event.seq: event for event in (*past, *known)}
        own = AlertState().followed_by([events[seq] for seq in sorted(events)])
        return replace(alerts, last=alerts.last | own.last, earlier=alerts.earlier | own.earlier)

    def alerts_since(self, alerts: AlertState, seqs: Mapping[str, int]) -> Iterator[tuple[str, AlertState]]:
        """For each of those switches, a state with all of its alerts that have events after that `seq`, up to where
        `alerts` ends. It is `lacking` those that only the archive has, if that cannot give them."""
        summaries, indexed = self._summaries_in(alerts.lineage), alerts.cursor // PAGE * PAGE
        newest = summaries.events_between(indexed, alerts.cursor) if seqs else []
        for switch, seq in seqs.items():
            positions = summaries.positions_of(switch, indexed)
            positions += (at for at, event in enumerate(newest, indexed + 1) if event.switch == switch)
            events, lacking = list[AlertEvent](), None
            try:
                for event in summaries.events_at(positions[::-1]):
                    events.append(event)
                    if event.state == "firing" and event.seq <= seq + 1:
                        break
            except (ArchiveUnavailable, AlertHole) as trouble:
                lacking = str(trouble)
            whole = [*dropwhile(lambda event: event.state != "firing", reversed(events))]
            own = AlertState().followed_by(whole, len(whole)).renumbered(positions[-len(whole) :], alerts.cursor)
            yield switch, replace(own, lacking=lacking)

    def may_list(self, alerts: AlertState, probe_id: int) -> Iterator[AlertEvent]:
        """Yields every event that lists the probe, and perhaps others."""
        summaries, indexed = self._summaries_in(alerts.lineage), alerts.cursor // PAGE * PAGE
        yield from summaries.events_at(summaries.may_list(probe_id, indexed))
        yield from self._ledger.alerts_after(indexed, PAGE)

    def lost_between(self, before: AlertState, after: AlertState) -> list[str]:
        """The switches whose open alerts the ledger no longer has."""
        if before.lineage.current.id == after.lineage.current.id:
            return []
        positions = [before.fired[switch] for switch in before.open if before.fired[switch] <= after.cursor]
        found = self._summaries_in(after.lineage).events_at(positions)
        kept = {e.switch for e in found if e.switch in before.open and e == before.last[e.switch].fired}
        return sorted(before.open - kept)

    def _left_out_to(self, alerts: AlertState) -> int:
        return max(min(alerts.cursor, self._loaded.cursor) - 1, alerts.forgotten_to)

    def _summaries_in(self, lineage: Lineage) -> AlertSummaries:
        kept = self._summaries
        return (
            kept if kept.lineage.current == lineage.current else AlertSummaries(self._ledger.etcd, lineage, self._files)
        )


@functools.lru_cache(CACHED_SWITCHES)
def _past_events(summaries: AlertSummaries, switch: str, position: int) -> list[AlertEvent]:
    """A switch's events, the newest first, for as many alerts as a state keeps."""
    events, alerts = [], 0
    for event in summaries.events_at(summaries.positions_of(switch, position)[::-1]):
        events.append(event)
        if (alerts := alerts + (event.state == "firing")) > EARLIER_ALERTS:
            break
    return events
