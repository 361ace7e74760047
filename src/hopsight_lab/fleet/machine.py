"""One machine's part in a drill: its nodes, its share of the lab, and its part of the record.

A share of the lab has every switch and every event, but carries only its own probers' packets, and hands their
copies to its own analyzer. So only the system's own traffic crosses the network, unless that analyzer has failed.
"""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any

import psutil
from pydantic import BaseModel

from hopsight.cluster import topology_cache
from hopsight.cluster.holders import SWITCHES_PER_LOCALIZER
from hopsight.cluster.supervisor import Supervisor, cpu_seconds, peak_rss_mb
from hopsight.ledger.store.founding import allow_first_start
from hopsight.topology.load import build_fabric
from hopsight_lab.cluster.local import CONFIG, NotReady
from hopsight_lab.drill.runner import TICK_S, cores_between
from hopsight_lab.fleet.packing import pack
from hopsight_lab.fleet.plan import KILL_ALL_S, START_ALL_S, DrillClock, FleetPlan
from hopsight_lab.network.clos import topology_as_told, topology_of
from hopsight_lab.network.control import Lab, Recording
from hopsight_lab.record import files
from hopsight_lab.scenario.schema import ProcessFailure

PART, PACKED_WIRE = "part.json", "wire.packed"

Step = tuple[float, Callable[[], object]]  # a second of the drill, and what to do then


class Part(BaseModel):
    """What was used is counted from second 0, or from the machine's last start, to the scenario's `duration`."""

    address: str
    cpu_seconds: dict[str, float] = {}
    peak_rss_mb: dict[str, float] = {}
    machine: dict[str, float] = {}  # CPU seconds of all that ran on it, and bytes through its interface
    crashes: list[str] = []
    events: list[dict[str, Any]] = []
    recording: Recording | None = None
    lab: dict[str, float] = {}
    localizer_cores: dict[str, float] = {}

    def summary(self, duration: float) -> str:
        rates = {name: total / duration for name, total in self.machine.items()}
        copies = f"{self.recording.copies_sent / duration:,.0f} copies/s, " if self.recording else ""
        traffic = f"{rates['bytes_sent'] / 1e6:.1f} MB/s out, {rates['bytes_received'] / 1e6:.1f} in"
        return f"{copies}{rates['cpu_seconds']:.2f} cores busy, {traffic}"


