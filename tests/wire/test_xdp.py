"""A prober's wire and an analyzer's capture on AF_XDP, over veth pairs in a network namespace of the test's own."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

import pytest
import structlog
from scapy.layers.inet import IP, TCP, fragment

from hopsight.cluster.messages import UNSENT
from hopsight.plan.rounds import BASELINE, RACKS, SWITCHES, Plan, segment
from hopsight.prober.flight import Flights
from hopsight.prober.outlet import Outlet, Slice
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.wire.bpf import bpf
from hopsight.wire.merged import Merged
from hopsight.wire.tap import BLOCK_BYTES, EVERYTHING, Tap, interface_index
from hopsight.wire.trains import pack, unpack
from hopsight.wire.uplinks import LINK_CHECK_S, Uplink, UplinkSender
from hopsight.wire.xdp import opening, port, program, sender
from hopsight.wire.xdp.opening import open_port
from hopsight.wire.xdp.program import mirror_copies, replies_to
from hopsight.wire.xdp.sender import XdpSender
from hopsight_lab.network import namespaces

OBSTACLE = namespaces.missing(["tc"])
pytestmark = pytest.mark.skipif(bool(OBSTACLE), reason=str(OBSTACLE))

SIDES, HOME, PORT = ("west", "east"), 0xC0000201, 47011
ANALYZERS = "192.0.2.9"
STEADY = {"purpose": BASELINE, "marked": False}


def plug(side: str) -> None:
    """The node's end is `to-` the side."""
    queues = "numrxqueues 2 numtxqueues 2 mtu 3000"
    cable = f"ip link add {side} {queues} up type veth peer name to-{side} {queues} && ip link set to-{side} up"
    namespaces.shell(None, [cable, f"until ip link show to-{side} | grep 'state UP'; do sleep 0.02; done"])


@pytest.fixture
def isolated(monkeypatch):
    """Runs a function in a thread that has a network of its own, with a port for those packets."""
    monkeypatch.setattr(port, "FRAMES", 4096)

    def in_namespace(test, wanted) -> None:
        namespaces.isolate()
        namespaces.shell(None, [f"ip address add {ANALYZERS} dev lo"])
        for side in SIDES:
            plug(side)
        if not (opened := open_port([f"to-{side}" for side in SIDES], wanted(), 100, senders=2)):
            pytest.skip("AF_XDP cannot be had here")
        with closing(opened):
            test(opened)

    with ThreadPoolExecutor(1) as thread:
        yield lambda test, wanted=lambda: replies_to(["192.0.2.1"], PORT): thread.submit(
            in_namespace, test, wanted
        ).result()


def tap_on(interface: str) -> Tap:
    return Tap(interface, EVERYTHING, ring_bytes=256 * BLOCK_BYTES)


def heard(source: Tap | Merged | port.XdpPort) -> list[bytes]:
    time.sleep(0.05)
    return [packet for lot in iter(source.receive, None) for packet in unpack(lot)]


def arrive(side: str, packets: list[bytes]) -> None:
    with closing(UplinkSender([Uplink(side, 0, 2 << 40)])) as line:
        for packet in packets:
            assert line.send(pack([packet]))


def reset(source_port: int = PORT, to: str = "192.0.2.1", to_port: int = 20000) -> bytes:
    return bytes(IP(src="198.51.100.1", dst=to) / TCP(sport=source_port, dport=to_port, flags="RA"))


def gre(protocol: int, size: int = 100, to: str = ANALYZERS) -> IP:
    return IP(src="198.51.100.1", dst=to, proto=47) / (protocol.to_bytes(4) + bytes(size))


def test_a_prober_takes_only_its_own_replies_from_every_queue_and_leaves_the_rest_to_the_kernel(isolated):
    def test(opened) -> None:
        ours, tap = [reset(to_port=20000 + n) for n in range(40)] + [reset(20000, to_port=PORT)], tap_on("to-west")
        others = [reset(80), reset(to="192.0.2.2"), bytes(gre(0x88BE))]
        before = time.monotonic()
        arrive("east", ours[:20])
        time.sleep(0.01)
        arrive("west", ours[20:] + others)
        after, lot = time.monotonic(), opened.receive()
        assert len(opened.queues) == 4 and heard(tap) == others
        assert (sorted(unpack(lot)[:20]), sorted(unpack(lot)[20:])) == (sorted(ours[:20]), sorted(ours[20:]))
        assert before - 0.001 < lot.trains["arrived_at"].min() < lot.trains["arrived_at"].max() < after + 0.001

    isolated(test)


