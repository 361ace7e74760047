"""A lone Alertmanager crashes, and comes back without its log of what it has sent."""

import time

import pytest

from hopsight.notify.own_health import REPEAT_S
from hopsight.notify.restarts import TO_CLOSE, TO_CLOSE_S
from tests.notify.test_distinct_pages import PATIENCE_S, incidents, paged
from tests.notify.test_long_absence import record_of

pytestmark = pytest.mark.cluster


def test_every_incident_still_closes_at_the_pager_and_none_that_was_closed_opens_again(desk, tools, notify):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    switches = closed, ends_meanwhile, grown = "tor-0-0", "tor-0-1", "tor-0-2"
    for switch in switches:
        desk.append(switch, page=1)
    desk.until(lambda: pager.pages(grown), PATIENCE_S)
    desk.append(grown, "updated", page=2, grew="kind", kind="down")
    desk.append(closed, "resolved", page=1)
    desk.until(lambda: record_of(desk).seqs.keys() >= {*switches}, PATIENCE_S)
    desk.until(lambda: incidents(pager, closed) == ["resolved"], PATIENCE_S)

    peer.kill()
    desk.append(ends_meanwhile, "resolved", page=1)
    peer.start()
    desk.until(lambda: incidents(pager, ends_meanwhile) == ["resolved"], PATIENCE_S)
    time.sleep(REPEAT_S + TO_CLOSE_S)
    desk.append(grown, "resolved", page=2)
    desk.until(lambda: incidents(pager, grown) == ["resolved"] * 2, PATIENCE_S)
    assert pager.pages(closed) == ["firing", "resolved"]
    assert pager.pages(ends_meanwhile) == ["firing", "firing", "resolved"]
    assert sum(summary.startswith(TO_CLOSE) for summary in paged(pager, ends_meanwhile, "summary")) == 1
