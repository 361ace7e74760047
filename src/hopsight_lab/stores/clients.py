"""A writer, a reader of each store, and the check of an API node for lost writes. They keep what they were told."""

import contextlib
import threading
import time

from hopsight.ledger.etcd.calls import Etcd, LedgerUnavailable, put, rpc
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.rollback import Rollbacks
from hopsight_lab.stores.cluster import NAMES, Cluster

KEY, ANY_KEY = b"t/%08d", rb"t/\d{8}"
WRITE_S, READ_S, CHECK_S = 0.02, 0.1, 0.5


class Clients:
    def __init__(self, cluster: Cluster) -> None:
        self.etcd, self._cluster = Etcd(cluster.config.etcd_endpoints, None), cluster
        self.confirmed_at: list[float] = []  # for each write, in order
        self.beyond_saving: set[bytes] = set()  # confirmed, and then on no disk
        self.stale_reads: list[str] = []
        self.rollbacks, self._done = Rollbacks(self.etcd), threading.Event()
        self._threads = [threading.Thread(target=task, daemon=True) for task in (self._write, self._check)]
        self._threads += [threading.Thread(target=self._read, args=(name,), daemon=True) for name in NAMES]
        for thread in self._threads:
            thread.start()

    def stop(self) -> None:
        self._done.set()
        for thread in self._threads:
            thread.join()

    def note_what_no_disk_holds(self) -> None:
        """Notes the confirmed writes that are on no disk any more. Every store that has a copy at this moment had it
        before, or will go on having it."""
        confirmed = self._confirmed()
        self.beyond_saving |= confirmed - self._cluster.on_any_disk(ANY_KEY)

    def lost_from(self, name: str) -> set[bytes]:
        """Raises CallFailed."""
        request = rpc.RangeRequest(key=b"t/", range_end=b"t0", keys_only=True)
        return self._confirmed() - {entry.key for entry in self._cluster.members[name].call("KV/Range", request, 2).kvs}

    def _confirmed(self) -> set[bytes]:
        return {KEY % number for number in range(len(self.confirmed_at))}

    def _write(self) -> None:
        while not self._done.wait(WRITE_S):
            with contextlib.suppress(LedgerUnavailable):
                self.etcd.write(put(KEY % len(self.confirmed_at), b"x" * 200))
                self.confirmed_at.append(time.monotonic())

    def _read(self, name: str) -> None:
        count = rpc.RangeRequest(key=b"t/", range_end=b"t0", count_only=True)
        while not self._done.wait(READ_S):
            due = len(self.confirmed_at)
            with contextlib.suppress(CallFailed):
                got = self._cluster.members[name].call("KV/Range", count, 0.5).count
                if got < due - len(self.beyond_saving):
                    self.stale_reads.append(f"{name} had {got} of {due}")

    def _check(self) -> None:
        while not self._done.wait(CHECK_S):
            with contextlib.suppress(LedgerUnavailable):
                self.rollbacks.check()
