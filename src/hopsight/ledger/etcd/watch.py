"""Telling readers of new keys as they are committed. What it tells is true, but it may miss some: reads miss none."""

import random
import threading
import time
from contextlib import closing, suppress

from hopsight.ledger.etcd.calls import Etcd, Member, end_of, rpc
from hopsight.ledger.etcd.channels import CallFailed, Connection

WATCH_S = 60.0  # a watch whose machine has vanished would otherwise stay silent for ever
REWATCH_S = 0.5
ECHO_S = 1.0  # for how long a key is told of, to readers that were busy when it came


class KeyWatch:
    """Watches through every member at once, so that one that is paused or cut off delays nobody."""

    def __init__(self, etcd: Etcd, prefix: bytes) -> None:
        self._prefix = prefix
        self._heard: dict[bytes, tuple[float, bytes]] = {}  # for each key: when it came, and its value
        self._rung = threading.Condition()
        self._closed = threading.Event()
        self._connections: dict[str, Connection] = {}
        for member in etcd.members:
            threading.Thread(target=self._listen, args=(member,), name="ledger-bell", daemon=True).start()

    def wait(self, first: bytes, timeout_s: float) -> dict[bytes, bytes]:
        """The new keys from `first` on, with their values. Waits until there is one."""
        with self._rung:
            self._rung.wait_for(lambda: self._news(first) or self.closed, timeout_s)
            return self._news(first)

    def _news(self, first: bytes) -> dict[bytes, bytes]:
        oldest = time.monotonic() - ECHO_S
        return {key: value for key, (at, value) in self._heard.items() if key >= first and at > oldest}

    @property
    def closed(self) -> bool:
        return self._closed.is_set()

    def close(self) -> None:
        self._closed.set()
        with self._rung:
            self._rung.notify_all()
        for connection in list(self._connections.values()):
            connection.close()

    def _listen(self, member: Member) -> None:
        watch = rpc.WatchCreateRequest(key=self._prefix, range_end=end_of(self._prefix))
        request = rpc.WatchRequest(create_request=watch).SerializeToString()
        while not self._closed.is_set():
            connection = self._connections[member.address] = Connection(member.address, member.tls)
            watch_s = WATCH_S * random.uniform(0.5, 1)  # so that the watches do not all lapse at once
            with suppress(CallFailed), closing(connection):
                for reply in connection.replies("/etcdserverpb.Watch/Watch", request, watch_s):
                    for event in rpc.WatchResponse.FromString(reply).events:
                        self._ring(event.kv.key, event.kv.value)
            self._closed.wait(REWATCH_S)

    def _ring(self, key: bytes, value: bytes) -> None:
        with self._rung:
            now = time.monotonic()
            self._heard = {old: heard for old, heard in self._heard.items() if heard[0] > now - ECHO_S}
            if key not in self._heard:
                self._heard[key] = now, value
                self._rung.notify_all()
