"""What a faulty switch does to a packet. A fault knows ports, chips and headers, never what kind of probe it has."""

from hopsight.jit import inner
from hopsight.lab.network.dataplane.dice import fraction, happens, roll
from hopsight.lab.network.dataplane.headers import flow_hash, payload_start
from hopsight.lab.network.dataplane.routing import link_to
from hopsight.lab.network.dataplane.tables import ACROSS, ANY, BLACKHOLE, CORRUPTION, DOWN, EVENTS_PER_NODE, NONE
from hopsight.wire.octets import fold, get16, mix, put16


@inner
def event_in(net, node, slot):
    """The index of the event in one of a node's slots, or NONE."""
    return net.node_events[node * EVENTS_PER_NODE + slot] if net.nodes[node].events >> slot & 1 else NONE


@inner
def _goes_that_way(net, fault, here, behind, ahead):
    tier = net.nodes[here].tier
    from_above, to_below = net.nodes[behind].tier < tier, net.nodes[ahead].tier > tier
    if fault.direction == ANY:
        return True
    if fault.direction == ACROSS:
        return to_below and not from_above
    return (to_below if fault.at_egress else from_above) == (fault.direction == DOWN)


@inner
def _matches(net, fault, here, behind, ahead, leaving_at, now):
    current = net.current[0]
    neighbour, start = (ahead, leaving_at) if fault.at_egress else (behind, current.start)
    return (
        (fault.every == 0 or (now - fault.started_at) % fault.every < fault.active)
        and _goes_that_way(net, fault, here, behind, ahead)
        and (fault.peer == NONE or fault.peer == neighbour)
        and (fault.chip == NONE or fault.chip == net.links[link_to(net, here, neighbour)].chip)
        and current.end - start >= fault.min_bytes
        and (fault.kind != CORRUPTION or payload_start(net.frame, current.innermost) < current.end)
    )


@inner
def strike(net, here, behind, ahead, leaving_at, now):
    """The index of the fault that hits the packet on its way through, or NONE. A drop wins over a corruption."""
    struck = NONE
    for slot in range(EVENTS_PER_NODE):
        index = event_in(net, here, slot)
        if index == NONE:
            continue
        fault = net.events[index]
        if fault.kind > CORRUPTION or not _matches(net, fault, here, behind, ahead, leaving_at, now):
            continue
        net.matched[index] += 1
        if fault.kind == BLACKHOLE:
            hit = fraction(mix(flow_hash(net.frame, net.current[0].innermost) ^ fault.seed)) < fault.rate
        else:
            hit = happens(net, fault.rate)
        if hit and fault.kind != CORRUPTION:
            return index
        if hit:
            struck = index
    return struck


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
