"""Copies that cross the fabric on their way to the analyzers, and meet its faults and full queues as any packet does.

The analyzers are beside the probers. GRE has no ports, so all of one switch's copies are one flow, and take one path.
"""

from hopsight.base.jit import inner, signed
from hopsight_lab.network.dataplane.conditions import event_in, is_full, takes_family
from hopsight_lab.network.dataplane.delivery import ANYCAST_ADDRESS, copy_size
from hopsight_lab.network.dataplane.dice import happens
from hopsight_lab.network.dataplane.faults import hits, is_on_way, member_taken
from hopsight_lab.network.dataplane.headers import GRE, five_tuple_hash
from hopsight_lab.network.dataplane.rerouting import steer
from hopsight_lab.network.dataplane.routing import is_made_up, link_to
from hopsight_lab.network.dataplane.tables import (
    BLACKHOLE,
    COPIES_IN_BAND,
    DEFAULT_QUEUE,
    FAULTY,
    NONE,
    PORT_EVENTS,
)


@inner
def _nearest_prober(net, switch):
    shape, nearest = net.settings[0], 0
    for prober in range(len(net.wire_free_at) if shape.is_listed else 0):
        distances = net.listed.distances[switch]
        nearest = prober if distances[shape.first_nic + prober] < distances[shape.first_nic + nearest] else nearest
    return shape.first_prober + nearest


@inner
def _is_dropped(net, here, behind, ahead, is_over_ipv6, size, flow, wire_at, now):
    """Whether a copy that crosses the fabric is dropped at this switch. `behind` is NONE at the switch that made the
    copy, where it passes no ingress port."""
    congested, slot = net.links[link_to(net, here, ahead)].congested, 0
    while net.nodes[here].events >> slot:
        index, is_congestion, slot = event_in(net, here, slot), congested >> slot & 1, slot + 1
        if index == NONE or not net.events[index].queues & DEFAULT_QUEUE:
            continue
        event = net.events[index]
        if is_congestion and is_full(event, link_to(net, here, ahead), wire_at) and happens(net, event.drop):
            return True
        if (
            event.kind <= BLACKHOLE
            and is_on_way(net, event, here, behind, ahead, now)
            and (event.members == 0 or member_taken(net, here, flow, event.members) == event.member)
            and size >= event.min_bytes
            and takes_family(event, is_over_ipv6)
            and hits(net, event, size, flow, wire_at)
        ):
            return True
    return False


@inner
def is_lost_in_band(net, copy, wire_at, now):
    here, behind = signed(copy.switch), signed(NONE)
    if not net.nodes[here].traits & COPIES_IN_BAND:
        return False
    goal, size = _nearest_prober(net, here), copy_size(copy, copy.length)
    flow, net.current[0].open_to = five_tuple_hash(signed(copy.address) << 32 | ANYCAST_ADDRESS, 0, GRE), NONE
    is_over_ipv6 = is_made_up(copy.address)
    while here != goal:
        ahead = signed(steer(net, here, goal, flow))
        is_troubled = net.nodes[here].traits & (FAULTY | PORT_EVENTS)
        if ahead == NONE or (
            is_troubled and _is_dropped(net, here, behind, ahead, is_over_ipv6, size, flow, wire_at, now)
        ):
            return True
        here, behind = ahead, here
    return False
