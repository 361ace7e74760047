"""The quick way for a train of unmarked IPv4 probes: all through one stage, and then all through the next.

It serves only those that meet nothing but switches that spare them, open links, queues with room and a host that
answers at once, and it leaves the rest untouched. `forwarding` is its reference: that takes any packet, and gives the
same results for these.
The stages without a branch or a table become vector instructions.
"""

import numpy as np

from hopsight.base.jit import inner, signed
from hopsight.base.memory import expect
from hopsight.wire.octets import fold, get64, put64, word_sum
from hopsight.wire.shared_rings import PLACE_BYTES
from hopsight.wire.streaming import expect_later
from hopsight_lab.network.dataplane.conditions import queue_of
from hopsight_lab.network.dataplane.express_faults import is_spared, list_risks, note_crossing
from hopsight_lab.network.dataplane.express_loopbacks import unwrap, watch_routes
from hopsight_lab.network.dataplane.express_ports import pass_watched, watch, watch_last_ports
from hopsight_lab.network.dataplane.headers import (
    DONT_FRAGMENT,
    FIRST_TTL,
    IP_BYTES,
    IP_IN_IP,
    SMALLEST_PROBE_BYTES,
    TCP,
    TCP_BYTES,
    five_tuple_hash,
    halves,
    protocol,
)
from hopsight_lab.network.dataplane.hosts import ACK, RESET_BYTES, RST, SYN, calm_ticks
from hopsight_lab.network.dataplane.lot import pasted, start_of, tail_slot
from hopsight_lab.network.dataplane.outbox import add_trains, has_room
from hopsight_lab.network.dataplane.routing import addressee, choose
from hopsight_lab.network.dataplane.tables import (
    FAULTY,
    FIRST_ADDRESS,
    LINK_EVENTS,
    NONE,
    OFF,
    SPRAYS,
    TIERS,
)
from hopsight_lab.network.dataplane.truth import is_recorded, keep, start_probe

LOW = 0xFFFFFFFF
READ_AHEAD = 24  # packets