def test_copies_that_it_cannot_take_whole_are_left_to_the_tap(isolated):
    def test(opened) -> None:
        usual, tap = [bytes(gre(kind, 1550)) for kind in (0x88BE, 0x22EB, 0x8949)], tap_on("to-west")
        left = [bytes(packet) for packet in (gre(0x88BE, 2500), gre(0x6558), *fragment(gre(0x88BE, 1550), 1000))]
        arrive("west", usual + left)
        assert (sorted(heard(opened)), heard(tap), opened.overflows()) == (sorted(usual), left, 0)

    isolated(test, mirror_copies)


def test_copies_for_another_machine_are_left_to_the_kernel(isolated):
    def test(opened) -> None:
        ours, theirs, tap = bytes(gre(0x88BE)), bytes(gre(0x88BE, to="192.0.2.10")), tap_on("to-west")
        arrive("west", [ours, theirs])
        assert (heard(opened), heard(tap)) == ([ours], [theirs])

    isolated(test, mirror_copies)


def test_with_zero_copy_the_copies_that_would_not_fit_one_chunk_are_left_to_the_kernel(isolated, monkeypatch):
    """No veth is zero-copy, so the port is only told that it is."""

    def test(opened) -> None:
        fits, too_long = (bytes(gre(0x88BE, size - 24)) for size in (1394, 1395))
        tap = tap_on("to-west")
        arrive("west", [fits, too_long])
        assert (heard(opened), heard(tap)) == ([fits], [too_long])

    monkeypatch.setattr(port, "is_zero_copy", lambda line: True, raising=False)
    isolated(test, mirror_copies)


def test_no_reply_vanishes_at_a_member_of_a_bond(isolated, monkeypatch):
    """A bond puts its program on its members. Here each interface's is put on the other."""

    def on_the_other(command: int, layout: str, *fields: object) -> int:
        if command == program.LINK_CREATE:
            [other] = {interface_index(f"to-{side}") for side in SIDES} - {fields[1]}
            fields = (fields[0], other, *fields[2:])
        return bpf(command, layout, *fields)

    def test(opened) -> None:
        source, replies = Merged(opened, tap_on("to-west")), [reset(to_port=20000 + n) for n in range(20)]
        arrive("west", replies)
        assert sorted(heard(source)) == sorted(replies)

    monkeypatch.setattr(program, "bpf", on_the_other)
    isolated(test)


def test_what_arrives_while_the_reader_is_paused_is_kept_or_counted_and_it_then_goes_on(isolated):
    def test(opened) -> None:
        for _ in range(3):
            before = opened.overflows()
            arrive("west", [reset()] * 3000)
            assert 0 < len(heard(opened)) == 3000 - (opened.overflows() - before) < 3000

    isolated(test)


def test_a_second_node_on_the_interface_says_once_why_it_uses_packet_sockets_and_disturbs_nothing(
    isolated, monkeypatch
):
    def test(opened) -> None:
        monkeypatch.setattr(opening, "RELEASE_S", 0.1)
        with structlog.testing.capture_logs() as logs:
            assert open_port(["to-west"], mirror_copies(), 100) is None
        assert [line["why"] for line in logs] == ["queue 0 of to-west: Device or resource busy"]
        arrive("west", [reset()])
        assert heard(opened) == [reset()]
        monkeypatch.setattr(opening, "RELEASE_S", 5)
        opened.close()
        open_port(["to-west"], mirror_copies(), 100).close()  # as after a restart

    isolated(test)


