"""What the pager gets as an api node gains or loses the ledger. The peer and the clock are made by hand."""

import time
from contextlib import suppress
from dataclasses import replace
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import MAX_BATCH
from hopsight.base.repairs import Work
from hopsight.cluster.stand_in import LedgerOrStandIn
from hopsight.ledger.client import LedgerUnavailable
from hopsight.notify.alertmanager import AlertmanagerNotifier
from hopsight.notify.notifier import Undelivered
from hopsight.notify.posted import FAULT, as_resolved
from hopsight.repair.held_back import Holds
from hopsight.repair.keeper import RepairKeeper
from hopsight.stand_in.stand_in import FRESH_S
from tests.api import test_standing_in as standing
from tests.notify.test_last_known import TOR, Node, site, unconfirmed
from tests.repair.conftest import Scene

__all__ = ["site"]


def test_a_node_that_first_reads_the_ledger_in_the_middle_of_a_step_gives_a_page_its_stored_labels(site):
    def call_while_it_reads(*request: object) -> httpx.Response:
        starting.has_ledger, starting.alerts, starting.read_at = True, site.scene.alerts, site.now
        return site.call(*request)

    site.scene.labelled = {"team=a": ["host-0-1-0"]}
    site.append()
    site.run(3, Node(site))
    site.scene.labelled = {"team=b": ["host-0-1-0"]}
    site.restart_peer()
    starting = Node(site)
    starting.has_ledger, starting._notifier._call = False, call_while_it_reads
    with suppress(LedgerUnavailable):
        starting._notifier._step()
    site.run(1, starting)
    assert [labels["team"] for _, labels in site.pager if labels["alertname"] == FAULT] == ["a", "a"]


def test_a_relay_is_named_before_anything_is_posted_through_it():
    caller = SimpleNamespace(relay="api-1", call=lambda *_: httpx.Response(200, json=[]))
    notifier = AlertmanagerNotifier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, None, caller=caller)
    notifier._note_trouble(Undelivered("refused"))
    for _ in range(2):
        notifier._read_peer()
    assert notifier.trouble.count("reaches it through api-1") == 1 and notifier.is_up is False


@pytest.mark.parametrize(
    ("other_read_to", "has_ended", "pages"),
    [(0, False, 1), (2, False, 0), (0, True, 0)],
    ids=["it is open", "the other node has read more", "it has ended"],
)
def test_after_a_break_in_the_lending_an_open_alert_is_paged(tmp_path, monkeypatch, other_read_to, has_ended, pages):
    def serve(request: httpx.Request) -> httpx.Response:
        return httpx.Response(200, content=nodes[request.url.host].stand_in.serve(None, request.content).body)

    nodes, began_at = {name: standing.Node(tmp_path, name) for name in "ab"}, time.monotonic()
    prober = LedgerOrStandIn(None, SimpleNamespace(apis={"api-0": 0}, api_urls=["http://a", "http://b"]))
    prober._http, prober._next_batch = httpx.Client(transport=httpx.MockTransport(serve)), MAX_BATCH
    assert nodes["a"].ask(event=standing.event(1))
    assert not has_ended or nodes["a"].ask(event=standing.event(2, "resolved"))
    nodes["b"].tracker.alerts = replace(nodes["b"].tracker.alerts, cursor=other_read_to)
    for second in (*range(15), *range(20, 25)):
        monkeypatch.setattr(time, "monotonic", lambda second=second: began_at + second)
        prober.borrow_batches(b"", 9, 1, "stamp", {})
    assert len(nodes["a"].pages()) == pages


def test_one_loan_that_waited_through_a_pause_pages_no_old_alert(tmp_path, monkeypatch):
    node, began_at = standing.Node(tmp_path), time.monotonic()
    assert node.ask(event=standing.event(1))
    monkeypatch.setattr(time, "monotonic", lambda: began_at + 40)
    node.ask(stamp="stamp", last_batch=(MAX_BATCH, 9, ""), most_read=0)
    assert node.stand_in.is_lending and not node.pages()


