"""Mirror sessions, and the start of the management path.

A copy is a small record that points at its packet's bytes, which all the copies of one packet share. Copies are
noted as they are made, and then numbered, lost, doubled and delayed some thousands at a time.
"""

import math

import numpy as np

from hopsight.base.jit import inner
from hopsight.base.memory import claim, expect, take_numbers
from hopsight.wire.octets import get32
from hopsight_lab.network.dataplane.conditions import event_for_packet, is_over_limit
from hopsight_lab.network.dataplane.delivery import copy_size
from hopsight_lab.network.dataplane.dice import between, happens, roll, roll_many
from hopsight_lab.network.dataplane.headers import PROBE_ID_BYTES, TCP_BYTES, header_bytes, hop_word_at
from hopsight_lab.network.dataplane.in_band import is_lost_in_band
from hopsight_lab.network.dataplane.routing import link_to
from hopsight_lab.network.dataplane.tables import (
    EVENTS_PER_NODE,
    INTERLEAVES,
    MIRROR_DELAY,
    MIRROR_EVENTS,
    MIRROR_LIMIT,
    MIRROR_LOSS,
    MIRROR_MTU,
    MIRROR_OFF,
    NONE,
)
from hopsight_lab.network.dataplane.truth import is_recorded
from hopsight_lab.network.dataplane.waiting import BLOCK_BYTES, let_go, refer, schedule, share_pattern, store

CLOCK_HZ = 10_000  # ERSPAN's granularity 0
SESSION_WORDS, CLAIM_AHEAD = 8, 16
QUANTILE_BITS = 12
QUANTILES = 1 << QUANTILE_BITS
LUCK_BITS = 63 - 2 * QUANTILE_BITS  # what is left of a copy's one draw once its delay is taken
PIPELINE_S = 1e-6  # from a switch's ingress to its egress, in which a hundred small packets can follow
STOPPED, LOST = -1.0, math.inf


@inner
def _held_for(net, here):
    """The seconds that the events at a switch add to a copy's way: LOST, or STOPPED if none is made."""
    held_s, length = 0.0, net.current[0].end - net.current[0].start
    for slot in range(EVENTS_PER_NODE):
        if not net.nodes[here].events >> slot:
            break
        index = event_for_packet(net, here, slot)
        if index == NONE:
            continue
        trouble = net.events[index]
        if trouble.kind == MIRROR_OFF or (trouble.kind == MIRROR_LIMIT and is_over_limit(net, here, slot, trouble)):
            return STOPPED
        if trouble.kind == MIRROR_LOSS and happens(net, trouble.rate):
            held_s = LOST
        if trouble.kind == MIRROR_MTU and copy_size(net.nodes[here], length) > trouble.max_bytes:
            held_s = LOST
        if trouble.kind == MIRROR_DELAY:
            held_s += between(net, trouble.least_delay, trouble.most_delay)
    return held_s


@inner
def _store_packet(net):
    current = net.current[0]
    pattern_at = current.innermost + header_bytes(net.frame, current.innermost) + TCP_BYTES + PROBE_ID_BYTES
    current.tail = 0
    if current.end - pattern_at >= BLOCK_BYTES:
        is_as_sent = net.probe[0].event == NONE
        current.pattern, current.tail = share_pattern(net, pattern_at, current.end, is_as_sent)
    current.stored, current.references = store(net, current.end - current.tail), 0


@inner
def mirror(net, here, neighbour, at_egress, now):
    """The switch copies the packet at its port for that neighbour."""
    current, switch = net.current[0], net.nodes[np.uint32(here)]
    held_s = _held_for(net, here) if switch.traits & MIRROR_EVENTS else 0.0
    if held_s == STOPPED:
        return
    if not current.stored:
        _store_packet(net)
    made, copy = net.fresh[np.uint32(current.fresh)], net.fresh_copies[np.uint32(current.fresh)]
    current.fresh += 1
    current.references += 1
    made.made_at, made.held_s, made.link = now + current.queued_s, held_s, link_to(net, here, neighbour)
    made.turn, made.wire_at = 0.0, current.wire_at
    if switch.traits & INTERLEAVES:
        made.turn = current.wire_at + current.queued_s + (current.crossed + at_egress) * PIPELINE_S
    expect(net.links, made.link)
    copy.bytes_at, copy.stored, copy.length = (
        current.stored + current.start,
        current.stored,
        current.end - current.start,
    )
    copy.hop_word = get32(net.frame, hop_word_at(net.frame, current.start))
    copy.tail, copy.pattern = current.tail, current.pattern
    copy.switch, copy.erspan, copy.at_egress = here, switch.erspan, at_egress
    copy.address, copy.peer_address = switch.address, net.nodes[np.uint32(neighbour)].address


