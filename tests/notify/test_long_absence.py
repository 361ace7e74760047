"""What ended while Alertmanager was away reaches the pager, though no api node has it in memory any longer."""

import json
import time
from dataclasses import replace

import pytest

from hopsight.base.records import Notice
from hopsight.ledger import codec, keys
from hopsight.ledger.alerts.paged import Paged
from hopsight.ledger.alerts.state import EARLIER_ALERTS
from hopsight.ledger.alerts.summaries import PAGE
from hopsight.ledger.etcd.calls import get
from hopsight.notify.owed import TOO_OLD_S
from tests.notify.test_distinct_pages import APIS, incidents

pytestmark = pytest.mark.cluster

PATIENCE_S = 60


@pytest.fixture
def pager(tools):
    return tools.receiver()


@pytest.fixture
def peer(desk, tools, notify, pager):
    """An Alertmanager with the shipped routes, except that a warning does not wait for minutes."""
    routes = (tools.shipped / "alertmanager.yml").read_text().replace("http://pager.example", pager.url)
    routes = routes.replace("group_wait: 1m", "group_wait: 0s\n      group_interval: 1s")
    peer = tools._serve("prometheus-alertmanager", routes, "--storage.path", "--cluster.listen-address=")
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: peer.alerts("HopsightHeartbeat"), PATIENCE_S)
    return peer


def come_and_go(desk, switch: str, **fields: object) -> None:
    for state in ("firing", "resolved"):
        desk.append(switch, state, page=1, **fields)


def record_of(desk) -> Paged:
    return codec.decode_model(Paged, desk.ledger.etcd.read(get(keys.PAGED))[0][0].value)


def bury(desk) -> None:
    """A node that starts after so many events has none of the earlier ones."""
    for _ in range(PAGE + 1):
        come_and_go(desk, "border-0", severity="warning")


def test_an_alert_that_many_events_have_followed_is_paged_and_one_that_was_paged_is_not(desk, peer, pager):
    desk.append("tor-0-0", page=1)
    desk.until(lambda: pager.pages("tor-0-0"), PATIENCE_S)
    desk.append("tor-0-0", "resolved", page=1)
    desk.until(lambda: incidents(pager, "tor-0-0") == ["resolved"], PATIENCE_S)
    peer.kill()
    desk.supervisor.kill(*APIS)
    come_and_go(desk, "tor-0-1"), come_and_go(desk, "tor-0-2")
    bury(desk)
    come_and_go(desk, "tor-0-2")
    peer.start()
    desk.await_ready()
    desk.until(lambda: incidents(pager, "tor-0-1") + incidents(pager, "tor-0-2") == ["resolved"] * 3, PATIENCE_S)
    assert pager.pages("tor-0-0") == pager.pages("tor-0-1") == ["firing", "resolved"]
    assert pager.pages("tor-0-2").count("firing") == 2 and not pager.pages("border-0")


def test_each_alert_of_a_switch_that_had_many_is_paged(desk, peer, pager):
    peer.kill()
    for _ in range(many := EARLIER_ALERTS + 5):
        come_and_go(desk, "tor-0-3")
    peer.start()
    desk.until(lambda: incidents(pager, "tor-0-3") == ["resolved"] * many, PATIENCE_S)
    assert pager.pages("tor-0-3").count("firing") == many


def test_an_alert_that_has_been_owed_for_days_is_paged(desk, peer, pager):
    peer.kill()
    come_and_go(desk, "tor-0-4", at=time.time() - 3 * TOO_OLD_S)
    desk.until(lambda: record_of(desk).owed, PATIENCE_S)
    desk.supervisor.kill(*APIS)
    bury(desk)
    peer.start()
    desk.await_ready()
    desk.until(lambda: pager.pages("tor-0-4") == ["firing", "resolved"], PATIENCE_S)


def told_of(pager, alertname: str) -> list[str]:
    bodies = (json.loads(request.body) for request in pager.requests)
    return [body["status"] for body in bodies if body["groupLabels"]["alertname"] == alertname]


def stop_once_logged(desk, peer, pager, alertname: str) -> None:
    """Alertmanager tells of an end only if its log has the start, which it writes once the pager has answered."""
    desk.until(lambda: told_of(pager, alertname), PATIENCE_S)
    time.sleep(2)
    peer.stop()


def test_a_page_that_ended_meanwhile_is_resolved_though_many_events_have_followed(desk, peer, pager):
    desk.append("tor-0-5", page=1)
    desk.until(lambda: "tor-0-5" in record_of(desk).seqs, PATIENCE_S)
    peer.stop()
    desk.supervisor.kill(*APIS)
    desk.append("tor-0-5", "resolved", page=1)
    bury(desk)
    peer.start()
    desk.await_ready()
    desk.until(lambda: pager.pages("tor-0-5") == ["firing", "resolved"], PATIENCE_S)


def test_blindness_that_ended_meanwhile_is_resolved(desk, peer, pager):
    desk.view = None
    stop_once_logged(desk, peer, pager, "HopsightBlind")
    desk.reset()
    peer.start()
    desk.until(lambda: told_of(pager, "HopsightBlind") == ["firing", "resolved"], PATIENCE_S)


@pytest.mark.parametrize("restarts", [(), APIS], ids=["by the nodes that sent it", "by nodes that never saw it"])
def test_a_notice_that_ended_meanwhile_is_resolved(desk, peer, pager, restarts):
    desk.view = replace(desk.view, notices=[Notice(kind="hosts_overloaded", switch="tor-0-1", text="they are busy")])
    stop_once_logged(desk, peer, pager, "HopsightNotice")
    desk.view = desk.healthy_view()
    desk.until(lambda: not desk.ledger.read_coverage()[0].view.notices)
    for name in restarts:
        desk.supervisor.kill(name)
    desk.await_ready()
    peer.start()
    desk.until(lambda: told_of(pager, "HopsightNotice") == ["firing", "resolved"], PATIENCE_S)
