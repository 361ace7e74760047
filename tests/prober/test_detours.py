from itertools import pairwise
from random import Random

from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import Scenario, Shape
from hopsight.prober.detours import detour
from hopsight.topology.load import build_fabric
from hopsight.topology.routes import Tours, waypoints_of

SHAPE = Shape(pods=3, tors_per_pod=3, leaves_per_pod=3, spines_per_plane=2, borders=2, hosts_per_tor=(1, 1))
FABRIC = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE)))
TOURS = [waypoints_of(row) for row in Tours(FABRIC).table]


def test_a_detour_follows_links_and_avoids_the_fault() -> None:
    for tour in TOURS:
        for faulty in set(tour):
            way = detour(FABRIC, tour, {faulty}, Random(0))
            assert way and faulty not in way
            assert [FABRIC.level[switch] for switch in way] == [FABRIC.level[switch] for switch in tour]
            assert all(after in FABRIC.above[before] + FABRIC.below[before] for before, after in pairwise(way))


def test_there_is_no_way_round_every_border() -> None:
    assert detour(FABRIC, TOURS[0], {FABRIC.number["border-0"], FABRIC.number["border-1"]}, Random(0)) is None
