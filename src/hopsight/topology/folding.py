"""The small fabric on which one cell is decided for. It is the fleet's, with most of what lies elsewhere folded up.

It has the cell's own switches, their neighbours, and every switch above the pods. Of the rest, those that hang from
the same switches become one *stand-in*, which has the name of the first and, if it has hosts, one NIC. So every path
through the fleet is also a path through the small fabric, and a stand-in's counts are the sums of its members'.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from hopsight.topology.cells import Cells
from hopsight.topology.fabric import TO_NIC, TO_SWITCH, Fabric
from hopsight.topology.graph import NONE, Graph, build_graph
from hopsight.topology.rules import MOST_CHIPS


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

    @cached_property
    def is_stand_in(self) -> np.ndarray:
        """For each node here. Another cell's ToR always is one, since it lacks its NICs."""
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
        return build_graph(self.fabric)[0]

    @cached_property
    def ports(self) -> np.ndarray:
        """For each port here, its number in the fleet; NONE if the first members of its two ends have no link."""
        fleet, span = self.fleet_graph, len(self.node_of) + len(self.fleet.nic_switch)
        peers = np.append(self.nodes, len(self.node_of) + self.nics)[self.graph.peer]
        wanted, ends = self.nodes[self.graph.owner] * span + peers, fleet.owner.astype(np.int64) * span + fleet.peer
        order = np.argsort(ends, kind="stable")
        found = order.take(np.searchsorted(ends, wanted, sorter=order), mode="clip")
        return np.where(ends[found] == wanted, found, NONE)

    @cached_property
    def fabric(self) -> Fabric:
        fleet, switches, nics = self.fleet, self.switches, self.nics
        owner, kind, peer, chip, names = self._port_tables()
        return replace(
            fleet,
            names=[fleet.names[switch] for switch in switches],
            tiers=[fleet.tiers[switch] for switch in switches],
            pods=[fleet.pods[switch] for switch in switches],
            **{field: getattr(fleet, field)[switches] for field in ("level", "address", "mac", "erspan", "egress")},
            port_start=np.searchsorted(owner, np.arange(len(switches) + 1)).astype(np.int32),
            port_kind=kind.astype(np.int8),
            port_peer=peer.astype(np.int32),
            port_chip=chip.astype(np.int8),
            port_name=names,
            nic_address=fleet.nic_address[nics],
            nic_switch=self.node_of[fleet.nic_switch[nics]],
            nic_host=[fleet.nic_host[nic] for nic in nics.tolist()],
        )

    def _port_tables(self) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray, list[str]]:
        """Each port's switch, kind, peer, chip and name. The cell's own switches keep all their ports, in order."""
        fleet, node_of = self.fleet, self.node_of
        is_first = self.nodes[node_of] == np.arange(len(node_of))
        rows = np.flatnonzero(np.repeat(is_first[: len(fleet)], ports := np.diff(fleet.port_start)))
        owner = np.repeat(self.switches, ports[self.switches])
        kind, peer, chip = fleet.port_kind[rows], fleet.port_peer[rows], fleet.port_chip[rows]
        far_end = np.where(kind == TO_SWITCH, peer, owner)
        nic_of = np.full(len(fleet.nic_switch), NONE, np.int32)
        nic_of[self.nics] = np.arange(len(self.nics))
        peer = np.select([kind == TO_SWITCH, kind == TO_NIC], [node_of[far_end], nic_of.take(peer, mode="clip")], peer)
        is_kept = (peer != NONE) & (is_first[far_end] | (far_end < owner))
        # A stand-in's members are on any line chip, so its port must not count for one of them.
        chip[self.is_stand_in[node_of[far_end]] & (np.bincount(owner, chip)[owner] > 0)] = MOST_CHIPS
        # Where an uplink now leads to a stand-in of the switch that it led to, that one needs a port for it.
        moved, owner = is_kept & ~is_first[far_end], node_of[owner]
        columns = (owner, peer), (kind, kind), (peer, owner), (chip, 0 * chip), (rows, np.full_like(rows, NONE))
        table = np.array([np.append(own[is_kept], added[moved]) for own, added in columns])
        owner, kind, peer, chip, rows = table[:, np.argsort(table[0], kind="stable")]
        return owner, kind, peer, chip, [fleet.port_name[row] if row != NONE else "" for row in rows.tolist()]


def foldings_of(fleet: Fabric, graph: Graph, cells: Cells) -> list[Folding]:
    """One for each cell; none if the fleet is a single cell, which needs no folding."""
    return [Folding.of(fleet, graph, cells, cell) for cell in range(len(cells)) if len(cells) > 1]


def _ranks(fleet: Fabric) -> np.ndarray:
    """For each node; -1 for a prober."""
    return np.append(fleet.rank, np.full(len(fleet.prober_names), -1))


def _kept_apart(fleet: Fabric, graph: Graph, is_own: np.ndarray) -> np.ndarray:
    """For each of the fleet's nodes: whether it stays itself."""
    is_kept = is_own | ((rank := _ranks(fleet)) < fleet.levels - 2)
    links = np.flatnonzero(np.repeat(is_kept, np.diff(graph.sides[::2])) & (graph.far_port != NONE))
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
        uplinks = np.flatnonzero(np.repeat(is_folded, np.diff(graph.sides[::2])) & (graph.peer < graph.owner))
        sums, folded = 4 * fleet.erspan.astype(np.int64) + fleet.egress, np.flatnonzero(is_folded)
        sums += 16 * fleet.is_empty_rack
        np.add.at(sums, graph.owner[uplinks], marks[first].take(graph.peer[uplinks]))
        _, firsts, alike = np.unique(sums[folded], return_index=True, return_inverse=True)
        first[folded] = folded[firsts[alike]]
    return first
