"""A caller in a process of its own, and this process as the callee and as a bystander."""

import socket
import socketserver
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import closing

import psutil
import pytest

from hopsight.cluster.supervisor import ProcessGroup
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.cluster.relay import Relay
from hopsight_lab.cluster.relay_process import LOOPBACK

pytestmark = pytest.mark.cluster

COUNTING_CALLER = """
import itertools, socket, sys, time
line = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
for number in itertools.count():
    line.sendall(b"%d\\n" % number)
    time.sleep(0.01)
"""


class Callee(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self) -> None:
        super().__init__((LOOPBACK, 0), socketserver.BaseRequestHandler)
        self.heard: list[bytes] = []

    def finish_request(self, request, client_address):
        for line in request.makefile("rb"):
            self.heard.append(line.strip())

    def hears(self, wanted: bytes, within_s: float = 5) -> bool:
        deadline = time.monotonic() + within_s
        while wanted not in self.heard and time.monotonic() < deadline:
            time.sleep(0.01)
        return wanted in self.heard


@pytest.fixture
def network(tmp_path) -> Iterator[tuple[Relay, Callee, int]]:
    groups: dict[int, str] = {}
    with closing(Ports()) as ports, closing(Relay(lambda: groups)) as relay, Callee() as callee:
        threading.Thread(target=callee.serve_forever, daemon=True).start()
        relay.forward("callee", advertised := ports.take(), callee.server_address[1])
        caller = ProcessGroup([sys.executable, "-c", COUNTING_CALLER, str(advertised)], tmp_path / "caller.log")
        groups[caller.id] = "caller"
        assert callee.hears(b"0")
        yield relay, callee, advertised
        caller.kill()
        callee.shutdown()


@pytest.mark.parametrize("node", ["caller", "callee"])
def test_a_cut_holds_bytes_back_and_loses_none(network, node):
    relay, callee, advertised = network
    relay.cut(node)
    time.sleep(0.2)
    count = len(callee.heard)
    with socket.create_connection((LOOPBACK, advertised)) as bystander:
        bystander.sendall(b"bystander\n")
    assert not callee.hears(b"%d" % count, within_s=0.5)
    relay.heal(node)
    assert callee.hears(b"%d" % (count + 60))
    assert callee.hears(b"bystander", within_s=1) == (node == "caller")  # its connection keeps no order with the other
    numbers = [int(line) for line in callee.heard if line.isdigit()]
    assert numbers == list(range(len(numbers)))


def test_a_process_that_starts_during_a_cut_is_cut_too(tmp_path):
    """That happens when a store's guard starts etcd again."""
    groups: dict[int, str] = {}
    with closing(Ports()) as ports, closing(Relay(lambda: groups)) as relay, Callee() as callee:
        threading.Thread(target=callee.serve_forever, daemon=True).start()
        relay.forward("callee", advertised := ports.take(), callee.server_address[1])
        relay.cut("caller")
        child = [sys.executable, "-c", COUNTING_CALLER, str(advertised)]
        parent = ProcessGroup(["/bin/sh", "-c", 'sleep 0.1; "$@"; exit', "sh", *child], tmp_path / "caller.log")
        groups[parent.id] = "caller"
        heard = callee.hears(b"0", within_s=1)
        parent.kill()
        callee.shutdown()
    assert not heard


def test_a_caller_that_hangs_up_at_once_is_cut_too(tmp_path):
    """That happens when a call times out before the relay has looked for its owner."""
    hanging_up = (
        "import socket, sys\n"
        "for _ in range(20):\n"
        "    with socket.create_connection(('127.0.0.1', int(sys.argv[1]))) as line: line.sendall(b'0\\n')"
    )
    groups: dict[int, str] = {}
    with closing(Ports()) as ports, closing(Relay(lambda: groups)) as relay, Callee() as callee:
        threading.Thread(target=callee.serve_forever, daemon=True).start()
        relay.forward("callee", advertised := ports.take(), callee.server_address[1])
        relay.cut("caller")
        caller = ProcessGroup([sys.executable, "-c", hanging_up, str(advertised)], tmp_path / "caller.log")
        groups[caller.id] = "caller"
        heard = callee.hears(b"0", within_s=1)
        caller.kill()
        callee.shutdown()
    assert not heard


def test_callers_that_give_up_during_a_cut_leave_no_thread_or_socket_behind(network):
    def held() -> int:
        family = [psutil.Process(), *psutil.Process().children()]
        return sum(each.num_fds() + each.num_threads() for each in family if each.status() != psutil.STATUS_ZOMBIE)

    relay, callee, advertised = network
    relay.cut("callee")
    before = held()
    for _ in range(300):
        with socket.create_connection((LOOPBACK, advertised), timeout=30) as line:
            line.sendall(b"given up\n")
            line.shutdown(socket.SHUT_WR)
            assert line.recv(1) == b""
    assert held() < before + 100
    relay.heal("callee")
    assert callee.hears(b"%d" % (len(callee.heard) + 20), within_s=30)
    assert b"given up" not in callee.heard


def test_more_than_the_buffers_hold_arrives_whole_and_then_the_hang_up():
    sent = bytes(range(256)) * (1 << 17)
    with closing(Ports()) as ports, closing(Relay(dict)) as relay, socket.create_server((LOOPBACK, 0)) as listener:
        relay.forward("callee", advertised := ports.take(), listener.getsockname()[1])

        def call() -> None:
            with socket.create_connection((LOOPBACK, advertised)) as line:
                line.sendall(sent)

        threading.Thread(target=call, daemon=True).start()
        with listener.accept()[0] as line, line.makefile("rb") as stream:
            assert stream.read() == sent


def test_clusters_never_share_a_port():
    with closing(Ports()) as one, closing(Ports()) as other:
        taken = [ports.take() for ports in (one, other) for _ in range(4000)]
    assert len(set(taken)) == len(taken)
