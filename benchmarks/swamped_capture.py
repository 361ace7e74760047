"""What is missed, and what coverage says, while analyzers cannot keep up with their copies.

    python benchmarks/swamped_capture.py 0.3 0.1 0.05 [--analyzers 1] [--seed 0]

For each share, a new cluster watches a tenth of Larkfield. Some of its three analyzers run for only that share of the
time, and 0.1% faults begin. One line for each; it takes 40 s on 8 cores.
"""

import argparse
import math
import tempfile
import time
from pathlib import Path
from random import Random

import numpy as np

from hopsight_lab.cluster.local import Cluster
from hopsight_lab.cluster.throttle import throttled
from hopsight_lab.scenario.schema import SwitchFault, load_scenario

TENTH = Path(__file__).parents[1] / "drills" / "tenth.yaml"
FAULTS, GAP_S, SETTLE_S, LIMIT_S = 20, 0.25, 5.0, 10.0


def draw_faults(random: Random) -> list[SwitchFault]:
    """One in each pod, so that none hides another."""
    return [
        SwitchFault.model_validate(
            {
                "at": 0,
                "kind": "loss",
                "switch": f"tor-{pod}-{random.randrange(50)}" if pod % 4 else f"leaf-{pod}-{random.randrange(8)}",
                "rate": 0.001,
                "direction": random.choice(["down", "up"]),
                "stage": random.choice(["ingress", "egress"]),
                "eats_mirror": pod % 4 == 0 and random.random() < 0.5,
            }
        )
        for pod in range(FAULTS)
    ]


def copies(cluster: Cluster) -> np.ndarray:
    """Sent, and dropped at a full capture socket (in trains), and received."""
    nodes = cluster.client.status().nodes.values()
    counts = (sum(node.get(name, 0) for node in nodes) for name in ("copies_overflowed", "copies_received"))
    return np.array([cluster.lab.counters().copies_sent, *counts])


def measure(cluster: Cluster, faults: list[SwitchFault]) -> str:
    onsets: dict[str, float] = {}
    waits_s: dict[str, float] = {}
    healthy, backlogs_s, wrongly_healthy = [], [], set[str]()
    before, ends_at = copies(cluster), time.monotonic() + FAULTS * GAP_S + LIMIT_S + 3
    while (now := time.monotonic()) < ends_at:
        if faults:
            onsets[faults[-1].switch] = now
            cluster.lab.inject(faults.pop())
        report = cluster.client.coverage()
        waits_s |= {switch: now - onsets.get(switch, math.inf) for switch in report.faulty if switch not in waits_s}
        overdue = {switch for switch, onset in onsets.items() if now > onset + LIMIT_S}
        wrongly_healthy |= overdue.difference(report.faulty, report.partial, report.unobserved)
        healthy.append(report.healthy / report.switches)
        backlogs_s.append(
            max((n.get("capture_behind_seconds", 0) for n in cluster.client.status().nodes.values()), default=0)
        )
        time.sleep(max(0.0, now + GAP_S - time.monotonic()))
    sent, overflows, received = copies(cluster) - before
    times_s = np.sort([waits_s.get(switch, math.inf) for switch in onsets])
    return (
        f"{1 - received / sent:4.0%} of copies lost, {overflows:7.0f} overflows, "
        f"backlog p50 {np.median(backlogs_s):.2f} s, most {max(backlogs_s):.2f}; {np.mean(healthy):4.0%} healthy; "
        f"alert p50 {times_s[FAULTS // 2]:4.1f} s, worst {times_s[-1]:4.1f} s, {np.sum(times_s > LIMIT_S)} late, "
        f"{len(wrongly_healthy)} of those healthy, {len(waits_s.keys() - onsets.keys())} false"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shares", type=float, nargs="+", help="of the time that a slowed analyzer runs")
    parser.add_argument("--analyzers", type=int, default=1, help="how many are slowed")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for seed, share in enumerate(options.shares, options.seed):
        scenario = load_scenario(TENTH).model_copy(update={"seed": seed, "events": []})
        with tempfile.TemporaryDirectory() as folder, Cluster(scenario, Path(folder)) as cluster:
            cluster.wait_until_ready()
            with throttled(cluster.nodes, "analyzer", list(cluster.config.analyzers)[: options.analyzers], share):
                time.sleep(SETTLE_S)
                print(f"{share:5.1%}: {measure(cluster, draw_faults(Random(seed)))}", flush=True)


if __name__ == "__main__":
    main()
