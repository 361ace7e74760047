"""The end of the management path. A copy becomes ERSPAN as it leaves, beside others of its size for its analyzer."""

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.base.memory import claim, expect
from hopsight.topology.fabric import look_up
from hopsight.wire.layout import IPV4, IPV6, is_ipv6
from hopsight.wire.octets import copy_bytes, put16, put32, put64
from hopsight.wire.streaming import LINE_BYTES
from hopsight_lab.network.dataplane.headers import GRE, hop_word_at, write_ip, write_ipv6
from hopsight_lab.network.dataplane.routing import is_made_up
from hopsight_lab.network.dataplane.tables import MAX_COPY_BYTES, MAX_PACKET_BYTES
from hopsight_lab.network.dataplane.waiting import RUN, expect_packet, let_go, take_due

ANYCAST_ADDRESS, SESSION, MAC_PREFIX = 0x0A0000FE, 1, 0x0200
ANYCAST_IPV6 = 0x2001_0DB8_0A00_0000, 0xFE
WRAPPING_BYTES = np.array([0, 4, 8 + 8, 8 + 12 + 8])  # GRE and ERSPAN, by type
ETHERNET_BYTES = 14
PORT_SUBHEADER = 3  # the platform whose subheader holds the port and the clock's upper half
WRITE_AHEAD, CLAIM_AHEAD_BYTES = 16, 2048  # copies whose packets are fetched; and of the outbox


@inner
def _outer_bytes(switch):
    """The size of the outer IP header of a switch's copies. A switch sends its copies over IPv4 if it has such an
    address."""
    return IPV6.header_bytes if is_made_up(switch.address) else IPV4.header_bytes


@inner
def copy_size(switch, packet_bytes):
    """`switch` is its NODE, or a COPY of its own."""
    return _outer_bytes(switch) + WRAPPING_BYTES[switch.erspan] + ETHERNET_BYTES + packet_bytes


@inner
def _write_wrapping(out, at, copy):
    erspan = copy.erspan
    if erspan == 1:
        put32(out, at, 0x88BE)
        return
    put32(out, at, 0x1000_88BE if erspan == 2 else 0x1000_22EB)
    put32(out, at + 4, copy.sequence)
    put32(out, at + 8, (erspan - 1) << 28 | SESSION)
    if erspan == 2:
        put32(out, at + 12, copy.port)
        return
    put32(out, at + 12, copy.clock)
    put32(out, at + 16, copy.chip << 4 | copy.at_egress << 3 | 1)
    put32(out, at + 20, PORT_SUBHEADER << 26 | copy.port)
    put32(out, at + 24, copy.clock >> 32)


@inner
def _mac_of(net, address):
    if net.settings[0].is_listed:
        return net.listed.macs[look_up(net.listed.node_at, address)]
    return MAC_PREFIX << 32 | address


@inner
def _write_copy(net, copy, at, size):
    out, own, other = net.to_analyzers.data, np.int64(copy.address), np.int64(copy.peer_address)
    if is_made_up(own):
        write_ipv6(out, at, size, 0, 0, GRE, (net.ipv6[copy.switch, 0], net.ipv6[copy.switch, 1]), ANYCAST_IPV6)
    else:
        write_ip(out, at, size, 0, GRE, own, ANYCAST_ADDRESS)
    _write_wrapping(out, at + _outer_bytes(copy), copy)
    at += _outer_bytes(copy) + WRAPPING_BYTES[copy.erspan]
    receiver, sender = (other, own) if copy.at_egress else (own, other)
    receiver, sender = _mac_of(net, receiver), _mac_of(net, sender)
    put64(out, at, receiver << 16 | sender >> 32)
    put32(out, at + 8, sender & 0xFFFFFFFF)
    put16(out, at + 12, IPV6.ether_type if is_ipv6(net.heap, copy.bytes_at) else IPV4.ether_type)
    head = signed(copy.length) - signed(copy.tail)
    copy_bytes(out, at + ETHERNET_BYTES, net.heap, copy.bytes_at, head)
    if copy.tail:
        copy_bytes(out, at + ETHERNET_BYTES + head, net.patterns, signed(copy.pattern) * MAX_PACKET_BYTES, copy.tail)
    put32(out, at + ETHERNET_BYTES + hop_word_at(net.heap, copy.bytes_at) - copy.bytes_at, copy.hop_word)


