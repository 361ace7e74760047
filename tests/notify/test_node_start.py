"""What an api node tells an Alertmanager as it starts, and the operator of notices that do not get there."""

import json
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.ledger.alerts.state import AlertState
from hopsight.notify.notifiers import troubles_with_notices
from hopsight.notify.posted import BLIND, HEARTBEAT, timestamp
from hopsight.notify.restarts import Restarts
from tests.notify.test_last_known import Node, site

__all__ = ["site"]


def finds_restarted(restarts: Restarts, *heartbeats_since: float) -> bool:
    held = [{"labels": {"alertname": HEARTBEAT}, "startsAt": timestamp(at)} for at in heartbeats_since]
    restarts.note(held, 1000, lambda: None)
    return restarts.begin(AlertState())


def test_a_node_that_starts_does_not_take_a_peer_with_a_heartbeat_for_restarted():
    """It would resolve HopsightBlind again, which clustered peers pass on so late that it may end a new one."""
    restarts = Restarts()
    assert [finds_restarted(restarts, 10), finds_restarted(restarts, 10)] == [False, False]
    assert finds_restarted(restarts, 999) and finds_restarted(Restarts())


def test_a_peer_that_fails_only_on_notices_is_named():
    def peers(**troubles: str | None) -> list:
        return [SimpleNamespace(kind="alertmanager", name=name, trouble=it) for name, it in troubles.items()]

    down, refusing = "b is not getting alerts: no connection", "a is not getting alerts: it answers 413"
    told = troubles_with_notices(peers(a=None, b=down, c=None), peers(a=refusing, b=down, c=None))
    assert told == ["a is not getting notices: it answers 413"]


def test_the_heartbeat_that_follows_a_peers_restart_is_not_taken_for_another():
    restarts = Restarts()
    assert finds_restarted(restarts)
    assert not finds_restarted(restarts, 999), "it resolves them twice"


@pytest.mark.parametrize(("name", "ends"), [("a", 1), ("b", 0)])
def test_only_the_first_peer_of_a_cluster_is_told_again_that_blindness_is_over(site, name, ends):
    def call(method: str, url: str, headers: dict, body: bytes | None) -> httpx.Response:
        posted.extend(alert["labels"]["alertname"] for alert in json.loads(body or "[]"))
        if url.endswith("status"):
            return httpx.Response(200, json={"cluster": cluster})
        return site.call(method, url, headers, body)

    node, posted, cluster = Node(site), [], {"name": name, "status": "settling", "peers": [{"name": name}]}
    node._notifier._settings = Notify(alertmanagers=dict.fromkeys("ab", Alertmanager(url="http://127.0.0.1:1")))
    node._notifier._call = call
    site.run(3, node)
    cluster |= {"status": "ready", "peers": [{"name": "a"}, {"name": "b"}]}
    site.run(3, node)
    assert posted.count(BLIND) == ends
