"""`pytest --all-cores` on a made-up suite, whose tests note where and when they ran."""

import json
import os
import subprocess
import sys
from itertools import combinations
from pathlib import Path

import pytest

CONFTEST = """
import json, os, time, pytest

@pytest.fixture(autouse=True)
def noted(request):
    began = time.monotonic()
    time.sleep(0.05)
    yield
    row = {"name": request.node.name, "began": began, "ended": time.monotonic(), "process": os.getpid()}
    row |= {"cores": list(os.sched_getaffinity(0)), "idle": os.sched_getscheduler(0) == os.SCHED_IDLE}
    with open("ran.jsonl", "a") as file:
        print(json.dumps(row), file=file)
"""
SIX = 'import pytest\n{}\n@pytest.mark.parametrize("number", range(6))\ndef test_{}(number{}): assert number < 5\n'
SUITE = {
    "conftest.py": CONFTEST,
    "tests/test_plain.py": SIX.format("", "plain", ""),
    "tests/test_wide.py": SIX.format("@pytest.mark.cores(64)", "wide", ""),
    "tests/test_shared.py": SIX.format('@pytest.fixture(scope="module")\ndef site(): pass', "shared", ", site"),
    "tests/lab/sim/test_simulated.py": SIX.format("", "simulated", ""),
}


@pytest.mark.cores(2)
def test_every_test_runs_once_on_cores_of_its_own_and_failures_are_reported(tmp_path: Path) -> None:
    for name, text in SUITE.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    cores = sorted(os.sched_getaffinity(0))[:2]
    finished = subprocess.run(
        ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", "pytest", "-p", "scheduling", "--all-cores"],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(Path(__file__).with_name("plugins"))},
        capture_output=True,
        text=True,
    )
    assert finished.returncode == 1 and "4 failed, 20 passed" in finished.stdout, finished.stdout + finished.stderr

    rows = [json.loads(line) for line in (tmp_path / "ran.jsonl").read_text().splitlines()]
    assert len(rows) == len({row["name"] for row in rows}) == 24
    assert all(row["idle"] for row in rows if "simulated" in row["name"])
    assert all(sorted(row["cores"]) == cores for row in rows if "wide" in row["name"])
    assert len({row["process"] for row in rows if "shared" in row["name"]}) == 1
    for one, other in combinations([row for row in rows if "simulated" not in row["name"]], 2):
        if one["began"] < other["ended"] and other["began"] < one["ended"]:
            assert not {*one["cores"]} & {*other["cores"]}
