"""Keeps one Alertmanager's warnings in step with the notices. It has its own thread, so that they delay no page."""

import json
import math
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from urllib.parse import quote, urlencode

from hopsight.base.config import Alertmanager, Notify
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.repairs.happening import Happening
from hopsight.notify.notice_ends import Sight, Subject
from hopsight.notify.notifier import Caller, clock_of
from hopsight.notify.peer import PeerNotifier
from hopsight.notify.posted import (
    NOTICE,
    OVER_LONG_AGO,
    LabelSet,
    Posted,
    as_firing,
    as_resolved,
    labels_for,
    timestamp,
)
from hopsight.notify.routing import ROUTING, routing_of
from hopsight.repair.gnmi.views import SOURCE
from hopsight.repair.gnmi.watch import SwitchWatch
from hopsight.repair.host_notices import OF_HOSTS, PORT_TROUBLE
from hopsight.repair.keeper import RepairKeeper
from hopsight.repair.parts import SHUT, Parts
from hopsight.repair.pauses import PAUSE
from hopsight.repair.wiring import Place
from hopsight.status.coverage import STALE_AFTER_S, Picture
from hopsight.status.tracker import Tracker
from hopsight.status.wording import counted

LOOK_S = 1.0
REPEAT_S = 30.0  # chosen: the longest that a restarted peer is without them, or has their old words
LEAST_GAP_S, GAP_FOR_EACH_S = 1.0, 0.004  # chosen: a large fleet's notices change all the time, and are many to read
MOST_RACKS_APART = 200  # chosen: Alertmanager goes through all that it holds for each read, and a page waits for one
RECALL_S = 600.0  # chosen: how often the ledger is asked for warnings that a node sent, and did not live to resolve
ENDED_S = 12.0  # derived: after a restart or a gap in probing, a localizer finds lasting trouble again by then


