"""Keeps one Alertmanager's warnings in step with the notices. It has its own thread, so that they delay no page."""

import json
import math
import time
from collections.abc import Iterator
from urllib.parse import quote, urlencode

from hopsight.api.coverage import Picture
from hopsight.api.notify.alertmanager import NOTICE, as_resolved, clock_of, endpoint_of, timestamp
from hopsight.api.notify.notifier import Notifier
from hopsight.api.notify.routing import ROUTING, Posted, routing_of
from hopsight.api.repair.keeper import RepairKeeper
from hopsight.api.repair.wiring import Place
from hopsight.api.tracker import Tracker
from hopsight.api.web.host import PORT_TROUBLE
from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import Reason

LOOK_S = 1.0
REPEAT_S = 30.0  # chosen: the longest that a restarted peer is without them, or has their old words
LEAST_GAP_S, GAP_FOR_EACH_S = 1.0, 0.004  # chosen: a large fleet's notices change all the time, and are many to read
LIFE_S = 3600.0  # chosen: they outlast our being down for so long
NAMING = "severity", "kind", "switch", "peer", "host"

Subject = tuple[str, str, str, str]  # the last four of NAMING


class NoticeNotifier(Notifier):
    kind = "alertmanager"
    longest_retry_s = 5.0

    def __init__(
        self, name: str, peer: Alertmanager, settings: Notify, tracker: Tracker, repairs: RepairKeeper
    ) -> None:
        super().__init__(name, peer)
        (self._url, self._headers), self._settings = endpoint_of(peer), settings
        self._tracker, self._repairs = tracker, repairs
        self._told: set[Subject] = set()
        self._told_at = self._renewed_at = -math.inf
        self._has_held = True  # the peer, for all that this node knows

    def _step(self) -> None:
        """While hopsight is blind, nothing is known to have ended."""
        self._pause(max(LOOK_S, self._told_at + LEAST_GAP_S + GAP_FOR_EACH_S * len(self._told) - time.monotonic()))
        if (picture := self._tracker.picture()).blind or self._stopped.is_set():
            return
        is_due = self._has_held and time.monotonic() > self._renewed_at + REPEAT_S
        if not is_due and dict(self._wanted(picture)).keys() == self._told:
            return
        query = urlencode({"filter": ["source=hopsight", f"alertname={NOTICE}"]}, doseq=True)
        headers, body = self._get(f"{self._url}?{query}", self._headers)
        if (picture := self._tracker.picture()).blind:  # anew, since that may have taken seconds
            return
        wanted, peer_now = dict(self._wanted(picture)), clock_of(headers)
        held = [(subject, alert) for alert in json.loads(body) if (subject := self._subject_of(alert["labels"]))]
        news = [self._warning(each, *wanted[each], {}, peer_now) for each in wanted.keys() - dict(held).keys()]
        for subject, alert in held:
            if subject not in wanted and not _is_out_of_sight(subject[1], picture):
                news.append(as_resolved(alert, peer_now))
            elif subject in wanted and is_due:
                news.append(self._warning(subject, *wanted[subject], alert, peer_now))
        if news:
            self._post(self._url, self._headers, json.dumps(news).encode())
        self._clear_trouble()
        self._told, self._told_at, self._has_held = set(wanted), time.monotonic(), bool(wanted or held)
        self._renewed_at = self._told_at if is_due else self._renewed_at

    def _wanted(self, picture: Picture) -> Iterator[tuple[Subject, tuple[str, list[Place]]]]:
        """A bad cable is a ticket of its own, so such a notice gives a warning for each of its hosts."""
        muted = {"blind", *self._settings.muted_notices}
        for notice in () if "*" in muted else self._repairs.besides_alerts(picture, 0, 0):
            if notice.source not in ("notice", "queue") or notice.kind in muted:
                continue
            places, has_hosts = [Place(*place[:2]) for place in notice.places], notice.places[0][2]
            if has_hosts and notice.kind in PORT_TROUBLE:
                yield from (((notice.kind, notice.switch, "", p.peer or ""), (notice.text, [p])) for p in places)
            else:
                yield (notice.kind, notice.switch, "" if has_hosts else places[0].peer or "", ""), (notice.text, places)

    def _labels(self, subject: Subject) -> dict[str, str]:
        own = dict(zip(NAMING, ("warning", *subject), strict=True), alertname=NOTICE, source="hopsight")
        return {name: value for name, value in (self._settings.labels | own).items() if value}

    def _subject_of(self, labels: dict[str, str]) -> Subject | None:
        """None if it is another hopsight's."""
        kind, switch, peer, host = (labels.get(name, "") for name in NAMING[1:])
        added = {ROUTING, *labels.get(ROUTING, "").split(",")}
        own = {name: value for name, value in labels.items() if name not in added}
        return (kind, switch, peer, host) if own == self._labels((kind, switch, peer, host)) else None

    def _warning(self, subject: Subject, text: str, places: list[Place], held: Posted, peer_now: float) -> Posted:
        (kind, switch, peer, host), known, own = subject, self._repairs.last_labels, self._labels(subject)
        if held:
            labels, annotations = held["labels"], held["annotations"]
        else:
            scope = "link" if peer in known.wiring.fabric.number else "host_port" if places[0].peer else "switch"
            added, annotations = routing_of(
                known, self._settings, switch, "prober" if kind == "prober_loss" else scope, places
            )
            labels = added | own | {ROUTING: ",".join(sorted(added.keys() - own.keys()))}
        posted = {
            "labels": labels,
            "annotations": annotations | {"summary": f"{switch}: {text}"},
            "startsAt": held.get("startsAt") or timestamp(peer_now),
            "endsAt": timestamp(peer_now + LIFE_S),
        }
        if (console := self._settings.console_url) and kind != "prober_loss":
            page = f"host/{quote(host, safe='')}" if host else f"switch/{quote(switch, safe='')}"
            posted["generatorURL"] = f"{str(console).rstrip('/')}/#/{page}"
        return posted


def _is_out_of_sight(switch: str, picture: Picture) -> bool:
    return switch in picture.fabric.number and picture.reasons[picture.fabric.number[switch]] == Reason.blind
