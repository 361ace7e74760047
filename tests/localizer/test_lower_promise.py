"""The search follows the promised loss, and the configuration's limits follow the search."""

import math
from dataclasses import replace

import pytest

from hopsight.base import provable
from hopsight.base.config import Promise
from hopsight.localizer import tuning
from hopsight.localizer.evidence.known import new_fault
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.watch import Watch
from hopsight.plan.rates import FOLLOW_UP_S

TOR, LOWEST = "tor-3-3", Promise(loss=provable.LEAST_LOSS, seconds=20)


def test_the_limits_are_those_of_the_search() -> None:
    assert provable.SOUND_LOSS == tuning.BACKGROUND == pytest.approx(tuning.QUIET_SHARE * provable.LEAST_LOSS)
    assert round(tuning.ALERT_ODDS + math.log(20)) == provable.PROOF_ODDS
    assert (provable.PROOF_RATE, provable.WAITS_S) == (2 * tuning.FULL_RATE, FOLLOW_UP_S)


@pytest.mark.parametrize("loss", [0.001, 0.01, 0.9])
def test_a_looser_promise_leaves_the_search_as_it_is(loss: float) -> None:
    assert tuning.sought_under(loss) == tuning.SOUGHT


@pytest.fixture
def bench(new_bench):
    bench = new_bench()
    bench.watch = Watch(replace(bench.site, promise=LOWEST), bench.now)
    bench.watch.trials.advance, bench.evidence = lambda *_: None, bench.watch.evidence
    return bench


def test_the_lowest_promised_loss_makes_a_suspect_that_is_tried_at_once(bench) -> None:
    """One probe in 10,000 is lost, evenly."""
    routes, node, unmarked = bench.to_hosts(TOR), bench.number[TOR], bench.unmarked(0)
    routed = unmarked[bench.site.fabric.first_tor :, 0] + 5000
    for number, _ in enumerate(bench.rounds(12)):
        bench.report_unmarked(unmarked, routed)
        bench.lose_unmarked(routes, int(number % 8 == 0))
    assert node in [suspect for suspect, _, _ in bench.watch.screen.suspects(LOUDER, 0)]


def test_its_end_can_be_told_from_background(bench) -> None:
    assert bench.watch.trials.following.sought_of(new_fault(bench.number[TOR], rate=0.002)) > 2 * tuning.BACKGROUND
