"""The plugin that fails a test for a false statement, on a made-up suite. Its tests begin a maintenance unasked."""

import os
import re
import subprocess
import sys
from pathlib import Path

SUITE = """
import pytest
from false_statements import with_events
from hopsight.base.records import Maintenance
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 1, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 2}
WORK = {"at": 0, "kind": "maintenance", "switch": "tor-0-0"}

def simulate(switch="tor-0-0"):
    simulation = Simulation(Scenario.model_validate({"duration": 1, "fabric": FABRIC}))
    simulation.ledger.works += [Maintenance(switch=switch, by="ada", at=0)] if switch else []
    simulation.run(until=1)

def test_true(): simulate(None)
def test_false(): simulate()
def test_named(): simulate()
def test_named_but_another(): simulate(), simulate("tor-0-1")
def test_named_but_mended(): simulate(None)
def test_named_but_failing(): assert simulate(), "late"
def test_expected_to_fail(): assert simulate(), "late"
def test_expected_to_fail_and_named(): assert simulate(), "late"

@pytest.mark.truth.with_args(with_events(WORK))
def test_brought_about(): simulate()
"""
KNOWN = """# X1: a made-up bug.
fails with: late
test_made_up.py::test_expected_to_fail
test_made_up.py::test_expected_to_fail_and_named
says falsely: notices_true: `maintenance` at tor-0-0 has no cause
test_made_up.py::test_named
test_made_up.py::test_named_but_another
test_made_up.py::test_named_but_mended
test_made_up.py::test_named_but_failing
test_made_up.py::test_expected_to_fail_and_named
"""


def test_a_false_statement_fails_any_test_unless_a_known_bug_names_just_that(tmp_path: Path) -> None:
    (tmp_path / "tests" / "known_failures").mkdir(parents=True)
    (tmp_path / "tests" / "known_failures" / "X1.txt").write_text(KNOWN)
    (tmp_path / "test_made_up.py").write_text(SUITE)
    finished = subprocess.run(
        [sys.executable, "-m", "pytest", "-v", "-p", "known_bugs", "-p", "false_statements"],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(Path(__file__).with_name("plugins"))},
        capture_output=True,
        text=True,
    )
    assert dict(re.findall(r"^test_made_up.py::test_(\w+) ([A-Z]+)", finished.stdout, re.MULTILINE)) == {
        "true": "PASSED",
        "false": "FAILED",
        "named": "PASSED",
        "named_but_another": "FAILED",
        "named_but_mended": "FAILED",
        "named_but_failing": "FAILED",
        "expected_to_fail": "FAILED",
        "expected_to_fail_and_named": "XFAIL",
        "brought_about": "PASSED",
    }, finished.stdout + finished.stderr
