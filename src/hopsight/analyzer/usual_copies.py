"""Reads the copies that are nearly all of them, in a third of the instructions that `capture.read_any_copy` needs.

A usual copy is in plain ERSPAN, from a known switch that has its own MAC on the frame, and holds the whole of a small
routed probe or of a reset. Its record is the same whichever reads it, which a property test checks.
"""

import numpy as np

from hopsight.base.jit import inner
from hopsight.base.memory import expect
from hopsight.cluster.messages import BAD_CHECKSUM, EGRESS, REPLY, WHOLE
from hopsight.topology.fabric import home_slot, look_up
from hopsight.wire.erspan import (
    ERSPAN_1_OR_2,
    ERSPAN_3,
    ETHERNET_BYTES,
    GRE_SEQUENCE,
    IPV4,
    destination_mac,
    read_clock,
    source_mac,
)
from hopsight.wire.octets import get8, get16, get32, get64, raw32
from hopsight.wire.probe import ACK, GRE, ID_BYTES, IP_BYTES, RST, SYN, TCP, TCP_BYTES, digest_as_sent, flow_check
from hopsight.wire.rings import AHEAD_BYTES
from hopsight.wire.streaming import LINE_BYTES, expect_later

RESET_BYTES, SMALL_BYTES = IP_BYTES + TCP_BYTES, IP_BYTES + TCP_BYTES + ID_BYTES
FRAME_IN_1, HEADER, FRAME_IN_2, FRAME_IN_3, SUBHEADER_BYTES = 24, 28, 36, 40, 8  # from the outer IP header, by type
SHORTEST = FRAME_IN_1 + ETHERNET_BYTES + RESET_BYTES
LONGEST = FRAME_IN_3 + SUBHEADER_BYTES + ETHERNET_BYTES + SMALL_BYTES
SWITCHES_AHEAD = 6  # measured: packets


@inner
def _find_frame(data, at):
    """Where it starts, or 0; and the last bytes of the sequence number and of the clock."""
    if get8(data, at) == 0x45 and get32(data, at + 6) & 0x1FFF00FF == GRE:
        flags, protocol, version = get16(data, at + 20), get16(data, at + 22), get8(data, at + HEADER) >> 4
        if flags == GRE_SEQUENCE and protocol == ERSPAN_3 and version == 2 and not get8(data, at + HEADER + 10) & 0x7C:
            frame = at + FRAME_IN_3 + SUBHEADER_BYTES * (get8(data, at + HEADER + 11) & 1)
            return frame, get8(data, at + HEADER - 1), read_clock(data, at)
        if flags == GRE_SEQUENCE and protocol == ERSPAN_1_OR_2 and version == 1:
            return at + FRAME_IN_2, get8(data, at + HEADER - 1), 0
        if flags == 0 and protocol == ERSPAN_1_OR_2:
            return at + FRAME_IN_1, -1, 0
    return 0, 0, 0


@inner
def _has_bad_checksum(data, packet, length):
    """In the machine's own byte order, which makes no difference to a ones' complement sum."""
    total = TCP + length - IP_BYTES << 8
    for word in range(3, length >> 2):
        total += raw32(data, packet + 4 * word)
    return np.uint64(total) % np.uint64(0xFFFF) != 0


@inner
def _read_packet(data, packet, end, closed_port):
    """Its record's `flags`, or 0; its token; the prober's and the target's addresses; its port; and its `digest`."""
    is_ip = packet + RESET_BYTES <= end and get16(data, packet - 2) == IPV4 and get8(data, packet) == 0x45
    if is_ip and get8(data, packet + 9) == TCP:
        length, flags = get16(data, packet + 2), get8(data, packet + 33)
        source, destination = get32(data, packet + 12), get32(data, packet + 16)
        if flags == RST | ACK and length == RESET_BYTES and get16(data, packet + 20) == closed_port:
            digest = BAD_CHECKSUM * _has_bad_checksum(data, packet, RESET_BYTES)
            return WHOLE | REPLY, get32(data, packet + 28), destination, source, get16(data, packet + 22), digest
        if flags == SYN and length == SMALL_BYTES <= end - packet and get16(data, packet + 22) == closed_port:
            digest = digest_as_sent(get64(data, packet + RESET_BYTES), ID_BYTES) & ~BAD_CHECKSUM
            digest |= BAD_CHECKSUM * _has_bad_checksum(data, packet, SMALL_BYTES)
            return WHOLE, get32(data, packet + 24) + 1 + ID_BYTES, source, destination, get16(data, packet + 20), digest
    return 0, 0, 0, 0, 0, 0


@inner
def read_usual_copies(data, at, size, stride, switches, macs, probers, closed_port, records, tokens):
    """Fills the `records` from a train's packets, up to the first that is not usual. Returns how many it filled."""
    last_sender = prober = -1
    for number in range(len(records) if SHORTEST <= size <= LONGEST else 0):
        expect_later(data, at + AHEAD_BYTES)
        expect_later(data, at + AHEAD_BYTES + LINE_BYTES)
        expect(data, at + 2 * SWITCHES_AHEAD * stride)
        expect(data, at + 2 * SWITCHES_AHEAD * stride + LINE_BYTES)
        coming = min(at + SWITCHES_AHEAD * stride, len(data) - IP_BYTES)
        expect(switches, home_slot(switches, get32(data, coming + 12)))
        frame, sequence, clock = _find_frame(data, at)
        if not frame:
            return number
        flags, token, sender, target, port, digest = _read_packet(data, frame + ETHERNET_BYTES, at + size, closed_port)
        if sender != last_sender:
            last_sender, prober = sender, look_up(probers, sender)
        switch = look_up(switches, get32(data, at + 12))
        if not flags or min(switch, prober) < 0:
            return number
        own, record = macs[np.uint64(switch)], records[number]
        is_leaving = source_mac(data, frame) == own
        if not (is_leaving | (destination_mac(data, frame) == own)):
            return number
        record["flow"], record["digest"], record["switch"] = flow_check(target, port), digest, switch
        record["sequence"], record["clock"], record["prober"] = sequence, clock, prober
        record["flags"], tokens[number], at = flags | EGRESS * is_leaving, token, at + stride
    return len(records) * (SHORTEST <= size <= LONGEST)
