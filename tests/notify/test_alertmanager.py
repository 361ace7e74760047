import signal
import time
from dataclasses import replace
from datetime import datetime

import httpx
import pytest

from hopsight.api.client import Client
from hopsight.base.records import Notice
from hopsight.notify.own_health import BLIND_FOR_S, HEARTBEAT_LIFE_S, REPEAT_S
from hopsight.status.schema import ProbingRequest

pytestmark = pytest.mark.cluster


def test_every_peer_pages_in_order_across_our_restarts_and_theirs(desk, tools, notify):
    pagers = [tools.receiver(), tools.receiver()]
    steady, restarting = peers = [tools.alertmanager(pager) for pager in pagers]
    notify(alertmanagers={"a": {"url": steady.url}, "b": {"url": restarting.url}}, labels={"site": "larkfield"})

    desk.append("tor-0-1", loss=0.0011)
    desk.until(lambda: all(pager.pages("tor-0-1") == ["firing"] for pager in pagers), 2)
    alert = steady.alerts()["tor-0-1"]
    assert alert["labels"]["site"] == "larkfield"
    assert alert["annotations"]["summary"].startswith("tor-0-1 drops 0.11% of packets")
    desk.until(lambda: all(any(request.path == "/heartbeat" for request in pager.requests) for pager in pagers))

    restarting.kill()
    desk.supervisor.kill("api-0")
    desk.append("tor-0-2")
    with Client(desk.addresses) as client:
        client.ack("tor-0-1", "ada", "")
        desk.until(lambda: pagers[0].pages("tor-0-2") == ["firing"], 2)
        desk.until(lambda: "alertmanager b is not getting alerts" in " ".join(client.status().troubles))
    restarting.start()
    desk.until(lambda: restarting.alerts().keys() == {"tor-0-1", "tor-0-2"})
    assert "ada" in restarting.alerts()["tor-0-1"]["annotations"]["acknowledged"]

    desk.supervisor.kill("api-1")
    desk.append("tor-0-1", "resolved")
    desk.supervisor.start("api-0", "api-1")
    desk.until(lambda: all(peer.alerts().keys() == {"tor-0-2"} for peer in peers), 30)
    desk.until(lambda: pagers[0].pages("tor-0-1") == ["firing", "resolved"])

    desk.append("tor-0-1")
    desk.until(lambda: pagers[0].pages("tor-0-1") == ["firing", "resolved", "firing"], 3)
    assert pagers[0].pages("tor-0-2") == ["firing"]


def test_neither_a_paused_api_node_nor_a_paused_peer_reopens_a_resolved_alert(desk, tools, notify):
    pager = tools.receiver()
    peer = tools.alertmanager(pager)
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.append("tor-1-1")
    desk.until(lambda: pager.pages("tor-1-1") == ["firing"])

    peer.process.send(signal.SIGSTOP)
    time.sleep(REPEAT_S + 0.5)  # each api node now has a request waiting at it
    desk.supervisor.pause("api-0")
    desk.append("tor-1-1", "resolved")
    peer.process.send(signal.SIGCONT)
    desk.until(lambda: pager.pages("tor-1-1") == ["firing", "resolved"])
    desk.supervisor.resume("api-0")
    time.sleep(3)
    assert (pager.pages("tor-1-1"), peer.alerts()) == (["firing", "resolved"], {})


