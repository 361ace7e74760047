"""Large probes in frames, and from several threads: the packets are the same as ever."""

import math
import os
import time
from collections import Counter
from contextlib import closing
from dataclasses import replace
from itertools import compress
from threading import Event, Timer

import numpy as np
import pytest

from hopsight.cluster.messages import PROMPT, UNSENT
from hopsight.plan.rounds import BASELINE, RACKS, SWITCHES, THRIFTY, Avoided, Plan, segment
from hopsight.prober.flight import Flights
from hopsight.prober.outlet import Outlet, Slice
from hopsight.prober.rows import SLICE_S, Round
from hopsight.prober.sender import Sender
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Share, Writer
from hopsight.topology.routes import most_visits
from hopsight.wire import trains
from hopsight.wire.lab_link import LabSender
from hopsight.wire.layout import IPV4
from hopsight.wire.octets import word_sum
from hopsight.wire.payloads import inspect_syn
from hopsight.wire.probe import digest, has_bad_checksum, write_head, write_pattern
from hopsight.wire.ring_sender import RingSender
from hopsight.wire.shared_rings import Bank, Receiver, Shape
from hopsight.wire.trains import Packets, TrainReceiver, TrainSender, pack, unpack
from hopsight_lab.cluster.ports import Ports

STEADY = {"purpose": BASELINE, "marked": False, "every": THRIFTY}
ROWS = [
    segment(RACKS, 0, 50, span=6, large=True),
    segment(RACKS, 0, 300, span=6, **STEADY),
    segment(RACKS, 0, 7001, span=6, large=True, key=5, **STEADY),
    segment(RACKS, 2, 999, span=3, large=True, key=9, **STEADY),
    segment(SWITCHES, 10, 101, span=6, large=True, visits=5, run=4, **STEADY),
]


def round_of(site, rows: list[tuple], slices: int) -> tuple[Flights, Round]:
    flights = Flights(site, 0)
    sent = flights.claim(1 << 40, replace(Plan.of(0, rows), steps=slices * SLICE_STEPS))
    sent.is_baseline = True
    return flights, sent


def written(writer: Writer, flights: Flights, sent: Round) -> list[bytes]:
    lots = (lot for at in range(sent.slices) for lot, _ in writer.slice([sent], at, flights.ring.rows, 0.0))
    return [packet for lot in lots for packet in unpack(lot)]


@pytest.mark.parametrize("others", [0, 1, 3])
def test_writers_together_send_each_probe_once_as_it_would_be_written_alone(site, others):
    flights, sent = round_of(site, ROWS, 2)
    writers = [Writer(site, 0, Share(at, others)) for at in range(1 + others)]
    shares = [written(writer, flights, sent) for writer in writers]
    alone = Writer(site, 0)
    whole = [alone.packet_as_sent(sent.plan, sent.first + at) for at in range(0, sent.plan.count, 7)]
    packets = Counter(packet for share in shares for packet in share)
    assert len(packets) == packets.total() == sent.plan.count and all(packet in packets for packet in whole)
    assert not others or (len(shares[0]) == 50 and np.ptp([*map(len, shares[1:])]) < 100)


def whole(packets: Packets, tails: np.ndarray) -> list[bytes]:
    lengths = np.repeat(packets.trains["tail"], packets.trains["count"])
    return [head + packets.data[at:][:size].tobytes() for head, at, size in zip(unpack(packets), tails, lengths)]  # noqa: B905


