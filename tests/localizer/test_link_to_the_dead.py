"""Probes that die at a dead leaf seem lost by the spine above, on their link, if its copies of them are late."""

from dataclasses import replace

import pytest

from hopsight.base.records import AlertEvent
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN
from tests.localizer.alerts.test_rise_to_critical import Desk

SPINE, LEAF = "spine-0-0", "leaf-1-0"


@pytest.mark.parametrize(("is_back", "peers"), [(False, []), (True, [LEAF])])
def test_a_link_is_not_alerted_for_what_it_lost_while_its_far_end_was_down(new_bench, is_back: bool, peers: list):
    desk = Desk(new_bench(), most=0)
    bench, trials = desk.bench, desk.bench.watch.trials
    desk.ledger.append_alert(AlertEvent(switch=LEAF, seq=1, at=0, state="firing", kind="down"))
    bench.drops.clear()
    desk.run(0.5)
    bench.drop(SPINE, 0.01, ahead=LEAF)
    bench.probe(bench.loopbacks("spine-0-*"), seconds=5)
    proof, node = bench.verdict(SPINE), bench.number[SPINE]
    assert bench.site.graph.peer[proof.fault["port"]] == bench.number[LEAF]
    if not is_back:
        trials[bench.number[LEAF]].lost_at = bench.now
    trial = trials[node] = Trial(
        node, Stage.proved, Aim(DOWN, 0), bench.now, faults=[Followed(proof.fault, Aim(DOWN, 0))], lost_at=bench.now
    )
    trial.proof = replace(proof, at=bench.now)
    desk.run(0.5)
    assert [event.peer for _, event in desk.ledger.alerts if event.switch == SPINE] == peers
