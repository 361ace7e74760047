"""Waking readers when a key changes. A ring is only a hint to read again: reads are the truth."""

import random
import threading
from contextlib import closing, suppress

from hopsight.ledger.etcd import Etcd, Member, rpc
from hopsight.ledger.transport import CallFailed, Connection

WATCH_S = 60.0  # a watch whose machine has vanished would otherwise stay silent for ever
REWATCH_S = 0.5


class Bell:
    """Watches through every member at once, so that one that is paused or cut off delays nobody."""

    def __init__(self, etcd: Etcd, key: bytes) -> None:
        self.revision = 0  # the newest at which the key was seen to change
        self._key = key
        self._rung = threading.Condition()
        self._closed = threading.Event()
        self._connections: dict[str, Connection] = {}
        for member in etcd.members:
            threading.Thread(target=self._listen, args=(member,), name="ledger-bell", daemon=True).start()

    def wait(self, after_revision: int, timeout_s: float) -> None:
        with self._rung:
            self._rung.wait_for(lambda: self.revision > after_revision or self.closed, timeout_s)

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
        request = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=self._key)).SerializeToString()
        while not self._closed.is_set():
            connection = self._connections[member.address] = Connection(member.address, member.tls)
            watch_s = WATCH_S * random.uniform(0.5, 1)  # so that the watches do not all lapse at once
            with suppress(CallFailed), closing(connection):
                for reply in connection.replies("/etcdserverpb.Watch/Watch", request, watch_s):
                    for event in rpc.WatchResponse.FromString(reply).events:
                        self._ring(event.kv.mod_revision)
            self._closed.wait(REWATCH_S)

    def _ring(self, revision: int) -> None:
        with self._rung:
            if revision > self.revision:
                self.revision = revision
                self._rung.notify_all()
