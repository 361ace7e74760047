"""While the stores are away, the console shows what has paged, and what needs no ledger goes on working."""

import threading
import time
from contextlib import suppress

import httpx
import pytest
from playwright.sync_api import expect

from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent
from hopsight.cluster.stand_in import Asked
from hopsight.security.tokens import token_of
from tests.api.web.test_out_of_sight import LONG, stopped_store

pytestmark = pytest.mark.cluster


def decide_without_the_ledger(desk, last: AlertEvent, **changes: object) -> None:
    """Gives api-0 an event, as a localizer does that cannot reach the stores."""
    event, config = last.model_copy(update={"at": time.time()} | changes), load_config(desk.config_file)
    body = Asked(apis=sorted(config.apis), event=event).model_dump_json()

    def is_kept() -> bool:
        headers = {"Authorization": token_of(config)}
        reply = httpx.post(f"http://{desk.addresses[0]}/stand-in/", content=body, headers=headers, trust_env=False)
        return reply.is_success and reply.json()["is_kept"]

    desk.until(is_kept, 60)


def test_unconfirmed_alerts_are_shown_as_alerts_and_an_unconfirmed_all_clear_is_not(page, desk):
    cable, mended = desk.append("leaf-0-0", peer="tor-0-1"), desk.append("tor-1-1")
    taken = desk.append("leaf-0-0", "acknowledged", peer="tor-0-1", by="ada")
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator(".alerts > .acknowledged")).to_have_count(1, **LONG)
    with stopped_store(desk):
        decide_without_the_ledger(desk, mended, seq=mended.seq + 1, state="resolved")
        decide_without_the_ledger(desk, mended, switch="tor-1-3", seq=1000)
        dead = {"kind": "down", "peer": None, "grew": "kind", "page": 2}
        decide_without_the_ledger(desk, cable, seq=taken.seq + 1, state="updated", **dead)
        rows = page.locator(".alerts > .firing")
        expect(rows.filter(has_text="Unconfirmed")).to_have_count(2, **LONG)
        expect(rows).to_contain_text(["leaf-0-0 forwards nothing", "tor-1-1 drops", "tor-1-3 drops"])
        expect(page.locator(".legend")).to_contain_text("3 faulty")
        page.get_by_role("link", name="tor-1-3 drops").click()
        expect(page.locator("h1")).to_contain_text("tor-1-3 drops", **LONG)
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.locator(".alerts > li")).to_have_count(2, **LONG)
    expect(page.get_by_text("Unconfirmed:")).to_have_count(0, **LONG)


def test_a_drain_check_that_waits_for_the_ledger_holds_up_no_other_question(desk):
    def ask(path: str, **query: str) -> httpx.Response:
        return httpx.get(f"http://{desk.addresses[0]}/{path}", params=query, timeout=60, trust_env=False)

    def check_drain() -> None:
        with suppress(httpx.TransportError):
            ask("drain-check", parts="leaf-0-0")

    with stopped_store(desk):
        desk.until(lambda: ask("console/overview").json()["stale"], 60)
        checks = [threading.Thread(target=check_drain) for _ in range(3)]
        for check in checks:
            check.start()
        time.sleep(0.5)
        assert ask("console/host", name="host-0-0-0").is_success
        waiting = sum(check.is_alive() for check in checks)
        for check in checks:
            check.join()
    assert waiting == len(checks), "it was answered only after a drain check had given up"


def test_probing_can_be_paused_from_a_page_that_is_opened_in_the_outage(page, desk):
    with stopped_store(desk):
        page.goto(f"http://{desk.addresses[0]}/#/probing")
        expect(page.get_by_role("button", name="Pause all probing")).to_be_visible(**LONG)
        expect(page.get_by_text("The rules are not known")).to_be_visible()
