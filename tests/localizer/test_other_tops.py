"""A top switch is not named for what a prober loses on all of its links."""

import math

import pytest

from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.proof import Proof, check


@pytest.mark.parametrize(("at_the_other", "is_proved"), [(0, True), (0.0002, True), (0.002, False)])
def test_it_must_lose_far_more_of_that_probers_probes_than_another_top_switch(bench, at_the_other, is_proved) -> None:
    """By chance one link of a lossy prober can lose so much more than the other that it beats the prober as a rival."""
    bench.drop("border-0", 0.004, behind="prober-*", eats_copy=True)
    bench.drop("border-1", at_the_other, behind="prober-*", eats_copy=True)
    bench.probe(bench.loopbacks("border-*"), seconds=2, rate=96_000)
    weighing = best_weighing(bench.evidence.known, bench.number["border-0"], bench.rows_near("border-0", 0), False)
    weighing = weighing._replace(margin=math.inf, shares=weighing.shares.clip(1))
    assert isinstance(check(bench.evidence, weighing, bench.now), Proof) == is_proved
