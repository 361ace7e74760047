"""Keeps one Alertmanager in step with the ledger.

It is told each switch's present state, never history: it forgets everything when it restarts, and an old `firing`
would reopen a resolved alert. Whatever else of ours it holds is resolved. Every api node does this at once, so the
loss of one delays nothing.

The peer believes whichever post reaches it last. So a fault that it already holds is not posted again, and a node with
a slow path to it leaves changes of wording to the others, if they make them.

After a restore the ledger holds alerts as open that may have ended long ago. One of those that the peer lacks is posted
only once the localizer stands by it.

A node that is cut off knows that another sees only by its heartbeat at the peer. So that blindness pages on time at a
slow peer too, a second thread sends heartbeats, or looks for them, at a steady pace, and waits for no answer.
"""

import json
import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import partial
from typing import Any, NamedTuple
from urllib.parse import quote

from hopsight.config import Alertmanager, Notify, read_secret
from hopsight.console.notify.courier import JSON, REQUEST_S, Courier, Undelivered
from hopsight.console.tracker import Tracker
from hopsight.console.wording import describe_congestion, describe_event, describe_fault
from hopsight.ledger.alert_state import Alert, AlertState
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.history import History

REPEAT_S = 5.0  # so also how long a restarted Alertmanager may be without the open alerts
FIRING_LIFE_S = 86_400.0  # long, or our being down would read as every switch being clean again
RENEWED_S = 3600.0
SLOW_S = 0.5
HEARTBEAT_LIFE_S = 60.0
BLIND_FOR_S = 12.0  # longer than a store's or a localizer's failover
BLIND_REPEAT_S = 1.0
PULSE_S = 0.75  # a pulse and a request for the heartbeat, and the same for reading it, must fit in BLIND_FOR_S
HEARD_S = BLIND_FOR_S - PULSE_S - REQUEST_S  # a reading begun this long after a heartbeat would show the next
SAME_MOMENT_S = 0.1
PROBES_LISTED = 10
FAULT, BLIND, HEARTBEAT, LOST = "SwitchFault", "HopsightBlind", "HopsightHeartbeat", "HopsightLostWrites"

Posted = dict[str, Any]  # an alert as Alertmanager's API has it


class Reading(NamedTuple):
    asked_at: float
    held: list[Posted]  # our open alerts at the peer
    peer_now: float  # its clock, rounded down: it ignores a resolution that is dated in its future
    answered_at: float
    exact_now: float  # its clock at that moment; by ours, as far as the two agree

    def ahead_s(self) -> float:
        """How far the peer's clock is past `peer_now` by now."""
        return self.exact_now - self.peer_now + time.monotonic() - self.answered_at


