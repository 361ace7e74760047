"""Kills, pauses and cuts off a cluster's nodes as a scenario says, and brings them back."""

import shutil
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from hopsight.ledger.etcd.calls import Member, rpc
from hopsight.ledger.etcd.channels import CallFailed, credentials
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import ProcessFailure

ASK_STORE_S = 0.25
FIND_LEADER_S = 0.5  # an event must start within a second of its time, even during an election


class Failures:
    """Failures may overlap on one node. It comes back from each kind when the last of that kind ends."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._nodes = cluster, cluster.nodes
        self._old_disks = cluster.folder / "old-disks"
        self._active: Counter[tuple[str, str]] = Counter()  # by kind and node
        self._lock = threading.Lock()

    def save_old_disks(self) -> None:
        """Copies the disks that will later come back as old ones. Each node is frozen while its disk is copied, so the
        copy is one that a crash could have left."""
        events = [event for event in self._cluster.scenario.events if isinstance(event, ProcessFailure)]
        self._old_disks.mkdir()
        for node in sorted({node for event in events if event.disk == "old" for node in self._candidates(event)}):
            if (disk := self._cluster.config.state_dir / node).exists():
                self._nodes.pause(node)
                # Most of an etcd disk is log space that is reserved but unwritten, and cp can skip that.
                subprocess.run(["cp", "-a", "--sparse=always", disk, self._old_disks / node], check=True)
                self._nodes.resume(node)

    def victims(self, event: ProcessFailure) -> list[str]:
        return [self._store_leader()] if event.process == "store-leader" else self._candidates(event)

    def strike(self, event: ProcessFailure, nodes: list[str]) -> None:
        with self._lock:
            self._active.update((event.kind, node) for node in nodes)
            if event.kind == "pause":
                self._nodes.pause(*nodes)
            elif event.kind == "cut":
                for node in nodes:
                    self._cluster.cut(node)
            else:
                self._nodes.kill(*nodes)
        if event.kind == "kill" and event.disk != "kept":
            for node in nodes:
                self._swap_disk(node, event.disk == "old")

    def relent(self, event: ProcessFailure, nodes: list[str]) -> None:
        undo: dict[str, Callable[[str], None]]
        undo = {"kill": self._nodes.start, "pause": self._nodes.resume, "cut": self._cluster.reconnect}
        with self._lock:
            self._active.subtract((event.kind, node) for node in nodes)
            for node in nodes:
                if not self._active[event.kind, node]:
                    undo[event.kind](node)
                if self._active["pause", node]:
                    self._nodes.pause(node)

    def _candidates(self, event: ProcessFailure) -> list[str]:
        groups = {"all": list(self._nodes.roles), "store-leader": list(self._cluster.config.stores)}
        return groups.get(event.process, [event.process])

    def _swap_disk(self, node: str, for_old: bool) -> None:
        disk = self._cluster.config.state_dir / node
        shutil.rmtree(disk, ignore_errors=True)
        if for_old and (self._old_disks / node).exists():
            shutil.copytree(self._old_disks / node, disk)

    def _store_leader(self) -> str:
        """The store that leads; or while none does, the one that is most likely to."""
        failed = {node for _, node in +self._active.copy()}
        stores = [name for name in self._cluster.config.stores if name not in failed] or [*self._cluster.config.stores]
        deadline = time.monotonic() + FIND_LEADER_S
        with ThreadPoolExecutor(len(stores)) as pool:
            while True:
                (leads, _), store = max(zip(pool.map(self._claim_to_lead, stores), stores, strict=True))
                if leads or time.monotonic() > deadline:
                    return store
                time.sleep(FIND_LEADER_S / 10)

    def _claim_to_lead(self, store: str) -> tuple[bool, int]:
        """Whether it believes that it leads, and in which term."""
        config = self._cluster.config
        member = Member(config.stores[store].client.local, credentials(config.security.tls))
        try:
            with closing(member):
                status = member.call("Maintenance/Status", rpc.StatusRequest(), ASK_STORE_S)
        except CallFailed:
            return False, 0
        return status.leader == status.header.member_id, status.raftTerm
