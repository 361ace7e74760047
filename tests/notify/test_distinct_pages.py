"""Each alert reaches the pager, whatever Alertmanager has missed. Real api nodes, and a real Alertmanager."""

import json
import time
from dataclasses import replace

import httpx
import pytest

from hopsight.base.config import Notify
from hopsight.base.records import Notice
from hopsight.ledger.alerts.routed import first_labels
from hopsight.ledger.repairs.works import read_works
from hopsight.notify.own_health import REPEAT_S
from hopsight.notify.pages import SENT_LATE
from hopsight.notify.posted import FAULT, labels_for
from hopsight.status.schema import ProbingRequest

pytestmark = pytest.mark.cluster

PATIENCE_S = 40
APIS = "api-0", "api-1"
ROUTES = pytest.mark.parametrize(
    "released", [False, True], ids=["shipped routes", "routes that do not group by alert_seq"]
)


def bodies(pager, switch: str) -> list[dict]:
    told = (json.loads(request.body) for request in pager.requests if request.path == "/network")
    return [body for body in told if body["groupLabels"].get("switch") == switch]


def paged(pager, switch: str, annotation: str = "kind") -> set[str]:
    told = (alert for body in bodies(pager, switch) for alert in body["alerts"])
    return {alert["annotations"].get(annotation) for alert in told if alert["status"] == "firing"}


def incidents(pager, switch: str) -> list[str]:
    """The last status of each."""
    return [*{body["groupKey"]: body["status"] for body in bodies(pager, switch)}.values()]


@ROUTES
def test_an_alert_pages_though_the_peer_missed_the_end_of_the_one_before(desk, tools, notify, released):
    peer = tools.alertmanager(pager := tools.receiver(), released)
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.append("tor-0-0", page=1, peer="host-0-0-1")
    desk.until(lambda: paged(pager, "tor-0-0"), PATIENCE_S)
    desk.supervisor.kill(*APIS)
    desk.append("tor-0-0", "resolved", page=1)
    desk.append("tor-0-0", page=1, kind="down")
    desk.await_ready()
    desk.until(lambda: "down" in paged(pager, "tor-0-0"), PATIENCE_S)
    desk.until(lambda: incidents(pager, "tor-0-0") == ["resolved", "firing"][released:], PATIENCE_S)
    desk.until(lambda: peer.alerts()["tor-0-0"]["labels"]["scope"] == "switch", PATIENCE_S)


def test_an_alert_that_came_and_went_while_the_peer_was_away_pages_late_and_once(desk, tools, notify):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: peer.alerts("HopsightHeartbeat"), PATIENCE_S)
    peer.kill()
    desk.supervisor.kill(*APIS)
    for state in ("firing", "resolved"):
        desk.append("tor-0-1", state, page=1)
    peer.start()
    desk.await_ready()
    desk.until(lambda: pager.pages("tor-0-1") == ["firing", "resolved"], PATIENCE_S)
    assert all(summary.startswith(SENT_LATE) for summary in paged(pager, "tor-0-1", "summary"))

    peer.kill()
    desk.supervisor.kill(*APIS)
    peer.start()
    desk.await_ready()
    desk.append("tor-0-2", page=1)
    desk.until(lambda: pager.pages("tor-0-2"), PATIENCE_S)
    assert pager.pages("tor-0-1") == ["firing", "resolved"]


def test_a_peer_that_returns_is_not_sent_what_another_has_paged(desk, tools, notify):
    steady, away = tools.alertmanager(pager := tools.receiver()), tools.alertmanager(pager)
    notify(alertmanagers={"a": {"url": steady.url}, "b": {"url": away.url}})
    away.kill()
    desk.append("tor-0-3", page=1)
    desk.until(lambda: pager.pages("tor-0-3"), PATIENCE_S)
    desk.append("tor-0-3", "resolved", page=1)
    desk.until(lambda: incidents(pager, "tor-0-3") == ["resolved"], PATIENCE_S)
    away.start()
    desk.until(lambda: away.alerts("HopsightHeartbeat"), PATIENCE_S)
    assert (away.alerts(), pager.pages("tor-0-3")) == ({}, ["firing", "resolved"])


@ROUTES
def test_a_grown_alerts_earlier_page_is_resolved_though_the_peer_has_restarted(desk, tools, notify, released):
    peer = tools.alertmanager(pager := tools.receiver(), released)
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.append("tor-0-4", page=1)
    desk.until(lambda: incidents(pager, "tor-0-4"), PATIENCE_S)
    desk.append("tor-0-4", "updated", page=2, grew="kind", kind="down")
    desk.until(lambda: incidents(pager, "tor-0-4") == ["firing"] * 2, PATIENCE_S)
    peer.stop()
    peer.start()
    time.sleep(2 * REPEAT_S + 1)  # so each node has seen the restart while the alert was open
    desk.append("tor-0-4", "resolved", page=2)
    desk.until(lambda: incidents(pager, "tor-0-4") == ["resolved"] * 2, PATIENCE_S)


