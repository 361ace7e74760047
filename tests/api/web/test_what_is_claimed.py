"""An alert's page claims no more than the API does, and shows the counts behind it."""

import pytest
from playwright.sync_api import expect

from hopsight.base.records import Arm, Evidence

pytestmark = pytest.mark.cluster
LONG = {"timeout": 30_000}


def test_servers_that_may_be_behind_a_part_are_not_shown_as_none(page, desk):
    def with_no_certain_server(route):
        route.fulfill(json=route.fetch().json() | {"count": 0, "servers": [], "perhaps": 12})

    fired = desk.append("leaf-0-0")
    page.route("**/impact?*", with_no_certain_server)
    page.goto(f"http://{desk.addresses[0]}/#/alert/leaf-0-0/{fired.seq}")
    expect(page.locator("main")).to_contain_text("12 more may be", **LONG)
    expect(page.locator("main")).to_contain_text("0 servers for certain")
    expect(page.locator("main")).not_to_contain_text("None of them has a label")
    page.unroute_all(behavior="ignoreErrors")


def test_an_alerts_page_has_the_measured_table_and_says_only_where_copies_stop(page, desk):
    arms = [Arm(compares="direction", probes="going down", lost=12, of=12_000, verdict="loses")]
    path = ["leaf-0-1", "tor-0-1"]
    lost = Evidence(probe_id=str(2**60), leg="probe", last_seen=path[0], next=path[1], path=path, last_point=0)
    fired = desk.append("leaf-0-1", arms=arms, evidence=[lost])
    page.goto(f"http://{desk.addresses[0]}/#/alert/leaf-0-1/{fired.seq}")
    expect(page.locator("main")).to_contain_text("By direction: 12 of 12,000 lost going down", **LONG)
    expect(page.locator(".ladder .boundary")).to_contain_text("Copies stop here")
