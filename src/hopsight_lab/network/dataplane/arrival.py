"""A packet reaching a prober: at once, or after the time for which full queues have held it."""

import math

from hopsight.base.jit import inner
from hopsight.wire.octets import copy_bytes
from hopsight_lab.network.dataplane.outbox import add_trains, has_room
from hopsight_lab.network.dataplane.tables import ANSWERED, LATE, MAX_PACKET_BYTES

LATE_AFTER_S = 1.0


@inner
def _deliver(net, prober, data, start, size, at):
    outbox = net.to_probers
    if has_room(outbox, size):
        copy_bytes(outbox.data, outbox.used[0], data, start, size)
        add_trains(outbox, prober, size, 0, 1, at)
    else:
        net.tally[0].out_of_memory += 1


@inner
def hand_over(net, prober, now):
    """The packet in the frame has reached a prober's port."""
    current, probe = net.current[0], net.probe[0]
    size, due_at = current.end - current.start, now + current.queued_s
    if probe.fate == ANSWERED and due_at - probe.sent_at >= LATE_AFTER_S:
        probe.fate = LATE
    if not current.queued_s:
        _deliver(net, prober, net.frame, current.start, size, now)
    elif current.queued < len(net.queued):
        row = net.queued[current.queued]
        row.due_at, row.prober, row.size = due_at, prober, size
        copy_bytes(net.queued_bytes, current.queued * MAX_PACKET_BYTES, net.frame, current.start, size)
        current.queued_until = min(current.queued_until, due_at) if current.queued else due_at
        current.queued += 1
    else:
        net.tally[0].out_of_memory += 1


@inner
def release_queued(net, now):
    """Delivers what is due, and says when the next is. They are few, and wait for less than a tick of the wheels."""
    current, kept = net.current[0], 0
    if current.queued and now < current.queued_until:
        return current.queued_until
    current.queued_until = math.inf
    for number in range(current.queued):
        row, start = net.queued[number], number * MAX_PACKET_BYTES
        if row.due_at <= now:
            _deliver(net, row.prober, net.queued_bytes, start, row.size, row.due_at)
            continue
        if kept != number:
            net.queued[kept] = row
            copy_bytes(net.queued_bytes, kept * MAX_PACKET_BYTES, net.queued_bytes, start, row.size)
        kept, current.queued_until = kept + 1, min(current.queued_until, row.due_at)
    current.queued = kept
    return current.queued_until
