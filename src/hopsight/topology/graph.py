"""The network as nodes and ports, for compiled loops. The nodes are the switches and then the probers."""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import kernel, step
from hopsight.topology.fabric import TO_NIC, TO_PROBER, TO_SWITCH, Fabric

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
    """Also gives each port's row in the fabric's own tables, or NONE for a prober's port.
    Parallel links are one port, since no copy shows which of them a probe took."""
    switches, nodes = len(fabric), len(fabric) + len(fabric.prober_names)
    level = np.concatenate([fabric.level, np.full(nodes - switches, -1)]).astype(np.int32)
    owner = np.repeat(np.arange(switches), np.diff(fabric.port_start))
    offsets = np.zeros(3, np.int64)
    offsets[[TO_SWITCH, TO_PROBER, TO_NIC]] = 0, switches, nodes
    peer, to_prober = fabric.port_peer + offsets[fabric.port_kind], fabric.port_kind == TO_PROBER
    owner, peer = np.concatenate([owner, peer[to_prober]]), np.concatenate([peer, owner[to_prober]])
    side = (peer >= nodes) | (level[np.minimum(peer, nodes - 1)] > level[owner])
    order = np.argsort((2 * owner + side) << 32 | peer, kind="stable")
    order = order[np.append(True, (np.diff(owner[order]) != 0) | (np.diff(peer[order]) != 0))]
    owner, peer, side = owner[order], peer[order], side[order]
    listed = np.where(order < len(fabric.port_peer), order, NONE)

    far_port, links = np.full(len(peer), NONE), np.flatnonzero(peer < nodes)
    # The far ends, in the order of the ports. NumPy sorts numbers of 16 bits in one pass.
    far_sides = 2 * peer[links] + (level[owner[links]] > level[peer[links]])
    far_port[links] = links[np.argsort(far_sides.astype(np.min_scalar_type(2 * nodes)), kind="stable")]
    nic_port = np.zeros(len(fabric.nic_address), np.int64)
    nic_port[peer[peer >= nodes] - nodes] = np.flatnonzero(peer >= nodes)
    sides = np.searchsorted(2 * owner + side, np.arange(2 * nodes + 1))
    chip = np.where(listed >= 0, fabric.port_chip[listed], 0)
    columns = level, sides, owner, peer, far_port, chip, nic_port, fabric.rack_start, fabric.bond_mate
    return Graph(*(np.ascontiguousarray(column, np.int32) for column in columns)), listed


def ports_of(graph: Graph, node: int, side: int | None = None) -> range:
    first, last = (UPPER, LOWER) if side is None else (side, side)
    return range(graph.sides[2 * node + first], graph.sides[2 * node + last + 1])


def first_tor_of(graph: Graph) -> int:
    return int(np.count_nonzero(graph.level >= 0)) + 1 - len(graph.rack_start)


@step
def side_of(graph, port):
    return int(port >= graph.sides[2 * graph.owner[port] + 1])


@step
def width(graph, node, side):
    return graph.sides[2 * node + side + 1] - graph.sides[2 * node + side]


@step
def port_towards(graph, node, side, peer):
    """NONE if either node is, or if no port on that side leads there."""
    if node < 0 or peer < 0:
        return NONE
    low, high = np.int64(graph.sides[2 * node + side]), np.int64(graph.sides[2 * node + side + 1])
    end = high
    while low < high:
        middle = (low + high) >> 1
        if graph.peer[middle] < peer:
            low = middle + 1
        else:
            high = middle
    return low if low < end and graph.peer[low] == peer else NONE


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
