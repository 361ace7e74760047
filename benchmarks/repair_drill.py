"""`between` and `drain-check` during a drill, and what asking them does to the time from a fault to its page.

    python benchmarks/repair_drill.py drills/larkfield.yaml [--seconds 60] [--pause-s 1] [--no-questions]

The probers, the faults and Alertmanager are real. The ledger first gets repair_load.py's day of timeline. At each api
node one client asks about 1,024 scattered hosts over that day, and another about drains. `--no-questions` is the
control. Exits 1 if an answer takes a second.
"""

import argparse
import json
import math
import multiprocessing
import random
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace

from repair_load import HOSTS, STANDING_NOTICES, Tools, host_off, show, write_a_day

from hopsight.api.client import Client
from hopsight.api.repair.client import RepairClient
from hopsight.ledger.client import Ledger
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import build_fabric
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.network.clos import topology_as_told
from hopsight_lab.scenario.conditions import PlannedWork
from hopsight_lab.scenario.schema import ProcessFailure, SwitchFault, load_scenario

SETTLE_S, TAIL_S, JOBS = 10, 10, 200
DRAINS = [["leaf-1-0:tor-1-0"], ["spine-0-0"], ["spine-0-*"]]


def keep_asking(address: str, question: str, lists: list[list[str]], span: tuple, pause_s: float) -> list[float]:
    seconds: list[float] = []
    with Client([address], patient=True) as client:
        node = RepairClient(client)
        time.sleep(max(0, span[0] - time.monotonic()))
        while (asked_at := time.monotonic()) < span[1]:
            names = lists[len(seconds) % len(lists)]
            _ = node.between(names, "1d") if question == "between" else node.drain_check(names)
            seconds.append(time.monotonic() - asked_at)
            time.sleep(random.uniform(0.5, 1.5) * pause_s)
    return seconds


def write_timeline(cluster: Cluster, fabric: Fabric, chance: random.Random) -> None:
    firsts = fabric.rack_start[:-1].tolist()
    standing = [host_off(fabric, nic) for nic in chance.sample(firsts, STANDING_NOTICES * len(firsts) // 10_000)]
    with closing(Ledger(cluster.config)) as ledger:
        write_a_day(SimpleNamespace(fabric=fabric, ledger=ledger), standing, chance)


def play(cluster: Cluster, zero: float, seconds: float) -> dict[str, float]:
    """The network's events that begin within those seconds. Returns when each switch's first fault began."""
    steps, onsets = [], dict[str, float]()
    for index, event in enumerate(events := cluster.scenario.events):
        if event.at < seconds and not isinstance(event, ProcessFailure | PlannedWork):
            steps += [(event.at, True, index), (event.ends_at(seconds + TAIL_S), False, index)]
    for at, begins, index in sorted(steps):
        time.sleep(max(0, zero + min(at, seconds + TAIL_S) - time.monotonic()))
        (cluster.lab.begin if begins else cluster.lab.end)(index)
        if begins and isinstance(fault := events[index], SwitchFault):
            onsets.setdefault(fault.switch, time.monotonic())
    return onsets


def show_pages(cluster: Cluster, pager, onsets: dict[str, float]) -> None:
    paged, fired, wall = dict[str, float](), dict[str, float](), time.time() - time.monotonic()
    for request in pager.requests:
        if (labels := json.loads(request.body)["groupLabels"])["alertname"] == "SwitchFault":
            paged.setdefault(labels["switch"], request.seen_at)
    for event in cluster.client.read_alerts():
        fired.setdefault(event.switch, event.at - wall)
    right = onsets.keys() & paged.keys()
    print(f"{len(right)} of {len(onsets)} faulty switches were paged, and {len(paged.keys() - right)} others")
    show("onset to pager", [paged[switch] - onsets[switch] for switch in right] or [math.inf])
    show("the localizer's verdict to pager", [paged[switch] - fired[switch] for switch in right] or [math.inf])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--pause-s", type=float, default=1, help="of each client, on average, after each answer")
    parser.add_argument("--no-questions", action="store_true")
    given, chance = parser.parse_args(), random.Random(0)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster, tools = Cluster(load_scenario(given.scenario), folder), Tools(folder, stack)
        peer = tools.alertmanager(pager := tools.receiver())
        tools.configure(cluster.config_path, alertmanagers={"a": {"url": peer.url}})
        stack.enter_context(cluster)
        fabric = build_fabric(topology_as_told(cluster.scenario))
        cluster.wait_until_ready()
        write_timeline(cluster, fabric, chance)
        lists = {"between": [chance.sample(fabric.nic_host, HOSTS) for _ in range(JOBS)], "drain-check": DRAINS}
        pool = stack.enter_context(
            ProcessPoolExecutor(2 * len(cluster.addresses), multiprocessing.get_context("spawn"))
        )
        span = (zero := time.monotonic() + SETTLE_S), zero + given.seconds + TAIL_S
        clients = {
            name: [pool.submit(keep_asking, at, name, lists[name], span, given.pause_s) for at in cluster.addresses]
            for name in ([] if given.no_questions else lists)
        }
        before_s = cluster.nodes.cpu_seconds()
        show_pages(cluster, pager, play(cluster, zero, given.seconds))
        length_s, used_s = time.monotonic() - zero + SETTLE_S, cluster.nodes.cpu_seconds()
        print("cores:", {role: round((used_s[role] - before_s[role]) / length_s, 2) for role in used_s})
        print("coverage at the end:", cluster.client.status().coverage)
        worst_s = [show(name, [s for client in own for s in client.result()]) for name, own in clients.items()]
        report = RepairClient(cluster.client).between(lists["between"][0], "1d")
        print(f"an answer has {len(report.events) + report.more_events:,} events, and gaps for", end=" ")
        print(*(gap.reason for gap in report.gaps))
    sys.exit(max(worst_s, default=0) >= 1)


if __name__ == "__main__":
    main()
