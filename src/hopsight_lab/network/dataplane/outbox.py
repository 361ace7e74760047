"""Packets that have reached a prober, as trains. Tails that many share are kept once, from the outbox's end back."""

from hopsight.base.jit import inner
from hopsight.wire.octets import copy_bytes
from hopsight.wire.shared_rings import PLACE_BYTES
from hopsight.wire.streaming import LINE_BYTES
from hopsight_lab.network.dataplane.lot import tail_slot


@inner
def has_room(outbox, size):
    filled = outbox.used[0] + max(outbox.used[2], LINE_BYTES)
    return filled + size <= len(outbox.data) and outbox.used[1] < len(outbox.trains)


@inner
def keep_tail(outbox, data, at, length):
    """Where the outbox has those bytes."""
    kept = outbox.tails[tail_slot(at)]
    if kept.source != at or kept.length < length:
        outbox.used[2] += length + LINE_BYTES * (not outbox.used[2])  # a tail at the very end would be slow to send
        kept.source, kept.length, kept.place = at, length, len(outbox.data) - outbox.used[2]
        copy_bytes(outbox.data, kept.place, data, at, length)
    return kept.place


@inner
def add_trains(outbox, prober, size, tail, count, now):
    """Adds to the outbox's trains the packets that were just written at its end."""
    filled, trains, gap = outbox.used[0], outbox.used[1], PLACE_BYTES if tail else 0
    last = outbox.trains[max(trains - 1, 0)]
    is_alike = last["size"] == size and last["tail"] == tail and last.arrived_at == now
    if trains and is_alike and outbox.receivers[trains - 1] == prober:
        last["count"] += count
    else:
        train = outbox.trains[trains]
        train.offset, train["size"], train["count"], train.arrived_at = filled, size, count, now
        train["tail"], train["gap"], outbox.receivers[trains], outbox.used[1] = tail, gap, prober, trains + 1
    outbox.used[0] = filled + (size - tail + gap) * count
