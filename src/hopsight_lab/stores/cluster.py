"""Three stores as real processes, and the ways in which one can fail."""

import contextlib
import re
import shutil
import subprocess
import sys
from pathlib import Path

import yaml

from hopsight.base.config import load_config
from hopsight.cluster.supervisor import ProcessGroup, Supervisor
from hopsight.ledger.etcd.calls import Member, rpc
from hopsight.ledger.store.reports import ask
from hopsight.ledger.store.rules import Reports
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.cluster.relay import Relay

NAMES = ("store-0", "store-1", "store-2")
# What a configuration needs besides its ledger, where no other node runs.
OTHER_SETTINGS = {
    "topology": "unused",
    "secret_file": "unused",
    "probers": {"prober-0": {"mailbox": 1, "replies": 1, "gateway": 1}},
    "analyzers": {"analyzer-0": {"mailbox": 1, "localizer": 1, "capture": 1, "health": 1}},
    "apis": {"api-0": {"http": 1}},
}
CHUNK_BYTES = 2**20


class _HeldGuards(Supervisor):
    def _spawn(self, name: str, command: str) -> None:
        arguments = [name, str(self._config_path), str(self._config_path.with_name("moments"))]
        program = [sys.executable, "-m", "hopsight_lab.stores.held_guard", *arguments]
        self._groups[name, command] = ProcessGroup(program, self._log_dir / f"{name}.log")


class Cluster:
    def __init__(self, folder: Path, stack: contextlib.ExitStack, cuttable: bool) -> None:
        self.folder, self.moments = folder, folder / "moments"
        port, routes = stack.enter_context(contextlib.closing(Ports())).take, []

        def service(name: str) -> int | dict[str, int]:
            if not cuttable:
                return port()
            routes.append((name, port(), port()))
            return {"advertise": routes[-1][1], "listen": routes[-1][2]}

        settings = OTHER_SETTINGS | {
            "stores": {name: {use: service(name) for use in ("client", "peer", "guard")} for name in NAMES},
            "archive": {"min_free_mb": 0},
        }
        (folder / "hopsight.yaml").write_text(yaml.safe_dump(settings))
        self.config = load_config(folder / "hopsight.yaml")
        self.nodes = stack.enter_context(_HeldGuards(folder / "hopsight.yaml", folder / "logs"))
        stack.callback(self.nodes.kill)  # which is quicker than asking them to end
        self.relay = stack.enter_context(contextlib.closing(Relay(self.nodes.process_groups)))
        for route in routes:
            self.relay.forward(*route)
        self.members = {name: Member(store.client.local) for name, store in self.config.stores.items()}

    def reports(self) -> Reports:
        return {name: ask(store.guard.local) for name, store in self.config.stores.items()}

    def all_serve(self) -> bool:
        return all(report and report.state == "serving" for report in self.reports().values())

    def leader(self) -> str | None:
        """Raises CallFailed."""
        statuses = {name: m.call("Maintenance/Status", rpc.StatusRequest(), 2) for name, m in self.members.items()}
        return next((name for name, status in statuses.items() if status.leader == status.header.member_id), None)

    def keep_old_disks(self) -> None:
        for name in NAMES:
            self.nodes.pause(name)
            _copy(self.config.state_dir / name, self.folder / f"old-{name}")
            self.nodes.resume(name)

    def fail(self, how: str, name: str) -> None:
        """A store whose disk is to be replaced has been killed already."""
        if how == "pause":
            self.nodes.pause(name)
        if how == "cut":
            self.relay.cut(name)
        if how in ("empty", "old"):
            shutil.rmtree(self.config.state_dir / name, ignore_errors=True)
        if how == "old":
            _copy(self.folder / f"old-{name}", self.config.state_dir / name)

    def bring_back(self, how: str, name: str) -> None:
        if how == "pause":
            self.nodes.resume(name)
        elif how == "cut":
            self.relay.heal(name)
        else:
            self.nodes.start(name)

    def on_any_disk(self, pattern: bytes) -> set[bytes]:
        """The matches in every file of every store, whatever etcd or a guard would make of that file."""
        matches = set()
        for path in self.config.state_dir.glob("*/*/member/*/*"):
            with contextlib.suppress(OSError), path.open("rb") as file:
                chunk = b""
                while (more := file.read(CHUNK_BYTES)).strip(b"\0"):  # a log file is made at its full size
                    chunk = chunk[-100:] + more
                    matches.update(re.findall(pattern, chunk))
        return matches


def _copy(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
