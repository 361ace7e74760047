"""P35 and P76 to the letter: Alertmanager has the ledger's state at once. tests/known_failures/ lists each of these."""

import time
from collections.abc import Callable
from types import SimpleNamespace

import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import LostWrites
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify import alertmanager
from hopsight.repair.held_back import Holds
from tests.notify.test_kept_pages import event

pytestmark = pytest.mark.cluster

OPEN = AlertState().followed_by([event("tor")])


@pytest.fixture
def held_after(tools, monkeypatch) -> Callable[[AlertState], set[str]]:
    """The switches that a real Alertmanager holds once the ledger has said this for 2 s, on a made-up clock."""
    peer, now = tools.alertmanager(tools.receiver()), [0.0]
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(time=time.time, monotonic=lambda: now[0]))
    picture = SimpleNamespace(blind=False, blindness=[], standing=[], out_of_view=[], pause=None)
    tracker, history = (
        SimpleNamespace(picture=lambda: picture, unsteadiness=None),
        SimpleNamespace(alerts=lambda *_, limit: 0),
    )
    notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker)

    def after(alerts: AlertState) -> set[str]:
        tracker.confirmed_alerts = lambda: alerts
        tracker.loss = LostWrites(text="restored") if alerts.lineage.last_loss else None
        for _ in range(3):
            notifier._step()
            now[0] += 1
        return set(peer.alerts())

    return after


def restored(events: int) -> AlertState:
    return AlertState(lineage=Lineage((Generation(), Generation(id=7, alerts=events, lost=True))))


def test_an_alert_that_the_ledger_has_lost_is_resolved_at_once(held_after) -> None:
    assert held_after(OPEN) == {"tor"}
    assert not held_after(restored(0)), "it is still held"


def test_an_open_alert_that_a_restore_brings_back_is_posted_at_once(held_after) -> None:
    assert held_after(restored(1).followed_by([event("tor")])), "it is not posted"


def test_the_first_of_two_clustered_peers_is_told_of_an_end_at_once(held_after, monkeypatch) -> None:
    monkeypatch.setattr(alertmanager, "peers_after", lambda _: 1)
    assert held_after(OPEN) == {"tor"}
    assert not held_after(OPEN.followed_by([event("tor", 2, "resolved")])), "it is still held"


def test_a_links_alert_is_held_back_only_until_its_maintenance_ends() -> None:
    alert, holds = Alert((event("tor"),), 1), Holds()
    assert holds.lasts(alert, is_in_maintenance=True, clean_s=12, now=0)
    assert not holds.lasts(alert, is_in_maintenance=False, clean_s=17, now=5), "it is still held back"
