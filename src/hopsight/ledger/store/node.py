"""The etcd process of one store, and its disk."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path

from hopsight.config import Config, Tls
from hopsight.inputs import BadInput
from hopsight.ledger.disk import sync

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


def find_etcd() -> str:
    project_tools = Path(__file__).parents[4] / ".tools"
    program = shutil.which(os.environ.get("HOPSIGHT_ETCD", "etcd")) or shutil.which("etcd", path=project_tools)
    if program is None:
        raise BadInput("etcd: not found on PATH, in $HOPSIGHT_ETCD or in .tools/; `make setup` fetches it")
    return program


def peer_urls(config: Config) -> dict[str, str]:
    return {name: _url(store.peer.reach, config.security.tls) for name, store in config.stores.items()}


def _url(address: object, tls: Tls | None) -> str:
    return f"{'https' if tls else 'http'}://{address}"


def _tls_flags(tls: Tls) -> dict[str, object]:
    flags = {"cert-file": tls.certificate, "key-file": tls.key, "trusted-ca-file": tls.authority}
    return {
        side + flag: value for side in ("", "peer-") for flag, value in (flags | {"client-cert-auth": "true"}).items()
    }


class Node:
    def __init__(self, config: Config, name: str) -> None:
        self.folder = config.state_dir / name
        self.data_dir = self.folder / "etcd"
        self._learner_mark = self.data_dir / "learner"
        self._name, self._store, self._program = name, config.stores[name], find_etcd()
        self._tls = config.security.tls
        self._process: subprocess.Popen[bytes] | None = None
        self.data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def is_learner(self) -> bool:
        """Whether the disk is that of a member not yet known to be promoted."""
        return self._learner_mark.exists()

    @property
    def has_snapshot(self) -> bool:
        """Whether the disk holds a snapshot that has been applied."""
        names = [path.name for path in self.data_dir.glob("member/snap/*.snap*")]
        return bool(names) and all(name.endswith(".snap") for name in names)

    def mark_promoted(self) -> None:
        self._learner_mark.unlink()
        sync(self.data_dir)

    def wipe(self) -> None:
        """Until `mark_promoted`, whatever is on the disk counts for nothing, so this may be cut short."""
        self._learner_mark.touch()
        sync(self.data_dir)
        if (self.data_dir / "member").exists():
            shutil.rmtree(self.data_dir / "member")

    def start(self, members: Mapping[str, str], *, joining: bool = False, alone: bool = False) -> None:
        """`members` are peer URLs by name, and matter only to an empty disk. `alone` expels all other members."""
        flags = FLAGS | {
            "name": self._name,
            "data-dir": self.data_dir,
            "listen-client-urls": _url(self._store.client.listen, self._tls),
            "advertise-client-urls": _url(self._store.client.reach, self._tls),
            "listen-peer-urls": _url(self._store.peer.listen, self._tls),
            "initial-advertise-peer-urls": _url(self._store.peer.reach, self._tls),
            "initial-cluster": ",".join(f"{name}={url}" for name, url in members.items()),
            "initial-cluster-state": "existing" if joining else "new",
            "force-new-cluster": str(alone).lower(),
        }
        flags |= _tls_flags(self._tls) if self._tls else {}
        # An etcd that outlived its guard would hold the disk and the ports with nobody to stop it.
        command = ["setpriv", "--pdeathsig", "KILL", self._program, *(f"--{k}={v}" for k, v in flags.items())]
        # Go's monitor thread naps for 20 us at a time whenever there is work. The child inherits this slack.
        ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, ctypes.c_ulong(TIMER_SLACK_NS))
        # Go would otherwise wake a spinning thread on an idle core for every message.
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, env={"GOMAXPROCS": "1"} | os.environ)

    def stop(self) -> None:
        if self._process is not None:
            self._process.terminate()
            try:
                self._process.wait(STOP_S)
            except subprocess.TimeoutExpired:
                self._process.kill()
                self._process.wait()
