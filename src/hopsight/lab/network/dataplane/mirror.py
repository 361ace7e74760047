"""Mirror sessions and the management path.

A copy waits as a small record that points at its packet's bytes, which all the copies of one packet share.
It becomes ERSPAN only as it leaves, next to the others of its size for the same analyzer.
"""

import numpy as np

from hopsight.jit import inner
from hopsight.lab.network.dataplane.dice import between, happens, roll
from hopsight.lab.network.dataplane.faults import event_in
from hopsight.lab.network.dataplane.headers import GRE, IP_BYTES, write_ip
from hopsight.lab.network.dataplane.memory import claim, expect, take_number
from hopsight.lab.network.dataplane.routing import link_to
from hopsight.lab.network.dataplane.tables import (
    EVENTS_PER_NODE,
    MAX_COPY_BYTES,
    MIRROR_DELAY,
    MIRROR_LOSS,
    MIRROR_OFF,
    NONE,
)
from hopsight.lab.network.dataplane.truth import is_recorded
from hopsight.lab.network.dataplane.waiting import RUN, expect_packet, let_go, refer, schedule, store, take_due
from hopsight.wire.octets import copy_bytes, get32, put16, put32, put64

ANYCAST_ADDRESS, SESSION, MAC_PREFIX = 0x0A0000FE, 1, 0x0200
WRAPPING_BYTES = (0, 4, 8 + 8, 8 + 12 + 8)  # GRE and ERSPAN, by type
ETHERNET_BYTES = 14
CLOCK_HZ = 10_000  # ERSPAN's granularity 0
PORT_SUBHEADER = 3  # the platform whose subheader holds the port and the clock's upper half
QUANTILES, SESSION_WORDS = 4096, 8
STAMP_AHEAD, WRITE_AHEAD = 16, 6


@inner
def _usual_delay(net):
    bits = roll(net)
    quantile = bits % QUANTILES
    return net.delays[quantile if quantile < QUANTILES - 1 else QUANTILES + (bits >> 32) % QUANTILES]


@inner
def mirror(net, here, neighbour, at_egress, now):
    """The switch copies the packet at its port for that neighbour, and hands the copy to the management path."""
    lost, held_s = False, 0.0
    for slot in range(EVENTS_PER_NODE if net.nodes[here].events else 0):
        index = event_in(net, here, slot)
        if index == NONE:
            continue
        trouble = net.events[index]
        if trouble.kind == MIRROR_OFF:
            return
        if trouble.kind == MIRROR_LOSS:
            lost |= happens(net, trouble.rate)
        if trouble.kind == MIRROR_DELAY:
            held_s += between(net, trouble.least_delay, trouble.most_delay)
    settings, current, tally = net.settings[0], net.current[0], net.tally[0]
    tally.copies_sent += 1
    tally.recorded_copies += is_recorded(net, now)
    made = net.unstamped[current.unstamped]
    made.made_at, made.switch, made.link, made.entry, made.twin = now, here, link_to(net, here, neighbour), 0, 0
    current.unstamped += 1
    if lost or happens(net, settings.mirror_loss):
        return
    if not current.stored:
        current.stored = store(net, current.end)
    for _ in range(1 + happens(net, settings.mirror_duplicate)):
        entry = schedule(net.copy_wheel, now + held_s + _usual_delay(net)) if current.stored else 0
        if not entry:
            tally.out_of_memory += 1
            return
        made.entry, made.twin = entry, made.entry
        refer(net, current.stored)
        expect(net.copies, entry + 2)
        copy = net.copies[entry]
        copy.stored, copy.start, copy.end = current.stored, current.start, current.end
        copy.hop_word = get32(net.frame, current.start + 8)
        copy.switch, copy.erspan, copy.at_egress = here, net.nodes[here].erspan, at_egress
        copy.address, copy.peer_address = net.nodes[here].address, net.nodes[neighbour].address


