"""The same scenarios on two commits. Each commit's system is given today's lab, so that only the system differs."""

import os
import shutil
import subprocess
import sys
import tarfile
from io import BytesIO
from pathlib import Path

from hopsight.base.inputs import BadInput

SOURCE = Path(__file__).parents[2]
# With the runs of each. The first four are the ladder: one fault on a calm fabric; many faults; every condition but
# policers; all together.
JOBS = {
    "production/alone/calm": 16,
    "production/calm": 16,
    "production/no-mirror_limit/no-decap_limit": 16,
    "production": 32,
    "innocent": 24,
    "links": 8,
    "loud": 8,
    "real-gear": 8,
    "whisper": 8,
    "failures": 4,
}
# These construct the system's roles. A commit whose roles today's cannot construct keeps its own.
WIRING = ("simulation.py", "nodes.py", "ledger.py", "outcomes.py")
SWEEP = "from hopsight.cli.main import app; app()"
TRIAL = """
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.jobs import Job, scenario_of
Simulation(scenario_of(Job("failures", 0)).model_copy(update={"duration": 1, "events": []})).run()
"""


def job_specs(first_seed: int, scale: float) -> list[str]:
    return [f"{name}:{first_seed}-{first_seed + max(1, round(runs * scale)) - 1}" for name, runs in JOBS.items()]


def short_hash(commit: str) -> str:
    return _git("rev-parse", "--short", f"{commit}^{{commit}}").decode().strip()


def check_out(commit: str, folder: Path) -> Path:
    """Returns the folder to import that commit's `hopsight` from. Its compiled code is kept for the next time."""
    source = folder / short_hash(commit)
    with tarfile.open(fileobj=BytesIO(_git("archive", f"{commit}:src"))) as archive:
        archive.extractall(source)  # our own code, which is then run. Before 3.11.4 there is no `filter`
    simulator = source / "hopsight_lab/sim"
    if not (source / "hopsight_lab/cli").exists():
        print(f"{commit} has another layout, so it runs with its own lab and checks", file=sys.stderr)
        return source
    own_wiring = {name: (simulator / name).read_bytes() for name in WIRING if (simulator / name).exists()}
    shutil.copytree(SOURCE / "hopsight_lab", source / "hopsight_lab", dirs_exist_ok=True)
    if _python(source, TRIAL, capture_output=True).returncode:
        print(f"{commit} runs with its own {', '.join(own_wiring)}, and today's lab otherwise", file=sys.stderr)
        for name, text in own_wiring.items():
            (simulator / name).write_bytes(text)
        if _python(source, TRIAL).returncode:
            raise BadInput(f"{commit}: its system cannot run in today's lab")
    return source


def sweep(source: Path, specs: list[str], out: Path, cpu_limit_s: int) -> None:
    if _python(source, SWEEP, "sweep", "run", "--quiet", f"--cpu-limit={cpu_limit_s}", str(out), *specs).returncode:
        raise BadInput(f"the sweep of {source} did not finish")


def _python(source: Path, *code_and_args: str, capture_output: bool = False) -> subprocess.CompletedProcess:
    env = os.environ | {"PYTHONPATH": str(source.resolve())}
    return subprocess.run([sys.executable, "-c", *code_and_args], env=env, capture_output=capture_output, check=False)


def _git(*args: str) -> bytes:
    done = subprocess.run(["git", "-C", str(SOURCE.parent), *args], capture_output=True, check=False)
    if done.returncode:
        raise BadInput(f"git {' '.join(args)}: {done.stderr.decode().strip()}")
    return done.stdout
