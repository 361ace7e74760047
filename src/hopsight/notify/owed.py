"""The critical alerts that have ended though no Alertmanager is known to have told the pager of them.

Alertmanager does not say what it has sent, and sends nothing for an alert that is resolved before its turn. So a page
is owed until some peer has been seen to hold it for a while. The ledger is told so before the page is resolved. A node
that finds the page missing at its peer, and then still owed in the ledger, thus knows that it is not just over.
"""

import time
from collections.abc import Callable, Container, Iterator
from itertools import islice, takewhile
from typing import NamedTuple

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.paged import Paged, raise_paged
from hopsight.ledger.alerts.reader import AlertReader
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.client import Ledger
from hopsight.notify.pages import Pages
from hopsight.notify.posted import unix_s
from hopsight.notify.recall import Recall

SHOWN_S = 15.0  # chosen: a peer that has just started sends nothing until its cluster has settled, in about 10 s
LEAST_SHOWN_S = 1.0  # given: the shipped route's `group_interval`
READINGS = 3  # chosen: the peer may have been paused for all the time between two
LOOK_S = LEAST_SHOWN_S / (READINGS - 1)
TOO_OLD_S = 86_400.0  # chosen: for an alert that no node saw to be owed, as while no Alertmanager was configured
RECALLED_AT_ONCE = 20  # chosen: switches, at a read or two each; a new page waits for them


class _Seen(NamedTuple):
    since: float
    readings: int


