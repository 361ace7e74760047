"""What the console says and does next to an alert that has just come or grown."""

import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.cluster
LONG = {"timeout": 60_000}


def test_a_note_for_a_cable_does_not_acknowledge_the_dead_switch_that_it_has_become(page, desk):
    desk.append("leaf-0-0", peer="tor-0-1")
    page.goto(f"http://{desk.addresses[0]}")
    page.get_by_label("Your name").fill("ada", **LONG)
    page.get_by_label("Note on leaf-0-0").fill("a new cable is on its way")
    desk.append("leaf-0-0", "updated", kind="down", grew="kind", page=2)
    expect(page.get_by_text("leaf-0-0 forwards nothing")).to_be_visible(**LONG)
    page.get_by_label("Note on leaf-0-0").press("Enter")
    expect(page.get_by_text("the alert has just grown")).to_be_visible()
    assert desk.ledger.latest_alerts()["leaf-0-0"].state == "updated"
    page.wait_for_timeout(1500)
    page.get_by_role("button", name="Acknowledge").click()
    expect(page.get_by_text("Acknowledged by ada")).to_be_visible(**LONG)


@pytest.mark.parametrize("end", ["leaf-1-0", "tor-1-4"])
def test_a_links_pass_is_withdrawn_by_an_alert_at_either_end(page, desk, end):
    passed = {"verdict": "passed", "answer": "Passed: none lost.", "at": 1.0, "legs": [], "untested": []}
    page.route("**/verifications", lambda route: route.fulfill(json={"id": 7}))
    page.route("**/verifications/7", lambda route: route.fulfill(json=passed))
    page.goto(f"http://{desk.addresses[0]}/#/repair?parts=leaf-1-0:tor-1-4")
    page.get_by_label("Your name").fill("ada", **LONG)
    page.get_by_role("button", name="Verify").click()
    expect(page.get_by_text("Passed: none lost.")).to_be_visible(**LONG)
    desk.append(end, kind="down")
    expect(page.get_by_text("An alert has come since it last passed")).to_be_visible(**LONG)


def test_the_overview_clears_no_switch_and_no_server_beside_a_dead_tor(page, desk):
    desk.append("tor-1-3", kind="down")
    desk.append("tor-0-2", severity="warning")
    page.goto(f"http://{desk.addresses[0]}/#/?text=%20tor-1-3")
    expect(page.locator(".alerts > li")).to_contain_text(["tor-1-3 forwards nothing"], **LONG)
    expect(page.locator(".hosts")).not_to_contain_text("No switch is shown to be at fault")
    expect(page.locator(".hosts")).not_to_contain_text("No server is silent")
    expect(page.locator(".legend")).to_contain_text("1 faulty")
    expect(page.locator(".legend")).to_contain_text("1 with only a warning")


def test_a_hosts_page_points_to_its_ports_alert_and_offers_no_drain(page, desk):
    desk.append("tor-0-3", peer="host-0-3-0")
    page.goto(f"http://{desk.addresses[0]}/#/host/host-0-3-0")
    expect(page.get_by_text("See its switch's alert")).to_be_visible(**LONG)
    page.get_by_role("link", name="Verify it").click()
    expect(page.get_by_role("button", name="Verify")).to_be_visible(**LONG)
    expect(page.get_by_text("May I drain it?")).to_have_count(0)


def test_a_switchs_page_that_is_opened_while_stale_has_its_alert(page, desk):
    desk.append("tor-0-5")
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.get_by_text("tor-0-5 drops")).to_be_visible(**LONG)
    page.route("**/console/**", lambda route: route.abort())
    expect(page.get_by_text("This page is stale")).to_be_visible(**LONG)
    page.evaluate("location.hash = '#/switch/tor-0-5'")
    expect(page.locator(".meanwhile")).to_contain_text("tor-0-5 drops", **LONG)
