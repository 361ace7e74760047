"""Cells follow from the wiring: whole pods, planes of spines and the borders."""

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario


def site_with(pods: int, size: int | None) -> Site:
    shape = {"pods": pods, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2}
    fabric = build_fabric(topology_of(Scenario(duration=1, fabric=shape | {"hosts_per_tor": [2, 3]})))
    return Site.of(fabric, Promise(), Probing(cell_size=size), b"a secret for a test")


@pytest.mark.parametrize(
    ("size", "names", "uppers"),
    [
        (None, ["border-0"], 0),
        (36, ["border-0"], 0),
        (18, ["border-0", "leaf-0-0", "leaf-3-0"], 1),
        (12, ["border-0", "spine-0-0", "spine-1-0", "leaf-0-0", "leaf-2-0", "leaf-4-0"], 3),
    ],
)
def test_cells_are_named_after_their_first_switch(size, names, uppers):
    cells = site_with(5, size).cells
    assert (cells.names, cells.uppers) == (names, uppers)


def test_a_pod_is_never_divided():
    site = site_with(3, 1)
    for cell in range(site.cells.uppers, len(site.cells)):
        assert [site.fabric.pods[switch] for switch in site.cells.switches(cell)] == [f"pod-{cell - 3}"] * 6


def test_new_pods_move_no_switch():
    old, new = site_with(5, 12), site_with(8, 12)
    for name, switch in old.fabric.number.items():
        cell = new.cells.of_switch[new.fabric.number[name]]
        assert old.cells.names[old.cells.of_switch[switch]] == new.cells.names[cell]


def test_both_ports_of_a_link_are_in_one_cell():
    site = site_with(3, 1)
    ports = np.flatnonzero(site.graph.far_port != NONE)
    assert (site.cells.of_link(site.graph, ports) == site.cells.of_link(site.graph, site.graph.far_port[ports])).all()


def test_nodes_with_other_cells_ignore_each_other():
    assert site_with(5, None).fingerprint == site_with(5, 100).fingerprint != site_with(5, 12).fingerprint