def test_a_late_firing_is_put_right_and_a_fast_clock_does_not_delay_a_resolution(desk, tools, notify):
    peer = tools.alertmanager(tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    firing = desk.append("tor-1-2")
    desk.until(lambda: "tor-1-2" in peer.alerts())
    late = {field: peer.alerts()["tor-1-2"][field] for field in ("labels", "startsAt", "endsAt")}

    ahead = {"seq": firing.seq + 1, "state": "resolved", "at": time.time() + 30}
    assert desk.ledger.append_alert(firing.model_copy(update=ahead))
    desk.until(lambda: not peer.alerts(), 2)
    httpx.post(f"{peer.url}/api/v2/alerts", json=[late]).raise_for_status()
    desk.until(lambda: not peer.alerts(), REPEAT_S + 2)


def test_an_acknowledged_warning_pages_when_it_becomes_critical(desk, client, tools, notify):
    pager = tools.receiver()
    peer = tools.alertmanager(pager)
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.append("leaf-0-0", severity="warning")
    client.ack("leaf-0-0", "ada")
    desk.append("leaf-0-0", "updated", severity="warning", peer="tor-0-0", interface="Ethernet4")
    desk.until(lambda: "interface" in peer.alerts().get("leaf-0-0", {}).get("annotations", {}))
    assert "ada" in peer.alerts()["leaf-0-0"]["annotations"]["acknowledged"]
    assert pager.pages("leaf-0-0") == []

    desk.append("leaf-0-0", "updated", loss=0.3)
    desk.until(lambda: pager.pages("leaf-0-0") == ["firing"], 2)
    desk.until(lambda: pager.pages("leaf-0-0", "/tickets") == ["firing", "resolved"], 3)
    annotations = peer.alerts()["leaf-0-0"]["annotations"]
    assert "drops 30%" in annotations["summary"]
    assert not annotations.keys() & {"acknowledged", "interface"}


def test_blindness_pages_but_not_while_another_node_sees(desk, tools, notify):
    """A second peer hears a heartbeat as if from a node that sees."""
    pager, unpaged = tools.receiver(), tools.receiver()
    peer, other = tools.alertmanager(pager), tools.alertmanager(unpaged)
    notify(alertmanagers={"a": {"url": peer.url}, "b": {"url": other.url}})
    desk.until(lambda: other.alerts("HopsightHeartbeat"))
    held = other.alerts("HopsightHeartbeat")[None]  # without a start it would begin in 2999, and any other replace it
    beat = {"labels": held["labels"], "startsAt": held["startsAt"], "endsAt": "2999-01-01T00:00:00Z"}
    httpx.post(f"{other.url}/api/v2/alerts", json=[beat]).raise_for_status()
    desk.view = replace(desk.view, notices=[Notice(kind="blind", switch="", text="no copy is arriving")])
    desk.until(lambda: pager.pages(None) == ["firing"], 20)
    assert "no copy is arriving" in peer.alerts("HopsightBlind")[None]["annotations"]["summary"]
    desk.view = desk.healthy_view()
    desk.until(lambda: pager.pages(None) == ["firing", "resolved"])
    assert unpaged.pages(None) == []


def test_a_pause_is_a_warning_that_neither_pages_nor_ends_a_page(desk, client, tools, notify):
    def ask(action: str) -> None:
        client.change_probing(ProbingRequest(action=action, by="ada"))

    peer = tools.alertmanager(tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    ask("pause")
    desk.view = replace(desk.view, notices=[Notice(kind="blind", switch="", text="no prober is sending")])
    time.sleep(BLIND_FOR_S + 3)
    assert "paused by ada" in peer.alerts("HopsightPaused")[None]["annotations"]["summary"]
    assert peer.alerts("HopsightHeartbeat") and not peer.alerts("HopsightBlind") and not client.coverage().notices
    ask("resume")
    desk.until(lambda: peer.alerts("HopsightBlind") and not peer.alerts("HopsightPaused"), 30)
    ask("pause")
    desk.until(lambda: peer.alerts("HopsightPaused"))
    assert peer.alerts("HopsightBlind")
    desk.view = desk.healthy_view()
    ask("resume")
    desk.until(lambda: not peer.alerts("HopsightBlind"))


def test_without_a_quorum_blindness_pages(desk, tools, notify):
    pager = tools.receiver()
    notify(alertmanagers={"a": {"url": tools.alertmanager(pager).url}})
    desk.etcd.send(signal.SIGSTOP)
    try:
        desk.until(lambda: pager.pages(None) == ["firing"], 20)
    finally:
        desk.etcd.send(signal.SIGCONT)


def test_the_heartbeat_stops_while_hopsight_is_blind(desk, tools, notify):
    peer = tools.alertmanager(tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: peer.alerts("HopsightHeartbeat"))
    desk.view = None
    for address in desk.addresses:
        with Client([address]) as client:
            desk.until(lambda client=client: client.status().blind)
    blind_at = time.time()
    desk.append("tor-1-3")
    desk.until(lambda: "tor-1-3" in peer.alerts())
    time.sleep(2)  # each node has sent its last one by now
    beat = peer.alerts("HopsightHeartbeat")
    desk.append("tor-1-4")
    desk.until(lambda: "tor-1-4" in peer.alerts())
    assert peer.alerts("HopsightHeartbeat") == beat
    ends_at = datetime.fromisoformat(beat[None]["endsAt"]).timestamp()
    assert ends_at <= blind_at + HEARTBEAT_LIFE_S, "a node's last one is dated to when it last saw"
