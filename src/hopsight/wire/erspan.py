"""Finding the mirrored frame in ERSPAN I, II or III, and the innermost packet in that frame."""

from hopsight.base.jit import step
from hopsight.wire.octets import get8, get16, get32, get64
from hopsight.wire.probe import GRE, IP_BYTES, IP_IN_IP

GRE_CHECKSUM, GRE_KEY, GRE_SEQUENCE = 0x8000, 0x2000, 0x1000
ERSPAN_1_OR_2, ERSPAN_3 = 0x88BE, 0x22EB
BRIDGED = 0x6558  # a bare frame. It counts as type 1, or as type 2 if GRE numbers it
# NVIDIA's Spectrum chips. SONiC's Everflow tests show that the frame follows 22 bytes, but not what those hold,
# so such a copy counts as type 1.
SPECTRUM, SPECTRUM_BYTES = 0x8949, 22
ETHERNET_BYTES, IPV4, IPV6, VLAN = 14, 0x0800, 0x86DD, 0x8100
MAC_MASK = (1 << 48) - 1


@step
def gre_in(data, at):
    """Where the payload of the IPv4 packet at `at` starts."""
    return at + 4 * (get8(data, at) & 15)


@step
def _after_gre(data, gre):
    flags = get16(data, gre)
    return gre + 4 + 4 * ((flags & GRE_CHECKSUM != 0) + (flags & GRE_KEY != 0) + (flags & GRE_SEQUENCE != 0))


@step
def read_erspan(data, at, end):
    """From an outer IPv4 header: the ERSPAN type (0 if this is no copy of an Ethernet frame), the switch's
    address, the sequence number (-1 without one) and where the frame starts."""
    nothing = (0, 0, -1, 0)
    if at + IP_BYTES > end or get8(data, at) >> 4 != 4 or get8(data, at + 9) != GRE:
        return nothing
    gre = gre_in(data, at)
    if gre < at + IP_BYTES or get16(data, at + 6) & 0x1FFF:  # a first fragment is a short copy
        return nothing
    kind, sequence, frame = read_gre(data, gre, end)
    return (kind, get32(data, at + 12), sequence, frame) if kind else nothing


@step
def read_gre(data, gre, end):
    """From a GRE header: the ERSPAN type, the sequence number and where the frame starts, as for `read_erspan`."""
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
def read_clock(data, at):
    """The switch's clock in the ERSPAN III copy at `at`, in tenths of a millisecond; 0 if its unit is not standard."""
    header = _after_gre(data, gre_in(data, at))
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
def read_frame(data, frame, end):
    """Where the innermost IPv4 packet starts (`end` if there is none), the layers of IP-in-IP around it, and
    the outermost destination."""
    at = frame + ETHERNET_BYTES
    if get16(data, at - 2) == VLAN:
        at += 4
    if at + IP_BYTES > end or get16(data, at - 2) != IPV4:
        return end, 0, 0
    destination, layers = get32(data, at + 16), 0
    while at + IP_BYTES <= end and get8(data, at) == 0x45 and get8(data, at + 9) == IP_IN_IP:
        at, layers = at + IP_BYTES, layers + 1
    return at, layers, destination