@inner
def _reserve_numbers(net, count):
    """Takes a run of sequence numbers for each switch. All workers share the counters, so each visit is slow."""
    switches = 0
    for copy in net.fresh_copies[:count]:
        session = net.own_sessions[copy.switch]
        net.copying[np.uint32(switches)] = copy.switch
        switches += session.wanted == 0
        session.wanted += 1
    for number in range(-CLAIM_AHEAD, switches):
        claim(net.sessions, net.copying[min(number + CLAIM_AHEAD, switches - 1)] * SESSION_WORDS)
        if number >= 0:
            switch = net.copying[number]
            session = net.own_sessions[switch]
            session.sequence, session.wanted = take_numbers(net.sessions, switch * SESSION_WORDS, session.wanted), 0


@inner
def _sift(order, fresh, root, count):
    while 2 * root + 1 < count:
        child = 2 * root + 1
        child += child + 1 < count and fresh[order[child + 1]].turn > fresh[order[child]].turn
        if fresh[order[child]].turn <= fresh[order[root]].turn:
            break
        order[root], order[child], root = order[child], order[root], child


@inner
def _number_by_turns(net, order, count):
    """Numbers the copies in the order in which they were made. It uses heapsort, which needs no memory of its own."""
    for root in range(count // 2 - 1, -1, -1):
        _sift(order, net.fresh, root, count)
    for last in range(count - 1, 0, -1):
        order[0], order[last] = order[last], order[0]
        _sift(order, net.fresh, 0, last)
    for number in order[:count]:
        _take_number(net, net.fresh_copies[number])


@inner
def _take_number(net, copy):
    session = net.own_sessions[copy.switch]
    copy.sequence = session.sequence
    session.sequence += 1


@inner
def _stamp(net, count):
    """Gives each copy its sequence number, clock and port."""
    recorded = interleaved = 0
    for number in range(count):
        made, copy = net.fresh[number], net.fresh_copies[number]
        session, link = net.own_sessions[copy.switch], net.links[made.link]
        copy.clock, copy.port, copy.chip = int(made.made_at * CLOCK_HZ) + session.clock_error, link.port, link.chip
        if made.turn:
            net.draws[interleaved], interleaved = number, interleaved + 1  # the draws are not yet made
        else:
            _take_number(net, copy)
        recorded += is_recorded(net, made.made_at)
    _number_by_turns(net, net.draws, interleaved)
    net.tally[0].copies_sent += count
    net.tally[0].recorded_copies += recorded


@inner
def _usual_delay(net, bits):
    quantile, finer = bits & (QUANTILES - 1), bits >> QUANTILE_BITS & (QUANTILES - 1)
    return net.delays[np.uint32(quantile if quantile < QUANTILES - 1 else QUANTILES + finer)]


@inner
def _send_off(net, copy, due_at):
    entry = schedule(net.copy_wheel, due_at) if copy.stored else 0
    if entry:
        claim(net.copies, entry + 3)
        claim(net.copies, net.copy_wheel.state[0].free + (entry & 1))  # the run that will be taken next
        net.copies[np.uint32(entry)] = copy
    else:
        net.tally[0].out_of_memory += 1
        let_go(net, copy.stored)


@inner
def dispatch_copies(net):
    """Hands the fresh copies to the management path."""
    count, net.current[0].fresh = net.current[0].fresh, 0
    if not count:
        return
    _reserve_numbers(net, count)
    _stamp(net, count)
    for number in range(count if net.settings[0].has_in_band_copies else 0):
        if is_lost_in_band(net, net.fresh_copies[number], net.fresh[number].wire_at, net.fresh[number].made_at):
            net.fresh[number].held_s = LOST
    roll_many(net, net.draws, count)
    loss, duplicate = net.settings[0].mirror_loss, net.settings[0].mirror_duplicate
    lost_below, doubled_below = int(loss * 2**LUCK_BITS), int((loss + (1 - loss) * duplicate) * 2**LUCK_BITS)
    for number in range(count):
        made, copy, bits = net.fresh[number], net.fresh_copies[number], net.draws[number]
        luck = bits >> 2 * QUANTILE_BITS
        if luck < lost_below or made.held_s == LOST:
            let_go(net, copy.stored)
            continue
        if luck < doubled_below:
            refer(net, copy.stored, 1)
            _send_off(net, copy, made.made_at + made.held_s + _usual_delay(net, roll(net)))
        _send_off(net, copy, made.made_at + made.held_s + _usual_delay(net, bits))
