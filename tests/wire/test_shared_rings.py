"""Rings in shared memory: order, room, and descriptors that cannot be trusted."""

import os
import time
from itertools import product
from random import Random

import numpy as np
import pytest

from hopsight.wire.payloads import HEAD_BYTES
from hopsight.wire.probe import ID_BYTES, PATTERN_COUNT, PATTERNS
from hopsight.wire.rings import DESCRIPTOR
from hopsight.wire.shared_rings import (
    BLOCK_BYTES,
    CONSUMER,
    PLACE_BYTES,
    PRODUCER,
    TAKEN,
    Bank,
    CopyingSender,
    Receiver,
    Shape,
)
from hopsight.wire.trains import Packets, offsets_of, pack, unpack


def bank_of(rings: int, slots: int, pool_bytes: int) -> Bank:
    bank, file = Bank.create(Shape(rings, slots, pool_bytes))
    os.close(file)
    return bank


def all_heard(receiver: Receiver) -> list[bytes]:
    return [packet for lot in iter(receiver.receive, None) for packet in unpack(lot)]


def test_the_packets_of_several_senders_come_in_the_order_in_which_they_were_sent():
    bank, chance = bank_of(3, 1024, 1 << 20), Random(0)
    senders, sent = [CopyingSender(bank, ring) for ring in range(3)], []
    for _ in range(100):
        sent += (lot := [chance.randbytes(chance.choice([40, 40, 40, 1200])) for _ in range(chance.randrange(9))])
        chance.choice(senders).send(pack(lot or [b"alone"]))
        sent += [] if lot else [b"alone"]
    assert all_heard(Receiver(bank, 7)) == sent


@pytest.mark.parametrize(("slots", "sizes"), [(64, [40] * 9 + [1500]), (1024, [40, 1500, 4000])], ids=["ring", "pool"])
def test_each_packet_arrives_whole_or_is_counted_whichever_fills_in_the_readers_pauses(slots, sizes):
    """The indexes wrap on the way."""
    bank, chance = bank_of(1, slots, 2 * BLOCK_BYTES), Random(slots)
    bank.words[0, [PRODUCER, TAKEN, CONSUMER]] = 2**32 - 100
    sender, receiver, sent, heard, lent = CopyingSender(bank, 0), Receiver(bank, 10), [], [], None
    for _ in range(2000):
        if chance.random() < 0.55:
            sent += (lot := [chance.randbytes(chance.choice(sizes)) for _ in range(1 + chance.randrange(15))])
            sender.send(pack(lot))
        else:
            heard += unpack(lent) if lent else []  # what it holds must not have been written over meanwhile
            lent = receiver.receive()
    heard += (unpack(lent) if lent else []) + all_heard(receiver)
    in_order = iter(sent)
    assert all(packet in in_order for packet in heard)
    assert 0 < receiver.overflows() == len(sent) - len(heard) < len(sent) / 2


@pytest.mark.parametrize("seed", range(5))
def test_spoilt_descriptors_and_indexes_reach_nothing_outside_their_pool_and_wedge_nothing(seed):
    bank, chance = bank_of(2, 64, BLOCK_BYTES), np.random.default_rng(seed)
    sender, receiver, pool = CopyingSender(bank, 1), Receiver(bank, 100, takes_tails=True), bank.pool(1)
    odd = [0, 1, 13, -1, pool.start - 1, pool.start, pool.stop - 20, pool.stop, 2**31, 2**62, -(2**63)]
    for _ in range(1000):
        sender.send(pack([bytes(100)] * 9))
        for field in chance.choice(DESCRIPTOR.names, 20):
            bank.slots[field][1, chance.integers(64)] = np.array(chance.choice(odd)).astype(DESCRIPTOR[field])
        if chance.random() < 0.05:
            bank.words[1, PRODUCER] = chance.integers(2**32)
        for lot in iter(receiver.receive, None):
            sizes, tails = (np.repeat(lot.trains[field], lot.trains["count"]) for field in ("size", "tail"))
            for at, size, tail, tail_at in zip(offsets_of(lot.trains), sizes, tails, receiver.tails, strict=False):
                assert pool.start <= at <= at + size - tail <= pool.stop
                assert not tail or pool.start <= tail_at <= pool.stop - tail
    sender.send(pack([b"sound"]))
    assert receiver.overflows() > 0 and all_heard(receiver) == [b"sound"] and not bank.data[: pool.start].any()


