"""An etcd of the operator's own is restored, and the api nodes cannot tell just how far it has gone back."""

import time

import pytest

from hopsight.base.records import LostWrites
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import get
from hopsight.ledger.rollback import note_loss
from hopsight.notify.lost_pages import IN_DOUBT
from hopsight.notify.own_health import REPEAT_S
from hopsight.status.tracker import SAVE_S

pytestmark = pytest.mark.cluster

PATIENCE_S = 40


def test_no_page_is_cleared_or_repeated_though_no_api_node_ran_when_the_backup_was_made(desk, tools, notify):
    lost, lasting, mended = switches = "tor-0-0", "tor-0-1", "tor-0-2"
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.supervisor.kill("api-0", "api-1")
    desk.append(lost, severity="warning"), desk.append(lost, "resolved", severity="warning")
    desk.append(lasting, page=1), desk.append(mended, page=1)
    desk.back_up()
    desk.await_ready()
    desk.append(lost, page=1)
    desk.until(lambda: all(map(pager.pages, switches)), PATIENCE_S)
    desk.append(mended, "resolved", page=1)
    desk.until(lambda: "resolved" in pager.pages(mended), PATIENCE_S)
    time.sleep(2 * SAVE_S)
    desk.restore()
    desk.await_ready()
    desk.until(lambda: peer.alerts("HopsightLostWrites"), PATIENCE_S)
    time.sleep(REPEAT_S)
    assert [*map(pager.pages, switches)] == [["firing"], ["firing"], ["firing", "resolved"]]
    assert peer.alerts()[lost]["annotations"]["summary"].startswith(IN_DOUBT)


@pytest.mark.parametrize("was_open", [True, False])
def test_only_an_alert_that_had_ended_by_then_gets_a_late_page(desk, tools, notify, was_open):
    """One that is open when the loss is noted, and that no localizer bears out, may have been paged and mended since
    the backup. One that has ended may have come and gone while the api nodes were away."""
    switch, peer = f"tor-1-{int(was_open)}", tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: desk.ledger.etcd.read(get(keys.PAGED))[0], PATIENCE_S)
    desk.supervisor.kill("api-0", "api-1")
    desk.append(switch, page=1)
    if not was_open:
        desk.append(switch, "resolved", page=1)
    note_loss(desk.ledger.etcd, LostWrites(text="restored", by_operator=True), may_have_grown=True)
    desk.await_ready()
    desk.until(lambda: peer.alerts("HopsightLostWrites"), PATIENCE_S)
    if was_open:
        desk.append(switch, "resolved", page=1)
    desk.append(witness := f"leaf-1-{int(was_open)}", page=1)
    desk.until(lambda: pager.pages(witness), PATIENCE_S)
    time.sleep(REPEAT_S)
    assert pager.pages(switch)[:1] == ([] if was_open else ["firing"])
