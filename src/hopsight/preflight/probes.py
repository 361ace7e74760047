"""One test probe: its bytes, and all that came of it."""

import struct
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot
from hopsight.plan.rounds import LOWEST_PORT
from hopsight.topology.fabric import Fabric
from hopsight.wire.probe import (
    ACK,
    ID_BYTES,
    IP_BYTES,
    MAX_PAYLOAD,
    RST,
    SYN,
    TCP_BYTES,
    write_head,
    write_layer,
    write_pattern,
)

FIRST_PORT = 1024  # up to LOWEST_PORT, so that a running cluster takes none of these probes for its own
HEADERS = struct.Struct("!xB10xII HHII xB")  # the DSCP's byte, addresses, ports, sequence, acknowledgement and flags


class Test(Enum):
    host = auto()
    unwrap = auto()  # to one switch, in one layer of IP-in-IP, and back
    dscp_mode = auto()  # the same, with only the outer layer marked
    link = auto()  # to a switch, on to its neighbour below, and back
    entry = auto()  # to a switch by a known port: from a neighbour, or from the prober
    burst = auto()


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
    answer: int = 0  # the TCP flags of what came back
    answer_dscp: int = 0
    sightings: list[Sighting] = field(default_factory=list)

    def again(self) -> "Probe":
        return Probe(self.test, self.route, self.dscps, self.nic, self.is_large)

    @property
    def payload(self) -> int:
        return MAX_PAYLOAD - IP_BYTES * len(self.route) if self.is_large else ID_BYTES

    def packet(self, token: int, fabric: Fabric, source: int, closed_port: int) -> bytes:
        size = IP_BYTES * len(self.dscps) + TCP_BYTES + self.payload
        data, target = (
            np.zeros(size + 8, np.uint8),
            source if self.nic is None else int(fabric.target_address[self.nic]),
        )
        waypoints, port = fabric.address[list(self.route)].astype(np.int64), source_port(token)
        _write(data, size, waypoints, np.array(self.dscps), token, self.payload, source, target, port, closed_port)
        return data[:size].tobytes()


def source_port(token: int) -> int:
    return FIRST_PORT + token % (LOWEST_PORT - FIRST_PORT)


@hot
def _write(data, size, waypoints, dscps, token, payload, source, target, port, closed_port):
    for layer in range(len(waypoints)):
        write_layer(data, IP_BYTES * layer, size - IP_BYTES * layer, dscps[layer], source, waypoints[layer])
    at = IP_BYTES * len(waypoints)
    write_head(data, at, token, token, payload, dscps[-1], source, target, port, closed_port)
    write_pattern(data, at, token, payload)


def read_answer(packet: bytes, closed_port: int) -> tuple[list[int], int, int, int]:
    """The tokens that a packet may be the answer to, the prober's port, its TCP flags and its DSCP.

    A reset acknowledges the payload too. A listener's SYN-ACK does not, so each size of payload gives a token.
    """
    if len(packet) < HEADERS.size or packet[0] != 0x45:
        return [], 0, 0, 0
    tos, _, _, from_port, to_port, sequence, acknowledged, flags = HEADERS.unpack_from(packet)
    flags &= SYN | RST | ACK
    if flags == SYN and to_port == closed_port:
        payload = int.from_bytes(packet[2:4]) - IP_BYTES - TCP_BYTES
        return [(sequence + 1 + payload) % 2**32], from_port, flags, tos >> 2
    if flags not in (SYN | ACK, RST | ACK) or from_port != closed_port:
        return [], 0, 0, 0
    return [(acknowledged + extra) % 2**32 for extra in (0, ID_BYTES, MAX_PAYLOAD)], to_port, flags, tos >> 2
