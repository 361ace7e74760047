"""What a faulty switch does to a packet. A fault knows ports, chips and headers, never what kind of probe it has."""

from hopsight.base.jit import inner
from hopsight.wire.layout import is_ipv6
from hopsight.wire.octets import fold, get16, mix, put16
from hopsight_lab.network.dataplane.conditions import event_in, frame_bytes, queue_of, takes_family
from hopsight_lab.network.dataplane.dice import fraction, happens, is_in_burst, roll
from hopsight_lab.network.dataplane.headers import TCP, dscp, flow_hash, header_bytes, payload_start, protocol
from hopsight_lab.network.dataplane.routing import link_to
from hopsight_lab.network.dataplane.tables import ACROSS, ANY, BLACKHOLE, CORRUPTION, CUTS_THROUGH, DOWN, LOSS, NONE


@inner
def _goes_that_way(net, fault, here, behind, ahead):
    tier = net.nodes[here].tier
    from_above, to_below = net.nodes[behind].tier < tier, ahead != NONE and net.nodes[ahead].tier >= tier
    if fault.direction == ANY:
        return True
    if fault.direction == ACROSS:
        return to_below and not from_above
    return (to_below if fault.at_egress else from_above) == (fault.direction == DOWN)


@inner
def _has_payload(net):
    current = net.current[0]
    return protocol(net.frame, current.innermost) == TCP and payload_start(net.frame, current.innermost) < current.end


@inner
def member_taken(net, here, flow, members):
    """The member of a bundle that a flow takes. A bundle hashes the outermost header, so all of one prober's loopbacks
    take the same member."""
    return (mix(flow ^ net.nodes[here].seed) >> 8 & 0xFFFFFFFF) * members >> 32


@inner
def is_on_way(net, fault, here, behind, ahead, now):
    """Whether the packet passes the fault's place just now. `ahead` is NONE for a packet that the switch will not send
    on, which only an ingress fault can hit."""
    neighbour = ahead if fault.at_egress else behind
    return (
        neighbour != NONE
        and (fault.every == 0 or (now - fault.started_at) % fault.every < fault.active)
        and _goes_that_way(net, fault, here, behind, ahead)
        and (fault.peer == NONE or fault.peer == neighbour)
        and (fault.chip == NONE or fault.chip == net.links[link_to(net, here, neighbour)].chip)
    )


@inner
def _matches(net, fault, here, behind, ahead, start, now):
    return (
        is_on_way(net, fault, here, behind, ahead, now)
        and (fault.members == 0 or member_taken(net, here, flow_hash(net.frame, start), fault.members) == fault.member)
        and net.current[0].end - start >= fault.min_bytes
        and fault.queues & queue_of(dscp(net.frame, start)) != 0
        and takes_family(fault, is_ipv6(net.frame, start))
        and (fault.kind != CORRUPTION or _has_payload(net))
    )


@inner
def hits(net, fault, size, flow, wire_at):
    if fault.kind == BLACKHOLE:
        return fraction(mix(flow ^ fault.seed)) < fault.rate
    if fault.spells_per_s:
        return is_in_burst(fault, mix(fault.seed), wire_at)
    return happens(net, fault.rate * (frame_bytes(size) / frame_bytes(fault.per_bytes) if fault.per_bytes else 1.0))


@inner
def strike(net, here, behind, ahead, leaving_at, now):
    """The index of the fault that hits the packet on its way through, or NONE. A drop wins over a corruption."""
    current, struck, slot = net.current[0], NONE, 0
    while net.nodes[here].events >> slot:
        index, slot = event_in(net, here, slot), slot + 1
        if index == NONE or index == net.probe[0].event:
            continue
        fault = net.events[index]
        start = leaving_at if fault.at_egress else current.start
        if fault.kind > CORRUPTION or not _matches(net, fault, here, behind, ahead, start, now):
            continue
        net.matched[index] += 1
        if hits(net, fault, current.end - start, flow_hash(net.frame, current.innermost), current.wire_at):
            if struck != NONE:
                net.overtaken[struck] += 1
            if fault.kind != CORRUPTION:
                return index
            struck = index
    return struck


@inner
def is_dead(net, here, now):
    is_so, slot = False, 0
    while net.nodes[here].events >> slot:
        index, slot = event_in(net, here, slot), slot + 1
        if index != NONE and net.events[index].is_dead:
            death = net.events[index]
            is_so = is_so or death.every == 0 or (now - death.started_at) % death.every < death.active
    return is_so


@inner
def eats_copy(net, here, fault, now):
    """Whether the drop takes the packet's copy too. A dead switch mirrors nothing, whichever of its faults the drop is
    put down to."""
    return net.events[fault].eats_mirror != 0 or is_dead(net, here, now)


@inner
def only_damages(net, here, fault):
    """Whether the fault only damages the frame, which then goes on. Bit errors spoil the frame check, which a
    cut-through switch reads only when the frame is on its way."""
    return (
        net.nodes[here].traits & CUTS_THROUGH != 0
        and fault.kind == LOSS
        and fault.per_bytes != 0
        and not fault.eats_mirror
    )


@inner
def damage(net):
    """Flips a bit that no switch routes by: in the payload or, failing that, in TCP's window."""
    if _has_payload(net):
        corrupt(net, False)
    else:
        window = net.current[0].innermost + header_bytes(net.frame, net.current[0].innermost) + 14
        put16(net.frame, window, get16(net.frame, window) ^ 1 << roll(net) % 16)
    net.current[0].is_damaged = True


@inner
def corrupt(net, keeps_checksum):
    """Flips one payload bit. To keep the checksum, another word of the payload changes by the opposite amount."""
    frame, current = net.frame, net.current[0]
    start = payload_start(frame, current.innermost)
    words = (current.end - start) // 2
    word = roll(net) % words
    before = get16(frame, start + 2 * word)
    after = before ^ 1 << roll(net) % 16
    put16(frame, start + 2 * word, after)
    if keeps_checksum:
        other = start + 2 * ((word + 1 + roll(net) % (words - 1)) % words)
        put16(frame, other, fold(get16(frame, other) + before + (after ^ 0xFFFF)))
