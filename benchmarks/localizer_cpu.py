"""The CPU seconds that a localizer takes for each simulated second. With more than one, a real node would fall behind.

    python benchmarks/localizer_cpu.py production:700007 loud:700005 loud:300001

It prints a line for each run, for its busiest localizer, and fails if any took a whole core. See journal/bugs/X1.md.
"""

import time
from collections import defaultdict
from typing import Annotated
from unittest.mock import patch

import structlog
import typer

from hopsight.localizer.localizer import Localizer
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.pool import in_parallel
from hopsight_lab.sim.simulation import ZERO, Simulation
from hopsight_lab.sweep.jobs import Job, parse_jobs, scenario_of


def measure(job: Job) -> tuple[float, str]:
    spent = defaultdict[Localizer, dict[int, float]](lambda: defaultdict(float))
    scenario, tick = scenario_of(job), Localizer.tick

    def timed(localizer: Localizer, received: list[tuple[str, tuple]], now: float) -> float:
        began, next_at = time.process_time(), tick(localizer, received, now)
        if ZERO <= now < ZERO + scenario.duration:
            spent[localizer][int(now)] += time.process_time() - began
        return next_at

    with patch.object(Localizer, "tick", timed):
        due = [timing for timing in findings_of(Simulation(scenario).run()).timings if timing.required]
    busiest = max(spent.values(), key=lambda seconds: sum(seconds.values()))
    mean, in_time = sum(busiest.values()) / len(busiest), sum(not timing.late for timing in due)
    return (
        mean,
        f"{job}: {mean:.2f}, and {max(busiest.values()):.2f} in its worst second; {in_time} of {len(due)} in time",
    )


def main(specs: Annotated[list[str], typer.Argument(metavar="JOB...", help="As for `hopsight sweep run`.")]) -> None:
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    most = 0.0
    for mean, line in in_parallel(measure, parse_jobs(specs)):
        most = max(most, mean)
        print(line, flush=True)
    raise typer.Exit(most >= 1)


if __name__ == "__main__":
    typer.run(main)
