"""The small fabric on which one cell is decided for. It is the fleet's, with most of what lies elsewhere folded up.

It has the cell's own switches, their neighbours, and every switch above the pods. Of the rest, those that hang from
the same switches become one *stand-in*, which has the name of the first and, if it has hosts, one NIC. So every path
through the fleet is also a path through the small fabric, and a stand-in's counts are the sums of its members'.
"""

from dataclasses import dataclass, fields, replace
from functools import cached_property

import numpy as np

from hopsight.topology.cells import Cells
from hopsight.topology.fabric import TO_NIC, TO_OWN_LEVEL, TO_SWITCH, Fabric
from hopsight.topology.graph import NONE, Graph, are_uplinks, build_graph, same_ports
from hopsight.topology.rules import MOST_CHIPS
from hopsight.topology.stretches import stretches


@dataclass(frozen=True)
class Folding:
    fleet: Fabric
    fleet_graph: Graph
    cells: Cells
    cell: int
    node_of: np.ndarray  # int32: for each of the fleet's nodes, its number here
    nodes: np.ndarray  # and the other way; a stand-in has its first member's number
    owned: np.ndarray  # for each node here. The probers go with the first top switch

    @classmethod
    def of(cls, fleet: Fabric, graph: Graph, cells: Cells, cell: int) -> "Folding":
        is_own = np.append(cells.of_switch == cell, np.full(len(fleet.prober_names), cell == 0))
        first = _first_alike(fleet, graph, _kept_apart(fleet, graph, is_own))
        is_kept = first == np.arange(len(first))
        node_of = (np.cumsum(is_kept, dtype=np.int32) - 1)[first]
        return cls(fleet, graph, cells, cell, node_of, first[is_kept], is_own[is_kept])

    def with_hosts_of(self, fleet: Fabric, graph: Graph) -> "Folding":
        """This folding for a fleet that `differs_only_in_hosts`. The small fabric is kept, unless one of those hosts is
        in it."""
        new, built = replace(self, fleet=fleet, fleet_graph=graph), vars(self)
        kept = [switches for _, switches in stretches(self.switches)]
        for part, read in (("graph", _numbers_of), ("fabric", _names_of)):
            if part not in built or any(read(self.fleet, own) != read(fleet, own) for own in kept):
                break
            vars(new)[part] = built[part]
        return new

    @cached_property
    def is_stand_in(self) -> np.ndarray:
        """Whether each node here is a stand-in. Another cell's ToR always is one, since it lacks its NICs."""
        is_tor = (self.fleet.first_tor <= self.nodes) & (self.nodes < len(self.fleet))
        return np.asarray((np.bincount(self.node_of) > 1) | (is_tor & ~self.owned))

    @cached_property
    def switches(self) -> np.ndarray:
        return self.nodes[: -len(self.fleet.prober_names)]

    @cached_property
    def nics(self) -> np.ndarray:
        """For each NIC here, its number in the fleet."""
        racks = self.node_of[self.fleet.first_tor : len(self.fleet)]
        is_kept = np.repeat(self.owned[racks], np.diff(self.fleet.rack_start))
        tors = self.switches[self.switches >= self.fleet.first_tor]
        is_kept[self.fleet.rack_start[tors[~self.fleet.is_empty_rack[tors]] - self.fleet.first_tor]] = True
        return np.flatnonzero(is_kept)

    @cached_property
    def graph(self) -> Graph:
        return build_graph(self._unnamed[0])[0]

    @cached_property
    def ports(self) -> np.ndarray:
        """For each port here, its number in the fleet; NONE if the first members of its two ends have no link."""
        peers = np.append(self.nodes, len(self.node_of) + self.nics)
        return same_ports(self.graph, self.fleet_graph, peers).astype(np.int64)

    @cached_property
    def fabric(self) -> Fabric:
        fleet, (fabric, rows) = self.fleet, self._unnamed
        ports = [fleet.port_name[row] if row != NONE else "" for row in rows.tolist()]
        return replace(fabric, port_name=ports, nic_host=[fleet.nic_host[nic] for nic in self.nics.tolist()])

    @cached_property
    def _unnamed(self) -> tuple[Fabric, np.ndarray]:
        """The small fabric without names for ports and hosts, which only a decider needs; and each port's fleet row."""
        fleet, switches, nics = self.fleet, self.switches, self.nics
        owner, kind, peer, chip, rows = self._port_tables()
        fabric = replace(
            fleet,
            names=[fleet.names[switch] for switch in switches],
            tiers=[fleet.tiers[switch] for switch in switches],
            pods=[fleet.pods[switch] for switch in switches],
            **{field: getattr(fleet, field)[switches] for field in ("level", "address", "mac", "erspan", "egress")},
            mirror_limit=fleet.stated_limits[switches],
            port_start=np.searchsorted(owner, np.arange(len(switches) + 1)).astype(np.int32),
            port_kind=kind.astype(np.int8),
            port_peer=peer.astype(np.int32),
            port_chip=chip.astype(np.int8),
            port_name=[],
            nic_address=fleet.nic_address[nics],
            nic_switch=self.node_of[fleet.nic_switch[nics]],
            nic_host=[],
        )
        return fabric, rows.copy()

    def _port_tables(self) -> np.ndarray:
        """Each port's switch, kind, peer, chip and row in the fleet. The cell's switches keep their ports, in order."""
        fleet, node_of = self.fleet, self.node_of
        is_first = self.nodes[node_of] == np.arange(len(node_of))
        rows = np.flatnonzero(np.repeat(is_first[: len(fleet)], ports := np.diff(fleet.port_start)))
        owner = np.repeat(self.switches, ports[self.switches])
        kind, peer, chip = fleet.port_kind[rows], fleet.port_peer[rows], fleet.port_chip[rows]
        far_end = np.where(is_link := (kind == TO_SWITCH) | (kind == TO_OWN_LEVEL), peer, owner)
        nic_of = np.full(len(fleet.nic_switch), NONE, np.int32)
        nic_of[self.nics] = np.arange(len(self.nics))
        peer = np.select([is_link, kind == TO_NIC], [node_of[far_end], nic_of.take(peer, mode="clip")], peer)
        is_kept = (peer != NONE) & (is_first[far_end] | (far_end < owner))
        is_kept &= (kind != TO_OWN_LEVEL) | is_first[far_end]
        # A stand-in's members are on any line chip, so its port must not count for one of them.
        chip[self.is_stand_in[node_of[far_end]] & (np.bincount(owner, chip)[owner] > 0)] = MOST_CHIPS
        # Where an uplink now leads to a stand-in of the switch that it led to, that one needs a port for it.
        moved, owner = is_kept & ~is_first[far_end], node_of[owner]
        columns = (owner, peer), (kind, kind), (peer, owner), (chip, 0 * chip), (rows, np.full_like(rows, NONE))
        table = np.array([np.append(own[is_kept], added[moved]) for own, added in columns], np.int32)
        return table.take(np.argsort(table[0], kind="stable"), axis=1)


