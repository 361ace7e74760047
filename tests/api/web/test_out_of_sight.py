"""A view keeps what it last knew under its banner, and no reassurance outlives the evidence for it."""

import json
import signal
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Error as PlaywrightError
from playwright.sync_api import expect

from hopsight.security.tokens import Holder, Role, grant

pytestmark = pytest.mark.cluster
LONG = {"timeout": 60_000}


@contextmanager
def stopped_store(desk) -> Iterator[None]:
    desk.etcd.send(signal.SIGSTOP)
    try:
        yield
    finally:
        desk.etcd.send(signal.SIGCONT)


@pytest.fixture(params=["open", "with tokens"])
def open_tab(request, page, desk, tmp_path):
    """Opens a view of api-0 in a tab of its own."""
    settings, errors = desk.config_file.read_text(), []

    def restart(text):
        desk.config_file.write_text(text)
        desk.supervisor.restart("api-0")

    if request.param == "with tokens":
        token = grant(tmp_path / "tokens.yaml", Holder("ada", Role.operator))
        page.context.add_init_script(f"sessionStorage.setItem('token', {json.dumps(token)})")
        restart(json.dumps(json.loads(settings) | {"security": {"tokens_file": str(tmp_path / "tokens.yaml")}}))
        request.addfinalizer(lambda: restart(settings))
        desk.until(lambda: answers(page, desk), 60)

    def opened(place):
        tab = page.context.new_page()
        tab.on("pageerror", lambda error: errors.append(error))
        tab.goto(f"http://{desk.addresses[0]}/#/{place}")
        expect(tab.locator("#pulse")).to_have_text("Live", **LONG)
        return tab

    yield opened
    assert errors == []


def answers(page, desk) -> bool:
    try:
        return page.request.get(f"http://{desk.addresses[0]}/").ok
    except PlaywrightError:
        return False


def test_every_page_keeps_an_alert_that_a_restarted_node_has_forgotten(desk, open_tab):
    fired = desk.append("tor-1-5")
    places = f"alert/tor-1-5/{fired.seq}", "switch/tor-1-5", "host/host-1-5-0", "pod/pod-1"
    tabs, overview = [open_tab(place) for place in places], open_tab("")
    for tab in tabs:
        expect(tab.locator("main")).to_contain_text("tor-1-5 drops", **LONG)
    with stopped_store(desk):
        desk.supervisor.kill("api-0")
        expect(overview.get_by_text("This page is stale")).to_be_visible(**LONG)
        desk.supervisor.start("api-0")
        for tab in tabs:
            expect(tab.get_by_text("and the alerts are as last known")).to_be_visible(**LONG)
        overview.wait_for_timeout(4000)  # for each view to ask the restarted node
        for tab in tabs:
            expect(tab.locator("main")).to_contain_text("tor-1-5 drops")
            expect(tab.locator("main")).not_to_contain_text("no fault")
        for place in places:  # a view that is opened only now has nothing of its own to keep
            overview.evaluate("place => location.hash = `#/${place}`", place)
            overview.wait_for_timeout(500)
            expect(overview.locator("main")).to_contain_text("tor-1-5 drops", **LONG)
            expect(overview.locator("main")).not_to_contain_text("no fault")


@pytest.mark.parametrize(
    ("place", "source", "kept"), [("pod/pod-1", "console/map", ".map"), ("delay", "delay", ".heat")]
)
def test_a_view_stays_under_a_banner_when_only_its_own_source_fails(page, desk, place, source, kept):
    page.goto(f"http://{desk.addresses[0]}/#/{place}")
    expect(page.locator(kept)).to_be_visible(**LONG)
    page.route(f"http://{desk.addresses[0]}/{source}*", lambda route: route.abort())
    expect(page.get_by_role("alert")).to_contain_text("old: the API did not answer", **LONG)
    expect(page.locator(kept)).to_be_visible()


@pytest.mark.parametrize(
    ("place", "source"), [("repair?parts=leaf-0-0:tor-0-1", "drain-check"), ("between?hosts=host-0-1-0", "between")]
)
def test_a_green_answer_is_withdrawn_as_the_banner_appears_and_returns_only_with_a_new_one(page, desk, place, source):
    green = page.locator(":is(.verdict, .answer) .mark.healthy")
    page.goto(f"http://{desk.addresses[0]}/#/{place}")
    expect(green).to_have_count(1, **LONG)
    held = []
    page.route(f"http://{desk.addresses[0]}/{source}*", lambda route: held.append(route))
    desk.view = None
    expect(page.locator("#pulse")).to_have_text("Blind", **LONG)
    assert green.count() == 0
    desk.view = desk.healthy_view()
    expect(page.locator("#pulse")).to_have_text("Live", **LONG)
    assert green.count() == 0
    page.unroute_all(behavior="ignoreErrors")
    expect(green).to_have_count(1, **LONG)


def test_a_servers_page_does_not_say_no_fault_above_an_alert_while_blind(page, desk):
    desk.append("tor-0-3")
    desk.view = None
    page.goto(f"http://{desk.addresses[0]}/#/host/host-0-3-0")
    expect(page.locator(".answer")).to_contain_text("Any alerts are as last known", **LONG)
    expect(page.locator("main")).to_contain_text("tor-0-3 drops")


def test_a_timeline_that_ends_now_keeps_up(page, desk):
    page.goto(f"http://{desk.addresses[0]}/#/timeline?since=5m")
    expect(page.get_by_text("The latest first")).to_be_visible(**LONG)
    desk.append("tor-0-7")
    expect(page.locator(".timeline")).to_contain_text("tor-0-7 drops", timeout=30_000)
