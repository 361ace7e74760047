"""Finding the mirrored frame in ERSPAN I, II or III, and the innermost packet in that frame."""

from hopsight.base.jit import step
from hopsight.wire.layout import IPV4, IPV6, carries, destination_of, is_ipv6, source_of
from hopsight.wire.octets import get8, get16, get32, get64
from hopsight.wire.probe import GRE

GRE_CHECKSUM, GRE_KEY, GRE_SEQUENCE = 0x8000, 0x2000, 0x1000
ERSPAN_1_OR_2, ERSPAN_3 = 0x88BE, 0x22EB
BRIDGED = 0x6558  # a bare frame. It counts as type 1, or as type 2 if GRE numbers it
# NVIDIA's Spectrum chips. SONiC's Everflow tests show that the frame follows 22 bytes, but not what those hold,
# so such a copy counts as type 1.
SPECTRUM, SPECTRUM_BYTES = 0x8949, 22
ETHERNET_BYTES, VLAN = 14, 0x8100
IPV6_FRAGMENT = 44
IPV6_EXTENSIONS = (0, 43, IPV6_FRAGMENT, 60)  # the others are hop-by-hop options, routing and destination options
MAC_MASK = (1 << 48) - 1


@step
def find_gre(data, at, end):
    """Where the GRE header of the packet at `at` starts, or 0; and the `address_number` of its source.
    A first fragment is a short copy, and a later one is none."""
    if at + IPV6.header_bytes <= end and is_ipv6(data, at):
        following, gre = get8(data, at + IPV6.protocol_at), at + IPV6.header_bytes
        while following in IPV6_EXTENSIONS and gre + 8 <= end:
            if following == IPV6_FRAGMENT and get16(data, gre + 2) >> 3:
                return 0, 0
            following, gre = get8(data, gre), gre + 8 + 8 * get8(data, gre + 1)
        return gre * (following == GRE), source_of(IPV6, data, at)
    if at + IPV4.header_bytes > end or get8(data, at) >> 4 != IPV4.version or get8(data, at + IPV4.protocol_at) != GRE:
        return 0, 0
    gre = at + 4 * (get8(data, at) & 15)
    return gre * (gre >= at + IPV4.header_bytes and not get16(data, at + 6) & 0x1FFF), source_of(IPV4, data, at)


@step
def _after_gre(data, gre):
    flags = get16(data, gre)
    return gre + 4 + 4 * ((flags & GRE_CHECKSUM != 0) + (flags & GRE_KEY != 0) + (flags & GRE_SEQUENCE != 0))


@step
def read_gre(data, gre, end):
    """Reads a GRE header. Returns the ERSPAN type (0 if this is no copy of an Ethernet frame), the sequence number (-1
    without one) and where the frame starts."""
    nothing = (0, -1, 0)
    if gre + 4 > end:
        return nothing
    flags, protocol, header = get16(data, gre), get16(data, gre + 2), _after_gre(data, gre)
    if flags & ~(GRE_CHECKSUM | GRE_KEY | GRE_SEQUENCE) or header + ETHERNET_BYTES > end:
        return nothing
    sequence = get32(data, header - 4) if flags & GRE_SEQUENCE else -1
    if protocol == ERSPAN_1_OR_2 and sequence < 0:
        kind, frame = 1, header
    elif protocol == BRIDGED:
        kind, frame = 1 if sequence < 0 else 2, header
    elif protocol == SPECTRUM and sequence < 0:
        kind, frame = 1, header + SPECTRUM_BYTES
    elif protocol == ERSPAN_1_OR_2 and get8(data, header) >> 4 == 1:
        kind, frame = 2, header + 8
    elif protocol == ERSPAN_3 and get8(data, header) >> 4 == 2 and get8(data, header + 10) & 0x7C == 0:
        kind, frame = 3, header + 12 + 8 * (get8(data, header + 11) & 1)
    else:
        return nothing
    if frame + ETHERNET_BYTES > end:
        return nothing
    return kind, sequence, frame


@step
def read_clock(data, gre):
    """The switch's clock in the ERSPAN III header that follows this GRE header, in tenths of a millisecond; 0 if its
    unit is not standard."""
    header = _after_gre(data, gre)
    clock, granularity = get32(data, header + 4), get8(data, header + 11) >> 1 & 3
    if granularity == 0:
        return clock
    return clock // 1000 if granularity == 1 else clock // 100_000 if granularity == 2 else 0


@step
def says_egress(data, gre):
    """The direction bit of the ERSPAN III header that follows this GRE header."""
    return get8(data, _after_gre(data, gre) + 11) & 8 != 0


@step
def destination_mac(data, frame):
    return get64(data, frame) >> 16 & MAC_MASK


@step
def source_mac(data, frame):
    return get64(data, frame + 4) & MAC_MASK


@step
def packet_in(data, frame):
    """Where an Ethernet frame's packet starts. Its type is in the two bytes before."""
    return frame + ETHERNET_BYTES + 4 * (get16(data, frame + ETHERNET_BYTES - 2) == VLAN)


@step
def holds_ipv6(data, frame, end):
    return packet_in(data, frame) <= end and get16(data, packet_in(data, frame) - 2) == IPV6.ether_type


@step
def read_frame(layout, data, frame, end):
    """Where the innermost packet starts (`end` if there is none of that family), the layers of IP-in-IP around it, and
    the `address_number` of the outermost destination."""
    at = packet_in(data, frame)
    if at + layout.header_bytes > end or get16(data, at - 2) != layout.ether_type:
        return end, 0, 0
    destination, layers = destination_of(layout, data, at), 0
    while at + layout.header_bytes <= end and carries(layout, data, at, layout.tunnel):
        at, layers = at + layout.header_bytes, layers + 1
    return at, layers, destination