class NoticeNotifier(PeerNotifier):
    longest_retry_s = 5.0

    def __init__(
        self,
        name: str,
        peer: Alertmanager,
        settings: Notify,
        tracker: Tracker,
        repairs: RepairKeeper,
        caller: Caller | None = None,
        gnmi: SwitchWatch | None = None,
    ) -> None:
        super().__init__(name, peer, caller)
        self._settings, self._tracker, self._repairs, self._gnmi = settings, tracker, repairs, gnmi
        self._told: set[Subject] = set()
        self._gone_s: dict[Subject, float] = {}  # for each warning: how long it has been in sight without its notice
        self._places: dict[Subject, list[Place]] = {}  # that its notice last named
        self._told_at = self._renewed_at = self._looked_at = -math.inf
        self._sent: dict[Subject, LabelSet] = {}  # the warnings that the peer may have passed on, and not their end
        self._recalled_at = -math.inf
        self._has_held = True  # the peer, for all that this node knows

    def _step(self) -> None:
        """Brings the peer's warnings up to date. While hopsight is blind, nothing is known to have ended."""
        self._pause(max(LOOK_S, self._told_at + LEAST_GAP_S + GAP_FOR_EACH_S * len(self._told) - time.monotonic()))
        wanted = self._with_state(picture := self._tracker.picture())
        if not picture.blind and time.monotonic() > self._recalled_at + RECALL_S:
            self._recall()
        ended = self._ended(picture, wanted)
        is_due = self._has_held and time.monotonic() > self._renewed_at + REPEAT_S
        if self._stopped.is_set() or not (is_due or ended or wanted.keys() - self._told):
            return
        query = urlencode({"filter": ["source=hopsight", f"alertname={NOTICE}"]}, doseq=True)
        headers, body = self._get(f"{self._url}?{query}", self._headers)
        wanted = self._with_state(
            picture := self._tracker.picture(), asks=True
        )  # anew, since that may have taken seconds
        ended, peer_now = self._ended(picture, wanted), clock_of(headers)
        held = [(subject, alert) for alert in json.loads(body) if (subject := self._subject_of(alert["labels"]))]
        lacking = self._new({each: wanted[each][1] for each in wanted.keys() - dict(held).keys()}, peer_now)
        news = [as_resolved(alert, peer_now) for subject, alert in held if subject in ended]
        forgotten = {"annotations": {"summary": OVER_LONG_AGO}, "startsAt": timestamp(peer_now)}
        news += (as_resolved(forgotten | {"labels": self._sent[each]}, peer_now) for each in ended - dict(held).keys())
        for subject, alert in (each for each in lacking + held * is_due if each[0] not in ended):
            words = alert["annotations"] | ({"summary": wanted[subject][0]} if subject in wanted else {})
            news.append(as_firing(alert, peer_now) | {"annotations": words})
        self._send(news)
        self._repairs.forget_labels([self._labels(subject) for subject in ended])
        self._told, self._told_at, self._has_held = set(wanted), time.monotonic(), bool(wanted or held)
        self._renewed_at = self._told_at if is_due else self._renewed_at
        sent = self._sent | {subject: alert["labels"] for subject, alert in lacking + held}
        self._await_ends({subject: labels for subject, labels in sent.items() if subject not in ended})

    def _recall(self) -> None:
        """Reads from the ledger which warnings were sent. A peer that has restarted no longer holds what it has passed
        on."""
        with suppress(LedgerUnavailable):
            stored = {each: labels for labels in self._repairs.stored_labels() if (each := self._subject_of(labels))}
            self._await_ends(stored | self._sent)
            self._recalled_at = time.monotonic()

    def _await_ends(self, sent: dict[Subject, LabelSet]) -> None:
        self._sent, self._gone_s = sent, {each: self._gone_s.get(each, 0) for each in sent}

    def _ended(self, picture: Picture, wanted: Mapping[Subject, tuple[str, list[Place]]]) -> set[Subject]:
        """The warnings whose notices have ended. A localizer's first views lack notices that still hold, and nothing
        marks those views. So one that is missing has ended only after ENDED_S in sight."""
        now = time.monotonic()
        seconds, self._looked_at = min(now - self._looked_at, STALE_AFTER_S), now
        sight = Sight(Parts(picture, self._repairs.wiring(picture.fabric), self._tracker.alerts))
        self._places = {each: places for each, places in self._places.items() if each in self._gone_s}
        self._places |= {each: places for each, (_, places) in wanted.items()}

        def is_gone(subject: Subject) -> bool:
            is_muted = not {"*", subject.kind}.isdisjoint(self._settings.muted_notices)
            return subject not in wanted and (is_muted or sight.shows_end_of(subject, self._places.get(subject, ())))

        self._gone_s = {each: gone_s + seconds if is_gone(each) else 0 for each, gone_s in self._gone_s.items()}
        return {subject for subject, gone_s in self._gone_s.items() if gone_s > ENDED_S}

    def _with_state(self, picture: Picture, asks: bool = False) -> dict[Subject, tuple[str, list[Place]]]:
        """The wanted warnings, with one for each page that is held back since its switch is off. If it `asks`, the
        switches say whether each link that is out of use was shut."""
        wanted = dict(self._wanted(picture))
        if not (gnmi := self._gnmi):
            return wanted
        out = {subject: places[0] for subject, (_, places) in wanted.items() if subject.kind in SHUT and asks}
        whys = gnmi.why_out(out.values(), self._repairs.wiring(picture.fabric))
        wanted |= {it: (f"{wanted[it][0]}. {whys[at]}", [at]) for it, at in out.items() if at in whys}
        if {"*", "unreachable"}.isdisjoint(self._settings.muted_notices):
            for switch, why in gnmi.switched_off(self._repairs.all_alerts(), picture).items():
                text = f"{switch}: its alert pages nobody, since by {SOURCE} {why}"
                wanted[Subject("unreachable", switch)] = text, [Place(switch)]
        return wanted

    def _wanted(self, picture: Picture) -> Iterator[tuple[Subject, tuple[str, list[Place]]]]:
        """The warnings that the notices call for. A bad cable is a ticket of its own, so such a notice gives a warning
        for each of its hosts. A large fleet always has thousands of racks with a server that is off or busy, so those
        give one for each pod."""
        muted, fabric = {"blind", *self._settings.muted_notices}, picture.fabric
        is_large, of_pods = (
            len(fabric) - fabric.first_tor > MOST_RACKS_APART,
            defaultdict[Subject, list[Happening]](list),
        )
        for notice in () if "*" in muted or picture.blind else self._repairs.besides_alerts(picture, 0, 0):
            if notice.source not in ("notice", "queue") or notice.kind in muted:
                continue
            if is_large and notice.kind in (*OF_HOSTS, "slow_replies"):
                of_pods[Subject(notice.kind, racks_of=fabric.pods[fabric.number[notice.switch]])].append(notice)
                continue
            places, has_hosts = [Place(*place[:2]) for place in notice.places], notice.places[0][2]
            if has_hosts and notice.kind in (*PORT_TROUBLE, PAUSE):
                yield from (
                    (Subject(notice.kind, p.switch, host=p.peer or ""), (f"{p.switch}: {notice.text}", [p]))
                    for p in places
                )
            else:
                peer = "" if has_hosts else places[0].peer or ""
                yield Subject(notice.kind, notice.switch, peer), (f"{notice.switch}: {notice.text}", places)
        for subject, notices in of_pods.items():
            text = f"{counted(len(notices), 'rack')}, such as {notices[0].switch}: {notices[0].text}"
            yield subject, (text, [Place(*place[:2]) for notice in notices for place in notice.places])

    def _labels(self, subject: Subject) -> dict[str, str]:
        return labels_for(self._settings, NOTICE, severity="warning", **subject._asdict())

    def _subject_of(self, labels: dict[str, str]) -> Subject | None:
        """The subject of a warning with those labels; None if it is another hopsight's."""
        subject, added = (
            Subject._make(labels.get(name, "") for name in Subject._fields),
            labels.get(ROUTING, "").split(","),
        )
        own = {name: value for name, value in labels.items() if name not in (ROUTING, *added)}
        return subject if own == self._labels(subject) else None

    def _new(self, places: Mapping[Subject, list[Place]], peer_now: float) -> list[tuple[Subject, Posted]]:
        """New warnings, without their words. Each has the labels with which it first went to any peer."""
        new = [(subject, self._warning(subject, places[subject], peer_now)) for subject in places]
        firsts = [warning["labels"] for _, warning in new]
        with suppress(LedgerUnavailable):  # it may stand in for a page, so it must go out all the same
            firsts = self._repairs.first_labels([(self._labels(subject), it["labels"]) for subject, it in new])
        return [(subject, warning | {"labels": first}) for (subject, warning), first in zip(new, firsts, strict=True)]

    def _warning(self, subject: Subject, places: list[Place], peer_now: float) -> Posted:
        known, own, (switch, peer) = self._repairs.last_labels, self._labels(subject), places[0]
        switches = known.wiring.fabric.number
        scope = "link" if peer in switches else "host_port" if peer else "switch" if switch in switches else "prober"
        added, annotations = routing_of(known, self._settings, switch, scope, places)
        labels = added | own | {ROUTING: ",".join(sorted(added.keys() - own.keys()))}
        posted = {"labels": labels, "annotations": annotations, "startsAt": timestamp(peer_now)}
        if (console := self._settings.console_url) and switch in switches:
            page = f"host/{quote(subject.host, safe='')}" if subject.host else f"switch/{quote(switch, safe='')}"
            posted["generatorURL"] = f"{str(console).rstrip('/')}/#/{page}"
        return posted
