"""What sound gear does to a packet: queues that fill, policers, and a prober's own NIC that loses some."""

from hopsight.base.jit import inner
from hopsight.wire.layout import IPV4, IPV6, is_ipv6
from hopsight.wire.octets import get8, mix
from hopsight_lab.network.dataplane.dice import fraction, happens, is_in_burst
from hopsight_lab.network.dataplane.tables import (
    ANY,
    DEFAULT_QUEUE,
    EVENTS_PER_NODE,
    NONE,
    PRIORITY_QUEUE,
    STORAGE_QUEUE,
)

LINK_BITS_PER_S = 100e9
PROCESSOR_PER_S, PROCESSOR_BURST = 100.0, 10.0
FRAMING_BYTES, SMALLEST_FRAME_BYTES, PREAMBLE_AND_GAP_BYTES = 18, 64, 20


@inner
def event_in(net, node, slot):
    """The index of the event in one of a node's slots, or NONE."""
    return net.node_events[node * EVENTS_PER_NODE + slot] if net.nodes[node].events >> slot & 1 else NONE


@inner
def takes_family(event, is_over_ipv6):
    return event.family != (IPV4.version if is_over_ipv6 else IPV6.version)


@inner
def event_for_packet(net, node, slot):
    """The event that `event_in` gives, unless that spares the family of the packet in the frame."""
    index = event_in(net, node, slot)
    return (
        index if index != NONE and takes_family(net.events[index], is_ipv6(net.frame, net.current[0].start)) else NONE
    )


@inner
def has_events(net, link):
    """1 if the link has any events, or else 0. These bits stay in the cache, where the ports' own rows do not."""
    return get8(net.eventful, link >> 3) >> (link & 7) & 1


@inner
def frame_bytes(packet_bytes):
    return max(SMALLEST_FRAME_BYTES, packet_bytes + FRAMING_BYTES)


@inner
def wire_seconds(packet_bytes):
    """The time from one packet to the next, when they are sent together."""
    return (frame_bytes(packet_bytes) + PREAMBLE_AND_GAP_BYTES) * (8 / LINK_BITS_PER_S)


@inner
def is_mark(marks, dscp):
    return marks >> dscp & 1 == 1


@inner
def queue_of(dscp):
    return PRIORITY_QUEUE if dscp == 46 else STORAGE_QUEUE if 26 <= dscp <= 27 else DEFAULT_QUEUE


@inner
def _is_empty(net, bucket, per_second, burst):
    """Whether a token bucket has no room for this packet. Packets reach it a little out of order, so its time is kept
    from going back."""
    if per_second == 0:
        return True
    at = max(bucket.at, net.current[0].wire_at + net.current[0].lag_s)
    spent = max(0.0, bucket.spent - (at - bucket.at) * per_second)
    is_over = spent + 1 > burst
    bucket.at, bucket.spent = at, spent if is_over else spent + 1
    return is_over


@inner
def is_over_limit(net, node, slot, limit):
    return _is_empty(net, net.buckets[node * EVENTS_PER_NODE + slot], limit.per_second, limit.burst)


@inner
def policed_by(net, here, kind):
    """The event of that kind for which a switch drops a packet that is addressed to it, or NONE."""
    for slot in range(EVENTS_PER_NODE):
        index = event_for_packet(net, here, slot)
        if index != NONE and net.events[index].kind == kind and is_over_limit(net, here, slot, net.events[index]):
            return index
    return NONE


@inner
def is_processor_swamped(net, here):
    """Whether the switch's processor drops this packet. Every switch polices what goes to its processor, whatever the
    scenario's events add to that."""
    return _is_empty(net, net.processors[here], PROCESSOR_PER_S, PROCESSOR_BURST)


@inner
def is_full(congestion, link, at):
    return is_in_burst(congestion, mix(congestion.seed + link), at)


@inner
def _paused_s(storm, link, at):
    """Each port has a mean wait of its own. It stops and goes, so a packet waits from a half to one and a half times
    that long, and none overtakes another."""
    bits = mix(storm.seed + link)
    mean_s = storm.least_delay + (storm.most_delay - storm.least_delay) * fraction(bits)
    return mean_s * (1.5 - (at / mean_s + fraction(mix(bits))) % 1.0)


@inner
def pass_queue(net, here, link, queue):
    """The event whose full queue drops the packet at that port, or NONE. A full queue holds those that it keeps."""
    current, slots, slot = net.current[0], net.links[link].congested if has_events(net, link) else 0, 0
    while slots >> slot:
        index = net.node_events[here * EVENTS_PER_NODE + slot]
        congestion = net.events[index]
        if slots >> slot & 1 and congestion.queues & queue:
            net.matched[index] += 1
            if is_full(congestion, link, current.wire_at):
                if happens(net, congestion.drop):
                    return index
                current.queued_s += congestion.queue_s
                if congestion.most_delay:
                    current.queued_s += _paused_s(congestion, link, current.wire_at + current.queued_s)
        slot += 1
    return NONE


@inner
def lost_at_prober(net, prober, direction):
    """The event for which the prober's own NIC drops the packet, or NONE."""
    for slot in range(EVENTS_PER_NODE if net.nodes[prober].events else 0):
        index = event_in(net, prober, slot)
        if index != NONE and (net.events[index].direction == ANY or net.events[index].direction == direction):
            net.matched[index] += 1
            if happens(net, net.events[index].rate):
                return index
    return NONE
