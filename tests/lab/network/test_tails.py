"""The lab keeps the bytes that many packets share only once. Each packet must still arrive with its own."""

import os
import random

import numpy as np
import pytest
from scapy.layers.inet import IP, TCP

from hopsight.wire.shared_rings import Bank, CopyingSender, Receiver, Shape
from hopsight.wire.trains import TRAIN, Packets, pack, unpack

ROUTE = ["border-0", "spine-0-1", "leaf-0-0", "spine-0-0", "border-1"]
EACH, TAIL_PLACES = 40, [0, 2048, 32 * 2048, 33 * 2048 + 1]  # the last two collide with the first in the lab's tables


def ending_in(probe: bytes, tail: bytes) -> bytes:
    packet = IP(probe[: -len(tail)] + tail)
    del packet[TCP].chksum
    return bytes(packet)


def in_frames(probes: list[bytes], tails: list[bytes]) -> tuple[Packets, np.ndarray]:
    data, length = bytearray(TAIL_PLACES[-1] + 2048), len(tails[0])
    for place, tail in zip(TAIL_PLACES, tails, strict=True):
        data[place : place + length] = tail
    trains = np.array([(len(data), len(probes[0]), len(probes), 0, length, 0)], TRAIN)
    places = np.array([TAIL_PLACES[tails.index(probe[-length:])] for probe in probes])
    return Packets(np.frombuffer(data + b"".join(probe[:-length] for probe in probes), np.uint8), trains), places


@pytest.mark.parametrize("marked", [False, True])
def test_frames_with_shared_tails_reach_the_rings_as_whole_packets_would(rig_of, marked):
    framed, whole, chance, (bank, file) = rig_of(), rig_of(), random.Random(0), Bank.create(Shape(1, 1024, 1 << 20))
    os.close(file)
    sender, receiver = CopyingSender(bank, 0), Receiver(bank, 1024)
    for length in (300, 300, 1200, 71):
        tails = [chance.randbytes(length) for _ in TAIL_PLACES]
        for way in ({}, {"target": "prober-0", "via": ROUTE}):
            probes = [whole.probe(marked=marked, payload_bytes=8 + length, **way) for _ in range(EACH)]
            probes = [ending_in(probe, chance.choice(tails)) for probe in probes]
            probes[7] = ending_in(probes[7], tails[0])[:-length] + tails[2]  # its checksum is another tail's
            frames, places = in_frames(probes, tails)
            framed.network.carry("prober-0", frames, whole.now, places)
            whole.network.carry("prober-0", pack(probes), whole.now)
            expected, arrived = whole.wait(1), {}
            for node, lot in framed.network.due(whole.now):
                sender.send(lot)
                arrived.setdefault(node, []).extend(unpack(receiver.receive()))
            assert arrived == expected and len(arrived.pop("prober-0")) == EACH - (not way)
            copied = {copy[-8 - length :] for copies in arrived.values() for copy in copies if len(copy) > 100 + length}
            assert copied == {probe[-8 - length :] for probe in probes if marked}
