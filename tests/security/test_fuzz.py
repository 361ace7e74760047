"""A short run of the fuzzer, in a process of its own since bounds checking is chosen before Numba loads."""

import subprocess
import sys
from pathlib import Path

import pytest

FUZZER = Path(__file__).parents[2] / "benchmarks" / "fuzz_parsers.py"


@pytest.mark.cluster
@pytest.mark.cores(1)
def test_the_parsers_survive_spoilt_input_with_bounds_checking_on():
    ran = subprocess.run([sys.executable, FUZZER, "--inputs", "60000"], capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr
    assert ran.stdout.count("survived 60,000 inputs") == 4
