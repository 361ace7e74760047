"""Racks belong only to probers that get batches, with the clock in the test's hands."""

import time
from collections import Counter
from types import SimpleNamespace

import pytest

from hopsight.base.controls import Controls
from hopsight.base.records import MAX_BATCH, Intent, batch_id, epoch_of
from hopsight.cluster import stand_in
from hopsight.cluster.liveness import Liveness
from hopsight.cluster.stand_in import EPOCHS_RESERVED, LedgerOrStandIn
from hopsight.ledger import epochs, lent
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.lent import MayBorrow
from hopsight.ledger.lineage import Generation
from hopsight.plan.rounds import Plan
from hopsight.prober.batches import Batches
from hopsight.prober.supply import WatchedSupply

LABELS = "prober/a", "prober/b", "localizer/c"
BOTH = ["a", "b"]
WORKS = {"new_epoch": 7, "commit_intent": True, "borrow_batches": LedgerUnavailable(), "read_controls": Controls()}
BORROWS = {"new_epoch": MayBorrow(), "commit_intent": MayBorrow(), "borrow_batches": [batch_id(8, 0)]}
IS_REFUSED = BORROWS | {"borrow_batches": LedgerUnavailable()}
HANGS: dict[str, object] = {}


class Fleet:
    """Two probers and a localizer, none of which is in touch with the ledger otherwise."""

    def __init__(self) -> None:
        self.now, self.nodes = 100.0, {label: Liveness(label) for label in LABELS}
        self._calls = {label: list[tuple]() for label in LABELS[:2]}
        self._supplies = {label: WatchedSupply(self._client(label), lambda: self.now) for label in self._calls}
        peers = SimpleNamespace(name="", live=lambda _: ["analyzer-0"])
        self._batches = {label: Batches(0, peers, own, 10, Counter()) for label, own in self._supplies.items()}
        for label, node in self.nodes.items():
            for other in set(LABELS) - {label}:
                node.meet(other)

    def _client(self, label: str) -> SimpleNamespace:
        return SimpleNamespace(ask=lambda method, *_, then, by: self._calls[label].append((method, then)))

    def run(self, seconds: float, *answers: dict[str, object], is_b_idle: bool = False) -> set[tuple[str, ...]]:
        """Each prober's calls get those answers. Returns every list of probers that a or c counted meanwhile."""
        counted = set()
        for _ in range(round(10 * seconds)):
            self.now += 0.1
            for (label, batches), given in zip(self._batches.items(), answers, strict=True):
                if is_b_idle and label == "prober/b":
                    batches.await_new_controls(self.now)
                elif batches.ready(self.now):
                    batches.commit(Plan.of(0, []), 10, self.now, lambda _: None)
                while self._calls[label] and self._calls[label][0][0] in given:
                    method, then = self._calls[label].pop(0)
                    then(given[method])
                self.nodes[label].ledger.supply = self._supplies[label].state()
            for label, node in self.nodes.items():
                for other in set(LABELS) - {label}:
                    self.nodes[other].believes(node.header_for(other, self.now), self.now)
            for node in self.nodes.values():
                node.beat(self.now, lambda _: None)
            counted |= {tuple(live) for live in self.counted()}
        return counted

    def counted(self) -> list[list[str]]:
        return [self.nodes[label].live("prober") for label in ("prober/a", "localizer/c")]


@pytest.mark.parametrize(("a", "b"), [(WORKS, HANGS), (BORROWS, IS_REFUSED), (BORROWS, HANGS)])
def test_a_prober_that_gets_no_batches_is_passed_over_until_it_does(a, b):
    (fleet := Fleet()).run(5, WORKS, WORKS)
    fleet.run(4, a, b)
    assert fleet.counted() == [["a"], ["a"]]
    fleet.run(1.5, a, a)
    assert fleet.counted() == [BOTH, BOTH]


def test_no_rack_moves_as_an_outage_begins_though_one_prober_borrows_sooner():
    (fleet := Fleet()).run(5, WORKS, WORKS)
    assert fleet.run(4, HANGS, HANGS) | fleet.run(2.5, BORROWS, HANGS) | fleet.run(5, BORROWS, BORROWS) == {("a", "b")}


def test_a_prober_that_the_rules_leave_nothing_to_probe_still_counts():
    (fleet := Fleet()).run(5, WORKS, WORKS)
    assert fleet.run(10, WORKS, WORKS, is_b_idle=True) == {("a", "b")}


class Borrower:
    """A prober's ledger, which reserves its epochs at once and has api nodes that lend whatever is asked."""

    def __init__(self, monkeypatch) -> None:
        self.now, self.last_epoch, self.lineage = 0, 0, SimpleNamespace(last_loss=None)
        monkeypatch.setattr(time, "monotonic", lambda: self.now)
        monkeypatch.setattr(epochs, "by_calendar", lambda: 10**6 + self.now)
        monkeypatch.setattr(lent, "reserve_epoch", self._reserve)
        at_once = SimpleNamespace(Thread=lambda target, args=(), **_: SimpleNamespace(start=lambda: target(*args)))
        ledger = SimpleNamespace(etcd=None, commit_intent=lambda *_: True, rollbacks=self)
        self._ledger = LedgerOrStandIn(ledger, None)
        self._ledger._ask_all = lambda **_: []
        monkeypatch.setattr(stand_in, "threading", at_once)

    def _reserve(self, _: None, least: int) -> int:
        self.last_epoch = max(self.last_epoch + 1, least)
        return self.last_epoch

    def commit_for(self, seconds: int) -> None:
        for _ in range(seconds):
            self.now += 1
            assert self._ledger.commit_intent(Intent(MAX_BATCH, 1, b""))

    def borrow(self, most: int) -> list[int]:
        batches = list[int]()
        try:
            while len(batches) < most:
                batches += self._ledger.borrow_batches(b"", 1, 2, "", {})
        except LedgerUnavailable:
            pass
        return batches


def test_short_outages_leave_the_ids_for_a_long_one(monkeypatch):
    (prober := Borrower(monkeypatch)).commit_for(60)
    batches = []
    for _ in range(12):
        batches += prober.borrow(20)
        prober.commit_for(2)
    assert len(long := prober.borrow(10**5)) >= EPOCHS_RESERVED * 1024
    assert len({*batches, *long}) == len(batches) + len(long)


def test_a_prober_has_the_ids_for_a_long_outage_within_seconds_of_its_start(monkeypatch):
    (prober := Borrower(monkeypatch)).commit_for(10)
    assert len(prober.borrow(10**5)) == EPOCHS_RESERVED * 1024


def test_a_prober_hurries_no_record_that_is_far_ahead_of_the_calendar(monkeypatch):
    (prober := Borrower(monkeypatch)).last_epoch = 10**6 + 64
    prober.commit_for(10)
    assert prober.last_epoch == 10**6 + 65


def test_no_epoch_that_was_reserved_before_a_restore_is_used_after_it(monkeypatch):
    (prober := Borrower(monkeypatch)).commit_for(60)
    reserved, _ = prober.last_epoch, prober.borrow(2)
    prober.lineage.last_loss = Generation(id=1, lost=True)
    prober.commit_for(1)
    assert min(map(epoch_of, prober.borrow(10**5))) > reserved
