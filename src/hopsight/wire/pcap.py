"""Reading the IP packets out of a capture file in tcpdump's format."""

import struct
from collections.abc import Iterator
from pathlib import Path

from hopsight.inputs import BadInput, blaming
from hopsight.wire.erspan import IPV4, VLAN

FILE_HEADER_BYTES, RECORD_HEADER_BYTES = 24, 16
MAGICS = (0xA1B2C3D4, 0xA1B23C4D)  # for microseconds and for nanoseconds
# For each link type: where the EtherType is, and where the packet starts. Ethernet, raw IP twice, and `-i any` twice.
LINKS = {1: (12, 14), 101: (None, 0), 228: (None, 0), 113: (14, 16), 276: (0, 20)}


def read_pcap(path: Path) -> Iterator[bytes]:
    """Each record's IP packet, or nothing for a record without one. A last record may be cut short."""
    with blaming(str(path)):
        data = path.read_bytes()
    header = data[:FILE_HEADER_BYTES].ljust(FILE_HEADER_BYTES)
    order = next((order for order in "<>" if struct.unpack_from(f"{order}I", header)[0] in MAGICS), None)
    if order is None:
        raise BadInput(f"{path}: is not a pcap file; `editcap -F pcap` converts other formats")
    if (link := struct.unpack_from(f"{order}I", header, 20)[0] & 0xFFFF) not in LINKS:
        raise BadInput(f"{path}: link type {link} is neither Ethernet, raw IP nor Linux's `any`")
    at = FILE_HEADER_BYTES
    while (start := at + RECORD_HEADER_BYTES) <= len(data):
        at = start + struct.unpack_from(f"{order}I", data, at + 8)[0]
        yield _ip_packet(data[start:at], *LINKS[link])


def _ip_packet(record: bytes, type_at: int | None, start: int) -> bytes:
    while type_at is not None and (ethertype := int.from_bytes(record[type_at : type_at + 2])) != IPV4:
        if ethertype != VLAN:
            return b""
        type_at, start = start + 2, start + 4
    return record[start:]
