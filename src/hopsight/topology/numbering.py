"""Every cell's numbers against the fleet's, as arrays for compiled loops. `folding.py` says what a cell's are."""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import inner, signed
from hopsight.topology.cells import Cells
from hopsight.topology.fabric import Fabric
from hopsight.topology.folding import foldings_of
from hopsight.topology.graph import NONE, Graph


class Numbering(NamedTuple):
    """Each table but `owner` has a row for each cell. Short rows are filled up with a number beyond all others."""

    node_of: np.ndarray  # for each of the fleet's nodes, its number in the cell
    nodes: np.ndarray  # and the other way; a stand-in has its first member's number
    nics: np.ndarray  # for each NIC in the cell, its number in the fleet
    members: np.ndarray  # the fleet's racks, in order of their number in the cell
    first_member: np.ndarray  # for each rack in the cell, where its members begin; and then where the last ones end
    owner: np.ndarray  # for each of the fleet's switches, its cell
    first_tor: int  # of the fleet


BEYOND = np.iinfo(np.int32).max


def numbering_of(fleet: Fabric, graph: Graph, cells: Cells) -> Numbering:
    """The only cell of a small fleet has the fleet's own numbers."""
    same = np.arange(len(graph.level)), np.arange(len(graph.level)), np.arange(len(fleet.nic_address))
    rows = []
    for node_of, nodes, nics in [(it.node_of, it.nodes, it.nics) for it in foldings_of(fleet, graph, cells)] or [same]:
        rack_of = node_of[fleet.first_tor : len(fleet)] - node_of[fleet.first_tor]
        rows.append((node_of, nodes, nics, rack_of.argsort(kind="stable"), np.append(0, np.bincount(rack_of).cumsum())))
    node_of, nodes, nics, members, first_member = map(_stacked, zip(*rows, strict=True))
    return Numbering(node_of, nodes, nics, members, first_member, cells.of_switch, int(fleet.first_tor))


def _stacked(rows: tuple[np.ndarray, ...]) -> np.ndarray:
    table = np.full((len(rows), max(map(len, rows))), BEYOND, np.int32)
    for into, row in zip(table, rows, strict=True):
        into[: len(row)] = row
    return table


@inner
def in_fleet(table, cell, number):
    """An entry of one of those tables; NONE if the cell has no such number."""
    return signed(table[cell, number] if 0 <= number < table.shape[1] and table[cell, number] != BEYOND else NONE)


@inner
def node_in_cell(numbering, cell, node):
    """Numbers under 0 stand for no node, and stay as they are."""
    return signed(numbering.node_of[cell, node] if node >= 0 else node)


@inner
def rack_in_cell(numbering, cell, rack):
    node_of, first_tor = numbering.node_of[cell], numbering.first_tor
    return signed(node_of[first_tor + rack] - node_of[first_tor] if rack >= 0 else rack)


@inner
def rack_of_nic(graph, numbering, nic):
    """Both in the fleet's numbers."""
    return signed(graph.owner[graph.nic_port[nic]] - numbering.first_tor if nic >= 0 else NONE)


@inner
def nic_in_cell(graph, numbering, cell, nic):
    """A NIC that the cell lacks becomes the only one of its rack's stand-in."""
    if nic < 0:
        return signed(NONE)
    tor = signed(graph.owner[graph.nic_port[nic]])
    if numbering.owner[tor] != cell:
        nic = signed(graph.rack_start[numbering.nodes[cell, numbering.node_of[cell, tor]] - numbering.first_tor])
    return signed(np.searchsorted(numbering.nics[cell], nic))
