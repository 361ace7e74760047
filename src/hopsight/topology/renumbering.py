"""From the numbers of one version of a topology to those of another, as tables.

A switch is the same in both if its name, address, level and cell are. A NIC is the same if its address and its ToR are,
so a host that moves is one that goes and one that comes. A port is the same if both of its ends are.
"""

from functools import cached_property

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.topology.addresses import octets_of
from hopsight.topology.cells import Cells
from hopsight.topology.fabric import Fabric
from hopsight.topology.folding import Folding
from hopsight.topology.graph import NONE, UPPER, Graph, are_uplinks, first_tor_of, same_ports
from hopsight.topology.stretches import stretches

MOST_UNKNOWN = 0.25  # chosen: of the ports on one side of a switch. Its loss is misjudged by at most that share


class Renumbering:
    """Each table has an entry for each of the source's numbers: the target's, or NONE if the target lacks it."""

    def __init__(self, source: Graph, target: Graph, nodes: np.ndarray, nics: np.ndarray) -> None:
        self.source, self.target = source, target
        self.nodes, self.nics = nodes.astype(np.int32), nics.astype(np.int32)
        self.switches = self.nodes[source.level >= 0]
        tors = self.switches[first_tor_of(source) :]
        self.racks = np.where(tors == NONE, NONE, tors - first_tor_of(target))

    @classmethod
    def of_fleets(cls, source: tuple[Fabric, Graph, Cells], target: tuple[Fabric, Graph, Cells]) -> "Renumbering":
        """The renumbering between two fleets, which must have the same probers."""
        (old, old_graph, old_cells), (new, new_graph, new_cells) = source, target
        found = np.array([new.number.get(name, NONE) for name in old.names])
        is_same = (new.address[found] == old.address) & (new.level[found] == old.level)
        is_same &= _keep_ipv6(old, new, old.address)
        is_same &= (found >= new.first_tor) == (np.arange(len(old)) >= old.first_tor)
        switches = np.where(is_same & (new_cells.of_switch[found] == old_cells.of_switch), found, NONE)
        racks, nics = switches[old.first_tor :] - new.first_tor, np.full(len(old.nic_address), NONE, np.int32)
        _match_nics(racks, old.rack_start, old.nic_address, new.rack_start, new.nic_address, nics)
        nics[~_keep_ipv6(old, new, old.nic_address)] = NONE
        return cls(old_graph, new_graph, np.append(switches, len(new) + np.arange(len(new.prober_names))), nics)

    def reversed(self) -> "Renumbering":
        """The opposite renumbering. It works only for fleets: in a cell, two stand-ins may go to the same one."""
        target = self.target
        nodes, nics = _inverse(self.nodes, len(target.level)), _inverse(self.nics, len(target.nic_port))
        return Renumbering(target, self.source, nodes, nics)

    def in_cell(self, source: Folding, target: Folding) -> "Renumbering":
        """The same for one cell's small fabric. A stand-in goes where the first of its members that both have goes."""
        nodes, shared = np.full(len(source.nodes), NONE), np.flatnonzero(self.nodes != NONE)
        folded, firsts = np.unique(source.node_of[shared], return_index=True)
        nodes[folded] = target.node_of[self.nodes[shared[firsts]]]
        tors, own = nodes[source.fabric.nic_switch], _places_in(target.nics, self.nics[source.nics])
        only_nics = _places_in(target.fabric.nic_switch, tors)
        nics = np.where(source.owned[source.fabric.nic_switch], own, only_nics)
        return Renumbering(source.graph, target.graph, nodes, nics)

    @cached_property
    def peers(self) -> np.ndarray:
        """The table for the numbers in `Graph.peer`: the nodes, and then the NICs."""
        return np.append(self.nodes, np.where(self.nics == NONE, NONE, self.nics + len(self.target.level)))

    @cached_property
    def ports(self) -> np.ndarray:
        return np.asarray(same_ports(self.source, self.target, self.peers))

    @cached_property
    def places(self) -> np.ndarray:
        """The table for what `messages.crossing_key` counts by: the ports, and then the nodes. Where many uplinks of a
        switch above the racks lead to switches that the target lacks, they count as its first. Or it would seem to have
        lost a far larger share of its probes than it has."""
        graph, ports = self.source, self.ports.copy()
        lacking = np.flatnonzero((ports == NONE) & are_uplinks(graph) & (graph.owner < first_tor_of(graph)))
        lacking = lacking[(self.nodes[graph.owner[lacking]] != NONE) & (self.nodes[graph.peer[lacking]] == NONE)]
        owners = graph.owner[lacking]
        is_many = np.bincount(owners)[owners] > MOST_UNKNOWN * np.diff(graph.sides)[2 * owners + UPPER]
        ports[lacking[is_many]] = self.target.sides[2 * self.nodes[owners[is_many]] + UPPER]
        return np.append(ports, np.where(self.nodes == NONE, NONE, self.nodes + len(self.target.peer)))

    @cached_property
    def keeps_nodes(self) -> bool:
        return np.array_equal(self.nodes, np.arange(len(self.target.level)))

    @cached_property
    def keeps_all(self) -> bool:
        is_same = np.array_equal(self.ports, np.arange(len(self.target.peer)))
        return is_same and self.keeps_nodes and np.array_equal(self.nics, np.arange(len(self.nics)))

    @cached_property
    def keeps_links(self) -> bool:
        """Whether a loopback's key gives the same route in both."""
        counts = {np.count_nonzero(graph.far_port != NONE) for graph in (self.source, self.target)}
        return self.keeps_nodes and len(counts) == 1 and not len(self.lacking_links)

    @cached_property
    def lacking_links(self) -> np.ndarray:
        """The source's ports of the links that the target lacks, though it has both of their ends."""
        ports = np.flatnonzero((self.ports == NONE) & (self.source.far_port != NONE))
        return ports[(self.nodes[self.source.owner[ports]] != NONE) & (self.nodes[self.source.peer[ports]] != NONE)]

    def lacks_a_link_of(self, paths: np.ndarray) -> np.ndarray:
        """For each row of the source's nodes, whether the target lacks one of its links."""
        if not len(ports := self.lacking_links):
            return np.zeros(len(paths), bool)
        lacking = _pairs(self.source.owner[ports], self.source.peer[ports])
        return np.asarray(np.isin(_pairs(paths[:, :-1], paths[:, 1:]), lacking).any(axis=1))