@inner
def _read_words(lane, lot, calm_hosts, tail_sums):
    for packet in range(lot.packets):
        expect(lot.data, start_of(lot, packet + READ_AHEAD))
        for word in range(SMALLEST_PROBE_BYTES // 8):
            lane.words[word, packet] = get64(lot.data, start_of(lot, packet) + 8 * word)
        expect(calm_hosts, (lane.words[2, packet] >> 32 & LOW) - FIRST_ADDRESS)
    for packet in range(lot.packets):
        lane.payload_sums[packet] = 0
    for packet in range(lot.packets if lot.size > SMALLEST_PROBE_BYTES else 0):
        if lot.tail:
            lane.payload_sums[packet] = _sum_of_tail(tail_sums, lot.data, lot.tails[packet], lot.tail)
        else:
            at = start_of(lot, packet) + SMALLEST_PROBE_BYTES
            lane.payload_sums[packet] = word_sum(lot.data, at, lot.size - SMALLEST_PROBE_BYTES)


@inner
def _sum_of_tail(tail_sums, data, at, length):
    known = tail_sums[tail_slot(at)]
    if known.source != at or known.length != length:
        known.source, known.length, known.total = at, length, word_sum(data, at, length)
    return known.total


@inner
def _check_headers(lane, size, count, source, marks, addresses):
    """Notes the address of each sound, unmarked SYN from this prober. All others get one that no host has."""
    for packet in range(count):
        first, second, third = lane.words[0, packet], lane.words[1, packet], lane.words[2, packet]
        target, flags = third >> 32 & LOW, lane.words[4, packet]
        segment = halves(third) + halves(lane.words[3, packet]) + halves(flags) + halves(lane.words[5, packet])
        plain = (
            (first >> 32 & 0xFF00FFFF == 0x45000000 | size)
            & (marks >> (first >> 50 & 0x3F) & 1 == 0)
            & (second >> 56 & 0xFF > TIERS)
            & (second & 0x00FF0000FFFFFFFF == TCP << 48 | source)
            & (fold(halves(first) + halves(second) + target) == 0xFFFF)
            & (flags >> 48 == 0x5000 | SYN)
            & (fold(source + TCP + size - IP_BYTES + segment + lane.payload_sums[packet]) == 0xFFFF)
            & (target >= FIRST_ADDRESS)
            & (target < FIRST_ADDRESS + addresses)
        )
        lane.places[packet] = (target - FIRST_ADDRESS) * plain


@inner
def _make_resets(lane, size, count, source):
    """Each host's reset as it will reach the prober, and the hashes of the two flows."""
    hop_word, control = (FIRST_TTL - TIERS << 8 | TCP) << 16, 0x5000 | RST | ACK
    for packet in range(count):
        target, ports = lane.words[2, packet] >> 32 & LOW, lane.words[2, packet] & LOW
        first, swapped = lane.words[0, packet] >> 32 & 0xFFFC0000 | RESET_BYTES, (ports & 0xFFFF) << 16 | ports >> 16
        acknowledged = (lane.words[3, packet] >> 32) + size - IP_BYTES - TCP_BYTES + 1 & LOW
        ip_checksum = fold(first + DONT_FRAGMENT + hop_word + source + target) ^ 0xFFFF
        tcp_checksum = fold(source + target + TCP + TCP_BYTES + ports + acknowledged + control) ^ 0xFFFF
        lane.resets[0, packet] = first << 32 | DONT_FRAGMENT
        lane.resets[1, packet] = (hop_word | ip_checksum) << 32 | target
        lane.resets[2, packet] = source << 32 | swapped
        lane.resets[3, packet] = acknowledged
        lane.resets[4, packet] = control << 48 | tcp_checksum << 16
        lane.flows_out[packet] = five_tuple_hash(source << 32 | target, ports, TCP)
        lane.flows_back[packet] = five_tuple_hash(target << 32 | source, swapped, TCP)


@inner
def _find_hosts(lane, calm_hosts, count, now):
    """Looks up each packet's host, in a loop so short that the cache misses overlap."""
    tick = calm_ticks(now)
    for packet in range(count):
        host = calm_hosts[np.uint32(lane.places[packet])]
        lane.places[packet], lane.last_links[packet], lane.clear[packet] = host.tor, host.link, tick < host.until


@inner
def _follow_paths(lane, nodes, shape, count, prober):
    """Works out each packet's path. Each switch chooses the next, down to the host and up again. In short loops, many
    packets' hops overlap."""
    borders, planes, spines, first_leaf = shape.borders, shape.planes, shape.spines_per_plane, shape.first_leaf
    path, out, back = lane.paths, lane.flows_out, lane.flows_back
    for packet in range(count):
        tor, border = nodes[np.uint32(lane.places[packet])], np.uint32(choose(prober, out[packet], borders))
        pod_leaves = first_leaf + max(tor.pod, 0) * planes
        path[0, packet], path[1, packet] = border, borders + choose(nodes[border], out[packet], planes * spines)
        path[2, packet], path[3, packet] = pod_leaves, lane.places[packet]
        path[4, packet] = pod_leaves + choose(tor, back[packet], planes)
    for packet in range(count):
        leaf = nodes[path[4, packet]]
        path[2, packet] += nodes[path[1, packet]].plane
        path[5, packet] = borders + leaf.plane * spines + choose(leaf, back[packet], spines)
    for packet in range(count):
        path[6, packet], path[7, packet] = choose(nodes[path[5, packet]], back[packet], borders), prober.switch


@inner
def _watch_paths(net, lot):
    """Notes the ports on them that have events. Returns how many."""
    lane, nodes, path, others = net.lane[0], net.nodes, net.lane[0].paths, np.uint64(0)
    for packet in range(lot.packets):
        lane.queues[packet] = queue_of(lane.words[0, packet] >> 50 & 0x3F)
    for packet in range(lot.packets):
        expect_later(lot.data, start_of(lot, lot.packets + packet))  # the next lot arrives while this one is worked on
        expect(net.links, lane.last_links[packet])
        traits, listed = 0, others
        for hop in range(2 * TIERS - 1):
            own = nodes[path[hop, packet]].traits
            lane.chosen[listed], listed = packet * 2 * TIERS + hop, listed + np.uint64(own & LINK_EVENTS != 0)
            traits |= own
        is_clear = lane.clear[packet] & (traits & (SPRAYS | OFF) == 0)
        lane.traits[packet], lane.clear[packet] = traits * is_clear, is_clear
        others = listed if is_clear else others
    watched = watch_last_ports(net, lot.packets)
    for chosen in lane.chosen[:others]:
        packet, hop = divmod(signed(chosen), 2 * TIERS)
        here, ahead = nodes[path[hop, packet]], nodes[path[hop + 1, packet]]
        link = here.first_link + (here.uplinks + ahead.place_below if hop < TIERS - 1 else ahead.place_above)
        watched = watch(net, watched, packet, 1, lane.queues[packet], signed(here.switch), link)
    return watched


@inner
def _note_faulty(net, lot):
    lane, path = net.lane[0], net.lane[0].paths
    for packet in range(lot.packets):
        for hop in range(2 * TIERS if lane.traits[packet] & FAULTY else 0):
            row = hop - (hop >= TIERS)  # the ToR is crossed twice
            if net.nodes[path[row, packet]].traits & FAULTY:
                nic = signed(addressee(net, lot.data, start_of(lot, packet))) if row == TIERS - 1 else NONE
                behind = nic if hop == TIERS else signed(path[(row - 1) % (2 * TIERS), packet])  # the prober is last
                ahead = nic if hop == TIERS - 1 else signed(path[row + 1, packet])
                size, queue = lot.size if hop < TIERS else RESET_BYTES, lane.queues[packet]
                note_crossing(net, packet, 1, (behind, signed(path[row, packet]), ahead), (size, size), (queue, queue))


@inner
def _expect_others(net, lot):
    """Starts fetching the rows that the general way will need for the packets left to it."""
    lane, others = net.lane[0], np.uint64(0)
    for packet in range(lot.packets):
        lane.chosen[others], others = packet, others + np.uint64(1 - lane.clear[packet])
    for packet in lane.chosen[:others]:
        nic = addressee(net, lot.data, start_of(lot, signed(packet)))
        expect(net.nodes, nic)
        expect(net.hosts, nic - net.settings[0].first_nic)


@pasted
def look_over(net, prober, lot, now):
    """Says how many layers the first packet has, and notes in the lane which packets are clear, and any resets.
    NONE if the packets are not for the express way."""
    lane, shape, layers = net.lane[0], net.settings[0], 0
    sender, lane.crossings, lane.usual = net.nodes[shape.first_prober + prober], 0, NONE
    while (layers + 1) * IP_BYTES + SMALLEST_PROBE_BYTES <= lot.size - lot.tail:
        if protocol(lot.data, lot.start + layers * IP_BYTES) != IP_IN_IP:
            break
        layers += 1
    if layers:
        watched = watch_routes(net, shape.first_prober + prober, lot, layers)
    elif shape.is_listed or (lot.tail and lot.size - lot.tail != SMALLEST_PROBE_BYTES):
        return NONE  # the stages know only a generated Clos, and a pattern that is in one piece
    else:
        _read_words(lane, lot, net.calm_hosts, net.tail_sums)
        _check_headers(lane, lot.size, lot.packets, signed(sender.address), shape.marks, len(net.calm_hosts))
        _make_resets(lane, lot.size, lot.packets, signed(sender.address))
        _find_hosts(lane, net.calm_hosts, lot.packets, now)
        _follow_paths(lane, net.nodes, shape, lot.packets, sender)
        watched = _watch_paths(net, lot)
        _note_faulty(net, lot)
    list_risks(net, lot.packets, now)
    pass_watched(net, lot, watched, net.wire_free_at[prober])
    if not layers:
        _expect_others(net, lot)
    return layers


@inner
def _record(net, data, at, stride, count, is_loopback, sent_at):
    """Adds answered probes to the ground truth. `at` is the first one's innermost header."""
    probe, sample, sampled_id = net.probe[0], net.settings[0].sample, np.uint64(0)
    start_probe(net, sent_at, False)
    for packet in range(count):
        header = at + packet * stride
        probe_id = np.uint64(get64(data, header + IP_BYTES + TCP_BYTES))
        if not sampled_id <= probe_id < sampled_id + sample:  # IDs mostly come in a row, and a division is slow
            sampled_id = probe_id - probe_id % sample
        if probe_id == sampled_id:
            probe.probe_id = probe_id
            probe.nic = NONE if is_loopback else addressee(net, data, header) - net.settings[0].first_nic
            keep(net, probe)
    net.tally[0].recorded_fates += count


@inner
def bring_home(net, prober, lot, layers, first, sent_at, now):
    """Delivers packets from `first` on. Returns the first that is not clear, or that some loss will hit."""
    lane, current, outbox, size = net.lane[0], net.current[0], net.to_probers, lot.size
    if not lane.clear[first]:
        return first
    hops, home_size = (layers, size - layers * IP_BYTES) if layers else (2 * TIERS, RESET_BYTES)
    most, done = lot.packets - first, 0
    if most * hops >= current.hops_until_loss:
        most = (current.hops_until_loss - 1) // hops
    if not has_room(outbox, most * (home_size + PLACE_BYTES)):
        return first
    while done < most and lane.clear[np.uint32(first + done)]:
        if lane.end_risks[np.uint32(first + done)] and not is_spared(net, np.uint32(first + done)):
            break
        done += 1
    if not done:
        return first
    if layers:
        unwrap(outbox, lot, layers, first, done)
    else:
        to = outbox.used[0] - first * RESET_BYTES
        for packet in range(first, first + done):
            for word in range(RESET_BYTES // 8):
                put64(outbox.data, to + packet * RESET_BYTES + 8 * word, lane.resets[word, np.uint32(packet)])
    net.wire_free_at[prober] = lane.wire_times[first + done]
    add_trains(outbox, prober, home_size, lot.tail if layers else 0, done, now)
    current.hops_until_loss -= hops * done
    if is_recorded(net, sent_at):
        _record(net, lot.data, start_of(lot, first) + layers * IP_BYTES, lot.stride, done, layers > 0, sent_at)
    return first + done
