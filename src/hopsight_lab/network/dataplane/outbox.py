"""Packets that have reached a prober, as trains."""

from hopsight.base.jit import inner


@inner
def has_room(outbox, size):
    return outbox.used[0] + size <= len(outbox.data) and outbox.used[1] < len(outbox.trains)


@inner
def add_trains(outbox, prober, size, count, now):
    """Adds to the outbox's trains the packets that were just written at its end."""
    filled, trains = outbox.used
    last = outbox.trains[max(trains - 1, 0)]
    if trains and last["size"] == size and last.arrived_at == now and outbox.receivers[trains - 1] == prober:
        last["count"] += count
    else:
        train = outbox.trains[trains]
        train.offset, train["size"], train["count"], train.arrived_at = filled, size, count, now
        outbox.receivers[trains], outbox.used[1] = prober, trains + 1
    outbox.used[0] = filled + size * count
