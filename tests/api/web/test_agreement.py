"""Every screen of the console agrees with the API's alerts, and no form drops what was typed in silence."""

import signal

import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.cluster
PASSED = {"id": "1", "verdict": "passed", "answer": "Passed.", "legs": [], "at": 0, "untested": []}


def test_a_verification_that_passed_says_nothing_of_a_later_alert(page, desk):
    site = f"http://{desk.addresses[0]}/#"
    page.route("**/verifications**", lambda route: route.fulfill(json=PASSED))
    page.route("**/verifications/1", lambda route: route.fulfill(json=PASSED))
    first = desk.append("leaf-0-0", peer="tor-0-1")
    for place in (f"alert/leaf-0-0/{first.seq}", "repair?parts=leaf-0-0:tor-0-1"):
        page.goto(f"{site}/{place}")
        page.reload()
        page.get_by_label("Your name").fill("ada")
        page.get_by_role("button", name="Verify").click()
        expect(page.locator("[data-verdict=passed]")).to_be_visible()
    desk.append("leaf-0-0", "resolved")
    second = desk.append("leaf-0-0", peer="tor-0-1")
    expect(page.get_by_text("Verify it again")).to_be_visible()
    page.goto(f"{site}/alert/leaf-0-0/{second.seq}")
    expect(page.get_by_text("probe it hard")).to_be_visible()
    desk.append("leaf-0-0", "resolved")
    page.goto(f"{site}/")
    expect(page.locator("h1")).to_have_text("No open alerts", timeout=60_000)
    page.goto(f"{site}/repair?parts=leaf-0-0:tor-0-1")
    page.reload()
    expect(page.get_by_text("Verify it again")).to_be_visible(timeout=20_000)


def test_a_bad_link_shows_at_its_far_end_and_in_that_ends_pod(page, desk):
    desk.append("spine-0-0", peer="leaf-1-0")
    for place in ("?pod=pod-1&tier=leaf", "pod/pod-1", "switch/leaf-1-0"):
        page.goto(f"http://{desk.addresses[0]}/#/{place}")
        page.reload()
        expect(page.locator("a[href^='#/alert/spine-0-0']")).to_be_visible()
    desk.append("spine-0-0", "resolved")


def test_a_servers_bad_port_is_among_the_servers_troubles(page, desk):
    desk.append("tor-0-0", peer="host-0-0-0")
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator(".hosts")).to_contain_text("host-0-0-0")
    expect(page.locator(".hosts")).not_to_contain_text("no server's link")
    desk.append("tor-0-0", "resolved")


def test_whoever_acknowledges_second_is_told_that_the_note_was_not_saved(page, desk):
    def another_is_first(route):
        page.request.post(route.request.url, data=route.request.post_data_json | {"by": "bob", "note": ""})
        route.continue_()

    desk.append("tor-1-1")
    page.route("**/ack", another_is_first)
    page.goto(f"http://{desk.addresses[0]}")
    page.get_by_label("Your name").fill("ada")
    page.get_by_label("Note on tor-1-1").fill("optic swapped")
    page.keyboard.press("Enter")
    expect(page.get_by_text("bob was first, so your note was not saved: optic swapped")).to_be_visible()
    desk.append("tor-1-1", "resolved")


def test_a_link_is_found_by_its_name_and_its_form_sends_no_blank_name_or_impossible_hours(page, desk):
    page.goto(f"http://{desk.addresses[0]}/#/search/leaf-0-1:tor-0-1")
    for name, hours, wrong in (("  ", "4", "Your name"), ("ada", "999", "Hours")):
        page.get_by_label("Your name").fill(name)
        page.get_by_label("Hours").fill(hours)
        page.get_by_role("button", name="Begin").click()
        expect(page.get_by_label(wrong)).to_be_focused()


def test_the_consoles_alerts_stay_while_a_restarted_node_has_yet_to_read_the_ledger(page, desk):
    desk.append("tor-1-5")
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator(".legend")).to_contain_text("1 faulty", timeout=60_000)
    desk.etcd.send(signal.SIGSTOP)
    try:
        desk.supervisor.kill("api-0")
        expect(page.get_by_text("This page is stale")).to_be_visible(timeout=60_000)
        desk.supervisor.start("api-0")
        expect(page.get_by_text("and the alerts are as last known")).to_be_visible(timeout=60_000)
        expect(page.locator(".alerts .sentence")).to_contain_text("tor-1-5")
        expect(page.locator(".legend")).to_contain_text("1 faulty")
    finally:
        desk.etcd.send(signal.SIGCONT)
