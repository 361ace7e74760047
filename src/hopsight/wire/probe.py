"""A probe as bytes: a TCP SYN whose payload is its ID and then a pattern, inside any layers of IP-in-IP."""

import hashlib

import numpy as np

from hopsight.base.jit import step
from hopsight.wire.octets import copy_bytes, fold, get8, get16, get32, mix, put64, raw32, word_sum

IP_BYTES, TCP_BYTES, ID_BYTES, MTU = 20, 20, 8, 1500
MAX_PAYLOAD = MTU - IP_BYTES - TCP_BYTES
IP_IN_IP, TCP, GRE = 4, 6, 47
SYN, RST, ACK = 0x02, 0x04, 0x10
TTL, DONT_FRAGMENT, WINDOW = 64, 0x4000, 1024
# Version 4, no options, and ECN-capable as ECT(0). A busy queue with WRED then marks a probe, as it does RoCE, where it
# would drop another packet. Nothing here reads the ECN bits, which a switch may change.
FIRST_HALF_WORD = 0x4502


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
def _write_ip(data, at, length, protocol, dscp, source, destination):
    first = (FIRST_HALF_WORD | dscp << 2) << 16 | length
    third = (TTL << 8 | protocol) << 16
    checksum = fold(first + DONT_FRAGMENT + third + source + destination) ^ 0xFFFF
    put64(data, at, first << 32 | DONT_FRAGMENT)
    put64(data, at + 8, (third | checksum) << 32 | source)
    put64(data, at + 16, destination << 32)  # the four spare bytes belong to the next header, written next


@step
def write_layer(data, at, length, dscp, source, waypoint):
    _write_ip(data, at, length, IP_IN_IP, dscp, source, waypoint)


@step
def write_head(data, at, probe_id, token, payload, dscp, source, destination, source_port, closed_port):
    """All of a SYN but its pattern. The sequence number is such that the reset acknowledges the token."""
    _write_ip(data, at, IP_BYTES + TCP_BYTES + payload, TCP, dscp, source, destination)
    ports, sequence = source_port << 16 | closed_port, (token - 1 - payload) & 0xFFFFFFFF
    flags, pattern = (0x5000 | SYN) << 16 | WINDOW, probe_id % PATTERN_COUNT
    total = source + destination + TCP + TCP_BYTES + payload + ports + sequence + flags
    total += (probe_id >> 32) + (probe_id & 0xFFFFFFFF) + PATTERN_SUMS[pattern, payload >> 2]
    put64(data, at + 20, ports << 32 | sequence)
    put64(data, at + 28, flags)
    put64(data, at + 36, (fold(total) ^ 0xFFFF) << 48)
    put64(data, at + 40, probe_id)


@step
def write_pattern(data, at, probe_id, payload):
    """The rest of the SYN that starts at `at`."""
    if payload > ID_BYTES:
        copy_bytes(data, at + 48, PATTERNS, probe_id % PATTERN_COUNT * MAX_PAYLOAD + ID_BYTES, payload - ID_BYTES)


@step
def read_segment(data, at, end, closed_port):
    """Reads an IPv4 packet that may be one of our SYNs or resets, perhaps cut short at `end`.

    Returns SYN, RST or 0; the token; the prober's address; the target's address; the prober's port; where the
    payload starts; and its length as sent.
    """
    nothing = (0, 0, 0, 0, 0, 0, 0)
    if at + IP_BYTES + TCP_BYTES > end or get8(data, at) != 0x45 or get8(data, at + 9) != TCP:
        return nothing
    source, destination, flags = get32(data, at + 12), get32(data, at + 16), get8(data, at + 33)
    if flags == RST | ACK and get16(data, at + 20) == closed_port:
        return RST, get32(data, at + 28), destination, source, get16(data, at + 22), 0, 0
    payload = get16(data, at + 2) - IP_BYTES - TCP_BYTES
    if flags == SYN and get16(data, at + 22) == closed_port and ID_BYTES <= payload <= MAX_PAYLOAD:
        token = (get32(data, at + 24) + 1 + payload) & 0xFFFFFFFF
        return SYN, token, source, destination, get16(data, at + 20), at + 40, payload
    return nothing


@step
def flow_check(target_address, port):
    return mix(target_address << 16 | port) & 0xFFFFFFFF


@step
def digest(data, at, length):
    """Each word has its own weight, so changes that cancel in the TCP checksum do not cancel here."""
    total = 0
    for word in range(length >> 2):
        total += raw32(data, at + 4 * word) * np.int64(DIGEST_WEIGHTS[word])
    return mix(total) & 0xFFFFFFFF


@step
def has_bad_checksum(data, at, end):
    """Of the TCP segment in the IPv4 packet at `at`. The addresses lie just before it, so one sum covers them too."""
    return fold(word_sum(data, at + 12, end - at - 12) + TCP + end - at - IP_BYTES) != 0xFFFF


@step
def _swap(word):
    return (word & 0xFF) << 24 | (word & 0xFF00) << 8 | (word >> 8) & 0xFF00 | (word >> 24) & 0xFF


@step
def digest_as_sent(probe_id, payload):
    total = _swap(probe_id >> 32) * np.int64(DIGEST_WEIGHTS[0]) + _swap(probe_id) * np.int64(DIGEST_WEIGHTS[1])
    return mix(total + PATTERN_DIGESTS[probe_id % PATTERN_COUNT, payload >> 2]) & 0xFFFFFFFF