class AlertmanagerCourier(Courier):
    kind = "alertmanager"
    longest_retry_s = 1.0

    def __init__(self, name: str, peer: Alertmanager, settings: Notify, history: History, tracker: Tracker) -> None:
        super().__init__(name, peer)
        self._url, self._settings = f"{str(peer.url).rstrip('/')}/api/v2/alerts", settings
        self._history, self._tracker = history, tracker
        token = read_secret(peer.token_file, "token_file").decode() if peer.token_file else None
        self._headers = {"authorization": f"Bearer {token}"} if token else {}
        self._saw_at = time.monotonic()  # when this node was last not blind
        self._expects_beat = True  # at the peer: for all that this node knows, one of them sees
        self._pages_at = math.inf  # unless a node sees before then
        self._reading: Reading | None = None  # the newest
        self._is_unanswered = False  # a reading has failed since
        self._back_at = self._paged_at = -math.inf  # readings begun before either are no ground for a page
        self._is_refused = False  # its last page
        self._left: set[str] = set()  # the switches whose rewording it has just left to the other nodes
        self._borne_out: set[tuple[int, str]] = set()  # restored alerts, each with the ledger's generation

    def start(self) -> None:
        super().start()
        self._on_the_side(self._keep_pulse)

    def _step(self) -> None:
        # The ledger is read only once the peer has answered. So nothing stale piles up at a peer that is paused,
        # and what the peer held but the ledger has not is surely over.
        asked_at, held, peer_now, answered_at, _ = reading = self._read_peer()
        try:
            alerts = self._tracker.confirmed_alerts()
        except LedgerUnavailable:
            self._send([])
            raise
        is_blind = self._tracker.picture().blind
        doubted = self._doubted(alerts, held)
        faults = self._faults(alerts, held, peer_now, answered_at - asked_at > SLOW_S)
        faults = [fault for fault in faults if fault["labels"].get("switch") not in doubted]
        health = [] if is_blind else self._signs_of_sight(held, peer_now, reading.ahead_s())
        self._send([*faults, *health, *self._loss(peer_now)])
        next_at = asked_at + (BLIND_REPEAT_S if self._left or is_blind or doubted else REPEAT_S)
        self._history.alerts(alerts.cursor, max(0.0, next_at - time.monotonic()), limit=1)

    def _send(self, alerts: list[Posted]) -> None:
        if alerts:
            self._post(self._url, self._headers, json.dumps(alerts).encode())
        elif not self._is_refused:
            self._clear_trouble()

    def _keep_pulse(self) -> None:
        while not self._stopped.is_set():
            try:
                self._pulse()
            except Exception as error:  # whatever it was, blindness must still page
                self._note_trouble(error)
                self._stopped.wait(PULSE_S)

    def _pulse(self) -> None:
        """Until it is stopped. A node that has just gone blind sends a last heartbeat."""
        pulse_at, was_blind = time.monotonic(), True
        while not self._stopped.wait(max(0.0, min(pulse_at, self._pages_at) - time.monotonic())):
            is_blind, reading, self._pages_at = self._tracker.picture().blind, self._reading, math.inf
            if time.monotonic() >= pulse_at:
                pulse_at = time.monotonic() + PULSE_S
                if is_blind:
                    self._on_the_side(self._read_peer)
                if reading and not (is_blind and was_blind):
                    unseen_s = (time.monotonic() - self._tracker.saw_at) * is_blind
                    beat = self._heartbeat(reading.peer_now, reading.peer_now + reading.ahead_s() - unseen_s)
                    self._on_the_side(partial(self._tell, [beat]))
                was_blind = is_blind
            if not is_blind:
                self._saw_at, self._expects_beat, self._is_refused = time.monotonic(), True, False
            elif reading and reading.asked_at >= max(self._back_at, self._paged_at):
                age_s = time.monotonic() - reading.asked_at
                if posted := self._own_health(reading.held, reading.peer_now, reading.ahead_s(), age_s):
                    self._page(posted) if _named(BLIND, posted) else self._on_the_side(partial(self._tell, posted))

    def _page(self, posted: list[Posted]) -> None:
        """Not again until a later reading lacks it: on a slow path a second post could land after the resolution."""

        def send() -> None:
            try:
                self._send(posted)
                self._is_refused = False
            except Exception as error:
                self._is_refused = True
                self._note_trouble(error)
            self._paged_at = time.monotonic()

        self._paged_at = math.inf
        self._on_the_side(send)

    def _tell(self, posted: list[Posted]) -> None:
        self._call("POST", self._url, self._headers | JSON, json.dumps(posted).encode())

    def _on_the_side(self, call: Callable[[], object]) -> None:
        def run() -> None:
            with suppress(Exception):  # `_step` makes the same requests, and reports what is wrong
                call()

        threading.Thread(target=run, name=f"{self.kind}-{self.name}-pulse", daemon=True).start()

    def _read_peer(self) -> Reading:
        asked_at = time.monotonic()
        try:
            headers, body = self._get(f"{self._url}?filter={quote('source=hopsight')}", self._headers)
        except Undelivered:
            self._is_unanswered = True
            raise
        held = [alert for alert in json.loads(body) if self._is_ours(alert["labels"])]
        date, now, last = headers.get("date"), time.monotonic(), self._reading
        peer_now = parsedate_to_datetime(date).timestamp() if date else time.time()
        exact_now = min(max(time.time(), peer_now), peer_now + 1 + now - asked_at)
        reading = Reading(asked_at, held, peer_now, now, exact_now)
        if self._is_unanswered and last and now - last.answered_at > REQUEST_S:  # a node that sees was shut out too
            self._back_at = now + PULSE_S + (now - asked_at) + SLOW_S
        if not last or last.asked_at <= asked_at:
            self._reading, self._is_unanswered = reading, False
        return reading

    def _is_ours(self, labels: dict[str, str]) -> bool:
        """Another hopsight, with other `notify.labels`, may share the peer."""
        own = {name: labels[name] for name in ("severity", "switch") if name in labels}
        return labels == self._labels(labels.get("alertname", ""), **own)

    def _doubted(self, alerts: AlertState, held: list[Posted]) -> set[str]:
        """The switches of which the peer is told nothing yet. If it holds an alert, it never heard of its end."""
        generation, restored = alerts.lineage.current.id, alerts.restored()
        paged = {(alert["labels"].get("switch"), alert["labels"].get("severity")) for alert in _named(FAULT, held)}
        known = {switch for switch in restored if (switch, alerts.last[switch].claim.severity) in paged}
        known |= restored.intersection(self._tracker.picture().standing)
        self._borne_out |= {(generation, switch) for switch in known}
        return {switch for switch in restored if (generation, switch) not in self._borne_out}

    def _faults(self, alerts: AlertState, held: list[Posted], peer_now: float, is_slow: bool) -> list[Posted]:
        """Severity is a label, so a warning that becomes critical is a new alert to the peer, and is routed afresh."""
        firing = {switch: self._fault(alerts.last[switch], peer_now) for switch in alerts.open}
        over = [
            alert
            for alert in _named(FAULT, held)
            if alert["labels"] != firing.get(alert["labels"].get("switch"), {}).get("labels")
        ]
        known = {_content(alert) for alert in _lasting(held, peer_now)}
        news = {switch: alert for switch, alert in firing.items() if _content(alert) not in known}
        labels = [alert["labels"] for alert in held]
        self._left = {switch for switch, alert in news.items() if is_slow and alert["labels"] in labels} - self._left
        return [*(news[switch] for switch in news.keys() - self._left), *(_resolved(old, peer_now) for old in over)]

    def _fault(self, alert: Alert, peer_now: float) -> Posted:
        claim = alert.claim
        posted = {
            "labels": self._labels(FAULT, severity=claim.severity, switch=claim.switch),
            "annotations": _annotations(alert),
            "startsAt": _timestamp(min(alert.raised.at, peer_now)),
            "endsAt": _timestamp(peer_now + FIRING_LIFE_S),
        }
        if console := self._settings.console_url:
            page = f"alert/{quote(claim.switch, safe='')}/{alert.fired.seq}"
            posted["generatorURL"] = f"{str(console).rstrip('/')}/#/{page}"
        return posted

    def _signs_of_sight(self, held: list[Posted], peer_now: float, ahead_s: float) -> list[Posted]:
        over = (_resolved(alert, peer_now) for alert in _named(BLIND, held))
        return [self._heartbeat(peer_now, peer_now + ahead_s), *over]

    def _own_health(self, held: list[Posted], peer_now: float, ahead_s: float = 0, age_s: float = 0) -> list[Posted]:
        """By a reading that was begun `age_s` ago. The peer's clock is now `ahead_s` past `peer_now`."""
        blindness, now, exact_now = self._tracker.picture().blindness, time.monotonic(), peer_now + ahead_s
        if not blindness:
            return [self._heartbeat(peer_now, exact_now)]
        ages_s = [exact_now - _unix_s(alert["endsAt"]) + HEARTBEAT_LIFE_S for alert in _named(HEARTBEAT, held)]
        if self._expects_beat and not ages_s:  # the peer has restarted, and a node that sees needs time to tell it
            self._saw_at = now
        beat_age_s, unseen_s = min(ages_s, default=math.inf), now - self._tracker.saw_at
        self._expects_beat = beat_age_s < BLIND_FOR_S
        if (blind_s := min(now - self._saw_at, unseen_s, beat_age_s)) < BLIND_FOR_S:
            self._pages_at = now + BLIND_FOR_S - blind_s
            # A node that was cut off before this one went blind can learn only here when it did.
            is_news = unseen_s < min(beat_age_s - SAME_MOMENT_S, BLIND_FOR_S)
            return [self._heartbeat(peer_now, exact_now - unseen_s)] if is_news else []
        if blind_s - age_s < HEARD_S:
            return []
        summary = f"hopsight is blind, so no switch is watched: {'; '.join(blindness)}"
        page, paged = self._health_alert(BLIND, "critical", summary, peer_now, FIRING_LIFE_S), _named(BLIND, held)
        is_slow = age_s > PULSE_S + SLOW_S
        return [] if any(is_slow or _content(old) == _content(page) for old in _lasting(paged, peer_now)) else [page]

    def _heartbeat(self, peer_now: float, saw_at: float) -> Posted:
        """Its end tells when the node last saw, by the peer's clock."""
        summary = "hopsight is watching. If this stops, the lack of alerts means nothing."
        return self._health_alert(HEARTBEAT, "none", summary, peer_now, saw_at - peer_now + HEARTBEAT_LIFE_S)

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
            "startsAt": _timestamp(peer_now),
            "endsAt": _timestamp(peer_now + life_s),
        }

    def _labels(self, alertname: str, **own: str) -> dict[str, str]:
        labels = self._settings.labels | own | {"alertname": alertname, "source": "hopsight"}
        return {name: value for name, value in labels.items() if value}  # as the peer keeps them


