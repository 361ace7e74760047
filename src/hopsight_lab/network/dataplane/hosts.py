"""A host: its kernel answers a segment for a closed port with a reset, at once unless it is stalled. So does a
switch's, behind a policer."""

import math

from hopsight.base.jit import inner
from hopsight.wire.layout import IPV6, is_ipv6
from hopsight.wire.octets import fold, get8, get16, get32, mix, put8, put16, put32, word_sum
from hopsight_lab.network.dataplane.conditions import event_for_packet, is_over_limit, is_processor_swamped, policed_by
from hopsight_lab.network.dataplane.dice import between, fraction, happens, later
from hopsight_lab.network.dataplane.headers import (
    ICMP,
    ICMPV6,
    IP_BYTES,
    TCP,
    TCP_BYTES,
    dscp,
    flow_hash,
    header_bytes,
    ipv6_at,
    ipv6_sum,
    payload_start,
    tcp_checksum_holds,
    write_ip,
    write_ipv6,
)
from hopsight_lab.network.dataplane.routing import link_to
from hopsight_lab.network.dataplane.tables import (
    ANSWERED,
    CORRUPTED_DROPPED,
    EVENTS_PER_NODE,
    FIRST_ADDRESS,
    HOST_DROPPED,
    HOST_FIREWALL,
    HOST_JITTER,
    HOST_POLICER,
    NONE,
    PROCESSOR_LIMIT,
    REPLY_LEG,
)
from hopsight_lab.network.dataplane.truth import blame

FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
RESET_BYTES, LONGEST_RESET_BYTES = IP_BYTES + TCP_BYTES, IPV6.header_bytes + TCP_BYTES
SHORTEST_STALL_S, LONGEST_STALL_S = 0.1, 5.0
CALM_TICKS_PER_S = 16
ICMP_BYTES, LONGEST_ICMP_BYTES, HOST_PROHIBITED, NETWORK_CONTROL = 8, 576, 0x030A, 0xC0
LONGEST_ICMPV6_BYTES, PROHIBITED = 1280, 0x0101


@inner
def _write_reset(frame, at, end):
    """Puts the answer to the segment at `at` at the start of the frame, as RFC 9293 and Linux have it."""
    tcp = at + header_bytes(frame, at)
    flags = get8(frame, tcp + 13)
    ports = get16(frame, tcp + 2) << 16 | get16(frame, tcp)
    if flags & ACK:
        sequence, acknowledged, control = get32(frame, tcp + 8), 0, 0x5000 | RST
    else:
        taken = end - payload_start(frame, at) + (flags & SYN != 0) + (flags & FIN != 0)
        sequence, acknowledged, control = 0, (get32(frame, tcp + 4) + taken) & 0xFFFFFFFF, 0x5000 | RST | ACK
    if is_ipv6(frame, at):
        label = mix(flow_hash(frame, at)) & 0xFFFFF  # Linux has one for each flow
        _turn_round(frame, at, LONGEST_RESET_BYTES, dscp(frame, at) << 2, label, TCP)
        _write_tcp(frame, IPV6.header_bytes, ports, sequence, acknowledged, control, 0)
        put16(frame, IPV6.header_bytes + 16, ipv6_sum(frame, 0, LONGEST_RESET_BYTES) ^ 0xFFFF)
        return
    source, target = get32(frame, at + 12), get32(frame, at + 16)
    checksum = fold(source + target + TCP + TCP_BYTES + ports + sequence + acknowledged + control) ^ 0xFFFF
    write_ip(frame, 0, RESET_BYTES, get8(frame, at + 1) & 0xFC, TCP, target, source)
    _write_tcp(frame, IP_BYTES, ports, sequence, acknowledged, control, checksum)


@inner
def _write_tcp(frame, at, ports, sequence, acknowledged, control, checksum):
    put32(frame, at, ports)
    put32(frame, at + 4, sequence)
    put32(frame, at + 8, acknowledged)
    put32(frame, at + 12, control << 16)
    put32(frame, at + 16, checksum << 16)


@inner
def _turn_round(frame, at, length, tos, label, carried):
    """Starts the frame with an IPv6 header for an answer to the one at `at`."""
    source, target = ipv6_at(frame, at + IPV6.source_at), ipv6_at(frame, at + IPV6.destination_at)
    write_ipv6(frame, 0, length, tos, label, carried, target, source)


