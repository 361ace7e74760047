"""Packets that wait: a heap for their bytes, and timing wheels that say when they go on."""

import math

from hopsight.base.jit import inner, signed
from hopsight.base.memory import expect
from hopsight.wire.octets import are_equal, copy_bytes, get8, get32, put32
from hopsight_lab.network.dataplane.tables import MAX_PACKET_BYTES, PATTERNS

TICK_S, WHEEL_TICKS = 0.002, 1 << 16  # so nothing waits for much over two minutes
RUN = 32  # a bucket takes entries in runs: following a link for each would miss the cache each time
BLOCK_BYTES, BLOCK_HEADER = 64, 8  # the header holds a count of references, and the size in blocks


@inner
def expect_packet(net, place, length):
    for offset in range(0, length + BLOCK_HEADER, BLOCK_BYTES):
        expect(net.heap, place + offset)


@inner
def share_pattern(net, at, end, may_learn):
    """The pattern that matches the frame from `at` to `end`, and that length, which is 0 if none does. Patterns are
    learnt from the packets themselves, each under the byte before it."""
    pattern, length = get8(net.frame, at - 1) % PATTERNS, end - at
    known, place = min(net.pattern_lengths[pattern], length), pattern * MAX_PACKET_BYTES
    if not are_equal(net.frame, at, net.patterns, place, known) or (known < length and not may_learn):
        return 0, 0
    if known < length:
        copy_bytes(net.patterns, place + known, net.frame, at + known, length - known)
        net.pattern_lengths[pattern] = length
    return pattern, length


@inner
def store(net, length):
    """Puts the start of the frame in the heap with no reference to it yet, and says where: 0 if it is full."""
    blocks = (length + BLOCK_HEADER + BLOCK_BYTES - 1) // BLOCK_BYTES
    place = net.heap_free[blocks]
    if place:
        net.heap_free[blocks] = get32(net.heap, place)
        expect_packet(net, net.heap_free[blocks], length)
    else:
        place = net.heap_free[0] + BLOCK_HEADER
        if place + blocks * BLOCK_BYTES > len(net.heap):
            return 0
        net.heap_free[0] += blocks * BLOCK_BYTES
    put32(net.heap, place - 8, 0)
    put32(net.heap, place - 4, blocks)
    copy_bytes(net.heap, place, net.frame, 0, length)
    return place


@inner
def refer(net, place, more):
    if place:
        put32(net.heap, place - 8, get32(net.heap, place - 8) + more)


@inner
def let_go(net, place):
    if not place:
        return
    references = get32(net.heap, place - 8) - 1
    put32(net.heap, place - 8, references)
    if references == 0:
        blocks = get32(net.heap, place - 4)
        put32(net.heap, place, net.heap_free[blocks])
        net.heap_free[blocks] = place


@inner
def schedule(wheel, due_at):
    """A new entry for the tick nearest to that time, or 0 if there is no room."""
    state = wheel.state[0]
    tick = min(max(int(due_at * (1 / TICK_S) + 0.5), state.tick + 1), state.tick + WHEEL_TICKS - 1)
    bucket = wheel.buckets[tick & (WHEEL_TICKS - 1)]
    entry = bucket.last + 1
    if not bucket.first or entry % RUN == 0:
        entry = state.free
        if entry:
            state.free = wheel.next_run[entry // RUN]
        elif state.runs + 1 < len(wheel.next_run):
            state.runs += 1
            entry = state.runs * RUN
        else:
            return 0
        if bucket.first:
            wheel.next_run[bucket.last // RUN] = entry
        else:
            bucket.first = entry
    bucket.last = entry
    state.waiting += 1
    return entry


@inner
def take_due(wheel, now):
    """The next range of entries that are due, or 0 to 0. Their rows stay as they are until the next `schedule`."""
    state, last_tick = wheel.state[0], int(now * (1 / TICK_S) + 1e-4)
    bucket = wheel.buckets[state.tick & (WHEEL_TICKS - 1)]
    while not bucket.first:
        if state.tick >= last_tick or not state.waiting:
            state.tick = max(state.tick, last_tick)
            return 0, 0
        state.tick += 1
        bucket = wheel.buckets[state.tick & (WHEEL_TICKS - 1)]
    first = signed(bucket.first)
    is_last = bucket.last // RUN == first // RUN
    stop = bucket.last + 1 if is_last else first + RUN
    bucket.first = 0 if is_last else wheel.next_run[first // RUN]
    wheel.next_run[first // RUN], state.free = state.free, first
    state.waiting -= stop - first
    return first, stop


@inner
def next_time(wheel):
    """When the next entry is due."""
    tick = wheel.state[0].tick
    if not wheel.state[0].waiting:
        return math.inf
    while not wheel.buckets[tick & (WHEEL_TICKS - 1)].first:
        tick += 1
    return tick * TICK_S
