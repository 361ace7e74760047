"""The console at Larkfield's size: 12,000 switches, 50 open alerts and 20 clients, all at one API node.

    python benchmarks/console_load.py [--screenshots FOLDER]

etcd, the API and one client, a Chromium, are real. The other 19 clients make a page's requests without drawing, and
this program writes the alerts, and each cell's view, in the localizers' place. Last, it times the commands.
Exits 1 if a limit is missed.
"""

import argparse
import asyncio
import multiprocessing
import random
import runpy
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import timeit
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import httpx
import numpy as np
import psutil
from playwright.sync_api import Browser, ViewportSize, sync_playwright

from hopsight.api.counters import COUNTERS
from hopsight.base.records import Coverage, Notice, Owner, Reason, Tally
from hopsight.localizer.publisher import CELLS_WITH_COUNTERS
from hopsight.localizer.tuning import PUBLISH_S
from hopsight.topology.cells import divide
from hopsight.topology.graph import build_graph

Desk = runpy.run_path(str(Path(__file__).parents[1] / "tests/api/conftest.py"))["Desk"]

SHAPE = {
    "pods": 200,
    "tors_per_pod": 50,
    "leaves_per_pod": 8,
    "spines_per_plane": 48,
    "borders": 16,
    "hosts_per_tor": 20,
}
OPEN_ALERTS, CLIENTS, FIRST_VIEWS, NEW_ALERTS = 50, 20, 10, 30
CELL_SIZE, MACHINES, IDLE_S = 1000, 8, 5
WORLD_EVERY_S, VIEW_EVERY_S = 0.4, 1.0  # as in the page's main.js
SCREEN: ViewportSize = {"width": 1920, "height": 1080}
PAINTED = "new Promise((done) => requestAnimationFrame(() => setTimeout(() => done(performance.now()))))"


def crowd(url: str, alerted: list[str], line: Connection) -> None:
    """Each client follows the overview and moves from page to page, until told to report."""
    chance, seconds = random.Random(0), []

    async def keep_asking(http: httpx.AsyncClient, pause_s: float, paths: list[str]) -> None:
        await asyncio.sleep(chance.random() * pause_s)
        while not line.poll():
            asked_at = time.monotonic()
            (await http.get(f"{url}/console/{chance.choice(paths)}")).raise_for_status()
            seconds.append(time.monotonic() - asked_at)
            await asyncio.sleep(pause_s)

    async def client() -> None:
        switch, host = chance.choice(alerted), f"host-{chance.randrange(200)}-7-3"
        pages = [f"alert?switch={switch}&seq=1", f"switch?name={switch}", f"host?name={host}", f"search?q={host}"]
        async with httpx.AsyncClient(trust_env=False) as http:
            await asyncio.gather(keep_asking(http, WORLD_EVERY_S, ["overview"]), keep_asking(http, VIEW_EVERY_S, pages))

    async def everyone() -> None:
        await asyncio.gather(*(client() for _ in range(CLIENTS - 1)))

    asyncio.run(everyone())
    line.send(seconds)


def first_view_s(browser: Browser, url: str) -> float:
    """The time from the start of navigation, with an empty cache, until the alerts and the grid are painted."""
    with browser.new_context(viewport=SCREEN) as context:
        page = context.new_page()
        page.goto(url, wait_until="commit")
        page.wait_for_function(f"() => document.querySelectorAll('.alerts > li').length === {OPEN_ALERTS}")
        return page.evaluate(PAINTED) / 1000


def commit_to_screen_s(browser: Browser, url: str, desk, switches: list[str], screenshots: Path | None) -> list[float]:
    page, seconds = browser.new_page(viewport=SCREEN, color_scheme="dark"), []
    page.goto(url)
    for switch in switches:
        time.sleep(random.random() * WORLD_EVERY_S)
        started_at = time.monotonic()
        desk.append(switch, loss=0.5)
        page.wait_for_function(f"() => document.querySelector('.alerts a[href*=\"/{switch}/\"]')")
        page.evaluate(PAINTED)
        seconds.append(time.monotonic() - started_at)
        desk.append(switch, "resolved")
    if screenshots:
        for name in ("overview", "fabric"):
            page.goto(f"{url}/#/{name}")
            page.wait_for_timeout(1000)
            page.screenshot(path=screenshots / f"{name}.png")
    return seconds


def publish(ledger, views: list[Coverage], stopped: threading.Event) -> None:
    while not stopped.wait(PUBLISH_S):
        seen = ledger.read_first_view()[0].revision
        for cell, view in enumerate(views):
            ledger.publish_coverage(replace(view, after_revision=seen), Owner(cell, len(views), 1, "analyzer-0"))


