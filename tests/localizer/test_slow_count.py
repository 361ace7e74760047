"""In a large fleet, loss of 0.01% gets the unmarked probes that find it, and the marked ones that prove it."""

import numpy as np
import pytest

from hopsight.cluster.messages import LARGE
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.search.slow_count import RATE
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import FULL_RATE
from hopsight.plan.rounds import RACKS
from hopsight.topology.graph import DOWN
from tests.localizer.test_healthy import Timeline

CROWDED, TOR = {"pods": 26, "tors_per_pod": 40}, "tor-0-0"


def ordered_for(bench, tor: str, is_marked: bool) -> float:
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    is_own = (streams["kind"] == RACKS) & (streams["first"] == bench.number[tor] - bench.site.fabric.first_tor)
    own = streams[is_own & (streams["marked"] == is_marked)]
    return float(own["runs"] @ own["run"].astype(float))


@pytest.mark.parametrize(("lost", "wanted"), [(1, 0), (2, RATE)])
def test_a_tor_that_has_lost_two_probes_gets_more_until_its_odds_have_faded(new_bench, lost: int, wanted: int) -> None:
    bench = new_bench(searching=True, **CROWDED)
    (timeline := Timeline(bench)).run(2)
    for _ in range(lost):
        bench.lose_unmarked(bench.to_hosts(TOR), 1, large=True)
        timeline.run(1.5)
    assert ordered_for(bench, TOR, False) == wanted
    timeline.run(8)
    assert ordered_for(bench, TOR, False) == 0


def test_quiet_suspects_that_keep_losing_do_not_share_one_suspects_probes(new_bench) -> None:
    bench, tors = new_bench(searching=True, **CROWDED), [f"tor-{pod}-0" for pod in range(3)]
    for tor in tors:
        bench.watch.trials.count_afresh(trial := Trial(bench.number[tor], Stage.quiet, Aim(DOWN, LARGE), 0), bench.now)
        trial.lead = lead = np.array([bench.evidence.known.faults[trial.node]])[0]
        lead["node"], lead["pattern"], lead["rate"], lead["events"] = trial.node, RANDOM, 1e-4, 10
    assert min(ordered_for(bench, tor, True) for tor in tors) > 0.9 * FULL_RATE
