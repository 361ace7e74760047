"""The console at Larkfield's size: 12,000 switches, 50 open alerts and 20 clients, all at one API node.

    python benchmarks/console_load.py [--screenshots FOLDER]

etcd, the API and one client, a Chromium, are real. The other 19 clients make a page's requests without drawing, and
this program writes the alerts and the coverage in the localizer's place. Exits 1 if a limit is missed.
"""

import argparse
import asyncio
import multiprocessing
import random
import runpy
import shutil
import sys
import tempfile
import time
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path

import httpx
import numpy as np
import psutil
from playwright.sync_api import Browser, ViewportSize, sync_playwright

from hopsight.base.records import Reason, Tally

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
    """With an empty cache, from the start of navigation until the alerts and the grid are painted."""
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


def stage(desk, alerted: list[str], chance: random.Random) -> None:
    desk.reset()
    view = desk.healthy_view()
    for reason in (Reason.mirror_silent, Reason.mirror_lossy):
        view.reasons[chance.sample(range(len(desk.fabric)), 40)] = reason
    view.rechecks.update(dict.fromkeys(alerted, Tally()))
    desk.view = view
    for switch in alerted:
        desk.append(switch, loss=10 ** chance.uniform(-3, -1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--screenshots", type=Path)
    screenshots, chance = parser.parse_args().screenshots, random.Random(0)
    with ExitStack() as stack:
        desk = Desk(Path(stack.enter_context(tempfile.TemporaryDirectory())), stack, SHAPE)
        url, switches = f"http://{desk.addresses[0]}", chance.sample(desk.fabric.names, OPEN_ALERTS + NEW_ALERTS)
        stage(desk, switches[:OPEN_ALERTS], chance)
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
