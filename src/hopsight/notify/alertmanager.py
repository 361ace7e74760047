"""Keeps one Alertmanager in step with the alerts.

It is told each switch's present state, since it forgets everything when it restarts. Whatever else of ours it holds is
resolved. Every api node does this at once, so the loss of one delays nothing. Only the ledger's word ends a page. No
page waits for it, though: see `last_known`.

The peer believes whichever post reaches it last. So a fault that it already holds is not posted again, and a node with
a slow path to it leaves changes of wording to the others, if they make them.

Each alert, and each growth of one, is posted under labels of its own (see `pages`), so the peer pages again, even past
a silence of the page before. The earlier pages stay open there, in today's words, until the alert resolves: their end
would read as an all-clear. See also `restarts` and `lost_pages`.
A critical alert that ended before any peer had it is posted late: see `owed`.
"""

import json
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from urllib.parse import quote, urlencode

from hopsight.base.config import Alertmanager, Notify
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import GIVE_UP_S
from hopsight.ledger.history import History
from hopsight.notify.all_clears import (
    AllClears,
    Lapse,
    ending_at,
    goes_first,
    is_said_to_be_over,
    peers_after,
    without_ends,
)
from hopsight.notify.last_known import LastKnown
from hopsight.notify.lost_pages import LostPages, renewed
from hopsight.notify.notifier import FIRST_RETRY_S, Caller, Undelivered, clock_of
from hopsight.notify.owed import LOOK_S, Owed
from hopsight.notify.own_health import REPEAT_S, OwnHealth
from hopsight.notify.pages import OWN_LABELS, Pages, annotations_of, as_late, as_unconfirmed
from hopsight.notify.peer import PeerNotifier
from hopsight.notify.posted import (
    BLIND,
    FAULT,
    FIRING_LIFE_S,
    LOST,
    NOTICE,
    PAUSED,
    Key,
    Posted,
    as_resolved,
    content,
    key_of,
    labels_for,
    lasting,
    named,
    timestamp,
    unix_s,
)
from hopsight.notify.restarts import MOST_CLEARED, Restarts, as_closing, is_closing
from hopsight.notify.routing import Routing
from hopsight.repair.gnmi.watch import SwitchWatch
from hopsight.repair.keeper import RepairKeeper
from hopsight.stand_in.stand_in import StandIn
from hopsight.status.tracker import Tracker

BLIND_REPEAT_S = 1.0
NEWS_POLL_S = 0.05  # chosen: how often a node without the ledger looks for new events in its own memory
OURS = urlencode({"filter": ["source=hopsight", f"alertname!={NOTICE}"]}, doseq=True)  # for those, see notices.py


