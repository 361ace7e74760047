"""Which alerts an api node pages on its own word: from what it last read of the ledger, and the unconfirmed events.

A node that cannot know whether a page is wanted pages. So an open alert that the peer lacks is posted, unless something
shows that another node knows better: that node has resolved the page, or has seen since this one last read the ledger.
Nothing here ends a page, and nothing waits.
"""

import math
from collections.abc import Container, Iterator

from hopsight.ledger.alerts.state import CLAIMS, Alert, AlertState
from hopsight.notify.pages import Pages
from hopsight.notify.posted import Key, key_of
from hopsight.stand_in.stand_in import FRESH_S, StandIn
from hopsight.status.coverage import STALE_AFTER_S
from hopsight.status.tracker import Tracker

SAME_SIGHT_S = STALE_AFTER_S + 2  # derived: a node sees for so long after a reading, and a peer's clock is coarse


class LastKnown:
    """For one notifier's thread."""

    def __init__(self, tracker: Tracker, stand_in: StandIn) -> None:
        self._tracker, self._stand_in = tracker, stand_in
        self._failed_at = -math.inf  # the notifier's last call to the ledger that failed
        self._any_saw_at = -math.inf  # by the peer's heartbeats
        self._awake_since, self._stepped_at = math.inf, -math.inf  # the notifier's steps have had no break since

    @property
    def is_ledger_there(self) -> bool:
        """Whether the tracker has read it since the last failure. If not, a call would only keep the pages waiting."""
        return self._tracker.has_ledger and self._tracker.read_at > self._failed_at

    def note_failure(self, now: float) -> None:
        self._failed_at = now

    def note_step(self, now: float) -> None:
        """Call it after each try to read the peer, whether or not that answers."""
        self._awake_since = self._awake_since if now < self._stepped_at + FRESH_S else now
        self._stepped_at = now

    def note_sight(self, saw_at: float) -> None:
        self._any_saw_at = max(self._any_saw_at, saw_at)

    def alerts(self) -> AlertState:
        """Empty at a node that has not read the ledger since it started, since its pages would lack labels."""
        return self._stand_in.alerts() if self._stand_in.knows_the_past else NOTHING

    def unconfirmed(self, pages: Pages, ended_there: Container[Key] = ()) -> Iterator[Alert]:
        """The alerts, open or ended, whose last page is for an unconfirmed event that no node has overtaken."""
        claims = self._claims()
        for switch in {switch for switch, _ in claims}:
            is_current = self._stand_in.is_current(switch)
            for alert in pages.alerts.alerts_of(switch):
                is_known = is_current or (alert.state != "resolved" and self._shows_no_end(switch))
                is_unconfirmed = (switch, alert.raised.seq) in claims
                if is_known and is_unconfirmed and key_of(pages.last_of(alert)) not in ended_there:
                    yield alert

    def _shows_no_end(self, switch: str) -> bool:
        """Whether there is no sign that another node has ended the switch's unconfirmed alert. One with the ledger
        would have left a heartbeat, which this node can have missed only if it was stopped or cut off."""
        if self._stand_in.has_read_the_most:
            return True
        return max(self._awake_since, self._any_saw_at) < self._stand_in.fresh_until(switch)

    def confirmed(self, pages: Pages, ended_there: Container[Key]) -> Iterator[Alert]:
        """The open alerts whose last page the ledger has confirmed, and the peer lacks."""
        if self._any_saw_at > self._tracker.read_at + SAME_SIGHT_S:
            return
        claims, read = self._claims(), self._tracker.alerts
        for switch in pages.alerts.open:
            alert = pages.alerts.last[switch]
            is_read = switch in read.last and read.last[switch].raised == alert.raised
            is_lacking = (key := key_of(pages.last_of(alert))) not in pages.held and key not in ended_there
            if is_lacking and (is_read or (switch, alert.raised.seq) not in claims):
                yield alert

    def _claims(self) -> set[tuple[str, int]]:
        return {(event.switch, event.seq) for event in self._stand_in.events if event.state in CLAIMS}


NOTHING = AlertState()