def foldings_of(fleet: Fabric, graph: Graph, cells: Cells) -> list[Folding]:
    """A folding for each cell; none if the fleet is a single cell, which needs no folding."""
    return [Folding.of(fleet, graph, cells, cell) for cell in range(len(cells)) if len(cells) > 1]


def differs_only_in_hosts(old: Fabric, new: Fabric) -> bool:
    """Whether only the racks' hosts differ, and in a way that leaves the cells and their stand-ins as they are."""
    return _besides_hosts(old) == _besides_hosts(new)


def _besides_hosts(fleet: Fabric) -> list[bytes | list[str]]:
    links = np.flatnonzero(fleet.port_kind != TO_NIC)
    tables = [getattr(fleet, field.name) for field in fields(fleet) if not field.name.startswith(("port_", "nic_"))]
    tables += [column.take(links) for column in (fleet.port_kind, fleet.port_peer, fleet.port_chip)]
    tables += [links.searchsorted(fleet.port_start), fleet.is_empty_rack, fleet.partner]
    return [table.tobytes() if isinstance(table, np.ndarray) else table for table in tables]


def _rows_of(fleet: Fabric, switches: slice) -> tuple[slice, slice]:
    """The rows of those switches' ports, and of their NICs."""
    ends = np.array([switches.start, switches.stop], np.int32)
    return slice(*fleet.port_start[ends].tolist()), slice(*fleet.nic_switch.searchsorted(ends).tolist())


def _numbers_of(fleet: Fabric, switches: slice) -> list[bytes]:
    """The tables of those switches' ports and NICs, in a form that does not depend on how many come before them."""
    ports, nics = _rows_of(fleet, switches)
    starts, kind = fleet.port_start[switches] - ports.start, fleet.port_kind[ports]
    peers = fleet.port_peer[ports][kind == TO_NIC] - nics.start
    return [table.tobytes() for table in (starts, kind, peers, fleet.port_chip[ports], fleet.nic_address[nics])]


def _names_of(fleet: Fabric, switches: slice) -> list[list[str]]:
    ports, nics = _rows_of(fleet, switches)
    return [fleet.port_name[ports], fleet.nic_host[nics]]


def _ranks(fleet: Fabric) -> np.ndarray:
    """Each node's rank; -1 for a prober."""
    return np.append(fleet.rank, np.full(len(fleet.prober_names), -1))


def _kept_apart(fleet: Fabric, graph: Graph, is_own: np.ndarray) -> np.ndarray:
    """For each of the fleet's nodes: whether it stays itself."""
    is_kept = is_own | ((rank := _ranks(fleet)) < fleet.levels - 2)
    links = np.flatnonzero(is_kept[graph.owner] & (graph.far_port != NONE))
    near, far = graph.owner[links], graph.peer[links]
    is_kept[far[is_own[near]]] = True
    # A spine's line chip is told from a link to the cell only by another link of that chip, so each needs a second.
    to_leaf = (rank[far] == fleet.levels - 2) & (near < far)
    chips, leaves = near[to_leaf] * MOST_CHIPS + graph.chip[links[to_leaf]], far[to_leaf]
    is_wanted = (np.bincount(chips, is_own[leaves])[chips] == 1) & ~is_own[leaves]
    is_kept[leaves[is_wanted][np.unique(chips[is_wanted], return_index=True)[1]]] = True
    return np.asarray(is_kept)


def _first_alike(fleet: Fabric, graph: Graph, is_kept: np.ndarray) -> np.ndarray:
    """For each of the fleet's nodes, the first of its stand-in's members, or itself. Members have the same kind of
    mirror, and the same switches above them once those are folded. Sums of random numbers stand for those sets."""
    first, marks = np.arange(len(is_kept)), np.random.default_rng(0).integers(1 << 63, size=len(is_kept))
    for rank in (fleet.levels - 2, fleet.levels - 1):
        is_folded = (_ranks(fleet) == rank) & ~is_kept
        uplinks = np.flatnonzero(is_folded[graph.owner] & are_uplinks(graph))
        sums, folded = 4 * fleet.erspan.astype(np.int64) + fleet.egress, np.flatnonzero(is_folded)
        sums += 16 * fleet.is_empty_rack
        np.add.at(sums, graph.owner[uplinks], marks[first].take(graph.peer[uplinks]))
        _, firsts, alike = np.unique(sums[folded], return_index=True, return_inverse=True)
        first[folded] = folded[firsts[alike]]
    return first
