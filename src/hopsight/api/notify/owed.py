"""The critical alerts that have ended though no Alertmanager is known to have told the pager of them.

Alertmanager does not say what it has sent, and sends nothing for an alert that is resolved before its turn. So a page
is owed until some peer has been seen to hold it for a while. The ledger is told so before the page is resolved. A node
that finds the page missing at its peer, and then still owed in the ledger, thus knows that it is not just over.
"""

import math
import time
from collections.abc import Callable, Iterator
from itertools import takewhile
from typing import NamedTuple

from hopsight.api.notify.pages import Pages
from hopsight.api.notify.posted import unix_s
from hopsight.ledger.alerts.paged import raise_paged
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.client import Ledger

SHOWN_S = 15.0  # chosen: a peer that has just started sends nothing until its cluster has settled, in about 10 s
LEAST_SHOWN_S = 1.0  # given: the shipped route's `group_interval`
READINGS = 3  # chosen: the peer may have been paused for all the time between two
LOOK_S = LEAST_SHOWN_S / (READINGS - 1)
TOO_OLD_S = 86_400.0  # chosen: for an alert that had ended when this node started


class _Seen(NamedTuple):
    since: float
    readings: int


class Owed:
    """For one notifier's thread. Any method may raise LedgerUnavailable."""

    def __init__(self, ledger: Ledger, is_held_back: Callable[[Alert, AlertState], bool]) -> None:
        self._ledger, self._is_held_back = ledger, is_held_back
        self._paged: dict[str, int] = {}  # as last read. Within a generation they only rise
        self._generation: int | None = None
        self._first_cursor, self._peer_start = 0, ""
        self._seen: dict[tuple[str, int], _Seen] = {}
        self._in_time: set[tuple[str, int]] = set()  # the pages that were still open at some reading

    def note(self, pages: Pages, peer_now: float, peer_start: str) -> None:
        """Counts a reading of the peer. `peer_start` changes when it restarts, and is empty if that cannot be told."""
        now, seen, in_time = time.monotonic(), {}, set()
        for alert in (alert for unpaged in self._unpaged(pages.alerts) for alert in unpaged):
            if alert.state != "resolved" or _name(alert) in self._in_time:
                in_time.add(_name(alert))
            if page := pages.held_for(alert):
                first = _Seen(now - max(0.0, peer_now - unix_s(page["updatedAt"])), 0)
                since, readings = self._seen.get(_name(alert), first)
                seen[_name(alert)] = _Seen(since, readings + 1)
            elif _name(alert) in self._seen and peer_start and peer_start == self._peer_start:
                seen[_name(alert)] = _Seen(-math.inf, READINGS)  # another node has resolved it, and would do so again
        self._seen, self._in_time, self._peer_start = seen, in_time, peer_start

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
        }
        if reached or self._ended(alerts):
            self._paged = raise_paged(self._ledger, alerts, reached)
        return self._ended(alerts)

    def _ended(self, alerts: AlertState) -> list[Alert]:
        return [alert for unpaged in self._unpaged(alerts) for alert in unpaged if alert.state == "resolved"]

    def _unpaged(self, alerts: AlertState) -> Iterator[list[Alert]]:
        """Each switch's, the oldest first."""
        if self._generation != alerts.lineage.current.id:
            self._paged, self._seen = raise_paged(self._ledger, alerts, {}), {}
            self._generation, self._first_cursor = alerts.lineage.current.id, alerts.cursor
        for switch, last in alerts.last.items():
            if last.raised.seq > (paged := self._paged.get(switch, 0)):
                critical = (alert for alert in alerts.alerts_of(switch)[::-1] if alert.claim.severity == "critical")
                yield [alert for alert in critical if alert.raised.seq > paged]

    def _is_settled(self, alert: Alert, alerts: AlertState) -> bool:
        """The end of a page that went out in time is put off by LEAST_SHOWN_S at most."""
        claimed, loss = alerts.claimed.get(alert.fired.switch, 0), alerts.lineage.last_loss
        if loss and claimed <= loss.alerts:  # the ledger may have lost that it was paged
            return True
        needed_s = SHOWN_S
        if alert.state == "resolved":
            is_too_old = claimed <= self._first_cursor and time.time() - alert.last.at > TOO_OLD_S
            if is_too_old or self._is_held_back(alert, alerts):
                return True
            needed_s = LEAST_SHOWN_S if _name(alert) in self._in_time else SHOWN_S
        seen = self._seen.get(_name(alert))
        return seen is not None and seen.readings >= READINGS and time.monotonic() - seen.since >= needed_s


def _name(alert: Alert) -> tuple[str, int]:
    return alert.fired.switch, alert.raised.seq
