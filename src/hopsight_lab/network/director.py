"""Running the lab: forking its workers, and carrying out what a `LabClient` asks."""

import contextlib
import dataclasses
import math
import os
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.base.lab_socket import LabError
from hopsight.topology.load import build_fabric
from hopsight_lab.network.anycast import CHECK_EVERY_S, HealthCheck, nearby_analyzers
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.control import EventReport, Recording
from hopsight_lab.network.dataplane.tables import TRUTH
from hopsight_lab.network.model import Network
from hopsight_lab.network.ports import Ports, RingPorts, UdpPorts
from hopsight_lab.network.veths import VethPorts, workers_for
from hopsight_lab.network.worker import Turns, fork_worker
from hopsight_lab.scenario.conditions import ProbingRule
from hopsight_lab.scenario.schema import Event, ProcessFailure, Scenario, SwitchFault, parse_event

NICS_PER_WORKER = 40_000  # each counts once, and again for each class; these keep one core about two thirds busy
BUSY_NICS = 10_000  # counted likewise; a prober with more is busy
SPARE_WORKERS = (
    4  # for each prober, where there are cores for them: a marked probe is far more work than an unmarked one
)
BUSY_WORKERS = 6  # likewise for a busy prober: replies leave in turn, so workers spend much time waiting for each other
COPY_GAP_S = 0.008  # adds to every copy's delay, and makes trains several times as long
ROWS_AT_ONCE = 1 << 20


