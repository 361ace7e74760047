"""Runs many drills, several at a time, each on cores of its own."""

import os
import queue
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

from hopsight_lab.drill.verdict import Verdict
from hopsight_lab.record import files

PROBLEMS_SHOWN = 3


@dataclass(frozen=True)
class Job:
    scenario_file: Path
    seed: int
    out: Path


@dataclass(frozen=True)
class Result:
    job: Job
    verdict: Verdict | None  # None if the drill could not run
    complaints: list[str]

    def lines(self) -> list[str]:
        if self.verdict is None:
            headline = f"FAIL {self.job.scenario_file.stem} seed {self.job.seed}: could not run"
        else:
            headline = self.verdict.summary(passed=not self.complaints)
        details = [*self.complaints, f"the record is in {self.job.out}"] if self.complaints else []
        return [headline, *(f"     {detail}" for detail in details)]


@dataclass(frozen=True)
class Suite:
    cores_each: int
    judge: str | None = None  # a second opinion: a command that is given the record's folder, and exits 0 to agree
    keep_passed: bool = False
    secure: bool = False

    def run(self, jobs: list[Job]) -> Iterator[Result]:
        """Results come as the drills end. Only the cores that this process may use are shared out."""
        cores = sorted(os.sched_getaffinity(0))
        at_once = max(1, len(cores) // self.cores_each)
        free: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
        for slot in range(at_once):
            free.put(cores[slot * self.cores_each : (slot + 1) * self.cores_each])
        # A thread's affinity passes to the processes that it starts.
        pool = ThreadPoolExecutor(at_once, initializer=lambda: os.sched_setaffinity(0, free.get()))
        try:
            for finished in as_completed([pool.submit(self._run_one, job) for job in jobs]):
                yield finished.result()
        finally:
            pool.shutdown(cancel_futures=True)

    def _run_one(self, job: Job) -> Result:
        command = ["-m", "hopsight", "drill", str(job.scenario_file), "--out", str(job.out), "--seed", str(job.seed)]
        command += ["--secure"] * self.secure
        drill = subprocess.run([sys.executable, *command], capture_output=True, text=True)
        if drill.returncode not in (0, 1) or not (job.out / files.VERDICT).exists():
            return Result(job, None, drill.stderr.splitlines()[-1:] or [f"exit code {drill.returncode}"])
        verdict = Verdict.model_validate_json((job.out / files.VERDICT).read_text())
        complaints = [problem for problems in verdict.problems.values() for problem in problems[:PROBLEMS_SHOWN]]
        complaints += [f"a process crashed: see {log}" for log in sorted(set(verdict.crashes))]
        complaints += self._second_opinion(job.out)
        if not complaints and not self.keep_passed:
            shutil.rmtree(job.out)
        return Result(job, verdict, complaints)

    def _second_opinion(self, record: Path) -> list[str]:
        if self.judge is None:
            return []
        judged = subprocess.run([*shlex.split(self.judge), str(record)], capture_output=True, text=True)
        said = judged.stdout + judged.stderr
        (record / files.SECOND_OPINION).write_text(said)
        if judged.returncode == 0:
            return []
        failures = [line for line in said.splitlines() if line.startswith("FAIL")] or said.splitlines()[-1:]
        return [f"judge: {line}" for line in failures or [f"exit code {judged.returncode}"]]
