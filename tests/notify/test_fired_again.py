"""The ledger loses an alert that has paged, and it fires again. A real Alertmanager, and a ledger made by hand."""

from types import SimpleNamespace

import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify.alertmanager import AlertmanagerNotifier

pytestmark = pytest.mark.cluster

PATIENCE_S = 60


def ledger(switches: list[str], *later: Generation) -> AlertState:
    events = [AlertEvent(switch=switch, seq=1, state="firing", kind="loss", at=1) for switch in switches]
    return AlertState(lineage=Lineage((Generation(), *later))).followed_by(events)


def test_a_lost_alert_pages_again_though_the_pager_never_heard_of_the_first_ones_end(tools, until):
    peer = tools.alertmanager(pager := tools.receiver())
    picture = SimpleNamespace(blind=False, blindness=[], standing=[], out_of_view=[], pause=None)
    tracker, history = (
        SimpleNamespace(picture=lambda: picture, unsteadiness=None, loss=None),
        SimpleNamespace(alerts=lambda *_, limit: 0),
    )
    notifier = AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker)

    def step(alerts: AlertState) -> dict[str | None, str]:
        tracker.confirmed_alerts = lambda: alerts
        notifier._step()
        return {switch: alert["fingerprint"] for switch, alert in peer.alerts().items()}

    first = step(ledger(["kept", "lost"]))
    until(lambda: pager.pages("kept") and pager.pages("lost"), PATIENCE_S)
    loss = Generation(id=7, alerts=1, lost=True)
    second = step(ledger(["kept", "lost"], loss))
    assert second["kept"] == first["kept"] and second["lost"] != first["lost"]
    until(lambda: pager.pages("lost")[:2] == ["firing", "firing"], PATIENCE_S)

    assert step(ledger(["kept", "lost"], loss, Generation(id=8, alerts=2, lost=True))) == second
    ends = [AlertEvent(switch=switch, seq=2, state="resolved", kind="loss", at=2) for switch in ("kept", "lost")]
    step(ledger(["kept", "lost"], loss).followed_by(ends))
    until(lambda: pager.pages("kept")[-1] == pager.pages("lost")[-1] == "resolved", PATIENCE_S)
    assert pager.pages("kept") == ["firing", "resolved"]
