"""`between`, `drain-check` and the rest at Larkfield's size, and what asking them does to a page's time.

    python benchmarks/repair_load.py [--screenshots FOLDER]

As in console_load.py, with its 19 clients: 12,000 switches and 50 open alerts, and here also 3,000 notices, 220 labels
and a day's timeline. etcd, the two api nodes and Alertmanager are real. No prober runs: this program writes the views
and the alerts. Exits 1 if `between` ever takes a second, or `drain-check` a second more than it may wait for evidence.
"""

import argparse
import multiprocessing
import random
import runpy
import shlex
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import timeit
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import httpx
import numpy as np
import psutil
from console_load import OPEN_ALERTS, SCREEN, SHAPE, Desk, crowd, stage
from playwright.sync_api import sync_playwright

from hopsight.api.client import Client
from hopsight.api.repair.client import RepairClient
from hopsight.base.records import Notice, Reason
from hopsight.base.repairs import DelayReport
from hopsight.ledger.etcd.calls import put
from hopsight.ledger.repairs.happening import Happening
from hopsight.ledger.repairs.stretch import SWITCH, Stretch
from hopsight.ledger.repairs.timeline import KEPT_S, WIDTHS, key_of
from hopsight.repair.drain_schema import EVIDENCE_S
from hopsight.repair.happenings import of_notices
from hopsight.repair.schema import LabelRequest
from hopsight.topology.fabric import Fabric
from hopsight.topology.names import dotted

Tools = runpy.run_path(str(Path(__file__).parents[1] / "tests/notify/conftest.py"))["Tools"]

STANDING_NOTICES, NOTICES_A_MINUTE, ALERTS_A_MINUTE = 3000, 30, 2
TEAMS, JOBS, HOSTS, TIMES, PAGES, DAY_S = 20, 200, 1024, 10, 25, 86_400


def host_off(fabric: Fabric, nic: int) -> Notice:
    host, tor = fabric.nic_host[nic], fabric.names[fabric.nic_switch[nic]]
    text = f"{host}: nothing leaves the switch for it, so it is off, or its link is dead"
    return Notice(kind="hosts_off", switch=tor, text=text, ports={dotted(fabric.nic_address[nic]): host})


