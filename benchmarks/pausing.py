"""How long probes still reach the fabric after a pause is confirmed, on real processes, whatever befalls a prober.

    python benchmarks/pausing.py [SCENARIO]

Only the scenario's fabric and cluster are used. It exits 1 if any probe came 2 s or more after a confirmation.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import yaml

from hopsight.status.schema import ProbingRequest
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.drill.planned_work import insist
from hopsight_lab.network.churn import Edit, edited
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

PROMISED_S, POLL_S, START_S = 2.0, 0.01, 10.0
PROBER = "prober-0"

Step = float | Callable[[], object]  # a wait, or something to do


def cases(cluster: Cluster) -> dict[str, tuple[list[Step], list[Step]]]:
    """What is done just before the pause is asked for, and what after it is confirmed."""
    nodes, told = cluster.nodes, topology_of(cluster.scenario)
    changed = edited(told, (Edit("host-0-0-0"),)).model_dump_json().encode()

    def cut() -> None:
        """Cuts the prober off from the other nodes, but not from the fabric."""
        cluster.cut(PROBER)
        cluster.lab.reconnect(PROBER)

    heal, freeze, wake, restart = (
        partial(do, PROBER) for do in (cluster.reconnect, nodes.pause, nodes.resume, nodes.restart)
    )
    return {
        "nothing fails": ([], [3]),
        "a prober is cut off, and later rejoins": ([cut], [4, heal, 4]),
        "it is frozen, and wakes a second later, cut off": ([freeze, cut], [1, wake, 3, heal, 2]),
        "it is frozen, and wakes after the 2 s": ([freeze], [2.1, wake, 3]),
        "it restarts while cut off, and later rejoins": ([cut, restart], [START_S, heal, 5]),
        "the topology changes": ([], [partial(cluster.client.apply_topology, changed, True, "benchmark"), 4]),
        "every node restarts": ([], [nodes.restart, 2 * START_S]),
    }


def carry_out(steps: list[Step]) -> None:
    for step in steps:
        step() if callable(step) else time.sleep(step)


def last_probe_s(cluster: Cluster, before: list[Step], after: list[Step]) -> float:
    """The time from the confirmation to the last probe, late by up to one look at the lab's count."""
    cluster.wait_until_ready()
    time.sleep(2)
    carry_out(before)
    cluster.client.change_probing(ProbingRequest(action="pause", by="benchmark"))
    confirmed_at = rose_at = time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        steps, count = pool.submit(carry_out, after), cluster.lab.counters().probes_sent
        while not steps.done():
            time.sleep(POLL_S)
            if count != (count := cluster.lab.counters().probes_sent):
                rose_at = time.monotonic()
        steps.result()
    insist(partial(cluster.client.change_probing, ProbingRequest(action="resume", by="benchmark")))
    cluster.wait_until_ready()
    assert cluster.lab.counters().probes_sent > count
    return rose_at - confirmed_at


def main(file: Path) -> bool:
    with_relay = {"events": [{"at": 0, "for": 1, "kind": "cut", "process": PROBER}]}
    scenario, worst_s = Scenario.model_validate(yaml.safe_load(file.read_text()) | with_relay), 0.0
    with TemporaryDirectory() as folder, Cluster(scenario, Path(folder)) as cluster:
        for name, steps in cases(cluster).items():
            worst_s = max(worst_s, seconds := last_probe_s(cluster, *steps))
            print(f"{seconds:5.2f} s  {name}", flush=True)
    return worst_s >= PROMISED_S


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).parents[1] / "drills" / "first.yaml"))
