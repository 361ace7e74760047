"""The console in Chromium, over real API nodes whose ledger the tests write."""

import json
import re
from contextlib import ExitStack
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from hopsight.base.records import Evidence, Notice, Reason, Suspect
from hopsight.security.tokens import Holder, Role, grant

pytestmark = pytest.mark.cluster
NONE_HEALTHY = re.compile(r"(?<!\d)0 healthy")


def search(page, text):
    page.get_by_role("searchbox").fill(text)
    page.keyboard.press("Enter")


def test_alerts_arrive_worst_first_without_disturbing_a_note_being_typed(page, desk):
    desk.append("tor-0-1", loss=0.001)
    page.goto(f"http://{desk.addresses[0]}")
    page.get_by_label("Your name").fill("ada")
    page.get_by_label("Note on tor-0-1").fill("<b>half")
    desk.append("leaf-1-0", loss=0.05)
    expect(page.locator(".alerts .sentence")).to_contain_text(["up to 16 servers affected", "; 2 servers affected"])
    page.keyboard.type(" typed</b>\n")
    expect(page.get_by_text("Acknowledged by ada: <b>half typed</b>")).to_be_visible()
    desk.append("leaf-1-0", "resolved")
    expect(page.locator(".alerts .sentence")).to_contain_text(["tor-0-1"])
    expect(page.locator(".alerts > li")).to_have_count(1)


def test_a_note_keeps_the_keyboard_when_its_own_alert_moves_up(page, desk):
    desk.append("tor-1-1", loss=0.6)
    desk.append("tor-1-2", loss=0.3)
    page.goto(f"http://{desk.addresses[0]}")
    page.get_by_label("Your name").fill("ada")
    page.get_by_label("Note on tor-1-2").fill("draining, ")
    desk.append("tor-1-2", "updated", loss=0.9)
    expect(page.locator(".alerts .sentence").first).to_contain_text("tor-1-2")
    page.keyboard.type("see Eth1/4\n")
    expect(page.get_by_text("Acknowledged by ada: draining, see Eth1/4")).to_be_visible()
    for switch in ("tor-1-1", "tor-1-2"):
        desk.append(switch, "resolved")


def test_an_alert_keeps_its_url_after_a_later_one_on_the_same_switch(page, desk):
    first = desk.append("tor-0-2", loss=0.25)
    desk.append("tor-0-2", "resolved")
    desk.append("tor-0-2", loss=0.5)
    page.goto(f"http://{desk.addresses[0]}/#/alert/tor-0-2/{first.seq}")
    expect(page.locator(".title")).to_contain_text("ResolvedCriticaltor-0-2 drops 25%")
    page.get_by_role("link", name="tor-0-2 drops 50%").click()
    expect(page.locator(".title")).to_contain_text("Firing")


def test_an_acknowledged_warning_narrows_and_asks_again_when_it_becomes_critical(page, desk):
    fired = desk.append("leaf-0-0", loss=0.0002, severity="warning")
    page.goto(f"http://{desk.addresses[0]}/#/alert/leaf-0-0/{fired.seq}")
    page.get_by_label("Your name").fill("ada")
    page.get_by_role("button", name="Acknowledge").click()
    expect(page.locator(".tags")).to_have_text("AcknowledgedWarning")
    path = ["spine-0-0", "leaf-0-0"] * 20
    probe = Evidence(probe_id="77", leg="probe", last_seen="leaf-0-0", next="spine-0-0", path=path, last_point=43)
    desk.append("leaf-0-0", "updated", 0.3, peer="spine-0-0", interface="Ethernet8", evidence=[probe])
    expect(page.locator(".tags")).to_have_text("FiringCritical")
    expect(page.locator(".facts")).to_contain_text("Ethernet8")
    expect(page.get_by_text("more hops")).to_have_text(["18 more hops", "15 more hops"])
    page.get_by_role("button", name="Acknowledge").click()
    expect(page.locator(".tags")).to_have_text("AcknowledgedCritical")
    page.get_by_role("link", name="77", exact=True).click()
    expect(page.locator(".ladder li")).to_have_count(len(path))


def test_a_suspect_says_why_it_has_no_alert_yet(page, desk):
    suspect = Suspect(switch="tor-1-4", waiting_for="evidence", text="leaf-1-0 fits as well")
    desk.view = replace(desk.view, suspects=[suspect], untested=["traffic inside one rack"])
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.get_by_text("Traffic inside one rack")).to_be_visible()
    page.get_by_role("link", name="tor-1-4").click()
    expect(page.get_by_text("No alert yet: leaf-1-0 fits as well")).to_be_visible()


