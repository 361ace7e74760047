"""The ledger loses an alert whose fault may go on. A real Alertmanager; the ledger and the clock are made by hand."""

import time
from types import SimpleNamespace

import pytest

from hopsight.base.config import Alertmanager, Notify, load_config
from hopsight.base.controls import Signed
from hopsight.base.records import AlertEvent, LostWrites
from hopsight.ledger import applied
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify import alertmanager, posted
from hopsight.notify.lost_pages import IN_DOUBT
from hopsight.repair.keeper import RepairKeeper
from hopsight.status.coverage import Picture, Reading

pytestmark = pytest.mark.cluster


def event(switch: str, seq: int = 1, state: str = "firing", severity: str = "critical") -> AlertEvent:
    return AlertEvent(switch=switch, seq=seq, state=state, kind="loss", severity=severity, at=seq)


def test_a_lost_alerts_page_is_resolved_only_when_it_has_fired_again_or_has_been_watched_for_in_vain(
    tools, monkeypatch
):
    peer, now = tools.alertmanager(tools.receiver()), [0.0]
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(time=time.time, monotonic=lambda: now[0]))
    picture = SimpleNamespace(blind=False, blindness=[], standing=[], out_of_view=[], pause=None)
    tracker, history = (
        SimpleNamespace(picture=lambda: picture, unsteadiness=None, loss=None),
        SimpleNamespace(alerts=lambda *_, limit: 0),
    )
    notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker)

    def after(seconds: int, alerts: AlertState) -> dict[str | None, str]:
        tracker.confirmed_alerts = lambda: alerts
        for _ in range(seconds):
            now[0] += 1
            notifier._step()
        return {switch: alert["labels"]["severity"] for switch, alert in peer.alerts().items()}

    saved = [event("again"), event("again", 2, "resolved"), event("ends"), event("congested"), event("back")]
    since = [
        event("new"),
        event("again", 3),
        event("congested", 2, "resolved"),
        event("congested", 3, severity="warning"),
    ]
    since += [event("back", 2, "resolved"), event("back", 3)]
    held = after(1, AlertState().followed_by(saved + since))
    assert held == dict.fromkeys(["new", "again", "ends", "back"], "critical") | {"congested": "warning"}

    lineage = Lineage((Generation(), Generation(id=7, alerts=len(saved), lost=True)))
    restored, tracker.loss = AlertState(lineage=lineage).followed_by(saved), LostWrites(text="restored")
    picture.standing = ["congested"]  # from a localizer that has yet to read the ledger
    assert after(2, restored) == held
    picture.standing, picture.blind = [], True
    assert after(40, restored) == held
    picture.blind = False

    restored = restored.followed_by([event("new"), event("ends", 2, "resolved"), event("back", 2, "resolved")])
    del held["ends"]
    assert after(20, restored) == held
    assert peer.alerts()["new"]["labels"]["after_lost_writes"] == "7"
    assert after(12, restored) == {"new": "critical", "congested": "warning"}


def test_a_lost_alerts_page_gets_no_all_clear_for_as_long_as_its_switch_is_unobserved(tools, monkeypatch):
    peer, now = tools.alertmanager(tools.receiver()), [0.0]
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(time=time.time, monotonic=lambda: now[0]))
    picture = SimpleNamespace(blind=False, blindness=[], standing=[], out_of_view=["dead"], pause=None)
    tracker, history = (
        SimpleNamespace(picture=lambda: picture, unsteadiness=None, loss=None),
        SimpleNamespace(alerts=lambda *_, limit: 0),
    )
    notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker)

    def after(seconds: int, alerts: AlertState) -> set[str | None]:
        tracker.confirmed_alerts = lambda: alerts
        for _ in range(seconds):
            now[0] += 1
            notifier._step()
        return set(peer.alerts())

    assert after(1, AlertState().followed_by([event("dead"), event("mended")])) == {"dead", "mended"}
    restored = AlertState(lineage=Lineage((Generation(), Generation(id=7, lost=True))))
    tracker.loss = LostWrites(text="restored")
    assert after(35, restored) == {"dead"}
    tracker.loss = None  # it is no longer news
    assert after(35, restored) == {"dead"}
    ends_at = peer.alerts()["dead"]["endsAt"]
    monkeypatch.setattr(posted, "FIRING_LIFE_S", 2 * posted.FIRING_LIFE_S)  # as if half of it had passed
    assert after(1, restored) == {"dead"} and peer.alerts()["dead"]["endsAt"] > ends_at
    picture.out_of_view = []
    assert after(28, restored) == {"dead"}
    assert after(4, restored) == set()


