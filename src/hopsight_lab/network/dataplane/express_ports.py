"""The ports with events that the packets of the express way pass: all are listed first, and then tried together."""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from hopsight.base.jit import inner, signed
from hopsight.base.memory import expect
from hopsight.wire.octets import mix
from hopsight_lab.network.dataplane.conditions import has_events, is_full, wire_seconds
from hopsight_lab.network.dataplane.dice import is_in_spell
from hopsight_lab.network.dataplane.tables import EVENTS_PER_NODE, NONE

LAST_SLOT = 1 << EVENTS_PER_NODE - 1


@inner
def watch(net, watched, packet, packets, queue, switch, link):
    """Adds to the `watched` ports one that so many packets leave by, if it has events. Returns their new number.
    Without a branch, it is written either way."""
    passage = net.watched[np.uint32(watched)]
    passage.packet, passage.packets, passage.queue, passage.switch, passage.link = packet, packets, queue, switch, link
    return watched + has_events(net, link)


@inner
def watch_last_ports(net, count):
    """Adds the hosts' ports that have events to those that are watched. Where all of a fabric's are congested now and
    then, most have one and the same event, and are tried on vectors. Returns how many others are watched."""
    lane, usual, watched = net.lane[0], NONE, 0
    for packet in range(count):
        tor, link = lane.places[packet], lane.last_links[packet]
        port = net.links[np.uint32(link)]
        slots, is_open = signed(port.congested), port.shut_by | port.host_trouble == 0
        event = signed(net.node_events[np.uint32(tor * EVENTS_PER_NODE + trailing_zeros(slots | LAST_SLOT))])
        is_plain = is_open & (slots != 0) & (slots & slots - 1 == 0)
        usual = event if is_plain & (usual == NONE) else usual
        lane.meets_usual[packet] = is_plain & (event == usual)
        if not lane.meets_usual[packet] and (slots or not is_open):
            watched = watch(net, watched, packet, 1, lane.queues[packet], tor, link)
    lane.usual = usual
    return watched


@inner
def _pass_usual(lane, congestion, count):
    queues, seed, spells_per_s, rate = (
        signed(congestion.queues),
        congestion.seed,
        congestion.spells_per_s,
        congestion.rate,
    )
    for packet in range(count):
        lane.meets_usual[packet] &= queues & lane.queues[packet] != 0
        is_hit = is_in_spell(spells_per_s, rate, mix(seed + lane.last_links[packet]), lane.wire_times[packet])
        lane.clear[packet] &= ~(lane.meets_usual[packet] & is_hit)


@inner
def _list_congestions(net, watched):
    """Lists where the packets meet congestion. Each time that a packet meets one goes into the lane. A packet at a port
    that is shut is no longer clear."""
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
    """Takes the packets through the watched ports. A packet to which anything would happen at one of them is no longer
    clear."""
    lane, gap_s = net.lane[0], wire_seconds(lot.size)
    for packet in range(lot.packets + 1):
        lane.wire_times[packet], wire_at = wire_at, wire_at + gap_s
    if lane.usual != NONE:
        _pass_usual(lane, net.events[lane.usual], lot.packets)
    _list_congestions(net, watched)
    for meeting in net.met[: lane.met]:
        if is_full(net.events[meeting.event], signed(meeting.link), lane.wire_times[meeting.packet]):
            lane.clear[meeting.packet] = 0


@inner
def count_congestions(net, count):
    """Counts the packets that met congestion and are still clear. The general way has counted those that it took."""
    lane = net.lane[0]
    for meeting in net.met[: lane.met]:
        net.matched[meeting.event] += lane.clear[meeting.packet]
    if lane.usual != NONE:
        matched = 0
        for packet in range(count):
            matched += lane.meets_usual[packet] & lane.clear[packet]
        net.matched[lane.usual] += matched
