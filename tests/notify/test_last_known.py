"""What the pager gets while an api node's knowledge is partial. The peer, the ledger and the clock are made by hand."""

import json
import threading
import time
from contextlib import suppress
from email.utils import formatdate
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.config import Alertmanager, Notify, Probing
from hopsight.base.records import AlertEvent
from hopsight.base.repairs import Work
from hopsight.ledger.alerts.state import WITHOUT_LEDGER, AlertState
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify import alertmanager
from hopsight.notify.notifier import Undelivered
from hopsight.notify.posted import FAULT, PAUSED, key_of, timestamp, unix_s
from hopsight.repair import keeper
from hopsight.repair.held_back import is_held_back
from hopsight.status.tracker import Tracker
from tests.repair.conftest import Scene

TOR = "tor-0-1"


class Site:
    """A ledger, and a peer that keeps a held alert's start and tells the pager of each change, as Alertmanager does."""

    def __init__(self) -> None:
        self.now, self.has_quorum, self.is_peer_up, self.scene = 1_000_000.0, True, True, Scene()
        self.monotonic = self.time = lambda: self.now
        self.pager: list[tuple[str, dict]] = []
        self.routed, self.unconfirmed, self.held_back, self.pause = {}, [], False, None
        self.ledger_calls = 0
        self.restart_peer()

    def restart_peer(self) -> None:
        self.held, self.started_at, self.is_peer_up = {}, self.now + 0.5, True

    def append(self, state: str = "firing", **fields: object) -> None:
        self.scene.alert(TOR, state, at=self.now, **fields)

    def run(self, seconds: int, *nodes: "Node") -> None:
        for _ in range(seconds):
            self.now += 1
            for key in [key for key, alert in self.held.items() if unix_s(alert["endsAt"]) <= self.now]:
                self.pager.append(("resolved", self.held.pop(key)["labels"]))
            for node in nodes:
                node.step()

    def pages(self, alertname: str = FAULT) -> list[str]:
        return [status for status, labels in self.pager if labels["alertname"] == alertname]

    def call(self, method: str, url: str, _headers: dict, body: bytes | None) -> httpx.Response:
        if not self.is_peer_up:
            raise Undelivered("refused")
        for alert in json.loads(body or "[]"):
            before = self.held.pop(key := key_of(alert["labels"]), None)
            if is_firing := unix_s(alert["endsAt"]) > self.now:
                self.held[key] = alert | {"startsAt": (before or alert)["startsAt"]}
            if is_firing != bool(before):
                self.pager.append(("firing" if is_firing else "resolved", alert["labels"]))
        said = {"uptime": timestamp(self.started_at)} if url.endswith("status") else [*self.held.values()]
        return httpx.Response(200, headers={"date": formatdate(self.now, usegmt=True)}, json=said)


class Node:
    """An api node's tracker, stand-in and keeper in one, around its notifier."""

    loss = unsteadiness = None
    works = ()
    holds = SimpleNamespace(outlast_maintenance=lambda _: False)

    def __init__(self, site: Site, hears_unconfirmed: bool = True) -> None:
        self.site, self.is_cut_off, self.has_ledger = site, False, True
        self.alerts, self.read_at, self.saw_at = AlertState(), 0.0, 0.0
        self.events = site.unconfirmed if hears_unconfirmed else []
        self.stand_in = SimpleNamespace(knows_the_past=True, is_lending=False, events=self.events)
        self.stand_in.is_current, self.stand_in.alerts = lambda _: True, lambda: self.alerts.followed_by(self.events)
        settings = Notify(alertmanagers={"a": (peer := Alertmanager(url="http://127.0.0.1:1"))})
        history = SimpleNamespace(alerts=lambda *_, limit: None)
        self._notifier = alertmanager.AlertmanagerNotifier(
            "a", peer, settings, history, self, self, None, None, self.stand_in
        )
        self._notifier._call, self._notifier._stopped = site.call, SimpleNamespace(wait=lambda _: True)

    def step(self) -> None:
        self.has_ledger = self.site.has_quorum and not self.is_cut_off
        if self.has_ledger:
            self.alerts, self.read_at, self.saw_at = self.site.scene.alerts, self.site.now, self.site.now
        self.stand_in.unsettled_switches = {event.switch for event in self.events}
        with suppress(LedgerUnavailable, Undelivered):
            self._notifier._step()

    def picture(self) -> SimpleNamespace:
        blind = not self.has_ledger
        return SimpleNamespace(
            blind=blind, blindness=["no ledger"] * blind, pause=self.site.pause, standing=[], out_of_view=[]
        )

    def confirmed_alerts(self) -> AlertState:
        self.site.ledger_calls += 1
        if not self.has_ledger:
            raise LedgerUnavailable
        return self.alerts

    def first_labels(self, offers: list) -> list[dict]:
        return [self.site.routed.setdefault(key_of(own), added) for own, added in offers]

    last_labels = property(lambda self: self.site.scene.labels)

    def is_held_back(self, *_: object) -> bool:
        return self.site.held_back

    def mitigated(self, *_: object) -> dict:
        return {}

    def taken_out(self, *_: object) -> set:
        return set()

    def catch_up(self) -> None:
        """It is always up to date."""

    await_labels = catch_up


