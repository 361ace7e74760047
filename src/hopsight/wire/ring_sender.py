"""A prober's sending on one of the lab's shared rings.

Frames are written in a small stage that stays in the core's cache, and are then streamed to the pool. A lab worker has
read each line of the pool last, so writing there in place would first fetch it, at twice the cost.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.base.memory import acquire, claim, release
from hopsight.base.pages import untouched_zeros
from hopsight.wire.erspan import ETHERNET_BYTES
from hopsight.wire.pacing import read_clock, wait_until, write_word
from hopsight.wire.rings import (
    CHUNK_BYTES,
    LOT_BYTES,
    WRAP,
    Room,
    ether_type_of,
    fill_slots,
    lay_out_pool,
    stamp_of,
    write_ethernet,
)
from hopsight.wire.shared_rings import AHEAD_SLOTS, CONSUMER, MACS, PRODUCER, Bank
from hopsight.wire.streaming import LINE_BYTES, expect_later, finish_streaming, stream_lines, stream_spliced
from hopsight.wire.trains import Packets, Refused, offsets_of, stride_of

STAGE_BYTES = 256 << 10  # measured: half of this is no quicker. A ring that is full refuses a whole stageful
# Descriptors are counted from the first that this sender has `sent`. It has `used` so many bytes of its `lot`.
# `unrung_at` is the time of the last train, if the bell has not been rung since.
PLACE = np.dtype([("sent", "i8"), ("lot", "i8"), ("used", "i8"), ("unrung_at", "f8")])


class SendingRing(NamedTuple):
    """All that the compiled loops need of a ring."""

    words: np.ndarray
    slots: np.ndarray
    pool: np.ndarray
    stage: np.ndarray
    lots: np.ndarray  # where each starts in the pool
    free_at: np.ndarray  # for each lot: once so many descriptors are done with. So all wait for an earlier process's
    place: np.ndarray  # one PLACE
    tails_at: int
    bell: int  # an eventfd
    timespec: np.ndarray
    one: np.ndarray


class RingSender:
    def __init__(self, bank: Bank, ring: int, bell: int) -> None:
        """The sender rings the `bell` after each step's frames."""
        lots, place = np.array(lay_out_pool(bank.data, bank.pool(ring))), np.array([(0, 0, LOT_BYTES, np.inf)], PLACE)
        stage = untouched_zeros((STAGE_BYTES + CHUNK_BYTES,), np.dtype(np.uint8))
        self.ring = SendingRing(
            bank.words[ring], bank.slots[ring], bank.data, stage, lots, np.zeros_like(lots), place,
            bank.pool(ring).start, bell, np.zeros(2, np.int64), np.ones(1, np.int64),
        )  # fmt: skip

    def room(self) -> Room | None:
        return room_of(self.ring) if _make_room(self.ring, STAGE_BYTES) else None

    def send(self, packets: Packets) -> bool | Refused:
        """Sends all that was written in the last room, each train at its time; or none, if the ring is too full."""
        gone = send_frames(self.ring, packets.trains, packets.send_by, True) if packets.data is self.ring.stage else 0
        return gone == len(packets.trains) or Refused(offsets_of(packets.trains[gone:]))


def room_of(ring: SendingRing) -> Room:
    return Room(ring.stage, 0, True, STAGE_BYTES)


@inner
def _unfinished(ring):
    return signed(ring.words[PRODUCER]) - acquire(ring.words, CONSUMER) & WRAP


@hot
def _make_room(ring, size):
    """Makes room for that many bytes, and returns whether it can. After a full lot it takes the first that is free, so
    that few pages are touched."""
    place = ring.place[0]
    if place["used"] + size > LOT_BYTES:
        finished = place["sent"] - _unfinished(ring)
        for lot in range(len(ring.lots)):
            if ring.free_at[lot] <= finished:
                place["lot"], place["used"] = lot, 0
                break
    return place["used"] + size <= LOT_BYTES


@hot
def send_frames(ring, trains, send_by, are_last):
    """Returns how many of the stage's trains left. The clock is read last, so that a freeze has the least room to
    follow it. Unless they `are_last` for now, their step's bell is left to the next call."""
    place, descriptors, size, gone = ring.place[0], 0, 0, 0
    for train in trains:
        descriptors += train["count"] * (1 + (train["tail"] > 0))
        size = train["offset"] - ETHERNET_BYTES + train["count"] * stride_of(train) + CHUNK_BYTES - 1 & -CHUNK_BYTES
    if _unfinished(ring) + descriptors <= len(ring.slots) and _make_room(ring, size):
        start, place["used"] = ring.lots[place["lot"]] + place["used"], place["used"] + size
        for train in trains:
            _ring_bell_before(ring, train["arrived_at"])
            wait_until(train["arrived_at"], ring.timespec)
            first = signed(ring.words[PRODUCER])
            end = _put_in_pool(ring, train, start, first, stamp_of(read_clock(ring.timespec)))
            now = read_clock(ring.timespec)
            if now > send_by:
                break
            release(ring.words, PRODUCER, end)
            place["sent"] = ring.free_at[place["lot"]] = place["sent"] + end - first
            place["unrung_at"], train["arrived_at"], gone = train["arrived_at"], now, gone + 1
    if are_last or gone < len(trains):
        _ring_bell_before(ring, np.inf)
    return gone


@inner
def _ring_bell_before(ring, moment):
    if ring.place[0]["unrung_at"] < moment:
        ring.place[0]["unrung_at"] = np.inf
        write_word(ring.bell, ring.one)


@inner
def _put_in_pool(ring, train, start, index, stamp):
    """The stage goes to `start` in the pool. Returns the index after the train's descriptors."""
    slots, stage, stride, tail = ring.slots, ring.stage, stride_of(train), signed(train["tail"])
    first, head, count = train["offset"], signed(train["size"]) - tail, signed(train["count"])
    lines, header = (ETHERNET_BYTES + head + LINE_BYTES - 1) // LINE_BYTES, STAGE_BYTES + CHUNK_BYTES - LINE_BYTES
    write_ethernet(stage, header, MACS, ether_type_of(stage, first))
    for packet in range(count):
        at, frame = first + packet * stride, first + packet * stride - ETHERNET_BYTES
        claim(slots, index + AHEAD_SLOTS & len(slots) - 1)
        expect_later(slots, index + 4 * AHEAD_SLOTS & len(slots) - 1)
        index = fill_slots(slots, index, stage, at, head, tail, ring.tails_at, stamp, start)
        stream_spliced(ring.pool, start + frame, stage, header, (ETHERNET_BYTES, LINE_BYTES), stage, frame)
        if lines > 1:
            stream_lines(ring.pool, start + frame + LINE_BYTES, stage[np.uint64(frame + LINE_BYTES) :], lines - 1)
    finish_streaming()
    return index
