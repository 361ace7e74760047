"""An interface that goes and comes back under its name, as when its driver is reloaded or its bond is made again."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from scapy.layers.inet import IP

from hopsight.wire.tap import BLOCK_BYTES, ONLY_GRE, Tap
from hopsight.wire.trains import pack, unpack
from hopsight.wire.uplinks import LINK_CHECK_S, Uplink, UplinkSender
from hopsight_lab.network import namespaces

OBSTACLE = namespaces.missing([])
pytestmark = pytest.mark.skipif(bool(OBSTACLE), reason=str(OBSTACLE))

UPLINK, COPY = Uplink("near", 0x0A000101, 0x020000000001), bytes(IP(dst="10.255.0.1", proto=47) / bytes(100))
PLUG = [
    "ip link add far address 02:00:00:00:00:01 up type veth peer name near && ip link set near up",
    "until ip link show near | grep 'state UP'; do sleep 0.02; done",
]


def in_a_namespace(test) -> None:
    with ThreadPoolExecutor(1) as thread:
        thread.submit(lambda: (namespaces.isolate(), namespaces.shell(None, PLUG), test())).result()


def open_tap() -> Tap:
    return Tap("far", ONLY_GRE, 7, 16 * BLOCK_BYTES)


def heard(tap: Tap) -> list[bytes]:
    tap.flush()
    return [packet for packets in iter(tap.receive, None) for packet in unpack(packets)]


def test_a_prober_sends_on_it_again() -> None:
    def test() -> None:
        sender = UplinkSender([UPLINK])
        namespaces.shell(None, ["ip link del far", *PLUG])
        tap = open_tap()
        time.sleep(LINK_CHECK_S)
        assert sender.send(pack([COPY])) and heard(tap) == [COPY]

    in_a_namespace(test)


def test_an_analyzer_hears_it_again_or_else_ends() -> None:
    """One that runs on deaf still answers its health check, so its switches' copies go to no other."""

    def test() -> None:
        tap = open_tap()
        namespaces.shell(None, ["ip link set far down", "ip link set far up", PLUG[1]])
        assert UplinkSender([UPLINK]).send(pack([COPY])) and (tap.overflows(), heard(tap)) == (0, [COPY])
        namespaces.shell(None, ["ip link del far", *PLUG])
        assert UplinkSender([UPLINK]).send(pack([COPY]))
        try:
            assert (tap.overflows(), heard(tap)) == (0, [COPY])
        except OSError as error:
            assert "far" in str(error)

    in_a_namespace(test)
