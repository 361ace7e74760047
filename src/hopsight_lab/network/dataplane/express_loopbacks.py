"""Loopbacks on the express way. Those of a run have the same headers, so their route is followed once."""

import numpy as np

from hopsight.base.jit import inner, signed
from hopsight.base.memory import expect
from hopsight.wire.octets import are_equal, copy_bytes, fold, get32, get64, put_raw64
from hopsight.wire.shared_rings import PLACE_BYTES
from hopsight.wire.streaming import LINE_BYTES, expect_later
from hopsight_lab.network.dataplane.conditions import queue_of
from hopsight_lab.network.dataplane.express_faults import note_crossing
from hopsight_lab.network.dataplane.express_ports import watch
from hopsight_lab.network.dataplane.headers import (
    IP_BYTES,
    IP_IN_IP,
    TCP,
    TCP_BYTES,
    dscp,
    halves,
    lower_ttl,
    payload_start,
)
from hopsight_lab.network.dataplane.lot import start_of
from hopsight_lab.network.dataplane.outbox import keep_tail
from hopsight_lab.network.dataplane.routing import addressee_of, is_only_way, link_to
from hopsight_lab.network.dataplane.tables import (
    FAULTY,
    LEAF,
    LIMITS_DECAP,
    LINK_EVENTS,
    NONE,
    OFF,
    OVERWRITES_DSCP,
    TOR,
)

READ_AHEAD = 8  # packets
TELLING = OVERWRITES_DSCP | LINK_EVENTS | FAULTY


@inner
def _are_neighbours(one, other):
    """What `is_only_way` gives, for the switches and probers of a generated Clos."""
    lower = max(one.tier, other.tier)
    is_near = (lower < LEAF) | (lower == LEAF) & (one.plane == other.plane) | (lower == TOR) & (one.pod == other.pod)
    return is_near & (abs(one.tier - other.tier) == 1)


@inner
def _follow_route(net, sender, lot, layers, start):
    """Each switch must take off a layer, and find a neighbour's address on the next. The last one is the prober's.
    Notes the nodes in the lane, and returns the traits of them all; NONE if the packets need the general way.
    With no branch for each layer, the cache misses of all overlap."""
    data, shape, route, fits, traits = lot.data, net.settings[0], net.lane[0].route, True, 0
    for layer in range(layers + 1):
        at = start + layer * IP_BYTES
        first, second, target = get64(data, at), get64(data, at + 8), get32(data, at + 16)
        fits &= (first >> 32 & 0xFF00FFFF == 0x45000000 | lot.size - layer * IP_BYTES) & (second >> 56 & 0xFF > 1)
        fits &= second >> 48 & 0xFF == (IP_IN_IP if layer < layers else TCP)
        fits &= (fold(halves(first) + halves(second) + target) == 0xFFFF) & (
            shape.marks >> (first >> 50 & 0x3F) & 1 == 0
        )
        goal = signed(addressee_of(net, target))
        fits &= (0 <= goal < shape.first_nic) if layer < layers else goal == sender
        route[np.uint32(layer + 1)] = goal
    if not fits or payload_start(data, at) != at + IP_BYTES + TCP_BYTES:
        return NONE
    route[0] = sender
    for layer in range(layers + 1):
        here, goal = route[np.uint32(layer)], route[np.uint32(layer + 1)]
        if shape.is_listed:
            fits &= is_only_way(net, signed(here), signed(goal))
        else:
            fits &= _are_neighbours(net.nodes[here], net.nodes[goal])
        traits |= net.nodes[here].traits
    return traits if fits and not traits & (LIMITS_DECAP | OFF) else NONE


@inner
def _watch_route(net, sender, lot, layers, packet, packets, watched):
    """Returns how many ports are watched now; NONE if the packets need the general way."""
    data, start, route = lot.data, start_of(lot, packet), net.lane[0].route
    all_traits = _follow_route(net, sender, lot, layers, start)
    if all_traits == NONE:
        return NONE
    for layer in range(layers + 1 if all_traits & TELLING else 0):
        here, at = signed(route[np.uint32(layer)]), start + layer * IP_BYTES
        traits = net.nodes[np.uint32(here)].traits
        if not traits & TELLING:
            continue
        behind, goal = signed(route[layer - 1]) if layer else NONE, signed(route[layer + 1])
        queue, queue_in = queue_of(dscp(data, at)), queue_of(dscp(data, max(at - IP_BYTES, start)))
        if traits & OVERWRITES_DSCP and queue != queue_in:
            return NONE
        if traits & LINK_EVENTS:
            watched = watch(net, watched, packet, packets, queue, here, link_to(net, here, goal))
        if traits & FAULTY:
            size = lot.size - layer * IP_BYTES
            note_crossing(net, packet, packets, (behind, here, goal), (size + IP_BYTES, size), (queue_in, queue))
    return watched


@inner
def _find_runs(net, lot, layers):
    """Notes in `lane.chosen` each packet whose headers are not those of the one before, as far as switches read them,
    and then the lot's end. Returns how many runs that makes."""
    data, firsts, runs, innermost = lot.data, net.lane[0].chosen, 0, layers * IP_BYTES
    for packet in range(lot.packets):
        at = start_of(lot, packet)
        for line in range(0, innermost + LINE_BYTES, LINE_BYTES):
            expect(data, start_of(lot, packet + READ_AHEAD) + line)
        if not (
            packet
            and are_equal(data, at, data, at - lot.stride, innermost + IP_BYTES)
            and payload_start(data, at + innermost) - lot.stride == payload_start(data, at + innermost - lot.stride)
        ):
            firsts[runs], runs = packet, runs + 1
    firsts[runs] = lot.packets
    return runs


@inner
def watch_routes(net, sender, lot, layers):
    """Notes which packets are clear so far, and the ports with events on their routes. Returns how many of those."""
    lane, watched = net.lane[0], 0
    for run in range(_find_runs(net, lot, layers)):
        first, stop = signed(lane.chosen[run]), signed(lane.chosen[run + 1])
        for packet in range(first, stop):  # the next lot's headers arrive while this one is worked on
            for line in range(0, layers * IP_BYTES + LINE_BYTES, LINE_BYTES):
                expect_later(lot.data, start_of(lot, lot.packets + packet) + line)
        with_route = _watch_route(net, sender, lot, layers, first, stop - first, watched)
        watched = max(watched, with_route)
        for packet in range(first, stop):
            lane.clear[np.uint32(packet)] = with_route != NONE
    return watched


@inner
def unwrap(outbox, lot, layers, first, count):
    """Writes them at the end of the outbox, as they come home."""
    to, head = outbox.used[0], lot.size - lot.tail - layers * IP_BYTES
    for packet in range(first, first + count):
        copy_bytes(outbox.data, to, lot.data, start_of(lot, packet) + layers * IP_BYTES, head)
        lower_ttl(outbox.data, to, 1)
        to += head
        if lot.tail:
            put_raw64(outbox.data, to, keep_tail(outbox, lot.data, lot.tails[np.uint32(packet)], lot.tail))
            to += PLACE_BYTES