@inner
def stamp_copies(net):
    """Gives the latest copies their sequence number, clock and port. In bulk, their cache misses overlap."""
    count, net.current[0].unstamped = net.current[0].unstamped, 0
    for number in range(-STAMP_AHEAD, count):
        if number + STAMP_AHEAD < count:
            coming = net.unstamped[number + STAMP_AHEAD]
            claim(net.sessions, coming.switch * SESSION_WORDS)
            expect(net.links, coming.link)
        if number < 0:
            continue
        made = net.unstamped[number]
        sequence, link = take_number(net.sessions, made.switch * SESSION_WORDS), net.links[made.link]
        clock = int(made.made_at * CLOCK_HZ) + net.sessions[made.switch * SESSION_WORDS + 1]
        for entry in (made.entry, made.twin):
            copy = net.copies[entry]
            copy.sequence, copy.clock, copy.port, copy.chip = sequence, clock, link.port, link.chip


@inner
def _write_wrapping(out, at, copy):
    erspan = copy.erspan
    if erspan == 1:
        put32(out, at, 0x88BE)
        return
    put32(out, at, 0x1000_88BE if erspan == 2 else 0x1000_22EB)
    put32(out, at + 4, copy.sequence)
    put32(out, at + 8, (erspan - 1) << 28 | SESSION)
    if erspan == 2:
        put32(out, at + 12, copy.port)
        return
    put32(out, at + 12, copy.clock)
    put32(out, at + 16, copy.chip << 4 | copy.at_egress << 3 | 1)
    put32(out, at + 20, PORT_SUBHEADER << 26 | copy.port)
    put32(out, at + 24, copy.clock >> 32)


@inner
def _write_copy(net, copy, at, size):
    out, own, other = net.to_analyzers.data, np.int64(copy.address), np.int64(copy.peer_address)
    write_ip(out, at, size, 0, GRE, own, ANYCAST_ADDRESS)
    _write_wrapping(out, at + IP_BYTES, copy)
    at += IP_BYTES + WRAPPING_BYTES[copy.erspan]
    receiver, sender = (other, own) if copy.at_egress else (own, other)
    put64(out, at, MAC_PREFIX << 48 | receiver << 16 | MAC_PREFIX)
    put32(out, at + 8, sender)
    put16(out, at + 12, 0x0800)
    copy_bytes(out, at + ETHERNET_BYTES, net.heap, copy.stored + copy.start, copy.end - copy.start)
    put32(out, at + ETHERNET_BYTES + 8, copy.hop_word)


@inner
def _choose_leaving(net, now):
    """Takes due copies until the outbox would be full, and counts them into trains. Returns how many."""
    outbox, chosen = net.to_analyzers, 0
    while outbox.used[0] + MAX_COPY_BYTES <= len(outbox.data):
        entry = take_due(net.copy_wheel, now)
        if not entry:
            break
        copy = net.copies[entry]
        if entry % RUN == 0:
            for later in range(RUN):
                expect(net.copies, net.copy_wheel.next_run[entry // RUN] + later)
        size = IP_BYTES + WRAPPING_BYTES[copy.erspan] + ETHERNET_BYTES + copy.end - copy.start
        analyzer = net.analyzer_of[copy.switch]
        train = net.train_of[analyzer, size] - 1
        if train == NONE:
            train = outbox.used[1]
            outbox.used[1] = net.train_of[analyzer, size] = train + 1
            outbox.receivers[train], outbox.trains[train]["size"], outbox.trains[train]["count"] = analyzer, size, 0
        outbox.trains[train]["count"] += 1
        outbox.used[0] += size
        net.leaving[chosen, 0], net.leaving[chosen, 1] = entry, train
        chosen += 1
    return chosen


@inner
def send_copies(net, now):
    """Fills the empty outbox with copies whose time has come."""
    outbox, offset = net.to_analyzers, 0
    chosen = _choose_leaving(net, now)
    for number in range(outbox.used[1]):
        train = outbox.trains[number]
        net.train_of[outbox.receivers[number], train["size"]] = 0
        train.offset, train.arrived_at = offset, now
        offset += train["size"] * train["count"]
        train["count"] = 0
    for number in range(chosen):
        coming = net.copies[net.leaving[min(number + WRITE_AHEAD, chosen - 1), 0]]
        expect_packet(net, coming.stored, coming.end)
        copy, train = net.copies[net.leaving[number, 0]], outbox.trains[net.leaving[number, 1]]
        _write_copy(net, copy, train.offset + train["size"] * train["count"], train["size"])
        train["count"] += 1
        let_go(net, copy.stored)
