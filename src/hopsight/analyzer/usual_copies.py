"""Reads the copies that are nearly all of them, in a third of the instructions that `capture.read_any_copy` needs.

A usual copy is of IPv4, in plain ERSPAN over IPv4, from a known switch that has its own MAC on the frame. It holds a
whole reset, or a whole probe with its pattern. Its record is the same whichever reads it, which a property
test checks.
"""

import numpy as np

from hopsight.base.jit import inner
from hopsight.base.memory import expect
from hopsight.cluster.messages import BAD_CHECKSUM, EGRESS, LAYERS, REPLY, WHOLE
from hopsight.topology.fabric import home_slot, look_up
from hopsight.wire.erspan import (
    ERSPAN_1_OR_2,
    ERSPAN_3,
    ETHERNET_BYTES,
    GRE_SEQUENCE,
    destination_mac,
    read_clock,
    source_mac,
)
from hopsight.wire.layout import IPV4
from hopsight.wire.octets import get8, get16, get32
from hopsight.wire.payloads import HEAD_BYTES, RESET_BYTES, has_its_pattern, inspect_head, is_bad_reset
from hopsight.wire.probe import ACK, GRE, ID_BYTES, IP_BYTES, IP_IN_IP, MAX_PAYLOAD, RST, SYN, TCP, flow_check
from hopsight.wire.rings import AHEAD_BYTES
from hopsight.wire.streaming import LINE_BYTES, expect_later

FRAME_IN_1, HEADER, FRAME_IN_2, FRAME_IN_3, SUBHEADER_BYTES = 24, 28, 36, 40, 8  # from the outer IP header, by type
SHORTEST = FRAME_IN_1 + ETHERNET_BYTES + RESET_BYTES
SMALL_AHEAD = 6  # measured: the switch of a small copy is fetched so many packets ahead


@inner
def _find_frame(data, at):
    """Returns where the mirrored frame starts, or 0; and the last bytes of the sequence number and of the clock."""
    if get8(data, at) == 0x45 and get32(data, at + 6) & 0x1FFF00FF == GRE:
        flags, protocol, version = get16(data, at + 20), get16(data, at + 22), get8(data, at + HEADER) >> 4
        if flags == GRE_SEQUENCE and protocol == ERSPAN_3 and version == 2 and not get8(data, at + HEADER + 10) & 0x7C:
            frame = at + FRAME_IN_3 + SUBHEADER_BYTES * (get8(data, at + HEADER + 11) & 1)
            return frame, get8(data, at + HEADER - 1), read_clock(data, at + IP_BYTES)
        if flags == GRE_SEQUENCE and protocol == ERSPAN_1_OR_2 and version == 1:
            return at + FRAME_IN_2, get8(data, at + HEADER - 1), 0
        if flags == 0 and protocol == ERSPAN_1_OR_2:
            return at + FRAME_IN_1, -1, 0
    return 0, 0, 0


@inner
def _find_packet(data, frame, end):
    """Where the frame's innermost packet starts, and the layers around it."""
    packet, layers = frame + ETHERNET_BYTES, 0
    while packet + IP_BYTES <= end and get8(data, packet + 9) == IP_IN_IP and get8(data, packet) == 0x45:
        packet, layers = packet + IP_BYTES, layers + 1
        expect_later(data, packet + HEAD_BYTES + AHEAD_BYTES)
    return packet, layers


@inner
def _read_packet(data, packet, end, closed_port):
    """Returns a packet's record `flags` or 0, its token, its prober's and target's addresses, its port and `digest`."""
    if packet + RESET_BYTES <= end and get8(data, packet) == 0x45 and get8(data, packet + 9) == TCP:
        payload, flags = get16(data, packet + 2) - RESET_BYTES, get8(data, packet + 33)
        source, destination = get32(data, packet + 12), get32(data, packet + 16)
        if flags == RST | ACK and payload == 0 and get16(data, packet + 20) == closed_port:
            digest = BAD_CHECKSUM * is_bad_reset(IPV4, data, packet)
            return WHOLE | REPLY, get32(data, packet + 28), destination, source, get16(data, packet + 22), digest
        is_whole = ID_BYTES <= payload <= min(end - packet - RESET_BYTES, MAX_PAYLOAD)
        if (
            flags == SYN
            and is_whole
            and get16(data, packet + 22) == closed_port
            and has_its_pattern(IPV4, data, packet, payload)
        ):
            digest, is_bad = inspect_head(IPV4, data, packet, payload)
            digest = digest & ~BAD_CHECKSUM | BAD_CHECKSUM * is_bad
            return WHOLE, get32(data, packet + 24) + 1 + payload, source, destination, get16(data, packet + 20), digest
    return 0, 0, 0, 0, 0, 0


@inner
def read_usual_copies(data, at, size, stride, switches, macs, probers, closed_port, records, tokens):
    """Fills the `records` from a train's packets, up to the first that is not usual. Returns how many it filled."""
    last_sender = prober = -1
    ahead = stride * (SMALL_AHEAD if 2 * SMALL_AHEAD * stride < AHEAD_BYTES else 1)
    for number in range(len(records) if size >= SHORTEST else 0):
        expect_later(data, at + AHEAD_BYTES)
        expect_later(data, at + AHEAD_BYTES + LINE_BYTES)
        expect(data, at + 2 * ahead)
        expect(data, at + 2 * ahead + LINE_BYTES)
        expect(switches, home_slot(switches, get32(data, min(at + ahead, len(data) - IP_BYTES) + 12)))
        frame, sequence, clock = _find_frame(data, at)
        switch = look_up(switches, get32(data, at + 12))
        if not frame or switch < 0 or get16(data, frame + ETHERNET_BYTES - 2) != IPV4.ether_type:
            return number
        own, record = macs[np.uint64(switch)], records[number]
        is_leaving, (packet, layers) = source_mac(data, frame) == own, _find_packet(data, frame, at + size)
        is_on_route = not layers or get32(data, frame + ETHERNET_BYTES + 16) == get32(data, at + 12)
        flags, token, sender, target, port, digest = _read_packet(data, packet, at + size, closed_port)
        if sender != last_sender:
            last_sender, prober = sender, look_up(probers, sender)
        if (
            not flags
            or prober < 0
            or layers > LAYERS
            or not is_leaving | is_on_route & (destination_mac(data, frame) == own)
        ):
            return number
        record["flow"], record["digest"], record["switch"] = flow_check(target, port), digest, switch
        record["sequence"], record["clock"], record["prober"] = sequence, clock, prober
        record["flags"], tokens[number], at = flags | layers | EGRESS * is_leaving, token, at + stride
    return len(records) * (size >= SHORTEST)