def test_gaps_say_why_and_host_trouble_stands_apart(page, desk):
    view = desk.healthy_view()
    view.reasons[desk.fabric.number["border-0"]] = Reason.mirror_silent
    desk.view = replace(view, notices=[Notice(kind="hosts_overloaded", switch="tor-1-2", text="hosts are overloaded")])
    page.goto(f"http://{desk.addresses[0]}/#/fabric")
    expect(page.locator(".hosts")).to_contain_text("tor-1-2")
    expect(page.get_by_text(f"1 unobserved: {Reason.mirror_silent.sentence}")).to_be_visible()
    page.locator("canvas").click(position={"x": 52, "y": 8})
    expect(page.locator("h1")).to_have_text("border-0")
    expect(page.locator(".answer")).to_contain_text("Unobserved")


def test_search_answers_for_one_server_until_the_api_hangs(page, desk):
    page.goto(f"http://{desk.addresses[0]}")
    search(page, "HOST-1-3")
    page.get_by_role("link", name="host-1-3-1").click()
    expect(page.locator(".answer")).to_contain_text("No fault was found, within these bounds")
    desk.supervisor.pause("api-0")
    try:
        expect(page.locator(".answer")).to_contain_text("cannot say", timeout=3500)
        expect(page.locator(".mark.healthy")).to_have_count(0)
    finally:
        desk.supervisor.resume("api-0")
    desk.append("tor-1-3")
    expect(page.locator(".answer")).to_contain_text("Very likely")


def test_without_fresh_analysis_nothing_looks_healthy(page, desk):
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator("h1")).to_have_text("No open alerts")
    desk.view = None
    expect(page.get_by_role("alert")).to_contain_text("hopsight is blind")
    expect(page.locator("h1")).to_have_text("The state of the network is unknown")
    expect(page.locator(".legend")).to_contain_text(NONE_HEALTHY)


def test_without_a_lab_nothing_can_be_injected(page, desk):
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator("#pulse")).to_have_text("Live")
    expect(page.get_by_role("link", name="Lab")).to_be_hidden()
    assert page.request.post(f"{page.url}console/lab/events", data={"fields": {}}).status == 404


def test_the_page_asks_for_a_token_and_for_an_operators_to_acknowledge(page, desk, tmp_path):
    viewer, operator = (grant(tmp_path / "tokens.yaml", Holder(f"the {role}", role)) for role in Role)
    open_to_all = desk.config_file.read_text()

    def restart(settings):
        desk.config_file.write_text(settings)
        desk.supervisor.restart("api-1")

    def give(token):
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Continue").click()

    desk.append("tor-0-5")
    page.goto(f"http://{desk.addresses[1]}")
    with ExitStack() as stack:
        stack.callback(restart, open_to_all)
        restart(json.dumps(json.loads(open_to_all) | {"security": {"tokens_file": str(tmp_path / "tokens.yaml")}}))
        give("a-guess")
        expect(page.get_by_text("That token was not accepted")).to_be_visible()
        give(viewer)
        expect(page.locator("#pulse")).to_have_text("Live")
        page.get_by_label("Your name").fill("ada")
        page.get_by_role("button", name="Acknowledge").click()
        expect(page.get_by_text("That needs an operator's token")).to_be_visible()
        give(operator)
        page.get_by_role("button", name="Acknowledge").click()
        expect(page.get_by_text("Acknowledged by the operator")).to_be_visible()


def test_new_alerts_come_before_taken_ones_and_a_filter_has_a_url(page, desk, client):
    desk.append("tor-0-6", loss=0.5)
    desk.append("tor-1-6", loss=0.0002, severity="warning")
    client.ack("tor-0-6", "ada")
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator(".alerts .sentence")).to_contain_text(["tor-1-6", "tor-0-6"], timeout=60_000)
    page.get_by_role("form", name="Filters").get_by_label("Pod").select_option("pod-0")
    page.reload()
    assert page.url.endswith("/#/?pod=pod-0")
    expect(page.locator(".alerts .sentence")).to_have_text([re.compile("tor-0-6")], timeout=60_000)


def test_the_map_leads_from_the_site_to_a_port_and_its_maintenance(page, desk):
    desk.append("leaf-1-1", peer="tor-1-7")
    page.goto(f"http://{desk.addresses[0]}/#/fabric")
    page.get_by_role("link", name="pod-1").click()
    expect(page.locator(".map li")).to_have_count(4 + 2 + 8, timeout=60_000)
    expect(page.locator(".map path.critical")).to_have_count(1, timeout=60_000)
    page.locator(".map ul").get_by_role("link", name="tor-1-7").click()
    page.get_by_role("row", name="leaf-1-0").get_by_role("link", name="Drain or verify").click()
    expect(page.locator("[data-verdict=unsafe]")).to_contain_text("tor-1-7 would keep 0 sound paths", timeout=60_000)
    page.get_by_role("link", name="leaf-1-1:tor-1-7").click()
    page.get_by_role("button", name="Begin maintenance").wait_for()
    page.get_by_label("Your name").fill("<i>ada")
    page.get_by_role("button", name="Begin maintenance").click()
    expect(page.get_by_text("In maintenance, by <i>ada")).to_be_visible(timeout=60_000)
    page.get_by_role("button", name="End maintenance").click()
    expect(page.get_by_text("Nothing.")).to_be_visible(timeout=60_000)
