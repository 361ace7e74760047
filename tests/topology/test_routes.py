"""Loopback routes, checked against the fabric's own lists of neighbours."""

from collections import Counter
from itertools import pairwise, product

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.plan.rounds import SWITCHES, Avoided, Plan, segment
from hopsight.topology.graph import LOWER, ports_of
from hopsight.topology.routes import DETOUR_VISITS, most_visits

NOTHING = Avoided()


def routes(site, switch: int, count: int, avoided: Avoided = NOTHING, **shape: int) -> list[list[int]]:
    plan = Plan(0, Plan.of(0, [segment(SWITCHES, switch, count, **shape)]).segments, avoided=avoided)
    assert plan.fits(site.fabric, site.graph)
    return [probe["route"][: probe["hops"]].tolist() for probe in plan.probes(site.routing, np.arange(count))]


def shapes(fabric):
    """Each switch, with each number of visits that it may be given."""
    for switch, level in enumerate(fabric.level.tolist()):
        for visits in range(switch >= fabric.first_tor, 1 + (most_visits(level) if level else 1)):
            yield switch, visits


def links_of(route: list[int]) -> set[frozenset]:
    return set(map(frozenset, pairwise(route)))


def test_every_route_follows_links_from_a_border_to_a_border_through_its_switch(site):
    fabric = site.fabric
    for switch, visits in shapes(fabric):
        for route in routes(site, switch, 50, visits=visits):
            assert fabric.level[route[0]] == fabric.level[route[-1]] == 0
            assert all(b in fabric.above[a] or b in fabric.below[a] for a, b in pairwise(route))
            assert route[fabric.level[switch]] == switch
            assert fabric.level[route].tolist().count(fabric.level[switch]) == (visits or 3)


def test_a_route_by_a_given_port_uses_it_both_ways_or_tests_one_way_up_or_down(site):
    graph, leaf = site.graph, site.fabric.first_tor - 1
    for port in ports_of(graph, leaf):
        ways = {(leaf, graph.peer[port]), (graph.peer[port], leaf)}
        used = [len(ways & set(pairwise(route))) for route in routes(site, leaf, 200, via=port)]
        is_below = graph.level[graph.peer[port]] > graph.level[leaf]
        assert min(used) >= 1 + is_below and used.count(2) > len(used) / 2


def test_a_detour_goes_down_any_link_of_a_leaf_that_is_avoided_and_back(site):
    graph, tor = site.graph, site.fabric.first_tor
    leaf = int(site.fabric.above[tor][0])
    for port in ports_of(graph, leaf, LOWER):
        for route in routes(site, tor, 20, Avoided(switches=(leaf,)), visits=DETOUR_VISITS, via=port):
            assert route[graph.level[tor] :][:5] == [tor, leaf, graph.peer[port], leaf, tor] and route.count(leaf) == 2


def test_no_other_port_takes_a_route_off_the_links(site):
    fabric = site.fabric
    for port in range(len(site.graph.peer)):
        for route in routes(site, fabric.first_tor, 2, visits=DETOUR_VISITS, via=port):
            assert all(b in fabric.above[a] or b in fabric.below[a] for a, b in pairwise(route))


@settings(deadline=None, max_examples=60)
@given(data=st.data())
def test_routes_go_round_what_is_avoided(site, data):
    fabric, graph = site.fabric, site.graph
    between_switches = np.flatnonzero((graph.owner < len(fabric)) & (graph.peer < len(fabric))).tolist()
    ports = data.draw(st.lists(st.sampled_from(between_switches), max_size=4))
    switches = data.draw(st.lists(st.integers(0, len(fabric) - 1), max_size=2))
    avoided, shut = Avoided(tuple(ports), tuple(switches)), {frozenset((graph.owner[p], graph.peer[p])) for p in ports}

    def open_to(switch: int, neighbours) -> list[int]:
        return [other for other in neighbours[switch] if {switch, other} not in shut and is_usable(other)]

    def is_usable(switch: int) -> bool:
        return switch not in switches and (fabric.level[switch] == 0 or bool(open_to(switch, fabric.above)))

    assert (site.routing.left(avoided)[1][: len(fabric)] > 0).tolist() == [
        is_usable(each) for each in range(len(fabric))
    ]
    for switch, visits in shapes(fabric):
        if is_usable(switch) and (visits or open_to(switch, fabric.below)):
            for route in routes(site, switch, 8, avoided, visits=visits):
                assert not links_of(route) & shut and all(map(is_usable, route))


def test_an_avoided_switch_leaves_its_turn_to_another(site):
    tor = site.fabric.first_tor
    found = routes(site, tor, 6, Avoided((), (tor + 1,)), span=6, visits=1)
    first, second, *rest = [route[3] - tor for route in found]
    assert [first, *rest] == [0, 2, 3, 4, 5] and second in (first, *rest)


@pytest.mark.parametrize("level", [1, 2, 3])
def test_zigzags_load_every_link_above_their_level_alike(site, level):
    fabric = site.fabric
    switches = np.flatnonzero(fabric.level == level).tolist()
    found = routes(site, switches[0], 6000, span=len(switches), visits=most_visits(level))
    crossed = Counter(link for route in found for link in pairwise(route))
    counts = [crossed[link] for low in switches for up in fabric.above[low] for link in ((low, up), (up, low))]
    assert min(counts) > 0.9 * max(counts)


def test_crossings_join_every_pair_of_lower_ports(site):
    fabric = site.fabric
    for switch in range(fabric.first_tor):
        level = fabric.level[switch]
        pairs = {(route[level + 1], route[level + 3]) for route in routes(site, switch, 300)}
        assert pairs == set(product(fabric.below[switch], repeat=2))
