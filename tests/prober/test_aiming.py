"""A block of runs is aimed as each of them would be alone."""

import numpy as np
import pytest

from hopsight.plan.rounds import NICS, RACKS, SWITCHES, Avoided, Plan, segment
from hopsight.prober.aiming import EXACT_KEYS, aim_runs
from hopsight.topology.graph import UPPER, ports_of
from hopsight.topology.routes import MAX_HOPS

RUNS = 250


@pytest.mark.parametrize(
    ("kind", "first", "span", "visits"),
    [
        (RACKS, 0, 6, 0),
        (RACKS, 2, 1, 0),
        (NICS, 3, 7, 0),
        (SWITCHES, 10, 6, 5),
        (SWITCHES, 2, 4, 2),
        (SWITCHES, 6, 4, 0),
    ],
)
@pytest.mark.parametrize("stride", [0, 1, 3])
def test_a_block_is_aimed_as_single_runs_are_for_any_key_and_round_what_is_avoided(
    site, kind, first, span, visits, stride
):
    avoided = Avoided(ports=(ports_of(site.graph, 10, UPPER)[0],), switches=(3,))
    nics, routes, scratch = np.zeros(RUNS, np.int32), np.zeros((RUNS, MAX_HOPS), np.int32), np.zeros((2, RUNS), int)
    for key in (0, EXACT_KEYS - 1, 1 << 60, *np.random.default_rng(0).integers(1 << 37, size=20).tolist()):
        rows = Plan.of(0, [segment(kind, first, RUNS, span=span, visits=visits, key=key)]).segments
        rows["stride"] = stride
        alone = Plan(0, rows, avoided=avoided).probes(site.routing, np.arange(RUNS))
        hops = aim_runs(site.graph, *site.routing.left(avoided), rows[0], key, nics, routes, scratch)
        assert np.array_equal(nics, alone["nic"]) and set(alone["hops"]) == {hops}
        assert np.array_equal(routes[:, :hops], alone["route"][:, :hops])
