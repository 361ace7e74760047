"""Runs a configuration's nodes on this machine: starts, pauses, kills and meters them."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Self

import psutil

from hopsight.base.config import load_config
from hopsight.cluster.priority import ANALYZERS_LEAD, NODES_LEAD, set_nice

ROLES = "store", "api", "analyzer", "prober"
STOP_GRACE_S = 3.0
POLL_S = 0.005


def group_members(groups: Collection[int]) -> dict[int, list[psutil.Process]]:
    members = defaultdict(list)
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if (group := os.getpgid(pid)) in groups:
                members[group].append(psutil.Process(pid))
    return members


def cpu_seconds(processes: Iterable[psutil.Process]) -> float:
    """Counts the children that each process has reaped, too."""
    total = 0.0
    for process in processes:
        with suppress(psutil.Error):
            times = process.cpu_times()
            total += times.user + times.system + times.children_user + times.children_system
    return total


def peak_rss_mb(processes: Iterable[psutil.Process]) -> float:
    total_kb = 0
    for process in processes:
        with suppress(OSError):
            status = Path(f"/proc/{process.pid}/status").read_text().splitlines()
            total_kb += sum(int(line.split()[1]) for line in status if line.startswith("VmHWM:"))
    return total_kb / 1024


def can_run(process: psutil.Process) -> bool:
    """Whether any of its threads has yet to stop or end."""
    halted = psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP, psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD
    with suppress(psutil.Error):
        for thread in process.threads():
            with suppress(psutil.Error):
                if psutil.Process(thread.id).status() not in halted:
                    return True
    return False


class ProcessGroup:
    """A command and all that it starts. None of them outlives this process, however it ends."""

    def __init__(self, command: list[str], log: Path, environment: Mapping[str, str] | None = None) -> None:
        """`environment` is added to this process's own."""
        self.log = log
        with log.open("ab") as output:
            self._leader = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
                env={**os.environ, **(environment or {})},
            )
        self.id = self._leader.pid
        # The kernel's parent-death signal reaches no grandchild. This shell reads a pipe that only we hold open,
        # and stands outside the group so that pausing the group does not pause it.
        self._reaper = subprocess.Popen(
            ["/bin/sh", "-c", f"read _; kill -s KILL -- -{self.id}"],
            stdin=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )

    def send(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.id, number)

    def has_exited(self) -> bool:
        """Leaves the leader unreaped, so that its CPU time stays readable and its ID cannot be reused."""
        return os.waitid(os.P_PID, self.id, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None

    def kill(self) -> None:
        """Returns once every member has let go of its ports and files."""
        self.send(signal.SIGKILL)
        self._reaper.communicate()
        for member in group_members({self.id})[self.id]:
            with suppress(psutil.Error):
                while member.status() != psutil.STATUS_ZOMBIE or member.num_threads() > 1:
                    time.sleep(POLL_S)
        self._leader.wait()


class Supervisor:
    """A node is everything that would run on one machine. Safe to call from several threads."""

    def __init__(self, config_path: Path, log_dir: Path, environment: Mapping[str, str] | None = None) -> None:
        config = load_config(config_path)
        nodes: dict[str, Iterable[str]] = {
            "store": config.stores,
            "api": config.apis,
            "analyzer": config.analyzers,
            "prober": config.probers,
        }
        self.roles = {name: role for role, names in nodes.items() for name in names}
        self._commands = {name: [role] for name, role in self.roles.items()}
        for name, analyzer in config.analyzers.items():
            self._commands[name] += ["localizer", *(f"localizer-{n}" for n in range(1, len(analyzer.localizers)))]
        self._listed = {name for name, analyzer in config.analyzers.items() if analyzer.more_localizers is not None}
        self._config_path, self._log_dir, self._environment = config_path.absolute(), log_dir, environment
        self.checkout: Path | None = None  # nodes that start from now on run its code, and not this process's
        self.fills_machine = self._are_analyzers_ahead = False
        self._groups: dict[tuple[str, str], ProcessGroup] = {}  # by node and command
        self._cpu_of_dead_s: dict[tuple[str, str], float] = defaultdict(float)
        self._peak_rss_mb: dict[tuple[str, str], float] = defaultdict(float)
        self._lock = threading.RLock()
        log_dir.mkdir(parents=True, exist_ok=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self, *names: str) -> None:
        """Starts what is not running of these nodes, or of all nodes."""
        with self._lock:
            for name in names or self.roles:
                for command in self._commands[name]:
                    if (name, command) not in self._groups:
                        self._spawn(name, command)

    def kill(self, *names: str) -> None:
        """SIGKILL for these nodes, or for all. They are frozen first, so that they fail in the same instant."""
        with self._lock:
            self._send(signal.SIGSTOP, names)
            self._bury(self._keys(names))

    def restart(self, *names: str) -> None:
        with self._lock:
            self.kill(*names)
            self.start(*names)

    def pause(self, *names: str) -> None:
        """Pauses the nodes, and returns once they have stopped: the signal reaches one thread, and the others run on
        until that one does."""
        with self._lock:
            self._send(signal.SIGSTOP, names)
            members = [process for group in self._members(self._keys(names)).values() for process in group]
            deadline = time.monotonic() + STOP_GRACE_S  # a thread that waits in the kernel may never get to stop
            while any(map(can_run, members)) and time.monotonic() < deadline:
                time.sleep(POLL_S)

    def resume(self, *names: str) -> None:
        self._send(signal.SIGCONT, names)

    def stop(self) -> None:
        """Asks every node to end, and kills what is left after a moment."""
        with self._lock:
            self._send(signal.SIGTERM, ())
            self.resume()
            deadline = time.monotonic() + STOP_GRACE_S
            while time.monotonic() < deadline and len(self.crashed()) < len(self._groups):
                time.sleep(10 * POLL_S)
            self.kill()

    def crashed(self) -> list[Path]:
        """The logs of the processes that have ended by themselves."""
        with self._lock:
            return [group.log for group in self._groups.values() if group.has_exited()]

    def revive(self) -> list[Path]:
        """Starts crashed processes again, as a service manager would, and returns their logs."""
        with self._lock:
            crashed = {key: group.log for key, group in self._groups.items() if group.has_exited()}
            if crashed:
                self._bury(list(crashed))
            for name, command in crashed:
                self._spawn(name, command)
            return list(crashed.values())

    def keep_behind_analyzers(self, leader: int, lead: int = 0) -> None:
        """Gives a process's group that lead on a full machine. Where analyzers may not be put ahead, for want of root,
        the others all step back instead."""
        if self.fills_machine:
            set_nice(leader, (0 if self._are_analyzers_ahead else os.nice(0) + ANALYZERS_LEAD) - lead)

    def process_groups(self) -> dict[int, str]:
        """The node that each running process group belongs to."""
        return {group.id: name for (name, _), group in self._groups.copy().items()}

    def cpu_seconds(self) -> dict[str, float]:
        """The CPU time of each role since the start, killed processes included."""
        return self._by_role(self._cpu_by_process())

    def localizer_cpu_seconds(self) -> dict[str, float]:
        """The CPU time of each localizer process since the start, by the name of its log."""
        used = self._cpu_by_process()
        return {f"{name}-{command}": used[name, command] for name, command in used if command.startswith("localizer")}

    def _cpu_by_process(self) -> dict[tuple[str, str], float]:
        with self._lock:
            used = defaultdict(float, self._cpu_of_dead_s)
            for key, members in self._members(self._groups).items():
                used[key] += cpu_seconds(members)
            return used

    def peak_rss_mb(self) -> dict[str, float]:
        """For each role, the sum of its processes' peaks; for a restarted process, its highest."""
        with self._lock:
            self._note_peaks(self._members(self._groups))
            return self._by_role(self._peak_rss_mb)

    def _spawn(self, name: str, command: str) -> None:
        role, _, process = command.partition("-")
        arguments = [sys.executable, "-m", "hopsight", role, name, "--config", str(self._config_path)]
        arguments += ["--process", process or "0"] if role == "localizer" and name in self._listed else []
        log = name if command == self.roles[name] else f"{name}-{command}"
        environment = {
            **(self._environment or {}),
            **({"PYTHONPATH": str(self.checkout / "src")} if self.checkout else {}),
        }
        self._groups[name, command] = ProcessGroup(arguments, self._log_dir / f"{log}.log", environment)
        if role == "analyzer":
            self._are_analyzers_ahead = set_nice(self._groups[name, command].id, -ANALYZERS_LEAD)
        elif role in ("prober", "localizer"):
            self.keep_behind_analyzers(self._groups[name, command].id, NODES_LEAD)
        elif self.fills_machine:  # without root it stays level with the analyzers
            set_nice(self._groups[name, command].id, -NODES_LEAD)

    def _keys(self, names: Collection[str]) -> list[tuple[str, str]]:
        return [key for key in self._groups if not names or key[0] in names]

    def _send(self, number: signal.Signals, names: Collection[str]) -> None:
        with self._lock:
            for key in self._keys(names):
                self._groups[key].send(number)

    def _members(self, keys: Collection[tuple[str, str]]) -> dict[tuple[str, str], list[psutil.Process]]:
        members = group_members({self._groups[key].id for key in keys})
        return {key: members[self._groups[key].id] for key in keys}

    def _note_peaks(self, members: dict[tuple[str, str], list[psutil.Process]]) -> None:
        for key, processes in members.items():
            self._peak_rss_mb[key] = max(self._peak_rss_mb[key], peak_rss_mb(processes))

    def _bury(self, keys: list[tuple[str, str]]) -> None:
        members = self._members(keys)
        self._note_peaks(members)
        for key in keys:
            self._cpu_of_dead_s[key] += cpu_seconds(members[key])
            self._groups[key].send(signal.SIGKILL)
        for key in keys:
            self._groups.pop(key).kill()

    def _by_role(self, amounts: Mapping[tuple[str, str], float]) -> dict[str, float]:
        totals = dict.fromkeys(ROLES, 0.0)
        for (name, _), amount in amounts.items():
            totals[self.roles[name]] += amount
        return totals