@inner
def _choose_leaving(net, now):
    """Takes due copies until the outbox would be full. Returns how many, and into how many trains they fall."""
    wheel, leaving, room = net.copy_wheel, net.leaving, len(net.to_analyzers.data) - RUN * MAX_COPY_BYTES
    chosen = trains = 0
    while room >= 0:
        first, stop = take_due(wheel, now)
        if not first:
            break
        following = wheel.buckets[wheel.state[0].tick & (len(wheel.buckets) - 1)].first
        for entry in range(np.uint32(first), np.uint32(stop)):
            expect(net.copies, following + signed(entry) - first)
            copy = net.copies[entry]
            size = copy_size(copy, copy.length)
            kind = np.uint32(signed(net.analyzer_of[copy.switch]) * MAX_COPY_BYTES + size)
            leaving.chosen[np.uint32(chosen)], leaving.kinds[np.uint32(chosen)] = entry, kind
            if not leaving.counts[kind]:
                leaving.train_kinds[trains], trains = kind, trains + 1
            leaving.counts[kind] += 1
            chosen, room = chosen + 1, room - size
    return chosen, trains


@inner
def _sort(values, count):
    for done in range(1, count):
        value, at = values[done], done
        while at and values[at - 1] > value:
            values[at], at = values[at - 1], at - 1
        values[at] = value


@inner
def _line_up(net, chosen, trains, now):
    """Lays out the trains, analyzer by analyzer, and puts the chosen copies in the order of their places."""
    outbox, leaving, offset, place = net.to_analyzers, net.leaving, 0, 0
    _sort(leaving.train_kinds, trains)
    for number in range(trains):
        train, kind = outbox.trains[number], leaving.train_kinds[number]
        outbox.receivers[number], train["size"] = divmod(signed(kind), MAX_COPY_BYTES)
        offset *= outbox.receivers[number] == outbox.receivers[max(number - 1, 0)]
        train.offset, train["count"], train.arrived_at = offset, leaving.counts[kind], now
        leaving.counts[kind] = place
        offset, place = offset + train["size"] * train["count"], place + train["count"]
    outbox.used[0], outbox.used[1] = offset, trains
    for number in range(chosen):
        kind = leaving.kinds[number]
        leaving.in_order[leaving.counts[kind]] = net.copies[leaving.chosen[number]]
        leaving.counts[kind] += 1
    for kind in leaving.train_kinds[:trains]:
        leaving.counts[kind] = 0


@inner
def line_up_copies(net, now):
    """Lists in the empty outbox the copies whose time has come. They have no bytes yet."""
    chosen, trains = _choose_leaving(net, now)
    _line_up(net, chosen, trains, now)


@hot
def write_copies(net, copies, trains, is_last_use):
    """Gives one analyzer's trains their bytes, in the outbox."""
    place = 0
    for train in trains:
        at, size = train.offset, signed(train["size"])
        for _ in range(train["count"]):
            coming = copies[np.uint32(min(place + WRITE_AHEAD, len(copies) - 1))]
            expect_packet(net, coming.stored, coming.bytes_at + coming.length - coming.tail - coming.stored)
            copy = copies[np.uint32(place)]
            for line in range(at, at + size, LINE_BYTES):
                claim(net.to_analyzers.data, line + CLAIM_AHEAD_BYTES)
            _write_copy(net, copy, at, size)
            if is_last_use:
                let_go(net, copy.stored)
            at, place = at + size, place + 1


@hot
def forget_copies(net, copies):
    for copy in copies:
        let_go(net, copy.stored)
