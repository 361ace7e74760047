"""Large probes from blanks, from several threads, and on lent pages: the packets are the same as ever."""

import math
import socket
import time
from collections import Counter
from dataclasses import replace
from threading import Event

import numpy as np
import pytest

from hopsight.cluster.messages import PROMPT
from hopsight.plan.rounds import BASELINE, RACKS, SWITCHES, THRIFTY, Plan, segment
from hopsight.prober.blanks import BLANKS_AT, LENT_FROM, SAFE_SLICES, Blanks
from hopsight.prober.flight import Flights
from hopsight.prober.outlet import Outlet
from hopsight.prober.rows import Round
from hopsight.prober.sender import Sender
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Share, Writer
from hopsight.wire.lending import LendingSender, can_lend
from hopsight.wire.octets import word_sum
from hopsight.wire.trains import Packets, TrainReceiver, pack, unpack
from hopsight_lab.cluster.ports import Ports

STEADY = {"purpose": BASELINE, "marked": False, "every": THRIFTY}
ROWS = [
    segment(RACKS, 0, 50, span=6, large=True),
    segment(RACKS, 0, 300, span=6, **STEADY),
    segment(RACKS, 0, 7001, span=6, large=True, key=5, **STEADY),
    segment(RACKS, 2, 999, span=3, large=True, key=9, **STEADY),
    segment(SWITCHES, 10, 101, span=6, large=True, visits=5, run=4, **STEADY),
]
needs_lending = pytest.mark.skipif(not can_lend(), reason="this kernel is too old")


def round_of(site, rows: list[tuple], slices: int) -> tuple[Flights, Round]:
    flights = Flights(site, 0)
    sent = flights.claim(1 << 40, replace(Plan.of(0, rows), steps=slices * SLICE_STEPS))
    sent.is_baseline = True
    return flights, sent


def written(writer: Writer, flights: Flights, sent: Round) -> list[bytes]:
    lots = (lot for at in range(sent.slices) for lot, _ in writer.slice([sent], at, flights.ring.rows, 0.0, at - 1))
    return [packet for lot in lots for packet in unpack(lot)]


@pytest.mark.parametrize("others", [0, 1, 3])
def test_writers_together_send_each_probe_once_as_it_would_be_written_alone(site, others):
    flights, sent = round_of(site, ROWS, 2)
    writers = [Writer(site, 0, Share(at, others), lent_lots=2) for at in range(1 + others)]
    shares = [written(writer, flights, sent) for writer in writers]
    alone = Writer(site, 0)
    whole = [alone.packet_as_sent(sent.plan, sent.first + at) for at in range(0, sent.plan.count, 7)]
    packets = Counter(packet for share in shares for packet in share)
    assert len(packets) == packets.total() == sent.plan.count and all(packet in packets for packet in whole)
    assert not others or (len(shares[0]) == 50 and np.ptp([*map(len, shares[1:])]) < 100)


def test_a_lot_is_not_written_again_until_later_probes_have_been_answered():
    blanks = Blanks(lent_lots=2)
    first, second = blanks.take(10, 8), blanks.take(11, 9)
    assert LENT_FROM == first < second
    assert blanks.take(20, 10 + SAFE_SLICES - 1) == BLANKS_AT and blanks.take(21, 10 + SAFE_SLICES) == first


def received(receiver: TrainReceiver) -> list[bytes]:
    time.sleep(0.05)
    return [packet for lot in iter(receiver.receive, None) for packet in unpack(lot)]


@needs_lending
@pytest.mark.parametrize("was_down", [False, True])
def test_lent_packets_arrive_whole_and_in_order_however_late_they_are_read(site, was_down):
    flights, sent = round_of(site, ROWS[2:], 8)
    ports = Ports()
    receiver = TrainReceiver(address := str(ports.take()))
    sender, writer, expected = LendingSender(address, LENT_FROM), Writer(site, 0, lent_lots=3), []
    if was_down:
        receiver.close()
        for lot, _ in Writer(site, 0, lent_lots=1).slice([sent], 0, flights.ring.rows, 0.0):
            sender.send(lot)
        receiver = TrainReceiver(address)
    for number in range(
        1 if receiver.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < 64 << 20 else 8
    ):  # as far as its buffer allows
        for lot, _ in writer.slice([sent], number, flights.ring.rows, 0.0):
            expected += unpack(lot)
            sender.send(lot)
    assert received(receiver) == expected
    sender.close()
    receiver.close()


class HeldWire:
    """The sending thread's socket blocks until it is let go, and each loopback comes home."""

    def __init__(self) -> None:
        self.clock, self.go, self.gone, self.home = 100.0, Event(), Event(), []

    def now(self) -> float:
        return self.clock

    def send(self, packets: Packets) -> bool:
        self.go.wait()
        self.home += [packet[20:] for packet in unpack(packets)]
        self.gone.set()
        return True

    def receive(self) -> Packets | None:
        home, self.home = self.home, []
        return pack(home, self.clock) if home else None

    def overflows(self) -> int:
        return 0


def test_probes_that_a_pause_caught_in_another_thread_are_not_called_late(site):
    flights, sent = round_of(site, [segment(SWITCHES, 0, 20, visits=1, large=True, **STEADY)], 1)
    wire, counters = HeldWire(), Counter()
    outlets = [Outlet(Writer(site, 0, Share(at, 1)), flights.ring.rows, wire.send, wire.now) for at in range(2)]
    sender = Sender(wire, flights, outlets, counters)
    sender.send_slice([sent], wire.now())
    assert sent.ended_at == math.inf
    wire.clock += 2
    wire.go.set()
    wire.gone.wait()
    sender.send_slice([sent], sender.hear())
    assert set(sent.rows["state"].tolist()) == {PROMPT} and counters["probes_sent"] == 20 and sent.ended_at == 102


@pytest.mark.parametrize("length", [0, 1, 31, 32, 33, 1452, 1479, 65535])
def test_the_checksums_sum_is_the_plain_one(length):
    for data in (np.random.default_rng(length).integers(256, size=length + 3), np.full(length + 3, 255)):
        plain = int.from_bytes(bytes(data[3:].tolist()) + bytes(length % 2))
        assert word_sum(data.astype(np.uint8), 3, length) % 0xFFFF == plain % 0xFFFF