class AlertmanagerNotifier(PeerNotifier):
    longest_retry_s = 1.0

    def __init__(
        self,
        name: str,
        peer: Alertmanager,
        settings: Notify,
        history: History,
        tracker: Tracker,
        repairs: RepairKeeper | None = None,
        owed: Owed | None = None,
        caller: Caller | None = None,
        stand_in: StandIn | None = None,
        lapse: Lapse | None = None,
        gnmi: SwitchWatch | None = None,
    ) -> None:
        super().__init__(name, peer, caller)
        self._settings, self._history, self._tracker = settings, history, tracker
        self._repairs, self._owed, self._mitigated = repairs, owed, dict[str, str]()
        self._all_clears, self._peer_timeout_s = AllClears(), peer.peer_timeout_s
        self._stand_in, self._lapse, self._gnmi = stand_in, lapse or Lapse(), gnmi
        self._health = OwnHealth(settings, tracker, time.monotonic(), lambda: bool(stand_in and stand_in.is_lending))
        self._routing, self._lost = Routing(settings, repairs), LostPages(settings, history, tracker, repairs)
        self._restarts, self._known = Restarts(), LastKnown(tracker, stand_in) if stand_in else None
        self._paged_from: AlertState | None = None  # what this node knew at its last step without the ledger
        self._knows_turn = False  # the peer has been asked for its turn in its cluster
        self._left: set[Key] = set()  # the alerts whose rewording it has just left to the other nodes

    def start(self) -> None:
        super().start()
        threading.Thread(target=self._beat_if_overdue, name=f"{self.kind}-{self.name}-beat", daemon=True).start()

    def _beat_if_overdue(self) -> None:
        while not self._stopped.wait(FIRST_RETRY_S):
            with suppress(Exception):  # the steps report what is wrong
                self._send_aside(self._health.overdue_beat(time.monotonic()))

    def _step(self) -> None:
        # The ledger is read only once the peer has answered. So nothing stale piles up at a peer that is paused,
        # and what the peer held but the ledger has ended is surely over.
        asked_at, is_ledger_there = time.monotonic(), not self._known or self._known.is_ledger_there
        try:
            held, peer_now = self._look()
        except Undelivered:
            self._settle_without_peer(is_ledger_there)
            raise
        if not is_ledger_there:
            self._post_from_memory(held, peer_now, unless_read_since=True)
            raise LedgerUnavailable("this node has not read the ledger since it last failed")
        try:
            alerts, next_at = self._post_with_ledger(held, peer_now, asked_at)
            self._history.alerts(alerts.cursor, max(0.0, next_at - time.monotonic()), limit=1)
        except LedgerUnavailable:
            if self._known:
                self._known.note_failure(time.monotonic())
            self._post_from_memory(*self._look())  # anew, since that took seconds
            self._page_blindness_on_time()
            raise

    def _post_with_ledger(self, held: list[Posted], peer_now: float, asked_at: float) -> tuple[AlertState, float]:
        """Returns the alerts, and the time for the next step if they do not change."""
        # This comes first, since a switch leaves that list only once the ledger has its events.
        unconfirmed = self._stand_in.unsettled_switches if self._stand_in else set()
        pages = Pages(self._settings, alerts := self._confirmed(held), held)
        due, late = self._due(pages, peer_now, unconfirmed)
        kept, ahead = self._lost.kept(pages, time.monotonic()) - unconfirmed, self._lost.ahead(pages, time.monotonic())
        doubted = kept | self._lost.doubted(pages, kept) | unconfirmed
        if self._restarts.begin(alerts):
            self._health.may_have_paged = {BLIND, PAUSED, LOST}
        faults, are_open = self._faults(pages, due, late, ahead, peer_now)
        uncleared = self._restarts.uncleared(alerts, doubted.union(alert.fired.switch for alert in late))
        faults += self._told_again(pages, are_open, uncleared, peer_now)
        faults = [fault for fault in faults if fault["labels"].get("switch") not in doubted]
        faults += renewed([alert for alert in named(FAULT, held) if alert["labels"].get("switch") in kept], peer_now)
        health = [*self._health.sight(held, peer_now, time.monotonic()), *self._health.pause(held, peer_now)]
        waiting = self._put_off([*faults, *health], held, alerts, peer_now)
        health += self._loss(held, peer_now)  # now that the peer's turn is known
        over = self._health.resolved_again(alerts, [*held, *health], peer_now)
        faults, health = ([each for each in own if key_of(each["labels"]) not in waiting] for own in (faults, health))
        ending = self._ends_dated_ahead([page for page in held if key_of(page["labels"]) in waiting], alerts, peer_now)
        faults, health = faults + named(FAULT, ending), health + named(BLIND, ending)
        unsettled = self._unsettled(held, peer_now) if unconfirmed else []
        self._send([*health, *unsettled, *self._routing.dress(faults, alerts)])
        unsent = {key for key in are_open - pages.held.keys() if dict(key)["switch"] in doubted}
        self._restarts.posted(alerts, are_open - (unsent - self._restarts.were_open), uncleared, unconfirmed)
        self._resolve_again(over)
        self._routing.store(are_open, alerts)
        if self._owed and len(uncleared) < MOST_CLEARED:
            self._owed.forget_unowed()
        next_at = asked_at + self._wait_s(asked_at, is_pressing=bool(self._left or doubted or ahead))
        if self._recall_more() or late:
            next_at = time.monotonic() + LOOK_S
        return alerts, min(next_at, self._health.pages_at, self._all_clears.next_at, self._health.lapse_moves_at)

    def _resolve_again(self, over: list[Posted]) -> None:
        """Repeats the ends of hopsight's own alerts, but in a cluster only at the first peer, which shares the others'
        log. A later one would pass an end on after its wait, by when the same alert may have paged anew."""
        if over and (is_first := self._is_lone or goes_first(self._status())) is not None:
            self._send(over * is_first)
            self._health.may_have_paged -= {alert["labels"]["alertname"] for alert in over}

    def _post_from_memory(self, held: list[Posted], peer_now: float, unless_read_since: bool = False) -> None:
        """Posts the pages that are due, confirmed or not. Their ends wait for the ledger. With `unless_read_since`, a
        node that has just gained the ledger leaves them to its next step, which gives them their stored labels."""
        health = [*self._health.sight(held, peer_now, time.monotonic()), *self._health.kept_up(held, peer_now)]
        if not self._known:
            return self._send(health)
        pages = Pages(self._settings, alerts := self._known.alerts(), held)
        if unless_read_since and self._known.is_ledger_there:  # after `alerts`, which may be from that very reading
            return self._send(health)
        self._paged_from = alerts
        if self._owed:
            self._owed.note(pages, peer_now)
        doubted, known = self._lost.doubted(pages, set()), set(map(content, pages.held.values()))
        lacking = self._known.confirmed(pages, self._restarts.ended_there)
        posts = self._unless_held_back(pages, (it for it in lacking if it.fired.switch not in doubted), peer_now)
        unconfirmed = self._known.unconfirmed(pages, self._restarts.ended_there)
        posts |= self._unless_held_back(pages, unconfirmed, peer_now, is_unconfirmed=True)
        news = [page for page in posts.values() if content(page) not in known]
        self._send([*health, *self._routing.dress(news, alerts, has_ledger=False)])
        self._restarts.posted_from_memory([*news, *pages.held.values()])

    def _unsettled(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """The open pages that the peer lacks, among those that are still being handed over to the ledger."""
        if not self._known:
            return []
        pages = Pages(self._settings, alerts := self._known.alerts(), held)
        lacking = (it for it in self._known.unconfirmed(pages) if it.state != "resolved" and not pages.held_for(it))
        posts = self._unless_held_back(pages, lacking, peer_now, is_unconfirmed=True)
        return self._routing.dress([*posts.values()], alerts, has_ledger=False)

    def _unless_held_back(
        self, pages: Pages, alerts: Iterable[Alert], peer_now: float, is_unconfirmed: bool = False
    ) -> dict[Key, Posted]:
        """Those alerts' last pages. An unconfirmed one has the labels that it will have in the ledger."""
        works = self._repairs.works if self._repairs and is_unconfirmed else []  # the ledger has not barred its events
        posts, worked_on = {}, {work.switch for work in works if not work.peer}
        for alert in (alert for alert in alerts if worked_on.isdisjoint(alert.raised.ends)):
            if not (self._repairs and self._repairs.is_held_back(alert, pages.alerts)):
                page = self._fault(alert, pages.last_of(alert), peer_now)
                posts[key_of(page["labels"])] = as_unconfirmed(page, alert) if is_unconfirmed else page
        return posts

    def _wait_s(self, now: float, is_pressing: bool) -> float:
        """How long after one step the next is due, if no event comes."""
        if self._gnmi and self._gnmi.power.awaits_verdict(now):
            return FIRST_RETRY_S
        is_holding = self._repairs and self._repairs.holds.outlast_maintenance(now)
        is_holding = is_holding or bool(self._gnmi and self._gnmi.power.is_holding(now))
        is_blind = self._tracker.picture().blindness or self._tracker.unsteadiness
        return BLIND_REPEAT_S if is_pressing or is_holding or is_blind else REPEAT_S

    def _await_ledger(self) -> None:
        """Waits until the next step is due, or an event has come, or the ledger is back."""
        if not (known := self._known):
            return super()._await_ledger()
        until = min(time.monotonic() + self._wait_s(time.monotonic(), is_pressing=True), self._health.pages_at)
        while not self._stopped.wait(NEWS_POLL_S) and time.monotonic() < until:
            if known.is_ledger_there or known.alerts() is not self._paged_from:
                return

    def _page_blindness_on_time(self) -> None:
        """Sends the page for blindness, if it falls due while the next step would be waiting for the ledger."""
        health, soon_s = self._health, GIVE_UP_S + 2 * FIRST_RETRY_S
        while health.pages_at - time.monotonic() < soon_s and self._tracker.picture().blind:
            if self._stopped.wait(min(FIRST_RETRY_S, health.pages_at - time.monotonic())):
                return
            if time.monotonic() >= health.pages_at or (self._known and self._known.alerts() is not self._paged_from):
                self._post_from_memory(*self._look())

    def _put_off(self, posts: list[Posted], held: list[Posted], alerts: AlertState, peer_now: float) -> set[Key]:
        """The pages whose ends must wait: see `all_clears`. No new page waits while the peer is asked for its turn."""
        now, are_held = time.monotonic(), {key_of(alert["labels"]) for alert in held}
        ends = {key_of(page["labels"]): unix_s(page["endsAt"]) for page in (*named(FAULT, posts), *named(BLIND, posts))}
        firing = {key for key, end in ends.items() if end > peer_now}
        ended = are_held & ends.keys() - firing
        is_first = not self._knows_turn and named(FAULT, held)  # ahead of need, since a later chance may not come
        if is_first and ended and (new := firing - are_held):  # the ends cannot go with them, before the turn is known
            self._send(self._dressed([page for page in posts if key_of(page["labels"]) in new], alerts))
            are_held |= new
        sets_an_end = self._all_clears.has_news(ended) or named(LOST, held)
        is_due = is_first or (sets_an_end and not self._health.is_peer_slow)
        if is_due and firing <= are_held:
            self._knows_turn = True
            if status := self._status():
                self._all_clears.wait_s = peers_after(status) * self._peer_timeout_s
        return self._all_clears.put_off(ended, now)

    def _ends_dated_ahead(self, waiting: list[Posted], alerts: AlertState, peer_now: float) -> list[Posted]:
        """Dates the ends of the waiting pages that do not yet say that they are over. The peer is first made ready to
        take an earlier end."""
        pages = [page for page in waiting if not is_said_to_be_over(page)]
        with suppress(Undelivered):  # the ends are still posted when they fall due
            self._send_aside(self._dressed(without_ends(pages), alerts))
        exact_now, now = peer_now + self._health.rounded_off_s, time.monotonic()
        return [ending_at(page, exact_now + self._all_clears.left_s(key_of(page["labels"]), now)) for page in pages]

    def _dressed(self, pages: list[Posted], alerts: AlertState) -> list[Posted]:
        return [*self._routing.dress(named(FAULT, pages), alerts), *named(BLIND, pages)]

    def _loss(self, held: list[Posted], peer_now: float) -> list[Posted]:
        if self._tracker.loss and self._knows_turn and not (self._all_clears.wait_s or self._is_lone):
            self._lapse.began_at = max((unix_s(page["startsAt"]) for page in named(LOST, held)), default=None)
        return self._health.loss(self._lapse, self._peer_timeout_s, self._all_clears.wait_s, peer_now, time.monotonic())

    def _confirmed(self, held: list[Posted]) -> AlertState:
        alerts = self._tracker.confirmed_alerts()
        return self._owed.with_recalled(Pages(self._settings, alerts, held)) if self._owed else alerts

    def _due(self, pages: Pages, peer_now: float, unconfirmed: set[str]) -> tuple[list[Alert], list[Alert]]:
        """The alerts that the peer must have: the open ones, and the ended ones that are still owed."""
        alerts = pages.alerts
        due = [alerts.last[switch] for switch in alerts.open]
        if self._repairs:
            if not all(map(pages.held_for, due)) or (self._owed and self._owed.has_unpaged(alerts)):
                self._repairs.catch_up()
            held_back = [alert for alert in due if self._repairs.is_held_back(alert, alerts)]
            pages.unreplaced = {alert.fired.switch for alert in held_back if not pages.held_for(alert)}
            due = [alerts.last[switch] for switch in alerts.open.difference(it.fired.switch for it in held_back)]
        if not self._owed:
            return due, []
        self._owed.note(pages, peer_now, unconfirmed)
        return due, self._owed.settle(alerts)

    def _settle_without_peer(self, is_ledger_there: bool) -> None:
        """Settles what is owed while the peer is away. An alert that ends during its link's maintenance is not owed,
        though the peer returns only after that."""
        if self._owed:
            self._owed.lose_sight()
        if self._owed and is_ledger_there and not self._tracker.picture().stale:
            with suppress(LedgerUnavailable):
                self._owed.settle(self._confirmed([]))
                self._recall_more()

    def _recall_more(self) -> bool:
        """Whether more forgotten alerts were read."""
        for switch in (recalled := self._owed.recall_more() if self._owed else []):
            self._restarts.recalled(switch)
        return bool(recalled)

    def _look(self) -> tuple[list[Posted], float]:
        """Reads the peer, and notes what that shows of it and of the other nodes."""
        try:
            held, peer_now = self._read_peer()
        finally:
            if self._known:
                self._known.note_step(time.monotonic())
        if self._known:
            self._known.note_sight(time.monotonic() - self._health.unseen_s(held, peer_now))
        self._restarts.note(held, peer_now, self._started_at)
        return held, peer_now

    def _read_peer(self) -> tuple[list[Posted], float]:
        """Our open alerts there, and its clock, rounded down: it ignores a resolution that is dated in its future."""
        asked_at = time.monotonic()
        headers, body = self._get(f"{self._url}?{OURS}", self._headers)
        self._health.request_s = time.monotonic() - asked_at
        held = [alert for alert in self._routing.strip(json.loads(body)) if self._is_ours(alert["labels"])]
        peer_now = clock_of(headers)
        self._health.rounded_off_s = min(max(time.time() - peer_now, 0), 1)  # by our clock, as far as the two agree
        return held, peer_now

    def _is_ours(self, labels: dict[str, str]) -> bool:
        """Whether an alert is this hopsight's. Another, with other `notify.labels`, may share the peer."""
        own = {name: labels[name] for name in OWN_LABELS if name in labels}
        return labels == labels_for(self._settings, labels.get("alertname", ""), **own)

    def _faults(
        self, pages: Pages, due: list[Alert], late: list[Alert], ahead: set[Key], peer_now: float
    ) -> tuple[list[Posted], set[Key]]:
        """What to post, with the new pages first; and the pages that are then open at the peer."""
        alerts = pages.alerts
        earlier = pages.held.keys() | (self._restarts.were_open if self._is_lone else ())  # so that it logs them again
        wanted = {key: alerts.last[dict(key)["switch"]] for key in earlier if pages.is_open(dict(key))}
        wanted |= {key_of(pages.last_of(alert)): alert for alert in due}
        self._mitigated = self._repairs.mitigated(self._tracker.picture(), alerts) if self._repairs else {}
        firing = {key: self._fault(alert, dict(key), peer_now) for key, alert in wanted.items()}
        known = {content(alert) for alert in lasting([*pages.held.values()], peer_now)}
        news = {key: alert for key, alert in firing.items() if content(alert) not in known}
        self._left = (news.keys() & pages.held.keys() if self._health.is_peer_slow else set()) - self._left
        owed = {key_of(pages.last_of(alert)): alert for alert in late}
        news |= {key: as_late(self._fault(owed[key], dict(key), peer_now)) for key in owed.keys() - pages.held.keys()}
        unwanted = (page for key, page in pages.held.items() if not (key in wanted or key in owed or key in ahead))
        over = (as_resolved(page, peer_now) for page in unwanted if not is_closing(page))
        in_order = sorted(news.keys() - self._left, key=pages.held.__contains__)
        return [*map(news.__getitem__, in_order), *over], {*wanted, *owed}

    def _told_again(self, pages: Pages, are_open: set[Key], uncleared: list[str], peer_now: float) -> list[Posted]:
        """The ended pages that a restart may have taken from the peer."""
        to_close = self._restarts.to_close(pages, are_open) if self._is_lone else ()
        closing = {key_of(labels): as_closing(self._fault(it, labels, peer_now), peer_now) for it, labels in to_close}
        ends = (each for each in self._restarts.to_resolve(pages, uncleared) if key_of(each[1]) not in closing)
        return [*closing.values(), *(as_resolved(self._fault(it, labels, peer_now), peer_now) for it, labels in ends)]

    @property
    def _is_lone(self) -> bool:
        """Whether the peer is the only one. A clustered peer gets its log back from the others, which may have given
        the all-clear."""
        return len(self._settings.alertmanagers) == 1

    def _fault(self, alert: Alert, labels: dict[str, str], peer_now: float) -> Posted:
        narrowed, readings = self._gnmi.for_page(alert) if self._gnmi else (None, [])
        posted = {
            "labels": labels,
            "annotations": annotations_of(alert, self._mitigated.get(alert.fired.switch), narrowed, readings),
            "startsAt": timestamp(min(alert.raised.at, peer_now)),
            "endsAt": timestamp(peer_now + FIRING_LIFE_S),
        }
        if console := self._settings.console_url:
            page = f"alert/{quote(alert.fired.switch, safe='')}/{alert.fired.seq}"
            posted["generatorURL"] = f"{str(console).rstrip('/')}/#/{page}"
        return posted
