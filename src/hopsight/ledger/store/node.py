"""The etcd process of one store."""

import contextlib
import ctypes
import http.client
import json
import os
import random
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from hopsight.base.config import Config, Tls, split_address
from hopsight.base.inputs import BadInput
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Etcd, Member, Message, rpc
from hopsight.ledger.etcd.channels import CallFailed, credentials
from hopsight.ledger.store import wal
from hopsight.ledger.store.disks import Disks
from hopsight.security import tls

STATUS_S, READ_S = 0.25, 1.0
START_S, START_POLL_S = 3.0, 0.01
STOP_S = 1.0  # in which a leader can hand over
PR_SET_TIMERSLACK, TIMER_SLACK_NS = 29, 3_000_000
FLAGS = {
    "pre-vote": "true",
    "heartbeat-interval": 100,
    "election-timeout": 500,
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "10s",  # nothing reads old revisions
    "snapshot-count": 5000,  # bounds the log in memory, and the replay at a restart
    "max-wals": 2,
    "max-snapshots": 2,
    "backend-batch-interval": "500ms",  # writes are durable in the log before that
    "quota-backend-bytes": 8 * 2**30,
    "max-request-bytes": 8 * 2**20,
    "enable-grpc-gateway": "false",
    "logger": "zap",
    "log-level": "error",
}


def find_program(*names: str) -> str:
    """The first of these programs of etcd's that its variable names; or else that is on PATH; or else in .tools/."""
    variables, project_tools = [f"HOPSIGHT_{name.upper()}" for name in names], Path(__file__).parents[4] / ".tools"
    chosen = [os.environ[variable] for variable in variables if variable in os.environ]
    found = [*map(shutil.which, chosen or names), *(shutil.which(name, path=project_tools) for name in names)]
    if program := next(filter(None, found), None):
        return program
    raise BadInput(
        f"{' or '.join(names)}: not found on PATH, in ${' or $'.join(variables)} or in .tools/; install etcd 3.4 or "
        "later, as with `apt-get install etcd-server etcd-client`, or run `make setup` in a checkout"
    )


def etcd_environment() -> dict[str, str]:
    """The environment for etcd: ours, without any proxy, through which Go would send the stores' traffic, and without
    settings for another etcd. Ours would obey those, or refuse to start. One is no setting: ARM machines need it."""
    return {
        name: value
        for name, value in os.environ.items()
        if name == "ETCD_UNSUPPORTED_ARCH"
        or not (name.lower().endswith("_proxy") or name.startswith(("ETCD_", "ETCDCTL_")))
    }


def peer_url(config: Config, name: str) -> str:
    return _url(config.stores[name].peer.reach, config.security.tls)


def initial_cluster(config: Config) -> str:
    return ",".join(f"{name}={peer_url(config, name)}" for name in config.stores)


def are_same_stores(listed: list[str], configured: list[str]) -> bool | None:
    """Whether two lists of peer URLs name the same stores. As for etcd, a name is as good as its address. None if a
    configured one does not resolve."""

    def resolved(url: str) -> tuple[str, str, int]:
        parts = urlsplit(url)
        try:
            return parts.scheme, socket.gethostbyname(parts.hostname or ""), parts.port or 0
        except OSError:
            return parts.scheme, "", parts.port or 0

    only_listed, only_configured = set(listed) - set(configured), set(configured) - set(listed)
    old, new = sorted(map(resolved, only_listed)), sorted(map(resolved, only_configured))
    return None if len(old) == len(new) and not all(address for _, address, _ in new) else old == new


def _url(address: object, files: Tls | None) -> str:
    return f"{'https' if files else 'http'}://{address}"


def _tls_flags(files: Tls) -> dict[str, object]:
    flags = {"cert-file": files.certificate, "key-file": files.key, "trusted-ca-file": files.authority}
    return {
        side + flag: value for side in ("", "peer-") for flag, value in (flags | {"client-cert-auth": "true"}).items()
    }


def unused_port_beside(address: str) -> str:
    """A free port on that host. It is left with a closed connection, so for a minute the kernel gives it to nobody."""
    host = split_address(address)[0]
    with socket.create_server((host, 0)) as probe, socket.create_connection(probe.getsockname()):
        probe.accept()[0].close()
        return f"{host}:{probe.getsockname()[1]}"


