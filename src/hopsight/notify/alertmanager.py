"""Keeps one Alertmanager in step with the ledger.

It is told each switch's present state, since it forgets everything when it restarts. Whatever else of ours it holds is
resolved. Every api node does this at once, so the loss of one delays nothing.

The peer believes whichever post reaches it last. So a fault that it already holds is not posted again, and a node with
a slow path to it leaves changes of wording to the others, if they make them.

Each alert, and each growth of one, is posted under labels of its own (see `pages`), so the peer pages again, even past
a silence of the page before. The earlier pages stay open there, in today's words, until the alert resolves: their end
would read as an all-clear. A peer that restarts forgets what it held, so it is then told the recent resolutions again.
A lone peer that has crashed no longer knows whom it told of a page, and so would tell nobody of its end. A page that
ended while it was away is therefore opened there again for a moment, in words that say that it is over.
A critical alert that ended before any peer had it is posted late: see `owed`.

After a restore the ledger holds alerts as open that may have ended long ago. One of those that the peer lacks is posted
only once the localizer stands by it. The ledger also lacks alerts whose faults may go on. The peer keeps each of those,
worded as in doubt, until it has fired again, or hopsight has watched its switch for as long as an all-clear takes.
"""

import heapq
import json
import math
import threading
import time
from contextlib import suppress
from urllib.parse import quote, urlencode

from hopsight.base.config import Alertmanager, Notify
from hopsight.ledger.alerts.state import CLAIMS, Alert, AlertState
from hopsight.ledger.alerts.summaries import PAGE
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import GIVE_UP_S
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify.all_clears import AllClears, Lapse, ending_at, is_said_to_be_over, peers_after, without_ends
from hopsight.notify.notifier import FIRST_RETRY_S, REQUEST_S, Caller, Notifier, Undelivered, clock_of
from hopsight.notify.owed import LOOK_S, Owed
from hopsight.notify.pages import ALERT_SEQ, OWN_LABELS, Pages, annotations_of, as_late, as_unconfirmed
from hopsight.notify.posted import (
    BLIND,
    FAULT,
    HEARTBEAT,
    LOST,
    NOTICE,
    PAUSED,
    Key,
    Posted,
    as_resolved,
    content,
    key_of,
    labels_for,
    named,
    timestamp,
    unix_s,
)
from hopsight.notify.routing import Routing
from hopsight.repair.gnmi.watch import SwitchWatch
from hopsight.repair.keeper import RepairKeeper
from hopsight.repair.wiring import Place
from hopsight.security.tokens import bearer
from hopsight.stand_in.stand_in import StandIn
from hopsight.status.tracker import Tracker

REPEAT_S = 5.0  # so also how long a restarted Alertmanager may be without the open alerts
FIRING_LIFE_S = 86_400.0  # long, or our being down would read as every switch being clean again
RENEWED_S = 3600.0
SLOW_S = 0.5
HEARTBEAT_LIFE_S = 60.0
BLIND_FOR_S = 2 * REPEAT_S + 2  # two heartbeats missed; longer than a store's or a localizer's failover
BLIND_REPEAT_S = 1.0
REQUESTS_FOR_A_BEAT = 4  # at a slow peer, from the reading that dates one heartbeat until the next has landed
BEAT_OVERDUE_S = BLIND_FOR_S - REQUEST_S - 2 * FIRST_RETRY_S  # one that is sent then still lands in time
KEPT_S = 30.0  # as long as an alert stays open without its loss
MOST_CLEARED = 200  # chosen: switches whose resolutions are repeated in one post, which a page may share
SAME_MOMENT_S = 0.1
IN_DOUBT = "The ledger has lost this alert, and hopsight is checking whether its fault goes on. It said: "
OVER_LONG_AGO = "This is over. It may have ended while Alertmanager was away."
TO_CLOSE = "This is over, and is sent again only because Alertmanager has restarted. Its all-clear follows. It said: "
TO_CLOSE_S = 5.0  # chosen: several of the shipped route's `group_interval`
OURS = urlencode({"filter": ["source=hopsight", f"alertname!={NOTICE}"]}, doseq=True)  # for those, see notices.py