def stage(desk, alerted: list[str], chance: random.Random, stack: ExitStack, notices: Sequence[Notice] = ()) -> None:
    desk.reset()
    whole, fabric, views, desk.view = desk.healthy_view(), desk.fabric, [], None
    for reason, switches in ((Reason.mirror_silent, 40), (Reason.mirror_lossy, 40), (Reason.too_few_probes, 500)):
        whole.reasons[chance.sample(range(len(fabric)), switches)] = reason
    nodes: dict[str, dict[str, float]] = {
        f"{role}-{number}": {name: chance.randrange(10**9) for name in ("started_at", *COUNTERS[role])}
        for role in ("prober", "analyzer")
        for number in range(MACHINES)
    }
    nodes["localizer/analyzer-0"] = {}
    for counters in nodes.values():
        counters.pop("joining_seconds", None)
    cells = divide(fabric, build_graph(fabric)[0], CELL_SIZE)
    for cell in range(len(cells)):
        own = cells.switches(cell)
        rechecks = {name: Tally() for name in alerted if cells.of_switch[fabric.number[name]] == cell}
        named = {"topology": fabric.fingerprint, "cell_size": CELL_SIZE}
        named |= {name: getattr(whole, name)[own] for name in ("port_floors", "link_sightings", "port_sightings")}
        heard = {node: counters if cell < CELLS_WITH_COUNTERS else {} for node, counters in nodes.items()}
        told = [notice for notice in notices if cells.of_switch[fabric.number[notice.switch]] == cell]
        views.append(Coverage(whole.reasons[own], whole.floors[own], told, heard, rechecks, **named))
    publisher = threading.Thread(target=publish, args=(desk.ledger, views, stopped := threading.Event()))
    publisher.start()
    stack.callback(publisher.join)
    stack.callback(stopped.set)
    for switch in alerted:
        desk.append(switch, loss=10 ** chance.uniform(-3, -1))
    desk.await_ready()


def time_commands(address: str, switch: str) -> None:
    def show(name: str, do: Callable[[], object], times: int) -> None:
        median, worst = np.percentile(timeit.repeat(do, number=1, repeat=times), [50, 100]) * 1000
        print(f"{name:26} median {median:4.0f} ms   worst {worst:4.0f} ms")

    with httpx.Client(base_url=f"http://{address}", trust_env=False) as http:
        for path in ("status", "coverage", "switches", f"switches/{switch}", "alerts", "metrics", "console/overview"):
            http.get(f"/{path}").raise_for_status()
            show(f"/{path}", partial(http.get, f"/{path}"), 50)
    for command in ("status", "alerts", f"switch {switch}"):
        words = [sys.executable, "-m", "hopsight", *command.split(), "--api", address]
        show(f"hopsight {command}", partial(subprocess.run, words, stdout=subprocess.DEVNULL), 5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--screenshots", type=Path)
    screenshots, chance = parser.parse_args().screenshots, random.Random(0)
    with ExitStack() as stack:
        desk = Desk(Path(stack.enter_context(tempfile.TemporaryDirectory())), stack, SHAPE)
        url, switches = f"http://{desk.addresses[0]}", chance.sample(desk.fabric.names, OPEN_ALERTS + NEW_ALERTS)
        stage(desk, switches[:OPEN_ALERTS], chance, stack)
        playwright = stack.enter_context(sync_playwright())
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        api = next(child for child in psutil.Process().children() if "api-0" in child.cmdline())
        line, far_end = multiprocessing.Pipe()
        arguments = (url, switches[:OPEN_ALERTS], far_end)
        multiprocessing.get_context("spawn").Process(target=crowd, args=arguments, daemon=True).start()
        far_end.close()
        api.cpu_percent()
        first_views = [first_view_s(browser, url) for _ in range(FIRST_VIEWS)]
        on_screen = commit_to_screen_s(browser, url, desk, switches[OPEN_ALERTS:], screenshots)
        line.send("report")
        requests, cores = line.recv(), api.cpu_percent() / 100
        time.sleep(IDLE_S)
        print(f"with no client the API took {api.cpu_percent() / 100:.2f} cores")
        time_commands(desk.addresses[0], switches[0])
    print(
        f"{len(desk.fabric):,} switches, {OPEN_ALERTS} open alerts, {CLIENTS} clients; the API took {cores:.2f} cores"
    )
    figures = (("first view", first_views, 100, 1), ("API", requests, 99, 0.2), ("commit to screen", on_screen, 100, 1))
    for name, seconds, _, _ in figures:
        median, p99, worst = np.percentile(seconds, [50, 99, 100]) * 1000
        print(f"{name:17} n={len(seconds):<5} median {median:4.0f} ms   p99 {p99:4.0f} ms   worst {worst:4.0f} ms")
    sys.exit(any(np.percentile(seconds, rank) >= limit_s for _, seconds, rank, limit_s in figures))


if __name__ == "__main__":
    main()
