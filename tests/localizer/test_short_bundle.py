"""Which of a switch's bundles took the probes that vanished beside it."""

import numpy as np
import pytest

from hopsight.localizer.evidence.known import new_fault, on_port
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.members import lacks_alone
from hopsight.localizer.evidence.places import LEAVING
from hopsight.localizer.inference.located import is_placed
from hopsight.localizer.inference.weigh import weigh
from hopsight.topology.graph import LOWER, port_towards

EVEN = np.ones(6)


def test_one_that_is_short_by_the_lost_runs_took_them() -> None:
    assert lacks_alone(np.array([2041, 1991, 2083, 1740, 2014, 2036]), 279, 3, EVEN)


def test_the_shortest_of_several_that_routing_gives_less_did_not() -> None:
    assert not lacks_alone(np.array([2041, 1991, 2083, 1346, 1421, 1418]), 279, 3, EVEN)


@pytest.mark.parametrize(("behind", "is_placed_there"), [("spine-0-0", False), ("spine-*", True)])
def test_losses_that_all_came_in_by_one_bundle_are_not_put_on_the_port_that_they_were_bound_for(
    new_bench, behind: str, is_placed_there: bool
) -> None:
    """Only the probes for that port may have taken the bundle's bad member."""
    bench, leaf, tor = new_bench(parallel_links=4, spine_chips=1), "leaf-3-0", "tor-3-3"
    bench.drop(leaf, 0.005, behind=behind, ahead=tor, eats_copy=True)
    bench.probe(bench.loopbacks(leaf))
    known, node = bench.evidence.known, bench.number[leaf]
    port = port_towards(bench.site.graph, node, LOWER, bench.number[tor])
    fault = on_port(known.places, new_fault(node, mode=EATEN, rate=0.005), port, LEAVING)
    weighing = weigh(known, fault, bench.rows_near(leaf))
    weighing = weighing._replace(shares=np.ones(len(weighing.rows)))
    assert is_placed(bench.evidence, weighing, bench.now).any() == is_placed_there
