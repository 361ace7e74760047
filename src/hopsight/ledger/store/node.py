"""The etcd process of one store."""

import ctypes
import os
import shutil
import socket
import subprocess
from collections.abc import Mapping
from pathlib import Path

from hopsight.config import Config, Tls, split_address
from hopsight.inputs import BadInput
from hopsight.ledger.etcd import Member, Message, rpc
from hopsight.ledger.store.disks import Disks
from hopsight.ledger.transport import CallFailed, credentials

STATUS_S = 0.25
STOP_S = 1.0  # in which a leader can hand over
PR_SET_TIMERSLACK, TIMER_SLACK_NS = 29, 3_000_000
FLAGS = {
    "pre-vote": "true",
    "heartbeat-interval": 100,
    "election-timeout": 500,
    "strict-reconfig-check": "false",  # it makes a returning store wait 5 s; the guard adds only learners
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


def find_program(name: str) -> str:
    """etcd or etcdctl."""
    variable, project_tools = f"HOPSIGHT_{name.upper()}", Path(__file__).parents[4] / ".tools"
    program = shutil.which(os.environ.get(variable, name)) or shutil.which(name, path=project_tools)
    if program is None:
        raise BadInput(f"{name}: not found on PATH, in ${variable} or in .tools/; `make setup` fetches it")
    return program


def peer_urls(config: Config) -> dict[str, str]:
    return {name: _url(store.peer.reach, config.security.tls) for name, store in config.stores.items()}


def _url(address: object, files: Tls | None) -> str:
    return f"{'https' if files else 'http'}://{address}"


def _tls_flags(files: Tls) -> dict[str, object]:
    flags = {"cert-file": files.certificate, "key-file": files.key, "trusted-ca-file": files.authority}
    return {
        side + flag: value for side in ("", "peer-") for flag, value in (flags | {"client-cert-auth": "true"}).items()
    }


def _unused_port(host: str) -> str:
    with socket.create_server((host, 0)) as probe:
        return f"{host}:{probe.getsockname()[1]}"


class Node:
    def __init__(self, config: Config, name: str, data_dir: Path | None = None) -> None:
        self.data_dir = data_dir or Disks(config.state_dir / name).in_use
        self._name, self._store, self._program = name, config.stores[name], find_program("etcd")
        self._tls = config.security.tls
        self._process: subprocess.Popen[bytes] | None = None
        self.member = Member(self._store.client.local, credentials(self._tls))  # at the port of the last start

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def was_expelled(self) -> bool:
        """etcd ends by itself without an error only when a peer tells it that it is no longer a member."""
        return self._process is not None and self._process.poll() == 0

    def start(
        self, members: Mapping[str, str], *, joining: bool = False, alone: bool = False, hidden: bool = False
    ) -> None:
        """`members` are peer URLs by name, and matter only to an empty disk. `alone` expels all other members.

        A `hidden` etcd listens for clients at a port that only `member` knows.
        """
        local = _unused_port(split_address(self._store.client.local)[0]) if hidden else self._store.client.local
        self.member.close()
        self.member = Member(local, self.member.tls)
        flags = FLAGS | {
            "name": self._name,
            "data-dir": self.data_dir,
            "listen-client-urls": _url(local if hidden else self._store.client.listen, self._tls),
            "advertise-client-urls": _url(self._store.client.reach, self._tls),
            "listen-peer-urls": _url(self._store.peer.listen, self._tls),
            "initial-advertise-peer-urls": _url(self._store.peer.reach, self._tls),
            "initial-cluster": ",".join(f"{name}={url}" for name, url in members.items()),
            "initial-cluster-state": "existing" if joining else "new",
            "force-new-cluster": str(alone).lower(),
        }
        flags |= {"auto-compaction-retention": "0"} if hidden else {}  # one revision is read for as long as it takes
        flags |= _tls_flags(self._tls) if self._tls else {}
        # An etcd that outlived its guard would hold the disk and the ports with nobody to stop it.
        command = ["setpriv", "--pdeathsig", "KILL", self._program, *(f"--{k}={v}" for k, v in flags.items())]
        # Go's monitor thread naps for 20 us at a time whenever there is work. The child inherits this slack.
        ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, ctypes.c_ulong(TIMER_SLACK_NS))
        # Go would otherwise wake a spinning thread on an idle core for every message.
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, env={"GOMAXPROCS": "1"} | os.environ)

    def status(self) -> Message | None:
        """None unless etcd is up and has a leader."""
        try:
            return self.member.call("Maintenance/Status", rpc.StatusRequest(), STATUS_S)
        except CallFailed:
            return None

    def stop(self, patience_s: float = STOP_S) -> None:
        if self._process is not None:
            self._process.terminate()
            try:
                self._process.wait(patience_s)
            except subprocess.TimeoutExpired:
                self._process.kill()
                self._process.wait()
