"""Fills Numba's cache. The compiler uses one core, so each set of kernels gets a process of its own."""

import compileall
import subprocess
import sys
from pathlib import Path

KERNEL_SETS = ("hopsight.rehearsal", "hopsight.lab.network.model")  # each has a `compile_kernels`


def compile_all() -> None:
    commands = [[sys.executable, "-c", f"import {module}; {module}.compile_kernels()"] for module in KERNEL_SETS]
    compilers = [subprocess.Popen(command, start_new_session=True) for command in commands]
    try:
        # Where Python may not write its own cache, every node would compile the sources again at every start.
        compileall.compile_dir(Path(__file__).parents[1], quiet=2)
        if any(compiler.wait() for compiler in compilers):
            sys.exit("hopsight's kernels did not compile")
    finally:
        for compiler in compilers:
            compiler.kill()
