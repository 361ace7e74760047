"""Batches that the api nodes lend while the ledger is away."""

from collections import Counter
from types import SimpleNamespace

from hopsight.base.records import batch_id
from hopsight.ledger.lent import MayBorrow
from hopsight.plan.rounds import Plan
from hopsight.prober.batches import Batches


def test_lent_batches_may_arrive_while_no_analyzer_seems_live_as_after_a_pause():
    live, answers, taken = ["analyzer-0"], [], []
    peers = SimpleNamespace(name="prober-0", live=lambda _: live)
    batches = Batches(0, peers, SimpleNamespace(ask=lambda *_, then: answers.append(then)), 10, Counter())
    assert not batches.ready(1.0)
    answers.pop()(MayBorrow())
    assert not batches.ready(1.1)
    live.clear()
    answers.pop()([batch_id(7, 0)])
    live.append("analyzer-1")
    assert batches.ready(1.2)
    batches.commit(Plan.of(0, []), 10, 1.2, taken.append)
    assert [(batch.id, batch.owners) for batch in taken] == [(batch_id(7, 0), ["analyzer-1"])]


def test_the_next_loan_tells_how_much_of_each_ended_batch_was_used():
    calls, first, second = [], batch_id(7, 0), batch_id(7, 1)
    peers = SimpleNamespace(name="prober-0", live=lambda _: ["analyzer-0"], send=lambda *_: None)
    batches = Batches(0, peers, SimpleNamespace(ask=lambda *call, then: calls.append((call, then))), 10, Counter())
    for now, answer in ((1.0, MayBorrow()), (1.1, [first, second])):
        batches.ready(now)
        calls.pop()[1](answer)
    batches.commit(Plan.of(0, []), 10, 1.2, lambda batch: setattr(batch, "used", 4))
    batches.report_finished(5.0, None)
    batches.ready(5.0)
    assert calls.pop()[0][-1] == {first: 0, second: 4}
