"""IP and TCP as switches and hosts see them. It shares only the places of the fields with the system, so that each
checks the other."""

from hopsight.base.jit import inner
from hopsight.wire.layout import IPV4, IPV6, destination_of, is_ipv6, source_of
from hopsight.wire.octets import (
    fold,
    get8,
    get16,
    get32,
    get64,
    mix,
    put8,
    put32,
    put64,
    raw32,
    word_sum,
    wrapping_product,
)

IP_BYTES, TCP_BYTES, PROBE_ID_BYTES = IPV4.header_bytes, 20, 8
SMALLEST_PROBE_BYTES = IP_BYTES + TCP_BYTES + PROBE_ID_BYTES
ICMP, IP_IN_IP, TCP, GRE, ICMPV6 = 1, IPV4.tunnel, 6, 47, 58
DONT_FRAGMENT, FIRST_TTL = 0x4000, 64


@inner
def halves(word):
    """What 64 bits add to a checksum."""
    return (word >> 32 & 0xFFFFFFFF) + (word & 0xFFFFFFFF)


@inner
def header_bytes(data, at):
    return IPV6.header_bytes if is_ipv6(data, at) else IPV4.header_bytes


@inner
def protocol(data, at):
    return get8(data, at + (IPV6.protocol_at if is_ipv6(data, at) else IPV4.protocol_at))


@inner
def is_layer(data, at):
    return protocol(data, at) == (IPV6.tunnel if is_ipv6(data, at) else IPV4.tunnel)


@inner
def hop_word_at(data, at):
    """Where the 32 bits are that every switch changes."""
    return at + (IPV6.length_at if is_ipv6(data, at) else IPV4.hop_limit_at)


@inner
def dscp(data, at):
    return get16(data, at) >> (6 if is_ipv6(data, at) else 2) & 0x3F


@inner
def set_dscp(data, at, value):
    """Keeps the ECN bits, and mends any checksum."""
    if is_ipv6(data, at):
        put32(data, at, get32(data, at) & 0xF03FFFFF | value << 22)
        return
    old, word = get32(data, at), get32(data, at + 8)
    new = old & 0xFF03FFFF | value << 18
    put32(data, at, new)
    put32(data, at + 8, word & 0xFFFF0000 | fold((~word & 0xFFFF) + (~old >> 16 & 0xFFFF) + (new >> 16)) ^ 0xFFFF)


@inner
def is_sound(data, at, end):
    """Whether a packet runs from `at` to `end`; in IPv4, without options and with a good header checksum."""
    if is_ipv6(data, at):
        return end - at == IPV6.header_bytes + get16(data, at + IPV6.length_at)
    if end - at < IP_BYTES or get8(data, at) != 0x45 or get16(data, at + 2) != end - at:
        return False
    total = raw32(data, at) + raw32(data, at + 4) + raw32(data, at + 8) + raw32(data, at + 12) + raw32(data, at + 16)
    return total % 0xFFFF == 0


@inner
def five_tuple_hash(addresses, ports, carried):
    return mix(wrapping_product(addresses, 0x2545F4914F6CDD1D) ^ (ports << 8 | carried))


@inner
def flow_hash(data, at):
    """A hash of the addresses, the protocol and any flow label, and of the ports if this header is TCP's."""
    ports = get32(data, at + header_bytes(data, at)) if protocol(data, at) == TCP else 0
    if is_ipv6(data, at):
        addresses, label = mix(source_of(IPV6, data, at)) ^ destination_of(IPV6, data, at), get32(data, at) & 0xFFFFF
        return five_tuple_hash(addresses, label << 32 | ports, protocol(data, at))
    return five_tuple_hash(get64(data, at + IPV4.source_at), ports, protocol(data, at))


@inner
def ttl(data, at):
    return get8(data, at + (IPV6.hop_limit_at if is_ipv6(data, at) else IPV4.hop_limit_at))


@inner
def lower_ttl(data, at, hops):
    """Takes that many off the TTL, and mends any checksum."""
    if is_ipv6(data, at):
        put8(data, at + IPV6.hop_limit_at, ttl(data, at) - hops)
        return
    word = get32(data, at + 8)
    checksum = (word & 0xFFFF) + (hops << 8)
    checksum = (checksum + (checksum >= 0xFFFF)) & 0xFFFF
    put32(data, at + 8, (word & 0xFFFF0000) - (hops << 24) | checksum)


@inner
def write_ip(data, at, length, tos, carried, source, destination):
    first = (0x4500 | tos) << 16 | length
    third = (FIRST_TTL << 8 | carried) << 16
    checksum = fold(first + DONT_FRAGMENT + third + source + destination) ^ 0xFFFF
    put64(data, at, first << 32 | DONT_FRAGMENT)
    put32(data, at + 8, third | checksum)
    put64(data, at + 12, source << 32 | destination)


@inner
def ipv6_at(data, place):
    return get64(data, place), get64(data, place + 8)


@inner
def write_ipv6(data, at, length, tos, label, carried, source, destination):
    first = 6 << 28 | tos << 20 | label
    put64(data, at, first << 32 | length - IPV6.header_bytes << 16 | carried << 8 | FIRST_TTL)
    for half in range(2):
        put64(data, at + IPV6.source_at + 8 * half, source[half])
        put64(data, at + IPV6.destination_at + 8 * half, destination[half])


@inner
def ipv6_sum(data, at, end):
    """The checksum's sum of what the packet carries, with its pseudo-header."""
    length = end - at - IPV6.header_bytes
    return fold(word_sum(data, at + IPV6.source_at, end - at - IPV6.source_at) + protocol(data, at) + length)


@inner
def tcp_checksum_holds(data, at, end):
    """Whether the TCP checksum is right. The addresses lie just before the segment, so one sum covers them and it. It
    is taken in the machine's order."""
    if is_ipv6(data, at):
        return ipv6_sum(data, at, end) == 0xFFFF
    total, rest = TCP + end - at - IP_BYTES, at + SMALLEST_PROBE_BYTES
    if rest < end:
        total += word_sum(data, rest, end - rest)
    total <<= 8
    for offset in range(12, SMALLEST_PROBE_BYTES, 4):
        total += raw32(data, at + offset)
    return total % 0xFFFF == 0


@inner
def payload_start(data, at):
    tcp = at + header_bytes(data, at)
    return tcp + 4 * (get8(data, tcp + 12) >> 4)
