"""The cores that each role takes in a drill, on real processes, without writing a record.

    PYTHONPATH=benchmarks/eighth EIGHTH_MARKED=48000 python benchmarks/eighth/role_cpu.py SCENARIO [FROM TO [COMMAND]]

It prints one line of JSON for those seconds of the drill. COMMAND, such as a profiler, is started at the first of
them, with the process IDs of each role in its environment.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, cast

import psutil

from hopsight.cluster.supervisor import group_members
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import load_scenario


def processes_by_role(cluster: Cluster) -> dict[str, list[psutil.Process]]:
    names, found = cluster.nodes.process_groups(), {"lab": cluster.lab.processes()}
    for group, members in group_members(names).items():
        for process in members:
            role, command = cluster.nodes.roles[names[group]], process.cmdline()
            if "localizer" in command:  # with two on each machine, the first owns a cell and the second stands by
                role = ("standby" if command[-1] == "1" else "owner") + names[group][-1]
            found.setdefault(role, []).append(process)
    return found


def reading(cluster: Cluster, roles: dict[str, list[psutil.Process]]) -> dict[str, float]:
    lab = cluster.lab.counters()
    totals = {"seconds": time.monotonic(), "probes": lab.probes_sent / 1e6, "copies": lab.copies_sent / 1e6}
    for role, processes in roles.items():
        totals[role] = sum(time.clock_gettime(~process.pid << 3 | 2) for process in processes)  # its CPU clock
    return totals


def main() -> None:
    scenario, (begin, end) = load_scenario(Path(sys.argv[1])), map(float, sys.argv[2:4] or (10, 30))
    with (
        TemporaryDirectory() as folder,
        Cluster(scenario, Path(folder), wire=cast(Any, os.environ.get("WIRE", "rings"))) as cluster,
    ):
        cluster.wait_until_ready()
        roles, zero, readings, command = processes_by_role(cluster), time.monotonic(), [], None
        steps: list[Any] = [(event.at, cluster.lab.begin, index) for index, event in enumerate(scenario.events)]
        steps += [
            (event.ends_at(scenario.duration), cluster.lab.end, index) for index, event in enumerate(scenario.events)
        ]
        for at, act, index in sorted([*steps, (begin, None, 0), (end, None, 0)], key=lambda step: step[0]):
            time.sleep(max(0.0, zero + at - time.monotonic()))
            if act:
                act(index)
                continue
            readings.append(reading(cluster, roles))
            if at == end:
                break
            if sys.argv[4:]:
                pids = {role.upper(): ",".join(str(each.pid) for each in own) for role, own in roles.items()}
                command = subprocess.Popen(sys.argv[4], shell=True, env=os.environ | pids)
        counters = cluster.client.status().nodes["prober-0"]
        if command:
            command.wait()
        seconds = readings[1].pop("seconds") - readings[0]["seconds"]
        rates = {key: round((total - readings[0][key]) / seconds, 3) for key, total in sorted(readings[1].items())}
        print(json.dumps(rates | {key: counters.get(key) for key in ("pace_percent", "probes_lost", "sends_held")}))
        for log in Path(folder, "logs").iterdir():
            if "Traceback" in (text := log.read_text()):
                print(log.name, text[-3000:], file=sys.stderr)


main()