class AlertmanagerNotifier(Notifier):
    kind = "alertmanager"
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
        (self._url, self._headers), self._settings = endpoint_of(peer), settings
        self._history, self._tracker, self._routing = history, tracker, Routing(settings, repairs)
        self._repairs, self._owed, self._mitigated = repairs, owed, dict[str, str]()
        self._all_clears, self._peer_timeout_s = AllClears(), peer.peer_timeout_s
        self._stand_in, self._lapse, self._gnmi = stand_in, lapse or Lapse(), gnmi
        self._lapse_moves_at = math.inf
        self._knows_turn = False  # the peer has been asked for its turn in its cluster
        self._saw_at = time.monotonic()  # when this node was last not blind
        self._expects_beat = True  # at the peer: for all that this node knows, one of them sees
        self._pages_at = math.inf  # unless a node sees before then
        self._rounded_off_s = 0.0  # of the peer's clock, at the last reading
        self._request_s = 0.0  # how long the peer took to answer, at the last reading
        self._beat_due_at, self._peer_ahead_s = math.inf, 0.0  # the next heartbeat at the latest; the peer's clock
        self._left: set[Key] = set()  # the alerts whose rewording it has just left to the other nodes
        self._borne_out: set[tuple[int, str]] = set()  # restored alerts, each with the ledger's generation
        self._watched_s: dict[str, float] = {}  # for how long each lost alert's switch has been in view
        self._told: tuple[str, int] | None = None  # the peer's `_start_of`, and the ledger's generation
        self._cleared: dict[str, int] = {}  # for each switch, the `seq` up to which it has since had the resolutions
        self._may_have_paged: set[str] = set()  # hopsight's own alerts whose end it has not had since
        self._were_open: set[Key] = set()  # the pages there after the last post
        self._stepped = 0, 0.0  # that loss, and the time, at the last step

    def start(self) -> None:
        super().start()
        threading.Thread(target=self._beat_if_overdue, name=f"{self.kind}-{self.name}-beat", daemon=True).start()

    def _beat_if_overdue(self) -> None:
        """Sends a heartbeat when a slow peer makes the next step's too late. Only one is added: the peer may be
        busy."""
        while not self._stopped.wait(FIRST_RETRY_S):
            with suppress(Exception):  # the steps report what is wrong
                if time.monotonic() >= self._beat_due_at and not self._tracker.picture().blindness:
                    self._beat_due_at, peer_now = math.inf, time.monotonic() + self._peer_ahead_s
                    body = json.dumps([self._heartbeat(peer_now, peer_now)]).encode()
                    self._call("POST", self._url, self._headers | {"content-type": "application/json"}, body)

    def _step(self) -> None:
        # The ledger is read only once the peer has answered. So nothing stale piles up at a peer that is paused,
        # and what the peer held but the ledger has not is surely over.
        asked_at = time.monotonic()
        try:
            held, peer_now = self._read_peer()
        except Undelivered:
            self._settle_without_peer()
            raise
        # This comes first, since a switch leaves that list only once the ledger has its events.
        unconfirmed = self._stand_in.unsettled_switches if self._stand_in else set()
        try:
            pages = Pages(self._settings, alerts := self._confirmed(held), held)
            due, late = self._due(pages, peer_now, unconfirmed)
        except LedgerUnavailable:
            held, peer_now = self._read_peer()  # anew, since that took seconds
            self._send([*self._unconfirmed(held, peer_now), *self._own_health(held, peer_now)])
            self._page_on_time()
            raise
        kept = self._kept(pages) - unconfirmed
        doubted = kept | self._doubted(pages, kept) | unconfirmed
        is_just_back = False
        if (told := (_start_of(held), alerts.lineage.current.id)) != self._told:
            if not self._told or told[0] != self._told[0]:
                is_just_back = not told[0] or peer_now - unix_s(told[0]) < TO_CLOSE_S  # or another node has seen to it
                self._may_have_paged = {BLIND, PAUSED, LOST}
            self._told, self._cleared = told, {}
        faults, are_open = self._faults(pages, due, late, peer_now)
        uncleared = self._uncleared(alerts, doubted.union(alert.fired.switch for alert in late))
        closing = self._to_close(pages, are_open, peer_now) if is_just_back else {}
        ends = self._resolved_again(pages, uncleared, peer_now)
        faults += [*closing.values(), *(end for end in ends if key_of(end["labels"]) not in closing)]
        faults = [fault for fault in faults if fault["labels"].get("switch") not in doubted]
        faults += _renewed([alert for alert in named(FAULT, held) if alert["labels"].get("switch") in kept], peer_now)
        health = [*self._own_health(held, peer_now), *self._pause_notice(held, peer_now)]
        waiting = self._put_off([*faults, *health], held, alerts, peer_now)
        health += self._loss(held, peer_now)  # now that the peer's turn is known
        over = self._health_resolved_again(alerts, [*held, *health], peer_now)
        faults, health = ([each for each in own if key_of(each["labels"]) not in waiting] for own in (faults, health))
        ending = self._ends_dated_ahead([page for page in held if key_of(page["labels"]) in waiting], alerts, peer_now)
        faults, health = faults + named(FAULT, ending), health + named(BLIND, ending)
        self._send([*self._routing.dress(faults, alerts), *health, *over])
        self._may_have_paged -= {alert["labels"]["alertname"] for alert in over}
        self._cleared |= {switch: alerts.last[switch].last.seq for switch in uncleared}
        self._were_open = are_open
        is_holding = self._repairs and self._repairs.holds.outlast_maintenance(asked_at)
        is_holding = is_holding or bool(self._gnmi and self._gnmi.power.is_holding(asked_at))
        is_blind = self._tracker.picture().blindness or self._tracker.unsteadiness
        is_pressing = self._left or doubted or is_holding or is_blind
        next_at = asked_at + (BLIND_REPEAT_S if is_pressing else REPEAT_S)
        if self._owed and len(uncleared) < MOST_CLEARED:
            self._owed.forget_unowed()
        if self._recall_more() or late:
            next_at = time.monotonic() + LOOK_S
        next_at = min(next_at, self._pages_at, self._all_clears.next_at, self._lapse_moves_at)
        self._history.alerts(alerts.cursor, max(0.0, next_at - time.monotonic()), limit=1)

    def _unconfirmed(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """The pages that the ledger does not have yet, under the labels that they will have. Their ends wait for it."""
        if not (self._stand_in and self._stand_in.knows_the_past and (events := self._stand_in.events)):
            return []
        pages, posts = Pages(self._settings, alerts := self._stand_in.alerts(), held), []
        if self._owed:
            self._owed.note(pages, peer_now)
        works = self._repairs.works if self._repairs else []  # a localizer that was cut off may not know of them
        worked_on = {work.switch for work in works if not work.peer}
        current = (event for event in events if self._stand_in.is_current(event.switch))
        claims = {(event.switch, event.seq) for event in current if event.state in CLAIMS}
        for alert in (alert for switch in {switch for switch, _ in claims} for alert in alerts.alerts_of(switch)):
            is_new = (alert.raised.switch, alert.raised.seq) in claims and worked_on.isdisjoint(alert.raised.ends)
            if is_new and not (self._repairs and self._repairs.is_held_back(alert, alerts)):
                posts.append(as_unconfirmed(self._fault(alert, pages.last_of(alert), peer_now), alert))
        known = set(map(content, pages.held.values()))
        return self._routing.dress([page for page in posts if content(page) not in known], alerts, has_ledger=False)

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
        is_due = is_first or (sets_an_end and self._request_s <= SLOW_S)
        if is_due and firing <= are_held:
            self._knows_turn = True
            with suppress(Undelivered, ValueError):  # a proxy may pass only the alerts
                status = json.loads(self._get(f"{self._url.removesuffix('alerts')}status", self._headers)[1])
                self._all_clears.wait_s = peers_after(status) * self._peer_timeout_s
        return self._all_clears.put_off(ended, now)

    def _ends_dated_ahead(self, waiting: list[Posted], alerts: AlertState, peer_now: float) -> list[Posted]:
        """Dates the ends of the waiting pages that do not yet say that they are over. The peer is first made ready to
        take an earlier end."""
        pages = [page for page in waiting if not is_said_to_be_over(page)]
        if opened := without_ends(pages):
            with suppress(Undelivered):  # the ends are still posted when they fall due
                body = json.dumps(self._dressed(opened, alerts))
                self._call("POST", self._url, self._headers | {"content-type": "application/json"}, body.encode())
        exact_now, now = peer_now + self._rounded_off_s, time.monotonic()
        return [ending_at(page, exact_now + self._all_clears.left_s(key_of(page["labels"]), now)) for page in pages]

    def _dressed(self, pages: list[Posted], alerts: AlertState) -> list[Posted]:
        return [*self._routing.dress(named(FAULT, pages), alerts), *named(BLIND, pages)]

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
            due = [alert for alert in due if not self._repairs.is_held_back(alert, alerts)]
        if not self._owed:
            return due, []
        self._owed.note(pages, peer_now, unconfirmed)
        return due, self._owed.settle(alerts)

    def _settle_without_peer(self) -> None:
        """Settles what is owed while the peer is away. An alert that ends during its link's maintenance is not owed,
        though the peer returns only after that."""
        if self._owed:
            self._owed.lose_sight()
        if self._owed and not self._tracker.picture().stale:
            with suppress(LedgerUnavailable):
                self._owed.settle(self._confirmed([]))
                self._recall_more()

    def _recall_more(self) -> bool:
        """Whether more forgotten alerts were read. The peer may lack their ends, if not their pages."""
        for switch in (recalled := self._owed.recall_more() if self._owed else []):
            self._cleared.pop(switch, None)
        return bool(recalled)

    def _page_on_time(self) -> None:
        """Sends the page for blindness, if it falls due while the next step would be waiting for the ledger."""
        while self._pages_at - time.monotonic() < GIVE_UP_S + 2 * FIRST_RETRY_S and self._tracker.picture().blind:
            if self._stopped.wait(min(FIRST_RETRY_S, self._pages_at - time.monotonic())):
                return
            if time.monotonic() >= self._pages_at:
                self._send(self._own_health(*self._read_peer()))

    def _send(self, alerts: list[Posted]) -> None:
        if alerts:
            self._post(self._url, self._headers, json.dumps(alerts).encode())
        else:
            self._clear_trouble()

    def _read_peer(self) -> tuple[list[Posted], float]:
        """Our open alerts there, and its clock, rounded down: it ignores a resolution that is dated in its future."""
        asked_at = time.monotonic()
        headers, body = self._get(f"{self._url}?{OURS}", self._headers)
        self._request_s = time.monotonic() - asked_at
        held = [alert for alert in self._routing.strip(json.loads(body)) if self._is_ours(alert["labels"])]
        peer_now = clock_of(headers)
        self._rounded_off_s = min(max(time.time() - peer_now, 0), 1)  # by our clock, as far as the two agree
        return held, peer_now

    def _is_ours(self, labels: dict[str, str]) -> bool:
        """Whether an alert is this hopsight's. Another, with other `notify.labels`, may share the peer."""
        own = {name: labels[name] for name in OWN_LABELS if name in labels}
        return labels == labels_for(self._settings, labels.get("alertname", ""), **own)

    def _kept(self, pages: Pages) -> set[str]:
        """The switches whose alert at the peer is newer than what the ledger has gone back to."""
        alerts, held = pages.alerts, [*pages.held.values()]
        if not (loss := alerts.lineage.last_loss or _begun_since(held, alerts.lineage)):
            return set()
        if alerts.cursor > PAGE:  # so an alert that is not in memory may have ended before this node started
            for switch in {alert["labels"].get("switch") for alert in held}.difference(alerts.last):
                alerts = self._history.alert_reader.with_past(alerts, switch)
        now, (known, stepped_at) = time.monotonic(), self._stepped
        pages = Pages(self._settings, alerts, held)
        lost = {alert["labels"].get("switch") for alert in held if _is_lost(pages, alert, loss)}
        if known != loss.id:
            self._watched_s, stepped_at = {}, now
        self._stepped, picture = (loss.id, now), self._tracker.picture()
        watched = set() if picture.blind or not lost else lost.difference(picture.out_of_view)
        if watched and self._repairs:
            parts = {Place(page["labels"].get("switch", ""), page["annotations"].get("peer")) for page in held}
            watched -= self._repairs.taken_out(parts, loss)
        is_news = self._tracker.loss or not loss.lost
        for switch in lost if is_news else lost - watched:  # an old loss counts only for what is out of view
            self._watched_s.setdefault(switch, 0.0)
        for switch in watched & self._watched_s.keys():
            self._watched_s[switch] += min(now - stepped_at, REPEAT_S)
        return {switch for switch in lost if self._watched_s.get(switch, math.inf) <= KEPT_S}

    def _doubted(self, pages: Pages, kept: set[str]) -> set[str]:
        """The switches of which the peer is told nothing yet. If it holds an alert, it never heard of its end."""
        generation, restored = pages.alerts.lineage.current.id, pages.alerts.restored()
        if not restored:
            return set()
        known = {switch for switch in restored if pages.held_for(pages.alerts.last[switch])}
        known |= restored.intersection(self._tracker.picture().standing) - kept  # that may be said of the lost alert
        self._borne_out |= {(generation, switch) for switch in known}
        return {switch for switch in restored if (generation, switch) not in self._borne_out}

    def _faults(
        self, pages: Pages, due: list[Alert], late: list[Alert], peer_now: float
    ) -> tuple[list[Posted], set[Key]]:
        """What to post, and the pages that are then open at the peer."""
        alerts = pages.alerts
        earlier = pages.held.keys() | (self._were_open if self._is_lone else ())  # so that it logs them again
        wanted = {key: alerts.last[dict(key)["switch"]] for key in earlier if pages.is_open(dict(key))}
        wanted |= {key_of(pages.last_of(alert)): alert for alert in due}
        self._mitigated = self._repairs.mitigated(self._tracker.picture(), alerts) if self._repairs else {}
        firing = {key: self._fault(alert, dict(key), peer_now) for key, alert in wanted.items()}
        known = {content(alert) for alert in _lasting([*pages.held.values()], peer_now)}
        news = {key: alert for key, alert in firing.items() if content(alert) not in known}
        self._left = (news.keys() & pages.held.keys() if self._request_s > SLOW_S else set()) - self._left
        owed = {key_of(pages.last_of(alert)): alert for alert in late}
        news |= {key: as_late(self._fault(owed[key], dict(key), peer_now)) for key in owed.keys() - pages.held.keys()}
        unwanted = (page for key, page in pages.held.items() if not (key in wanted or key in owed))
        over = (as_resolved(page, peer_now) for page in unwanted if not _is_to_close(page))
        return [*(news[key] for key in news.keys() - self._left), *over], {*wanted, *owed}

    @property
    def _is_lone(self) -> bool:
        """Whether the peer is the only one. A clustered peer gets its log back from the others, which may have given
        the all-clear."""
        return len(self._settings.alertmanagers) == 1

    def _to_close(self, pages: Pages, are_open: set[Key], peer_now: float) -> dict[Key, Posted]:
        """The pages that a peer had before it restarted and that have ended since, dated to lapse there."""
        forgotten = self._were_open - are_open - pages.held.keys() if self._is_lone else set()
        posts: dict[Key, Posted] = {
            key: self._fault(alert, labels, peer_now) | {"endsAt": timestamp(peer_now + TO_CLOSE_S)}
            for switch in {dict(key)["switch"] for key in forgotten}
            for alert in pages.alerts.alerts_of(switch)
            for labels in pages.ended(alert)
            if (key := key_of(labels)) in forgotten
        }
        for page in posts.values():
            page["annotations"]["summary"] = TO_CLOSE + page["annotations"]["summary"]
        return posts

    def _uncleared(self, alerts: AlertState, undecided: set[str]) -> list[str]:
        """The switches with events since the peer last had their resolutions, the latest in the ledger first."""
        changed = (switch for switch, alert in alerts.last.items() if alert.last.seq != self._cleared.get(switch))
        return heapq.nlargest(MOST_CLEARED, set(changed) - undecided, key=lambda switch: alerts.claimed.get(switch, 0))

    def _resolved_again(self, pages: Pages, switches: list[str], peer_now: float) -> list[Posted]:
        """The ended pages that the peer does not hold: it may have forgotten them before it told the pager of their
        end. One that would make the peer repeat an open page waits for that to end, unless it was just open itself."""
        return [
            as_resolved(self._fault(alert, labels, peer_now), peer_now)
            for switch in switches
            for alert in pages.alerts.alerts_of(switch)
            for labels in pages.ended(alert)
            if (key := key_of(labels)) not in pages.held and (key in self._were_open or not pages.has_open_twin(labels))
        ]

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

    def _own_health(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """The page for hopsight's blindness, or its heartbeat. A node that is cut off cannot know whether another sees.
        The other's heartbeat at the peer tells it."""
        blindness, now, self._pages_at = (picture := self._tracker.picture()).blindness, time.monotonic(), math.inf
        exact_now, unsteadiness = peer_now + self._rounded_off_s, self._tracker.unsteadiness
        if unsteadiness and not blindness:  # a moment of sight is neither a heartbeat nor the end of the page
            self._beat_due_at = math.inf
            return []
        if not blindness:
            self._saw_at, self._expects_beat = now, True
            over = (as_resolved(alert, peer_now) for alert in named(BLIND, held) if not picture.pause)
            next_is_late_s = max(0.0, REQUESTS_FOR_A_BEAT * self._request_s + 1 - BLIND_FOR_S)
            self._beat_due_at, self._peer_ahead_s = now + next_is_late_s + BEAT_OVERDUE_S, exact_now - now
            return [self._heartbeat(peer_now, exact_now + next_is_late_s), *over]
        ages_s = [exact_now - unix_s(alert["endsAt"]) + HEARTBEAT_LIFE_S for alert in named(HEARTBEAT, held)]
        if self._expects_beat and not ages_s:  # the peer has restarted, and a node that sees needs time to tell it
            self._saw_at = now
        beat_age_s, unseen_s = min(ages_s, default=math.inf), now - self._tracker.saw_at
        # The last heartbeat before the peer turned slow has no allowance for that.
        silent_s = beat_age_s - max(0.0, REPEAT_S + 2 * self._request_s + 1 - BLIND_FOR_S)
        self._expects_beat = silent_s < BLIND_FOR_S
        if (left_s := BLIND_FOR_S - min(now - self._saw_at, unseen_s, silent_s)) > 0:
            self._pages_at = now + left_s
            # A node that was cut off before this one went blind can learn only here when it did.
            is_news = unseen_s < min(beat_age_s - SAME_MOMENT_S, BLIND_FOR_S)
            return [self._heartbeat(peer_now, exact_now - unseen_s)] if is_news else []
        extent = "blind, so no switch is watched" if picture.blind else "partly blind"
        if self._stand_in and self._stand_in.is_lending:
            extent = "without its ledger, so it says of no switch that it is healthy, and pages faults as unconfirmed"
        summary = f"hopsight is {extent}: {'; '.join(filter(None, (*blindness, unsteadiness)))}"
        page, paged = self._health_alert(BLIND, "critical", summary, peer_now, FIRING_LIFE_S), named(BLIND, held)
        is_slow = self._request_s > SLOW_S
        return [] if any(is_slow or content(old) == content(page) for old in _lasting(paged, peer_now)) else [page]

    def _heartbeat(self, peer_now: float, saw_at: float) -> Posted:
        """The heartbeat alert, whose end tells when the node last saw, by the peer's clock."""
        summary = "hopsight is watching. If this stops, the lack of alerts means nothing."
        return self._health_alert(HEARTBEAT, "none", summary, peer_now, saw_at - peer_now + HEARTBEAT_LIFE_S)

    def _pause_notice(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """The warning for a pause. A person asked for it, so it is no page; but a forgotten pause must show
        somewhere."""
        if pause := self._tracker.picture().pause:
            return [self._health_alert(PAUSED, "warning", f"No switch is watched: {pause}", peer_now, HEARTBEAT_LIFE_S)]
        return [as_resolved(alert, peer_now) for alert in named(PAUSED, held)]

    def _loss(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """The alert for lost writes, which lapses by itself at each peer in its turn. An operator who restored a backup
        need not be woken."""
        self._lapse_moves_at = math.inf
        if not (loss := self._tracker.loss):
            self._lapse.began_at = None
            return []
        if self._knows_turn and not (self._all_clears.wait_s or self._is_lone):
            self._lapse.began_at = max((unix_s(page["startsAt"]) for page in named(LOST, held)), default=None)
        least = peer_now + self._rounded_off_s + HEARTBEAT_LIFE_S
        if (end := self._lapse.not_before(least, self._peer_timeout_s)) > least:
            self._lapse_moves_at = time.monotonic() + max(end - least, SAME_MOMENT_S)
        severity = "warning" if loss.by_operator else "critical"
        return [self._health_alert(LOST, severity, loss.text, peer_now, end + self._all_clears.wait_s - peer_now)]

    def _health_resolved_again(self, alerts: AlertState, standing: list[Posted], peer_now: float) -> list[Posted]:
        """Resolves hopsight's own ended alerts again. A peer that has restarted may have told the pager of hopsight's
        own trouble, and never of its end."""
        if (picture := self._tracker.picture()).blindness or picture.pause or self._tracker.unsteadiness:
            return []
        of_loss = [(LOST, "critical"), (LOST, "warning")] if alerts.lineage.last_loss else []
        return [
            self._health_alert(name, severity, OVER_LONG_AGO, peer_now, 0)
            for name, severity in ((BLIND, "critical"), (PAUSED, "warning"), *of_loss)
            if name in self._may_have_paged and not named(name, standing)
        ]

    def _health_alert(self, alertname: str, severity: str, summary: str, peer_now: float, life_s: float) -> Posted:
        return {
            "labels": labels_for(self._settings, alertname, severity=severity),
            "annotations": {"summary": summary},
            "startsAt": timestamp(peer_now),
            "endsAt": timestamp(peer_now + life_s),
        }


def endpoint_of(peer: Alertmanager) -> tuple[str, dict[str, str]]:
    """The URL of a peer's alerts, and the headers for it."""
    return f"{str(peer.url).rstrip('/')}/api/v2/alerts", bearer(peer.token_file)


def _begun_since(held: list[Posted], lineage: Lineage) -> Generation | None:
    """The present generation, if a page is older. It may follow a loss of which no node knows."""
    current = lineage.current
    return current if any(unix_s(page["startsAt"]) < current.id / 1000 for page in held) else None


def _is_lost(pages: Pages, held: Posted, loss: Generation) -> bool:
    """Whether the page is of events that the ledger no longer has."""
    alerts, labels = pages.alerts, held["labels"]
    if (switch := labels.get("switch")) not in alerts.last:
        return True
    alert = alerts.last[switch]
    is_claimed_since = alerts.claimed.get(switch, 0) > loss.restored_alerts
    if is_claimed_since or int(labels.get(ALERT_SEQ, alert.fired.seq)) < alert.fired.seq:
        return False
    ahead = int(held["annotations"].get("seq", 0)) - alert.last.seq
    if not loss.lost:
        return ahead > 0
    return ahead > 0 or not pages.is_open(labels) if switch in alerts.open else ahead >= 0


def _start_of(held: list[Posted]) -> str:
    """A time that changes when the peer restarts, since for as long as it holds the heartbeat it keeps the first one's
    start."""
    return min((alert["startsAt"] for alert in named(HEARTBEAT, held)), default="")


def _is_to_close(page: Posted) -> bool:
    return str(page["annotations"].get("summary", "")).startswith(TO_CLOSE)


def _lasting(alerts: list[Posted], peer_now: float) -> list[Posted]:
    return [alert for alert in alerts if unix_s(alert["endsAt"]) > peer_now + FIRING_LIFE_S - RENEWED_S]


def _renewed(alerts: list[Posted], peer_now: float) -> list[Posted]:
    """Renews the alerts that are due, or do not yet say that they are in doubt. One that lapsed would read as an
    all-clear."""
    lasting, life = _lasting(alerts, peer_now), {"endsAt": timestamp(peer_now + FIRING_LIFE_S)}
    due = (alert for alert in alerts if alert not in lasting or _in_doubt(alert) != alert["annotations"])
    return [as_resolved(alert, peer_now) | life | {"annotations": _in_doubt(alert)} for alert in due]


def _in_doubt(alert: Posted) -> dict[str, str]:
    summary = alert["annotations"].get("summary", "").removeprefix(IN_DOUBT)
    return {**alert["annotations"], "summary": IN_DOUBT + summary}
