"""An API node that goes on running while it cannot reach the ledger."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest

from hopsight.api.readers.feeds import AlertFeed
from hopsight.base.config import load_config
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.history import History

pytestmark = pytest.mark.cluster


@pytest.fixture
def node(desk):
    """A node's own clients of the ledger."""
    config = load_config(desk.config_file)
    with closing(Ledger(config)) as ledger, closing(History(config, ledger)) as history:
        yield SimpleNamespace(ledger=ledger, history=history)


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
