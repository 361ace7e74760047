"""Mirror copies for people to read. The bytes go through the same parser as on duty."""

from collections import defaultdict
from collections.abc import Iterable
from ipaddress import IPv4Address, IPv6Address
from typing import Literal

import numpy as np
from pydantic import BaseModel

from hopsight.analyzer.direction import Gear, is_leaving
from hopsight.base.jit import hot
from hopsight.topology.fabric import Fabric
from hopsight.topology.names import dotted
from hopsight.wire.erspan import read_frame, read_gre, says_egress, source_mac
from hopsight.wire.octets import get8, get32, get64
from hopsight.wire.probe import GRE, IP_BYTES, SYN, read_segment
from hopsight.wire.trains import pack

IPV6_BYTES, IPV6_FRAGMENT = 40, 44
IPV6_EXTENSIONS = (0, 43, IPV6_FRAGMENT, 60)  # the others are hop-by-hop options, routing and destination options


class Copy(BaseModel):
    packet: int  # its place in the file, from 1
    switch: str  # its name, or else its address
    erspan: int
    sequence: int | None
    source_mac: str
    egress: bool | None = None  # None if neither the copy nor the topology shows it
    source: str | None = None  # of the innermost IPv4 packet, like the next two
    destination: str | None = None
    ttl: int | None = None
    layers: int = 0  # of IP-in-IP
    leg: Literal["probe", "reply"] | None = None
    token: int | None = None
    probe_id: str | None = None


class HopPath(BaseModel):
    probe_id: str | None
    prober: str
    target: str
    out: list[str]
    back: list[str]


@hot
def _read_copy(data, gre, end, closed_port, gear, switch):
    kind, sequence, frame = read_gre(data, gre, end)
    mac, layers, leaving, inner, segment = 0, 0, False, (-1, 0, 0), (0, 0, 0)
    if kind:
        mac = source_mac(data, frame)
        at, layers, destination = read_frame(data, frame, end)
        if switch >= 0:
            leaving = is_leaving(gear, switch, data, gre, kind, frame, layers, destination)
        elif kind == 3:
            leaving = says_egress(data, gre)
        if at + IP_BYTES <= end:
            inner = get8(data, at + 8), get32(data, at + 12), get32(data, at + 16)
        flags, token, _, _, _, start, _ = read_segment(data, at, end, closed_port)
        segment = flags, token, get64(data, start) if flags == SYN and start + 8 <= end else -1
    return kind, sequence, mac, layers, leaving, inner, segment


def _outer_header(packet: bytes) -> tuple[str, int] | None:
    """The source address of a GRE packet, and where its GRE header starts. None for a fragment after the first."""
    if len(packet) >= IP_BYTES and packet[0] >> 4 == 4:
        gre, is_later = 4 * (packet[0] & 15), int.from_bytes(packet[6:8]) & 0x1FFF
        return (str(IPv4Address(packet[12:16])), gre) if packet[9] == GRE and gre >= IP_BYTES and not is_later else None
    if len(packet) < IPV6_BYTES or packet[0] >> 4 != 6:
        return None
    following, at = packet[6], IPV6_BYTES
    while following in IPV6_EXTENSIONS and at + 8 <= len(packet):
        if following == IPV6_FRAGMENT and int.from_bytes(packet[at + 2 : at + 4]) >> 3:
            return None
        following, at = packet[at], at + 8 + 8 * packet[at + 1]
    return (str(IPv6Address(packet[8:24])), at) if following == GRE else None


class Decoder:
    def __init__(self, closed_port: int, fabric: Fabric | None) -> None:
        nobody = np.zeros(0, np.int64)
        self._closed_port, self._names = closed_port, fabric.names if fabric else []
        self._gear = Gear.of(fabric) if fabric else Gear(nobody, nobody, np.zeros(0, np.int8), nobody)
        self._numbers = {dotted(address): number for number, address in enumerate(fabric.address)} if fabric else {}

    def decode(self, number: int, packet: bytes) -> Copy | None:
        """None unless it is a mirror copy of an Ethernet frame."""
        if not (outer := _outer_header(packet)):
            return None
        (address, gre), data = outer, pack([packet]).data
        switch = self._numbers.get(address, -1)
        found = _read_copy(data, gre, len(data), self._closed_port, self._gear, switch)
        kind, sequence, mac, layers, leaving, inner, segment = found
        if not kind:
            return None
        copy = Copy(
            packet=number,
            switch=self._names[switch] if switch >= 0 else address,
            erspan=kind,
            sequence=sequence if sequence >= 0 else None,
            source_mac=mac.to_bytes(6).hex(":"),
            egress=leaving if leaving or switch >= 0 else None,
            layers=layers,
        )
        return _with_packet(copy, inner, *segment)


def _with_packet(copy: Copy, inner: tuple[int, int, int], flags: int, token: int, probe_id: int) -> Copy:
    if inner[0] >= 0:
        copy.ttl, copy.source, copy.destination = inner[0], *(str(IPv4Address(address)) for address in inner[1:])
    if flags:
        copy.leg, copy.token = "probe" if flags == SYN else "reply", token
        copy.probe_id = str(probe_id % 2**64) if flags == SYN and probe_id != -1 else None
    return copy


def hop_paths(copies: Iterable[Copy]) -> list[HopPath]:
    """Hops are ordered by the layers and the TTL that a packet had left, never by when the copies came."""
    probes: defaultdict[tuple[str, str, int], list[Copy]] = defaultdict(list)
    for copy in copies:
        if copy.token is not None and copy.source and copy.destination:
            ends = (copy.source, copy.destination) if copy.leg == "probe" else (copy.destination, copy.source)
            probes[*ends, copy.token].append(copy)
    return [
        HopPath(
            probe_id=next((copy.probe_id for copy in seen if copy.probe_id), None),
            prober=prober,
            target=target,
            out=_switches([copy for copy in seen if copy.leg == "probe"]),
            back=_switches([copy for copy in seen if copy.leg == "reply"]),
        )
        for (prober, target, _), seen in probes.items()
    ]


def _switches(copies: list[Copy]) -> list[str]:
    """A switch's egress copy has the layers and the TTL of the next one's ingress copy, and so goes before it."""
    names: list[str] = []
    for copy in sorted(copies, key=lambda copy: (-copy.layers, -(copy.ttl or 0), not copy.egress)):
        if names[-1:] != [copy.switch]:
            names.append(copy.switch)
    return names
