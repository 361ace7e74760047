"""When a rack's unmarked losses make a page of its ToR's proved fault."""

from dataclasses import replace

import numpy as np
import pytest

from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.rack_loss import with_rack_loss
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.topology.graph import DOWN

TOR, RATE = "tor-0-0", 16_000


@pytest.mark.parametrize(
    ("marked_odds", "rack_loss", "by_hosts", "is_critical"),
    [(5, 0.001, 0, True), (3, 0.001, 0, False), (9, 0.0002, 0, False), (9, 0.001, 0.001, False)],
    ids=["it loses as much", "too few marked losses", "it loses what never pages", "its hosts lose too"],
)
@pytest.mark.parametrize("is_large", [False, True], ids=["policed", "in a large fleet"])
def test_unmarked_losses_make_a_page_only_if_they_are_many_and_the_tors(
    new_bench, monkeypatch, is_large, marked_odds, rack_loss, by_hosts, is_critical
) -> None:
    bench = new_bench()
    evidence, tor, routes, began_at = bench.evidence, bench.number[TOR], bench.to_hosts(TOR), bench.now
    routed = np.zeros((len(bench.site.fabric) - bench.site.fabric.first_tor, bench.site.classes, 2))
    routed[tor - bench.site.fabric.first_tor, 0, 1] = RATE
    bench.drop(TOR, 0.001, ahead="host")
    bench.drop("host", by_hosts, behind=TOR)
    for number, _ in enumerate(bench.rounds(2.5), 1):
        bench.send(routes, 100, large=True)
        bench.report_unmarked(bench.unmarked(0), routed)
        bench.lose_unmarked(routes, round(rack_loss * RATE * 0.625) * (number % 5 == 0), large=True)
    proof, weighing = bench.verdict(TOR), best_weighing(evidence.known, tor, bench.rows_near(TOR))
    evidence.policers.limits[COPIES, tor] = np.inf if is_large else 20_000
    monkeypatch.setitem(bench.site.__dict__, "batching", 1 + is_large)
    trial = Trial(tor, Stage.suspect, Aim(DOWN, 0), began_at, began_at=began_at)
    found = with_rack_loss(evidence, bench.watch.bounds, trial, weighing, replace(proof, critical_odds=marked_odds))
    assert found.is_critical == is_critical
