"""An api node that is cut off from the ledger knows that another sees only by the heartbeat at the Alertmanager."""

from types import SimpleNamespace

import pytest

from hopsight.config import Alertmanager, Notify
from hopsight.console.notify import alertmanager
from hopsight.console.notify.alertmanager import BLIND_FOR_S, HEARTBEAT, HEARTBEAT_LIFE_S


@pytest.fixture
def pages(monkeypatch):
    """Whether the blind node pages at that second, if the peer holds a heartbeat of that age."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(alertmanager, "time", clock)
    tracker = SimpleNamespace(picture=lambda: SimpleNamespace(blindness=["no ledger"]), saw_at=0)
    courier = alertmanager.AlertmanagerCourier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)

    def at(second: float, beat_age_s: float | None) -> bool:
        clock.now, ages = second, [] if beat_age_s is None else [beat_age_s]
        held = [courier._health_alert(HEARTBEAT, "none", "", second - age, HEARTBEAT_LIFE_S) for age in ages]
        posted = {alert["labels"]["alertname"]: alert for alert in courier._own_health(held, second)}
        if beat := posted.pop(HEARTBEAT, None):
            dated = alertmanager._unix_s(beat["endsAt"]) - HEARTBEAT_LIFE_S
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

    def courier(sees_until: float) -> alertmanager.AlertmanagerCourier:
        def picture() -> SimpleNamespace:
            return SimpleNamespace(blindness=["no ledger"] * (clock.now > sees_until))

        tracker = SimpleNamespace(picture=picture, saw_at=sees_until)
        return alertmanager.AlertmanagerCourier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)

    other, cut_off, held = courier(104), courier(0), {}
    for clock.now, node in ((100, other), (103, cut_off), (105, other), (108, cut_off), (110, other), (113, cut_off)):
        held |= {alert["labels"]["alertname"]: alert for alert in node._own_health([*held.values()], clock.now)}
    assert alertmanager.BLIND not in held


def test_blindness_that_the_peer_holds_is_not_posted_again(monkeypatch):
    """On a slow path such a post would land after the other node's resolution, and page anew."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(alertmanager, "time", clock)
    tracker = SimpleNamespace(picture=lambda: SimpleNamespace(blindness=["no ledger"]), saw_at=0)
    node = alertmanager.AlertmanagerCourier("a", Alertmanager(url="http://127.0.0.1:1"), Notify(), None, tracker)
    clock.now, old_beat = 100, node._health_alert(HEARTBEAT, "none", "", 80, HEARTBEAT_LIFE_S)
    (page,) = node._own_health([old_beat], 100)
    assert node._own_health([old_beat, page], 101) == []
