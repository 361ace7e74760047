"""An alert that lists causes with the same packets, wherever a person or a program reads it."""

import httpx
import pytest
from playwright.sync_api import expect

from hopsight.base.records import Cause, Either
from hopsight.cli.display import show_evidence
from hopsight.ledger.alerts.state import Alert
from hopsight.notify.pages import annotations_of

pytestmark = pytest.mark.cluster
EITHER = Either(
    seen="tor-0-0 and tor-0-1 are unreachable, with their racks",
    causes=[
        Cause(kind="fault", switches=["tor-0-0", "tor-0-1"], text="they are dead"),
        Cause(kind="fault", switches=["leaf-0-0"], text="leaf-0-0 drops everything for them"),
    ],
)
SENTENCE = f"{EITHER.seen}: they are dead, or leaf-0-0 drops everything for them"


def test_every_reader_gets_both_causes_and_no_loss_at_the_switch(page, desk, capsys):
    event = desk.append("leaf-0-0", loss=0.5, kind="down", either=EITHER)
    (listed,) = httpx.get(f"http://{desk.addresses[0]}/alerts").json()["events"]
    assert (listed["kind"], listed["either"]) == ("down", EITHER.model_dump())

    told = annotations_of(Alert((event,)), None)
    assert (told["summary"], told["causes"], told["suspects"]) == (SENTENCE, "fault", "leaf-0-0 tor-0-0 tor-0-1")

    show_evidence(event)
    printed = capsys.readouterr().out
    assert "not ruled out: they are dead (tor-0-0, tor-0-1)" in printed and "rate" not in printed

    page.goto(f"http://{desk.addresses[0]}/#/alert/leaf-0-0/{event.seq}")
    expect(page.locator("h1")).to_contain_text(SENTENCE)
    expect(page.locator(".card", has_text="Possible causes").locator("li")).to_have_count(2)
    expect(page.get_by_text("50%")).to_have_count(0)