@pytest.mark.parametrize("earlier", [0, 3], ids=["first process", "its successor"])
def test_frames_arrive_as_whole_packets_would_and_in_order_however_late_they_are_read(site, earlier):
    flights, sent = round_of(site, [*ROWS, segment(SWITCHES, 0, 9, visits=1, large=True, run=3)], 8)
    expected, (bank, _) = written(Writer(site, 0), flights, sent), Bank.create(Shape(1, 1 << 16, 16 << 20))
    for number in range(sent.slices):
        if number in (0, earlier):
            sender = RingSender(bank, 0, -1)
            if number:  # it has to wait for the frames that are still in the ring
                assert sender.room() is None
                break
            writer = Writer(site, 0, next_room=sender.room)
        for lot, _ in writer.slice([sent], number, flights.ring.rows, 0.0):
            assert sender.send(lot)
    receiver = Receiver(bank, 1000, takes_tails=True)
    arrived = [packet for lot in iter(receiver.receive, None) for packet in whole(lot, receiver.tails)]
    assert arrived == expected[: len(arrived)] and len(arrived) == pytest.approx(
        len(expected) * (earlier or 8) / 8, abs=9
    )
    assert sender.room() is not None and receiver.overflows() == 0


def test_probes_that_find_no_lab_are_not_counted_as_sent_or_lost(site, tmp_path):
    flights, sent = round_of(site, ROWS, 1)
    sender = LabSender(tmp_path, "127.0.0.1:1", 0)
    outlet = Outlet(Writer(site, 0, next_room=sender.room), flights.ring.rows, sender.send, lambda: 0.0)
    result = outlet.send(Slice([sent], 0, 0.0))
    assert result.failures and not result.blind_failures
    assert set(sent.rows["state"].tolist()) == {UNSENT} and not outlet.writer.loopbacks.any()


def test_a_slice_that_is_sent_in_one_call_loses_only_what_the_ring_refused(site):
    flights, sent = round_of(site, ROWS, 1)
    expected, (bank, _) = written(Writer(site, 0), flights, sent), Bank.create(Shape(1, 1 << 13, 16 << 20))
    sender, receiver = (
        RingSender(bank, 0, bell := os.eventfd(0, os.EFD_NONBLOCK)),
        Receiver(bank, 1000, takes_tails=True),
    )
    result = Outlet(Writer(site, 0), flights.ring.rows, sender.send, float, lambda: sender.ring).send(
        Slice([sent], 0, 0.0)
    )
    arrived = [packet for lot in iter(receiver.receive, None) for packet in whole(lot, receiver.tails)]
    indexes = [
        int.from_bytes(packet[packet.index(sent.first.to_bytes(8)[:6], 40) :][:8]) - sent.first for packet in expected
    ]
    assert arrived == list(compress(expected, sent.rows["state"][indexes] != UNSENT))
    assert len(expected) / 3 < len(arrived) < len(expected) == result.probes
    assert result.failures and not result.blind_failures and os.eventfd_read(bell)
    os.close(bell)


def outlet_of(site, flights: Flights, wire: str, sender, now: float) -> Outlet:
    writer, ring = Writer(site, 0, next_room=getattr(sender, "room", None)), lambda: sender.ring
    return Outlet(writer, flights.ring.rows, sender.send, lambda: now, ring if wire == "rings, in one call" else None)


def ends_of(wire: str) -> tuple:
    if wire != "udp":
        bank, _ = Bank.create(Shape(1, 1 << 10, 4 << 20))
        return RingSender(bank, 0, -1), Receiver(bank, 1000)
    with closing(Ports()) as ports:
        receiver = TrainReceiver(address := f"127.0.0.1:{ports.take()}")
    return TrainSender(address, paced=True), receiver


@pytest.mark.parametrize("wire", ["rings", "rings, in one call", "udp"])
def test_the_wire_says_how_late_a_step_left_though_the_outlet_saw_no_delay(site, wire):
    (flights, sent), (sender, _receiver) = round_of(site, [segment(RACKS, 0, 80, span=6)], 1), ends_of(wire)
    due_at = time.monotonic() - 3 * SLICE_S
    outlet = outlet_of(site, flights, wire, sender, due_at)
    assert outlet.send(Slice([sent], 0, due_at)).late_steps[sent.rows["step"]].min() >= 2 * SLICE_STEPS


