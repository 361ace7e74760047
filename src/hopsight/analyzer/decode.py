"""Mirror copies for people to read. The bytes go through the same parser as on duty."""

from collections import defaultdict
from collections.abc import Iterable
from ipaddress import ip_address
from typing import Literal

import numpy as np
from pydantic import BaseModel

from hopsight.analyzer.direction import Gear, is_leaving
from hopsight.analyzer.senders import Senders, sender_at
from hopsight.base.jit import hot
from hopsight.topology.fabric import Fabric
from hopsight.wire.erspan import find_gre, holds_ipv6, read_frame, read_gre, says_egress, source_mac
from hopsight.wire.layout import IPV4, IPV6, layout_of
from hopsight.wire.octets import get64
from hopsight.wire.probe import SYN, read_segment
from hopsight.wire.trains import pack


class Copy(BaseModel):
    packet: int  # its place in the file, from 1
    switch: str  # its name, or else its address
    erspan: int
    sequence: int | None
    source_mac: str
    egress: bool | None = None  # None if neither the copy nor the topology shows it
    source: str | None = None  # of the innermost packet, like the next two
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
def _read_copy(data, closed_port, gear, switches):
    """Reads one copy's headers. `inner` is where the innermost packet starts, or 0."""
    (gre, source), end = find_gre(data, 0, len(data)), len(data)
    kind, sequence, frame = read_gre(data, gre, end) if gre else (0, 0, 0)
    switch, mac, layers, leaving, inner, segment = sender_at(switches, source), 0, 0, False, 0, (0, 0, 0)
    if kind:
        mac, layout = source_mac(data, frame), IPV6 if holds_ipv6(data, frame, end) else IPV4
        at, layers, destination = read_frame(layout, data, frame, end)
        if switch >= 0:
            leaving = is_leaving(gear, switch, data, gre, kind, frame, layers, destination)
        elif kind == 3:
            leaving = says_egress(data, gre)
        inner = at * (at + layout.header_bytes <= end)
        flags, token, _, _, _, start, _ = read_segment(layout, data, at, end, closed_port)
        segment = flags, token, get64(data, start) if flags == SYN and start + 8 <= end else -1
    return kind, sequence, switch, mac, layers, leaving, inner, segment


def _ends_of(packet: bytes) -> tuple[str, str] | None:
    """A packet's source and destination addresses."""
    layout = layout_of(packet)
    source, destination = (
        packet[layout.source_at : layout.destination_at],
        packet[layout.destination_at : layout.header_bytes],
    )
    return (str(ip_address(source)), str(ip_address(destination))) if len(packet) >= layout.header_bytes else None


class Decoder:
    def __init__(self, closed_port: int, fabric: Fabric | None) -> None:
        self._closed_port, self._names = closed_port, fabric.names if fabric else []
        if fabric:
            self._gear, self._switches = Gear.of(fabric), Senders.of(fabric, fabric.address)
        else:
            self._switches, nobody = Senders.none(), np.zeros(0, np.int64)
            self._gear = Gear(nobody, nobody, np.zeros(0, np.int8), self._switches)

    def decode(self, number: int, packet: bytes) -> Copy | None:
        """The packet's fields; None unless it is a mirror copy of an Ethernet frame."""
        found = _read_copy(pack([packet]).data, self._closed_port, self._gear, self._switches)
        kind, sequence, switch, mac, layers, leaving, inner, segment = found
        if not (kind and (outer := _ends_of(packet))):
            return None
        copy = Copy(
            packet=number,
            switch=self._names[switch] if switch >= 0 else outer[0],
            erspan=kind,
            sequence=sequence if sequence >= 0 else None,
            source_mac=mac.to_bytes(6).hex(":"),
            egress=leaving if leaving or switch >= 0 else None,
            layers=layers,
        )
        return _with_packet(copy, packet[inner:] if inner else b"", *segment)


def _with_packet(copy: Copy, inner: bytes, flags: int, token: int, probe_id: int) -> Copy:
    if ends := _ends_of(inner):
        copy.ttl, (copy.source, copy.destination) = inner[layout_of(inner).hop_limit_at], ends
    if flags:
        copy.leg, copy.token = "probe" if flags == SYN else "reply", token
        copy.probe_id = str(probe_id % 2**64) if flags == SYN and probe_id != -1 else None
    return copy


def hop_paths(copies: Iterable[Copy]) -> list[HopPath]:
    """Groups the copies by probe, and returns each probe's path. Hops are ordered by the layers and the TTL that a
    packet had left, never by when the copies came."""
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
    """The switches that made these copies, in the order of the path. A switch's egress copy has the layers and the TTL
    of the next one's ingress copy, and so goes before it."""
    names: list[str] = []
    for copy in sorted(copies, key=lambda copy: (-copy.layers, -(copy.ttl or 0), not copy.egress)):
        if names[-1:] != [copy.switch]:
            names.append(copy.switch)
    return names
