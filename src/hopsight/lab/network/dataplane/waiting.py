"""Packets that wait: a heap for their bytes, and timing wheels that say when they go on."""

import math

from hopsight.jit import inner
from hopsight.wire.octets import copy_bytes, get32, put32

TICK_S = 0.002
BLOCK_BYTES, BLOCK_HEADER = 64, 8  # the header holds a count of references, and the size in blocks


@inner
def store(net, length):
    """Puts the start of the frame in the heap with one reference to it, and says where: 0 if it is full."""
    blocks = (length + BLOCK_HEADER + BLOCK_BYTES - 1) // BLOCK_BYTES
    place = net.heap_free[blocks]
    if place:
        net.heap_free[blocks] = get32(net.heap, place)
    else:
        place = net.heap_free[0] + BLOCK_HEADER
        if place + blocks * BLOCK_BYTES > len(net.heap):
            return 0
        net.heap_free[0] += blocks * BLOCK_BYTES
    put32(net.heap, place - 8, 1)
    put32(net.heap, place - 4, blocks)
    copy_bytes(net.heap, place, net.frame, 0, length)
    return place


@inner
def refer(net, place):
    put32(net.heap, place - 8, get32(net.heap, place - 8) + 1)


@inner
def let_go(net, place):
    references = get32(net.heap, place - 8) - 1
    put32(net.heap, place - 8, references)
    if references == 0:
        blocks = get32(net.heap, place - 4)
        put32(net.heap, place, net.heap_free[blocks])
        net.heap_free[blocks] = place


@inner
def _enqueue(wheel, entry):
    bucket = wheel.buckets[wheel.entries[entry].tick & (len(wheel.buckets) - 1)]
    wheel.entries[entry].following = 0
    if bucket[0]:
        wheel.entries[bucket[1]].following = entry
    else:
        bucket[0] = entry
    bucket[1] = entry


@inner
def schedule(wheel, due_at):
    """A new entry for the tick nearest to that time, or 0 if there is no room."""
    state = wheel.state[0]
    entry = state.free
    if entry:
        state.free = wheel.entries[entry].following
    elif state.used + 1 < len(wheel.entries):
        state.used += 1
        entry = state.used
    else:
        return 0
    state.waiting += 1
    wheel.entries[entry].tick = max(int(due_at * (1 / TICK_S) + 0.5), state.tick + 1)
    _enqueue(wheel, entry)
    return entry


@inner
def take_due(wheel, now):
    """The next entry whose time has come, or 0. Its rows stay as they are until the next `schedule`."""
    state, last_tick = wheel.state[0], int(now * (1 / TICK_S) + 1e-4)
    while state.waiting:
        entry = state.ready
        if entry:
            state.ready = wheel.entries[entry].following
            if wheel.entries[entry].tick > state.tick:  # it has another turn of the wheel to go
                _enqueue(wheel, entry)
                continue
            wheel.entries[entry].following, state.free = state.free, entry
            state.waiting -= 1
            return entry
        if state.tick >= last_tick:
            return 0
        state.tick += 1
        bucket = wheel.buckets[state.tick & (len(wheel.buckets) - 1)]
        state.ready, bucket[0] = bucket[0], 0
    state.tick = max(state.tick, last_tick)
    return 0


@inner
def next_time(wheel):
    """No entry is due before this."""
    state = wheel.state[0]
    if not state.waiting:
        return math.inf
    tick = state.tick
    if not state.ready:
        tick += 1
        while not wheel.buckets[tick & (len(wheel.buckets) - 1), 0]:
            tick += 1
    return tick * TICK_S
