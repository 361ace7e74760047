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
# It ends only once a test has run.
COMPILER = """timeout 60 sh -c 'until test -s ran.jsonl; do sleep 0.05; done; sleep 1; cp ran.jsonl meanwhile.jsonl'"""


def run_suite(folder: Path, suite: dict[str, str], cores: list[int], *options: str) -> subprocess.CompletedProcess:
    for name, text in suite.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    pytest_command = [sys.executable, "-m", "pytest", "-p", "scheduling", "--all-cores", *options]
    return subprocess.run(
        ["taskset", "-c", ",".join(map(str, cores)), *pytest_command],
        cwd=folder,
        env=os.environ | {"PYTHONPATH": str(Path(__file__).with_name("plugins"))},
        capture_output=True,
        text=True,
    )


@pytest.mark.cores(2)
def test_every_test_runs_once_on_cores_of_its_own_and_failures_are_reported(tmp_path: Path) -> None:
    cores = sorted(os.sched_getaffinity(0))[:2]
    finished = run_suite(tmp_path, SUITE, cores)
    assert finished.returncode == 1 and "4 failed, 20 passed" in finished.stdout, finished.stdout + finished.stderr

    rows = [json.loads(line) for line in (tmp_path / "ran.jsonl").read_text().splitlines()]
    assert len(rows) == len({row["name"] for row in rows}) == 24
    assert all(row["idle"] for row in rows if "simulated" in row["name"])
    assert all(sorted(row["cores"]) == cores for row in rows if "wide" in row["name"])
    assert len({row["process"] for row in rows if "shared" in row["name"]}) == 1
    for one, other in combinations([row for row in rows if "simulated" not in row["name"]], 2):
        if one["began"] < other["ended"] and other["began"] < one["ended"]:
            assert not {*one["cores"]} & {*other["cores"]}


def test_only_the_stores_tests_run_while_the_kernels_compile(tmp_path: Path) -> None:
    suite = SUITE | {"tests/ledger/store/test_stores.py": SIX.format("", "stores", "")}
    finished = run_suite(tmp_path, suite, [min(os.sched_getaffinity(0))], "--compile", COMPILER)
    assert "5 failed, 25 passed" in finished.stdout, finished.stdout + finished.stderr
    meanwhile = [json.loads(line)["name"] for line in (tmp_path / "meanwhile.jsonl").read_text().splitlines()]
    assert meanwhile and all("stores" in name for name in meanwhile)


def test_the_run_fails_if_the_kernels_do_not_compile(tmp_path: Path) -> None:
    suite = {"tests/test_sound.py": "def test_sound(): assert True"}
    finished = run_suite(tmp_path, suite, [min(os.sched_getaffinity(0))], "--compile", "false")
    assert finished.returncode == 1 and "1 passed" in finished.stdout, finished.stdout + finished.stderr
