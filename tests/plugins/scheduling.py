"""A pytest plugin: with `--all-cores` the suite is one run that fills the machine, longest tests first.

Tests on real processes mostly wait, but fail if they wait for a core. Simulations need all the CPU time that they can
get, and do not care when. So there are two workers for each core. A timed worker leases cores of its own for each test.
A background worker runs simulations at idle priority, in whatever time those leave. See journal/test-schedule.md.

Compiling the kernels takes over a minute and few cores. With `--compile`, tests that need none run meanwhile.
"""

import gc
import json
import os
import tempfile
import time
from collections import Counter
from collections.abc import Generator
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest
from core_leases import POLL_S, CoreLease, pin
from xdist.remote import Producer
from xdist.scheduler import LoadScopeScheduling
from xdist.workermanage import WorkerController

DURATIONS = Path(__file__).parents[1] / "durations.json"
SHORT_S = 5  # a test that takes less is not recorded
IN_VIRTUAL_TIME = ("tests/lab/sim/", "tests/localizer/", "tests/repair/test_simulated.py")
OF_STORES = "tests/ledger/store/"
# For a test marked `cluster` but not `cores`: with stores and api nodes only; and if its module starts a whole Cluster.
FEW_NODES_CORES, ALL_NODES_CORES = 2, 4
# Before NumPy loads, as the command does. Its threads would spin on every core after each long dot product.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


class Needs(NamedTuple):
    group: str  # tests that share a costly set-up run together, on one worker
    cores: int  # 0 to run in the background


def needs_of(item: pytest.Function) -> Needs:
    fixtures = (fixture for same_name in item._fixtureinfo.name2fixturedefs.values() for fixture in same_name)
    is_shared = any(fixture.scope == "module" for fixture in fixtures)
    group = item.nodeid.split("::")[0] if is_shared else item.nodeid
    if marker := item.get_closest_marker("cores"):
        return Needs(group, marker.args[0])
    if item.get_closest_marker("cluster"):
        return Needs(group, ALL_NODES_CORES if hasattr(item.module, "Cluster") else FEW_NODES_CORES)
    return Needs(group, 0 if item.nodeid.startswith(IN_VIRTUAL_TIME) else 1)


def cores_by_group(needs: dict[str, Needs]) -> dict[str, int]:
    """The most that any test of each group needs."""
    return dict(sorted(needs.values()))


def needs_kernels(group: str, cores: int) -> bool:
    return not group.startswith(OF_STORES) or cores > FEW_NODES_CORES


def is_background(worker: str) -> bool:
    return int(worker.removeprefix("gw")) % 2 == 1


def run_when_idle(process_id: int) -> None:
    with suppress(ProcessLookupError):
        os.sched_setscheduler(process_id, os.SCHED_IDLE, os.sched_param(0))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--all-cores", action="store_true", help="run on every core, longest tests first")
    parser.addoption("--compile", metavar="COMMAND", help="with --all-cores, compile the kernels with this meanwhile")
    parser.addoption("--record-durations", action="store_true", help=f"with --all-cores, rewrite {DURATIONS.name}")


@pytest.hookimpl(wrapper=True)
def pytest_cmdline_main(config: pytest.Config) -> Generator[None, object, object]:
    if config.option.all_cores and not hasattr(config, "workerinput"):
        config.option.numprocesses = 2 * len(os.sched_getaffinity(0))
        config.option.maxworkerrestart = "0"  # a replacement might be of the other kind
    return (yield)


def pytest_configure(config: pytest.Config) -> None:
    if config.option.all_cores:
        config.pluginmanager.register(Worker(config) if hasattr(config, "workerinput") else Controller(config))


