"""A prober whose epoch is fenced goes on in a new one, in virtual time."""

from collections import Counter
from itertools import pairwise
from random import Random

from hopsight.base.records import LONG_EPOCHS, MAX_BATCH, batch_id, epoch_of
from hopsight.cluster.messages import ANALYZER, PROBER
from hopsight.plan.rounds import Plan
from hopsight.prober.batches import Batch, Batches
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import SimulatedLedgerClient, SimulatedNode


class Timeline:
    def __init__(self) -> None:
        self.agenda = Agenda(100)
        self.ledger = MemoryLedger(self.agenda, lambda at, seal: None)

    def start_prober(self) -> list[Batch]:
        """Starts a prober that commits batches one after another, and returns the list that they are added to."""
        agenda, roster, committed = self.agenda, {}, []
        SimulatedNode(agenda, roster, ANALYZER, "analyzer-0")
        node = SimulatedNode(agenda, roster, PROBER, "prober-0")
        batches = Batches(0, node, SimulatedLedgerClient(agenda, self.ledger, node, Random(0)), 10, Counter())

        def tick(_: list) -> float:
            if (not committed or agenda.now > committed[-1].asked_at + 0.3) and batches.ready(agenda.now):
                batches.commit(Plan.of(0, []), 10, agenda.now, committed.append)
            return agenda.now + 0.1

        node.serve(tick)
        return committed


def test_a_fenced_prober_takes_a_new_epoch_within_a_second():
    line = Timeline()
    committed = line.start_prober()
    line.agenda.run_until(105)
    line.ledger.new_epoch("prober-0")  # as a second process with its name would, before it is stopped
    line.agenda.run_until(106.2)
    assert sorted({epoch_of(batch.id) for batch in committed}) == [1, 3]


def test_a_full_ledger_uses_up_no_epochs():
    line = Timeline()
    line.ledger.commit_intent = lambda intent, stamp: False
    line.start_prober()
    line.agenda.run_until(130)
    assert line.ledger.new_epoch("another") == 2


def test_two_probers_with_one_name_use_up_few_epochs_and_share_no_batch():
    line = Timeline()
    one, other = line.start_prober(), line.start_prober()
    line.agenda.run_until(400)
    assert line.ledger.new_epoch("another") < 30
    assert one and other and not {batch.id for batch in one} & {batch.id for batch in other}


def test_a_prober_that_uses_up_an_epoch_goes_on_at_once_and_abandons_no_batch():
    line = Timeline()
    line.ledger.last_epoch = LONG_EPOCHS
    committed = line.start_prober()
    line.agenda.run_until(600)
    first = batch_id(LONG_EPOCHS + 1, 0)
    assert [batch.id for batch in committed] == list(range(first, first + len(committed) * MAX_BATCH, MAX_BATCH))
    assert epoch_of(committed[-1].id) == LONG_EPOCHS + 2
    assert max(later.asked_at - batch.asked_at for batch, later in pairwise(committed)) < 0.6
    assert not any(batch.abandoned for batch in line.ledger.open_batches())