def test_a_node_that_has_yet_to_read_a_links_maintenance_does_not_page_it(desk, tools, notify):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    url, racks = f"http://{desk.addresses[0]}/maintenance", [f"tor-1-{rack}" for rack in range(2, 6)]
    for tor in racks:
        httpx.post(
            url, params=desk.as_of(), json={"parts": [f"leaf-1-0:{tor}"], "by": "ada", "force": True}, timeout=30
        ).raise_for_status()
        desk.append(tor, peer="leaf-1-0", page=1)
    desk.append(racks[0], "resolved", peer="leaf-1-0", page=1)
    desk.append("tor-1-7", page=1)
    desk.until(lambda: pager.pages("tor-1-7"), PATIENCE_S)
    assert peer.alerts().keys() == {"tor-1-7"}
    httpx.delete(url, params=desk.as_of(parts="leaf-1-0:*"), timeout=30).raise_for_status()
    desk.until(lambda: all(map(pager.pages, racks[1:])), PATIENCE_S)
    assert not pager.pages(racks[0]), "it ended during the maintenance"


def test_a_link_that_was_mended_in_its_maintenance_is_paged_afterwards_only_if_it_loses_again(desk, tools, notify):
    peer, url = tools.alertmanager(pager := tools.receiver()), f"http://{desk.addresses[0]}/maintenance"
    httpx.post(
        url, params=desk.as_of(), json={"parts": ["leaf-1-1:*"], "by": "ada", "force": True}, timeout=30
    ).raise_for_status()
    desk.view = replace(desk.view, clean_s={"tor-1-2": 23.0, "tor-1-3": 23.0})
    for tor in desk.view.clean_s:
        desk.append(tor, peer="leaf-1-1", page=1)
    notify(alertmanagers={"a": {"url": peer.url}})
    time.sleep(REPEAT_S)  # each node has now held them back
    httpx.delete(url, params=desk.as_of(parts="leaf-1-1:*"), timeout=30).raise_for_status()
    desk.append("tor-1-7", page=1)
    desk.until(lambda: pager.pages("tor-1-7"), PATIENCE_S)
    assert peer.alerts().keys() == {"tor-1-7"}
    desk.append("tor-1-2", "resolved", peer="leaf-1-1", page=1)
    desk.view = replace(desk.view, clean_s={"tor-1-3": 0.0})
    desk.until(lambda: pager.pages("tor-1-3"), PATIENCE_S)
    assert not pager.pages("tor-1-2")


@pytest.mark.parametrize("how", ["ended", "expired"])
def test_api_nodes_that_restart_after_its_maintenance_page_only_the_link_that_has_lost_since(desk, tools, notify, how):
    peer, url = tools.alertmanager(pager := tools.receiver()), f"http://{desk.addresses[0]}/maintenance"
    leaf, (mended, over, lossy) = (
        ("leaf-0-0", ("tor-0-1", "tor-0-2", "tor-0-3"))
        if how == "ended"
        else ("leaf-1-0", ("tor-1-0", "tor-1-1", "tor-1-6"))
    )
    asked = {
        "parts": [f"{leaf}:{tor}" for tor in (mended, over, lossy)],
        "by": "ada",
        "force": True,
        "for_s": 3600 if how == "ended" else 12,
    }
    httpx.post(url, params=desk.as_of(), json=asked, timeout=30).raise_for_status()
    for tor in (mended, over, lossy):
        desk.append(tor, peer=leaf, page=1)
    desk.view = replace(desk.view, clean_s=dict.fromkeys((mended, over, lossy), 29.0))
    notify(alertmanagers={"a": {"url": peer.url}})
    if how == "ended":
        httpx.delete(url, params=desk.as_of(parts=asked["parts"]), timeout=30).raise_for_status()
    desk.until(lambda: not read_works(desk.ledger.etcd, time.time()).in_force, PATIENCE_S)
    desk.supervisor.kill(*APIS)
    desk.append(over, "resolved", peer=leaf, page=1)
    desk.view = replace(desk.view, clean_s={mended: 29.0, lossy: 0.0})
    desk.await_ready()
    desk.until(lambda: pager.pages(lossy), PATIENCE_S)
    assert peer.alerts().keys() == {lossy} and not pager.pages(mended) + pager.pages(over)


