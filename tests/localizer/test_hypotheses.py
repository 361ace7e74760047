"""`weigh` against the Poisson likelihood, written out plainly over made-up probes."""

import math
from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.optimize import minimize_scalar

from hopsight.localizer import hypotheses
from hopsight.localizer.exposure import ENTERING, LEAVING, Exposure
from hopsight.localizer.hypotheses import ANY, CHIP, HYPOTHESIS, PORT, TOUCH, WAY_SETS, WHOLE, Problem
from hopsight.localizer.observations import INSIDE
from hopsight.localizer.tuning import CHIP_COST, TRAIT_COST
from hopsight.messages import crossing_key
from hopsight.site import Site
from hopsight.topology.graph import WAYS, ports_of, side_of

SPINE, BACKGROUND = "spine-0-0", 2e-5


class Flow(NamedTuple):
    """Probes that crossed the spine alike. `chance` is that its losses were there, and not at a neighbour."""

    ports: tuple[int, int]  # entered and left by, counted within the spine
    large: int
    probes: int
    lost: int
    chance: float


PORTS = st.integers(0, 3)
FLOWS = st.builds(
    Flow,
    st.tuples(PORTS, PORTS),
    st.integers(0, 1),
    st.integers(50, 3000),
    st.integers(0, 4),
    st.sampled_from([1, 0.5]),
)


def pose(site: Site, flows: list[Flow]) -> Problem:
    graph, node = site.graph, site.fabric.number[SPINE]
    counts, touches = Exposure(site, 0).counts[:, 0], np.zeros(sum(flow.lost for flow in flows), TOUCH)
    touches["row"], touches["is_counted"], at = np.arange(len(touches)), 1, 0
    for flow in flows:
        ports = [ports_of(graph, node)[port] for port in flow.ports]
        sides = [side_of(graph, port) for port in ports]
        for stage in (ENTERING, LEAVING):
            counts[crossing_key(2 * ports[stage] + stage, sides[1 - stage], 0, flow.large, 1)] += flow.probes
        own, at = touches[at : at + flow.lost], at + flow.lost
        own["ports"], own["way"], own["large"], own["chance"] = ports, 2 * sides[0] + sides[1], flow.large, flow.chance
        own["weights"][:, INSIDE] = 1
    by_chip, ones = np.zeros((1, 2, 2, WAYS, 1, 2)), np.ones(len(touches))
    hypotheses.exposure_by_chip(graph, counts, 1, node, by_chip[0])
    return Problem(
        graph, counts, 1.0, 1, np.array([node]), by_chip, np.array([0, len(touches)]), touches, ones, ones,
        BACKGROUND * ones, np.zeros((4, len(touches))),
    )  # fmt: skip


def meets(site: Site, fault: np.void, flow: Flow) -> bool:
    graph = site.graph
    ports = [ports_of(graph, fault["node"])[port] for port in flow.ports]
    way, port = 2 * side_of(graph, ports[0]) + side_of(graph, ports[1]), ports[fault["stage"]]
    in_part = {WHOLE: True, CHIP: graph.chip[port] == fault["value"], PORT: port == fault["value"]}[fault["part"]]
    return bool(in_part and fault["ways"] >> way & 1 and flow.large >= fault["large"])


@settings(deadline=None, max_examples=300)
@given(
    flows=st.lists(FLOWS, min_size=1, max_size=6),
    ways=st.sampled_from(WAY_SETS),
    part=st.sampled_from([WHOLE, CHIP, PORT]),
    stage=st.sampled_from([ENTERING, LEAVING]),
    port=PORTS,
    large=st.integers(0, 1),
    least_rate=st.sampled_from([0.0, 2e-4]),
)
def test_weigh_finds_the_likeliest_rate_and_its_odds(site: Site, flows, ways, part, stage, port, large, least_rate):
    node, fault = site.fabric.number[SPINE], np.zeros(1, HYPOTHESIS)[0]
    port = ports_of(site.graph, node)[port]
    fault["node"], fault["place"], fault["ways"], fault["traffic"], fault["large"] = node, INSIDE, ways, ANY, large
    fault["part"], fault["stage"], fault["value"] = part, stage, site.graph.chip[port] if part == CHIP else port
    met = [flow for flow in flows if meets(site, fault, flow)]

    def likelihood(rate: float) -> float:
        return sum(flow.lost * math.log(BACKGROUND + rate * flow.chance) - rate * flow.probes for flow in met)

    best = minimize_scalar(lambda rate: -likelihood(rate), bounds=(0, 1), options={"xatol": 1e-10}).x
    cost = TRAIT_COST * large + {WHOLE: 0, CHIP: CHIP_COST, PORT: 1 + math.log(2)}[part]  # one of two on its side
    rate = best if any(flow.lost for flow in met) else 0.0
    problem = pose(site, flows)
    odds = hypotheses.weigh(problem, 0, fault, problem.anyway, least_rate)
    assert odds == pytest.approx(likelihood(max(rate, least_rate)) - likelihood(least_rate) - cost, abs=0.01)
    assert fault["rate"] == pytest.approx(rate, rel=0.02)
