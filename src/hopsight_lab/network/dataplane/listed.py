"""Routing by tables, for a fabric from a topology file: any wiring, addresses and MACs.

A generated Clos needs none of this, since its ways follow from the switches' numbers, which is faster.
"""

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight_lab.network.dataplane.tables import NONE, PROBER

UNREACHABLE = 255


@kernel
def all_distances(port_start, peers, switches):
    """Links on the shortest path between each two switches or probers. No path leads through a prober or a host."""
    count = len(port_start) - 1
    distances, queue = np.full((count, count), UNREACHABLE, np.uint8), np.empty(count, np.int64)
    for goal in range(count):
        row, done, found = distances[goal], 0, 1
        row[goal], queue[0] = 0, goal
        while done < found:
            here, done = queue[done], done + 1
            for peer in peers[port_start[here] : port_start[here + 1]]:
                if peer >= switches:
                    break
                if row[peer] == UNREACHABLE and row[here] < UNREACHABLE - 1:
                    row[peer], queue[found], found = row[here] + 1, peer, found + 1
        for prober in range(switches, count):
            for top in peers[port_start[prober] : port_start[prober + 1]]:
                row[prober] = min(row[prober], row[top] + 1)
    return distances


@inner
def listed_row(net, node):
    """The row of a switch or a prober in `distances` and `port_start`."""
    shape = net.settings[0]
    return np.int64(node) if node < shape.first_nic else node - shape.first_prober + shape.first_nic


@inner
def bond_mate(net, node):
    """The node itself, unless it is one of the two NICs of a bond."""
    return signed(net.listed.bond_mates[node]) if net.settings[0].is_listed else signed(node)


@inner
def listed_way(net, here, goal, number):
    """The next hop of that number on a shortest path, or NONE; and how many there are. Each parallel link counts."""
    listed, switches, target = net.listed, net.settings[0].first_nic, net.nodes[np.uint32(goal)]
    row, column = listed_row(net, target.switch), listed_row(net, here)
    if here == target.switch or (target.tier == PROBER and listed.distances[row, column] == 1):
        return np.int64(goal if number == 0 else NONE), 1
    mate = bond_mate(net, goal)
    mates_row = listed_row(net, net.nodes[mate].switch)  # both ToRs announce a bond's address
    if column == mates_row:
        return np.int64(mate if number == 0 else NONE), 1
    nearer, way, count = np.int64(min(listed.distances[row, column], listed.distances[mates_row, column])) - 1, NONE, 0
    for port in range(listed.port_start[column], listed.port_start[column + 1]):
        peer = signed(listed.peers[port])
        if peer >= switches:
            break
        if min(listed.distances[row, peer], listed.distances[mates_row, peer]) == nearer:
            way, count = peer if count == number else way, count + 1
    return way, count


@inner
def listed_link(net, here, neighbour):
    """The row of `links` for a switch's port. Parallel links share the first one's."""
    low, high = np.int64(net.listed.port_start[here]), np.int64(net.listed.port_start[here + 1])
    while low < high:
        middle = (low + high) >> 1
        if net.listed.peers[middle] < neighbour:
            low = middle + 1
        else:
            high = middle
    return low
