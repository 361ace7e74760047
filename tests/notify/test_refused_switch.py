"""One switch's refused events delay no other's at a webhook."""

import json
import time

import pytest

from hopsight.ledger.archive.alert_files import AlertHole
from hopsight.ledger.archive.files import ArchiveUnavailable
from hopsight.notify import backlog
from tests.notify.test_awkward_receivers import Run, run
from tests.notify.test_lost_pages import hook_up

__all__ = ["run"]


@pytest.mark.parametrize(("status", "within_s"), [(500, 0.5), (404, 0.5), (422, 0.5), (401, 2.5), (503, 2.5)])
@pytest.mark.parametrize("refused", [1, 300, 12_000])
def test_any_number_of_refused_events_delay_no_other_switchs(run, status, within_s, refused):
    pages = [(at, f"tor-{at}", "firing") for at in (6, 20, 45, 100, 290)]
    events = [(0, "a", "firing"), *[(5, "b", "updated")] * refused, *pages]
    world = run(events, lambda _, event: status if event.startswith("b ") else 204, until=7 if status == 422 else 300)
    assert all(world.accepted[f"{switch} firing"] < at + within_s for at, switch, _ in pages if at < world.now)
    assert len(world.progress.model_dump_json()) < 100_000


def test_events_that_had_no_room_in_the_record_come_in_order_once_the_receiver_takes_them(run, monkeypatch):
    monkeypatch.setattr(backlog, "MOST_HELD", 5)
    events = [(n / 2, ("b", "c", f"tor-{n}")[n % 3], "updated") for n in range(1200)]
    got, post = {}, Run._post

    def noting(world: Run, url: str, headers: dict, body: bytes) -> None:
        post(world, url, headers, body)
        got.setdefault(json.loads(body)["data"]["seq"], world.now)

    monkeypatch.setattr(Run, "_post", noting)
    world = run(events, lambda world, event: 204 if event.startswith("tor") or world.now > 900 else 500, until=1000)
    assert sorted(got, key=lambda seq: seq % 3) == sorted(range(1, 1201), key=lambda seq: seq % 3)
    assert all(got[seq] < seq / 2 for seq in range(3, 1201, 3))
    assert not (world.progress.waiting or world.progress.spilled or world.progress.rejected)


@pytest.mark.parametrize("trouble", [ArchiveUnavailable("it is away"), AlertHole(2, 2, "its file is gone")])
def test_a_refused_event_that_the_archive_cannot_give_delays_no_other_switchs(run, monkeypatch, trouble):
    def alerts(world: Run, cursor: int, *wait_s: float, limit: int) -> object:
        if cursor == 1 and world.now > 100:
            raise trouble
        return stored(world, cursor, *wait_s, limit=limit)

    stored = Run.alerts
    monkeypatch.setattr(Run, "alerts", alerts)
    events = [(0, "b", "firing"), (1, "b", "resolved"), (150, "b", "updated"), (150, "c", "firing")]
    world = run(events, lambda _, event: 500 if event == "b resolved" else 204)
    assert world.accepted["c firing"] < 151
    assert world.accepted["b updated"] < 151 if isinstance(trouble, AlertHole) else "b updated" not in world.accepted


@pytest.mark.cluster
def test_requests_that_hang_delay_no_other_switchs_events(desk, tools, notify):
    receiver = tools.receiver()
    receiver.rejects, receiver.rejects_with, receiver.rejects_after_s = b"corruption", 504, 6
    hook_up(desk, notify, "hanging", receiver)
    for state in ("firing", "updated", "updated"):
        desk.append("tor-0-0", state, kind="corruption")

    def accepted(switch: str) -> list[int]:
        told = (json.loads(request.body)["data"] for request in receiver.requests if request.status == 204)
        return [*dict.fromkeys(data["seq"] for data in told if data.get("switch") == switch)]

    for switch in (f"tor-1-{rack}" for rack in range(8)):
        desk.append(switch)
        desk.until(lambda switch=switch: accepted(switch), 3)
        time.sleep(1.3)
    receiver.rejects = None
    desk.until(lambda: accepted("tor-0-0") == [1, 2, 3], 40)


@pytest.mark.cluster
def test_no_node_repeats_or_overtakes_an_event_whose_answer_is_only_slow(desk, tools, notify):
    receiver = tools.receiver()
    receiver.rejects, receiver.rejects_with, receiver.rejects_after_s = b"corruption", 200, 3
    hook_up(desk, notify, "slow", receiver)
    seqs = [desk.append("tor-0-1").seq]
    seqs += [desk.append("tor-0-1", "updated", kind=kind).seq for kind in ("corruption", "loss") * 2]
    desk.until(lambda: len(receiver.requests) >= len(seqs), 40)
    assert [json.loads(request.body)["data"]["seq"] for request in receiver.requests] == seqs
