"""A long run with a new fault every few seconds and one archive outage. Do memory and the ledger level off?

    python benchmarks/soak.py drills/tenth.yaml --minutes 20
    python benchmarks/soak.py drills/crashes.yaml --minutes 60 --failing-nodes

Only the scenario's fabric, cluster and noise are used. Exits 1 if a node ends by itself, if anything grows, or if an
outcome or alert is wrong.
"""

import argparse
import itertools
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from hopsight.api.client import OutcomePage
from hopsight.base.records import AlertEvent
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.topology.load import load_fabric
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import SwitchFault, load_scenario

FAULT_EVERY_S, FAULT_S, READING_S, SAMPLE = 5, 15, 30, 1009
OUTAGE = (0.3, 0.45)  # as shares of the run
FAILURE_EVERY_S, FAILURE_S = 40, 12
MOST_GROWTH = 1.1  # of the last fifth's peak over the peak before it


def memory_mb(cluster: Cluster) -> Counter[str]:
    groups, used = cluster.nodes.process_groups(), Counter[str]()
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.NoSuchProcess, ProcessLookupError):
            if node := groups.get(os.getpgid(process.pid)):
                used[node + " localizer" * ("localizer" in process.cmdline())] += process.memory_info().rss >> 20
    return used


def fail_nodes(cluster: Cluster, stop: threading.Event) -> None:
    """One at a time. The first of each role is only ever paused, so that its memory has the whole run to grow in."""
    nodes, draw = cluster.nodes, random.Random(0)
    while not stop.wait(FAILURE_EVERY_S - FAILURE_S):
        node = draw.choice(cluster.scenario.cluster.names())
        is_paused = node.endswith("-0") or draw.random() < 0.3
        fail, mend = (nodes.pause, nodes.resume) if is_paused else (nodes.kill, nodes.start)
        print(node, "paused" if is_paused else "killed", flush=True)
        fail(node)
        stop.wait(FAILURE_S)
        mend(node)


def soak(cluster: Cluster, seconds: float, nodes_fail: bool) -> tuple[list[Counter[str]], list[str]]:
    """Returns the readings, and the switches that were broken."""
    switches = [name for name in load_fabric(cluster.config.topology).names if name.startswith(("tor", "leaf"))]
    random.Random(0).shuffle(switches)
    in_turn = itertools.cycle(reversed(switches))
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
            broken.append(next(in_turn))
            fault = {"at": 0, "for": FAULT_S, "kind": "loss", "switch": broken[-1], "rate": 0.001, "direction": "down"}
            cluster.lab.inject(SwitchFault.model_validate(fault))
        if second % READING_S == 0:
            readings.append(memory_mb(cluster))
            with suppress(*[LedgerUnavailable] * nodes_fail):
                readings[-1]["ledger"] = ledger.room().used_bytes >> 20
            print(f"{second:5} s", dict(sorted(readings[-1].items())), "archive down" * aside.exists(), flush=True)
    return readings, broken


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--minutes", type=float, default=20)
    parser.add_argument("--failing-nodes", action="store_true", help="pause or kill one every 40 s")
    parser.add_argument("--folder", type=Path, help="keep the nodes' disks and logs here")
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario).model_copy(update={"events": [], "duration": 60 * arguments.minutes})
    with tempfile.TemporaryDirectory() as folder, Cluster(scenario, arguments.folder or Path(folder)) as cluster:
        cluster.wait_until_ready()
        stop, pages = threading.Event(), list[OutcomePage]()
        events = list[AlertEvent]()
        jobs = [
            lambda: pages.extend(cluster.new_client().follow_outcomes("", stop, SAMPLE)),
            lambda: events.extend(cluster.new_client().follow_alerts("", stop)),
        ] + [lambda: fail_nodes(cluster, stop)] * arguments.failing_nodes
        threads = [threading.Thread(target=job) for job in jobs]
        for thread in threads:
            thread.start()
        try:
            readings, broken = soak(cluster, scenario.duration, arguments.failing_nodes)
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        crashed, kept = [log.name for log in cluster.nodes.crashed()], list(cluster.client.read_alerts())
        alerted = Counter(event.switch for event in kept if event.state == "firing")
        followed, reread = (
            np.concatenate([page.table["probe_id"].to_numpy() for page in reading])
            for reading in (pages, cluster.client.read_outcomes(sample=SAMPLE))
        )
    last = len(readings) * 4 // 5
    growing = [
        name
        for name in set().union(*readings[last:])
        if max(r[name] for r in readings[last:]) > MOST_GROWTH * max(r[name] for r in readings[:last])
    ]
    problems = {
        "still growing": growing,
        "ended by themselves": crashed,
        "faults missed": dict(Counter(broken) - alerted),
        "alerts too many": dict(alerted - Counter(broken)),
        "alerts differ on a second reading": events != kept[: len(events)],
        "outcomes repeated": len(followed) - len(np.unique(followed)),
        "outcomes gone on a second reading": len(np.setdiff1d(followed, reread)),
    }
    print(f"{len(broken)} faults, {len(followed):,} sampled outcomes;", problems)
    return int(any(problems.values()))


if __name__ == "__main__":
    sys.exit(main())