@pytest.mark.parametrize("is_flapping", [False, True])
def test_a_lost_alerts_page_claims_no_fault_while_a_mended_one_cannot_be_told_from_a_flapping_one(
    tools, monkeypatch, is_flapping
):
    """Until the fault comes back, 25 s after the loss, the api node is given the same in both cases."""
    peer, now = tools.alertmanager(tools.receiver()), [0.0]
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(time=time.time, monotonic=lambda: now[0]))
    picture = SimpleNamespace(blind=False, blindness=[], standing=[], out_of_view=[], pause=None)
    tracker, history = (
        SimpleNamespace(picture=lambda: picture, unsteadiness=None, loss=None),
        SimpleNamespace(alerts=lambda *_, limit: 0),
    )
    notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker)
    tracker.confirmed_alerts = lambda: AlertState().followed_by([event("mended")])
    notifier._step()
    tracker.confirmed_alerts = lambda: AlertState(lineage=Lineage((Generation(), Generation(id=7, lost=True))))
    tracker.loss = LostWrites(text="restored")
    for second in range(1, 33):
        if is_flapping and second == 25:
            again = tracker.confirmed_alerts().followed_by([event("mended")])
            tracker.confirmed_alerts = lambda again=again: again
        now[0] += 1
        notifier._step()
        summary = peer.alerts().get("mended", {}).get("annotations", {}).get("summary")
        if is_flapping and second >= 25:
            assert summary == "mended drops some packets"
        else:
            assert summary == (f"{IN_DOUBT}mended drops some packets" if second < 32 else None)


def test_a_lost_alerts_page_gets_no_all_clear_while_the_restore_has_taken_its_part_out_of_the_topology(
    desk, tools, monkeypatch
):
    peer, now = tools.alertmanager(tools.receiver()), [0.0]
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(time=time.time, monotonic=lambda: now[0]))
    picture = Picture(desk.fabric, Reading(desk.healthy_view(), 0), set(), 0)
    tracker = SimpleNamespace(picture=lambda: picture, unsteadiness=None, loss=None, fabric=desk.fabric)
    history, repairs = (
        SimpleNamespace(alerts=lambda *_, limit: 0),
        RepairKeeper(load_config(desk.config_file), desk.ledger, tracker),
    )
    notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker, repairs)

    def after(seconds: int, alerts: AlertState) -> set[str | None]:
        tracker.confirmed_alerts = lambda: alerts
        for _ in range(0, seconds, 5):
            now[0] += 5
            notifier._step()
        return set(peer.alerts())

    links = {"new-tor": None, "tor-0-0": "new-host", "tor-0-1": "host-0-1-0", "border-0": "prober-0"}
    fired = [event(switch).model_copy(update={"peer": far_end}) for switch, far_end in links.items()]
    assert after(5, AlertState().followed_by(fired)) == {*links}
    etcd, tracker.loss = desk.ledger.etcd, LostWrites(text="restored")
    loss = Generation(id=7, lost=True, revision=etcd.txn((), ()).header.revision)
    restored = AlertState(lineage=Lineage((Generation(), loss)))
    assert after(60, restored) == {"new-tor", "tor-0-0"}
    assert applied.apply(etcd, desk.fabric, Signed(by="ada", at=0), [], loss.revision, 0)
    assert after(40, restored) == set()


def test_a_page_from_before_the_ledger_was_founded_is_kept_though_no_node_knows_of_a_loss(tools, monkeypatch):
    peer, now = tools.alertmanager(tools.receiver()), [0.0]
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(time=time.time, monotonic=lambda: now[0]))
    picture = SimpleNamespace(blind=False, blindness=[], standing=[], out_of_view=["dead"], pause=None)
    tracker, history = (
        SimpleNamespace(picture=lambda: picture, unsteadiness=None, loss=None),
        SimpleNamespace(alerts=lambda *_, limit: 0),
    )

    def after_a_start(seconds: int, alerts: AlertState) -> set[str | None]:
        notifier = alertmanager.AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker)
        tracker.confirmed_alerts = lambda: alerts
        for _ in range(seconds):
            now[0] += 1
            notifier._step()
        return set(peer.alerts())

    after_a_start(1, AlertState().followed_by([event("dead"), event("mended")]))
    founded = AlertState(lineage=Lineage((Generation(), Generation(id=time.time_ns() // 10**6))))
    assert after_a_start(28, founded) == {"dead", "mended"}
    assert after_a_start(33, founded) == {"dead"}


def test_a_page_that_a_ledger_lacks_after_a_restore_that_nobody_noted_is_kept_too(tools, monkeypatch):
    peer, now = tools.alertmanager(tools.receiver()), [0.0]
    monkeypatch.setattr(alertmanager, "time", SimpleNamespace(time=time.time, monotonic=lambda: now[0]))
    picture = SimpleNamespace(blind=False, blindness=[], standing=[], out_of_view=[], pause=None)
    tracker, history = (
        SimpleNamespace(picture=lambda: picture, unsteadiness=None, loss=None),
        SimpleNamespace(alerts=lambda *_, limit: 0),
    )

    def after_a_start(alerts: AlertState) -> dict[str | None, str]:
        tracker.confirmed_alerts = lambda: alerts
        alertmanager.AlertmanagerNotifier("a", Alertmanager(url=peer.url), Notify(), history, tracker)._step()
        return {switch: page["labels"]["severity"] for switch, page in peer.alerts().items()}

    saved = [event("again"), event("again", 2, "resolved"), event("over"), event("rose", severity="warning")]
    after_a_start(AlertState().followed_by([*saved, event("again", 3), event("new")]))
    saved += [event("over", 2, "resolved"), event("rose", 2, "updated")]
    lineage = Lineage((Generation(), Generation(id=1), Generation(id=time.time_ns() // 10**6, alerts=len(saved))))
    assert after_a_start(AlertState(lineage=lineage).followed_by(saved)) == dict.fromkeys(
        ("again", "new", "rose"), "critical"
    )
