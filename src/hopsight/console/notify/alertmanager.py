"""Keeps one Alertmanager in step with the ledger.

It is told each switch's present state, never history: it forgets everything when it restarts, and an old `firing`
would reopen a resolved alert. Every api node does this at once, so the loss of one delays nothing.
"""

import json
import time
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from typing import Any
from urllib.parse import quote

from hopsight.config import Alertmanager, Notify, read_secret
from hopsight.console.notify.courier import Courier
from hopsight.console.tracker import Board, Tracker
from hopsight.console.wording import describe_event, describe_fault
from hopsight.ledger.history import History
from hopsight.records import AlertEvent

REPEAT_S = 5.0  # so also how long a restarted Alertmanager may be without the open alerts
FIRING_LIFE_S = 86_400.0  # long, or our being down would read as every switch being clean again
HEARTBEAT_LIFE_S = 60.0
RESOLVED_REPEATS = 12  # these put right a `firing` that another api node sent late, just before it died
PROBES_LISTED = 10


class AlertmanagerCourier(Courier):
    kind = "alertmanager"
    longest_retry_s = 1.0

    def __init__(self, name: str, peer: Alertmanager, settings: Notify, history: History, tracker: Tracker) -> None:
        super().__init__(name, peer)
        self._url, self._settings = str(peer.url).rstrip("/"), settings
        self._history, self._tracker = history, tracker
        token = read_secret(peer.token_file, "token_file").decode() if peer.token_file else None
        self._headers = {"authorization": f"Bearer {token}"} if token else {}
        self._times_told: dict[str, tuple[int, int]] = {}  # switch -> the seq that resolved it, and how often sent

    def _step(self) -> None:
        # The ledger is read only once the peer has answered. So nothing stale piles up at a peer that is paused,
        # and no time is spent connecting between the read and the write.
        peer_now = self._peer_clock()
        board = self._tracker.current_board()
        resolved = self._resolved_to_tell(board, peer_now)
        alerts = [self._switch_alert(board.last[switch], peer_now) for switch in (*board.open, *resolved)]
        if not self._tracker.picture().blind:
            alerts.append(self._heartbeat(peer_now))
        self._post(f"{self._url}/api/v2/alerts", self._headers, json.dumps(alerts).encode())
        self._times_told |= resolved
        self._history.alerts(board.cursor, REPEAT_S, limit=1)

    def _peer_clock(self) -> float:
        """Alertmanager ignores a resolution dated in its future, so ends go by its clock. This is never ahead of it."""
        date = self._call("GET", f"{self._url}/-/ready", self._headers).headers.get("date")
        return parsedate_to_datetime(date).timestamp() if date else time.time()

    def _resolved_to_tell(self, board: Board, peer_now: float) -> dict[str, tuple[int, int]]:
        """The entries that `_times_told` will have once they are sent."""
        due = {}
        for switch in board.last.keys() - board.open:
            event = board.last[switch][-1]
            seq, times = self._times_told.get(switch, (0, 0))
            times = times if seq == event.seq else 0
            may_still_fire_there = peer_now - event.at < 2 * FIRING_LIFE_S
            if times < RESOLVED_REPEATS and may_still_fire_there:
                due[switch] = event.seq, times + 1
        return due

    def _switch_alert(self, story: list[AlertEvent], peer_now: float) -> dict[str, Any]:
        """The labels are the same for every alert of a switch, so a later one replaces an earlier one."""
        firing, last = story[0], story[-1]
        ends_at = min(last.at, peer_now) if last.state == "resolved" else peer_now + FIRING_LIFE_S
        alert = {
            "labels": self._labels("SwitchFault", severity="critical", switch=firing.switch),
            "annotations": _annotations(story),
            "startsAt": _timestamp(min(firing.at, ends_at, peer_now)),
            "endsAt": _timestamp(ends_at),
        }
        if console := self._settings.console_url:
            alert["generatorURL"] = f"{str(console).rstrip('/')}/#/alert/{quote(firing.switch, safe='')}/{firing.seq}"
        return alert

    def _heartbeat(self, peer_now: float) -> dict[str, Any]:
        return {
            "labels": self._labels("HopsightHeartbeat", severity="none"),
            "annotations": {"summary": "hopsight is watching. If this stops, the lack of alerts means nothing."},
            "startsAt": _timestamp(peer_now),
            "endsAt": _timestamp(peer_now + HEARTBEAT_LIFE_S),
        }

    def _labels(self, alertname: str, **own: str) -> dict[str, str]:
        return self._settings.labels | own | {"alertname": alertname, "source": "hopsight"}


def _annotations(story: list[AlertEvent]) -> dict[str, str]:
    firing = story[0]
    acknowledged = next((event for event in story if event.state == "acknowledged"), None)
    values = {
        "summary": describe_fault(firing),
        "kind": firing.kind,
        "direction": firing.direction,
        "chip": firing.chip,
        "peer": firing.peer,
        "seq": story[-1].seq,
        "probes": " ".join(evidence.probe_id for evidence in firing.evidence[:PROBES_LISTED]),
        "acknowledged": describe_event(acknowledged) if acknowledged else None,
    }
    return {name: str(value) for name, value in values.items() if value not in (None, "")}


def _timestamp(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat(timespec="milliseconds")
