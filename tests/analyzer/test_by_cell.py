"""What each cell is told of a look at a round, and of the mirrors."""

from collections import Counter

import numpy as np
import pytest

from hopsight.analyzer.by_cell import EvidenceByCell
from hopsight.analyzer.evidence import Summarizer
from hopsight.analyzer.join import Join
from hopsight.base.config import Probing, Promise
from hopsight.cluster.messages import PROMPT, Evidence, Heard, MirrorHealth
from hopsight.localizer.cells.cell import site_of
from hopsight.localizer.evidence.places import add_crossings, build_places
from hopsight.plan.rounds import BASELINE, FOLLOW_UP, REPEAT, SWITCHES, Plan, segment
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

SHAPE = {"pods": 9, "tors_per_pod": 6, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 2}
ABOVE, FIRST_PODS, MIDDLE_PODS, LAST_PODS = range(4)


def fleet(cell_size: int = 24) -> Site:
    fabric = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE)))
    return Site.of(fabric, Promise(), Probing(cell_size=cell_size), b"a secret for a test")


def told(site: Site, switch: str, purpose: int, ordered_by: int = NONE, visits: int = 1) -> dict[int, Evidence]:
    """What each cell is told of 50 loopbacks that all came home."""
    plan = Plan.of(0, [segment(SWITCHES, site.fabric.number[switch], 50, visits=visits, purpose=purpose)])
    plan.segments["ordered_by"] = ordered_by
    traces, heard = Join(site, Counter()).expect(0, plan), Heard(0, np.full(50, PROMPT, np.uint8), 0.0, False)
    return EvidenceByCell(site, Summarizer(site)).evidence(plan, traces, traces["seen"].copy(), heard)


@pytest.mark.parametrize(
    ("switch", "purpose", "ordered_by", "cells"),
    [
        ("tor-4-0", BASELINE, NONE, [ABOVE, MIDDLE_PODS]),
        ("spine-0-0", BASELINE, NONE, [ABOVE]),
        ("tor-4-0", FOLLOW_UP, MIDDLE_PODS, [MIDDLE_PODS]),
        ("leaf-4-0", FOLLOW_UP, MIDDLE_PODS, [ABOVE, MIDDLE_PODS]),
        ("spine-0-0", FOLLOW_UP, LAST_PODS, [ABOVE, LAST_PODS]),
        ("leaf-4-0", REPEAT, ABOVE, [ABOVE]),
    ],
)
def test_a_cell_hears_only_of_probes_that_concern_it(switch, purpose, ordered_by, cells):
    assert sorted(told(fleet(), switch, purpose, ordered_by)) == cells


def test_a_lost_zigzag_is_told_to_each_cell_whose_leaves_it_visited():
    parts = told(site := fleet(), "leaf-0-0", REPEAT, visits=2)
    turned_in = site.cells.of_switch[parts[ABOVE].losses["path"][:, 4]]
    expected = [50, 50, *np.bincount(turned_in)[MIDDLE_PODS:]]
    assert [len(parts[cell].losses) for cell in range(4)] == expected and min(expected) > 0


@pytest.mark.parametrize("cell", [ABOVE, MIDDLE_PODS])
def test_a_cell_counts_at_its_own_switches_what_one_localizer_would(cell):
    whole, site = fleet(1000), fleet()
    counts = []
    for own, heard in (
        (whole, told(whole, "leaf-4-1", FOLLOW_UP, visits=0)[0]),
        (site_of(site, cell), told(site, "leaf-4-1", FOLLOW_UP, MIDDLE_PODS, visits=0)[cell]),
    ):
        (places := build_places(own)).is_tried[:] = True
        add_crossings(places, heard.crossings, np.ones((own.nodes, 2)), 0.0)
        nodes = [own.fabric.number[site.fabric.names[switch]] for switch in site.cells.switches(cell)]
        counts.append(np.concatenate([places.own(node) for node in nodes]))
    assert counts[0].any() and np.array_equal(*counts)


def test_a_moved_host_is_told_to_the_cell_that_should_have_it():
    site = fleet()
    nic, tor = site.fabric.nic_host.index("host-4-0-1"), site.fabric.number["tor-8-0"]
    health = MirrorHealth(np.ones(len(site.fabric), np.uint32), [(nic, tor)], {})
    assert EvidenceByCell(fleet(1000), Summarizer(site)).health(health)[0].moved == [(nic, tor)]
    parts = EvidenceByCell(site, Summarizer(site)).health(health)
    there = site_of(site, MIDDLE_PODS).fabric.nic_host.index("host-4-0-1")
    assert [part.moved for part in parts.values()] == [[], [], [(there, tor)], []]
    assert {int(part.copies.sum()) for part in parts.values()} == {len(site.fabric)}
