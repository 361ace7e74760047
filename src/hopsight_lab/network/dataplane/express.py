"""The quick way for a train of unmarked probes: all of them through one stage, and then all through the next.

It serves only those that meet nothing but healthy switches, open links, queues with room and a host that answers at
once, and it leaves the rest untouched. `forwarding` is its reference: that takes any packet, and gives the same
results for these.
The stages without a branch or a table become vector instructions.
"""

import numpy as np

from hopsight.base.jit import inner, signed
from hopsight.base.memory import expect
from hopsight.wire.octets import fold, get64, put64, raw32, word_sum
from hopsight_lab.network.dataplane.conditions import is_full, is_mark, queue_of, wire_seconds
from hopsight_lab.network.dataplane.headers import (
    DONT_FRAGMENT,
    FIRST_TTL,
    IP_BYTES,
    IP_IN_IP,
    SMALLEST_PROBE_BYTES,
    TCP,
    TCP_BYTES,
    dscp,
    five_tuple_hash,
    is_sound,
    lower_ttl,
    payload_start,
    protocol,
    ttl,
)
from hopsight_lab.network.dataplane.hosts import ACK, RESET_BYTES, RST, SYN, calm_ticks
from hopsight_lab.network.dataplane.lot import copy_packet, start_of
from hopsight_lab.network.dataplane.outbox import add_trains, has_room
from hopsight_lab.network.dataplane.routing import addressee, choose, is_only_way, link_to
from hopsight_lab.network.dataplane.tables import (
    EVENTS_PER_NODE,
    FAULTY,
    FIRST_ADDRESS,
    LIMITS_DECAP,
    NONE,
    OFF,
    PORT_EVENTS,
    SPRAYS,
    TIERS,
)
from hopsight_lab.network.dataplane.truth import is_recorded, is_sampled, keep, start_probe

LOW = 0xFFFFFFFF
READ_AHEAD, LINE_BYTES = 24, 64  # packets
TAILS_APART = 16  # packets so far apart mostly share their tail


@inner
def _halves(word):
    return (word >> 32 & LOW) + (word & LOW)