@pytest.mark.parametrize("meanwhile", ["nothing", "this node was stopped", "another node had the ledger"])
def test_with_nothing_lent_an_open_alert_is_paged_when_the_peer_is_back(site, meanwhile):
    site.run(3, node := Node(site), other := Node(site, hears_unconfirmed=False))
    site.has_quorum = site.is_peer_up = False
    fresh_until = unconfirmed(site).at + FRESH_S
    node.stand_in.is_current, node.stand_in.fresh_until = lambda _: site.now < fresh_until, lambda _: fresh_until
    node.stand_in.has_read_the_most = False
    site.run(20, node)
    site.run(20, *[node] * (meanwhile != "this node was stopped"))
    site.is_peer_up, node.is_cut_off = True, True
    site.has_quorum = meanwhile == "another node had the ledger"
    site.run(1, *[other] * site.has_quorum)
    site.run(3, node)
    assert site.pages() == ["firing"] * (meanwhile == "nothing")


def test_an_alerts_end_is_no_sign_that_nobody_has_given_its_all_clear(tmp_path, monkeypatch):
    node, began_at = standing.Node(tmp_path), time.monotonic()
    assert node.ask(event=standing.event(1))
    monkeypatch.setattr(time, "monotonic", lambda: began_at + 40)
    assert node.ask(event=standing.event(2, "resolved"))
    assert not node.pages()


def test_an_unconfirmed_page_that_another_node_has_resolved_is_not_posted_again(site):
    site.run(3, late := Node(site))
    site.has_quorum = False
    unconfirmed(site)
    site.run(3, late)
    (page,) = (alert for alert in site.held.values() if alert["labels"]["alertname"] == FAULT)
    site.call("POST", "alerts", {}, httpx.Response(200, json=[as_resolved(page, site.now)]).content)
    site.run(5, late)
    assert site.pages() == ["firing", "resolved"]


@pytest.mark.parametrize("unsettled_s", [3, 20])
def test_a_page_that_ended_in_an_outage_gets_its_all_clear_though_the_peer_has_crashed(site, unsettled_s):
    site.append()
    site.run(3, *(nodes := (Node(site), Node(site))))
    site.has_quorum = False
    site.append("resolved")
    site.unconfirmed.append(site.scene.alerts.last[TOR].last)
    site.run(10, *nodes)
    site.restart_peer()
    site.run(5, *nodes)
    site.has_quorum = True
    site.run(unsettled_s, *nodes)
    site.unconfirmed.clear()
    site.run(20, *nodes)
    assert site.pages() == ["firing", "firing", "resolved"] and not any(TOR in dict(key).values() for key in site.held)


@pytest.mark.parametrize(("clean_s", "held_s"), [(18, 42), (5, 0)], ids=["it was mended", "it was not seen to be"])
def test_a_node_that_goes_blind_holds_a_mended_links_alert_until_it_should_have_resolved(monkeypatch, clean_s, held_s):
    def is_held_at(second: int) -> bool:
        monkeypatch.setattr(time, "monotonic", lambda: 1000.0 + second)
        return repairs.is_held_back(scene.alerts.last["leaf-0-0"], scene.alerts)

    scene, repairs = Scene(), RepairKeeper.__new__(RepairKeeper)
    scene.alert("leaf-0-0", at=60, peer=TOR)
    works = [Work(switch="leaf-0-0", peer=TOR, by="ada", at=50, since=50)]
    picture = SimpleNamespace(blind=False, stale=False, clean_s={"leaf-0-0": clean_s})
    repairs._tracker = SimpleNamespace(picture=lambda: picture)
    repairs._works = SimpleNamespace(in_force=lambda: works, ended=[])
    repairs._wiring, repairs.holds, repairs.gnmi = scene.wiring, Holds(), None
    assert is_held_at(0)
    works, picture.blind, picture.clean_s = [], True, {}
    assert [second for second in range(1, 70) if is_held_at(second)] == [*range(1, held_s)]