@pytest.mark.parametrize("wire", ["rings", "rings, in one call", "udp"])
def test_a_send_that_is_under_way_at_its_batchs_deadline_goes_no_further(site, wire):
    """The outlet's clock stands still, as if its process had been frozen just after reading it."""
    flights, sent = round_of(site, [segment(RACKS, 0, 80, span=6)], 1)
    sender, receiver = ends_of(wire)
    due_at = time.monotonic() + 0.1
    sent.deadline = due_at + SLICE_S / 2
    assert not outlet_of(site, flights, wire, sender, 0.0).send(Slice([sent], 0, due_at)).blind_failures
    assert set(sent.rows["state"][sent.rows["step"] > SLICE_STEPS / 2].tolist()) == {UNSENT}
    counted, arrived, give_up_at = np.flatnonzero(sent.rows["state"] != UNSENT).tolist(), [], time.monotonic() + 60
    while (lot := receiver.receive()) or (len(arrived) < len(counted) and time.monotonic() < give_up_at):
        arrived += [int.from_bytes(packet[40:48]) - sent.first for packet in unpack(lot)] if lot else []
    assert sorted(arrived) == counted


def test_nothing_leaves_after_its_deadline_though_the_prober_is_frozen_as_it_calls_the_kernel(monkeypatch):
    with closing(Ports()) as ports:
        receiver = TrainReceiver(address := f"127.0.0.1:{ports.take()}")
    send, handed_over_at, packets = trains.libc.sendmmsg, [], pack([bytes(100)])
    (sender := TrainSender(address)).send(packets)

    def frozen(*arguments: int) -> int:
        time.sleep(max(0, send_by - time.monotonic()) + 0.01)
        handed_over_at.extend([time.monotonic()] * (taken := send(*arguments)))
        return taken

    monkeypatch.setattr(trains.libc, "sendmmsg", frozen)
    sender.send(Packets(packets.data, packets.trains, send_by := time.monotonic() + 5))
    assert receiver.receive()
    assert not [at for at in handed_over_at if at > send_by], "a probe left late"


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


def test_a_busy_prober_is_free_for_other_work_while_its_marked_probes_leave(site):
    flights, sent = round_of(site, [segment(SWITCHES, 0, 20, visits=1)], 1)
    wire, counters = HeldWire(), Counter()
    outlet = Outlet(Writer(site, 0), flights.ring.rows, wire.send, wire.now)
    sender = Sender(wire, flights, [outlet], counters, is_threaded=True)
    sender.due_at = wire.now()
    try:
        assert sender.send_slice([sent], wire.now()) < wire.now() + 0.002 and not wire.home
    finally:
        wire.go.set()
    sender.finish_slice()
    assert counters["probes_sent"] == len(wire.home) == 20


def test_a_slice_that_is_late_is_still_spread_out_so_that_it_meets_outages(site):
    flights, sent = round_of(site, [segment(RACKS, 0, 400, every=1)], 1)
    times: list[float] = []
    outlet = Outlet(
        Writer(site, 0), flights.ring.rows, lambda lot: not times.extend(lot.trains["arrived_at"]), lambda: 100.25
    )
    late_steps = outlet.send_in_background(Slice([sent], 0, 100.0)).result().late_steps
    assert min(times) == 100.25 and 0.009 < np.ptp(times) < 0.01
    assert late_steps[0] == 1000 and np.ptp(late_steps) <= 1


def test_a_late_slice_is_hurried_only_if_the_next_is_waiting(site):
    flights, sent = round_of(site, [segment(RACKS, 0, 1200, every=1)], 3)
    go, spans_s = Event(), list[float]()

    def send(lot: Packets) -> bool:
        spans_s.append(float(np.ptp(lot.trains["arrived_at"])))
        return go.wait()

    outlet = Outlet(Writer(site, 0), flights.ring.rows, send, lambda: 100.25)
    parts = [outlet.send_in_background(Slice([sent], number, 100.0 + number * SLICE_S)) for number in range(3)]
    go.set()
    _, hurried, _ = (part.result().late_steps for part in parts)
    assert 0.004 < spans_s[1] < 0.005 and 0.009 < spans_s[2] < 0.01 and hurried[0] > hurried[-1] + 20


