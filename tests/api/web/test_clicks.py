"""A click acts on the row that was seen, and what the page says of it stays true."""

import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.cluster
LONG = {"timeout": 60_000}


def click_again_as_the_rows_move(page, button, have_moved):
    box = button.bounding_box()
    middle = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    page.mouse.click(*middle)
    page.wait_for_function(have_moved)
    page.mouse.click(*middle)
    page.wait_for_timeout(1500)


def test_a_second_click_does_not_acknowledge_the_alert_that_has_moved_up(page, desk):
    desk.append("tor-0-1", loss=0.5)
    desk.append("tor-0-2", loss=0.4)
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator(".alerts > li")).to_have_count(2, **LONG)
    page.get_by_label("Your name").fill("ada")
    buttons = page.get_by_role("button", name="Acknowledge")
    click_again_as_the_rows_move(page, buttons.first, "() => document.querySelector('.alerts > .acknowledged')")
    latest = desk.ledger.latest_alerts()
    assert [latest[switch].state for switch in ("tor-0-1", "tor-0-2")] == ["acknowledged", "firing"]
    buttons.click()
    expect(page.locator(".alerts > .acknowledged")).to_have_count(2, **LONG)


def test_a_second_click_does_not_lift_the_next_rule(page, desk):
    page.goto(f"http://{desk.addresses[0]}/#/probing")
    page.get_by_label("Your name").fill("ada")
    page.locator("[name=scope]").select_option("rack")
    for rack in ("tor-0-1", "tor-0-2"):
        page.locator("[name=place]").fill(rack)
        page.get_by_role("button", name="Add the rule").click()
        expect(page.locator(f"[data-name={rack}]")).to_be_visible(**LONG)
    first = page.get_by_role("button", name="Lift").first
    first.hover()
    click_again_as_the_rows_move(page, first, "() => document.querySelectorAll('[data-name]').length < 2")
    assert len(desk.ledger.read_controls().rules) == 1
    first.click()
    expect(page.get_by_text("None: every host is probed.")).to_be_visible(**LONG)


def test_the_words_not_confirmed_go_once_the_acknowledgement_shows(page, desk):
    def answer_is_lost(route):
        route.fetch()
        route.abort()

    desk.append("tor-0-4")
    page.route("**/ack", answer_is_lost)
    page.goto(f"http://{desk.addresses[0]}")
    page.get_by_label("Your name").fill("ada")
    page.get_by_role("button", name="Acknowledge").click()
    expect(page.get_by_text("Acknowledged by ada")).to_be_visible(**LONG)
    page.wait_for_timeout(1000)
    expect(page.get_by_text("Not confirmed")).to_have_count(0)


def test_a_resolved_alerts_page_points_to_the_next_alert(page, desk):
    first = desk.append("tor-1-2")
    desk.append("tor-1-2", "resolved")
    page.goto(f"http://{desk.addresses[0]}/#/alert/tor-1-2/{first.seq}")
    desk.append("tor-1-2", loss=0.5)
    page.get_by_role("link", name="This switch has a later alert").click(**LONG)
    expect(page.locator("h1")).to_contain_text("tor-1-2 drops 50%")


def test_an_alert_that_has_grown_still_shows_its_cables_maintenance(page, desk):
    fired = desk.append("leaf-1-1", peer="tor-1-6")
    page.goto(f"http://{desk.addresses[0]}/#/alert/leaf-1-1/{fired.seq}")
    page.get_by_label("Your name").fill("ada")
    page.get_by_role("button", name="Begin").click(**LONG)
    expect(page.get_by_text("In maintenance, by ada")).to_be_visible(**LONG)
    desk.append("leaf-1-1", "updated", 0.5)
    expect(page.get_by_text("Its link leaf-1-1:tor-1-6 is in maintenance, by ada")).to_be_visible(**LONG)


def test_the_search_finds_a_pod(page, desk):
    page.goto(f"http://{desk.addresses[0]}/#/search/POD-1")
    expect(page.locator(".map")).to_be_visible(**LONG)


def test_a_long_pause_note_leaves_most_of_a_phones_screen(page, desk):
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(f"http://{desk.addresses[0]}/#/probing")
    page.get_by_label("Your name").fill("ada")
    page.get_by_label("Note (optional)").fill("a long story " * 150)
    page.get_by_role("button", name="Pause all probing").click()
    expect(page.get_by_role("alert")).to_contain_text("a long story", **LONG)
    assert page.locator(".top").bounding_box()["height"] < 400
    page.get_by_role("button", name="Resume probing").dispatch_event("click")
    expect(page.get_by_text("Probing is on.")).to_be_visible(**LONG)
