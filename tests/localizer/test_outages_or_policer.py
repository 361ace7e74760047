"""Behind a policed mirror few outages meet marked probes. The shadows help to tell them from a policer of IP-in-IP."""

import numpy as np
import pytest

from hopsight.cluster.shadows import END, SHADOW, WHOLE, Shadowed
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.outages import is_no_policer
from hopsight.localizer.search.leads import is_past_burst
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import NONE

LEAF = "leaf-0-0"


def after_outages(bench, outages: int, rounds_apart: int = 1):
    """The leaf's weighing, once each outage has taken a run of loopbacks and a routed run."""
    for number, _ in enumerate(bench.rounds(outages * rounds_apart / 8)):
        for routes in (bench.loopbacks(LEAF), bench.to_hosts(LEAF)):
            bench.drop(LEAF, number % rounds_apart == 0, behind="spine-*", shape="whole")
            bench.send(routes, 1, 2)
            bench.drops.clear()
            bench.send(routes, 100, 2)
    return best_weighing(bench.evidence.known, bench.number[LEAF], bench.rows_near(LEAF))


@pytest.mark.parametrize(
    ("fates", "run", "is_ruled_out"),
    [([WHOLE] * 14, RUN, True), ([WHOLE] * 14 + [END] * 3, RUN, False), ([WHOLE] * 14, 2, False), ([], RUN, False)],
    ids=["long runs lost whole", "some are cut", "short runs", "no shadows"],
)
def test_fourteen_outages_rule_a_policer_out_only_beside_uncut_long_shadows(bench, fates, run, is_ruled_out) -> None:
    weighing, route, lost = after_outages(bench, 14), bench.loopbacks(LEAF)[0], np.zeros(len(fates), SHADOW)
    lost[["nic", "runs", "run", "hops"]], lost["fate"] = (NONE, 1, run, len(route)), fates
    lost["path"][:, : len(route)] = [bench.number[name] for name in route]
    bench.watch.read(bench.site.fabric.prober_names[0], Shadowed(lost), bench.now)
    assert is_no_policer(bench.evidence, weighing, bench.now) == is_ruled_out


def test_steady_outages_are_no_past_burst_however_long_they_have_been_counted(bench) -> None:
    weighing = after_outages(bench, 18, rounds_apart=4)._replace(margin=-1)
    assert not is_past_burst(weighing, 9, bench.now)
    assert is_past_burst(weighing, 11, bench.now + 2)