class Machine:
    """One without a share of the lab may be started again at any time, as after a power loss."""

    def __init__(self, plan: FleetPlan, address: str, state: Path, out: Path) -> None:
        self._plan, self._out, self._own = plan, out, plan.nodes_on(address)
        self._clock, self._part = DrillClock(plan.zero), Part(address=address)
        self._config = config = plan.write_config(state, address)
        if self._clock.second() < 0:  # later, an empty disk is a lost one
            empty = [name for name in config.stores if name in self._own and not (config.state_dir / name).exists()]
            allow_first_start(config, empty)
        self._nodes = Supervisor(state / CONFIG, out / files.LOGS)
        self._nodes.fills_machine = len(plan.scenario.fabric.switches()) > SWITCHES_PER_LOCALIZER
        config.probers = {name: prober for name, prober in config.probers.items() if name in self._own}
        self._lab = Lab(plan.scenario, config, state) if config.probers else None
        self._wire, self._background = state / files.WIRE, ThreadPoolExecutor(1)
        self._written: Future[None] | None = None
        self._failed_at: dict[int, float] = {}
        self._localizers_s: dict[str, float] = {}  # their CPU time at second 0

    def run(self, linger_s: float) -> None:
        """`linger_s` is how long the nodes stay up for the second reading."""
        with ExitStack() as running:
            written = running.enter_context(self._background).submit(self._write_topology)
            if self._lab:
                running.enter_context(self._lab)
                if (late_s := self._clock.second()) > 0:
                    raise NotReady(f"the lab was up {late_s:.0f} s after second 0")
            written.result()
            running.enter_context(self._nodes)
            for second, step in sorted(self._timetable(), key=lambda step: step[0]):
                self._watch_until(second)
                step()
            self._watch_until(self._plan.first_reading_ends_at + linger_s)

    def _write_topology(self) -> None:
        """Writes the topology, and builds it once for all processes: at a million NICs each would take 1.4 GB to do
        so."""
        self._config.topology.write_text(topology_as_told(self._plan.scenario).model_dump_json())
        topology_cache.load(self._config)

    def _timetable(self) -> list[Step]:
        # Analyzers first: a prober that starts before any is given the lowest priority, as if this were not root.
        plan, start = self._plan, partial(self._nodes.start, *sorted(self._own))
        joins_at = plan.last_edge_joins_at if plan.joins_late(self._part.address) else None
        steps: list[Step] = [(min(self._clock.second(), 0) if joins_at is None else joins_at, start), (0, self._begin)]
        if self._lab:  # before the hundreds of events that end then
            steps += [(plan.scenario.duration, self._lab.stop_recording)]
        for index, event in enumerate(plan.scenario.events):
            ends_at = event.ends_at(plan.scenario.duration)
            if isinstance(event, ProcessFailure):
                if event.process in self._own:
                    steps += [(event.at, partial(self._fail, index, event))]
                    steps += [(ends_at, partial(self._bring_back, index, event))]
            elif self._lab:
                steps += [(event.at, partial(self._lab.begin, index)), (ends_at, partial(self._end, self._lab, index))]
        return [
            *steps,
            (plan.scenario.duration, self._finish),
            (plan.first_reading_ends_at, self._write_part),
            (plan.first_reading_ends_at + KILL_ALL_S, self._nodes.kill),
            (plan.first_reading_ends_at + START_ALL_S, start),
        ]

    def _watch_until(self, second: float) -> None:
        while (now := self._clock.second()) < second:
            self._part.crashes += [log.name for log in self._nodes.revive()]
            if self._written and self._written.done():
                self._written.result()  # raises what went wrong
            self._clock.sleep_until(min(second, now + TICK_S))

    def _fail(self, index: int, event: ProcessFailure) -> None:
        self._failed_at[index] = self._clock.unix()
        (self._nodes.kill if event.kind == "kill" else self._nodes.pause)(event.process)

    def _bring_back(self, index: int, event: ProcessFailure) -> None:
        (self._nodes.start if event.kind == "kill" else self._nodes.resume)(event.process)
        times = {"started_at": self._failed_at[index], "ended_at": self._clock.unix()}
        self._part.events.append({"index": index, **times, "nodes": [event.process]})

    def _end(self, lab: Lab, index: int) -> None:
        self._part.events.append(asdict(lab.end(index)))

    def _begin(self) -> None:
        if self._lab:
            self._lab.start_recording()
            for pid in self._lab.pids:
                self._nodes.keep_behind_analyzers(pid)
        self._localizers_s = self._nodes.localizer_cpu_seconds()
        self._part.cpu_seconds, self._part.machine = self._cpu_seconds(), _machine_totals(self._part.address)

    def _finish(self) -> None:
        part = self._part
        if self._lab:
            part.lab = asdict(self._lab.counters())
        part.cpu_seconds = _since(part.cpu_seconds, self._cpu_seconds())
        used_s = self._nodes.localizer_cpu_seconds()
        part.localizer_cores = cores_between(self._localizers_s, used_s, self._plan.scenario.duration)
        part.machine = _since(part.machine, _machine_totals(part.address))
        part.peak_rss_mb = self._nodes.peak_rss_mb() | {"lab": peak_rss_mb(self._lab_processes())}
        if self._lab:
            part.recording = self._lab.write_wire(self._wire)

    def _write_part(self) -> None:
        """Packs this machine's part in the background. Packing takes many seconds at full size, and the timetable must
        go on meanwhile."""
        self._written = self._background.submit(self._pack_up, self._part.model_dump_json(indent=2))

    def _pack_up(self, part: str) -> None:
        if self._lab:
            (self._out / PACKED_WIRE).write_bytes(pack(self._wire, build_fabric(topology_of(self._plan.scenario))))
            self._wire.unlink()
        (self._out / PART).write_text(part)

    def _cpu_seconds(self) -> dict[str, float]:
        return self._nodes.cpu_seconds() | {"lab": cpu_seconds(self._lab_processes())}

    def _lab_processes(self) -> list[psutil.Process]:
        return self._lab.processes() if self._lab else []


def _since(before: dict[str, float], now: dict[str, float]) -> dict[str, float]:
    return {name: total - before[name] for name, total in now.items()}


def _machine_totals(address: str) -> dict[str, float]:
    cpu, traffic = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
    own = [traffic[name] for name, known in psutil.net_if_addrs().items() if any(a.address == address for a in known)]
    return {
        "cpu_seconds": sum(cpu) - cpu.idle - cpu.iowait,
        "bytes_sent": sum(interface.bytes_sent for interface in own),
        "bytes_received": sum(interface.bytes_recv for interface in own),
    }