def test_a_page_that_an_earlier_release_adopted_without_its_alert_seq_is_posted_with_it(desk, tools, notify):
    peer, fired = tools.alertmanager(tools.receiver()), desk.append("spine-0-0", page=1)
    own = labels_for(Notify(), FAULT, severity="critical", switch="spine-0-0", alert_seq=str(fired.seq), page="1")
    first_labels(desk.ledger.etcd, [(own, {"scope": "switch", "routing": "scope", "alert_seq": ""})])
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: "spine-0-0" in peer.alerts(), PATIENCE_S)
    assert peer.alerts()["spine-0-0"]["labels"] == own | {"scope": "switch", "routing": "scope"}


def test_a_pause_leaves_no_cell_unwatched_for_the_rule_that_pages_as_blind(desk, client):
    def scraped() -> list[str]:
        return httpx.get(f"http://{desk.addresses[0]}/metrics", timeout=30).text.splitlines()

    client.change_probing(ProbingRequest(action="pause", by="ada"))
    try:
        wanted = {"hopsight_paused 1.0", "hopsight_blind 0.0", "hopsight_unwatched_cells 0.0"}
        desk.until(lambda: wanted.issubset(scraped()))
    finally:
        client.change_probing(ProbingRequest(action="resume", by="ada"))


def test_the_ledgers_order_and_no_clock_tells_whether_an_alert_came_before_its_links_maintenance(desk, tools, notify):
    peer, url = tools.alertmanager(pager := tools.receiver()), f"http://{desk.addresses[0]}/maintenance"
    desk.append("tor-0-5", peer="leaf-0-1", page=1, at=time.time() + 600)
    httpx.post(
        url, params=desk.as_of(), json={"parts": ["leaf-0-1:*"], "by": "ada", "force": True}, timeout=30
    ).raise_for_status()
    desk.append("tor-0-6", peer="leaf-0-1", page=1, at=time.time() - 600)
    try:
        notify(alertmanagers={"a": {"url": peer.url}})
        desk.until(lambda: pager.pages("tor-0-5"), PATIENCE_S)
        assert peer.alerts().keys() == {"tor-0-5"}
    finally:
        httpx.delete(url, params=desk.as_of(parts="leaf-0-1:*"), timeout=30).raise_for_status()


def test_a_restarted_peer_gets_the_all_clear_of_a_localizer_whose_clock_is_behind(desk, tools, notify):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    for switch in ("tor-0-7", "tor-1-6"):  # by the second page, the peer has logged the first
        desk.append(switch, page=1, severity="warning", at=time.time() - 600)
        desk.until(lambda switch=switch: pager.pages(switch, "/tickets"), PATIENCE_S)
    peer.stop()
    desk.append("tor-0-7", "resolved", page=1, severity="warning", at=time.time() - 600)
    peer.start()
    desk.until(lambda: pager.pages("tor-0-7", "/tickets") == ["firing", "resolved"], PATIENCE_S)


def test_a_restarted_peer_is_given_the_first_labels_though_the_servers_have_changed_hands(desk, tools, notify):
    def held() -> list[dict]:
        return [alert["labels"] for name in ("SwitchFault", "HopsightNotice") for alert in peer.alerts(name).values()]

    peer, url = tools.alertmanager(tools.receiver()), f"http://{desk.addresses[0]}/labels/team=ads"
    desk.append("leaf-1-1", page=1)
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.append("leaf-0-1", page=1)
    desk.view = replace(desk.view, notices=[Notice(kind="hosts_overloaded", switch="tor-0-1", text="they are busy")])
    desk.until(lambda: len(held()) == 3, PATIENCE_S)
    first = held()
    httpx.put(url, params=desk.as_of(), json={"hosts": ["tor-0-1"], "by": "ada"}, timeout=30).raise_for_status()
    desk.supervisor.kill(*APIS)
    peer.kill()
    peer.start()
    desk.await_ready()
    desk.until(lambda: len(held()) == 3, PATIENCE_S)
    assert held() == first


def test_a_page_is_routed_by_the_labels_that_were_confirmed_just_before_it(desk, tools, notify):
    peer = tools.alertmanager(tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}}, host_labels=["owner"])
    for tor in (f"tor-1-{rack}" for rack in range(4)):
        url = f"http://{desk.addresses[0]}/labels/owner={tor}"
        httpx.put(url, params=desk.as_of(), json={"hosts": [tor], "by": "ada"}, timeout=30).raise_for_status()
        desk.append(tor, page=1)
        desk.until(lambda tor=tor: tor in peer.alerts(), PATIENCE_S)
        assert peer.alerts()[tor]["labels"].get("owner") == tor
