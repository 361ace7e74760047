"""Checks the payloads of packets as they arrive. Nearly every pattern is as it was sent, which one quick pass shows,
and then its share of the checksum and of the digest is known."""

import numpy as np

from hopsight.base.jit import inner, step
from hopsight.wire.lanes import is_zero, load
from hopsight.wire.octets import get8, get64, raw32
from hopsight.wire.probe import (
    ID_BYTES,
    IP_BYTES,
    MAX_PAYLOAD,
    PATTERN_COUNT,
    PATTERN_SUMS,
    PATTERNS,
    TCP,
    TCP_BYTES,
    digest,
    digest_as_sent,
    has_bad_checksum,
)
from hopsight.wire.rings import AHEAD_BYTES
from hopsight.wire.streaming import LINE_BYTES, expect_later

RESET_BYTES, HEAD_BYTES = IP_BYTES + TCP_BYTES, IP_BYTES + TCP_BYTES + ID_BYTES  # in IPv4


@inner
def _head_bytes(layout):
    return layout.header_bytes + TCP_BYTES + ID_BYTES


@inner
def _pattern_of(layout, data, at):
    return get8(data, at + _head_bytes(layout) - 1) % PATTERN_COUNT


@inner
def has_its_pattern(layout, data, at, payload):
    """Whether the SYN at `at` has its pattern; False for lengths that no probe has. It fetches a later line for each
    that it compares, so that memory is never idle and no burst of fetches holds up the core."""
    start, length = at + _head_bytes(layout), payload - ID_BYTES
    if length < LINE_BYTES or length % 4:
        return length == 0
    pattern, last, done = _pattern_of(layout, data, at) * MAX_PAYLOAD + ID_BYTES, length - LINE_BYTES, 0
    differences = load(data, start) ^ load(PATTERNS, pattern)
    while done < last:
        expect_later(data, start + done + AHEAD_BYTES)
        differences |= load(data, start + done) ^ load(PATTERNS, pattern + done)
        done += LINE_BYTES
    expect_later(data, start + done + AHEAD_BYTES)
    expect_later(data, start + length + AHEAD_BYTES)
    return is_zero(differences | load(data, start + last) ^ load(PATTERNS, pattern + last))


@inner
def _is_bad(layout, data, at, summed, length, rest):
    """Whether the TCP checksum is wrong. `rest` is the sum of all but the first bytes. Those are summed in the
    machine's own byte order, which in ones' complement only shifts the sum by a byte."""
    total = rest + TCP + length - layout.header_bytes << 8
    for word in range(layout.source_at >> 2, summed >> 2):
        total += raw32(data, at + 4 * word)
    return np.uint64(total) % np.uint64(0xFFFF) != 0


@inner
def is_bad_reset(layout, data, at):
    """Whether a packet with no payload `has_bad_checksum`."""
    return _is_bad(layout, data, at, layout.header_bytes + TCP_BYTES, layout.header_bytes + TCP_BYTES, 0)


@inner
def inspect_head(layout, data, at, payload):
    """What `inspect_syn` gives, for a SYN that `has_its_pattern`."""
    rest = PATTERN_SUMS[np.uint64(_pattern_of(layout, data, at)), np.uint64(payload >> 2)]
    is_bad = _is_bad(layout, data, at, _head_bytes(layout), layout.header_bytes + TCP_BYTES + payload, rest)
    return digest_as_sent(get64(data, at + layout.header_bytes + TCP_BYTES), payload), is_bad


@step
def inspect_syn(layout, data, at, payload):
    """Returns the `digest` of a SYN's payload, and whether it `has_bad_checksum`."""
    if has_its_pattern(layout, data, at, payload):
        return inspect_head(layout, data, at, payload)
    start = at + layout.header_bytes + TCP_BYTES
    return digest(data, start, payload), has_bad_checksum(layout, data, at, start + payload)
