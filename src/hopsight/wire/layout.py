"""Where an IP header keeps what, in each family. All that writes, reads or filters a probe takes it from here.

Compiled loops are handed one of the two layouts as a constant, so the offsets cost them nothing.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import kernel, step
from hopsight.wire.octets import fold, get8, get16, get32, get64, mix, put8, put16, put32, put64


class Layout(NamedTuple):
    """Places count from the header's first byte."""

    version: int
    ether_type: int
    header_bytes: int
    length_at: int
    uncounted_bytes: int  # of the packet, which its length field leaves out
    protocol_at: int
    hop_limit_at: int
    source_at: int
    destination_at: int
    tunnel: int  # the protocol number of a layer that holds another packet of this family


IPV4 = Layout(4, 0x0800, 20, 2, 0, 9, 8, 12, 16, 4)
IPV6 = Layout(6, 0x86DD, 40, 4, 40, 6, 7, 8, 24, 41)
LAYOUTS = {4: IPV4, 6: IPV6}
TTL, DONT_FRAGMENT, PLAIN_IPV4 = 64, 0x4000, 0x45  # the last is the first byte of a header without options
# ECT(0). A busy queue with WRED then marks a probe, as it does RoCE, where it would drop another packet. Nothing here
# reads the ECN bits, which a switch may change.
ECN_CAPABLE = 2
FIRST_HALF_WORD = PLAIN_IPV4 << 8 | ECN_CAPABLE
LOW_32 = 0xFFFFFFFF


def layout_of(packet: bytes) -> Layout:
    return IPV6 if packet[:1] and packet[0] >> 4 == IPV6.version else IPV4


@step
def is_ipv6(data, at):
    return get8(data, at) >> 4 == IPV6.version


@step
def carries(layout, data, at, protocol):
    """Whether a header of that family is at `at`, with that protocol straight after it."""
    is_plain = is_ipv6(data, at) if layout.version == IPV6.version else get8(data, at) == PLAIN_IPV4
    return is_plain and get8(data, at + layout.protocol_at) == protocol


@step
def length_of(layout, data, at):
    """The length of the packet as it was sent, with this header."""
    return get16(data, at + layout.length_at) + layout.uncounted_bytes


@step
def address_number(layout, data, place):
    """An address as one number. An IPv4 address is its own. An IPv6 address has a hash of 62 bits, above all those.
    The last 32 bits of either are its *check*, by which a reply or a copy is tied to its probe."""
    if layout.version == IPV4.version:
        return get32(data, place)
    return mix(mix(get64(data, place)) ^ get64(data, place + 8)) | 1 << 62


@step
def source_of(layout, data, at):
    return address_number(layout, data, at + layout.source_at)


@step
def destination_of(layout, data, at):
    return address_number(layout, data, at + layout.destination_at)


@step
def flow_label(port):
    """The IPv6 flow label for a source port. A flow has one label, so switches that hash it keep the flow on one path.
    It is scrambled, or it would cancel the port in a hash that only adds fields up."""
    return port * 0x9E3779B1 >> 12 & 0xFFFFF | 1


@step
def address_sum(address):
    """An address's share of a checksum. The writers take an address as its first and last 64 bits, with IPv4's in the
    last."""
    high, low = address
    return (high >> 32 & LOW_32) + (high & LOW_32) + (low >> 32 & LOW_32) + (low & LOW_32)


@step
def write_header(layout, data, at, length, protocol, dscp, label, source, destination):
    """`length` is the whole packet's. IPv4 has no flow `label`."""
    if layout.version == IPV4.version:
        first, third = (FIRST_HALF_WORD | dscp << 2) << 16 | length, (TTL << 8 | protocol) << 16
        checksum = fold(first + DONT_FRAGMENT + third + source[1] + destination[1]) ^ 0xFFFF
        put64(data, at, first << 32 | DONT_FRAGMENT)
        put32(data, at + layout.hop_limit_at, third | checksum)
        put64(data, at + layout.source_at, source[1] << 32 | destination[1])
        return
    put32(data, at, layout.version << 28 | (dscp << 2 | ECN_CAPABLE) << 20 | label)
    put16(data, at + layout.length_at, length - layout.uncounted_bytes)
    put8(data, at + layout.protocol_at, protocol)
    put8(data, at + layout.hop_limit_at, TTL)
    for half in range(2):
        put64(data, at + layout.source_at + 8 * half, source[half])
        put64(data, at + layout.destination_at + 8 * half, destination[half])


@kernel
def ipv6_numbers(addresses):
    """The `address_number` of each 16 bytes."""
    numbers = np.empty(len(addresses) // 16, np.int64)
    for each in range(len(numbers)):
        numbers[each] = address_number(IPV6, addresses, 16 * each)
    return numbers


def number_table(numbers: np.ndarray) -> np.ndarray:
    """A hash table from IPv6 addresses' numbers to their positions, for `position_of`. It leaves out any 0."""
    table = np.full((4 << int(np.count_nonzero(numbers)).bit_length(), 2), -1, np.int64)
    if numbers.any():
        _fill(table, numbers)
    return table


@step
def _slot_of(table, number):
    slot = number & len(table) - 1
    while table[slot, 0] >= 0 and table[slot, 0] != number:
        slot = slot + 1 & len(table) - 1
    return slot


@kernel
def _fill(table, numbers):
    for position in range(len(numbers)):
        slot = _slot_of(table, numbers[position])
        if numbers[position] and table[slot, 0] < 0:
            table[slot, 0], table[slot, 1] = numbers[position], position


@step
def position_of(table, number):
    """The position of the first entry that has that number, or -1."""
    return table[_slot_of(table, number), 1]
