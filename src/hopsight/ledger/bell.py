"""Waking readers when a key changes. A ring is only a hint to read again: reads are the truth."""

import threading
from collections.abc import Iterator

import grpc

from hopsight.ledger.etcd import Etcd, Member, Message, rpc

REWATCH_S = 0.5


class Bell:
    """Watches through every member at once, so that one that is paused or cut off delays nobody."""

    def __init__(self, etcd: Etcd, key: bytes) -> None:
        self.revision = 0  # the newest at which the key was seen to change
        self._key = key
        self._rung = threading.Condition()
        self._closed = threading.Event()
        self._streams: dict[Member, grpc.Call] = {}
        for member in etcd.members:
            threading.Thread(target=self._listen, args=(member,), name="ledger-bell", daemon=True).start()

    def wait(self, after_revision: int, timeout_s: float) -> None:
        with self._rung:
            self._rung.wait_for(lambda: self.revision > after_revision, timeout_s)

    def close(self) -> None:
        self._closed.set()
        for stream in list(self._streams.values()):
            stream.cancel()

    def _listen(self, member: Member) -> None:
        while not self._closed.is_set():
            try:
                for reply in self._watch(member):
                    if reply.canceled:
                        self._streams[member].cancel()
                    with self._rung:
                        if reply.events and reply.events[-1].kv.mod_revision > self.revision:
                            self.revision = reply.events[-1].kv.mod_revision
                            self._rung.notify_all()
            except (grpc.RpcError, ValueError):  # the latter for a closed channel
                self._closed.wait(REWATCH_S)

    def _watch(self, member: Member) -> Iterator[Message]:
        watch = member.channel.stream_stream(
            "/etcdserverpb.Watch/Watch", rpc.WatchRequest.SerializeToString, rpc.WatchResponse.FromString
        )
        request = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=self._key))
        stream = self._streams[member] = watch(iter([request]))
        return stream
