"""A host: its kernel answers a segment for a closed port with a reset, at once unless it is stalled. So does a
switch's, behind a policer."""

import math

from hopsight.base.jit import inner
from hopsight.wire.octets import fold, get8, get16, get32, mix, put8, put16, put32, word_sum
from hopsight_lab.network.dataplane.conditions import event_in, is_over_limit, is_processor_swamped, policed_by
from hopsight_lab.network.dataplane.dice import between, fraction, happens, later
from hopsight_lab.network.dataplane.headers import (
    ICMP,
    IP_BYTES,
    TCP,
    TCP_BYTES,
    payload_start,
    tcp_checksum_holds,
    write_ip,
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
RESET_BYTES = IP_BYTES + TCP_BYTES
SHORTEST_STALL_S, LONGEST_STALL_S = 0.1, 5.0
CALM_TICKS_PER_S = 16
ICMP_BYTES, LONGEST_ICMP_BYTES, HOST_PROHIBITED, NETWORK_CONTROL = 8, 576, 0x030A, 0xC0


@inner
def _write_reset(frame, at, end):
    """Puts the answer to the segment at `at` at the start of the frame, as RFC 9293 and Linux have it."""
    tcp = at + IP_BYTES
    source, target, flags = get32(frame, at + 12), get32(frame, at + 16), get8(frame, tcp + 13)
    ports = get16(frame, tcp + 2) << 16 | get16(frame, tcp)
    if flags & ACK:
        sequence, acknowledged, control = get32(frame, tcp + 8), 0, 0x5000 | RST
    else:
        taken = end - payload_start(frame, at) + (flags & SYN != 0) + (flags & FIN != 0)
        sequence, acknowledged, control = 0, (get32(frame, tcp + 4) + taken) & 0xFFFFFFFF, 0x5000 | RST | ACK
    checksum = fold(source + target + TCP + TCP_BYTES + ports + sequence + acknowledged + control) ^ 0xFFFF
    write_ip(frame, 0, RESET_BYTES, get8(frame, at + 1) & 0xFC, TCP, target, source)
    put32(frame, 20, ports)
    put32(frame, 24, sequence)
    put32(frame, 28, acknowledged)
    put32(frame, 32, control << 16)
    put32(frame, 36, checksum << 16)


@inner
def _write_rejection(frame, at, end):
    """The same for an ICMP error, which quotes as much as Linux's does and has its DSCP. Returns its length."""
    source, target, front = get32(frame, at + 12), get32(frame, at + 16), IP_BYTES + ICMP_BYTES
    quoted = min(end - at, LONGEST_ICMP_BYTES - front)
    for turn in range(quoted):  # the two places overlap
        offset = turn if at > front else quoted - 1 - turn
        put8(frame, front + offset, get8(frame, at + offset))
    write_ip(frame, 0, front + quoted, NETWORK_CONTROL, ICMP, target, source)
    put32(frame, IP_BYTES, HOST_PROHIBITED << 16)
    put32(frame, IP_BYTES + 4, 0)
    put16(frame, IP_BYTES + 2, fold(word_sum(frame, IP_BYTES, ICMP_BYTES + quoted)) ^ 0xFFFF)
    return front + quoted


@inner
def _free_at(host, now):
    """Now, or the end of the stall that this host is in. Its stalls follow from its own dice alone."""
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
    return is_bare and not get8(frame, at + IP_BYTES + 13) & RST and tcp_checksum_holds(frame, at, current.end)


@inner
def answer_as_switch(net, here):
    """Turns a probe for the switch's own address into its reset. False, with the fate noted, if none is sent."""
    current, limit = net.current[0], policed_by(net, here, PROCESSOR_LIMIT)
    if limit != NONE or is_processor_swamped(net, here) or not _is_due_a_reset(net.frame, current):
        blame(net, HOST_DROPPED, NONE, limit)
        return False
    _write_reset(net.frame, current.start, current.end)
    become_reply(current)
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
        index = event_in(net, nic, slot)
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
            become_reply(current)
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
    become_reply(current)
    return leaves_at


@inner
def become_reply(current):
    current.start, current.innermost, current.end, current.leg = 0, 0, RESET_BYTES, REPLY_LEG
