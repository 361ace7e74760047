"""A leader that was paused and deposed must not answer a read with what it last knew.

etcd before 3.4.42 can. It confirms a read by a heartbeat that bears the read's ID, and a follower that repeats a read
uses the same ID. So an old reply to a heartbeat confirms the repeat, and with it every read that came before that.
"""

import re
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psutil
import pytest

from hopsight.ledger.etcd.calls import LedgerUnavailable, Member, get, put, rpc
from hopsight_lab.cluster.relay import Relay
from hopsight_lab.cluster.relay_process import LOOPBACK

pytestmark = pytest.mark.cluster
KEY = b"a test's key"


class PeerLinks:
    """Takes the relay's place, to hold back what one store sends another without stopping the other direction."""

    def __init__(self) -> None:
        self._callers: dict[object, int] = {}
        self._held: dict[tuple[str, int], list[tuple[socket.socket, bytes]]] = {}
        self._lock = threading.Lock()
        self._listeners: list[socket.socket] = []

    def forward(self, store: str, advertised_port: int, port: int) -> None:
        def connect(caller: socket.socket) -> None:
            with caller, suppress(OSError), socket.create_connection((LOOPBACK, port)) as callee:
                for each in (caller, callee):
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                back = threading.Thread(target=self.carry, args=(store, caller, callee, caller), daemon=True)
                back.start()
                self.carry(store, caller, caller, callee)
                back.join()

        def accept() -> None:
            with listener, suppress(OSError):
                while True:
                    threading.Thread(target=connect, args=listener.accept()[:1], daemon=True).start()

        self._listeners.append(listener := socket.create_server((LOOPBACK, advertised_port)))
        threading.Thread(target=accept, daemon=True).start()

    def close(self) -> None:
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)

    def carry(self, called: str, call: object, source: socket.socket, sink: socket.socket) -> None:
        """A store calls each peer and is then sent that peer's messages, so the called store is their sender."""
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                if caller := re.search(rb"X-Server-From: (\w+)", chunk):
                    self._callers[call] = int(caller[1], 16)
                with self._lock:
                    if (held := self._held.get((called, self._callers.get(call)))) is not None:
                        held.append((sink, chunk))
                        continue
                sink.sendall(chunk)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def hold(self, sender: str, receiver: int) -> list[tuple[socket.socket, bytes]]:
        """Returns what was held so far, and goes on holding."""
        with self._lock:
            so_far, self._held[sender, receiver] = self._held.get((sender, receiver), []), []
        return so_far


def deliver(held: list[tuple[socket.socket, bytes]]) -> None:
    for sink, chunk in held:
        sink.sendall(chunk)


@pytest.fixture
def links(monkeypatch) -> Iterator[PeerLinks]:
    with closing(PeerLinks()) as links:
        monkeypatch.setattr(Relay, "forward", staticmethod(links.forward))
        yield links


def test_a_deposed_leader_gives_no_stale_read_when_old_heartbeats_are_answered(links, start_stores) -> None:
    stores = start_stores(cuttable=True)
    for name in stores.names:  # the guards' own reads would come between those below
        stores.supervisor.kill(name)
    for name in stores.names:
        stores.start_without_guard(name)
    stores.eventually(lambda: all(stores.status(name).leader for name in stores.names))
    stores.ledger.etcd.write(put(KEY, b"old"))
    leader = stores.leader()
    follower, other = (name for name in stores.names if name != leader)
    leader_id, at_leader = stores.status(leader).header.member_id, stores.connect(only=leader).etcd
    running = (child for child in psutil.Process().children(True) if child.status() != psutil.STATUS_ZOMBIE)
    (process,) = (child for child in running if f"--name={leader}" in child.cmdline())
    assert at_leader.read(get(KEY))[0][0].value == b"old"

    with ThreadPoolExecutor() as pool, closing(Member(stores.config.stores[follower].client.reach)) as member:
        # etcd repeats a read after 0.5 s, and a leader gives up 0.5 to 1 s after its last reply.
        links.hold(follower, leader_id)
        pool.submit(member.call, "KV/Range", rpc.RangeRequest(key=KEY), 2)
        time.sleep(0.35)
        links.hold(other, leader_id)
        deliver(links.hold(follower, leader_id))
        time.sleep(0.33)
        process.suspend()
        repeat_among_replies = links.hold(follower, leader_id)

        at_others = stores.connect(only=stores.leader(follower, other)).etcd
        at_others.write(put(KEY, b"new"))
        process.resume()
        reading = pool.submit(at_leader.read, get(KEY))
        time.sleep(0.05)
        deliver(repeat_among_replies)
        try:
            answer = reading.result()[0][0].value
        except LedgerUnavailable:
            answer = None
    assert answer in (None, b"new")
    assert at_others.read(get(KEY))[0][0].value == b"new"
