"""A fault's rate and odds against the Poisson likelihood, written out plainly over made-up probes."""

import math
from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from numba import njit
from scipy.optimize import minimize_scalar

from hopsight.cluster.messages import CROSSING, crossing_key
from hopsight.localizer.evidence.known import ANY, FAULT
from hopsight.localizer.evidence.losses import ROW, SHOWN
from hopsight.localizer.evidence.places import (
    BY_ALL,
    BY_CHIP,
    BY_LAYER,
    BY_PORT,
    BY_SIDE,
    BY_WAY,
    BY_WHOLE_CHIP,
    ENTERING,
    LEAVING,
    add_crossings,
    build_places,
    place_of,
)
from hopsight.localizer.inference import fit
from hopsight.localizer.tuning import BACKGROUND, NARROW_COST
from hopsight.topology.graph import NONE, Graph, ports_of, side_of

SPINE = "spine-0-0"  # it has two borders above, and four leaves on two chips below


class Flow(NamedTuple):
    """Probes that crossed the spine alike. `chance` is that its losses were there, and not at a neighbour."""

    ports: tuple[int, int]  # entered and left by, counted within the spine
    large: int
    probes: int
    lost: int
    chance: float


PORTS = st.tuples(st.integers(0, 5), st.integers(0, 5))
FLOWS = st.builds(Flow, PORTS, st.integers(0, 1), st.integers(50, 3000), st.integers(0, 4), st.sampled_from([1, 0.5]))


@njit
def place_at_hop(places, node, way, port, slot):
    return place_of(places, node, way, port, slot)  # which Python cannot call


def crossed(graph: Graph, node: int, numbers: tuple[int, int]) -> tuple[list[int], int]:
    """Those ports' numbers in the graph, and the way between them."""
    ports = [ports_of(graph, node)[number] for number in numbers]
    return ports, 2 * side_of(graph, ports[0]) + side_of(graph, ports[1])


def part_of(graph: Graph, slot: int, ports: list[int], way: int) -> object:
    """Two probes meet the same fault in that slot if this is the same for both."""
    port, side = ports[slot & 1], side_of(graph, ports[slot & 1])
    if slot < BY_SIDE:
        return {BY_ALL: None, BY_WAY: way}[slot]
    return {BY_SIDE: side, BY_CHIP: (side, graph.chip[port]), BY_WHOLE_CHIP: graph.chip[port], BY_PORT: port}[slot & ~1]


@settings(deadline=None, max_examples=300)
@given(flows=st.lists(FLOWS, min_size=1, max_size=6), slot=st.integers(0, BY_LAYER - 1), at=PORTS, large=st.booleans())
def test_the_fit_finds_the_likeliest_rate_and_its_odds(new_bench, flows, slot, at, large):
    site = new_bench().site
    graph, node, places = site.graph, site.fabric.number[SPINE], build_places(site)
    places.is_tried[node], rows, crossings = True, [], []
    for flow in flows:
        (ports, way), own = crossed(graph, node, flow.ports), np.zeros(flow.lost, ROW)
        for stage in (ENTERING, LEAVING):
            key = crossing_key(2 * ports[stage] + stage, side_of(graph, ports[1 - stage]), flow.large, site.classes)
            crossings.append((key, flow.probes, flow.probes))
        own["hops"], own["loss"]["probes"], own["loss"]["events"] = 1, 1, 1
        own["path"][:, 0] = node, way, flow.large, ports, (flow.chance, 0, 0)
        rows.append(own.view(np.uint8))
    add_crossings(places, np.array(crossings, CROSSING), np.ones((site.nodes, 2)), 0.0)
    fault, (ports, way) = np.zeros(1, FAULT)[0], crossed(graph, node, at)
    fault["node"], fault["slot"], fault["mode"], fault["traffic"], fault["sort"] = node, slot, SHOWN, ANY, large
    fault["place"], part = place_at_hop(places, node, way, ports[slot & 1], slot), part_of(graph, slot, ports, way)
    if fault["place"] == NONE:  # a chip with one port on that side is only that port
        return
    met = [f for f in flows if f.large >= large and part_of(graph, slot, *crossed(graph, node, f.ports)) == part]

    def likelihood(rate: float) -> float:
        return sum(flow.lost * math.log(BACKGROUND + rate * flow.chance) - rate * flow.probes for flow in met)

    best = minimize_scalar(lambda rate: -likelihood(rate), bounds=(0, 1), options={"xatol": 1e-10}).x
    rate, rows = best if any(flow.lost for flow in met) else 0.0, np.concatenate(rows).view(ROW)
    cost = NARROW_COST * (large + (slot >= BY_CHIP) + (slot >= BY_PORT))
    fit._fit(places, fault, rows, np.arange(len(rows)), np.full(len(rows), BACKGROUND), 1.0, np.zeros(len(rows)))
    assert fault["odds"] == pytest.approx(likelihood(rate) - likelihood(0) - cost, abs=0.01)
    assert fault["rate"] == pytest.approx(rate, rel=0.02)


def test_the_fit_finds_the_likeliest_rate_for_one_doubtful_loss_that_is_little_above_background(new_bench):
    flows = [Flow((0, 0), 0, 1561, 1, 0.5), Flow((0, 0), 0, 5009, 0, 1)]
    test_the_fit_finds_the_likeliest_rate_and_its_odds.hypothesis.inner_test(new_bench, flows, 0, (0, 0), False)