@pytest.fixture
def site(monkeypatch) -> Site:
    monkeypatch.setattr(alertmanager, "time", site := Site())
    return site


def unconfirmed(site: Site) -> AlertEvent:
    site.unconfirmed.append(event := AlertEvent(switch=TOR, seq=1, state="firing", kind="loss", at=site.now))
    return event


@pytest.mark.parametrize("why", ["the peer was away", "it was held back"])
def test_a_confirmed_alert_is_paged_without_a_quorum_and_only_once(site, why):
    site.run(3, node := Node(site))
    site.is_peer_up, site.held_back = why != "the peer was away", why == "it was held back"
    site.append()
    site.run(2, node)
    site.has_quorum = False
    site.run(90, node)
    assert not site.pages()
    site.is_peer_up, site.held_back = True, False
    site.run(1, node)
    assert site.pages() == ["firing"]
    site.has_quorum = True
    site.run(10, node)
    assert site.pages() == ["firing"]


def test_a_page_that_waited_for_its_switchs_events_to_be_handed_over_is_not_taken_for_an_ended_one(site):
    site.run(3, node := Node(site))
    site.append()
    site.unconfirmed.append(site.scene.alerts.last[TOR].last.model_copy(update={"seq": 2, "state": "updated"}))
    site.run(1, node)
    site.has_quorum = False
    site.run(2, node)
    assert site.pages() == ["firing"]


def test_a_peer_that_restarts_in_an_outage_gets_its_open_pages_back(site):
    site.append()
    site.run(3, node := Node(site))
    site.has_quorum = False
    site.run(90, node)
    site.restart_peer()
    site.run(1, node)
    assert site.pages() == ["firing", "firing"]


@pytest.mark.parametrize("outage_s", [0, 70], ids=["a heartbeat shows the other node", "it has lapsed"])
def test_a_node_that_missed_an_alerts_end_pages_it_neither_in_the_outage_nor_afterwards(site, outage_s):
    site.append()
    site.run(3, lagging := Node(site), other := Node(site))
    site.run(20, other)
    site.append("resolved")
    site.run(3, other)
    site.has_quorum = False
    site.run(outage_s, other)
    site.run(70, lagging, other)
    site.has_quorum = True
    site.run(20, lagging, other)
    assert site.pages() == ["firing", "resolved"]


def test_a_node_that_is_cut_off_alone_leaves_the_paging_to_the_one_that_sees(site):
    site.held_back = True
    site.append()
    site.run(3, cut_off := Node(site), other := Node(site))
    cut_off.is_cut_off = True
    site.run(20, cut_off, other)
    site.append("resolved")
    site.held_back = False
    site.run(20, cut_off, other)
    assert not site.pages()


def test_no_page_waits_for_a_ledger_that_is_known_to_be_away(site):
    site.run(3, node := Node(site))
    site.has_quorum, site.ledger_calls = False, 0
    unconfirmed(site)
    site.run(20, node)
    assert (site.pages(), site.ledger_calls) == (["firing"], 0)


def test_an_unconfirmed_page_does_not_wait_to_be_handed_over(site):
    site.run(3, node := Node(site))
    unconfirmed(site)
    site.run(1, node)
    assert site.pages() == ["firing"]


