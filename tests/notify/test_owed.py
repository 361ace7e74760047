"""Which pages are owed, whatever a node has forgotten. A real store; the peer and the clock are made by hand."""

import random
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.history import History
from hopsight.notify import alertmanager, owed
from hopsight.notify.notifier import Undelivered
from hopsight.notify.posted import key_of, timestamp, unix_s
from tests.ledger.conftest import start_stores

__all__ = ["start_stores"]

pytestmark = pytest.mark.cluster


class Site:
    def __init__(self, ledger, history: History) -> None:
        self._ledger, self._history, self.now, self.is_away = ledger, history, time.time(), False
        self.held, self.paged, self.memory = {}, [], AlertState()
        self.restart()

    def restart(self) -> None:
        picture = SimpleNamespace(blind=False, blindness=[], pause=None, stale=False)
        tracker = SimpleNamespace(
            picture=lambda: picture, unsteadiness=None, loss=None, confirmed_alerts=self._remember
        )
        history = SimpleNamespace(alerts=lambda *_, limit: None, alert_reader=self._history.alert_reader)
        debts = owed.Owed(self._ledger, self._history.alert_reader, lambda *_: False)
        peer = Alertmanager(url="http://127.0.0.1:1")
        self._node = alertmanager.AlertmanagerNotifier("a", peer, Notify(), history, tracker, owed=debts)
        self._node._read_peer, self._node._send = self._read, self._take

    def step(self) -> None:
        self.now += 5
        if self.is_away:
            with pytest.raises(Undelivered):
                self._node._step()
        else:
            self._node._step()

    def forget(self) -> None:
        self.memory = self._remember().without_those_ended_in(self.memory)

    def _remember(self) -> AlertState:
        self.memory = self._history.alert_state(self.memory)
        return self.memory

    def _read(self) -> tuple[list[dict], float]:
        if self.is_away:
            raise Undelivered("refused")
        return [*self.held.values()], self.now

    def _take(self, posted: list[dict]) -> None:
        for alert in posted:
            (labels := alert["labels"]).pop("routing", None)
            if unix_s(alert["endsAt"]) <= self.now + 1:
                self.held.pop(key_of(labels), None)
            elif key_of(labels) not in self.held:
                self.held[key_of(labels)] = alert | {"updatedAt": timestamp(self.now)}
                self.paged += [(labels["switch"], int(labels["alert_seq"]))] if labels["severity"] == "critical" else []


@pytest.mark.parametrize("seed", range(3))
def test_each_critical_alert_is_paged_once_and_resolved(start_stores, monkeypatch, seed):
    stores, draw, due, last = start_stores(how_many=1), random.Random(seed), [], {}
    with closing(History(stores.config, stores.ledger)) as history:
        site = Site(stores.ledger, history)
        monkeypatch.setattr(owed, "time", SimpleNamespace(time=time.time, monotonic=lambda: site.now))
        site.step()
        for _ in range(700):
            before = last.get(switch := f"tor-{int(draw.expovariate(0.1))}")
            if before and before.state == "firing":
                event = before.model_copy(update={"state": "resolved", "seq": before.seq + 1})
            else:
                own = {"seq": before.seq + 1 if before else 1, "severity": draw.choice(["critical", "warning"])}
                event = AlertEvent(switch=switch, state="firing", kind="loss", at=time.time(), page=1, **own)
                due += [(switch, event.seq)] * (event.severity == "critical")
            last[switch] = event
            assert stores.ledger.append_alert(event)
            site.is_away ^= draw.random() < 0.02
            for act, chance in ((site.forget, 0.05), (site.restart, 0.02), (site.step, 0.3)):
                if draw.random() < chance:
                    act()
        site.is_away = False
        for _ in range(20):
            site.step()
    assert sorted(site.paged) == sorted(due)
    assert {dict(key).get("switch") for key in site.held} == {None, *(s for s in last if last[s].state == "firing")}
