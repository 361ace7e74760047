"""Keeps one Alertmanager in step with the ledger.

It is told each switch's present state, never history: it forgets everything when it restarts, and an old `firing`
would reopen a resolved alert. Whatever else of ours it holds is resolved. Every api node does this at once, so the
loss of one delays nothing.

The peer believes whichever post reaches it last. So a fault that it already holds is not posted again, and a node with
a slow path to it leaves changes of wording to the others, if they make them.

Each time an alert grows it is posted under a new `page` label, so the peer pages again, even past a silence of the page
before. The earlier pages stay open there, in today's words, until the alert resolves: their end would read as an
all-clear. A peer that restarts forgets what it held, so it is then told the recent resolutions again.

After a restore the ledger holds alerts as open that may have ended long ago. One of those that the peer lacks is posted
only once the localizer stands by it. The ledger also lacks alerts whose faults may go on. The peer keeps each of those,
worded as in doubt, until it has fired again, or hopsight has watched its switch for as long as an all-clear takes.
"""

import json
import math
import threading
import time
from contextlib import suppress
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from urllib.parse import quote, urlencode

import httpx

from hopsight.api.notify.notifier import FIRST_RETRY_S, REQUEST_S, Notifier, bearer
from hopsight.api.notify.routing import Posted, Routing
from hopsight.api.repair.keeper import RepairKeeper
from hopsight.api.tracker import Tracker
from hopsight.api.wording import describe_congestion, describe_event, describe_fault, describe_growth
from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import CLAIMS, Alert, AlertState
from hopsight.ledger.alerts.summaries import PAGE
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import GIVE_UP_S
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Generation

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
RESOLVED_AGAIN_S = 300.0  # given: as long as Alertmanager asks its clients to repeat a resolution
SAME_MOMENT_S = 0.1
PROBES_LISTED = 10
IN_DOUBT = "The ledger has lost this alert, and hopsight is checking whether its fault goes on. It said: "
FAULT, BLIND, HEARTBEAT, LOST = "SwitchFault", "HopsightBlind", "HopsightHeartbeat", "HopsightLostWrites"
PAUSED, NOTICE = "HopsightPaused", "HopsightNotice"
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
    ) -> None:
        super().__init__(name, peer)
        (self._url, self._headers), self._settings = endpoint_of(peer), settings
        self._history, self._tracker, self._routing = history, tracker, Routing(settings, repairs)
        self._repairs, self._mitigated = repairs, dict[str, str]()
        self._saw_at = time.monotonic()  # when this node was last not blind
        self._expects_beat = True  # at the peer: for all that this node knows, one of them sees
        self._pages_at = math.inf  # unless a node sees before then
        self._rounded_off_s = 0.0  # of the peer's clock, at the last reading
        self._request_s = 0.0  # how long the peer took to answer, at the last reading
        self._beat_due_at, self._peer_ahead_s = math.inf, 0.0  # the next heartbeat at the latest; the peer's clock
        self._left: set[str] = set()  # the alerts whose rewording it has just left to the other nodes
        self._borne_out: set[tuple[int, str]] = set()  # restored alerts, each with the ledger's generation
        self._watched_s: dict[str, float] = {}  # for how long each lost alert's switch has been in view
        self._told: tuple[str | None, float] = None, math.inf  # the peer's `_start_of`, and when, at the last post
        self._stepped = 0, 0.0  # that loss, and the time, at the last step

    def start(self) -> None:
        super().start()
        threading.Thread(target=self._beat_if_overdue, name=f"{self.kind}-{self.name}-beat", daemon=True).start()

    def _beat_if_overdue(self) -> None:
        """As the peer turns slow, the next step's heartbeat comes too late. Only one is added: the peer may be busy."""
        while not self._stopped.wait(FIRST_RETRY_S):
            with suppress(Exception):  # the steps report what is wrong
                if time.monotonic() >= self._beat_due_at and not self._tracker.picture().blindness:
                    self._beat_due_at, peer_now = math.inf, time.monotonic() + self._peer_ahead_s
                    body = json.dumps([self._heartbeat(peer_now, peer_now)]).encode()
                    self._call("POST", self._url, self._headers | {"content-type": "application/json"}, body)

    def _step(self) -> None:
        if self._repairs:
            self._repairs.catch_up_once()
        # The ledger is read only once the peer has answered. So nothing stale piles up at a peer that is paused,
        # and what the peer held but the ledger has not is surely over.
        asked_at = time.monotonic()
        held, peer_now = self._read_peer()
        try:
            alerts = self._tracker.confirmed_alerts()
        except LedgerUnavailable:
            self._send(self._own_health(*self._read_peer()))  # anew, since that took seconds
            self._page_on_time()
            raise
        kept = self._kept(alerts, held)
        doubted = kept | self._doubted(alerts, held, kept)
        faults = self._faults(alerts, held, peer_now, self._request_s > SLOW_S)
        if _start_of(held) != self._told[0]:
            faults += self._resolved_again(alerts, held, peer_now)
        faults = [fault for fault in faults if fault["labels"].get("switch") not in doubted]
        faults += _renewed([alert for alert in _named(FAULT, held) if alert["labels"].get("switch") in kept], peer_now)
        faults = self._routing.dress(faults, alerts)
        self._send(
            [*faults, *self._own_health(held, peer_now), *self._pause_notice(held, peer_now), *self._loss(peer_now)]
        )
        self._told = _start_of(held), peer_now
        is_pressing = self._left or doubted or self._tracker.picture().blindness
        next_at = asked_at + (BLIND_REPEAT_S if is_pressing else REPEAT_S)
        self._history.alerts(alerts.cursor, max(0.0, min(next_at, self._pages_at) - time.monotonic()), limit=1)

    def _page_on_time(self) -> None:
        """If it falls due while the next step would be waiting for the ledger."""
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
        """Another hopsight, with other `notify.labels`, may share the peer."""
        own = {name: labels[name] for name in ("severity", "switch", "page", "after_lost_writes") if name in labels}
        return labels == self._labels(labels.get("alertname", ""), **own)

    def _kept(self, alerts: AlertState, held: list[Posted]) -> set[str]:
        """The switches whose alert at the peer is newer than what the ledger has gone back to."""
        if not (loss := alerts.lineage.last_loss):
            return set()
        if alerts.cursor > PAGE:  # so an alert that is not in memory may have ended before this node started
            for switch in {alert["labels"].get("switch") for alert in _named(FAULT, held)}.difference(alerts.last):
                alerts = self._history.alert_reader.with_past(alerts, switch)
        now, (known, stepped_at) = time.monotonic(), self._stepped
        lost = {alert["labels"].get("switch") for alert in _named(FAULT, held) if self._is_lost(alerts, alert, loss)}
        if known != loss.id:
            self._watched_s, stepped_at = {}, now
        self._stepped, picture = (loss.id, now), self._tracker.picture()
        watched = set() if picture.blind or not lost else lost.difference(picture.out_of_view)
        for switch in lost if self._tracker.loss else lost - watched:  # an old loss counts only for what is out of view
            self._watched_s.setdefault(switch, 0.0)
        for switch in watched & self._watched_s.keys():
            self._watched_s[switch] += min(now - stepped_at, REPEAT_S)
        return {switch for switch in lost if self._watched_s.get(switch, math.inf) <= KEPT_S}

    def _is_lost(self, alerts: AlertState, held: Posted, loss: Generation) -> bool:
        if (switch := held["labels"].get("switch")) not in alerts.last:
            return True
        if alerts.claimed.get(switch, 0) > loss.alerts:
            return False
        ahead = int(held["annotations"].get("seq", 0)) - alerts.last[switch].last.seq
        if switch in alerts.open:
            return ahead > 0 or not self._is_open(alerts, held["labels"])
        return ahead >= 0

    def _doubted(self, alerts: AlertState, held: list[Posted], kept: set[str]) -> set[str]:
        """The switches of which the peer is told nothing yet. If it holds an alert, it never heard of its end."""
        generation, restored = alerts.lineage.current.id, alerts.restored()
        if not restored:
            return set()
        paged = [alert["labels"] for alert in held]
        known = {switch for switch in restored if self._fault_labels(alerts, switch) in paged}
        known |= restored.intersection(self._tracker.picture().standing) - kept  # that may be said of the lost alert
        self._borne_out |= {(generation, switch) for switch in known}
        return {switch for switch in restored if (generation, switch) not in self._borne_out}

    def _faults(self, alerts: AlertState, held: list[Posted], peer_now: float, is_slow: bool) -> list[Posted]:
        over = [alert for alert in _named(FAULT, held) if not self._is_open(alerts, alert["labels"])]
        there = {_key(alert["labels"]): alert["labels"] for alert in _named(FAULT, held)}
        wanted = {key: labels for key, labels in there.items() if self._is_open(alerts, labels)}
        due = alerts.open - self._repairs.held_back(alerts) if self._repairs else alerts.open
        wanted |= {_key(labels): labels for labels in (self._fault_labels(alerts, switch) for switch in due)}
        self._mitigated = self._repairs.mitigated(self._tracker.picture(), alerts) if self._repairs else {}
        firing = {key: self._fault(alerts.last[labels["switch"]], labels, peer_now) for key, labels in wanted.items()}
        known = {_content(alert) for alert in _lasting(held, peer_now)}
        news = {key: alert for key, alert in firing.items() if _content(alert) not in known}
        self._left = (news.keys() & there.keys() if is_slow else set()) - self._left
        return [*(news[key] for key in news.keys() - self._left), *(as_resolved(old, peer_now) for old in over)]

    def _resolved_again(self, alerts: AlertState, held: list[Posted], peer_now: float) -> list[Posted]:
        """Each page of the alerts that ended while the peer was away, or too soon before for it to have told the pager.
        Only once: a repeat that came just after the same switch had fired again would be a false all-clear."""
        since, there = min(self._told[1], peer_now) - RESOLVED_AGAIN_S, {_key(each["labels"]) for each in held}
        recent = (switch for switch, alert in alerts.last.items() if alert.last.at > since)
        ended = (each for switch in recent for each in alerts.alerts_of(switch) if each.state == "resolved")
        pages = {
            _key(labels): as_resolved(self._fault(alert, labels, peer_now), peer_now)
            for alert in ended
            if alert.last.at > since
            for labels in (self._fault_labels(alerts, e.switch, e) for e in alert.events if e.state in CLAIMS)
            if not self._is_open(alerts, labels)
        }
        return [page for key, page in pages.items() if key not in there]

    def _fault_labels(self, alerts: AlertState, switch: str, claim: AlertEvent | None = None) -> dict[str, str]:
        """Other labels make it a new alert to the peer, which is routed and paged afresh: an alert that has grown or
        changed its severity, and one that takes the place of a lost one."""
        claim, loss = claim or alerts.last[switch].claim, str(alerts.loss_before(switch) or "")
        page = str(claim.page or "")
        return self._labels(FAULT, severity=claim.severity, switch=switch, page=page, after_lost_writes=loss)

    def _is_open(self, alerts: AlertState, labels: dict[str, str]) -> bool:
        """Whether they are of an open alert's last page, or of an earlier page with the same severity."""
        if (switch := labels.get("switch")) not in alerts.open:
            return False
        last, any_page = self._fault_labels(alerts, switch), {"page": ""}
        pages = ["", *map(str, range(1, alerts.last[switch].claim.page + 1))]
        return labels | any_page == last | any_page and labels.get("page", "") in pages

    def _fault(self, alert: Alert, labels: dict[str, str], peer_now: float) -> Posted:
        posted = {
            "labels": labels,
            "annotations": _annotations(alert, self._mitigated.get(alert.fired.switch)),
            "startsAt": timestamp(min(alert.raised.at, peer_now)),
            "endsAt": timestamp(peer_now + FIRING_LIFE_S),
        }
        if console := self._settings.console_url:
            page = f"alert/{quote(alert.fired.switch, safe='')}/{alert.fired.seq}"
            posted["generatorURL"] = f"{str(console).rstrip('/')}/#/{page}"
        return posted

    def _own_health(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """A node that is cut off cannot know whether another sees. The other's heartbeat at the peer tells it."""
        blindness, now, self._pages_at = (picture := self._tracker.picture()).blindness, time.monotonic(), math.inf
        exact_now = peer_now + self._rounded_off_s
        if not blindness:
            self._saw_at, self._expects_beat = now, True
            over = (as_resolved(alert, peer_now) for alert in _named(BLIND, held) if not picture.pause)
            next_is_late_s = max(0.0, REQUESTS_FOR_A_BEAT * self._request_s + 1 - BLIND_FOR_S)
            self._beat_due_at, self._peer_ahead_s = now + next_is_late_s + BEAT_OVERDUE_S, exact_now - now
            return [self._heartbeat(peer_now, exact_now + next_is_late_s), *over]
        ages_s = [exact_now - _unix_s(alert["endsAt"]) + HEARTBEAT_LIFE_S for alert in _named(HEARTBEAT, held)]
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
        summary = f"hopsight is {extent}: {'; '.join(blindness)}"
        page, paged = self._health_alert(BLIND, "critical", summary, peer_now, FIRING_LIFE_S), _named(BLIND, held)
        is_slow = self._request_s > SLOW_S
        return [] if any(is_slow or _content(old) == _content(page) for old in _lasting(paged, peer_now)) else [page]

    def _heartbeat(self, peer_now: float, saw_at: float) -> Posted:
        """Its end tells when the node last saw, by the peer's clock."""
        summary = "hopsight is watching. If this stops, the lack of alerts means nothing."
        return self._health_alert(HEARTBEAT, "none", summary, peer_now, saw_at - peer_now + HEARTBEAT_LIFE_S)

    def _pause_notice(self, held: list[Posted], peer_now: float) -> list[Posted]:
        """No page, since a person asked for it; but a pause that is forgotten must show somewhere."""
        if pause := self._tracker.picture().pause:
            return [self._health_alert(PAUSED, "warning", f"No switch is watched: {pause}", peer_now, HEARTBEAT_LIFE_S)]
        return [as_resolved(alert, peer_now) for alert in _named(PAUSED, held)]

    def _loss(self, peer_now: float) -> list[Posted]:
        """It lapses by itself. An operator who restored a backup need not be woken to hear of it."""
        if not (loss := self._tracker.loss):
            return []
        severity = "warning" if loss.by_operator else "critical"
        return [self._health_alert(LOST, severity, loss.text, peer_now, HEARTBEAT_LIFE_S)]

    def _health_alert(self, alertname: str, severity: str, summary: str, peer_now: float, life_s: float) -> Posted:
        return {
            "labels": self._labels(alertname, severity=severity),
            "annotations": {"summary": summary},
            "startsAt": timestamp(peer_now),
            "endsAt": timestamp(peer_now + life_s),
        }

    def _labels(self, alertname: str, **own: str) -> dict[str, str]:
        labels = self._settings.labels | own | {"alertname": alertname, "source": "hopsight"}
        return {name: value for name, value in labels.items() if value}  # as the peer keeps them


def endpoint_of(peer: Alertmanager) -> tuple[str, dict[str, str]]:
    """Its alerts' URL, and the headers for it."""
    return f"{str(peer.url).rstrip('/')}/api/v2/alerts", bearer(peer.token_file)


def clock_of(headers: httpx.Headers) -> float:
    date = headers.get("date")
    return parsedate_to_datetime(date).timestamp() if date else time.time()


def _named(alertname: str, alerts: list[Posted]) -> list[Posted]:
    return [alert for alert in alerts if alert["labels"]["alertname"] == alertname]


def _key(labels: dict[str, str]) -> str:
    return json.dumps(labels, sort_keys=True)


def _start_of(held: list[Posted]) -> str:
    """Changes when the peer restarts, since for as long as it holds the heartbeat it keeps the first one's start."""
    return min((alert["startsAt"] for alert in _named(HEARTBEAT, held)), default="")


def _lasting(alerts: list[Posted], peer_now: float) -> list[Posted]:
    return [alert for alert in alerts if _unix_s(alert["endsAt"]) > peer_now + FIRING_LIFE_S - RENEWED_S]


def _renewed(alerts: list[Posted], peer_now: float) -> list[Posted]:
    """Those that are due, or do not yet say that they are in doubt. One that lapsed would read as an all-clear."""
    lasting, life = _lasting(alerts, peer_now), {"endsAt": timestamp(peer_now + FIRING_LIFE_S)}
    due = (alert for alert in alerts if alert not in lasting or _in_doubt(alert) != alert["annotations"])
    return [as_resolved(alert, peer_now) | life | {"annotations": _in_doubt(alert)} for alert in due]


def _in_doubt(alert: Posted) -> dict[str, str]:
    summary = alert["annotations"].get("summary", "").removeprefix(IN_DOUBT)
    return {**alert["annotations"], "summary": IN_DOUBT + summary}


def _content(alert: Posted) -> str:
    return json.dumps([alert.get(field) or None for field in ("labels", "annotations", "generatorURL")], sort_keys=True)


def as_resolved(alert: Posted, peer_now: float) -> Posted:
    kept = {field: alert[field] for field in ("labels", "annotations", "generatorURL") if field in alert}
    return kept | {"startsAt": timestamp(min(_unix_s(alert["startsAt"]), peer_now)), "endsAt": timestamp(peer_now)}


def _annotations(alert: Alert, mitigated: str | None = None) -> dict[str, str]:
    claim, acknowledgement = alert.claim, alert.acknowledgement
    values = {
        "summary": describe_fault(claim),
        **claim.model_dump(
            include={"kind", "direction", "chip", "peer", "interface", "servers_affected", "traffic_class"}
        ),
        "causes": claim.either and " ".join(dict.fromkeys(cause.kind for cause in claim.either.causes)),
        "suspects": " ".join(claim.suspects) if claim.is_of_group else None,
        "grew": describe_growth(alert.raised),
        "congestion": describe_congestion(claim),
        "mitigated": mitigated,
        "seq": alert.last.seq,
        "probes": " ".join(evidence.probe_id for evidence in alert.evidenced.evidence[:PROBES_LISTED]),
        "acknowledged": describe_event(acknowledgement) if acknowledgement else None,
    }
    return {name: str(value) for name, value in values.items() if value not in (None, "")}


def timestamp(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat(timespec="milliseconds")


def _unix_s(timestamp: str) -> float:
    return datetime.fromisoformat(timestamp).timestamp()