class Owed:
    """Tracks the pages that are owed, for one notifier's thread. Each step begins with `with_recalled`. Any method may
    raise LedgerUnavailable."""

    def __init__(self, ledger: Ledger, reader: AlertReader, is_held_back: Callable[[Alert, AlertState], bool]) -> None:
        self._ledger, self._is_held_back = ledger, is_held_back
        self._reader, self._recall = reader, Recall(reader)
        self._paged = Paged(seqs={})  # as last read. Within a generation its `seqs` only rise
        self._in_memory, self._too_old_at = AlertState(), 0.0
        self._generation: int | None = None
        self._first_cursor = 0
        self._seen: dict[tuple[str, int], _Seen] = {}
        self._in_time: set[tuple[str, int]] = set()  # the pages that were still open at some reading

    def with_recalled(self, pages: Pages) -> AlertState:
        """The pages' alerts, and the forgotten ones read so far. Those that the peer holds are read now, or this node
        would resolve a late page that another has only just posted."""
        self._begin(alerts := pages.alerts)
        self._in_memory = alerts
        self._recall.read(alerts, dict(self._unread(alerts, dict(pages.forgotten()))), self._paged.seqs)
        return self._recall.added_to(alerts)

    def recall_more(self) -> list[str]:
        """Reads some more of the switches whose alerts this node may lack, and returns them."""
        alerts = self._in_memory
        in_memory = {switch: alert.last.seq for switch, alert in alerts.last.items()}
        others = {name: last.seq for name, last in self._ledger.latest_alerts().items() if not self._is_too_old(last)}
        some = dict(islice(self._unread(alerts, in_memory | others), RECALLED_AT_ONCE))
        self._recall.read(alerts, some, self._paged.seqs)
        return [*some]

    def forget_unowed(self) -> None:
        """Forgets the alerts that were read back, once the peer has had their ends."""
        self._recall.forget_unowed(self._paged.seqs)

    def _unread(self, alerts: AlertState, last_seqs: dict[str, int]) -> Iterator[tuple[str, int]]:
        return (each for each in last_seqs.items() if self._recall.lacks(alerts, each[0], self._paged.seqs, each[1]))

    def note(self, pages: Pages, peer_now: float, unconfirmed: Container[str] = ()) -> None:
        """Counts a reading of the peer. `pages` may still lack the alerts of the `unconfirmed` switches."""
        now, seen, in_time = time.monotonic(), {}, {name for name in self._in_time if name[0] in unconfirmed}
        for alert in (alert for unpaged in self._unpaged(pages.alerts) for alert in unpaged):
            if alert.state != "resolved" or _name(alert) in self._in_time:
                in_time.add(_name(alert))
            if page := pages.held_for(alert):
                first = _Seen(now - max(0.0, peer_now - unix_s(page["updatedAt"])), 0)
                since, readings = self._seen.get(_name(alert), first)
                seen[_name(alert)] = _Seen(since, readings + 1)
        self._seen, self._in_time = seen, in_time

    def lose_sight(self) -> None:
        """The peer has not answered, and may come back empty."""
        self._seen = {}

    def has_unpaged(self, alerts: AlertState) -> bool:
        return any(self._unpaged(alerts))

    def settle(self, alerts: AlertState) -> list[Alert]:
        """Tells the ledger which pages are no longer owed, and returns the ended alerts that still are."""
        reached = {
            alert.fired.switch: alert.raised.seq
            for unpaged in self._unpaged(alerts)
            for alert in takewhile(lambda alert: self._is_settled(alert, alerts), unpaged)
            if not self._recall.lacks(self._in_memory, alert.fired.switch, self._paged.seqs)
        }
        if (owed := dict(map(_name, self._ended(alerts)))) or reached:
            self._paged = raise_paged(self._ledger, alerts, reached, owed)
        return self._ended(alerts)

    def _ended(self, alerts: AlertState) -> list[Alert]:
        ended = (alert for unpaged in self._unpaged(alerts) for alert in unpaged if alert.state == "resolved")
        return [alert for alert in ended if not self._is_excused(alert, alerts)]

    def _begin(self, alerts: AlertState) -> None:
        """Starts afresh with each generation. An alert is too old only if both this node's clock and the newest event
        say so."""
        if self._generation != alerts.lineage.current.id:
            self._paged, self._seen = raise_paged(self._ledger, alerts, {}, {}), {}
            newest_at = max((last.at for last in self._ledger.latest_alerts().values()), default=0.0)
            self._recall, self._too_old_at = Recall(self._reader), min(time.time(), newest_at) - TOO_OLD_S
            self._generation, self._first_cursor = alerts.lineage.current.id, alerts.cursor

    def _unpaged(self, alerts: AlertState) -> Iterator[list[Alert]]:
        """Each switch's critical alerts that have not been paged, the oldest first."""
        for switch, last in alerts.last.items():
            if last.raised.seq > (paged := self._paged.seqs.get(switch, 0)):
                critical = (alert for alert in alerts.alerts_of(switch)[::-1] if alert.claim.severity == "critical")
                yield [alert for alert in critical if alert.raised.seq > paged]

    def _is_settled(self, alert: Alert, alerts: AlertState) -> bool:
        """Whether the peer has held this alert for long enough to have paged. The end of a page that went out in time
        is put off by LEAST_SHOWN_S at most."""
        if self._is_excused(alert, alerts):
            return True
        needed_s = LEAST_SHOWN_S if alert.state == "resolved" and _name(alert) in self._in_time else SHOWN_S
        seen = self._seen.get(_name(alert))
        return seen is not None and seen.readings >= READINGS and time.monotonic() - seen.since >= needed_s

    def _is_excused(self, alert: Alert, alerts: AlertState) -> bool:
        """Whether the alert is not owed, whatever the peers have held."""
        loss, claimed = alerts.lineage.last_loss, alerts.claimed.get(alert.fired.switch, 0)
        if loss and claimed <= loss.alerts:  # that it was paged may have been lost
            return True
        # It may be from the backup too. If it is not, a localizer bore it out while it was open, and it paged then.
        if loss and claimed <= loss.restored_alerts and alert.state == "resolved" and _name(alert) in self._in_time:
            return True
        is_too_old = alert.position <= self._first_cursor and self._is_too_old(alert.last)
        return alert.state == "resolved" and (is_too_old or self._is_held_back(alert, alerts))

    def _is_too_old(self, end: AlertEvent) -> bool:
        return end.at < self._too_old_at and end.switch not in self._paged.owed


def _name(alert: Alert) -> tuple[str, int]:
    return alert.fired.switch, alert.raised.seq
