"""Mirror copies for people to read. The bytes go through the same parser as on duty."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from ipaddress import IPv4Address
from typing import Literal

import numpy as np
from pydantic import BaseModel

from hopsight.base.jit import hot
from hopsight.wire.erspan import read_erspan, read_frame, source_mac
from hopsight.wire.octets import get8, get32, get64
from hopsight.wire.probe import IP_BYTES, SYN, read_segment
from hopsight.wire.trains import pack


class Copy(BaseModel):
    packet: int  # its place in the file, from 1
    switch: str  # its name, or else its address
    erspan: int
    sequence: int | None
    source_mac: str
    egress: bool | None = None  # only the topology can tell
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
def _read_copy(data, end, closed_port):
    kind, switch, sequence, frame = read_erspan(data, 0, end)
    mac, layers, inner, segment = 0, 0, (-1, 0, 0), (0, 0, 0)
    if kind:
        mac = source_mac(data, frame)
        at, layers, _ = read_frame(data, frame, end)
        if at + IP_BYTES <= end:
            inner = get8(data, at + 8), get32(data, at + 12), get32(data, at + 16)
        flags, token, _, _, _, start, _ = read_segment(data, at, end, closed_port)
        segment = flags, token, get64(data, start) if flags == SYN and start + 8 <= end else -1
    return kind, switch, sequence, mac, layers, inner, segment


def decode_copy(number: int, packet: bytes, closed_port: int, switches: Mapping[int, tuple[str, int]]) -> Copy | None:
    """None unless it is ERSPAN of an Ethernet frame, over IPv4. `switches` has each address's name and MAC."""
    data: np.ndarray = pack([packet]).data
    kind, switch, sequence, mac, layers, inner, (flags, token, probe_id) = _read_copy(data, len(data), closed_port)
    if not kind:
        return None
    name, own_mac = switches.get(switch, (str(IPv4Address(switch)), None))
    copy = Copy(
        packet=number,
        switch=name,
        erspan=kind,
        sequence=sequence if sequence >= 0 else None,
        source_mac=mac.to_bytes(6).hex(":"),
        egress=None if own_mac is None else mac == own_mac,
        layers=layers,
    )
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
