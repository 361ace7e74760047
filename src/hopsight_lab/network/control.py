"""Starting the lab and telling it what to do. Times here are Unix seconds."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import psutil

from hopsight.base.config import Config
from hopsight.base.lab_socket import LabError, ask_lab
from hopsight_lab.scenario.schema import LabEvent, Scenario


@dataclass(frozen=True)
class EventReport:
    """A row of events.jsonl."""

    index: int
    started_at: float
    ended_at: float
    matched: int  # packets that a fault, a full queue or a prober's NIC could have hit
    overtaken: int  # probes that it corrupted, and that then met another fate


@dataclass(frozen=True)
class Recording:
    """The lab's part of run.json."""

    started_at: float
    ended_at: float
    nics: int
    probes_sent: int
    copies_sent: int


@dataclass(frozen=True)
class Counters:
    """The lab's counts since it started. All from `overflows` on are the lab's own trouble, and 0 in a sound run."""

    probes_sent: int
    copies_sent: int
    malformed: int  # packets from a prober that were no probe, or too long for a link
    undeliverable: int  # no route, TTL run out or a bad header checksum
    overflows: int  # trains that a full gateway dropped, or descriptors that it refused; they never entered the fabric
    out_of_memory: int  # copies and replies that there was no room to hold
    slow_probes: int  # waited over 20 ms in a gateway
    worst_wait_ms: float


class LabClient:
    """Talks to the lab that runs in `folder`, from any process or thread."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def begin(self, index: int) -> float:
        """Starts the scenario's event `index` now, and says when that was. It lasts until `end`."""
        return self._ask("begin", index=index)

    def inject(self, event: LabEvent) -> int:
        """Starts an event that is not in the scenario, and gives its index. The lab ends it if it has a `for`."""
        return self._ask("inject", fields=event.model_dump(exclude_unset=True))

    def end(self, index: int) -> EventReport:
        return EventReport(**self._ask("end", index=index))

    def active(self) -> dict[int, dict[str, Any]]:
        """The fields of each event that is under way, by index."""
        return {int(index): fields for index, fields in self._ask("active").items()}

    def cut(self, node: str) -> None:
        """No packet passes between the lab and that prober or analyzer. Other nodes have none to lose."""
        self._ask("set_cut", node=node, cut=True)

    def reconnect(self, node: str) -> None:
        self._ask("set_cut", node=node, cut=False)

    def counters(self) -> Counters:
        return Counters(**self._ask("counters"))

    def start_recording(self) -> float:
        """Probes that enter the fabric from the time returned belong to the ground truth."""
        return self._ask("start_recording")

    def stop_recording(self) -> float:
        return self._ask("stop_recording")

    def write_wire(self, path: Path) -> Recording:
        """Writes wire.parquet, once every recorded probe has met its fate. Call it after `stop_recording`."""
        return Recording(**self._ask("write_wire", path=str(path.resolve())))

    def _ask(self, verb: str, **arguments: object) -> Any:
        return ask_lab(self.folder, verb, **arguments)


class Lab(LabClient):
    """The lab's processes, which end when this one does. Its fabric is the scenario's, whatever the system is told.

    It serves only the probers and analyzers that `config` has, so other machines can run the rest of it.
    """

    def __init__(self, scenario: Scenario, config: Config, folder: Path, workers_per_prober: int | None = None) -> None:
        super().__init__(folder)
        self.pids: list[int] = []
        self._process: subprocess.Popen[str] | None = None
        self._orders = {
            "scenario": scenario.model_dump(mode="json", exclude_unset=True),
            "config": config.model_dump(mode="json"),
            "folder": str(folder),
            "workers_per_prober": workers_per_prober,
        }

    def start(self) -> None:
        """Returns once the lab is forwarding packets."""
        self.folder.mkdir(parents=True, exist_ok=True)
        command = [sys.executable, "-m", "hopsight_lab.network.server"]
        self._process = process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True
        )
        assert process.stdin and process.stdout
        print(json.dumps(self._orders), file=process.stdin, flush=True)
        greeting = json.loads(process.stdout.readline() or '{"error": "it exited"}')
        if "error" in greeting:
            self.stop()
            raise LabError(f"the lab did not start: {greeting['error']}")
        self.pids = greeting["pids"]

    def processes(self) -> list[psutil.Process]:
        return [psutil.Process(pid) for pid in self.pids if psutil.pid_exists(pid)]

    def stop(self) -> None:
        process, self._process, self.pids = self._process, None, []
        if process:
            try:
                process.communicate(timeout=5)  # the end of its input tells it to go
            except subprocess.TimeoutExpired:
                process.kill()
                process.communicate()

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
