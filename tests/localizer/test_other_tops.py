"""A top switch is not named for what a prober loses on all of its links."""

import pytest

from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.other_tops import are_lost_at_every_top


@pytest.mark.parametrize(("at_the_other", "are_the_probers"), [(0, False), (0.0002, False), (0.002, True)])
def test_a_top_switchs_losses_count_only_if_another_top_switch_loses_far_less(
    bench, at_the_other, are_the_probers
) -> None:
    """By chance one link of a lossy prober can lose so much more than the other that it beats the prober as a rival."""
    bench.drop("border-0", 0.004, behind="prober-*", eats_copy=True)
    bench.drop("border-1", at_the_other, behind="prober-*", eats_copy=True)
    bench.probe(bench.loopbacks("border-*"), seconds=2, rate=96_000)
    weighing = best_weighing(bench.evidence.known, bench.number["border-0"], bench.rows_near("border-0", 0), False)
    assert {*are_lost_at_every_top(bench.evidence, weighing, bench.now).tolist()} == {are_the_probers}


def test_nor_if_no_copy_shows_where_the_others_were_lost(bench) -> None:
    """Only loopbacks that turn at the suspect are then weighed. Those on longer routes may have been lost anywhere."""
    bench.missing["*"] = 1
    bench.probe(bench.loopbacks("border-*"), seconds=1)
    bench.drop("border-*", 0.01, behind="prober-*", eats_copy=True)
    for _ in bench.rounds(1):
        bench.send([["border-0"]], 200)
        bench.send(bench.loopbacks("border-1"), 200)
    weighing = best_weighing(bench.evidence.known, bench.number["border-0"], bench.rows_near("border-0", 0), False)
    assert are_lost_at_every_top(bench.evidence, weighing, bench.now).all()
