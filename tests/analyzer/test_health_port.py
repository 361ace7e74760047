"""A real analyzer's health port, under a flood of junk."""

import os
import socket
import time
from contextlib import ExitStack, suppress

import pytest

from hopsight.base.config import split_address
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.network.anycast import CHECK_EVERY_S

JUNK_PER_S, CHECKS = 10_000, 30


@pytest.mark.cluster
def test_ten_thousand_junk_packets_a_second_do_not_silence_it(small_scenario, tmp_path):
    with Cluster(small_scenario, tmp_path) as cluster, ExitStack() as stack:
        cluster.wait_until_ready()
        port = split_address(str(cluster.config.analyzers["analyzer-0"].health))
        checker, flooder = (stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        started, sent, junk_per_check = time.monotonic(), 0, round(JUNK_PER_S * CHECK_EVERY_S)
        while sent < (CHECKS + 5) * junk_per_check:
            time.sleep(max(0.0, started + sent / JUNK_PER_S - time.monotonic()))
            flooder.sendto(os.urandom(64), port)
            sent += 1
            if sent % junk_per_check == 0:
                checker.sendto(bytes([sent // junk_per_check]), port)
        echoed = set()
        with suppress(BlockingIOError):
            while True:
                echoed.update(checker.recv(64, socket.MSG_DONTWAIT))
        assert echoed >= set(range(1, CHECKS + 1))