@inner
def _read_words(lane, lot):
    for packet in range(lot.packets):
        expect(lot.data, start_of(lot, packet + READ_AHEAD))
        for word in range(SMALLEST_PROBE_BYTES // 8):
            lane.words[word, packet] = get64(lot.data, start_of(lot, packet) + 8 * word)
    for packet in range(lot.packets):
        lane.payload_sums[packet] = 0
    for packet in range(lot.packets if lot.size > SMALLEST_PROBE_BYTES else 0):
        at = lot.tails[packet] if lot.tail else start_of(lot, packet) + SMALLEST_PROBE_BYTES
        if lot.tail and packet >= TAILS_APART and at == lot.tails[packet - TAILS_APART]:
            lane.payload_sums[packet] = lane.payload_sums[packet - TAILS_APART]
        else:
            lane.payload_sums[packet] = word_sum(lot.data, at, lot.size - SMALLEST_PROBE_BYTES)


@inner
def _check_headers(lane, size, count, source, marks, addresses):
    """Notes the address of each sound, unmarked SYN from this prober. All others get one that no host has."""
    for packet in range(count):
        first, second, third = lane.words[0, packet], lane.words[1, packet], lane.words[2, packet]
        target, flags = third >> 32 & LOW, lane.words[4, packet]
        segment = _halves(third) + _halves(lane.words[3, packet]) + _halves(flags) + _halves(lane.words[5, packet])
        plain = (
            (first >> 32 & 0xFF00FFFF == 0x45000000 | size)
            & (marks >> (first >> 50 & 0x3F) & 1 == 0)
            & (second >> 56 & 0xFF > TIERS)
            & (second & 0x00FF0000FFFFFFFF == TCP << 48 | source)
            & (fold(_halves(first) + _halves(second) + target) == 0xFFFF)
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
    """In a loop this short, the cache misses overlap."""
    tick = calm_ticks(now)
    for packet in range(count):
        host = calm_hosts[np.uint32(lane.places[packet])]
        lane.places[packet], lane.last_links[packet], lane.clear[packet] = host.tor, host.link, tick < host.until


@inner
def _watch(lane, packet, watched, switch, link):
    """Notes the port if its switch has events on any. Without a branch, it is written either way."""
    lane.watched[packet, np.uint32(watched)] = signed(switch.switch) << 32 | link
    return watched + (switch.traits & PORT_EVENTS != 0)


@inner
def _follow_paths(lane, nodes, shape, count, prober):
    """Each switch chooses the next, down to the host and up again."""
    borders, planes, spines, first_leaf = shape.borders, shape.planes, shape.spines_per_plane, shape.first_leaf
    for packet in range(count):
        out, back, tor = lane.flows_out[packet], lane.flows_back[packet], nodes[np.uint32(lane.places[packet])]
        pod_leaves = first_leaf + max(tor.pod, 0) * planes
        border = nodes[np.uint32(choose(prober, out, borders))]
        spine = nodes[np.uint32(borders + choose(border, out, planes * spines))]
        leaf = nodes[np.uint32(pod_leaves + spine.plane)]
        plane_back = choose(tor, back, planes)
        leaf_back = nodes[np.uint32(pod_leaves + plane_back)]
        spine_back = nodes[np.uint32(borders + plane_back * spines + choose(leaf_back, back, spines))]
        border_back = nodes[np.uint32(choose(spine_back, back, borders))]
        above = border.traits | spine.traits | leaf.traits | leaf_back.traits | spine_back.traits | border_back.traits
        lane.clear[packet] &= (above | tor.traits) & (FAULTY | SPRAYS | OFF) == 0
        watched = _watch(lane, packet, 0, tor, lane.last_links[packet])
        watched = _watch(lane, packet, watched, tor, tor.first_link + plane_back)
        if above & PORT_EVENTS:
            for switch, below in ((border, spine), (spine, leaf), (leaf, tor)):
                watched = _watch(lane, packet, watched, switch, switch.first_link + switch.uplinks + below.place_below)
            for switch, upper in ((leaf_back, spine_back), (spine_back, border_back), (border_back, prober)):
                watched = _watch(lane, packet, watched, switch, switch.first_link + upper.place_above)
        lane.watched_counts[packet] = watched


@inner
def _expect_others(net, lot):
    """Starts fetching the watched ports, and the rows that the general way will need for the packets left to it."""
    lane = net.lane[0]
    for packet in range(lot.packets):
        for number in range(lane.watched_counts[packet]):
            expect(net.links, lane.watched[packet, number] & LOW)
        if not lane.clear[packet]:
            nic = addressee(net, lot.data, start_of(lot, packet))
            expect(net.nodes, nic)
            expect(net.hosts, nic - net.settings[0].first_nic)


@inner
def _pass_port(net, switch, link, queue, wire_at, met):
    """Adds the port's congestions to the first `met` of `lane.met`, and says how many that makes.
    NONE if anything would happen to the packet there."""
    port, slot = net.links[np.uint32(link)], 0
    if port.shut_by or port.host_trouble:
        return NONE
    while port.congested >> slot:
        index = net.node_events[np.uint32(switch * EVENTS_PER_NODE + slot)]
        congestion = net.events[np.uint32(index)]
        if port.congested >> slot & 1 and congestion.queues & queue:
            if is_full(congestion, link, wire_at):
                return NONE
            net.lane[0].met[np.uint32(met)], met = index, met + 1
        slot += 1
    return met


@inner
def _pass_watched(net, packet, wire_at):
    """As `_pass_port`, for the whole way to a host and back."""
    lane, met = net.lane[0], 0
    if not lane.clear[packet]:
        return NONE
    queue = queue_of(lane.words[0, packet] >> 50 & 0x3F)
    for number in range(lane.watched_counts[packet]):
        port = lane.watched[packet, number]
        met = _pass_port(net, port >> 32, port & LOW, queue, wire_at, met)
        if met == NONE:
            break
    return met


@inner
def _pass_layers(net, sender, data, start, size, layers, wire_at):
    """As `_pass_port`, for a loopback probe. Each switch must take off a layer, and find a neighbour's address
    on the next. The last one is the prober's."""
    here, met, end, shape = sender, 0, start + size, net.settings[0]
    for layer in range(layers + 1):
        at = start + layer * IP_BYTES
        goal = addressee(net, data, at)
        if layer < layers:
            fits = protocol(data, at) == IP_IN_IP and 0 <= goal < shape.first_nic
            fits = fits and not net.nodes[np.uint32(goal)].traits & (FAULTY | LIMITS_DECAP | OFF)
        else:
            fits = protocol(data, at) == TCP and goal == sender and payload_start(data, at) == at + RESET_BYTES
        fits = fits and is_sound(data, at, end) and not is_mark(shape.marks, dscp(data, at)) and ttl(data, at) > 1
        if not (fits and is_only_way(net, here, goal)):
            return NONE
        if net.nodes[np.uint32(here)].traits & PORT_EVENTS:
            met = _pass_port(net, here, link_to(net, here, goal), queue_of(dscp(data, at)), wire_at, met)
            if met == NONE:
                break
        here = goal
    return met


@inner
def _expect_routes(net, lot, layers):
    """Starts fetching the ports on each route. Notes in `lane.clear` each packet whose headers are those of the one
    before, as far as switches read them."""
    data, lane = lot.data, net.lane[0]
    for packet in range(lot.packets):
        at, difference, here = start_of(lot, packet), int(packet == 0), NONE
        for line in range(0, layers * IP_BYTES + SMALLEST_PROBE_BYTES, LINE_BYTES):
            expect(data, start_of(lot, packet + READ_AHEAD // 3) + line)
        if packet:
            for word in range(IP_BYTES // 4 * (layers + 1)):
                difference |= raw32(data, at + 4 * word) ^ raw32(data, at - lot.stride + 4 * word)
            innermost = at + layers * IP_BYTES
            difference |= payload_start(data, innermost) - lot.stride - payload_start(data, innermost - lot.stride)
        lane.clear[packet] = difference == 0
        for layer in range(layers if difference else 0):
            goal = addressee(net, data, at + layer * IP_BYTES)
            if min(here, goal) >= 0 and not net.settings[0].is_listed and net.nodes[here].traits & PORT_EVENTS:
                expect(net.links, link_to(net, here, goal))
            here = goal


@inner
def look_over(net, sender, lot, now):
    """Says how many layers the first packet has. If none, notes in the lane each packet's way, and its reset.
    NONE if the packets are not for the express way."""
    lane, shape, prober, layers = net.lane[0], net.settings[0], net.nodes[sender], 0
    while (layers + 1) * IP_BYTES + SMALLEST_PROBE_BYTES <= lot.size - lot.tail:
        if protocol(lot.data, lot.start + layers * IP_BYTES) != IP_IN_IP:
            break
        layers += 1
    if layers:
        _expect_routes(net, lot, layers)
    elif shape.is_listed or (lot.tail and lot.size - lot.tail != SMALLEST_PROBE_BYTES):
        return NONE  # the stages know only a generated Clos, and a pattern that is in one piece
    else:
        _read_words(lane, lot)
        _check_headers(lane, lot.size, lot.packets, signed(prober.address), shape.marks, len(net.calm_hosts))
        _make_resets(lane, lot.size, lot.packets, signed(prober.address))
        _find_hosts(lane, net.calm_hosts, lot.packets, now)
        _follow_paths(lane, net.nodes, shape, lot.packets, prober)
        _expect_others(net, lot)
    return layers


@inner
def _record(net, data, at, stride, count, is_loopback, sent_at):
    """Adds answered probes to the ground truth. `at` is the first one's innermost header."""
    probe = net.probe[0]
    start_probe(net, sent_at, False)
    for packet in range(count):
        header = at + packet * stride
        probe_id = get64(data, header + IP_BYTES + TCP_BYTES)
        if is_sampled(net, probe_id):
            probe.probe_id = probe_id
            probe.nic = NONE if is_loopback else addressee(net, data, header) - net.settings[0].first_nic
            keep(net, probe)
    net.tally[0].recorded_fates += count


@inner
def bring_home(net, prober, lot, layers, first, sent_at, now):
    """Delivers packets from `first` on. Returns the first that is not clear, or that background loss will hit."""
    lane, current, outbox, size = net.lane[0], net.current[0], net.to_probers, lot.size
    hops, home_size = (layers, size - layers * IP_BYTES) if layers else (2 * TIERS, RESET_BYTES)
    sender, gap_s = net.settings[0].first_prober + prober, wire_seconds(size)
    most = min(lot.packets - first, (current.hops_until_loss - 1) // hops)
    done, to, wire_at, met = 0, outbox.used[0], net.wire_free_at[prober], NONE
    if not has_room(outbox, most * home_size):
        return first
    for packet in range(first, first + most):
        if not layers:
            met = _pass_watched(net, np.uint32(packet), wire_at)
        elif met or not lane.clear[packet]:  # or the one before took the same ports, and none of them is congested
            met = _pass_layers(net, sender, lot.data, start_of(lot, packet), size, layers, wire_at)
        if met == NONE:
            break
        for number in range(met):
            net.matched[np.uint32(lane.met[number])] += 1
        if layers:
            copy_packet(outbox.data, to, lot, packet, layers * IP_BYTES)
            lower_ttl(outbox.data, to, 1)
        else:
            for word in range(RESET_BYTES // 8):
                put64(outbox.data, to + 8 * word, lane.resets[word, np.uint32(packet)])
        done, to, wire_at = done + 1, to + home_size, wire_at + gap_s
    if not done:
        return first
    net.wire_free_at[prober] = wire_at
    add_trains(outbox, prober, home_size, done, now)
    current.hops_until_loss -= hops * done
    if is_recorded(net, sent_at):
        _record(net, lot.data, start_of(lot, first) + layers * IP_BYTES, lot.stride, done, layers > 0, sent_at)
    return first + done
