"""Runs a sweep's jobs, and keeps each result as a line of JSON, so that a sweep cut short loses nothing."""

import time
from collections.abc import Iterable
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path

import structlog
from pydantic import ConfigDict, TypeAdapter, ValidationError

from hopsight.base.inputs import BadInput
from hopsight_lab.checks.catalogue import Problem
from hopsight_lab.sim import pool
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, Findings, findings_of, nothing_found
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.jobs import Job, scenario_of
from hopsight_lab.sweep.large_fleet import every_fleet_is_large


@dataclass(frozen=True)
class Result:
    __pydantic_config__ = ConfigDict(ser_json_inf_nan="constants")

    job: str
    seed: int
    findings: Findings
    probes_per_s: float = 0
    copies_per_s: float = 0
    cpu_s: float = 0


_LINE = TypeAdapter(Result)
UNDER_WAY = Problem("run_ends", "it was still running when the sweep was stopped or read")


def simulate(job: Job) -> Result:
    """Runs one job. A crash is one more finding, so that it does not cost the other runs."""
    began, scenario = time.process_time(), scenario_of(job)
    try:
        with every_fleet_is_large() if job.is_as_large_fleet else nullcontext():
            record = Simulation(scenario).run()
        findings = findings_of(record, CAMPAIGN_CHECKS)
    except Exception:
        return unfinished(job, pool.crash())
    rates = record.run.probes_sent / scenario.duration, record.run.copies_sent / scenario.duration
    return Result(*job, findings, *rates, time.process_time() - began)


def unfinished(job: Job, problem: Problem) -> Result:
    return Result(*job, nothing_found(scenario_of(job), problem))


def run(jobs: list[Job], out: Path, cpu_limit_s: int) -> None:
    """Runs the jobs, the longest first, so that no core is left with a long one at the end. A run is written down as a
    failure when it starts, and again when it ends: a sweep that is cut short would otherwise leave out just its slowest
    runs."""
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())  # the nodes' logs would bury the report
    out.parent.mkdir(parents=True, exist_ok=True)
    with out.open("wb", buffering=0) as file:

        def write(result: Result) -> None:
            file.write(_LINE.dump_json(result) + b"\n")

        jobs = sorted(jobs, key=lambda job: job.name != "failures")
        for result in pool.in_parallel(
            simulate, jobs, unfinished, cpu_limit_s, started=lambda job: write(unfinished(job, UNDER_WAY))
        ):
            write(result)


def load(paths: Iterable[Path]) -> list[Result]:
    """Reads sweeps' results. A job and seed that is in several files counts once."""
    results: dict[Job, Result] = {}
    for path in paths:
        try:
            lines = path.read_bytes().split(b"\n")[:-1]  # a sweep under way may have written half of the last
            for result in map(_LINE.validate_json, lines):
                if (job := Job(result.job, result.seed)) not in results or UNDER_WAY not in result.findings.problems:
                    results[job] = result
        except (OSError, ValidationError) as error:
            raise BadInput(f"{path}: not a file that `hopsight sweep run` wrote") from error
    return [results[job] for job in sorted(results)]