class Node:
    def __init__(self, config: Config, name: str, data_dir: Path | None = None) -> None:
        self._data_dir, self._disks = data_dir, Disks(config.state_dir / name)
        self._name, self._store, self._program = name, config.stores[name], find_program("etcd")
        self._tls, self._members = config.security.tls, initial_cluster(config)
        self._size = len(config.stores)
        self._context = tls.calling(self._tls)  # now, since a renewal may later have the files half copied
        self._peers = {other: store.peer.reach for other, store in config.stores.items()}
        self._process: subprocess.Popen[bytes] | None = None
        self.member = Member(self._store.client.local, credentials(self._tls))  # at the port of the last start

    @property
    def data_dir(self) -> Path:
        return self._data_dir or self._disks.in_use

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def start(self, *, founds: int | None = None, hidden: bool = False) -> bool:
        """Whether etcd got as far as having a log.

        An empty disk asks the others who the members are, unless it `founds` that generation of the ledger.
        A `hidden` etcd listens for clients at a port that only `member` knows.
        """
        local = unused_port_beside(self._store.client.local) if hidden else self._store.client.local
        self.member.close()
        self.member = Member(local, self.member.tls)
        flags = FLAGS | {
            "name": self._name,
            "data-dir": self.data_dir,
            "listen-client-urls": _url(local if hidden else self._store.client.listen, self._tls),
            "advertise-client-urls": _url(self._store.client.reach, self._tls),
            "listen-peer-urls": _url(self._store.peer.listen, self._tls),
            "initial-advertise-peer-urls": _url(self._store.peer.reach, self._tls),
            "initial-cluster": self._members,
            "initial-cluster-state": "new" if founds else "existing",
            "initial-cluster-token": founds or "",
        }
        flags |= {"auto-compaction-retention": "0"} if hidden else {}  # one revision is read for as long as it takes
        flags |= _tls_flags(self._tls) if self._tls else {}
        # An etcd that outlived its guard would hold the disk and the ports with nobody to stop it.
        command = ["setpriv", "--pdeathsig", "KILL", self._program, *(f"--{k}={v}" for k, v in flags.items())]
        # Go's monitor thread naps for 20 us at a time whenever there is work. The child inherits this slack.
        ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, ctypes.c_ulong(TIMER_SLACK_NS))
        # Go would otherwise wake a spinning thread on an idle core for every message.
        environment = {"GOMAXPROCS": "1"} | etcd_environment()
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, env=environment)
        # An empty etcd waits for ever for a peer that is paused, or that is empty too and waits for it.
        give_up_at = time.monotonic() + START_S * random.uniform(1, 2)
        while not (self.data_dir / "member/wal").exists():
            if not self.is_running or time.monotonic() > give_up_at:
                return False
            time.sleep(START_POLL_S)
        return True

    def begin_log(self, through: str) -> bool:
        """Begins an empty disk's log by that store's list of the members, and returns whether it gave one in time. Left
        to itself, an empty etcd looks up and asks every member. One that is lost may have no name any more, never
        answer, or answer for an old ledger. With a log, etcd just waits to hear from the leader."""
        give_up_at, own_url = time.monotonic() + START_S, _url(self._store.peer.reach, self._tls)
        while time.monotonic() < give_up_at:
            members, headers = self._get_with_headers(self._peers[through], "/members", READ_S)
            if len(members or ()) == self._size:
                own = max(members, key=lambda member: (own_url in member["peerURLs"], member.get("name") == self._name))
                if own_url not in own["peerURLs"] and own.get("name") != self._name:
                    return False
                wal.begin(self.data_dir, own["id"], int(headers["X-Etcd-Cluster-ID"], 16))
                return True
            time.sleep(START_POLL_S)
        return False

    def client(self) -> contextlib.AbstractContextManager[Etcd]:
        """A client of this etcd alone, hidden or not."""
        return contextlib.closing(Etcd([self.member.address], self.member.tls))

    def status(self) -> Message | None:
        """etcd's status; None unless it is up and has a leader."""
        try:
            return self.member.call("Maintenance/Status", rpc.StatusRequest(), STATUS_S)
        except CallFailed:
            return None

    def has_quorum(self) -> bool:
        try:
            return bool(self.member.call("KV/Range", rpc.RangeRequest(key=keys.NOTHING), READ_S))
        except CallFailed:
            return False

    def lists_the_members(self) -> bool:
        """Whether this etcd lists all the members. An empty etcd asks its peers for them, and exits if one is still
        replaying its log and lists too few."""
        return len(self.listed_members()) == self._size

    def listed_members(self) -> list[str]:
        """The members' peer addresses; none if etcd does not answer."""
        return sorted(member["peerURLs"][0] for member in self._get(self._store.peer.local, "/members") or ())

    def has_cluster_version(self) -> bool:
        """Whether the members have agreed on a cluster version. An empty etcd joins only members that have agreed on
        one, which their first leader sees to."""
        return (self._get(self.member.address, "/version") or {}).get("etcdcluster", "not_decided") != "not_decided"

    def sync_totals(self) -> tuple[float, float]:
        """The seconds that etcd has spent on fsyncs of its log, and their number. Zeros if it does not say."""
        text = self._get_with_headers(self.member.address, "/metrics", STATUS_S, lambda reply: reply.read().decode())[0]
        totals = dict(re.findall(r"^etcd_disk_wal_fsync_duration_seconds_(sum|count) (\S+)$", text or "", re.MULTILINE))
        return float(totals.get("sum", 0)), float(totals.get("count", 0))

    def _get(self, address: str, path: str) -> Any:
        return self._get_with_headers(address, path, STATUS_S)[0]

    def _get_with_headers(
        self, address: str, path: str, patience_s: float, read: Callable[[Any], Any] = json.load
    ) -> tuple[Any, Any]:
        (host, port), context = split_address(address), self._context
        connection = (
            http.client.HTTPSConnection(host, port, timeout=patience_s, context=context)
            if context
            else http.client.HTTPConnection(host, port, timeout=patience_s)
        )
        with contextlib.suppress(OSError, ValueError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", path)
            return read(reply := connection.getresponse()), reply.headers
        return None, None

    def stop(self, patience_s: float = STOP_S) -> None:
        if self._process is not None:
            self._process.terminate()
            try:
                self._process.wait(patience_s)
            except subprocess.TimeoutExpired:
                self._process.kill()
                self._process.wait()