def test_packets_whose_sender_was_paused_as_it_handed_them_over_have_not_arrived_in_the_past():
    bank = bank_of(1, 64, BLOCK_BYTES)
    receiver = Receiver(bank, 10)
    CopyingSender(bank, 0).send(pack([b"held back"]))
    bank.words[0, PRODUCER] = 0
    time.sleep(0.2)
    looked_at = time.monotonic()
    assert not receiver.has_any()
    bank.words[0, PRODUCER] = 1
    assert receiver.receive().trains["arrived_at"][0] > looked_at - 0.05


def test_a_reader_that_is_always_a_little_behind_keeps_the_sender_to_the_start_of_its_pool():
    bank = bank_of(1, 1024, 64 * BLOCK_BYTES)
    sender, receiver, lot = CopyingSender(bank, 0), Receiver(bank, 100), pack([b"x" * 1500] * 100)
    for _ in range(200):
        sender.send(lot)
        assert len(unpack(receiver.receive())) == 100
    assert not bank.data[3 * BLOCK_BYTES : bank.pool(0).stop].any()


@pytest.mark.parametrize("margin", [0, 1, 63, 64, 200])
def test_a_packet_in_two_parts_arrives_whole_wherever_it_is_split_and_however_near_the_ends_of_its_data(margin):
    bank, chance = bank_of(1, 1024, 1 << 20), Random(margin)
    sender, receiver = CopyingSender(bank, 0), Receiver(bank, 10)
    for head, tail in product(range(1, 190), (0, 1, 49, 64, 1300)):
        packet, place = chance.randbytes(head + tail), np.int64(margin + head + PLACE_BYTES).tobytes()
        data = bytearray(chance.randbytes(margin) + packet[:head] + place + packet[head:] + chance.randbytes(margin))
        train = pack([packet]).trains
        train["offset"], train["tail"], train["gap"] = margin, tail, PLACE_BYTES
        sender.send(Packets(np.frombuffer(data, np.uint8), train))
        assert all_heard(receiver) == [packet]


@pytest.mark.parametrize("blocks", [2, 6])
def test_large_probes_in_cells_have_the_bytes_that_were_sent_whatever_was_there_before(blocks):
    """Some probes have a payload that is no pattern, or a pattern with one bit changed. The cells run out now and
    then."""
    bank, chance = bank_of(1, 4096, blocks * BLOCK_BYTES), Random(blocks)
    sender, receiver, sent, heard, lent = CopyingSender(bank, 0, has_cells=True), Receiver(bank, 300), [], [], None
    patterns, stride, places = PATTERNS.reshape(PATTERN_COUNT, -1)[:, ID_BYTES:], HEAD_BYTES + PLACE_BYTES, set()
    for _ in range(300):
        count, tail, first = chance.randrange(1, 40), chance.choice([4, 1100, 1452]), chance.randrange(PATTERN_COUNT)
        tails, data = patterns.copy(), bytearray()
        tails[chance.randrange(PATTERN_COUNT), chance.randrange(tails.shape[1])] ^= 1
        for probe_id in range(first, first + count):
            which, head = probe_id + (chance.random() < 0.1) & 15, chance.randbytes(HEAD_BYTES - 1) + bytes([probe_id])
            data += head + np.int64(count * stride + which * tails.shape[1]).tobytes()
            sent.append(head + tails[which, :tail].tobytes())
        train = pack([sent[-1]]).trains
        train["count"], train["tail"], train["gap"] = count, tail, PLACE_BYTES
        sender.send(Packets(np.frombuffer(data + tails.tobytes(), np.uint8), train))
        if chance.random() < 0.3:
            heard += unpack(lent) if lent else []
            lent = receiver.receive()
            places |= set(offsets_of(lent.trains) if lent else ())
    heard += (unpack(lent) if lent else []) + all_heard(receiver)
    in_order = iter(sent)
    assert (
        all(packet in in_order for packet in heard) and receiver.overflows() == len(sent) - len(heard) < len(sent) / 2
    )
    assert min(places) < BLOCK_BYTES and max(places) > blocks // 2 * BLOCK_BYTES