def renumbered(table: np.ndarray, numbers: np.ndarray) -> np.ndarray:
    """Numbers under 0 stand for nothing, and stay as they are."""
    return np.where(numbers >= 0, table.take(numbers, mode="clip"), numbers)


def remaining(table: np.ndarray, numbers: np.ndarray | list[int] | tuple[int, ...]) -> np.ndarray:
    """The new numbers of those that the target has."""
    found = renumbered(table, np.asarray(numbers, np.int32))
    return np.asarray(found[found >= 0], np.int32)


def carry(table: np.ndarray, old: np.ndarray, new: np.ndarray) -> np.ndarray:
    """Copies each entry of `old` to its place in `new`, and returns that. Most move in long stretches."""
    as_bytes = old.dtype.names and old.dtype == new.dtype  # NumPy copies records field by field
    source, target = (entries.view(f"V{entries.itemsize}") if as_bytes else entries for entries in (old, new))
    for places, numbers in stretches(table):
        target[numbers] = source[places]
    return new


@hot
def _match_nics(racks, old_start, old_address, new_start, new_address, found):
    """`racks` has each old rack's new number, or one under 0. Each search begins behind the last NIC that was found."""
    for old_rack, rack in enumerate(racks):
        first, end = (new_start[rack], new_start[rack + 1]) if rack >= 0 else (new_start[0], new_start[0])
        at = signed(first)
        for nic in range(old_start[old_rack], old_start[old_rack + 1]):
            for _ in range(first, end):
                tried, at = at, at + 1 if at + 1 < end else signed(first)
                if new_address[tried] == old_address[nic]:
                    found[nic] = tried
                    break


def _keep_ipv6(old: Fabric, new: Fabric, keys: np.ndarray) -> np.ndarray:
    """For each key, whether it has the same IPv6 address in both fabrics, or none in either."""
    if not (len(old.ipv6) or len(new.ipv6)):
        return np.ones(len(keys), bool)
    return np.asarray((octets_of(old, keys, 6) == octets_of(new, keys, 6)).all(axis=1))


def _inverse(table: np.ndarray, length: int) -> np.ndarray:
    found = np.full(length + 1, NONE, np.int32)  # the last takes those that the table has no place for
    found[table] = np.arange(len(table))
    return found[:-1]


def _pairs(first: np.ndarray, second: np.ndarray) -> np.ndarray:
    """Each pair as one number, which is under 0 if either is."""
    return first.astype(np.int64) << 32 | second.astype(np.int64)


def _places_in(values: np.ndarray, wanted: np.ndarray) -> np.ndarray:
    """Each wanted value's place among the values, or NONE."""
    order = np.argsort(values, kind="stable")
    found = order.take(np.searchsorted(values[order], wanted), mode="clip")
    return np.where(values[found] == wanted, found, NONE)
