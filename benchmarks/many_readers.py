"""Whether readers delay alerts: `tenth` and its faults, with 2,000 long polls and 200 readers that never read.

    python benchmarks/many_readers.py [--followers N] [--never-reading N] [--budget PROBES_PER_NIC] [--api-cores N]

The cluster, the lab and Alertmanager are real. There is one api node, so no idle one can deliver in its place. Times
count from an event's `at`, which its writer stamps before the commit. Exits 1 if a limit is missed.
"""

import argparse
import json
import os
import runpy
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil

from hopsight.api.client import ApiUnavailable, Client, Refused
from hopsight.base.inputs import read_model
from hopsight.base.records import AlertEvent
from hopsight.cli.kernels import compile_all
from hopsight_lab.cluster.crowd import crowd
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import ProcessFailure, Scenario

ROOT = Path(__file__).parents[1]
Tools = runpy.run_path(str(ROOT / "tests/notify/conftest.py"))["Tools"]
LIMIT_S, LIMIT_MB = 1.0, 1000
OUTCOMES_FIRST_S = 10  # so that the readers' pages are full


def play(cluster: Cluster) -> None:
    """The scenario's events in the network, each at its time."""
    scenario, zero = cluster.scenario, time.monotonic()
    events = {index: event for index, event in enumerate(scenario.events) if not isinstance(event, ProcessFailure)}
    begins = [(event.at, cluster.lab.begin, index) for index, event in events.items()]
    ends = [(event.ends_at(scenario.duration), cluster.lab.end, index) for index, event in events.items()]
    for at, act, index in sorted([*begins, *ends], key=lambda step: step[0]):
        time.sleep(max(0, zero + at - time.monotonic()))
        act(index)
    time.sleep(max(0, zero + scenario.duration - time.monotonic()))


def follow(client: Client, stop: threading.Event) -> tuple[list[tuple[AlertEvent, float]], list[float]]:
    """Each event with when it was seen, and how long each acknowledgement took."""
    seen, acknowledging_s = [], []

    def acknowledge(event: AlertEvent) -> None:
        asked_at = time.monotonic()
        while not stop.is_set():
            with suppress(ApiUnavailable):
                with suppress(Refused):
                    client.ack(event.switch, "benchmark", seq=event.seq)
                break
        acknowledging_s.append(time.monotonic() - asked_at)

    with ThreadPoolExecutor() as pool:
        acknowledgements = []
        for event in client.follow_alerts(stop=stop):
            seen.append((event, time.time()))
            if event.state == "firing":
                acknowledgements.append(pool.submit(acknowledge, event))
    for acknowledgement in acknowledgements:
        acknowledgement.result()
    return seen, acknowledging_s


def paging_s(pager, events: list[AlertEvent]) -> list[float]:
    """The time from each switch's first alert until Alertmanager has passed it on; infinite if it never did."""
    paged_at, offset_s = dict[str, float](), time.time() - time.monotonic()
    for request in pager.requests:
        paged_at.setdefault(json.loads(request.body)["groupLabels"].get("switch"), request.seen_at + offset_s)
    return [paged_at.get(event.switch, np.inf) - event.at for event in events if event.seq == 1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--followers", type=int, default=2000)
    parser.add_argument("--never-reading", type=int, default=200)
    parser.add_argument("--budget", type=float, help="fewer probes, for a machine too small for `tenth`")
    parser.add_argument("--api-cores", type=int, default=0, help="kept for the API alone, as on its own machine")
    options, scenario = parser.parse_args(), read_model(ROOT / "drills/tenth.yaml", Scenario)
    one_api = scenario.cluster.model_copy(update={"apis": 1})
    scenario = scenario.model_copy(update={"cluster": one_api, "probe_budget": options.budget})
    compile_all()
    our_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, our_cores[options.api_cores :])
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        tools, cluster, stop = Tools(folder, stack), Cluster(scenario, folder / "cluster"), threading.Event()
        pager = tools.receiver()
        tools.configure(cluster.config_path, alertmanagers={"a": {"url": tools.alertmanager(pager).url}})
        stack.enter_context(cluster).wait_until_ready()
        (api,) = (pid for pid, node in cluster.nodes.process_groups().items() if node == "api-0")
        for thread in psutil.Process(api).threads():
            os.sched_setaffinity(thread.id, our_cores[: options.api_cores or None])
        time.sleep(OUTCOMES_FIRST_S)
        stack.enter_context(crowd(cluster.addresses[0], "0", options.followers, options.never_reading))
        following = stack.enter_context(ThreadPoolExecutor()).submit(follow, cluster.client, stop)
        stack.callback(stop.set)
        cpu_before_s = cluster.nodes.cpu_seconds()["api"]
        play(cluster)
        cores = (cluster.nodes.cpu_seconds()["api"] - cpu_before_s) / scenario.duration
        stop.set()
        seen, acknowledging_s = following.result()
        time.sleep(LIMIT_S)
        peak_mb = cluster.nodes.peak_rss_mb()["api"]
    figures = {
        "to a client": [seen_at - event.at for event, seen_at in seen],
        "through Alertmanager": paging_s(pager, [event for event, _ in seen]),
        "an acknowledgement": acknowledging_s,
    }
    print(f"{options.followers:,} long polls, {options.never_reading} readers that never read")
    print(f"the API took {cores:.2f} cores, and at most {peak_mb:.0f} MB")
    for name, seconds in figures.items():
        median, worst = np.percentile(seconds or [np.inf], [50, 100], method="higher") * 1000
        print(f"{name:21} n={len(seconds):<4} median {median:5.0f} ms   worst {worst:5.0f} ms")
    sys.exit(peak_mb > LIMIT_MB or any(max(seconds, default=np.inf) > LIMIT_S for seconds in figures.values()))


if __name__ == "__main__":
    main()
