"""Faulty switches on the express way. A packet stays on it if each fault's draw, made in its turn, spares it."""

import numpy as np

from hopsight.base.jit import inner, signed
from hopsight_lab.network.dataplane.conditions import event_in, takes_family
from hopsight_lab.network.dataplane.faults import hits, is_on_way
from hopsight_lab.network.dataplane.forwarding import DISPATCH_EVERY
from hopsight_lab.network.dataplane.tables import CORRUPTION, LOSS, NONE


@inner
def note_crossing(net, packet, packets, way, sizes, queues):
    """Notes that so many packets cross a faulty switch. `way` is the node behind, the switch and the node ahead.
    `sizes` and `queues` are at its ingress and its egress. A packet's crossings must be noted together, and in their
    order."""
    lane = net.lane[0]
    crossing, lane.crossings = net.crossings[np.uint32(lane.crossings)], lane.crossings + 1
    crossing.packet, crossing.packets = packet, packets
    crossing.behind, crossing.switch, crossing.ahead = way
    crossing.size_in, crossing.size_out = sizes
    crossing.queue_in, crossing.queue_out = queues


@inner
def list_risks(net, count, now):
    """Lists for each packet the losses that could hit it. One that meets any other fault is no longer clear."""
    lane, risks, first, before = net.lane[0], 1, 1, NONE
    for packet in range(count):
        lane.first_risks[packet] = lane.end_risks[packet] = 0
    for crossing in net.crossings[: lane.crossings]:
        here, slot, is_plain = signed(crossing.switch), 0, True
        first, before = first if crossing.packet == before else risks, signed(crossing.packet)
        while net.nodes[here].events >> slot:
            index, slot = event_in(net, here, slot), slot + 1
            if index == NONE or net.events[index].kind > CORRUPTION:
                continue
            fault = net.events[index]
            is_plain &= fault.kind == LOSS and fault.members == 0
            size = crossing.size_out if fault.at_egress else crossing.size_in
            if (
                size >= fault.min_bytes
                and takes_family(fault, False)
                and fault.queues & (crossing.queue_out if fault.at_egress else crossing.queue_in)
                and is_on_way(net, fault, here, signed(crossing.behind), signed(crossing.ahead), now)
            ):
                net.risks[risks].event, net.risks[risks].packet_bytes = index, size
                risks += 1
        for packet in range(crossing.packet, crossing.packet + crossing.packets):
            lane.first_risks[packet], lane.end_risks[packet] = first, risks
            lane.clear[packet] &= is_plain


@inner
def is_spared(net, packet):
    """Whether every fault spares the packet. If not, the draws are put back for the general way to make again."""
    lane, current = net.lane[0], net.current[0]
    first, end, dice = lane.first_risks[packet], lane.end_risks[packet], current.dice
    if end and current.fresh >= DISPATCH_EVERY:  # those copies' draws come first
        return False
    for number in range(first, end):
        risk = net.risks[number]
        if hits(net, net.events[risk.event], signed(risk.packet_bytes), 0, lane.wire_times[packet]):
            current.dice = dice
            return False
    for number in range(first, end):
        net.matched[net.risks[number].event] += 1
    return True
