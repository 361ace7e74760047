"""An api node that is cut off from the ledger knows that another sees only by the heartbeat at the Alertmanager."""

import json
from contextlib import suppress
from email.utils import formatdate
from types import SimpleNamespace

import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.etcd.calls import GIVE_UP_S, LedgerUnavailable
from hopsight.notify import alertmanager
from hopsight.notify.notifier import FIRST_RETRY_S
from hopsight.notify.own_health import BLIND_FOR_S, HEARTBEAT_LIFE_S
from hopsight.notify.posted import HEARTBEAT


def picture_of(blindness: list[str]) -> SimpleNamespace:
    return SimpleNamespace(blindness=blindness, blind=bool(blindness), pause=None)


@pytest.fixture
def pages(monkeypatch):
    """Whether the blind node pages at that second, if the peer holds a heartbeat of that age."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(alertmanager, "time", clock)
    tracker = SimpleNamespace(picture=lambda: picture_of(["no ledger"]), unsteadiness=None, saw_at=0)
    notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)

    def at(second: float, beat_age_s: float | None) -> bool:
        clock.now, ages = second, [] if beat_age_s is None else [beat_age_s]
        held = [notifier._health.alert(HEARTBEAT, "none", "", second - age, HEARTBEAT_LIFE_S) for age in ages]
        posted = {alert["labels"]["alertname"]: alert for alert in notifier._health.sight(held, second, second)}
        if beat := posted.pop(HEARTBEAT, None):
            dated = alertmanager.unix_s(beat["endsAt"]) - HEARTBEAT_LIFE_S
            assert dated == pytest.approx(tracker.saw_at, abs=0.002) and all(dated > second - age for age in ages)
        assert posted.keys() <= {alertmanager.BLIND}
        return bool(posted)

    at.tracker = tracker
    return at


def test_a_peer_that_has_forgotten_the_heartbeat_is_given_time_to_hear_it_again(pages):
    assert [pages(100, 1), pages(130, None), pages(135, None), pages(137, 1)] == [False] * 4
    assert [pages(140, None), pages(141 + BLIND_FOR_S, None)] == [False, True]


def test_a_blind_node_does_not_post_a_heartbeat_older_than_the_peers(pages):
    pages.tracker.saw_at = 95
    assert not pages(100, 1)


def test_blindness_that_has_paged_pages_again_at_once_at_a_restarted_peer(pages):
    assert [pages(100, BLIND_FOR_S + 1), pages(101, None)] == [True, True]


def test_the_wait_counts_from_when_the_node_last_saw_and_not_from_its_last_heartbeat(pages):
    pages.tracker.saw_at = 104
    assert [pages(101 + BLIND_FOR_S, BLIND_FOR_S + 1), pages(105 + BLIND_FOR_S, BLIND_FOR_S + 5)] == [False, True]


def test_a_node_that_was_cut_off_earlier_waits_from_when_the_other_last_saw(monkeypatch):
    """The other sends a heartbeat at 100 and sees until 104. Each steps every 5 s."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(alertmanager, "time", clock)

    def notifier(sees_until: float) -> alertmanager.AlertmanagerNotifier:
        def picture() -> SimpleNamespace:
            return picture_of(["no ledger"] * (clock.now > sees_until))

        tracker = SimpleNamespace(picture=picture, unsteadiness=None, saw_at=sees_until)
        return alertmanager.AlertmanagerNotifier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)

    other, cut_off, held = notifier(104), notifier(0), {}
    for clock.now, node in ((100, other), (103, cut_off), (105, other), (108, cut_off), (110, other), (113, cut_off)):
        held |= {
            alert["labels"]["alertname"]: alert for alert in node._health.sight([*held.values()], clock.now, clock.now)
        }
    assert alertmanager.BLIND not in held