class Director:
    """The methods from `begin` to `write_wire` are `LabClient`'s verbs, and any thread may call them."""

    def __init__(self, scenario: Scenario, config: Config, folder: Path, workers_per_prober: int | None) -> None:
        fabric = build_fabric(topology_of(scenario))
        probers = [name for name in fabric.prober_names if name in config.probers]
        nics_each = len(fabric.nic_host) * (1 + len(config.probing.classes)) / len(fabric.prober_names)
        spare = min(SPARE_WORKERS, len(os.sched_getaffinity(0)) // (2 * len(probers)))
        if nics_each > BUSY_NICS:
            spare = min(BUSY_WORKERS, 2 * len(os.sched_getaffinity(0)) // (3 * len(probers)))
        each = workers_per_prober or max(1, spare, math.ceil(nics_each / NICS_PER_WORKER))
        on_veths = any(prober.uplinks for prober in config.probers.values())
        each = (workers_per_prober or workers_for(scenario)) if on_veths else each
        self._scenario, self._nics = scenario, len(fabric.nic_host)
        self._network = Network(scenario, fabric, config.probing.marks, time.monotonic(), each * len(probers))
        for elsewhere in set(scenario.cluster.names()) - {*config.probers, *config.analyzers}:
            self._network.set_cut(elsewhere, True)
        for index, event in enumerate(scenario.events):
            if event.at == 0 and not isinstance(event, ProcessFailure | ProbingRule):
                self._network.events.prepare(index, event)
        self._network.steer(config.analyzers)
        receivers = len(nearby_analyzers(config) or config.analyzers)
        self._network.copy_gap_s = COPY_GAP_S * max(1, receivers / 3)  # each one's trains are shorter
        is_busy = nics_each > BUSY_NICS
        self._ports: Ports
        if on_veths:
            self._ports = VethPorts(config)
        elif config.rings:
            self._ports = RingPorts(config, config.rings, each, is_busy)
        else:
            self._ports = UdpPorts(config, each, is_busy)
        turns = [Turns(each, is_busy and isinstance(self._ports, RingPorts), not on_veths) for _ in probers]
        self.workers = [
            fork_worker(self._network, self._ports, at * each + place, prober, turns[at])
            for at, prober in enumerate(probers)
            for place in range(each)
        ]
        self._ports.open()
        self._health = HealthCheck(self._network, config, time.monotonic())
        self._lock, self._unix_offset = threading.RLock(), time.time() - time.monotonic()
        self._started_at: dict[int, float] = {}
        self._ends_at: dict[int, float] = {}
        self._next_index = len(scenario.events)
        self._window: list[float] = []
        self._spool = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115 (it lives as long as the process)

    def tick(self) -> None:
        """What has to happen every CHECK_EVERY_S."""
        if os.waitpid(-1, os.WNOHANG)[0]:
            raise LabError("a worker of the lab has died")
        now = time.monotonic()
        self._health.check(now)
        with self._lock:
            for index in [index for index, ends_at in self._ends_at.items() if ends_at <= now]:
                self.end(index)
        if self._window:
            self._spool_truth()

    def close(self) -> None:
        for worker in self.workers:
            with contextlib.suppress(ProcessLookupError, ChildProcessError):
                os.kill(worker, signal.SIGKILL)
                os.waitpid(worker, 0)

    def begin(self, index: int) -> float:
        if not 0 <= index < len(self._scenario.events):
            raise BadInput(f"event {index}: the scenario has no such event")
        return self._begin(index, self._scenario.events[index])

    def inject(self, fields: dict[str, Any]) -> int:
        event = parse_event(fields, "event")
        if problem := self._scenario.problem_with(event):
            raise BadInput(f"event: {problem}")
        if isinstance(event, SwitchFault):
            event = self._network.events.targets.on_its_link(event)
        with self._lock:
            index, self._next_index = self._next_index, self._next_index + 1
            self._begin(index, event)
            self._ends_at[index] = time.monotonic() + (event.lasts or math.inf)
        return index

    def end(self, index: int) -> dict[str, Any]:
        with self._lock:
            events = self._network.events
            events.end(index)
            self._ends_at.pop(index, None)
            times = self._started_at.pop(index), self._unix()
            report = EventReport(index, *times, events.matched(index), events.overtaken(index))
        return dataclasses.asdict(report)

    def active(self) -> dict[int, dict[str, Any]]:
        with self._lock:
            return {index: event.model_dump(exclude_unset=True) for index, event in self._network.events.active.items()}

    def set_cut(self, node: str, cut: bool) -> None:
        self._network.set_cut(node, cut)

    def counters(self) -> dict[str, Any]:
        overflows = sum(gateway.overflows() for gateway in self._ports.gateways.values())
        return dataclasses.asdict(self._network.counters(overflows))

    def start_recording(self) -> float:
        if self._window:
            raise LabError("a lab makes only one recording")
        return self._mark(self._network.recorder.start)

    def stop_recording(self) -> float:
        if len(self._window) != 1:
            raise LabError("the lab is not recording")
        return self._mark(self._network.recorder.stop)

    def write_wire(self, path: str) -> dict[str, Any]:
        if len(self._window) != 2:
            raise LabError("there is no finished recording")
        recorder = self._network.recorder
        time.sleep(2 * CHECK_EVERY_S)  # for the last probes to leave the gateways
        while recorder.unsettled():
            time.sleep(CHECK_EVERY_S)
        self._spool_truth()
        if lost := recorder.total("truth_lost"):
            raise LabError(f"the ground truth of {lost} probes was lost: the lab could not write it fast enough")
        recorder.write_wire(Path(path), self._spooled(), self._unix_offset)
        sent = recorder.total("recorded_probes"), recorder.total("recorded_copies")
        return dataclasses.asdict(Recording(self._window[0], self._window[1], self._nics, *sent))

    def _begin(self, index: int, event: Event) -> float:
        if isinstance(event, ProcessFailure | ProbingRule):
            raise BadInput(f"event: kind: the lab does not carry out `{event.kind}`")
        with self._lock:
            now = time.monotonic()
            self._network.events.begin(index, event, now)
            self._started_at[index] = now + self._unix_offset
        return now + self._unix_offset

    def _mark(self, edge: Callable[[float], None]) -> float:
        at = time.monotonic() + 0.005  # just ahead, so that no worker sees the window change under a probe
        edge(at)
        self._window.append(at + self._unix_offset)
        return self._window[-1]

    def _unix(self) -> float:
        return time.monotonic() + self._unix_offset

    def _spool_truth(self) -> None:
        with self._lock:
            self._spool.write(self._network.recorder.drain().tobytes())
            self._spool.flush()

    def _spooled(self) -> Iterator[np.ndarray]:
        size = ROWS_AT_ONCE * TRUTH.itemsize
        for offset in range(0, self._spool.tell(), size):
            yield np.frombuffer(os.pread(self._spool.fileno(), size, offset), TRUTH)