@pytest.mark.parametrize("restarts_in_the_outage", [False, True])
def test_an_unconfirmed_page_keeps_its_first_routing_labels(site, restarts_in_the_outage):
    site.scene.labelled, site.has_quorum = {"team=a": ["host-0-1-0"]}, False
    event, node = unconfirmed(site), Node(site)
    site.run(3, node)
    site.scene.labelled = {"team=b": ["host-0-1-0"]}
    if not restarts_in_the_outage:
        site.has_quorum, site.scene.alerts = True, site.scene.alerts.followed_by([event])
        site.unconfirmed.clear()
        site.run(3, node)
        node = Node(site)
    site.restart_peer()
    site.run(3, node)
    assert [labels["team"] for _, labels in site.pager if labels["alertname"] == FAULT] == ["a", "a"]


def test_a_node_that_lacks_an_unconfirmed_event_resolves_its_page_only_after_watching_the_switch(site):
    site.has_quorum = False
    unconfirmed(site)
    site.run(3, Node(site))
    site.has_quorum = True
    site.run(29, replaced := Node(site, hears_unconfirmed=False))
    assert site.pages() == ["firing"]
    site.run(4, replaced)
    assert site.pages() == ["firing", "resolved"]


@pytest.mark.parametrize("earlier", [(), (Generation(id=7, lost=True),)], ids=["first restore", "second restore"])
def test_a_ledger_that_has_gone_back_gives_no_all_clear_before_that_is_noted(site, earlier):
    site.scene.alerts = backup = AlertState(lineage=Lineage((Generation(), *earlier)))
    site.append()
    site.run(3, node := Node(site))
    site.scene.alerts = backup
    site.run(5, node)
    assert site.pages() == ["firing"]


def test_a_warning_stands_until_the_page_that_replaces_it_goes_out(site):
    site.append(severity="warning", page=1)
    site.run(3, node := Node(site))
    site.held_back = True
    site.append("updated", severity="critical", page=2, grew="severity")
    site.run(10, node)
    assert site.pages() == ["firing"]
    site.held_back = False
    site.run(1, node)
    told = [(status, labels["severity"]) for status, labels in site.pager if labels["alertname"] == FAULT]
    assert told == [("firing", "warning"), ("firing", "critical"), ("resolved", "warning")]


def test_the_warning_for_a_pause_does_not_lapse_in_an_outage(site):
    site.pause = "ada has paused probing"
    site.run(3, node := Node(site))
    site.has_quorum = False
    site.run(200, node)
    assert site.pages(PAUSED) == ["firing"]


def test_a_links_maintenance_holds_an_unconfirmed_alert_at_a_node_that_has_missed_events():
    scene, work = Scene(), Work(switch="leaf-0-0", peer=TOR, by="ada", at=50, since=50, after_event=7)
    scene.alert("leaf-0-0", at=60, peer=TOR, note=WITHOUT_LEDGER)
    assert is_held_back(scene.alerts.last["leaf-0-0"], scene.wiring, [work])


def test_gnmi_reviews_the_unconfirmed_alerts_too():
    scene, reviewed = Scene(), []
    scene.alert(TOR)
    tracker = SimpleNamespace(fabric=scene.fabric, alerts=AlertState(), picture=lambda: scene.picture)
    config = SimpleNamespace(probing=Probing(), repair=SimpleNamespace(prometheus=None), apis={})
    gnmi = SimpleNamespace(feed=None, review_power=lambda alerts, *_: reviewed.extend(alerts.open))
    ledger = SimpleNamespace(etcd=None, known_works=None)
    keeper.RepairKeeper(config, ledger, tracker, "api-0", gnmi, lambda: scene.alerts)._review_power()
    assert reviewed == [TOR]


def test_a_page_waits_for_labels_only_so_long(monkeypatch):
    monkeypatch.setattr(keeper, "FIRST_LABELS_S", 0.01)
    repairs, is_read = keeper.RepairKeeper.__new__(keeper.RepairKeeper), threading.Event()
    repairs._has_labels, repairs._read_labels, began_at = False, lambda: is_read.wait(30), time.monotonic()
    repairs.await_labels()
    is_read.set()
    assert time.monotonic() - began_at < 20


def test_an_event_that_was_heard_of_is_known_though_the_quorum_went_before_it_could_be_read():
    def lost(*_: object) -> None:
        raise LedgerUnavailable

    event = AlertEvent(switch=TOR, seq=1, state="firing", kind="loss", at=1)
    tracker = Tracker(None, None, None, SimpleNamespace(await_alerts=lambda *_: [event], alert_state=lost))
    with pytest.raises(LedgerUnavailable):
        tracker._look()
    assert tracker.alerts.open == {TOR}
