"""Carries a scenario out on a real cluster, and writes its record."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import asdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import yaml

from hopsight.base.inputs import BadInput
from hopsight.cluster.supervisor import cpu_seconds, peak_rss_mb
from hopsight_lab.checks.limits import OUTCOME_S, RECOVERY_S
from hopsight_lab.cluster.local import Cluster, Wire
from hopsight_lab.drill.churn import Churn
from hopsight_lab.drill.failures import Failures
from hopsight_lab.drill.planned_work import work_on
from hopsight_lab.drill.watchers import Watchers, read_again
from hopsight_lab.record import files
from hopsight_lab.record.reading import read_rows
from hopsight_lab.record.record import Run
from hopsight_lab.scenario.conditions import PlannedWork, ProbingRule
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import ProcessFailure, Scenario, SwitchFault

LAST_FAULTS_S = 0.5  # measured: at 12,000 switches the faults that run to the end take 0.1 s to be ended
TAIL_S = 12.5
TICK_S = 0.5

Progress = Callable[[str, float], None]  # what is going on, and the drill's clock


def length_s(scenario: Scenario) -> float:
    """The time from second 0 to the end of the first reading. After a late failure, the last outcomes may rightly be
    slow."""
    failures = [event for event in scenario.events if isinstance(event, ProcessFailure)]
    recovered_at = max((failure.ends_at(scenario.duration) + RECOVERY_S for failure in failures), default=0)
    return max(scenario.duration + TAIL_S, recovered_at + OUTCOME_S)


def run_drill(
    scenario_file: Path,
    scenario: Scenario,
    out: Path,
    progress: Progress,
    secure: bool = False,
    old: Path | None = None,
    wire: Wire = "rings",
) -> None:
    """`scenario` is the file's, maybe with another seed or decider. Nodes run the checkout `old` until they restart."""
    for index, event in enumerate(scenario.events):
        if isinstance(event, ProcessFailure) and event.needs_simulator:
            raise BadInput(f"events.{index}: only `hopsight simulate` has flaky, one-way and partial cuts")
        if isinstance(event, ProbingRule):
            raise BadInput(f"events.{index}: only `hopsight simulate` has {event.kind}")
    given = scenario_file.read_text()
    out.mkdir(parents=True, exist_ok=True)
    is_record = (out / files.SCENARIO).exists() and (out / files.LOGS).is_dir()
    if not is_record:
        _spare_others_files(out, given, isinstance(scenario.fabric, FabricFile))
    fields = yaml.safe_load(given)
    changes: dict[str, Any] = {"seed": scenario.seed} if fields.get("seed", 0) != scenario.seed else {}
    if isinstance(scenario.fabric, FabricFile):  # the record must stay readable when that file changes
        (out / files.TOPOLOGY).write_text(scenario.fabric.topology.model_dump_json())
        changes["fabric"] = {"file": files.TOPOLOGY}
    if changes:
        given = yaml.safe_dump(fields | changes, sort_keys=False, default_flow_style=None, width=200)
    old_logs = (out / files.LOGS).glob("*.log") if is_record else ()
    for stale in (*(out / name for name in files.ALL + files.OPINIONS), *old_logs):
        stale.unlink(missing_ok=True)
    (out / files.SCENARIO).write_text(given)
    with TemporaryDirectory(prefix="cluster-", dir=out) as folder:
        cluster = Cluster(scenario, Path(folder), out / files.LOGS, secure, wire=wire)
        cluster.nodes.checkout = old
        _Drill(cluster, out, progress).run()


def _spare_others_files(out: Path, given: str, writes_topology: bool) -> None:
    """Refuses a folder in which a user's own file would be replaced. Two of a record's files have the names that people
    give their own."""
    scenario, topology = out / files.SCENARIO, out / files.TOPOLOGY
    for file, is_replaced in ((topology, writes_topology), (scenario, True)):
        if is_replaced and file.exists() and file.read_text() != given:
            raise BadInput(f"{file}: would be replaced, and is of no earlier record. Give --out a folder of its own")


