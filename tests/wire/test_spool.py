"""A capture that may have only a small buffer for each socket, as without privilege."""

import socket
import time
from contextlib import closing

import pytest

from hopsight.analyzer.process import BUFFER_BYTES
from hopsight.wire import trains
from hopsight.wire.spool import with_room
from hopsight_lab.cluster.ports import Ports

ROOM_BYTES, SMALL_BYTES, BURST = 4 << 20, 100_000, 400


def test_a_burst_far_beyond_one_sockets_buffer_is_kept_in_order_and_the_port_is_not_shared(monkeypatch):
    start = trains.TrainReceiver.__init__
    monkeypatch.setattr(
        trains.TrainReceiver, "__init__", lambda own, at, _, *more, **named: start(own, at, SMALL_BYTES, *more, **named)
    )
    with closing(Ports()) as ports, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as switch:
        capture = with_room(address := f"127.0.0.1:{(port := ports.take())}", ROOM_BYTES, 16)
        with pytest.raises(OSError, match="in use"):
            with_room(address, ROOM_BYTES, 16)
        time.sleep(0.1)  # the kernel begins to stamp arrivals a moment after it is asked to
        for number in range(BURST):
            switch.sendto(number.to_bytes(2) + bytes(1400), ("127.0.0.1", port))
        got = []
        while packets := capture.receive():
            got += [int.from_bytes(packets.data[at : at + 2].tobytes()) for at in packets.trains["offset"]]
    assert (got, capture.overflows()) == (list(range(BURST)), 0)


@pytest.mark.parametrize(
    ("room_bytes", "burst"), [(2_000_000, 1150), (BUFFER_BYTES, 40_000)], ids=["few sockets", "stock rmem_max"]
)
def test_a_spool_holds_a_burst_that_one_socket_with_privilege_would(monkeypatch, room_bytes, burst):
    """The kernel doubles what a socket asks for, and charges about 2,300 bytes for each of these packets."""
    start, most = trains.TrainReceiver.__init__, 200_000  # about what `net.core.rmem_max` is unless it is raised
    monkeypatch.setattr(
        trains.TrainReceiver, "__init__", lambda own, at, _, *more, **named: start(own, at, most, *more, **named)
    )
    with closing(Ports()) as ports, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as switch:
        capture = with_room(f"127.0.0.1:{(port := ports.take())}", room_bytes, 16)
        for _ in range(burst):
            switch.sendto(bytes(1400), ("127.0.0.1", port))
        assert capture.overflows() == 0