@pytest.mark.parametrize("saw_at", [100.1, 100.6, 101.3, 101.9])
@pytest.mark.parametrize("who_saw", ["this node", "the other"])
def test_the_page_goes_out_on_time_though_each_step_waits_for_the_ledger(monkeypatch, who_saw, saw_at):
    """That holds even though the peer tells the time in whole seconds."""
    clock = SimpleNamespace(now=102.0, monotonic=lambda: clock.now, time=lambda: clock.now)
    monkeypatch.setattr(alertmanager, "time", clock)

    def wait(seconds: float) -> None:
        clock.now += max(seconds, 0.001)

    def confirmed_alerts() -> None:
        wait(GIVE_UP_S)
        raise LedgerUnavailable

    def post(_url, _headers, body: bytes) -> None:
        paged_at.extend(clock.now for alert in json.loads(body) if alert["labels"]["alertname"] == alertmanager.BLIND)

    tracker = SimpleNamespace(picture=lambda: picture_of(["no ledger"]), unsteadiness=None)
    tracker.confirmed_alerts, tracker.saw_at = confirmed_alerts, saw_at if who_saw == "this node" else 0
    notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)
    beat = notifier._health.alert(HEARTBEAT, "none", "", saw_at - 4 * (who_saw == "this node"), HEARTBEAT_LIFE_S)
    notifier._get = lambda *_: ({"date": formatdate(clock.now, usegmt=True)}, json.dumps([beat]))
    notifier._post, notifier._stopped, notifier._health.saw_at, paged_at = post, SimpleNamespace(wait=wait), 0, []
    while not paged_at:
        with suppress(LedgerUnavailable):
            notifier._step()
        wait(FIRST_RETRY_S)
    assert paged_at[0] == pytest.approx(saw_at + BLIND_FOR_S, abs=0.1)


@pytest.mark.parametrize("is_slow_for_both", [True, False])
@pytest.mark.parametrize("request_s", [2.6, 4.0, 4.9])
def test_a_slow_peer_does_not_make_a_node_that_sees_seem_blind(monkeypatch, request_s, is_slow_for_both):
    """The seeing node's heartbeats land at the end of each request, and the blind one reads them at any moment."""
    clock = SimpleNamespace(now=100.0, monotonic=lambda: clock.now, time=lambda: clock.now)
    monkeypatch.setattr(alertmanager, "time", clock)
    landed = [(0.0, b"[]")]

    def wait(seconds: float) -> None:
        clock.now += seconds

    def get(*_) -> tuple[dict, bytes]:
        wait(request_s)
        return {"date": formatdate(clock.now, usegmt=True)}, max(post for post in landed if post[0] <= clock.now)[1]

    def notifier(blindness: list[str]) -> alertmanager.AlertmanagerNotifier:
        picture = picture_of(blindness)
        tracker = SimpleNamespace(
            picture=lambda: picture, unsteadiness=None, saw_at=0, loss=None, confirmed_alerts=AlertState
        )
        history = SimpleNamespace(alerts=lambda _, wait_s, limit: wait(wait_s))
        node = alertmanager.AlertmanagerNotifier(
            "a", Alertmanager(url="http://127.0.0.1:1"), Notify(), history, tracker
        )
        node._get, node._post = get, lambda _, __, body: (wait(request_s), landed.append((clock.now, body)))
        return node

    seeing, cut_off = notifier([]), notifier(["no ledger"])
    while clock.now < 200:
        seeing._step()
    request_s *= is_slow_for_both
    for tenth in range(1200, 1900):
        clock.now = tenth / 10
        assert not alertmanager.named(alertmanager.BLIND, cut_off._health.sight(*cut_off._read_peer(), clock.now))


def test_blindness_that_the_peer_holds_is_not_posted_again(monkeypatch):
    """On a slow path such a post would land after the other node's resolution, and page anew."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(alertmanager, "time", clock)
    tracker = SimpleNamespace(picture=lambda: picture_of(["no ledger"]), unsteadiness=None, saw_at=0)
    node = alertmanager.AlertmanagerNotifier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)
    clock.now, old_beat = 100, node._health.alert(HEARTBEAT, "none", "", 80, HEARTBEAT_LIFE_S)
    (page,) = node._health.sight([old_beat], 100, 100)
    assert node._health.sight([old_beat, page], 101, 100) == []


def test_the_last_heartbeat_before_the_peer_turned_slow_is_given_longer(monkeypatch):
    """The next one comes after the usual wait and two requests."""
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(monotonic=lambda: 100))
    tracker = SimpleNamespace(picture=lambda: picture_of(["no ledger"]), unsteadiness=None, saw_at=0)
    node = alertmanager.AlertmanagerNotifier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)
    node._health.saw_at, node._health.request_s = 0, 4.5
    beat = node._health.alert(HEARTBEAT, "none", "", 100 - alertmanager.REPEAT_S - 2 * 4.5, HEARTBEAT_LIFE_S)
    assert node._health.sight([beat], 100, 100) == []
