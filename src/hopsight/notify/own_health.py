"""hopsight's own alerts at one Alertmanager: its heartbeat, its blindness, a pause and lost writes. No I/O.

`peer_now` is the peer's clock, rounded down, and `now` this node's monotonic clock.
"""

import math
from collections.abc import Callable

from hopsight.base.config import Notify
from hopsight.ledger.alerts.state import AlertState
from hopsight.notify.all_clears import Lapse
from hopsight.notify.notifier import FIRST_RETRY_S, REQUEST_S
from hopsight.notify.posted import (
    BLIND,
    FIRING_LIFE_S,
    HEARTBEAT,
    LOST,
    OVER_LONG_AGO,
    PAUSED,
    Posted,
    as_resolved,
    content,
    labels_for,
    lasting,
    named,
    timestamp,
    unix_s,
)
from hopsight.status.tracker import Tracker

REPEAT_S = 5.0  # between two steps; so also how long a restarted Alertmanager may be without the open alerts
SLOW_S = 0.5
HEARTBEAT_LIFE_S = 60.0
BLIND_FOR_S = 2 * REPEAT_S + 2  # two heartbeats missed; longer than a store's or a localizer's failover
REQUESTS_FOR_A_BEAT = 4  # at a slow peer, from the reading that dates one heartbeat until the next has landed
BEAT_OVERDUE_S = BLIND_FOR_S - REQUEST_S - 2 * FIRST_RETRY_S  # one that is sent then still lands in time
SAME_MOMENT_S = 0.1