class _Drill:
    def __init__(self, cluster: Cluster, out: Path, progress: Progress) -> None:
        self._cluster, self._scenario, self._out, self._progress = cluster, cluster.scenario, out, progress
        self._failures, self._churn = Failures(cluster), Churn(cluster.scenario)
        self._zero = 0.0  # on the monotonic clock
        self._abandoned = threading.Event()
        self._crashes: list[str] = []
        self._localizer_cores: dict[str, float] = {}

    def run(self) -> None:
        cluster, sample, launched_at = self._cluster, self._scenario.record.sample, time.time()
        with ThreadPoolExecutor(len(self._scenario.events) + 3) as pool, cluster:
            try:
                with Watchers(cluster.new_client, self._out, sample, self._scenario.lossless):
                    cluster.wait_until_ready(lambda missing: self._progress(f"waiting for {missing}", 0))
                    ready_after_s = time.time() - launched_at
                    cluster.nodes.checkout = None
                    self._failures.save_old_disks()
                    cpu_s = self._play(pool)
                    lab_counters = cluster.lab.counters()
                    wire = pool.submit(cluster.lab.write_wire, self._out / files.WIRE)
                    peaks_mb = cluster.nodes.peak_rss_mb() | {"lab": peak_rss_mb(self._cluster.lab.processes())}
                    self._watch_until(length_s(self._scenario), "waiting for late outcomes and alerts")
            finally:
                self._abandoned.set()
            self._progress("killing every node, and reading everything again", length_s(self._scenario))
            cluster.nodes.restart()
            read_again(cluster.client, self._out, sample)
            recording = wire.result()
            run = Run(
                **asdict(recording),
                copies_received=copies_received(self._out / files.COUNTERS, recording.started_at, recording.ended_at),
                cpu_seconds=cpu_s,
                peak_rss_mb=peaks_mb,
                ready_after_s=ready_after_s,
                crashes=self._crashes + [log.name for log in cluster.nodes.crashed()],
                tracebacks=files.tracebacks_in(self._out / files.LOGS),
                lab=asdict(lab_counters),
                localizer_cores=self._localizer_cores,
            )
        (self._out / files.RUN).write_text(run.model_dump_json(indent=2))

    def _play(self, pool: ThreadPoolExecutor) -> dict[str, float]:
        """Second 0 to `duration`. Each event has a thread, so a slow one delays no other. Returns the CPU used."""
        lab, duration = self._cluster.lab, self._scenario.duration
        before_s, localizers_s = self._cpu_seconds(), self._cluster.nodes.localizer_cpu_seconds()
        started_at = lab.start_recording()
        self._zero = time.monotonic() - (time.time() - started_at)
        events = [pool.submit(self._carry_out, index) for index in range(len(self._scenario.events))]
        churn = pool.submit(
            self._churn.apply_each, self._cluster.new_client, self._sleep_until, self._out / files.LOGS / "churn.log"
        )
        self._watch_until(duration, "running")
        # An alert may list what a fault drops in its last moment, so the record must have that too.
        faults = [
            run for run, event in zip(events, self._scenario.events, strict=True) if isinstance(event, SwitchFault)
        ]
        wait(faults, LAST_FAULTS_S)
        lab.stop_recording()
        used_s = {role: total_s - before_s[role] for role, total_s in self._cpu_seconds().items()}
        self._localizer_cores = cores_between(localizers_s, self._cluster.nodes.localizer_cpu_seconds(), duration)
        (self._out / files.EVENTS).write_text("".join(json.dumps(event.result()) + "\n" for event in events))
        churn.result()
        return used_s

    def _carry_out(self, index: int) -> dict[str, Any]:
        event, lab = self._scenario.events[index], self._cluster.lab
        ends_at = event.ends_at(self._scenario.duration)
        self._sleep_until(event.at)
        if isinstance(event, PlannedWork):
            with self._cluster.new_client() as client:
                started_at, ended_at = work_on(client, event.switch, lambda: self._sleep_until(ends_at))
            return {"index": index, "started_at": started_at, "ended_at": ended_at}
        if not isinstance(event, ProcessFailure):
            lab.begin(index)
            self._sleep_until(ends_at)
            return asdict(lab.end(index))
        nodes = self._failures.victims(event)
        started_at = time.time()
        for start, end in event.spells(self._scenario.duration):
            self._sleep_until(start)
            self._failures.strike(event, nodes)
            self._sleep_until(end)
            self._failures.relent(event, nodes)
        self._sleep_until(ends_at)
        return {"index": index, "started_at": started_at, "ended_at": time.time(), "nodes": nodes}

    def _sleep_until(self, second: float) -> None:
        if self._abandoned.wait(self._zero + second - time.monotonic()):
            raise InterruptedError

    def _watch_until(self, second: float, activity: str) -> None:
        while (now := time.monotonic() - self._zero) < second:
            self._progress(activity, now)
            self._crashes += [log.name for log in self._cluster.nodes.revive()]
            self._sleep_until(min(second, now + TICK_S))

    def _cpu_seconds(self) -> dict[str, float]:
        return self._cluster.nodes.cpu_seconds() | {"lab": cpu_seconds(self._cluster.lab.processes())}


def cores_between(before_s: dict[str, float], after_s: dict[str, float], seconds: float) -> dict[str, float]:
    """Each process's share of a core, from two readings of its CPU time."""
    return {name: round((total_s - before_s.get(name, 0)) / seconds, 3) for name, total_s in after_s.items()}


def copies_received(counters_file: Path, started_at: float, ended_at: float) -> int:
    """How many copies the analyzers received in that time. Each life of each analyzer counts from 0, and is last heard
    of shortly before it is killed. Readings are a second apart, in which a follow-up may be a fifth of a small drill's
    copies, so they are interpolated. Each is dated by its node's clock, since it takes about a second to be shown."""
    lives: defaultdict[tuple[str, float], list[tuple[float, float]]] = defaultdict(list)
    for row in read_rows(counters_file):
        for name, counters in row["nodes"].items():
            if "copies_received" in counters:
                counted_at = counters["clock_at"] / 1000 if "clock_at" in counters else row["seen_at"]
                lives[name, counters["started_at"]].append((counted_at, counters["copies_received"]))
    ends = (np.interp([started_at, ended_at], at, copies, left=0) for at, copies in map(np.transpose, lives.values()))
    return round(sum(last - first for first, last in ends))
