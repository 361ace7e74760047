"""Many simulations at once, one on each core that this process may use."""

import multiprocessing
import os
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from hopsight import rehearsal
from hopsight.lab.network import model
from hopsight.lab.scenario import Scenario
from hopsight.lab.sim.findings import Findings, findings_of
from hopsight.lab.sim.simulation import Simulation

Job = TypeVar("Job")
Result = TypeVar("Result")


def in_parallel(work: Callable[[Job], Result], jobs: Iterable[Job]) -> Iterator[Result]:
    """Results come as they are ready. Each job gets a fresh process, so that none can depend on an earlier one."""
    rehearsal.compile_kernels()
    model.compile_kernels()
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        yield from pool.imap_unordered(work, jobs)


def simulate(scenario: Scenario) -> tuple[Scenario, Findings]:
    return scenario, findings_of(Simulation(scenario).run())