def write_a_day(desk, standing: list[Notice], chance: random.Random) -> int:
    """Returns its bytes."""
    fabric, now, draws, size = desk.fabric, int(time.time()), np.random.default_rng(0), 0
    for width in WIDTHS:
        for start in range((now - min(KEPT_S.get(width, DAY_S), DAY_S) - 600) // width * width, now, width):
            end, switches = min(start + width, now), np.zeros(len(fabric), SWITCH)
            switches["floor"], switches["port_floor"] = draws.uniform(3e-4, 1e-3, (2, len(fabric))) * [[1], [8]]
            thin = draws.choice(len(fabric), width // 6)
            switches["gaps"][thin], switches["reasons"][thin] = 1 << chance.randrange(60), 1 << Reason.too_few_probes
            brief = [
                host_off(fabric, nic)
                for nic in chance.sample(range(len(fabric.nic_host)), NOTICES_A_MINUTE * width // 60)
            ]
            found = [*of_notices(standing + brief, start, end)]
            for name in chance.sample(fabric.names, ALERTS_A_MINUTE * width // 60):
                said = "critical", f"{name} drops 1% of packets", [[start, start + 40]], [(name, None, None, 0.01)]
                found.append(Happening("alert", name, str(start), *said))
            stretch = Stretch(start, width, fabric.fingerprint, switches, [[start, end]], {h.key: h for h in found})
            desk.ledger.etcd.write(put(key_of(stretch), record := stretch.encode()))
            size += len(record)
    return size


def keep_doing(do: Callable[[], object], pause_s: float, stack: ExitStack) -> None:
    def repeat() -> None:
        while not stopped.wait(pause_s):
            do()

    stopped, thread = threading.Event(), threading.Thread(target=repeat)
    thread.start()
    stack.callback(thread.join)
    stack.callback(stopped.set)


def page_times_s(desk, pager, switches: list[str]) -> list[float]:
    """The times from just before an alert's commit until the pager has it."""
    seconds = []
    for switch in switches:
        time.sleep(random.random() / 2)
        started_at, before = time.monotonic(), len(pager.requests)
        desk.append(switch)
        desk.until(lambda switch=switch: pager.pages(switch))
        seconds.append(
            next(r.seen_at for r in pager.requests[before:] if f'"{switch}"'.encode() in r.body) - started_at
        )
        desk.append(switch, "resolved")
    return seconds


def show(name: str, seconds: list[float]) -> float:
    median, p90, worst = np.percentile(seconds, [50, 90, 100]) * 1000
    print(
        f"{name:44} n={len(seconds):<3} median {median:4.0f} ms   p90 {p90:4.0f} ms   worst {worst:4.0f} ms", flush=True
    )
    return float(worst) / 1000


def take_pictures(url: str, alerted: str, folder: Path) -> None:
    views = "", "fabric", "pod/pod-7", "delay", "between?hosts=job=0&since=1d", "repair?parts=spine-0-0", "timeline"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page(viewport=SCREEN)
        for number, view in enumerate((*views, f"alert/{alerted}/1")):
            page.goto(f"{url}/#/{view}")
            page.wait_for_timeout(2000)
            page.screenshot(path=folder / f"large-{number}.png")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--screenshots", type=Path)
    screenshots, chance = parser.parse_args().screenshots, random.Random(0)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        desk, tools = Desk(folder, stack, SHAPE), Tools(folder, stack)
        tools.configure(
            desk.config_file, alertmanagers={"a": {"url": tools.alertmanager(pager := tools.receiver()).url}}
        )
        desk.supervisor.kill("api-0", "api-1")
        fabric, url = desk.fabric, f"http://{desk.addresses[0]}"
        notices = [
            host_off(fabric, int(fabric.rack_start[rack])) for rack in chance.sample(range(10_000), STANDING_NOTICES)
        ]
        print(f"a day's timeline takes {write_a_day(desk, notices, chance) / 1e6:.0f} MB of the ledger")
        switches = chance.sample(fabric.names, OPEN_ALERTS + 4 * PAGES)
        stage(desk, switches[:OPEN_ALERTS], chance, stack, notices)
        trips_s = np.random.default_rng(0).lognormal(-9, 0.7, (10_000, 1))
        keep_doing(
            partial(
                desk.ledger.publish_delays, "prober-0", DelayReport(fabric.fingerprint, 0, trips_s, 2 * trips_s, [])
            ),
            5,
            stack,
        )
        nodes = [RepairClient(stack.enter_context(Client([address], patient=True))) for address in desk.addresses]
        for team in range(TEAMS):
            nodes[0].set_label(
                f"team={team}", LabelRequest(hosts=[f"tor-[{10 * team}-{10 * team + 9}]-[0-49]"], by="ada")
            )
        for job in range(JOBS):
            nodes[0].set_label(
                f"job={job}", LabelRequest(hosts=(hosts := chance.sample(fabric.nic_host, HOSTS)), by="ada")
            )
        api = next(child for child in psutil.Process().children() if "api-0" in child.cmdline())
        print(f"an idle api node takes {api.cpu_percent(15) / 100:.2f} cores, and {api.memory_info().rss >> 20} MB")
        line, far_end = multiprocessing.Pipe()
        multiprocessing.get_context("spawn").Process(
            target=crowd, args=(url, switches[:OPEN_ALERTS], far_end), daemon=True
        ).start()
        stack.callback(line.send, "report")

        limited: dict[str, Callable[[], object]] = {
            "between: 1,024 scattered hosts, now": partial(nodes[0].between, hosts),
            "between: the same, over a day": partial(nodes[0].between, hosts, "1d"),
            **{
                f"drain-check {part}": partial(nodes[0].drain_check, [part])
                for part in ("leaf-7-0:tor-7-0", "spine-0-0", "spine-0-*")
            },
        }
        worst_s = max(
            show(name, timeit.repeat(ask, "time.sleep(1)", globals=globals(), number=1, repeat=TIMES))
            - EVIDENCE_S * name.startswith("drain-check")
            for name, ask in limited.items()
        )
        http = stack.enter_context(
            httpx.Client(
                base_url=url, trust_env=False, timeout=30, event_hooks={"response": [httpx.Response.raise_for_status]}
            )
        )
        for path in (
            "timeline?since=1h",
            "timeline?since=1d",
            f"impact?switch={switches[0]}",
            "labels",
            "delay",
            "metrics",
            "metrics/racks",
            "console/map?pod=pod-7",
            "console/ports?name=spine-0-0",
        ):
            show(f"/{path}", timeit.repeat(partial(http.get, f"/{path}"), number=1, repeat=3))
        for command in ("between job=0 --since 1d", "drain-check spine-0-0", "query 'FROM alerts'"):
            words = [sys.executable, "-m", "hopsight", *shlex.split(command), "--api", desk.addresses[0]]
            show(
                f"hopsight {command}"[:44],
                timeit.repeat(partial(subprocess.run, words, stdout=subprocess.DEVNULL), number=1, repeat=3),
            )

        pages: dict[bool, list[float]] = {False: [], True: []}
        for turn, is_asked in enumerate((False, True, False, True)):
            with ExitStack() as asking:
                for node in nodes * is_asked:
                    keep_doing(partial(node.between, hosts, "1d"), 0, asking)
                    keep_doing(partial(node.drain_check, ["spine-0-0"]), 0, asking)
                pages[is_asked] += page_times_s(desk, pager, switches[OPEN_ALERTS + turn * PAGES :][:PAGES])
        show("commit to pager", pages[False])
        show("... while both nodes are asked without a pause", pages[True])
        if screenshots:
            take_pictures(url, switches[0], screenshots)
    sys.exit(worst_s >= 1)


if __name__ == "__main__":
    main()
