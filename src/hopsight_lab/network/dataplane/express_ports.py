"""The ports with events that the packets of the express way pass: all are listed first, and then tried together."""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from hopsight.base.jit import inner, signed
from hopsight.base.memory import expect
from hopsight_lab.network.dataplane.conditions import has_events, is_full, wire_seconds
from hopsight_lab.network.dataplane.tables import EVENTS_PER_NODE


@inner
def watch(net, watched, packet, packets, queue, switch, link):
    """Adds to the `watched` ports one that so many packets leave by, if it has events. Returns their new number.
    Without a branch, it is written either way."""
    passage = net.watched[np.uint32(watched)]
    passage.packet, passage.packets, passage.queue, passage.switch, passage.link = packet, packets, queue, switch, link
    return watched + has_events(net, link)


@inner
def _list_congestions(net, watched):
    """Each time that a packet meets one goes into the lane. A packet at a port that is shut is no longer clear."""
    lane, met = net.lane[0], np.uint64(0)
    for passage in net.watched[:watched]:
        expect(net.links, signed(passage.link))
        expect(net.node_events, signed(passage.switch) * EVENTS_PER_NODE)
    for passage in net.watched[:watched]:
        port, first = net.links[passage.link], np.uint32(passage.packet)
        slots, stop = signed(port.congested), np.uint32(first + passage.packets)
        if port.shut_by or port.host_trouble:
            for stopped in range(first, stop):
                lane.clear[stopped] = 0
        while slots:
            index = np.uint32(
                net.node_events[np.uint32(signed(passage.switch) * EVENTS_PER_NODE + trailing_zeros(slots))]
            )
            packet, slots = first if net.events[index].queues & passage.queue else stop, slots & slots - 1
            while packet < stop:
                meeting = net.met[met]
                meeting.packet, meeting.event, meeting.link = packet, index, passage.link
                packet, met = np.uint32(packet + 1), met + np.uint64(1)
    lane.met = met


@inner
def pass_watched(net, lot, watched, wire_at):
    """A packet to which anything would happen at one of them is no longer clear."""
    lane, gap_s = net.lane[0], wire_seconds(lot.size)
    for packet in range(lot.packets + 1):
        lane.wire_times[packet], wire_at = wire_at, wire_at + gap_s
    _list_congestions(net, watched)
    for meeting in net.met[: lane.met]:
        if is_full(net.events[meeting.event], signed(meeting.link), lane.wire_times[meeting.packet]):
            lane.clear[meeting.packet] = 0


@inner
def count_congestions(net):
    """For the packets that are still clear. The general way has counted those that it took."""
    lane = net.lane[0]
    for meeting in net.met[: lane.met]:
        net.matched[meeting.event] += lane.clear[meeting.packet]