class Prober:
    def __init__(self, site, opened: port.XdpPort, thread: int = 0) -> None:
        rows = [segment(RACKS, 0, 1500, span=6, large=large, **STEADY) for large in (False, True)]
        rows += [segment(SWITCHES, 10, 200, span=6, large=True, visits=5, run=4, **STEADY)]
        self.site, self.plan = site, replace(Plan.of(0, rows), steps=SLICE_STEPS)
        self.uplinks = [Uplink(f"to-{side}", int(site.fabric.address[n]), 2 << 40) for n, side in enumerate(SIDES)]
        self.sender, self.flights = XdpSender(opened, self.uplinks, thread), Flights(site, 0)
        self.round = self.flights.claim(1 << 40, self.plan)

    def send(self) -> int:
        """Returns how many probes count as sent."""
        writer = Writer(self.site, 0, next_room=self.sender.room)
        outlet = Outlet(writer, self.flights.ring.rows, self.sender.send, lambda: 0.0)
        assert not outlet.send(Slice([self.round], 0, time.monotonic())).blind_failures
        return int((self.round.rows["state"] != UNSENT).sum())

    def that_count(self) -> Counter[bytes]:
        states = self.round.rows["state"].copy()
        lots = Writer(self.site, 0).slice([self.round], 0, self.flights.ring.rows, 0.0)
        packets = (packet for lot, _ in lots for packet in unpack(lot))
        return Counter(packet for packet in packets if states[id_of(packet) - self.round.first] != UNSENT)


def id_of(packet: bytes) -> int:
    while packet[9] == 4:
        packet = packet[20:]
    return int.from_bytes(packet[40:48])


def test_frames_leave_by_the_same_uplinks_as_packets_would_with_the_same_bytes(site, isolated):
    def test(opened) -> None:
        prober, taps = Prober(site, opened), [tap_on(side) for side in SIDES]
        for lot, _ in Writer(site, 0).slice([prober.round], 0, prober.flights.ring.rows, 0.0):
            assert UplinkSender(prober.uplinks).send(lot)
        expected = [Counter(heard(tap)) for tap in taps]
        for _ in range(50):  # more than the pool's lots
            assert prober.send() == prober.plan.count and prober.sender.room().in_frames
            assert all(expected) and [Counter(heard(tap)) for tap in taps] == expected

    isolated(test)


@pytest.mark.parametrize("by_xdp", [True, False], ids=["AF_XDP", "packet sockets"])
def test_nothing_leaves_after_its_batchs_deadline_though_the_send_began_before(site, isolated, by_xdp):
    def test(opened) -> None:
        prober, taps = Prober(site, opened), [tap_on(side) for side in SIDES]
        prober.round.deadline = time.monotonic()
        if not by_xdp:
            prober.sender._lots = None
        assert prober.send() == 0 and not heard(taps[0]) + heard(taps[1])

    isolated(test)


def test_two_threads_send_at_once_each_on_its_own_queue(site, isolated):
    def test(opened) -> None:
        probers, taps = [Prober(site, opened, thread) for thread in range(2)], [tap_on(side) for side in SIDES]
        with ThreadPoolExecutor(2) as threads:
            assert list(threads.map(Prober.send, probers)) == [prober.plan.count for prober in probers]
        assert all(prober.sender.room().in_frames for prober in probers)
        assert Counter(heard(taps[0]) + heard(taps[1])) == probers[0].that_count() + probers[1].that_count()

    isolated(test)


@pytest.mark.parametrize(
    "trouble",
    ["ip link set west mtu 1000", "ip link set west down", "ip link set to-west down", "ip link del west"],
    ids=["it drops large frames", "no carrier", "down", "removed"],
)
def test_exactly_the_probes_that_an_uplink_did_not_carry_are_taken_back_and_none_of_them_goes_later(
    site, isolated, trouble, monkeypatch
):
    """With an odd number, a call can end between a head and its tail."""
    monkeypatch.setattr(sender, "FRAMES_A_CALL", 33)

    def test(opened) -> None:
        prober, taps = Prober(site, opened), {side: tap_on(side) for side in SIDES}
        prober.sender._plain.choices()
        prober.sender._plain._checked_at = float("inf")  # it has not noticed yet
        namespaces.shell(None, [trouble])
        assert prober.send() < prober.plan.count
        assert Counter(heard(taps["west"]) + heard(taps["east"])) == prober.that_count()
        if "del" in trouble:
            plug("west")
        namespaces.shell(None, ["ip link set west mtu 3000 up", "ip link set to-west up"])
        taps["west"], prober.sender._plain._checked_at = tap_on("west"), 0.0
        time.sleep(1 + LINK_CHECK_S)  # the kernel tells of a carrier once a second
        assert prober.send() == prober.plan.count and prober.sender.room().in_frames == ("del" not in trouble)
        west, east = heard(taps["west"]), heard(taps["east"])
        assert west and Counter(west + east) == prober.that_count()

    isolated(test)
