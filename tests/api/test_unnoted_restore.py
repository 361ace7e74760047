"""An etcd of the operator's own is restored while every node is stopped. Such an etcd begins no generation."""

import time
from contextlib import ExitStack

import httpx
import pytest

from hopsight.api.tracker import SAVE_S
from hopsight.base.records import LostWrites
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import delete_under, get_under, put
from hopsight.ledger.rollback import note_loss
from tests.api.conftest import Desk

pytestmark = pytest.mark.cluster


@pytest.fixture
def running_desk(tmp_path):
    """A new one for each test: the keys that are put back must hold no counter, since that counts its writes."""
    with ExitStack() as stack:
        yield Desk(tmp_path, stack)


@pytest.mark.parametrize("is_noted", [False, True])
def test_readers_are_told_once_with_or_without_note_restore(desk, client, is_noted):
    (saved,) = (etcd := desk.ledger.etcd).read(get_under(keys.ROOT))
    generations = len(desk.ledger.rollbacks.check().generations)
    desk.append("tor-0-0")
    cursor = client.alerts().cursor
    time.sleep(4 * SAVE_S)
    desk.supervisor.kill("api-0", "api-1")
    etcd.write(delete_under(keys.ROOT))
    etcd.write(*(put(entry.key, entry.value) for entry in saved))
    if is_noted:
        note_loss(etcd, LostWrites(text="restored", by_operator=True))
    desk.await_ready()
    desk.append("tor-0-1")
    for address in desk.addresses:
        assert httpx.get(f"http://{address}/feeds/alerts", params={"cursor": cursor}).json().get("went_back")
    assert len(desk.ledger.rollbacks.check().generations) == generations + 1


def test_a_plain_restart_is_no_loss(desk):
    before = desk.ledger.rollbacks.check()
    desk.append("tor-0-0")
    time.sleep(2 * SAVE_S)
    desk.supervisor.kill("api-0", "api-1")
    desk.await_ready()
    assert desk.ledger.rollbacks.check() == before
