"""IPv4 and TCP as switches and hosts see them. Written apart from the system's own, so that each checks the other."""

from hopsight.base.jit import inner
from hopsight.wire.octets import fold, get8, get16, get32, get64, mix, put32, put64, raw32, word_sum, wrapping_product

IP_BYTES, TCP_BYTES, PROBE_ID_BYTES = 20, 20, 8
SMALLEST_PROBE_BYTES = IP_BYTES + TCP_BYTES + PROBE_ID_BYTES
ICMP, IP_IN_IP, TCP, GRE = 1, 4, 6, 47
DONT_FRAGMENT, FIRST_TTL = 0x4000, 64


@inner
def protocol(data, at):
    return get8(data, at + 9)


@inner
def dscp(data, at):
    return get8(data, at + 1) >> 2


@inner
def set_dscp(data, at, value):
    """Keeps the ECN bits, and mends the checksum."""
    old, word = get32(data, at), get32(data, at + 8)
    new = old & 0xFF03FFFF | value << 18
    put32(data, at, new)
    put32(data, at + 8, word & 0xFFFF0000 | fold((~word & 0xFFFF) + (~old >> 16 & 0xFFFF) + (new >> 16)) ^ 0xFFFF)


@inner
def is_sound(data, at, end):
    """Whether an IPv4 packet without options and with a good header checksum runs from `at` to `end`."""
    if end - at < IP_BYTES or get8(data, at) != 0x45 or get16(data, at + 2) != end - at:
        return False
    total = raw32(data, at) + raw32(data, at + 4) + raw32(data, at + 8) + raw32(data, at + 12) + raw32(data, at + 16)
    return total % 0xFFFF == 0


@inner
def five_tuple_hash(addresses, ports, carried):
    return mix(wrapping_product(addresses, 0x2545F4914F6CDD1D) ^ (ports << 8 | carried))


@inner
def flow_hash(data, at):
    """Of the addresses and the protocol, and of the ports if this header is TCP's."""
    ports = get32(data, at + IP_BYTES) if protocol(data, at) == TCP else 0
    return five_tuple_hash(get64(data, at + 12), ports, protocol(data, at))


@inner
def ttl(data, at):
    return get8(data, at + 8)


@inner
def lower_ttl(data, at, hops):
    """Takes that many off the TTL, and mends the checksum."""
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
def tcp_checksum_holds(data, at, end):
    """The addresses lie just before the segment, so one sum covers them and it. It is taken in the machine's order."""
    total, rest = TCP + end - at - IP_BYTES, at + SMALLEST_PROBE_BYTES
    if rest < end:
        total += word_sum(data, rest, end - rest)
    total <<= 8
    for offset in range(12, SMALLEST_PROBE_BYTES, 4):
        total += raw32(data, at + offset)
    return total % 0xFFFF == 0


@inner
def payload_start(data, at):
    return at + IP_BYTES + 4 * (get8(data, at + IP_BYTES + 12) >> 4)
