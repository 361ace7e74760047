"""An API node that goes on running while it cannot reach the ledger."""

import asyncio
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from hopsight.api.late_requests import Known, LateRequests
from hopsight.api.readers.feeds import AlertFeed
from hopsight.base.config import load_config
from hopsight.base.records import Maintenance
from hopsight.ledger.client import Ledger, LedgerUnavailable, Overtaken
from hopsight.ledger.history import History, NotOpen

pytestmark = pytest.mark.cluster

CUT_S = 0.5  # a client's patience


@pytest.fixture
def node(desk):
    """Its own clients of the ledger."""
    config = load_config(desk.config_file)
    with closing(Ledger(config)) as ledger, closing(History(config, ledger)) as history:
        yield SimpleNamespace(ledger=ledger, history=history)


def known_after_a_cut(node, monkeypatch, meanwhile, just_before=lambda: None) -> Known:
    """For a request that comes as the cut begins."""
    tracker = SimpleNamespace(alerts=node.history.alert_state(), confirmed_alerts=node.history.alert_state)
    revision = node.ledger.revision
    just_before()

    def after_the_cut() -> int:
        time.sleep(CUT_S)
        meanwhile()
        return revision()

    async def ask() -> Known:
        late_requests = LateRequests(node.ledger, tracker)
        ticking = asyncio.create_task(late_requests.tick())
        await asyncio.sleep(1.5)
        known = await late_requests.known_before(SimpleNamespace(is_disconnected=lambda: asyncio.sleep(0, False)))
        ticking.cancel()
        return known

    with monkeypatch.context() as cut:
        cut.setattr(node.ledger, "revision", after_the_cut)
        return asyncio.run(ask())


def work_on(switch: str) -> Maintenance:
    return Maintenance(switch=switch, by="ada", at=time.time())


def test_a_plain_request_that_waited_for_the_ledger_undoes_no_later_change(desk, node, monkeypatch):
    def start_and_end() -> None:
        desk.ledger.start_maintenance(work_on("tor-0-1"))
        desk.ledger.end_maintenance("tor-0-1")

    known = known_after_a_cut(node, monkeypatch, start_and_end)
    with pytest.raises(Overtaken):
        node.ledger.start_maintenance(work_on("tor-0-1"), known.revision)


def test_nor_does_it_acknowledge_a_later_alert(desk, node, monkeypatch):
    desk.append("tor-0-2")
    known = known_after_a_cut(node, monkeypatch, lambda: [desk.append("tor-0-2", s) for s in ("resolved", "firing")])
    with pytest.raises(NotOpen):
        node.history.acknowledge("tor-0-2", "ada", seq=known.last_of("tor-0-2")[0])


def test_but_it_follows_a_change_that_the_same_node_had_just_made(node, monkeypatch):
    known = known_after_a_cut(node, monkeypatch, int, lambda: node.ledger.start_maintenance(work_on("tor-0-3")))
    node.ledger.end_maintenance("tor-0-3", known.revision)
    assert node.ledger.maintenance() == []


def test_a_node_that_is_stopped_tells_no_waiting_reader_that_it_has_caught_up(desk, node):
    async def poll() -> None:
        feed, alerts = AlertFeed(node.history), node.history.alert_state()
        cursor = alerts.lineage.cursor("alerts", alerts.cursor)
        await feed.await_events(cursor, 0)
        waiting = asyncio.create_task(feed.await_events(cursor, 10))
        await asyncio.sleep(0.1)
        desk.append("tor-0-4")  # of which it does not hear
        feed.close()
        await waiting

    with pytest.raises(LedgerUnavailable):
        asyncio.run(poll())
