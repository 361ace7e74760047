"""The tap and the uplinks, over veth pairs in a network namespace of the test's own."""

import copy
import functools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from scapy.layers.inet import IP, TCP

from hopsight.wire.tap import BLOCK_BYTES, ONLY_GRE, Tap, only_tcp_port
from hopsight.wire.trains import Refused, pack, unpack
from hopsight.wire.uplinks import LINK_CHECK_S, Uplink, UplinkSender
from hopsight_lab.network import namespaces, veths

OBSTACLE = namespaces.missing([])
pytestmark = pytest.mark.skipif(bool(OBSTACLE), reason=str(OBSTACLE))

WEST, EAST = Uplink("to-west", 0x0A000101, 0x020000000001), Uplink("to-east", 0x0A000102, 0x020000000002)
EVERYTHING = [(0x06, 0, 0, 0xFFFF)]
SMALL_RING = 16 * BLOCK_BYTES


def isolated(test):
    """A namespace belongs to a thread, so the test gets a thread of its own."""

    def run() -> None:
        namespaces.isolate()
        for side, uplink in (("west", WEST), ("east", EAST)):
            mac = uplink.switch_mac.to_bytes(6).hex(":")
            cable = f"ip link add {side} address {mac} up type veth peer name to-{side} && ip link set to-{side} up"
            namespaces.shell(None, [cable, f"until ip link show to-{side} | grep 'state UP'; do sleep 0.02; done"])
        test()

    @functools.wraps(test)
    def in_a_thread() -> None:
        with ThreadPoolExecutor(1) as thread:
            thread.submit(run).result()

    return in_a_thread


def heard(tap: Tap) -> list[bytes]:
    tap.flush()
    return [packet for packets in iter(tap.receive, None) for packet in unpack(packets)]


def syn(source_port: int, port: int = 47011) -> bytes:
    return bytes(IP(src="10.0.0.1", dst="10.2.0.1") / TCP(sport=source_port, dport=port) / bytes(8))


def gre(switch: int, size: int = 100) -> bytes:
    return bytes(IP(src=f"10.0.1.{switch}", dst="10.255.0.1", proto=47) / bytes(size))


@isolated
def test_a_tap_hears_only_what_it_asked_for_with_the_time_of_its_arrival() -> None:
    tap, sender = Tap(None, only_tcp_port(47011), ring_bytes=SMALL_RING), UplinkSender([WEST])
    before = time.monotonic()
    assert sender.send(pack([syn(20000), gre(1), syn(20000, 80), syn(47011, 20000)]))
    after = time.monotonic()
    time.sleep(0.2)
    lots = [(unpack(packets), packets.trains["arrived_at"].tolist()) for packets in iter(tap.receive, None)]
    assert [packet for packets, _ in lots for packet in packets] == [syn(20000), syn(47011, 20000)]
    assert all(before - 0.05 < at < after + 0.05 for _, times in lots for at in times)


@isolated
def test_a_full_ring_counts_what_it_drops_and_then_goes_on() -> None:
    tap, sender = Tap("west", ONLY_GRE, ring_bytes=SMALL_RING), UplinkSender([WEST])
    sender.send(pack([gre(1, 1400)] * 5000))
    assert len(heard(tap)) + tap.overflows() == 5000
    assert tap.overflows() > 0
    for lap in range(40):
        sender.send(pack([gre(lap)]))
        assert heard(tap) == [gre(lap)]


@isolated
def test_taps_of_one_group_share_the_copies_and_each_comes_once() -> None:
    taps, copies = [Tap("west", ONLY_GRE, 7, SMALL_RING) for _ in range(2)], [gre(switch) for switch in range(64)]
    UplinkSender([WEST]).send(pack(copies))
    first, second = map(heard, taps)
    assert first and second and sorted(first + second) == sorted(copies)


@isolated
def test_a_route_leaves_towards_its_first_waypoint_and_a_flow_keeps_to_a_link_that_is_up() -> None:
    (west, east), sender = (
        (Tap(s, EVERYTHING, ring_bytes=SMALL_RING) for s in ("west", "east")),
        UplinkSender([WEST, EAST]),
    )
    flows = [syn(20000 + flow) for flow in range(32)]
    routes = [bytes(IP(src="10.0.0.1", dst="10.0.1.2") / IP(flow)) for flow in flows]
    assert sender.send(pack(routes))
    assert (heard(west), heard(east)) == ([], routes)

    assert sender.send(pack(flows * 2))
    westward, eastward = set(heard(west)), set(heard(east))
    assert westward and eastward and westward.isdisjoint(eastward)

    namespaces.shell(None, ["ip link set to-east down"])
    time.sleep(LINK_CHECK_S)
    assert sender.send(pack(flows))
    assert heard(west) == flows


@isolated
def test_a_sender_says_which_packets_the_kernel_refused() -> None:
    namespaces.shell(None, ["ip link set to-west mtu 1000"])
    tap, packets = Tap("west", ONLY_GRE, ring_bytes=SMALL_RING), [gre(1), gre(2, 1400), gre(3, 1400), gre(4)]
    sent = pack(packets)
    assert UplinkSender([WEST]).send(sent) == Refused(sent.trains["offset"][1:3].tolist())
    assert heard(tap) == packets[::3]


@isolated
def test_the_labs_workers_never_read_a_block_that_another_still_holds() -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(veths, "GATEWAY_BYTES", 4 * BLOCK_BYTES)
        slow = veths.TapGateway("west")
    quick, sender = copy.copy(slow), UplinkSender([WEST])  # as after a fork

    def exchange(worker: veths.TapGateway, port: int) -> list[bytes]:
        sender.send(pack([syn(port)]))
        give_up_at = time.monotonic() + 2
        while not (packets := worker.receive()) and time.monotonic() < give_up_at:
            pass
        return unpack(packets) if packets else []

    for worker, port in ((slow, 20000), (quick, 20001), (quick, 20002), (quick, 20003)):
        assert exchange(worker, port) == [syn(port)]
    assert quick.receive() is None, "it has come round the ring to the block that the slow one holds"
    slow.give_back()
    assert exchange(quick, 20004) == [syn(20004)]
