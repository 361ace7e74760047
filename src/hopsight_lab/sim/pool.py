"""Many simulations at once, one on each core that this process may use."""

import multiprocessing
import os
import resource
import signal
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from typing import TypeVar

from hopsight.cli import warm_up
from hopsight_lab.checks.catalogue import Problem
from hopsight_lab.network import model
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, Findings, findings_of, nothing_found
from hopsight_lab.sim.simulation import Simulation

Job = TypeVar("Job")
Result = TypeVar("Result")


def in_parallel(
    work: Callable[[Job], Result],
    jobs: Iterable[Job],
    failed: Callable[[Job, Problem], Result] | None = None,
    cpu_limit_s: int | None = None,
    started: Callable[[Job], object] = lambda job: None,
) -> Iterator[Result]:
    """One result for each job, as they are ready. Each gets a fresh process, so that none can depend on an earlier
    one. `failed` gives the result of a job that crashes or uses up its CPU time; without it, that ends them all."""
    warm_up.compile_kernels()
    model.compile_kernels()
    fork, waiting, cores = multiprocessing.get_context("fork"), deque(jobs), len(os.sched_getaffinity(0))
    running: dict[Connection, tuple[Job, BaseProcess]] = {}
    try:
        while waiting or running:
            while waiting and len(running) < cores:
                started(job := waiting.popleft())
                ours, theirs = fork.Pipe(duplex=False)
                worker = fork.Process(target=_work, args=(work, job, cpu_limit_s, theirs), daemon=True)
                worker.start()
                theirs.close()
                running[ours] = job, worker
            ready = wait(running)
            for pipe in [pipe for pipe in running if pipe in ready]:
                job, process = running.pop(pipe)
                if not isinstance(result := _result(pipe, process, cpu_limit_s), Problem):
                    yield result
                elif failed:
                    yield failed(job, result)
                else:
                    raise RuntimeError(f"{job}: {result}")
    finally:
        for _, process in running.values():
            process.kill()


def _work(work: Callable[[Job], object], job: Job, cpu_limit_s: int | None, pipe: Connection) -> None:
    """Runs one job under its limit of CPU time. The kernel keeps the limit, since no handler of a signal runs while
    compiled code does."""
    if cpu_limit_s:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_CPU, (cpu_limit_s, resource.getrlimit(resource.RLIMIT_CPU)[1]))
    try:
        pipe.send(work(job))
    except Exception:
        pipe.send(crash())


def _result(pipe: Connection, process: BaseProcess, cpu_limit_s: int | None) -> Result | Problem:
    try:
        with pipe:
            return pipe.recv()
    except (EOFError, OSError):
        process.join()
        if process.exitcode == -signal.SIGXCPU:
            return Problem("run_ends", f"it had not ended after {cpu_limit_s} s of CPU time")
        return Problem("no_crash", f"its process ended with code {process.exitcode}")
    finally:
        process.join()


def crash() -> Problem:
    return Problem("no_crash", traceback.format_exc(limit=-3))


def simulate(job: tuple[str, int]) -> tuple[Scenario, Findings]:
    """A campaign's scenario for a seed."""
    scenario = draw_scenario(*job)
    return scenario, findings_of(Simulation(scenario).run(), CAMPAIGN_CHECKS)


def unfinished(job: tuple[str, int], problem: Problem) -> tuple[Scenario, Findings]:
    scenario = draw_scenario(*job)
    return scenario, nothing_found(scenario, problem)
