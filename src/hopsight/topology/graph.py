"""The network as nodes and ports, for compiled loops. The nodes are the switches and then the probers.

A *side link* joins two switches of one level, as between two buildings. Both of its ports count as facing the hosts. No
routed probe takes it, nor any loopback by chance, so its ports come after all others and `ports_of` leaves them out.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, kernel, step
from hopsight.topology.fabric import TO_NIC, TO_OWN_LEVEL, TO_PROBER, TO_SWITCH, Fabric

NONE = -1
# A port's side: it faces the probers, or the hosts.
UPPER, LOWER = 0, 1
# A packet's way through a node: twice the side that it enters by, plus the side that it leaves by.
BOUNCE, DOWN, UP, ACROSS = range(4)
WAYS = 4


class Graph(NamedTuple):
    """A node's ports are numbered in a row, those that face the probers first, and each side's in order of peer."""

    level: np.ndarray  # for each node; -1 for a prober
    sides: np.ndarray  # node n has ports sides[2n + side]:sides[2n + side + 1] on each side
    owner: np.ndarray  # for each port, its node
    peer: np.ndarray  # the node at its far end, or the number of nodes plus its NIC's
    far_port: np.ndarray  # NONE for a NIC
    chip: np.ndarray
    nic_port: np.ndarray  # for each NIC, its ToR's port
    rack_start: np.ndarray  # as in Fabric
    bond_mate: np.ndarray  # likewise


def build_graph(fabric: Fabric) -> tuple[Graph, np.ndarray]:
    """The graph, and each port's row in the fabric's own tables, or NONE for a prober's port. Parallel links are one
    port, since no copy shows which of them a probe took."""
    level = np.append(fabric.level, np.full(len(fabric.prober_names), -1)).astype(np.int32)
    offsets = np.zeros(4, np.int32)
    offsets[[TO_SWITCH, TO_PROBER, TO_NIC]] = 0, len(fabric), len(level)
    # The fabric's tables, with each prober's links added behind the switches'.
    peers, rows = fabric.port_peer + offsets.take(fabric.port_kind), np.flatnonzero(fabric.port_kind == TO_PROBER)
    rows = rows[np.argsort(peers[rows], kind="stable")]
    peers[sideways := np.flatnonzero(fabric.port_kind == TO_OWN_LEVEL)] = len(level) + len(fabric.nic_switch)  # no node
    starts = np.append(fabric.port_start, len(peers) + peers[rows].searchsorted(np.flatnonzero(level < 0), "right"))
    peers = np.append(peers, fabric.port_start.searchsorted(rows, "right").astype(np.int32) - 1)

    sides, owner, peer, far_port, nic_port, listed = _number_ports(level, starts, peers, fabric.nic_switch)
    listed[sides[2 * len(fabric)] :] = NONE
    if len(sideways):
        ends = fabric.port_start.searchsorted(sideways, "right") - 1, fabric.port_peer[sideways]
        keys, first = np.unique(ends[0] * len(fabric) + ends[1], return_index=True)
        near, far = np.divmod(keys, len(fabric))
        added = near, far, len(peer) + keys.searchsorted(far * len(fabric) + near)
        owner, peer, far_port = np.hstack([[owner, peer, far_port], added]).astype(np.int32)
        listed = np.append(listed, sideways[first])
    chip = np.append(fabric.port_chip, np.int8(0)).take(listed).astype(np.int32)
    return Graph(level, sides, owner, peer, far_port, chip, nic_port, fabric.rack_start, fabric.bond_mate), listed


@kernel
def _number_ports(level, starts, peers, nic_switch):
    """Numbers the ports without sorting. Each node in turn takes the next port of each of its neighbours, which puts
    those in order."""
    nodes = len(level)
    sides, met_by = np.zeros(2 * nodes + 1, np.int32), np.full(nodes, NONE, np.int32)
    for node in range(nodes):
        for row in range(starts[node], starts[node + 1]):
            if peers[row] < nodes and met_by[peers[row]] != node:
                met_by[peers[row]] = node
                sides[2 * peers[row] + (level[node] > level[peers[row]]) + 1] += 1
    for tor in nic_switch:
        sides[2 * tor + LOWER + 1] += 1
    for side in range(2 * nodes):
        sides[side + 1] += sides[side]

    owner, peer, far_port = np.full((3, sides[-1]), NONE, np.int32)
    free, nic_port, far_of_row = sides.copy(), np.zeros(len(nic_switch), np.int32), np.full(len(peers), NONE, np.int32)
    met_by[:] = NONE
    for node in range(nodes):
        for row in range(starts[node], starts[node + 1]):
            if peers[row] < nodes and met_by[peers[row]] != node:
                side = 2 * peers[row] + (level[node] > level[peers[row]])
                met_by[peers[row]], peer[free[side]], far_of_row[row] = node, node, free[side]
                free[side] += 1
    for nic in range(len(nic_switch)):
        side = 2 * nic_switch[nic] + LOWER
        peer[free[side]], nic_port[nic] = nodes + nic, free[side]
        free[side] += 1

    listed, first_row = np.zeros(len(peer), np.int64), np.zeros(nodes + len(nic_switch) + 1, np.int32)
    for node in range(nodes):
        for row in range(starts[node + 1] - 1, starts[node] - 1, -1):
            first_row[peers[row]] = row
        for port in range(sides[2 * node], sides[2 * node + 2]):
            row = first_row[peer[port]]
            owner[port], listed[port], far_port[port] = node, row, far_of_row[row]
    return sides, owner, peer, far_port, nic_port, listed


def ports_of(graph: Graph, node: int, side: int | None = None) -> range:
    first, last = (UPPER, LOWER) if side is None else (side, side)
    return range(graph.sides[2 * node + first], graph.sides[2 * node + last + 1])


def side_ports(graph: Graph) -> np.ndarray:
    """The ports of the side links, in order of owner and then of peer."""
    return np.arange(graph.sides[-1], len(graph.peer))


def sides_of_ports(graph: Graph) -> np.ndarray:
    """For each port, twice its node plus its side."""
    return np.asarray(2 * graph.owner + (np.arange(len(graph.peer)) >= graph.sides[2 * graph.owner + 1]), np.int64)


def are_uplinks(graph: Graph) -> np.ndarray:
    """For each port: whether it leads to a switch of the level above, or is a prober's."""
    return np.asarray((graph.peer < graph.owner) & (np.arange(len(graph.peer)) < graph.sides[-1]))


