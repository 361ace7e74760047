"""A fault that comes back after a verification's pass, before its alert has resolved."""

import time
from dataclasses import replace
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.records import Tally
from hopsight.ledger import codec
from hopsight.ledger.repairs import verifications
from hopsight.repair.relapses import LossySpell, Relapses
from hopsight.repair.verify_schema import VerifyReport


def pass_after(seq: int) -> VerifyReport:
    counts = {"at": time.time(), "seconds": 14, "under": 1e-3, "lost": 0, "of": 9000, "bound": 1e-4}
    said = {"verdict": "passed", "answer": "Passed.", "legs": [], "untested": []}
    return VerifyReport(id="a1", part="leaf-0-0:tor-0-1", by="ada", open_alerts={"leaf-0-0": seq}, **counts | said)


def test_a_stray_loss_and_another_localizers_totals_are_no_relapse():
    spell = LossySpell(Tally(50, 9000))
    for total in (Tally(51, 9500), Tally(51, 10_000), Tally(3, 100), Tally(3, 600)):
        spell.look(total)
    assert spell.lossy_looks == 1


def test_a_node_that_was_paused_while_the_part_was_clean_withdraws_the_pass_too(scene, monkeypatch):
    def look_at_loss(times: int) -> None:
        for _ in range(times):
            total = picture.rechecks["leaf-0-0"]
            picture.rechecks["leaf-0-0"] = Tally(total.lost + 5, total.of + 500)
            relapses.watch()

    fired, results, pages = scene.alert("leaf-0-0"), dict[str, bytes](), []
    picture = SimpleNamespace(rechecks={"leaf-0-0": Tally()}, clean_s={})
    ledger = SimpleNamespace(etcd=results, append_alert=lambda event, *_, **__: pages.append(event) or True)
    relapses = Relapses(ledger, SimpleNamespace(picture=lambda: picture, alerts=scene.alerts))
    monkeypatch.setattr(verifications, "results", dict.values)
    monkeypatch.setattr(verifications, "revise", dict.__setitem__)
    look_at_loss(10)
    results["a1"] = codec.encode_model(pass_after(fired.seq))  # by another node, which is down since
    look_at_loss(30)
    assert codec.decode_model(VerifyReport, results["a1"]).verdict == "unknown"
    assert [page.grew for page in pages] == ["relapse"]
    assert pages[0].loss.estimate == pytest.approx(0.01) != fired.loss.estimate


def test_a_relapse_is_appended_after_the_switchs_unconfirmed_events(scene, monkeypatch):
    fired, writes = scene.alert("leaf-0-0"), []
    monkeypatch.setattr(verifications, "revise", lambda *_: None)
    ledger = SimpleNamespace(etcd=None, append_alert=lambda event, *_, **__: writes.append(event.grew))
    (relapses := Relapses(ledger, None)).hand_over = writes.append
    relapses._handle(scene.alerts.last["leaf-0-0"], [pass_after(fired.seq)], 0, Tally(5, 500))
    assert writes == ["leaf-0-0", "relapse"]


@pytest.mark.cluster
def test_the_pass_is_withdrawn_and_the_alert_pages_again_once(desk, client):
    def follow(clean_s: float, lost_each_time: int, times: int) -> None:
        nonlocal total
        for _ in range(times):
            total = Tally(total.lost + lost_each_time, total.of + 500)
            desk.view = replace(desk.view, rechecks={"leaf-0-0": total}, clean_s={"leaf-0-0": clean_s})
            time.sleep(1)

    def result() -> dict:
        return httpx.get(f"http://{desk.addresses[1]}/verifications/a1", trust_env=False).json()

    total = Tally()
    desk.append("leaf-0-0", peer="tor-0-1", page=1)
    client.ack("leaf-0-0", "ada")
    follow(0, 5, 5)
    follow(9, 0, 3)
    taken = desk.ledger.latest_alerts()["leaf-0-0"]
    verifications.revise(desk.ledger.etcd, "a1", codec.encode_model(pass_after(taken.seq)))
    follow(9, 1, 4)
    assert result()["verdict"] == "passed"

    follow(0, 5, 6)
    desk.until(lambda: desk.ledger.latest_alerts()["leaf-0-0"].grew == "relapse", 30)
    follow(9, 0, 2)
    follow(0, 5, 5)
    last = desk.ledger.latest_alerts()["leaf-0-0"]
    assert (last.seq, last.page, last.peer) == (taken.seq + 1, 2, "tor-0-1")
    assert result()["verdict"] == "unknown" and result()["answer"].startswith("Withdrawn")
