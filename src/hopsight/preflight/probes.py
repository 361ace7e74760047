"""One test probe: its bytes, and all that came of it."""

import struct
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot
from hopsight.plan.rounds import LOWEST_PORT
from hopsight.topology.addresses import words_of
from hopsight.topology.fabric import Fabric
from hopsight.wire.layout import IPV6, PLAIN_IPV4, Layout, flow_label, layout_of, write_header
from hopsight.wire.octets import fold, get16, put16
from hopsight.wire.probe import ACK, ID_BYTES, MTU, RST, SYN, TCP, TCP_BYTES, write_head, write_layer, write_pattern

FIRST_PORT = 1024  # up to LOWEST_PORT, so that a running cluster takes none of these probes for its own
SEGMENT = struct.Struct("!HHII xB")  # ports, sequence, acknowledgement and flags
CHECKSUM_AT = 16


class Test(Enum):
    host = auto()
    unwrap = auto()  # to one switch, in one layer of IP-in-IP, and back
    dscp_mode = auto()  # the same, with only the outer layer marked
    link = auto()  # to a switch, on to its neighbour below, and back
    entry = auto()  # to a switch by a known port: from a neighbour, or from the prober
    burst = auto()
    flood = auto()  # sent over and over, to find a mirror's limit
    mtu = auto()  # of a given size, to a link or a host


class Sighting(NamedTuple):
    switch: str
    is_reply: bool
    layers: int
    ttl: int
    reads_leaving: bool  # as the analyzers would take it
    source_mac: str
    is_cut_short: bool


@dataclass(slots=True)
class Probe:
    test: Test
    route: tuple[int, ...]  # the switches that each take off a layer
    dscps: tuple[int, ...]  # for each layer, and last for the SYN
    nic: int | None = None  # None for one that comes back to its prober
    is_large: bool = False
    size: int = 0  # if it is neither small nor large; it is padded with zeros
    answer: int = 0  # the TCP flags of what came back
    answer_dscp: int = 0
    sightings: list[Sighting] = field(default_factory=list)

    def again(self) -> "Probe":
        return Probe(self.test, self.route, self.dscps, self.nic, self.is_large, self.size)

    def packet(self, token: int, fabric: Fabric, layout: Layout, prober: int, closed_port: int) -> bytes:
        """`prober` is its key."""
        headers = layout.header_bytes * len(self.dscps) + TCP_BYTES
        size, target = (
            MTU if self.is_large else headers + ID_BYTES,
            prober if self.nic is None else fabric.target_address[self.nic],
        )
        keys = np.array([prober, *fabric.address[list(self.route)], target], np.uint32)
        data, words = np.zeros(self.size or size, np.uint8), words_of(fabric, keys, layout.version)
        _write(layout, data, words, np.array(self.dscps), token, size - headers, source_port(token), closed_port)
        return data.tobytes()


def source_port(token: int) -> int:
    return FIRST_PORT + token % (LOWEST_PORT - FIRST_PORT)


@hot
def _write(layout, data, words, dscps, token, payload, port, closed_port):
    """`words` are the addresses of the prober, of each waypoint and of the target. Any `data` beyond the `payload`
    is zeros, which belong to the SYN and add only their length to its checksum."""
    source, at = (words[0, 0], words[0, 1]), 0
    for layer, waypoint in enumerate(words[1:-1]):
        write_layer(layout, data, at, len(data) - at, dscps[layer], source, (waypoint[0], waypoint[1]))
        at += layout.header_bytes
    target, zeros = (words[-1, 0], words[-1, 1]), len(data) - at - layout.header_bytes - TCP_BYTES - payload
    write_head(layout, data, at, token, token - zeros, payload, dscps[-1], source, target, port, closed_port)
    write_pattern(layout, data, at, token, payload)
    if zeros:
        write_header(layout, data, at, len(data) - at, TCP, dscps[-1], flow_label(port), source, target)
        checksum_at = at + layout.header_bytes + CHECKSUM_AT
        put16(data, checksum_at, fold((get16(data, checksum_at) ^ 0xFFFF) + zeros) ^ 0xFFFF)


def read_answer(packet: bytes, closed_port: int) -> tuple[list[int], int, int, int]:
    """The tokens that a packet may be the answer to, the prober's port, its TCP flags and its DSCP.

    A reset acknowledges the payload too. A listener's SYN-ACK does not, so each size of payload gives a token.
    """
    layout = layout_of(packet)
    if len(packet) < layout.header_bytes + SEGMENT.size or (layout != IPV6 and packet[0] != PLAIN_IPV4):
        return [], 0, 0, 0
    from_port, to_port, sequence, acknowledged, flags = SEGMENT.unpack_from(packet, layout.header_bytes)
    flags, dscp = flags & (SYN | RST | ACK), int.from_bytes(packet[:2]) >> (6 if layout == IPV6 else 2) & 0x3F
    headers = layout.header_bytes + TCP_BYTES
    if flags == SYN and to_port == closed_port:
        payload = int.from_bytes(packet[layout.length_at :][:2]) + layout.uncounted_bytes - headers
        return [(sequence + 1 + payload) % 2**32], from_port, flags, dscp
    if flags not in (SYN | ACK, RST | ACK) or from_port != closed_port:
        return [], 0, 0, 0
    return [(acknowledged + extra) % 2**32 for extra in (0, ID_BYTES, MTU - headers)], to_port, flags, dscp