def _named(alertname: str, alerts: list[Posted]) -> list[Posted]:
    return [alert for alert in alerts if alert["labels"]["alertname"] == alertname]


def _lasting(alerts: list[Posted], peer_now: float) -> list[Posted]:
    return [alert for alert in alerts if _unix_s(alert["endsAt"]) > peer_now + FIRING_LIFE_S - RENEWED_S]


def _content(alert: Posted) -> str:
    return json.dumps([alert.get(field) or None for field in ("labels", "annotations", "generatorURL")], sort_keys=True)


def _resolved(alert: Posted, peer_now: float) -> Posted:
    kept = {field: alert[field] for field in ("labels", "annotations", "generatorURL") if field in alert}
    return kept | {"startsAt": _timestamp(min(_unix_s(alert["startsAt"]), peer_now)), "endsAt": _timestamp(peer_now)}


def _annotations(alert: Alert) -> dict[str, str]:
    claim, acknowledgement = alert.claim, alert.acknowledgement
    values = {
        "summary": describe_fault(claim),
        **claim.model_dump(
            include={"kind", "direction", "chip", "peer", "interface", "servers_affected", "traffic_class"}
        ),
        "congestion": describe_congestion(claim),
        "seq": alert.last.seq,
        "probes": " ".join(evidence.probe_id for evidence in alert.evidenced.evidence[:PROBES_LISTED]),
        "acknowledged": describe_event(acknowledgement) if acknowledgement else None,
    }
    return {name: str(value) for name, value in values.items() if value not in (None, "")}


def _timestamp(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat(timespec="milliseconds")


def _unix_s(timestamp: str) -> float:
    return datetime.fromisoformat(timestamp).timestamp()
