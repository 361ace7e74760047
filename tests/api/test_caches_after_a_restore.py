"""An etcd of the operator's own is restored under running nodes, and its feeds grow back before they next read them."""

import time
from contextlib import ExitStack, closing

import pytest

from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent, LostWrites
from hopsight.ledger.backlog import Backlog
from hopsight.ledger.client import Ledger
from hopsight.ledger.rollback import note_loss
from tests.api.conftest import Desk
from tests.api.test_unnoted_restore import seal

pytestmark = pytest.mark.cluster


@pytest.fixture
def quiet_desk(tmp_path):
    """A desk at which only the test writes, so that no api node notes the restore."""
    with ExitStack() as stack:
        desk = Desk(tmp_path, stack)
        desk.view = None
        desk.supervisor.kill("api-0", "api-1")
        desk.until(desk._has_ledger, 30)
        yield desk


@pytest.mark.parametrize("is_noted", [False, True])
def test_a_lost_alert_is_no_switchs_last(quiet_desk, is_noted):
    desk = quiet_desk
    desk.back_up()
    desk.append("tor-0-0")
    with closing(Ledger(load_config(desk.config_file))) as localizers:
        assert [*localizers.latest_alerts()] == ["tor-0-0"]
        desk.restore()
        for switch in ("tor-1-0", "tor-1-1"):
            assert desk.ledger.append_alert(
                AlertEvent(switch=switch, seq=1, state="firing", kind="loss", at=time.time())
            )
        if is_noted:
            note_loss(desk.ledger.etcd, LostWrites(text="restored"))
        assert [*localizers.latest_alerts()] == ["tor-1-0", "tor-1-1"]


def test_a_lost_seal_is_not_in_the_order(quiet_desk):
    desk, backlog = quiet_desk, Backlog(quiet_desk.ledger.etcd)
    first = seal(desk, 2)
    desk.back_up()
    lost = seal(desk, 2)
    assert backlog.order().batches_after(0, 9) == first + lost
    desk.restore()
    desk.ledger.new_epoch("prober-1")
    for _ in range(10):  # so that all the new seals have higher revisions than the lost ones
        desk.ledger.register("analyzer/analyzer-0", "127.0.0.1:1")
    new = seal(desk, 2)
    assert new != lost
    assert backlog.order().batches_after(0, 9) == first + new
