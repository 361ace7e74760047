"""Real, clustered Alertmanagers with the shipped routes and their default flags."""

import json
import time

import httpx
import pytest

from hopsight.base.records import LostWrites
from hopsight.ledger.rollback import note_loss
from hopsight.notify.all_clears import OVER, AllClears, peers_after
from hopsight.notify.own_health import HEARTBEAT_LIFE_S, REPEAT_S
from hopsight.notify.posted import LOST, key_of, unix_s

PEER_TIMEOUT_S = 15


def test_each_peer_is_told_of_an_end_one_wait_after_the_next():
    peers = [{"name": name} for name in "cab"]
    assert [peers_after({"cluster": {"name": name, "peers": peers}}) for name in "abc"] == [2, 1, 0]
    assert peers_after({"cluster": {"peers": [], "status": "disabled"}}) == peers_after([]) == 0
    turns, (first, second) = AllClears(), (key_of({"switch": name}) for name in "xy")
    turns.wait_s = 15
    assert (turns.put_off([first], 100), turns.put_off([first, second], 110)) == ({first}, {first, second})
    assert (turns.next_at, turns.put_off([first, second], 115), turns.next_at) == (115, {second}, 125)


def all_know_that_it_is_over(peers) -> bool:
    return all(page["annotations"]["summary"].startswith(OVER) for peer in peers for page in peer.alerts().values())


def start_peers(desk, tools, notify):
    def has_settled(peer) -> bool:
        cluster = httpx.get(f"{peer.url}/api/v2/status", timeout=30).json()["cluster"]
        return (cluster["status"], len(cluster["peers"])) == ("ready", 2)

    pager, (one, other) = tools.receiver(), (f"127.0.0.1:{tools._port()}" for _ in range(2))
    routes = (tools.shipped / "alertmanager.yml").read_text().replace("http://pager.example", pager.url)
    flags = ((f"--cluster.listen-address={a}", f"--cluster.peer={b}") for a, b in ((one, other), (other, one)))
    peers = [tools._serve("prometheus-alertmanager", routes, "--storage.path", *own) for own in flags]
    notify(alertmanagers={name: {"url": peer.url} for name, peer in zip("ab", peers, strict=True)})
    desk.until(lambda: all(map(has_settled, peers)), 60)
    return pager, peers


def page(desk, tools, notify):
    pager, peers = start_peers(desk, tools, notify)
    desk.append("tor-0-0", page=1)
    desk.until(lambda: pager.pages("tor-0-0"), 40)
    return pager, peers


def page_and_resolve(desk, tools, notify):
    pager, peers = page(desk, tools, notify)
    time.sleep(PEER_TIMEOUT_S / 2)  # the second peer is in the middle of its wait
    desk.append("tor-0-0", "resolved", page=1)
    return pager, peers


@pytest.mark.cluster
def test_a_page_does_not_come_again_after_its_all_clear(desk, tools, notify):
    pager, peers = page_and_resolve(desk, tools, notify)
    desk.until(lambda: all_know_that_it_is_over(peers), PEER_TIMEOUT_S / 2)
    desk.until(lambda: "resolved" in pager.pages("tor-0-0"), 40)
    time.sleep(PEER_TIMEOUT_S + 3)
    assert pager.pages("tor-0-0") == ["firing", "resolved"]


@pytest.mark.cluster
def test_a_page_does_not_come_again_if_every_api_node_stops_before_the_first_peer_has_its_end(desk, tools, notify):
    pager, peers = page_and_resolve(desk, tools, notify)
    desk.until(lambda: all_know_that_it_is_over(peers), PEER_TIMEOUT_S / 2)
    desk.supervisor.kill("api-0", "api-1")
    desk.until(lambda: "resolved" in pager.pages("tor-0-0"), 40)
    time.sleep(PEER_TIMEOUT_S / 2)
    assert pager.pages("tor-0-0") == ["firing", "resolved"], "it came again"


@pytest.mark.cluster
def test_a_page_does_not_come_again_if_the_api_nodes_return_to_find_it_over_and_another_alert_open(desk, tools, notify):
    pager, _ = page(desk, tools, notify)
    time.sleep(2.3 * PEER_TIMEOUT_S)  # the page is no longer owed, and the second peer is in another wait
    desk.supervisor.kill("api-0", "api-1")
    desk.append("tor-0-0", "resolved", page=1)
    desk.append("tor-0-1", page=1)
    desk.await_ready()
    desk.until(lambda: pager.pages("tor-0-1") and "resolved" in pager.pages("tor-0-0"), 40)
    time.sleep(PEER_TIMEOUT_S + 3)
    assert pager.pages("tor-0-0") == ["firing", "resolved"], "it came again"


@pytest.mark.cluster
def test_the_page_for_lost_writes_does_not_come_again_once_it_has_lapsed(desk, tools, notify):
    def told() -> list[str]:
        bodies = (json.loads(request.body) for request in pager.requests)
        return [body["status"] for body in bodies if body["groupLabels"]["alertname"] == LOST]

    pager, _ = start_peers(desk, tools, notify)
    note_loss(desk.ledger.etcd, LostWrites(text="two disks were lost"))
    desk.until(told, 40)
    time.sleep(3 * REPEAT_S)
    desk.supervisor.kill("api-0", "api-1")  # nothing renews it, as when its hour is over
    desk.until(lambda: "resolved" in told(), HEARTBEAT_LIFE_S + 40)
    time.sleep(PEER_TIMEOUT_S + 3)
    assert told() == ["firing", "resolved"], "it came again"


@pytest.mark.cluster
def test_the_page_for_lost_writes_lapses_in_the_middle_of_the_last_peers_wait_whenever_it_was_renewed(
    desk, tools, notify
):
    """At either end of the wait two peers would send its all-clear, or one its page again."""
    _, peers = start_peers(desk, tools, notify)
    note_loss(desk.ledger.etcd, LostWrites(text="two disks were lost"))
    desk.until(lambda: all(peer.alerts(LOST) for peer in peers), 40)
    time.sleep(3 * REPEAT_S)
    desk.supervisor.kill("api-0", "api-1")
    last, first = sorted((peer.alerts(LOST)[None] for peer in peers), key=lambda page: unix_s(page["endsAt"]))
    assert unix_s(first["endsAt"]) - unix_s(last["endsAt"]) == pytest.approx(PEER_TIMEOUT_S, abs=0.01)
    into_wait_s = (unix_s(last["endsAt"]) - unix_s(last["startsAt"])) % PEER_TIMEOUT_S
    assert into_wait_s == pytest.approx(PEER_TIMEOUT_S / 2, abs=0.01)
