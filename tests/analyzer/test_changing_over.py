"""When analyzers may take up a new topology, once the last prober on the old one has died with a batch open."""

from functools import partial
from random import Random

import numpy as np

from hopsight.analyzer.analyzer import Analyzer
from hopsight.base.records import Intent, Outcome, batch_id
from hopsight.cluster.messages import ANALYZER, Report, RoundReport
from hopsight.plan.rounds import NICS, Plan, segment
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import SimulatedLedgerClient, SimulatedNode

CHANGED_AT = 101


def test_one_analyzer_stays_to_seal_it_and_the_others_go_ahead_once_their_own_seals_are_written(site):
    agenda, roster, sealed, left_at = Agenda(100), {}, {}, {}
    ledger = MemoryLedger(agenda, lambda at, seal: sealed.update({seal.intent.batch: seal.usual}))
    epoch, plan = ledger.new_epoch("prober"), Plan.of(0, [segment(NICS, 0, 4)])
    orphan, reported = batch_id(epoch, 0), batch_id(epoch, 1)
    for batch in (orphan, reported):
        ledger.commit_intent(Intent(batch, plan.count, plan.encode()))
    none = np.zeros(0, np.uint32)
    report = Report(reported, [RoundReport(reported, plan.encode(), none, none, True, True)], False)
    unread = {"c": [("prober", report)]}

    def tick(node: SimulatedNode, analyzer: Analyzer, received: list) -> float:
        if agenda.now < CHANGED_AT:
            return analyzer.tick(received, agenda.now)
        due = analyzer.tick(received + unread.pop(node.name, []), agenda.now)
        if analyzer.has_finished(agenda.now):
            node.killed, left_at[node.name] = True, agenda.now - CHANGED_AT
        return due

    for node in [SimulatedNode(agenda, roster, ANALYZER, name) for name in "abc"]:
        analyzer = Analyzer(site, lambda: None, node, SimulatedLedgerClient(agenda, ledger, node, Random(0)))
        node.serve(partial(tick, node, analyzer))
    agenda.run_until(110)
    assert sealed == {orphan: Outcome.insufficient_evidence, reported: Outcome.answered}
    assert max(left_at["b"], left_at["c"]) < 1 < left_at["a"]
