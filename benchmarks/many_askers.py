"""Fifty programs that each poll `between` for a job of their own, at one api node of Larkfield's size.

    python benchmarks/many_askers.py [SEED]

As in repair_load.py: 50 open alerts, 3,000 notices and a day's timeline. Each program asks every 5 s.
"""

import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import httpx
import psutil
from console_load import OPEN_ALERTS, SHAPE, Desk, stage
from repair_load import STANDING_NOTICES, host_off, show, write_a_day

from hopsight.api.client import Client
from hopsight.api.repair.client import RepairClient
from hopsight.repair.schema import LabelRequest

PROGRAMS, EVERY_S, POLLS = 50, 5.0, 5
JOB_SIZES = 8, 64, 256, 1024  # hosts; the largest are scattered over the fleet, and the others lie together


def poll(url: str, since: str, job: int) -> list[float]:
    seconds = []
    time.sleep(EVERY_S * job / PROGRAMS)
    with httpx.Client(base_url=url, trust_env=False, timeout=60) as http:
        for _ in range(POLLS):
            asked_at = time.monotonic()
            http.get("/between", params={"hosts": f"job={job}", "since": since}).raise_for_status()
            seconds.append(time.monotonic() - asked_at)
            time.sleep(max(0.0, EVERY_S - seconds[-1]))
    return seconds


def main() -> None:
    chance = random.Random(int(sys.argv[1]) if sys.argv[1:] else 0)
    with ExitStack() as stack:
        desk = Desk(Path(stack.enter_context(tempfile.TemporaryDirectory())), stack, SHAPE)
        fabric, racks = desk.fabric, chance.sample(range(10_000), STANDING_NOTICES)
        write_a_day(desk, notices := [host_off(fabric, int(fabric.rack_start[rack])) for rack in racks], chance)
        stage(desk, chance.sample(fabric.names, OPEN_ALERTS), chance, stack, notices)
        desk.supervisor.kill("api-1")
        repairs = RepairClient(stack.enter_context(Client(desk.addresses[:1], patient=True)))
        for job in range(PROGRAMS):
            size, first = JOB_SIZES[job % len(JOB_SIZES)], chance.randrange(len(fabric.nic_host) - JOB_SIZES[-1])
            hosts = chance.sample(fabric.nic_host, size) if size == JOB_SIZES[-1] else fabric.nic_host[first:][:size]
            repairs.set_label(f"job={job}", LabelRequest(hosts=hosts, by="ada"))
        api = next(child for child in psutil.Process().children() if "api-0" in child.cmdline())
        print(f"idle, it takes {api.cpu_percent(5) / 100:.2f} cores")
        for since in ("", "10m"):
            with ThreadPoolExecutor(PROGRAMS) as programs:
                times = programs.map(partial(poll, f"http://{desk.addresses[0]}", since), range(PROGRAMS))
                show(f"between, over {since or 'the present'}", [each for own in times for each in own])
            print(f"... for which it took {api.cpu_percent() / 100:.2f} cores")


if __name__ == "__main__":
    main()
