"""Runs a command, and notes each second how the threads of the processes that it starts have spent their time.

    python benchmarks/thread_times.py out/threads.jsonl hopsight drill drills/larkfield-production.yaml --out out/drill

`where_the_time_goes.py` reads the result. The figures are the kernel's own, from /proc.
"""

import json
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def thread_times(folder: Path) -> list[Any]:
    """A thread's state; its seconds so far in its own code, in the kernel and waiting for a core; and its turns."""
    fields = (folder / "stat").read_text().rpartition(")")[2].split()
    _, queued_ns, turns = (folder / "schedstat").read_text().split()
    return [fields[0], int(fields[11]) * TICK_S, int(fields[12]) * TICK_S, int(queued_ns) / 1e9, int(turns)]


def sample(root: psutil.Process) -> dict[str, Any]:
    processes = {}
    for process in [root, *root.children(recursive=True)]:
        with suppress(OSError, psutil.Error):
            threads = {task.name: thread_times(task) for task in Path(f"/proc/{process.pid}/task").iterdir()}
            processes[process.pid] = {"command": process.cmdline()[:6], "threads": threads}
    return {"at": time.time(), "stolen_s": psutil.cpu_times().steal, "cores": os.cpu_count(), "processes": processes}


def main(path: str, *command: str) -> int:
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with subprocess.Popen(command) as child, open(path, "w") as lines:
        while child.poll() is None:
            with suppress(psutil.Error):
                print(json.dumps(sample(psutil.Process(child.pid))), file=lines)
            time.sleep(1)
    return child.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
