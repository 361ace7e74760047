"""A long run with a new fault every few seconds and one archive outage. Do memory and the ledger level off?

    python benchmarks/soak.py drills/tenth.yaml --minutes 20

Only the scenario's fabric, cluster and noise are used. Exits 1 if anything grows, or an outcome or alert is wrong.
"""

import argparse
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

from hopsight.console.client import OutcomePage
from hopsight.lab.cluster import Cluster
from hopsight.lab.scenario import SwitchFault, load_scenario
from hopsight.ledger.client import Ledger
from hopsight.topology.load import load_fabric

FAULT_EVERY_S, FAULT_S, READING_S, SAMPLE = 5, 15, 30, 1009
OUTAGE = (0.3, 0.45)  # as shares of the run
MOST_GROWTH = 1.1  # of the last fifth's peak over the peak before it


def memory_mb(cluster: Cluster) -> Counter[str]:
    groups, used = cluster.nodes.process_groups(), Counter[str]()
    for process in psutil.Process().children(recursive=True):
        if node := groups.get(os.getpgid(process.pid)):
            role = "localizer" if "localizer" in process.cmdline() else node.partition("-")[0]
            used[role] += process.memory_info().rss >> 20
    return used


def soak(cluster: Cluster, seconds: float) -> tuple[list[Counter[str]], list[str]]:
    """Returns the readings, and the switches that were broken."""
    switches = [name for name in load_fabric(cluster.config.topology).names if name.startswith(("tor", "leaf"))]
    random.Random(0).shuffle(switches)
    archive, ledger, readings, broken = cluster.config.archive.path, Ledger(cluster.config), [], []
    aside, started = archive.with_suffix(".aside"), time.monotonic()
    for second in range(0, int(seconds), FAULT_EVERY_S):
        time.sleep(max(0, started + second - time.monotonic()))
        if (OUTAGE[0] <= second / seconds < OUTAGE[1]) != aside.exists():
            if aside.exists():
                archive.unlink()
                aside.rename(archive)
            else:  # a file where the folder should be stops even root
                archive.rename(aside)
                archive.touch()
        if second < seconds - FAULT_S:
            broken.append(switches.pop())
            fault = {"at": 0, "for": FAULT_S, "kind": "loss", "switch": broken[-1], "rate": 0.001, "direction": "down"}
            cluster.lab.inject(SwitchFault.model_validate(fault))
        if second % READING_S == 0:
            readings.append(memory_mb(cluster) + Counter(ledger=ledger.room().used_bytes >> 20))
            print(f"{second:5} s", dict(sorted(readings[-1].items())), "archive down" * aside.exists(), flush=True)
    return readings, broken


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--minutes", type=float, default=20)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario).model_copy(update={"events": [], "duration": 60 * arguments.minutes})
    with tempfile.TemporaryDirectory() as folder, Cluster(scenario, Path(folder)) as cluster:
        cluster.wait_until_ready()
        stop, pages = threading.Event(), list[OutcomePage]()
        follower = threading.Thread(target=lambda: pages.extend(cluster.new_client().follow_outcomes("", stop, SAMPLE)))
        follower.start()
        try:
            readings, broken = soak(cluster, scenario.duration)
        finally:
            stop.set()
            follower.join()
        alerted = {event.switch for event in cluster.client.read_alerts()}
        followed, reread = (
            np.concatenate([page.table["probe_id"].to_numpy() for page in reading])
            for reading in (pages, cluster.client.read_outcomes(sample=SAMPLE))
        )
    last = len(readings) * 4 // 5
    growing = [
        name
        for name in readings[-1]
        if max(r[name] for r in readings[last:]) > MOST_GROWTH * max(r[name] for r in readings[:last])
    ]
    problems = {
        "still growing": growing,
        "faults missed": sorted(set(broken) - alerted),
        "false alerts": sorted(alerted - set(broken)),
        "outcomes repeated": len(followed) - len(np.unique(followed)),
        "outcomes gone on a second reading": len(np.setdiff1d(followed, reread)),
    }
    print(f"{len(broken)} faults, {len(followed):,} sampled outcomes;", problems)
    return int(any(problems.values()))


if __name__ == "__main__":
    sys.exit(main())
