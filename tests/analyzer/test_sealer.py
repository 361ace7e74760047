"""Three analyzers' sealers and one batch, in virtual time. Second 0 is the batch's commit."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from hopsight.analyzer.sealer import Sealer
from hopsight.api.client import OUTCOME_REST_S
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.cluster.messages import ANALYZER
from hopsight.plan.deadlines import REPORT_AFTER_S, SEND_WITHIN_S
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import SimulatedLedgerClient, SimulatedNode
from hopsight_lab.sim.quorum import Quorum

FAILOVER_S = 1.75  # the longest measured: journal/ledger.md
LATEST_SEAL_S = 8 - OUTCOME_REST_S  # for a client to have it with 2 s to spare
STARTS = [-1 - phase / 20 for phase in range(20)]


class Timeline:
    def __init__(self, start, failover_at=np.inf, names="abc"):
        self.agenda, self.sealed, self.sealers, roster = Agenda(100), [], [], {}
        self.ledger = MemoryLedger(self.agenda, lambda at, seal: self.sealed.append((at - 110, seal.usual)))
        self.intent = Intent(batch_id(self.ledger.new_epoch("prober"), 0), 10, b"")
        self.at(0, lambda: self.ledger.commit_intent(self.intent))
        quorum = Quorum(self.agenda, ["store-0"], Random(0))
        self.at(failover_at, lambda: quorum.stall(FAILOVER_S))
        self.counters = Counter()
        for name in names:
            node = SimulatedNode(self.agenda, roster, ANALYZER, name)
            ledger_client = SimulatedLedgerClient(self.agenda, self.ledger, node, Random(0), quorum)
            self.sealers.append(sealer := Sealer(node, ledger_client, self.counters))
            self.at(start, lambda node=node, sealer=sealer: node.serve(lambda _: self._tick(sealer)))

    def _tick(self, sealer):
        sealer.tick(self.agenda.now)
        return self.agenda.now + 0.015

    def at(self, second, action):
        self.agenda.at(110 + second, action)

    def outcome(self):
        self.agenda.run_until(125)
        (sealed,) = self.sealed
        return sealed


@pytest.mark.parametrize("failover_at", [np.inf, -0.1, 0.3, 2, 4.9, 5.2, 5.5])
def test_a_lost_probers_batch_is_sealed_with_time_to_spare_even_in_a_failover(failover_at):
    for start in STARTS:
        at, outcome = Timeline(start, failover_at).outcome()
        assert SEND_WITHIN_S + REPORT_AFTER_S < at < LATEST_SEAL_S
        assert outcome == Outcome.insufficient_evidence


@pytest.mark.parametrize("start", [-1.2, 0.001, 4])
def test_a_restarted_probers_batch_is_sealed_as_soon_as_none_of_it_can_be_sent(start):
    """The old process may still be running, on a machine that is being replaced."""
    timeline = Timeline(start)
    timeline.at(0.002, lambda: timeline.ledger.new_epoch("prober"))
    assert SEND_WITHIN_S < timeline.outcome()[0] < max(start, 0.5) + 2.5


@pytest.mark.parametrize("standby", range(3))
def test_a_standby_seals_a_dead_owners_batch_before_anyone_gives_it_up(standby):
    for start in STARTS:
        timeline = Timeline(start)
        seal = Seal(timeline.intent, Outcome.answered, np.zeros(0, np.uint32), np.zeros(0, np.uint8))
        timeline.at(3.6, lambda t=timeline, seal=seal: t.sealers[standby].stand_by(seal, t.agenda.now))
        assert timeline.outcome()[1] == Outcome.answered


def test_few_of_forty_analyzers_ask_a_slow_ledger_for_the_same_lost_batch():
    timeline = Timeline(-1, failover_at=4.9, names=[f"analyzer-{number}" for number in range(40)])
    at, outcome = timeline.outcome()
    assert at < LATEST_SEAL_S and outcome == Outcome.insufficient_evidence
    assert timeline.counters["batches_orphaned"] <= 8
