"""An analyzer that cannot reach the ledger for a long time, while probers still can and go on reporting to it."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from hopsight.analyzer import sealer
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.cluster.messages import ANALYZER
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import SimulatedLedgerClient, SimulatedNode
from hopsight_lab.sim.quorum import Quorum

BATCHES_A_SECOND, PROMISED_S, REPORTED_AFTER_S = 20, 10, 3  # from six probers


class Timeline:
    def __init__(self) -> None:
        self.agenda, self.sealed_at, self.batches = Agenda(100), {}, 0
        self.ledger = MemoryLedger(self.agenda, lambda at, seal: self.sealed_at.update({seal.intent.batch: at}))
        self._epoch, self._quorum = self.ledger.new_epoch("prober"), Quorum(self.agenda, ["store-0"], Random(0))
        node = SimulatedNode(self.agenda, {}, ANALYZER, "a")
        ledger_client = SimulatedLedgerClient(self.agenda, self.ledger, node, Random(0), self._quorum)
        self.sealer = sealer.Sealer(node, ledger_client, Counter())
        node.serve(lambda _: self.sealer.tick(self.agenda.now) or self.agenda.now + 0.015)

    def run_for(self, seconds: float) -> None:
        self.agenda.run_until(self.agenda.now + seconds)

    def report(self, standby: bool = False, sealed_by_another: bool = False) -> int:
        intent, self.batches = Intent(batch_id(self._epoch, self.batches), 10, b""), self.batches + 1
        seal = Seal(intent, Outcome.answered, np.zeros(0, np.uint32), np.zeros(0, np.uint8))
        assert self.ledger.commit_intent(intent)
        self.sealer.stand_by(seal, self.agenda.now) if standby else self.sealer.seal(seal)
        if sealed_by_another:
            self.ledger.seal(seal)
        return intent.batch

    def cut_off_for(self, seconds: int, **how: bool) -> None:
        self._quorum.stall(seconds)
        for _ in range(seconds):
            for _ in range(BATCHES_A_SECOND):
                self.report(**how)
            self.run_for(1)


@pytest.mark.parametrize("standby", [False, True])
def test_every_batch_is_sealed_in_the_end_however_many_had_to_wait(monkeypatch, standby):
    monkeypatch.setattr(sealer, "MOST_WAITING", 200)
    line = Timeline()
    line.cut_off_for(20, standby=standby)
    line.run_for(60)
    assert not line.ledger.open_batches()


def test_a_sealer_keeps_only_so_many_seals_in_reserve(monkeypatch):
    monkeypatch.setattr(sealer, "MOST_WAITING", 200)
    line = Timeline()
    line.cut_off_for(20, standby=True, sealed_by_another=True)
    assert len(line.sealer._in_reserve) <= 200


def test_a_new_batch_does_not_wait_behind_those_that_others_have_sealed_meanwhile():
    line = Timeline()
    line.cut_off_for(300, sealed_by_another=True)
    line.run_for(1)
    batch = line.report()
    line.run_for(PROMISED_S - REPORTED_AFTER_S)
    assert batch in line.sealed_at


def test_giving_up_the_dropped_batches_drops_no_others_and_holds_up_no_new_one(monkeypatch):
    """Seals for the dropped batches would push out as many again, which would be given up in turn, without end."""
    monkeypatch.setattr(sealer, "MOST_WAITING", 2000)
    line = Timeline()
    line.cut_off_for(200)
    for _ in range(30):
        batch = line.report()
        line.run_for(PROMISED_S - REPORTED_AFTER_S)
        assert batch in line.sealed_at
    assert not line.ledger.open_batches()
