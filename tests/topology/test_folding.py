"""A cell's small fabric: its own switches are whole, and every path through the fleet is a path through it."""

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.plan.site import Site
from hopsight.topology.folding import Folding, foldings_of
from hopsight.topology.graph import LOWER, NONE, Graph, ports_of
from hopsight.topology.load import build_fabric
from hopsight.topology.multipath import Multipath
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario


def foldings(pods: int, size: int, cables_missing: int = 0) -> list[Folding]:
    shape = {"pods": pods, "tors_per_pod": 4, "leaves_per_pod": 3, "spines_per_plane": 3, "borders": 2}
    described = topology_of(Scenario(duration=1, fabric=shape | {"hosts_per_tor": [2, 3], "spine_chips": 2}))
    random, by_name = np.random.default_rng(pods), {switch.name: switch for switch in described.switches}
    for number in random.choice(range(11, len(by_name)), cables_missing, replace=False):
        lower = described.switches[number]
        upper = by_name[next(peer for peer in lower.ports if peer[:4] in ("spin", "leaf"))]
        for near, far in ((lower, upper), (upper, lower)):
            port = near.ports.index(far.name)
            del near.ports[port], near.chips[port : port + 1]
    if cables_missing:
        random.shuffle(described.switches)
    site = Site.of(build_fabric(described), Promise(), Probing(cell_size=size), b"a secret for a test")
    return foldings_of(site.fabric, site.graph, site.cells)


def links_of(graph: Graph) -> np.ndarray:
    return np.array([graph.owner, graph.peer]).T[graph.far_port != NONE]


@pytest.fixture(params=[(2, 1, 0), (9, 14, 0), (9, 40, 0), (9, 14, 8)], ids=str)
def every_cell(request) -> list[Folding]:
    return foldings(*request.param)


def test_a_cells_links_are_those_of_the_fleet_folded(every_cell):
    for folding in every_cell:
        folded = folding.node_of[links_of(folding.fleet_graph)]
        assert {*map(tuple, folded.tolist())} == {*map(tuple, links_of(folding.graph).tolist())}


def test_a_cells_own_switches_keep_every_port_with_its_true_far_end(every_cell):
    for folding in every_cell:
        for node in np.flatnonzero(folding.owned):
            ports, in_fleet = ports_of(folding.graph, node), ports_of(folding.fleet_graph, folding.nodes[node])
            assert folding.ports[ports].tolist() == [*in_fleet]
            assert folding.graph.chip[ports].tolist() == folding.fleet_graph.chip[in_fleet].tolist()


def test_probes_spread_over_it_as_over_the_fleet(every_cell):
    for folding in every_cell:
        fleet, node_of = folding.fleet, folding.node_of[: len(folding.fleet)]
        by_rack = np.random.default_rng(0).random(len(fleet) - fleet.first_tor)
        summed = np.bincount(node_of, Multipath(fleet).spread(by_rack))
        assert Multipath(folding.fabric).spread(summed[folding.fabric.first_tor :]) == pytest.approx(summed)


def test_each_line_chip_that_faces_the_cell_has_a_second_link():
    folding = foldings(12, 1)[-1]
    for spine in np.flatnonzero(folding.graph.level == 1):
        ports = np.array(ports_of(folding.graph, spine, LOWER))
        (own_chip,) = folding.graph.chip[ports[folding.owned[folding.graph.peer[ports]]]]
        assert np.count_nonzero(folding.graph.chip[ports] == own_chip) >= 2


def test_a_cell_of_pods_does_not_grow_with_the_fleet():
    small, large = (len(foldings(pods, 70)[-1].graph.peer) for pods in (20, 200))
    assert large < 1.1 * small
