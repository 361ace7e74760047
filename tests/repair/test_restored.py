"""Two api nodes judge an alert that a restore has brought back. The ledger and the clock are made by hand."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.repair import restored
from hopsight.repair.restored import OTHERS_S, RestoredAlerts

APIS = "api-0", "api-1"
BEFORE = AlertState().followed_by([AlertEvent(switch="tor", seq=1, state="firing", kind="loss", at=1)])
AFTER = replace(BEFORE, lineage=Lineage((Generation(), Generation(id=7, alerts=1, lost=True))))


class Ledger:
    def __init__(self) -> None:
        self.etcd, self.held, self.paged = self, {}, False

    def txn(self, _: list, writes: list) -> None:
        self.held |= {write.request_put.key: write.request_put for write in writes}

    def read(self, *reads) -> list[list]:
        return [[self.held[key]] if (key := read.request_range.key) in self.held else [] for read in reads]

    def append_alert(self, event: AlertEvent, *_: object, is_rise: bool) -> bool:
        self.paged = event.grew == "relapse"
        return True


@pytest.mark.parametrize(
    ("other", "is_paged"), [("ran", False), ("is slow", False), ("restarted", True), ("is down", True)]
)
def test_one_node_that_saw_no_end_does_not_show_that_there_was_none(monkeypatch, other, is_paged):
    """It may have been cut off before the end, which the other node then told the receivers."""

    def node(name: str, before: AlertState | None) -> RestoredAlerts:
        picture = SimpleNamespace(standing=["tor"])
        tracker = SimpleNamespace(alerts=AFTER, before_going_back=before, picture=lambda: picture)
        return RestoredAlerts(ledger, tracker, name, APIS)

    ledger, clock = Ledger(), SimpleNamespace(monotonic=lambda: second, time=lambda: second)
    monkeypatch.setattr(restored, "time", clock)
    nodes = node("api-0", BEFORE), node("api-1", None if other == "restarted" else BEFORE)
    other_from = {"is slow": OTHERS_S - 1, "is down": 100}.get(other, 0)
    for second in range(10):
        for each in nodes[: 1 + (second >= other_from)]:
            each.watch()
    assert ledger.paged == is_paged
