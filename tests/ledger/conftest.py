"""Three guarded stores, as real processes."""

import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
import yaml

from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent, Intent, Outcome, Seal, batch_id
from hopsight.cluster.supervisor import ProcessGroup, Supervisor
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import Member, Message, rpc
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.history import History
from hopsight.ledger.outcomes import Selection
from hopsight.ledger.store.founding import allow_first_start
from hopsight.ledger.store.reports import ask
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.cluster.relay import Relay
from hopsight_lab.stores.cluster import OTHER_SETTINGS

PATIENCE_S = 30
WITHOUT_GUARD = """
import pathlib, signal, sys
from hopsight.base.config import load_config
from hopsight.ledger.store.node import Node
config = load_config(pathlib.Path(sys.argv[1]))
Node(config, sys.argv[2]).start()
signal.pause()
"""


class Stores:
    def __init__(
        self,
        folder: Path,
        stack: ExitStack,
        cuttable: bool = False,
        how_many: int = 3,
        host: str = "",
        **archive: object,
    ) -> None:
        self.names = tuple(f"store-{number}" for number in range(how_many))
        port = stack.enter_context(closing(Ports())).take
        routes = []

        def service(name: str) -> int | str | dict[str, int]:
            if not cuttable:
                return f"{host}:{port()}" if host else port()
            routes.append((name, port(), port()))
            return {"advertise": routes[-1][1], "listen": routes[-1][2]}

        settings = OTHER_SETTINGS | {
            "stores": {name: {use: service(name) for use in ("client", "peer", "guard")} for name in self.names},
            "archive": {"min_free_mb": 0} | archive,
            "security": {"trusted_network": bool(host)},
        }
        self.config_file = folder / "hopsight.yaml"
        self.config_file.write_text(yaml.safe_dump(settings))
        self.config, self._stack = load_config(self.config_file), stack
        stack.callback(shutil.rmtree, self.config.state_dir, ignore_errors=True)  # each holds 128 MB of log files
        self.supervisor = stack.enter_context(Supervisor(self.config_file, folder / "logs"))
        self._unguarded = stack.enter_context(ExitStack())
        self.relay = stack.enter_context(closing(Relay(self.supervisor.process_groups)))
        for route in routes:
            self.relay.forward(*route)
        allow_first_start(self.config, self.names[:1])
        self.supervisor.start(*self.names)
        self.await_serving()
        self.ledger = self.connect()

    def connect(self, only: str | None = None, node: str = "") -> Ledger:
        config = self.config.model_copy(update={"stores": {only: self.config.stores[only]}} if only else {})
        return self._stack.enter_context(closing(Ledger(config, node=node)))

    def history(self) -> History:
        """The history as a new api node would have it."""
        return self._stack.enter_context(closing(History(self.config, self.connect())))

    def start_without_guard(self, name: str) -> None:
        command = [sys.executable, "-c", WITHOUT_GUARD, str(self.config_file), name]
        self._unguarded.callback(ProcessGroup(command, self.config_file.with_name(f"{name}.log")).kill)

    def kill_those_without_guard(self) -> None:
        self._unguarded.close()

    def guard_process(self, name: str) -> psutil.Process:
        return psutil.Process(next(group for group, node in self.supervisor.process_groups().items() if node == name))

    def state(self, name: str) -> str | None:
        report = ask(self.config.stores[name].guard.reach)
        return report.state if report else None

    def await_serving(self, *names: str) -> None:
        self.eventually(lambda: all(self.state(name) == "serving" for name in names or self.names))

    def status(self, name: str) -> Message:
        with closing(Member(self.config.stores[name].client.reach)) as member:
            return member.call("Maintenance/Status", rpc.StatusRequest(), 0.5)

    def leader(self, *names: str) -> str:
        def leads(name: str) -> bool:
            status = self.status(name)
            return status.leader == status.header.member_id

        return self.eventually(lambda: next(filter(leads, names or self.names), None))

    def copy_disk(self, name: str) -> Path:
        self.supervisor.pause(name)
        copy = shutil.copytree(
            self.config.state_dir / name, self.config.state_dir / f"old-{name}", ignore=shutil.ignore_patterns("*.tmp")
        )
        self.supervisor.resume(name)
        return copy

    def replace_disk(self, name: str, copy: Path | None) -> None:
        shutil.rmtree(self.config.state_dir / name)
        if copy:
            copy.rename(self.config.state_dir / name)

    def command(self, *arguments: object) -> subprocess.CompletedProcess:
        command = [sys.executable, "-m", "hopsight", *map(str, arguments), "--config", str(self.config_file)]
        return subprocess.run(command, capture_output=True, text=True)

    def restore(self, *arguments: object) -> subprocess.CompletedProcess:
        """Restores a site without archived files, whose operator knows of no probe unless the arguments name one."""
        return self.command("restore-ledger", "--after-probe", 0, *arguments)

    def await_complaint(self, words: str, name: str = "store-0") -> None:
        log = self.config_file.parent / "logs" / f"{name}.log"
        self.eventually(lambda: words in log.read_text())

    def open_batches(self, how_many: int, prober: str = "prober-0", probes: int = 50, stamp: str = "") -> list[Seal]:
        """Commits intents under a new epoch, and returns a seal for each."""
        epoch, seals = self.eventually(lambda: self.ledger.new_epoch(prober)), []
        for number in range(how_many):
            intent = Intent(batch_id(epoch, number), probes, b"plan")
            assert self.ledger.commit_intent(intent, stamp)
            lost, outcome = np.array([number % probes], np.uint32), np.array([Outcome.network_timeout], np.uint8)
            seals.append(Seal(intent, Outcome.answered, lost, outcome, b"paths"))
        return seals

    def seal_batches(self, how_many: int, stamp: str = "") -> list[int]:
        seals = self.open_batches(how_many, stamp=stamp)
        assert all(self.ledger.seal(seal) for seal in seals)
        return [seal.intent.batch for seal in seals]

    def feed(self, cursor: int = 0, history: History | None = None, **selection: int) -> tuple[list[int], int]:
        """The batches in the outcome feed after the cursor, and the cursor at its end."""
        history, batches, more = history or self.history(), [], True
        while more:
            page = history.outcomes(cursor, Selection(sample=batch_id(0, 1), **selection))
            batches += page.table["probe_id"].to_pylist()
            cursor, more = page.cursor, page.more
        return batches, cursor

    @staticmethod
    def alert(switch: str, seq: int, state: str = "firing") -> AlertEvent:
        return AlertEvent(switch=switch, seq=seq, state=state, kind="loss", at=time.time())

    @staticmethod
    def eventually(attempt: Callable):
        give_up_at = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up_at:
            with suppress(LedgerUnavailable, CallFailed):
                if result := attempt():
                    return result
            time.sleep(0.02)
        raise TimeoutError


@contextmanager
def wrong_clock(skew_s: float) -> Iterator[None]:
    """Skews the clock of this process's Python code."""
    true_time = SimpleNamespace(**vars(time))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("grpc._channel.time", true_time)
        patch.setattr(time, "time", lambda: true_time.time() + skew_s)
        yield


@pytest.fixture
def start_stores(tmp_path: Path) -> Iterator[Callable[..., Stores]]:
    """Takes `cuttable`, `how_many`, and the `archive` section's settings."""
    with ExitStack() as stack:
        yield lambda **settings: Stores(tmp_path, stack, **settings)


@pytest.fixture
def stores(start_stores: Callable[..., Stores]) -> Stores:
    return start_stores()
