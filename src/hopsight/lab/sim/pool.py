"""Many simulations at once, one on each core that this process may use."""

import multiprocessing
import os
import traceback
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from hopsight import rehearsal
from hopsight.lab.drill.checks.catalogue import Problem
from hopsight.lab.network import model
from hopsight.lab.scenario import Scenario
from hopsight.lab.sim.campaigns import draw_scenario
from hopsight.lab.sim.findings import CAMPAIGN_CHECKS, Findings, findings_of
from hopsight.lab.sim.simulation import Simulation

Job = TypeVar("Job")
Result = TypeVar("Result")


def in_parallel(work: Callable[[Job], Result], jobs: Iterable[Job]) -> Iterator[Result]:
    """Results come as they are ready. Each job gets a fresh process, so that none can depend on an earlier one."""
    rehearsal.compile_kernels()
    model.compile_kernels()
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        yield from pool.imap_unordered(work, jobs)


def simulate(job: tuple[str, int]) -> tuple[Scenario, Findings]:
    """A campaign's scenario for a seed. A crash is one more finding, so that it does not cost the other runs."""
    scenario = draw_scenario(*job)
    try:
        return scenario, findings_of(Simulation(scenario).run(), CAMPAIGN_CHECKS)
    except Exception:
        return scenario, Findings(scenario.name, [], 0, 0, [Problem("no_crash", traceback.format_exc(limit=-3))])
