"""A probe as bytes: a TCP SYN whose payload is its ID and then a pattern, inside any layers of IP-in-IP.

Its layers are all of its own family. `layout.py` says how their headers differ.
"""

import hashlib

import numpy as np

from hopsight.base.jit import step
from hopsight.wire.layout import (
    IPV4,
    LOW_32,
    address_sum,
    carries,
    destination_of,
    flow_label,
    length_of,
    source_of,
    write_header,
)
from hopsight.wire.octets import copy_bytes, fold, get8, get16, get32, mix, put32, put64, raw32, word_sum

TCP_BYTES, ID_BYTES, MTU = 20, 8, 1500
IP_BYTES, IP_IN_IP = IPV4.header_bytes, IPV4.tunnel
MAX_PAYLOAD = MTU - IP_BYTES - TCP_BYTES  # in any family
TCP, GRE = 6, 47
SYN, RST, ACK = 0x02, 0x04, 0x10
WINDOW = 1024


def _noise(label: bytes, length: int) -> np.ndarray:
    return np.frombuffer(hashlib.shake_128(label).digest(length), np.uint8)


# Stuck bits and crosstalk show only on some contents, so payloads vary: solid, striped and random.
PATTERN_COUNT = 16
_patterns = _noise(b"patterns", PATTERN_COUNT * MAX_PAYLOAD).reshape(PATTERN_COUNT, -1).copy()
_patterns[:6] = np.array([0x00, 0xFF, 0x55, 0xAA, 0x0F, 0xF0], np.uint8)[:, None]
_patterns[:, :ID_BYTES] = 0
PATTERNS = _patterns.ravel()
DIGEST_WEIGHTS = _noise(b"digest", MAX_PAYLOAD).view(np.uint32) >> np.uint32(10) | np.uint32(
    1
)  # small, so no sum overflows


def _running(per_word: np.ndarray) -> np.ndarray:
    return np.cumsum(np.pad(per_word, ((0, 0), (1, 0))), axis=1)


# Both the checksum and the digest are sums, so each pattern's share is known for every length.
PATTERN_SUMS = _running(_patterns.view(">u4").astype(np.int64))
PATTERN_DIGESTS = _running(_patterns.view(np.uint32).astype(np.int64) * DIGEST_WEIGHTS)


@step
def largest_payload(layout, layers):
    return MTU - layout.header_bytes * (layers + 1) - TCP_BYTES


@step
def write_layer(layout, data, at, length, dscp, source, waypoint):
    """Writes one layer, with no flow label, so that in either family it is hashed by its addresses alone."""
    write_header(layout, data, at, length, layout.tunnel, dscp, 0, source, waypoint)


@step
def write_head(layout, data, at, probe_id, token, payload, dscp, source, destination, source_port, closed_port):
    """Writes all of a SYN but its pattern. The sequence number is such that the reset acknowledges the token."""
    length, tcp = layout.header_bytes + TCP_BYTES + payload, at + layout.header_bytes
    write_header(layout, data, at, length, TCP, dscp, flow_label(source_port), source, destination)
    ports, sequence = source_port << 16 | closed_port, (token - 1 - payload) & LOW_32
    flags, pattern = (0x5000 | SYN) << 16 | WINDOW, probe_id % PATTERN_COUNT
    total = address_sum(source) + address_sum(destination) + TCP + TCP_BYTES + payload + ports + sequence + flags
    total += (probe_id >> 32) + (probe_id & LOW_32) + PATTERN_SUMS[pattern, payload >> 2]
    put64(data, tcp, ports << 32 | sequence)
    put64(data, tcp + 8, flags)
    put32(data, tcp + 16, (fold(total) ^ 0xFFFF) << 16)
    put64(data, tcp + TCP_BYTES, probe_id)


@step
def write_pattern(layout, data, at, probe_id, payload):
    """The rest of the SYN that starts at `at`."""
    if payload > ID_BYTES:
        start, pattern = at + layout.header_bytes + TCP_BYTES + ID_BYTES, probe_id % PATTERN_COUNT * MAX_PAYLOAD
        copy_bytes(data, start, PATTERNS, pattern + ID_BYTES, payload - ID_BYTES)


@step
def read_segment(layout, data, at, end, closed_port):
    """Reads a packet of that family that may be one of our SYNs or resets, perhaps cut short at `end`.

    Returns SYN, RST or 0; the token; the `address_number` of the prober and of the target; the prober's port; where the
    payload starts; and its length as sent.
    """
    nothing, tcp = (0, 0, 0, 0, 0, 0, 0), at + layout.header_bytes
    if tcp + TCP_BYTES > end or not carries(layout, data, at, TCP):
        return nothing
    source, destination, flags = source_of(layout, data, at), destination_of(layout, data, at), get8(data, tcp + 13)
    if flags == RST | ACK and get16(data, tcp) == closed_port:
        return RST, get32(data, tcp + 8), destination, source, get16(data, tcp + 2), 0, 0
    payload = length_of(layout, data, at) - layout.header_bytes - TCP_BYTES
    if flags == SYN and get16(data, tcp + 2) == closed_port and ID_BYTES <= payload <= MAX_PAYLOAD:
        token = (get32(data, tcp + 4) + 1 + payload) & LOW_32
        return SYN, token, source, destination, get16(data, tcp), tcp + TCP_BYTES, payload
    return nothing


@step
def flow_check(target, port):
    """`target` is an `address_number`, or its check."""
    return mix((target & LOW_32) << 16 | port) & LOW_32


@step
def digest(data, at, length):
    """A 32-bit digest of a payload. Each word has its own weight, so changes that cancel in the TCP checksum do not
    cancel here."""
    total = 0
    for word in range(length >> 2):
        total += raw32(data, at + 4 * word) * np.int64(DIGEST_WEIGHTS[word])
    return mix(total) & 0xFFFFFFFF


@step
def has_bad_checksum(layout, data, at, end):
    """Whether the TCP checksum of the packet at `at` is wrong. The addresses lie just before it, so one sum covers them
    too."""
    start = at + layout.source_at
    return fold(word_sum(data, start, end - start) + TCP + end - at - layout.header_bytes) != 0xFFFF


@step
def _swap(word):
    return (word & 0xFF) << 24 | (word & 0xFF00) << 8 | (word >> 8) & 0xFF00 | (word >> 24) & 0xFF


@step
def digest_as_sent(probe_id, payload):
    total = _swap(probe_id >> 32) * np.int64(DIGEST_WEIGHTS[0]) + _swap(probe_id) * np.int64(DIGEST_WEIGHTS[1])
    return mix(total + PATTERN_DIGESTS[probe_id % PATTERN_COUNT, payload >> 2]) & 0xFFFFFFFF
