"""The TCP network between the nodes of a local cluster, in a form that can be cut without privileges."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from weakref import WeakSet

from hopsight_lab.cluster.callers import family_of, far_socket, sockets_of

LOOPBACK = "127.0.0.1"
CHUNK_BYTES = 1 << 18


@dataclass(eq=False)
class _Call:
    """One TCP connection."""

    caller_socket: int
    ends: set[str]  # the node that was called; and the caller, once it is known to be a node that was cut


class Relay:
    """Forwards each advertised port to the port on which the node listens.

    A cut holds bytes back in both directions and closes nothing, which is how a dead link looks to TCP. All nodes
    call from one address, so a caller is told by which process owns its socket.
    """

    def __init__(self, process_groups: Callable[[], dict[int, str]]) -> None:
        self._process_groups = process_groups
        self._listeners: list[socket.socket] = []
        self._calls: WeakSet[_Call] = WeakSet()
        self._cut: set[str] = set()
        self._changed, self._looking = threading.Condition(), threading.Lock()
        self._looked_at: dict[str, float] = {}

    def forward(self, node: str, advertised_port: int, port: int) -> None:
        listener = socket.create_server((LOOPBACK, advertised_port), backlog=512)
        self._listeners.append(listener)
        threading.Thread(target=self._accept, args=(listener, node, port), daemon=True).start()

    def cut(self, node: str) -> None:
        self._cut.add(node)
        self._mark_calls_from(node)

    def heal(self, node: str) -> None:
        with self._changed:
            self._cut.discard(node)
            self._changed.notify_all()

    def close(self) -> None:
        for node in list(self._cut):
            self.heal(node)
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def _accept(self, listener: socket.socket, node: str, port: int) -> None:
        with suppress(OSError):
            while True:
                caller, _ = listener.accept()
                threading.Thread(target=self._connect, args=(caller, node, port), daemon=True).start()

    def _connect(self, caller: socket.socket, called: str, port: int) -> None:
        with caller, suppress(OSError):
            call = _Call(far_socket(caller), {called})
            with self._changed:
                self._calls.add(call)
            suspects = self._cut - call.ends
            for node in suspects:
                self._mark_calls_from(node)
            hung_up = suspects and not far_socket(caller)
            if self._wait_while_cut(call):
                return  # across a real cut it would never have opened, so nothing sent on it may arrive later
            if hung_up:  # a closed socket has no owner to be found, so it may have been a cut node's
                self._wait_while_cut(_Call(0, suspects))
            with socket.create_connection((LOOPBACK, port)) as callee:
                back = threading.Thread(target=self._carry, args=(call, callee, caller), daemon=True)
                back.start()
                self._carry(call, caller, callee)
                back.join()

    def _carry(self, call: _Call, source: socket.socket, sink: socket.socket) -> None:
        chunk, ending = memoryview(bytearray(CHUNK_BYTES)), socket.SHUT_RDWR
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while size := source.recv_into(chunk):
                self._wait_while_cut(call)
                sink.sendall(chunk[:size])
            ending = socket.SHUT_WR
        self._wait_while_cut(call)
        with suppress(OSError):
            sink.shutdown(ending)

    def _wait_while_cut(self, call: _Call) -> bool:
        """Whether it had to wait."""
        if self._cut.isdisjoint(call.ends):
            return False
        with self._changed:
            return self._changed.wait_for(lambda: self._cut.isdisjoint(call.ends))

    def _mark_calls_from(self, node: str) -> None:
        """One look serves every call that was waiting for it. A look for each would slow healthy nodes' calls
        until they timed out and called again."""
        asked_at = time.monotonic()
        with self._looking:
            if self._looked_at.get(node, 0) > asked_at:
                return
            self._looked_at[node] = time.monotonic()
            leaders = [group for group, name in self._process_groups().items() if name == node]
            owned = sockets_of(pid for leader in leaders for pid in family_of(leader))
            with self._changed:
                for call in self._calls:
                    if call.caller_socket in owned:
                        call.ends.add(node)
