"""An alert's direction is taken back, and pages again, only for losses that its neighbours cannot have had."""

import pytest

from hopsight.base.records import Loss, Part
from hopsight.localizer.evidence.known import new_fault, on_whole
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.inference.experiment.findings import Findings

LEAF = "leaf-3-0"


@pytest.mark.parametrize(("eating", "is_belied"), [("tor-3-[01]", False), ("tor-3-*", True)])
def test_a_neighbours_proved_loss_and_one_more_links_do_not_belie_it(bench, eating: str, is_belied: bool) -> None:
    bench.drop(LEAF, 0.002, ahead="spine-*")
    bench.probe(routes := bench.loopbacks(LEAF) + bench.loopbacks("leaf-*-0"), 2)
    fault, places = bench.verdict(LEAF).fault, bench.evidence.places
    proved = on_whole(places, new_fault(bench.number["tor-3-0"], mode=EATEN, rate=0.002))
    bench.evidence.known.set(bench.number["tor-3-0"], proved)
    bench.drop(eating, 0.002, behind=LEAF, eats_copy=True)
    bench.probe(routes, 4, rate=48_000)
    said = Part(kind="loss", direction="up", loss=Loss.measured(9, 4500))
    assert Findings(bench.evidence, fault, bench.now).belies(said) == is_belied
