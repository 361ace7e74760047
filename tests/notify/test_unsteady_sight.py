"""Views that come too seldom, with real api nodes and a real Alertmanager."""

import time
from dataclasses import replace

import pytest

pytestmark = pytest.mark.cluster


def test_blindness_that_comes_and_goes_pages_once_and_ends_with_steady_sight(desk, tools, notify):
    pager = tools.receiver()
    peer = tools.alertmanager(pager)
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: peer.alerts("HopsightHeartbeat"), 30)
    view, desk.view = desk.view, None
    for _ in range(7):
        time.sleep(6)
        desk.ledger.publish_coverage(replace(view, after_revision=desk.ledger.read_coverage()[0].revision))
    assert pager.pages(None) == ["firing"]
    assert "comes and goes" in peer.alerts("HopsightBlind")[None]["annotations"]["summary"]
    desk.view = view
    desk.until(lambda: pager.pages(None) == ["firing", "resolved"], 30)
