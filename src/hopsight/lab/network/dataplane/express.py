"""The quick way for a train of unmarked probes: all of them through one stage, and then all through the next.

It only finds out which probes meet nothing but healthy switches and a host that answers at once. Every other one is
left untouched for `forwarding`, which gives the same results for these too.
"""

import numpy as np

from hopsight.jit import inner, signed
from hopsight.lab.network.dataplane.headers import (
    IP_BYTES,
    TCP,
    dscp,
    five_tuple_hash,
    is_sound,
    protocol,
    tcp_checksum_holds,
    ttl,
)
from hopsight.lab.network.dataplane.hosts import RST
from hopsight.lab.network.dataplane.memory import expect
from hopsight.lab.network.dataplane.routing import choose, destination
from hopsight.lab.network.dataplane.tables import NONE
from hopsight.wire.octets import get16, get32

TIERS = 4  # of switches between a prober and a host
READ_AHEAD_BYTES = 1024


@inner
def _read_headers(net, data, at, size, count, own_address):
    """Notes the node that each packet is for, if it is an unmarked segment that a host would answer."""
    lane, mark = net.lane, net.settings[0].dscp
    for packet in range(count):
        expect(data, at + READ_AHEAD_BYTES)
        plain = (
            is_sound(data, at, at + size)
            and (protocol(data, at) == TCP)
            & (dscp(data, at) != mark)
            & (ttl(data, at) > TIERS)
            & (get32(data, at + 12) == own_address)
            & (get16(data, at + IP_BYTES + 12) & (0xF000 | RST) == 0x5000)
            and tcp_checksum_holds(data, at, at + size)
        )
        lane.addresses[packet], lane.ports[packet] = get32(data, at + 16) * plain, get32(data, at + IP_BYTES)
        at += size


@inner
def _find_hosts(net, count, now):
    """Keeps the packets for NICs that are neither stalled nor in an event. In a loop this short, misses overlap."""
    lane, first_nic, nics = net.lane, net.settings[0].first_nic, len(net.hosts)
    for packet in range(count):
        nic = destination(net, lane.addresses[packet]) - first_nic
        is_nic = (nic >= 0) & (nic < nics)
        row = np.uint32(nic * is_nic)
        node = net.nodes[np.uint32(first_nic + row)]
        ready = is_nic & (now < net.hosts[row].busy_from) & (node.events == 0)
        lane.nics[packet], lane.tors[packet] = nic if ready else NONE, node.switch


@inner
def _hash_flows(lane, count, own_address):
    for packet in range(count):
        address, ports = lane.addresses[packet], lane.ports[packet]
        lane.flows_out[packet] = five_tuple_hash(own_address << 32 | address, ports, TCP)
        lane.flows_back[packet] = five_tuple_hash(
            address << 32 | own_address, (ports & 0xFFFF) << 16 | ports >> 16, TCP
        )


@inner
def _follow_paths(net, count, sender):
    """Each switch chooses the next, down to the host and up again. Keeps the packets that meet no event."""
    lane, nodes, shape = net.lane, net.nodes, net.settings[0]
    borders, planes, spines, first_leaf = shape.borders, shape.planes, shape.spines_per_plane, shape.first_leaf
    prober = nodes[sender]
    for packet in range(count):
        out, back, tor = lane.flows_out[packet], lane.flows_back[packet], nodes[np.uint32(lane.tors[packet])]
        pod_leaves = first_leaf + tor.pod * planes
        border = nodes[np.uint32(choose(prober, out, borders))]
        spine = nodes[np.uint32(borders + choose(border, out, planes * spines))]
        leaf = nodes[np.uint32(pod_leaves + spine.plane)]
        plane_back = choose(tor, back, planes)
        leaf_back = nodes[np.uint32(pod_leaves + plane_back)]
        spine_back = nodes[np.uint32(borders + plane_back * spines + choose(leaf_back, back, spines))]
        border_back = nodes[np.uint32(choose(spine_back, back, borders))]
        on_the_way_out = border.events | spine.events | leaf.events | tor.events
        if on_the_way_out | leaf_back.events | spine_back.events | border_back.events:
            lane.nics[packet] = NONE


@inner
def clear_scouts(net, sender, data, at, size, count, now):
    """Leaves in `lane.nics` the NIC of each packet whose way there and back is clear, and NONE for the others."""
    own_address = signed(net.nodes[sender].address)
    _read_headers(net, data, at, size, count, own_address)
    _find_hosts(net, count, now)
    _hash_flows(net.lane, count, own_address)
    _follow_paths(net, count, sender)
