"""Loopbacks on the express way. Those of a run have the same headers, so their route is followed once."""

import numpy as np

from hopsight.base.jit import inner, signed
from hopsight.base.memory import expect
from hopsight.wire.octets import are_equal, copy_bytes, put_raw64
from hopsight.wire.shared_rings import PLACE_BYTES
from hopsight.wire.streaming import LINE_BYTES, expect_later
from hopsight_lab.network.dataplane.conditions import is_mark, queue_of
from hopsight_lab.network.dataplane.express_faults import note_crossing
from hopsight_lab.network.dataplane.express_ports import watch
from hopsight_lab.network.dataplane.headers import (
    IP_BYTES,
    IP_IN_IP,
    TCP,
    TCP_BYTES,
    dscp,
    is_sound,
    lower_ttl,
    payload_start,
    protocol,
    ttl,
)
from hopsight_lab.network.dataplane.lot import start_of
from hopsight_lab.network.dataplane.outbox import keep_tail
from hopsight_lab.network.dataplane.routing import addressee, is_only_way, link_to
from hopsight_lab.network.dataplane.tables import FAULTY, LIMITS_DECAP, LINK_EVENTS, NONE, OFF, OVERWRITES_DSCP

READ_AHEAD = 8  # packets


@inner
def _watch_route(net, sender, lot, layers, packet, packets, watched):
    """Each switch must take off a layer, and find a neighbour's address on the next. The last one is the prober's.
    Returns how many ports are watched now; NONE if the packets need the general way."""
    data, start, here, shape = lot.data, start_of(lot, packet), sender, net.settings[0]
    behind = NONE
    for layer in range(layers + 1):
        at = start + layer * IP_BYTES
        goal = signed(addressee(net, data, at))
        if layer < layers:
            fits = protocol(data, at) == IP_IN_IP and 0 <= goal < shape.first_nic
            fits = fits and not net.nodes[np.uint32(goal)].traits & (LIMITS_DECAP | OFF)
        else:
            fits = protocol(data, at) == TCP and goal == sender and payload_start(data, at) == at + IP_BYTES + TCP_BYTES
        fits = fits and is_sound(data, at, start + lot.size) and not is_mark(shape.marks, dscp(data, at))
        if not (fits and ttl(data, at) > 1 and is_only_way(net, here, goal)):
            return NONE
        traits, queue = net.nodes[np.uint32(here)].traits, queue_of(dscp(data, at))
        queue_in = queue_of(dscp(data, max(at - IP_BYTES, start)))
        if traits & OVERWRITES_DSCP and queue != queue_in:
            return NONE
        if traits & LINK_EVENTS:
            watched = watch(net, watched, packet, packets, queue, here, link_to(net, here, goal))
        if traits & FAULTY:
            size = lot.size - layer * IP_BYTES
            note_crossing(net, packet, packets, (behind, here, goal), (size + IP_BYTES, size), (queue_in, queue))
        behind, here = here, goal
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
            for header in range(at, at + innermost, IP_BYTES):
                expect(net.nodes, addressee(net, data, header))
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
