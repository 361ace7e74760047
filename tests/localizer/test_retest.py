"""A fault that took large probes is retested by large probes, as long as their copies arrive."""

import pytest

from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.known import new_fault, on_whole
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.retest import count_retest
from hopsight.topology.graph import DOWN

LEAF = "leaf-1-1"


@pytest.mark.parametrize("large_missed", [0, -0.33])
def test_large_probes_retest_a_fault_though_a_policer_took_more_small_copies_when_it_was_proved(
    bench, large_missed
) -> None:
    fault = on_whole(bench.evidence.places, new_fault(bench.number[LEAF], rate=0.001))
    followed = Followed(fault, Aim(DOWN, LARGE | PINNED), large_missed=large_missed)
    followed.spell.seconds = 10
    bench.probe(bench.loopbacks(LEAF), 1)
    for _ in bench.rounds(2):
        bench.send(bench.loopbacks(LEAF), 100, large=True)
        count_retest(bench.evidence, followed, False, bench.now)
    assert followed.is_retested
