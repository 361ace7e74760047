import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.cluster


def test_an_operator_pauses_resumes_and_adds_and_lifts_rules(page, desk):
    page.goto(f"http://{desk.addresses[0]}/#/probing")
    page.get_by_label("Your name").fill("ada")
    page.get_by_label("Note (optional)").fill("<b>INC-7")
    page.get_by_role("button", name="Pause all probing").click()
    expect(page.locator("#warning")).to_contain_text("No switch is watched: probing was paused by ada (<b>INC-7)")
    page.get_by_role("button", name="Resume probing").click()
    expect(page.get_by_text("Probing is on.")).to_be_visible()

    page.locator("[name=action]").select_option("limit")
    page.locator("[name=scope]").select_option("rack")
    for rack in ("tor-0-1", "tor-0-2"):
        page.locator("[name=place]").fill(rack)
        page.get_by_role("button", name="Add the rule").click()
        expect(page.locator(f"[data-name={rack}]")).to_be_visible()
    page.locator("[data-name=tor-0-1]").click()
    expect(page.get_by_role("button", name="Lift")).to_have_count(1)
    assert [(rule.name, rule.limit, rule.by) for rule in desk.ledger.read_controls().rules] == [("tor-0-2", 100, "ada")]
    page.get_by_role("button", name="Lift").click()
    expect(page.get_by_text("None: every host is probed.")).to_be_visible()

    page.locator("[name=place]").fill("nowhere")
    page.get_by_role("button", name="Add the rule").click()
    expect(page.get_by_text("Not confirmed: the topology has no probed rack nowhere")).to_be_visible()


def test_an_earlier_requests_confirmation_does_not_cover_a_later_ones_refusal(page, desk):
    page.goto(f"http://{desk.addresses[0]}/#/probing")
    page.get_by_label("Your name").fill("ada")
    page.locator("[name=scope]").select_option("rack")
    with page.expect_response(lambda reply: reply.request.method == "POST" and reply.ok):
        for rack in ("tor-0-3", "nowhere"):
            page.locator("[name=place]").fill(rack)
            page.get_by_role("button", name="Add the rule").click()
    page.wait_for_timeout(300)
    expect(page.get_by_text("Not confirmed: the topology has no probed rack nowhere")).to_be_visible()
    page.get_by_role("button", name="Lift").click()
    expect(page.get_by_text("None: every host is probed.")).to_be_visible()