class OwnHealth:
    """For one notifier's thread, but for `overdue_beat`."""

    def __init__(
        self, settings: Notify, tracker: Tracker, now: float, is_lending: Callable[[], bool] = lambda: False
    ) -> None:
        self._settings, self._tracker, self._is_lending = settings, tracker, is_lending
        self.rounded_off_s = 0.0  # of the peer's clock, at the last reading
        self.request_s = 0.0  # how long the peer took to answer, at the last reading
        self.saw_at = now  # when this node was last not blind
        self.pages_at = math.inf  # for blindness, unless a node sees before then
        self.lapse_moves_at = math.inf
        self.may_have_paged: set[str] = set()  # the alerts whose end the peer has not had since it restarted
        self._expects_beat = True  # at the peer: for all that this node knows, one of them sees
        self._beat_due_at, self._peer_ahead_s = math.inf, 0.0  # the next heartbeat at the latest; the peer's clock

    @property
    def is_peer_slow(self) -> bool:
        return self.request_s > SLOW_S

    @property
    def _next_is_late_s(self) -> float:
        """How far ahead a heartbeat is dated, since a slow peer makes the next one late."""
        return max(0.0, REQUESTS_FOR_A_BEAT * self.request_s + 1 - BLIND_FOR_S)

    def unseen_s(self, held: list[Posted], peer_now: float) -> float:
        """The most that may have passed since any node saw, by the peer's heartbeat."""
        return self._beat_age_s(held, peer_now) + self._next_is_late_s + self.request_s

    def _beat_age_s(self, held: list[Posted], peer_now: float) -> float:
        ends = (unix_s(alert["endsAt"]) for alert in named(HEARTBEAT, held))
        return peer_now + self.rounded_off_s - max(ends, default=-math.inf) + HEARTBEAT_LIFE_S

    def sight(self, held: list[Posted], peer_now: float, now: float) -> list[Posted]:
        """The page for hopsight's blindness, or its heartbeat. A node that is cut off cannot know whether another sees.
        The other's heartbeat at the peer tells it."""
        blindness, self.pages_at = (picture := self._tracker.picture()).blindness, math.inf
        exact_now, unsteadiness = peer_now + self.rounded_off_s, self._tracker.unsteadiness
        if unsteadiness and not blindness:  # a moment of sight is neither a heartbeat nor the end of the page
            self._beat_due_at = math.inf
            return []
        if not blindness:
            self.saw_at, self._expects_beat = now, True
            over = (as_resolved(alert, peer_now) for alert in named(BLIND, held) if not picture.pause)
            self._beat_due_at, self._peer_ahead_s = now + self._next_is_late_s + BEAT_OVERDUE_S, exact_now - now
            return [self._heartbeat(peer_now, exact_now + self._next_is_late_s), *over]
        beat_age_s, unseen_s = self._beat_age_s(held, peer_now), now - self._tracker.saw_at
        if self._expects_beat and beat_age_s == math.inf:  # the peer has restarted, and a node that sees needs time
            self.saw_at = now
        # The last heartbeat before the peer turned slow has no allowance for that.
        silent_s = beat_age_s - max(0.0, REPEAT_S + 2 * self.request_s + 1 - BLIND_FOR_S)
        self._expects_beat = silent_s < BLIND_FOR_S
        if (left_s := BLIND_FOR_S - min(now - self.saw_at, unseen_s, silent_s)) > 0:
            self.pages_at = now + left_s
            # A node that was cut off before this one went blind can learn only here when it did.
            is_news = unseen_s < min(beat_age_s - SAME_MOMENT_S, BLIND_FOR_S)
            return [self._heartbeat(peer_now, exact_now - unseen_s)] if is_news else []
        extent = "blind, so no switch is watched" if picture.blind else "partly blind"
        if self._is_lending():
            extent = "without its ledger, so it says of no switch that it is healthy, and pages faults as unconfirmed"
        summary = f"hopsight is {extent}: {'; '.join(filter(None, (*blindness, unsteadiness)))}"
        page, paged = self.alert(BLIND, "critical", summary, peer_now, FIRING_LIFE_S), named(BLIND, held)
        is_told = any(self.is_peer_slow or content(old) == content(page) for old in lasting(paged, peer_now))
        return [] if is_told else [page]

    def overdue_beat(self, now: float) -> list[Posted]:
        """A heartbeat, when a slow peer makes the next step's too late. Only one is added: the peer may be busy."""
        if now < self._beat_due_at or self._tracker.picture().blindness:
            return []
        self._beat_due_at = math.inf
        return [self._heartbeat(now + self._peer_ahead_s, now + self._peer_ahead_s)]

    def _heartbeat(self, peer_now: float, saw_at: float) -> Posted:
        """The heartbeat alert, whose end tells when the node last saw, by the peer's clock."""
        summary = "hopsight is watching. If this stops, the lack of alerts means nothing."
        return self.alert(HEARTBEAT, "none", summary, peer_now, saw_at - peer_now + HEARTBEAT_LIFE_S)

    def pause(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """The warning for a pause. A person asked for it, so it is no page; but a forgotten pause must show
        somewhere."""
        if pause := self._tracker.picture().pause:
            return [self.alert(PAUSED, "warning", f"No switch is watched: {pause}", peer_now, HEARTBEAT_LIFE_S)]
        return [as_resolved(alert, peer_now) for alert in named(PAUSED, held)]

    def kept_up(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """Renews the alerts that would lapse, for a node without the ledger. It cannot know that they are over. It
        waits until they are half spent, which shows that no node with the ledger is seeing to them."""
        own = [*named(PAUSED, held), *(page for page in named(LOST, held) if self._tracker.loss)]
        due = (page for page in own if unix_s(page["endsAt"]) < peer_now + HEARTBEAT_LIFE_S / 2)
        return [as_resolved(page, peer_now) | {"endsAt": timestamp(peer_now + HEARTBEAT_LIFE_S)} for page in due]

    def loss(self, lapse: Lapse, timeout_s: float, wait_s: float, peer_now: float, now: float) -> list[Posted]:
        """The alert for lost writes, which lapses by itself at each peer in its turn, `wait_s` after the last peer. An
        operator who restored a backup need not be woken."""
        self.lapse_moves_at = math.inf
        if not (loss := self._tracker.loss):
            lapse.began_at = None
            return []
        least = peer_now + self.rounded_off_s + HEARTBEAT_LIFE_S
        if (end := lapse.not_before(least, timeout_s)) > least:
            self.lapse_moves_at = now + max(end - least, SAME_MOMENT_S)
        severity = "warning" if loss.by_operator else "critical"
        return [self.alert(LOST, severity, loss.text, peer_now, end + wait_s - peer_now)]

    def resolved_again(self, alerts: AlertState, standing: list[Posted], peer_now: float) -> list[Posted]:
        """Resolves hopsight's own ended alerts again. A peer that has restarted may have told the pager of hopsight's
        own trouble, and never of its end."""
        if (picture := self._tracker.picture()).blindness or picture.pause or self._tracker.unsteadiness:
            return []
        of_loss = [(LOST, "critical"), (LOST, "warning")] if alerts.lineage.last_loss else []
        return [
            self.alert(name, severity, OVER_LONG_AGO, peer_now, 0)
            for name, severity in ((BLIND, "critical"), (PAUSED, "warning"), *of_loss)
            if name in self.may_have_paged and not named(name, standing)
        ]

    def alert(self, alertname: str, severity: str, summary: str, peer_now: float, life_s: float) -> Posted:
        return {
            "labels": labels_for(self._settings, alertname, severity=severity),
            "annotations": {"summary": summary},
            "startsAt": timestamp(peer_now),
            "endsAt": timestamp(peer_now + life_s),
        }
