"""Reading the IP packets out of a capture file: tcpdump's pcap, or Wireshark's pcapng."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from hopsight.base.inputs import BadInput, blaming
from hopsight.wire.erspan import VLAN
from hopsight.wire.layout import IPV4, IPV6

IP_TYPES = IPV4.ether_type, IPV6.ether_type
FILE_HEADER_BYTES, RECORD_HEADER_BYTES = 24, 16
MAGICS = (0xA1B2C3D4, 0xA1B23C4D)  # for microseconds and for nanoseconds
# For each link type: where the EtherType is, and where the packet starts. Ethernet, three of raw IP, two of `-i any`.
LINKS = {1: (12, 14), 101: (None, 0), 228: (None, 0), 229: (None, 0), 113: (14, 16), 276: (0, 20)}
SECTION, BYTE_ORDERS = b"\x0a\x0d\x0d\x0a", {b"\x1a\x2b\x3c\x4d": ">", b"\x4d\x3c\x2b\x1a": "<"}
INTERFACE, SIMPLE_PACKET, ENHANCED_PACKET = 1, 3, 6
EMPTY_BLOCK_BYTES = 12
LONGEST_RECORD = 128 << 20  # a damaged length must not take all the memory


def read_pcap(path: Path) -> Iterator[bytes]:
    """Each record's IP packet, or nothing for a record without one. A last record may be cut short.
    The file may be a pipe, whose records come as they are written."""
    with blaming(str(path)), path.open("rb") as file:
        start = file.read(len(SECTION))
        for link, record in (_pcapng_records if start == SECTION else _pcap_records)(path, start, file):
            yield _ip_packet(record, *LINKS[link]) if link in LINKS else b""


def _pcap_records(path: Path, start: bytes, file: BinaryIO) -> Iterator[tuple[int, bytes]]:
    header = (start + file.read(FILE_HEADER_BYTES - len(start))).ljust(FILE_HEADER_BYTES)
    order = next((order for order in "<>" if struct.unpack_from(f"{order}I", header)[0] in MAGICS), None)
    if order is None:
        raise BadInput(f"{path}: is not a pcap or pcapng file; `editcap -F pcap` converts other formats")
    if (link := struct.unpack_from(f"{order}I", header, 20)[0] & 0xFFFF) not in LINKS:
        raise BadInput(f"{path}: link type {link} is neither Ethernet, raw IP nor Linux's `any`")
    while len(header := file.read(RECORD_HEADER_BYTES)) == RECORD_HEADER_BYTES:
        yield link, file.read(min(struct.unpack_from(f"{order}I", header, 8)[0], LONGEST_RECORD))


def _pcapng_records(path: Path, start: bytes, file: BinaryIO) -> Iterator[tuple[int, bytes]]:
    """The packets of a pcapng file, each with its link type. Each section has its own byte order and interfaces, and
    each interface its own link type."""
    at, order, links = 0, "", dict[int, int]()
    while len(head := start + file.read(EMPTY_BLOCK_BYTES - len(start))) == EMPTY_BLOCK_BYTES:
        if head.startswith(SECTION):
            order, links = BYTE_ORDERS.get(head[8:], ""), {}
        kind, length = struct.unpack_from(f"{order}II", head)
        if not order or not EMPTY_BLOCK_BYTES <= length <= LONGEST_RECORD or length % 4:
            raise BadInput(f"{path}: the pcapng block at byte {at} is damaged")
        body, at, start = (head + file.read(length - len(head)))[8 : length - 4], at + length, b""
        if kind == INTERFACE and len(body) >= 2:
            links[len(links)] = struct.unpack_from(f"{order}H", body)[0]
        elif kind == ENHANCED_PACKET and len(body) >= 20:
            interface, _, _, captured = struct.unpack_from(f"{order}4I", body)
            yield links.get(interface, -1), body[20 : 20 + captured]
        elif kind == SIMPLE_PACKET and len(body) >= 4:
            yield links.get(0, -1), body[4 : 4 + struct.unpack_from(f"{order}I", body)[0]]


def _ip_packet(record: bytes, type_at: int | None, start: int) -> bytes:
    while type_at is not None and (ethertype := int.from_bytes(record[type_at : type_at + 2])) not in IP_TYPES:
        if ethertype != VLAN:
            return b""
        type_at, start = start + 2, start + 4
    return record[start:]
