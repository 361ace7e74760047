"""A drill on a machine whose cores keep being taken away, as on an overbooked host.

    python benchmarks/starved_machine.py SCENARIO --out DIR [--share 0.3] [--median-ms 15]

Every process of the system and of the lab is stopped and continued at random, each on its own. Process failures in
the scenario must not be pauses, since this would end them early.
"""

import argparse
import contextlib
import heapq
import math
import subprocess
import sys
import time
from random import Random

import psutil

SPREAD, LONGEST_STALL_S = 1.1, 0.4  # a stall's length is log-normal


def starve(drill: psutil.Popen, share: float, median_s: float, seconds: float, only: str | None) -> None:
    random, began_at = Random(0), time.monotonic()
    processes = [process for process in drill.children(recursive=True) if not only or only in process.cmdline()]
    mean_run_s = median_s * math.exp(SPREAD**2 / 2) * (1 - share) / share
    turns = [(began_at, number, True) for number in range(len(processes))]
    try:
        while turns and time.monotonic() < began_at + seconds:
            at, number, stop = heapq.heappop(turns)
            time.sleep(max(0.0, at - time.monotonic()))
            stall_s = min(LONGEST_STALL_S, median_s * random.lognormvariate(0, SPREAD))
            with contextlib.suppress(psutil.NoSuchProcess):
                (processes[number].suspend if stop else processes[number].resume)()
                lasts_s = stall_s if stop else random.expovariate(1 / mean_run_s)
                heapq.heappush(turns, (time.monotonic() + lasts_s, number, not stop))
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--out", required=True)
    parser.add_argument("--share", type=float, default=0.3, help="of the time that each process is stopped")
    parser.add_argument("--median-ms", type=float, default=15)
    parser.add_argument("--after-s", type=float, default=12, help="long enough for every process to have started")
    parser.add_argument("--for-s", type=float, default=60)
    parser.add_argument("--only", choices=["prober", "analyzer", "localizer"], help="spare every other process")
    options = parser.parse_args()
    drill = psutil.Popen([sys.executable, "-m", "hopsight", "drill", options.scenario, "--out", options.out])
    with contextlib.suppress(psutil.TimeoutExpired, subprocess.TimeoutExpired):
        sys.exit(drill.wait(options.after_s))
    starve(drill, options.share, options.median_ms / 1000, options.for_s, options.only)
    sys.exit(drill.wait())


if __name__ == "__main__":
    main()