class Worker:
    def __init__(self, config: pytest.Config) -> None:
        self._name, self._folder = config.workerinput["workerid"], Path(config.workerinput["schedule"])
        self._lease = CoreLease(self._folder, os.sched_getaffinity(0))
        if is_background(self._name):
            run_when_idle(0)
        gc.disable()  # loading the tests leaves little garbage, and looking for it takes a quarter of the time

    @pytest.hookimpl(tryfirst=True)
    def pytest_collection_finish(self, session: pytest.Session) -> None:
        """The controller collects nothing, so it learns what the tests need from the first worker."""
        self._needs = {item.nodeid: needs_of(item) for item in session.items}
        self._cores = cores_by_group(self._needs)
        if self._name == "gw0":
            (self._folder / "needs.json").write_text(json.dumps(self._needs))
        gc.freeze()  # or each full collection would walk every test, and stall one that runs against the clock
        gc.enable()
        self._used_s = sum(os.times()[:4])

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        """A background test's time is its CPU time. By the clock, the first to start would seem far longer."""
        report, used_s = (yield), sum(os.times()[:4])
        if is_background(self._name):
            report.duration, self._used_s = used_s - self._used_s, used_s
        return report

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_protocol(self, item: pytest.Item, nextitem: pytest.Item | None) -> Generator[None, bool, bool]:
        group = self._needs[item.nodeid].group
        while needs_kernels(group, self._cores[group]) and (self._folder / "compiling").exists():
            time.sleep(POLL_S)
        if self._cores[group] and not self._lease.held:
            self._lease.take(self._cores[group])
            pin(self._lease.held)
        try:
            return (yield)
        finally:
            if nextitem is None or self._needs[nextitem.nodeid].group != group:
                self._lease.release()
            if is_background(self._name):
                gc.collect()  # a simulation's cycles hold hundreds of megabytes, in too few objects to set this off


class Controller:
    def __init__(self, config: pytest.Config) -> None:
        self._folder, self._seconds = tempfile.TemporaryDirectory(prefix="hopsight-tests-"), Counter[str]()
        config.add_cleanup(self._folder.cleanup)
        self._compiler = None
        if command := config.option.compile:
            (flag := Path(self._folder.name, "compiling")).touch()
            self._compiler = psutil.Popen(["sh", "-c", f'{command}; code=$?; rm -f "$0"; exit $code', flag])
        self._has_begun = False

    def pytest_runtest_logstart(self) -> None:
        """Once tests run, the compiler gets only the time that they leave."""
        if self._compiler and not self._has_begun:
            with suppress(psutil.NoSuchProcess):
                for process in (self._compiler, *self._compiler.children(recursive=True)):
                    run_when_idle(process.pid)
        self._has_begun = True

    def pytest_configure_node(self, node: WorkerController) -> None:
        node.workerinput["schedule"] = self._folder.name

    def pytest_xdist_make_scheduler(self, config: pytest.Config, log: Producer) -> "LongestFirst":
        self._scheduler = LongestFirst(config, log, Path(self._folder.name))
        return self._scheduler

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._seconds[self._scheduler.needs[report.nodeid].group] += report.duration

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        if self._compiler and self._compiler.wait():
            session.exitstatus = pytest.ExitCode.TESTS_FAILED
        if session.config.option.record_durations:
            long = {group: round(seconds) for group, seconds in sorted(self._seconds.items()) if seconds >= SHORT_S}
            DURATIONS.write_text(json.dumps(long, indent=0) + "\n")


class LongestFirst(LoadScopeScheduling):
    """Hands each worker the costliest group that is left for its kind."""

    def __init__(self, config: pytest.Config, log: Producer, folder: Path) -> None:
        super().__init__(config, log)
        self._folder, self._seconds = folder, json.loads(DURATIONS.read_text())

    @cached_property
    def needs(self) -> dict[str, Needs]:
        return {test: Needs(*needs) for test, needs in json.loads((self._folder / "needs.json").read_text()).items()}

    @cached_property
    def _cores(self) -> dict[str, int]:
        return cores_by_group(self.needs)

    @cached_property
    def _queues(self) -> dict[bool, list[str]]:
        """The background workers' groups and the timed workers', each with its next at the end."""
        cores = self._cores
        groups = sorted(cores, key=lambda group: self._seconds.get(group, SHORT_S) * max(1, cores[group]))
        return {background: [g for g in groups if (cores[g] == 0) == background] for background in (True, False)}

    def _split_scope(self, nodeid: str) -> str:
        return self.needs[nodeid].group

    def schedule(self) -> None:
        if self.collection is None and self._check_nodes_have_same_collection():
            self.collection = next(iter(self.registered_collections.values()))
            for test in self.collection:
                self.workqueue.setdefault(self._split_scope(test), {})[test] = False
            # A worker starts a test only once it has the next one too.
            for node in self.nodes + self.nodes[::-1]:
                self._reschedule(node)

    def _reschedule(self, node: WorkerController) -> None:
        if node.shutting_down or self._pending_of(self.assigned_work[node]) >= 2:
            return
        if queue := self._queues[is_background(node.gateway.id)]:
            is_compiling = (self._folder / "compiling").exists()
            can_start = [group for group in queue if is_compiling and not needs_kernels(group, self._cores[group])]
            queue.remove(group := (can_start or queue)[-1])
            self.workqueue.move_to_end(group, last=False)
            self._assign_work_unit(node)
        else:
            node.shutdown()