def are_downlinks(graph: Graph, switches: int) -> np.ndarray:
    """For each port: whether it leads from a switch to one of the level below."""
    is_so = (graph.owner < graph.peer) & (graph.peer < switches)
    return np.asarray(is_so & (np.arange(len(graph.peer)) < graph.sides[-1]))


def first_tor_of(graph: Graph) -> int:
    return int(np.count_nonzero(graph.level >= 0)) + 1 - len(graph.rack_start)


@step
def side_of(graph, port):
    return int(port >= graph.sides[2 * graph.owner[port] + 1])


@step
def is_sideways(graph, port):
    return port >= graph.sides[-1]


@step
def width(graph, node, side):
    return graph.sides[2 * node + side + 1] - graph.sides[2 * node + side]


@step
def port_towards(graph, node, side, peer):
    """The node's port to that peer; NONE if either is NONE, or if no port on that side leads there."""
    if node < 0 or peer < 0:
        return NONE
    low, high = np.int64(graph.sides[2 * node + side]), np.int64(graph.sides[2 * node + side + 1])
    end = high
    if low < high and graph.peer[low] < peer <= graph.peer[high - 1]:  # most peers are numbered in even steps
        beyond, span = peer - graph.peer[low], graph.peer[high - 1] - graph.peer[low]
        guess = low + np.uint32(beyond * (high - 1 - low)) // np.uint32(span)
        if graph.peer[guess] == peer != graph.peer[guess - 1]:
            return guess
    while low < high:
        middle = (low + high) >> 1
        if graph.peer[middle] < peer:
            low = middle + 1
        else:
            high = middle
    if low < end and graph.peer[low] == peer:
        return low
    return _side_port(graph, node, peer) if side == LOWER else NONE


@step
def _side_port(graph, node, peer):
    low, high = np.int64(graph.sides[-1]), np.int64(len(graph.peer))
    while low < high:
        middle = (low + high) >> 1
        if graph.owner[middle] < node or (graph.owner[middle] == node and graph.peer[middle] < peer):
            low = middle + 1
        else:
            high = middle
    return low if low < len(graph.peer) and graph.owner[low] == node and graph.peer[low] == peer else NONE


def same_ports(source: Graph, target: Graph, peers: np.ndarray) -> np.ndarray:
    """For each port of one graph, the other's port between the same two ends; or NONE. `peers` has the other's number,
    or NONE, for each number that `Graph.peer` may hold."""
    _match_ports(source, target, np.asarray(peers, np.int32), found := np.empty(len(source.peer), np.int32))
    return found


@hot
def _match_ports(source, target, peers, found):
    last = NONE
    for port in range(len(found)):
        node, peer, guess = peers[source.owner[port]], peers[source.peer[port]], min(last + 1, len(target.peer) - 1)
        if target.owner[guess] == node and target.peer[guess] == peer:
            last = guess
        else:
            last = max(port_towards(target, node, UPPER, peer), port_towards(target, node, LOWER, peer))
        found[port] = last


@kernel
def ancestry(graph, first_tor):
    """Row s has a bit for each switch that lies below switch s, and for s itself. ToRs have no row."""
    bits = np.zeros((first_tor, (len(graph.level) + 63) // 64), np.int64)
    for switch in range(first_tor - 1, -1, -1):
        bits[switch, switch >> 6] |= 1 << (switch & 63)
        for port in range(graph.sides[2 * switch + LOWER], graph.sides[2 * switch + LOWER + 1]):
            child = np.int64(graph.peer[port])
            bits[switch, child >> 6] |= 1 << (child & 63)
            for word in range(bits.shape[1] if child < first_tor else 0):
                bits[switch, word] |= bits[child, word]
    return bits


@step
def is_above(graph, ancestors, upper, lower):
    """Whether a shortest path from a prober to `lower` can cross `upper`."""
    if graph.level[upper] < 0 or upper == lower:
        return True
    return upper < len(ancestors) and ancestors[upper, lower >> 6] >> (lower & 63) & 1 != 0
