"""An etcd of the operator's own is restored, and the api nodes cannot tell just how far it has gone back."""

import time

import pytest

from hopsight.api.notify.alertmanager import IN_DOUBT, REPEAT_S
from hopsight.api.tracker import SAVE_S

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
