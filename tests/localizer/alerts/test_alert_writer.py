"""Timelines of one alert writer, whose ledger calls are answered when the test says so."""

import math
from collections import Counter, deque

import pytest

from hopsight.base.records import AlertEvent, Maintenance
from hopsight.ledger.client import LedgerUnavailable
from hopsight.localizer.alerts.writer import AlertWriter
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger


def event(state="firing", kind="loss", seq=0, switch="tor", **more) -> AlertEvent:
    return AlertEvent(switch=switch, seq=seq, state=state, kind=kind, at=0, **more)


class Timeline:
    def __init__(self) -> None:
        self.ledger, self.calls = MemoryLedger(Agenda(0), lambda at, seal: None), deque()
        self.writer = AlertWriter(self, Counter())

    def ask(self, method, *args, then, by=math.inf):
        self.calls.append((method, args, then, by))

    def answer(self, now: float, reachable: bool = True) -> list[str]:
        """Ticks, and answers every call. Returns their names."""
        self.writer.tick(now)
        made = []
        while self.calls:
            method, args, then, by = self.calls.popleft()
            made.append(method)
            then(getattr(self.ledger, method)(*args) if reachable and now <= by else LedgerUnavailable())
        return made

    def written(self) -> list[tuple[str, str]]:
        return [(event.state, event.kind) for _, event in self.ledger.alerts]


@pytest.fixture
def line() -> Timeline:
    line = Timeline()
    line.answer(0)
    return line


def test_an_alert_takes_one_call_and_is_then_updated_and_resolved(line):
    for state in ("firing", "updated", "resolved"):
        assert line.writer.write(event(state), 0.1)
        assert line.answer(0.1) == ["append_alert"]
        assert (line.writer.open("tor") is None) == (state == "resolved")
    assert not line.writer.write(event("updated"), 0.1) and not line.writer.write(event("resolved"), 0.1)
    assert [event.seq for _, event in line.ledger.alerts] == [1, 2, 3]


def test_a_decision_that_failed_is_not_written_when_the_ledger_is_back(line):
    assert line.writer.write(event(), 0.5)
    line.answer(0.5, reachable=False)
    assert not line.writer.write(event(), 4), "nor is one taken while the ledger cannot be read"
    line.ledger.append_alert(event(seq=1))
    line.ledger.append_alert(event("resolved", seq=2))
    line.answer(60)
    line.answer(62)
    assert line.written() == [("firing", "loss"), ("resolved", "loss")]


def test_a_decision_that_waited_behind_other_calls_is_not_sent(line):
    assert line.writer.write(event(), 0.5)
    line.answer(30)
    assert not line.written() and not line.writer.is_writing("tor")


def test_nothing_is_decided_on_a_reading_that_was_asked_for_before_a_pause(line):
    line.writer.tick(2)
    line.answer(50)
    assert not line.writer.is_fresh(50) and not line.writer.write(event(), 50)
    line.answer(50)
    assert line.writer.write(event(), 50)


def test_a_switch_that_dies_while_its_loss_is_being_written_is_told_of_next(line):
    assert line.writer.write(event(), 0.1)
    assert line.writer.is_writing("tor") and not line.writer.write(event(kind="down"), 0.1)
    line.answer(0.1)
    assert line.writer.open("tor").kind == "loss" and line.writer.write(event("updated", "down"), 0.1)
    line.answer(0.1)
    assert line.written() == [("firing", "loss"), ("updated", "down")]


def test_an_acknowledgement_in_between_costs_one_refresh(line):
    line.writer.write(event(), 0.1)
    line.answer(0.1)
    line.ledger.append_alert(event("acknowledged", seq=2, by="ana"))
    line.writer.write(event("updated", "down"), 0.2)
    assert line.answer(0.2) == ["append_alert", "maintenance", "latest_alerts"]
    assert line.writer.open("tor").state == "firing"
    assert line.writer.write(event("updated", "down"), 0.2)
    line.answer(0.2)
    assert [state for state, _ in line.written()] == ["firing", "acknowledged", "updated"]


def test_no_alert_fires_in_maintenance(line):
    line.ledger.maintenance = lambda: [Maintenance(switch="tor", by="ana", at=0)]
    line.answer(1)
    assert line.writer.in_maintenance("tor") and not line.writer.write(event(), 1)
