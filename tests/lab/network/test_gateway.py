"""A gateway whose sockets may each have only a small buffer, as without privilege."""

import copy
import socket
import time
from collections import deque
from contextlib import closing
from itertools import cycle

from hopsight.wire.trains import TrainReceiver, unpack
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.gateway import with_shared_room

ROOM_BYTES, SMALL_BYTES, BURST = 4 << 20, 100_000, 400


def test_workers_that_take_turns_get_a_burst_whole_and_in_order(monkeypatch):
    start = TrainReceiver.__init__
    monkeypatch.setattr(
        TrainReceiver, "__init__", lambda own, at, _, *more, **named: start(own, at, SMALL_BYTES, *more, **named)
    )
    with closing(Ports()) as ports, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as prober:
        gateway = with_shared_room(f"127.0.0.1:{(port := ports.take())}", ROOM_BYTES, 16)
        forked = copy.copy(gateway)  # the same sockets, and a memory of its own
        forked._waiting = deque()
        time.sleep(0.1)  # the kernel begins to stamp arrivals a moment after it is asked to
        for number in range(BURST):
            prober.sendto(number.to_bytes(2) + bytes(1400), ("127.0.0.1", port))
        got, workers = [], cycle((gateway, forked))
        while packets := next(workers).receive():
            got += [int.from_bytes(packet[:2]) for packet in unpack(packets)]
    assert (got, gateway.overflows()) == (list(range(BURST)), 0)