@pytest.mark.parametrize(("late_s", "in_hand"), [(0.0, 2), (0.1, 3)], ids=["on time", "late, so that it can hurry"])
def test_a_busy_probers_thread_has_its_next_slice_in_hand_while_it_sends_one(site, late_s, in_hand):
    flights, sent = round_of(site, [segment(SWITCHES, 0, 20, visits=1)], in_hand)
    wire, counters = HeldWire(), Counter()
    sender = Sender(
        wire, flights, [Outlet(Writer(site, 0), flights.ring.rows, wire.send, wire.now)], counters, 99, True
    )
    sender.due_at, timer = wire.now() - late_s, Timer(30, wire.go.set)  # in case it waits for the first
    timer.start()
    try:
        for _ in range(3):
            sender.send_slice([sent], wire.now())
        assert sender.next_slice == in_hand and not wire.home
    finally:
        timer.cancel()
        wire.go.set()
    wire.clock += SLICE_S
    sender.send_slice([sent], wire.now())
    assert counters["probes_sent"] == len(wire.home) == 20 and sent.slices_sent == in_hand and sent.ended_at < math.inf


@pytest.mark.parametrize("length", [0, 1, 31, 32, 33, 1452, 1479, 65535])
def test_the_checksums_sum_is_the_plain_one(length):
    for data in (np.random.default_rng(length).integers(256, size=length + 3), np.full(length + 3, 255)):
        plain = int.from_bytes(bytes(data[3:].tolist()) + bytes(length % 2))
        assert word_sum(data.astype(np.uint8), 3, length) % 0xFFFF == plain % 0xFFFF


@pytest.mark.parametrize("avoided", [Avoided(), Avoided((3, 9), (2,))], ids=["all open", "some avoided"])
def test_routes_that_are_walked_together_are_those_that_each_probe_has_alone(site, avoided):
    levels = [np.flatnonzero(site.fabric.level == level).tolist() for level in range(site.fabric.levels)]
    rows = [
        segment(SWITCHES, switches[0], 40, span=len(switches), visits=visits, key=visits << 30, **STEADY)
        for level, switches in enumerate(levels)
        for visits in range(1, 1 + (most_visits(level) if level else 1))
    ]
    flights, sent = round_of(site, rows, 1)
    sent.plan = replace(sent.plan, avoided=avoided)
    alone = sent.plan.probes(site.routing, np.arange(sent.plan.count))
    for packet in written(Writer(site, 0), flights, sent):
        probe = alone[int.from_bytes(packet[-8:]) - sent.first]
        waypoints = [int.from_bytes(packet[at + 16 : at + 20]) for at in range(0, len(packet) - 48, 20)]
        assert waypoints == site.fabric.address[probe["route"][: probe["hops"]]].tolist()


@pytest.mark.parametrize("payload", [8, 9, 12, 1158, 1160, 1460])
def test_the_quick_look_at_a_syn_gives_the_plain_digest_and_checksum_whatever_bit_is_flipped(payload):
    chance, data = np.random.default_rng(payload), np.zeros(1600, np.uint8)
    for probe_id in chance.integers(1 << 62, size=200).tolist():
        write_head(IPV4, data, 0, probe_id, 7, payload, 0, (0, 1), (0, 2), 3, 4)
        write_pattern(IPV4, data, 0, probe_id, payload)
        data[chance.integers(12, chance.choice([48, 40 + payload]))] ^= chance.choice([0, 1, 128]).astype(np.uint8)
        assert inspect_syn(IPV4, data, 0, payload) == (
            digest(data, 40, payload),
            has_bad_checksum(IPV4, data, 0, 40 + payload),
        )