@inner
def _write_rejection(frame, at, end):
    """The same for an ICMP error, which quotes as much as Linux's does and has its DSCP. Returns its length."""
    icmp, is_six = header_bytes(frame, at), is_ipv6(frame, at)
    front = icmp + ICMP_BYTES
    quoted = min(end - at, (LONGEST_ICMPV6_BYTES if is_six else LONGEST_ICMP_BYTES) - front)
    for turn in range(quoted):  # the two places overlap
        offset = turn if at > front else quoted - 1 - turn
        put8(frame, front + offset, get8(frame, at + offset))
    put32(frame, icmp, (PROHIBITED if is_six else HOST_PROHIBITED) << 16)
    put32(frame, icmp + 4, 0)
    if is_six:
        _turn_round(frame, front, front + quoted, 0, 0, ICMPV6)
        put16(frame, icmp + 2, ipv6_sum(frame, 0, front + quoted) ^ 0xFFFF)
    else:
        write_ip(frame, 0, front + quoted, NETWORK_CONTROL, ICMP, get32(frame, front + 16), get32(frame, front + 12))
        put16(frame, icmp + 2, fold(word_sum(frame, icmp, ICMP_BYTES + quoted)) ^ 0xFFFF)
    return front + quoted


@inner
def _free_at(host, now):
    """When the host can answer: now, or at the end of the stall that it is in. Its stalls follow from its own dice
    alone."""
    while now >= host.busy_until:
        host.dice = later(host.dice, 1)
        bits = mix(host.dice)
        host.busy_from = host.busy_until - host.mean_gap * math.log1p(-fraction(bits))
        host.busy_until = host.busy_from + SHORTEST_STALL_S + (LONGEST_STALL_S - SHORTEST_STALL_S) * fraction(mix(bits))
    return now if now < host.busy_from else host.busy_until


@inner
def calm_ticks(time):
    """A time in 32 bits. Of two times, the one with fewer of these is the earlier."""
    return int(min(max(time * CALM_TICKS_PER_S, 0.0), 2.0**32 - 1))


@inner
def _is_due_a_reset(frame, current):
    at = current.start
    is_bare = at == current.innermost
    return (
        is_bare
        and not get8(frame, at + header_bytes(frame, at) + 13) & RST
        and tcp_checksum_holds(frame, at, current.end)
    )


@inner
def answer_as_switch(net, here):
    """Turns a probe for the switch's own address into its reset. False, with the fate noted, if none is sent."""
    current, limit = net.current[0], policed_by(net, here, PROCESSOR_LIMIT)
    if limit != NONE or is_processor_swamped(net, here) or not _is_due_a_reset(net.frame, current):
        blame(net, HOST_DROPPED, NONE, limit)
        return False
    _write_reset(net.frame, current.start, current.end)
    become_reply(net)
    return True


@inner
def answer(net, nic, now):
    """Turns the probe into its reset, and says when that leaves: infinity for never, with the fate noted."""
    frame, current, probe = net.frame, net.current[0], net.probe[0]
    at = current.start
    if not _is_due_a_reset(frame, current):
        if probe.fate != CORRUPTED_DROPPED:
            blame(net, HOST_DROPPED, NONE, NONE)
        return math.inf
    node, host = net.nodes[nic], net.hosts[nic - net.settings[0].first_nic]
    place = 0 if net.settings[0].is_listed else node.address - FIRST_ADDRESS
    leaves_at, calm = _free_at(host, now), net.calm_hosts[place]
    calm.tor, calm.link, calm.until = node.switch, link_to(net, node.switch, nic), calm_ticks(host.busy_from)
    for slot in range(EVENTS_PER_NODE if node.events else 0):
        index = event_for_packet(net, nic, slot)
        if index == NONE:
            continue
        trouble = net.events[index]
        if trouble.kind == HOST_JITTER:
            current.queued_s += between(net, 0.0, trouble.most_delay)
            continue
        if trouble.kind == HOST_FIREWALL:
            blame(net, HOST_DROPPED, NONE, index)
            if leaves_at > now or is_over_limit(net, nic, slot, trouble):
                return math.inf
            length = _write_rejection(frame, at, current.end)
            become_reply(net)
            current.end = length
            return now
        if is_over_limit(net, nic, slot, trouble) if trouble.kind == HOST_POLICER else happens(net, trouble.rate):
            blame(net, HOST_DROPPED, NONE, index)
            return math.inf
        delayed_to = now + between(net, trouble.least_delay, trouble.most_delay)
        if delayed_to > leaves_at and probe.fate == ANSWERED:
            probe.event = index
        leaves_at = max(leaves_at, delayed_to)
    _write_reset(frame, at, current.end)
    become_reply(net)
    return leaves_at


@inner
def become_reply(net):
    current = net.current[0]
    current.start, current.innermost, current.leg = 0, 0, REPLY_LEG
    current.end = header_bytes(net.frame, 0) + TCP_BYTES
