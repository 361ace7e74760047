"""Writes Ethernet frames, each with a comment and a named interface, as a pcapng file."""

import struct
from typing import NamedTuple

SECTION, INTERFACE, PACKET = 0x0A0D0D0A, 1, 6
BYTE_ORDER, ETHERNET = 0x1A2B3C4D, 1
COMMENT, INTERFACE_NAME = 1, 2


class Frame(NamedTuple):
    interface: str
    octets: bytes
    comment: str


def encode(frames: list[Frame], comment: str, start: float) -> bytes:
    """The frames are stamped a microsecond apart, from `start`."""
    interfaces = {name: number for number, name in enumerate(dict.fromkeys(frame.interface for frame in frames))}
    blocks = [_block(SECTION, struct.pack("<IHHq", BYTE_ORDER, 1, 0, -1), COMMENT, comment)]
    blocks += [_block(INTERFACE, struct.pack("<HHI", ETHERNET, 0, 0), INTERFACE_NAME, name) for name in interfaces]
    for stamp_us, (interface, octets, remark) in enumerate(frames, int(start * 1e6)):
        header = struct.pack("<5I", interfaces[interface], *divmod(stamp_us, 1 << 32), len(octets), len(octets))
        blocks.append(_block(PACKET, header + _padded(octets), COMMENT, remark))
    return b"".join(blocks)


def _block(kind: int, body: bytes, option: int, text: str) -> bytes:
    value = text.encode()
    body += struct.pack("<HH", option, len(value)) + _padded(value) + bytes(4)  # the zeros end the options
    length = struct.pack("<I", len(body) + 12)
    return struct.pack("<I", kind) + length + body + length


def _padded(octets: bytes) -> bytes:
    return octets + bytes(-len(octets) % 4)
