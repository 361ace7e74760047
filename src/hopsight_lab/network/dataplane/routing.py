"""Where a switch sends a packet: by a shortest path, and by its own hash where there are several."""

import numpy as np

from hopsight.base.jit import inner
from hopsight.topology.addresses import FREE_BITS, MULTICAST
from hopsight.topology.fabric import look_up
from hopsight.wire.layout import IPV6, destination_of, is_ipv6, position_of
from hopsight.wire.octets import get32, wrapping_product
from hopsight_lab.network.dataplane.listed import listed_link, listed_way
from hopsight_lab.network.dataplane.tables import BORDER, FIRST_ADDRESS, LEAF, NONE, PROBER, SPINE, TOR


@inner
def is_made_up(address):
    """Whether it only stands for a node that has no IPv4 address."""
    return address >> FREE_BITS == MULTICAST


@inner
def addressee_of(net, address):
    """The node with that IPv4 address, or NONE."""
    if net.settings[0].is_listed:
        return NONE if is_made_up(address) else look_up(net.listed.node_at, address)
    offset = np.uint64(address - FIRST_ADDRESS)
    return net.node_at[offset] if offset < np.uint64(len(net.node_at)) else NONE


@inner
def addressee(net, data, at):
    """The node that the header at `at` is addressed to, or NONE."""
    if is_ipv6(data, at):
        return position_of(net.node_at_ipv6, destination_of(IPV6, data, at))
    return addressee_of(net, get32(data, at + 16))


@inner
def equal_choices(net, here, goal):
    """The neighbours that lead to `goal`, as the first of them and how many. `nth_choice` gives the others."""
    if net.settings[0].is_listed:
        return listed_way(net, here, goal, 0)
    first, count = _choices_in_clos(net, here, goal)
    return np.int64(first), np.int64(count)


@inner
def nth_choice(net, here, goal, first, number):
    """The next hop of that number. In a generated Clos they are numbered in a row."""
    return listed_way(net, here, goal, number)[0] if net.settings[0].is_listed and number else first + number


@inner
def _choices_in_clos(net, here, goal):
    shape, node, target = net.settings[0], net.nodes[np.uint32(here)], net.nodes[np.uint32(goal)]
    in_a_plane = target.tier == SPINE or target.tier == LEAF
    if node.tier == PROBER:
        return (goal, 1) if target.tier == BORDER else (0, shape.borders)
    if node.tier == BORDER:
        if target.tier == PROBER or target.tier == SPINE:
            return goal, 1
        if in_a_plane:
            return shape.borders + target.plane * shape.spines_per_plane, shape.spines_per_plane
        return shape.borders, shape.planes * shape.spines_per_plane
    if node.tier == SPINE:
        if target.tier >= TOR or (target.tier == LEAF and target.plane == node.plane):
            return shape.first_leaf + target.pod * shape.planes + node.plane, 1
        return (goal, 1) if target.tier == BORDER else (0, shape.borders)
    if node.tier == LEAF:
        if target.pod == node.pod and target.tier >= TOR:
            return target.switch, 1
        if target.pod == node.pod:
            return shape.first_tor + node.pod * shape.tors_per_pod, shape.tors_per_pod
        if target.tier == SPINE and target.plane == node.plane:
            return goal, 1
        return shape.borders + node.plane * shape.spines_per_plane, shape.spines_per_plane
    if target.switch == here:
        return goal, 1
    first_leaf = shape.first_leaf + node.pod * shape.planes
    return (first_leaf + target.plane, 1) if in_a_plane else (first_leaf, shape.planes)


@inner
def _downward_choices(net, here, goal):
    """The next hops downwards, as the first, how many, and the step from one to the next. Between planes, or between
    two spines, paths that turn below are as short as those that turn above."""
    shape, node, target = net.settings[0], net.nodes[np.uint32(here)], net.nodes[np.uint32(goal)]
    if node.tier == SPINE and target.tier == SPINE and target.plane == node.plane:
        return shape.first_leaf + node.plane, (shape.first_tor - shape.first_leaf) // shape.planes, shape.planes
    if SPINE <= target.tier <= LEAF and target.plane != node.plane:
        if node.tier == SPINE and target.tier == LEAF:
            return shape.first_leaf + target.pod * shape.planes + node.plane, 1, 1
        if node.tier == LEAF and target.pod != node.pod:
            return shape.first_tor + node.pod * shape.tors_per_pod, shape.tors_per_pod, 1
    return 0, 0, 1


@inner
def way_to(net, here, goal, number):
    """Every next hop on a shortest path, one by one: the `equal_choices`, then any others, then NONE."""
    if net.settings[0].is_listed:
        return listed_way(net, here, goal, number)[0]
    first, count = _choices_in_clos(net, here, goal)
    if number < count:
        return first + number
    first, others, step = _downward_choices(net, here, goal)
    return first + (number - count) * step if number - count < others else NONE


@inner
def is_only_way(net, here, goal):
    """Whether the goal is a neighbour, so that no hash has a say."""
    first, count = equal_choices(net, here, goal)
    return count == 1 and first == goal and goal != here


@inner
def choose(node, flow, count):
    """Which of that many equal ways the node's own hash picks."""
    return (wrapping_product(flow, node.seed) >> 32 & 0xFFFFFFFF) * count >> 32


@inner
def link_to(net, here, neighbour):
    """The row of `links` for a switch's port."""
    if net.settings[0].is_listed:
        return listed_link(net, here, neighbour)
    node, other = net.nodes[np.uint32(here)], net.nodes[np.uint32(neighbour)]
    place = other.place_above if other.tier < node.tier else node.uplinks + other.place_below
    return node.first_link + place
