"""A picture of every view of the console with six faults open, on a desk and on a phone.

    python benchmarks/console_pictures.py FOLDER

The cluster, its lab and a Prometheus of the lab's port counters are real. Exits 1 if a page's script throws, a page is
wider than its screen, or a list has a scrollbar of its own.
"""

import json
import runpy
import shutil
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from playwright.sync_api import sync_playwright
from prometheus_client import CollectorRegistry, start_http_server

from hopsight.api.repair.client import RepairClient
from hopsight.repair.drain_schema import WorksRequest
from hopsight.repair.schema import LabelRequest
from hopsight.topology.load import load_fabric
from hopsight_lab.cli.sandbox import SMALL_FABRIC
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.exporter import Exporter
from hopsight_lab.scenario.schema import parse_event

Tools = runpy.run_path(str(Path(__file__).parents[1] / "tests/notify/conftest.py"))["Tools"]

FAULTS: list[dict[str, Any]] = [
    {"kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.004},
    {"kind": "loss", "switch": "leaf-1-1", "peer": "tor-1-0", "rate": 0.005},
    {"kind": "loss", "switch": "tor-2-3", "peer": "host-2-3-7", "rate": 0.02, "direction": "up"},
    {"kind": "loss", "switch": "tor-2-1", "rate": 0.002, "direction": "down"},
    {"kind": "congestion", "switch": "tor-1-3", "rate": 0.01, "direction": "down"},
    {"kind": "switch_down", "switch": "tor-3-2"},
]
LATER: list[dict[str, Any]] = [
    {"kind": "link_down", "switch": "leaf-1-1", "peer": "tor-1-0"},
    {"kind": "host_off", "host": "host-0-2-4"},
    {"kind": "congestion", "switch": "leaf-3-0", "direction": "down", "rate": 1e-9, "drop": 1e-9, "queue_ms": 4},
]
SCREENS: dict[str, Any] = {"desk": {"width": 1440, "height": 900}, "phone": {"width": 390, "height": 844}}
MISFITS = """() => [
  ...(document.documentElement.scrollWidth > innerWidth ? ["the page is wider than the screen"] : []),
  ...[...document.querySelectorAll("main ul")].filter((list) => getComputedStyle(list).overflowY !== "visible")
    .map((list) => `${list.className} scrolls`)]"""


def break_things(cluster: Cluster) -> None:
    repairs = RepairClient(cluster.new_client(patient=True))
    for label, hosts in (
        ("team=research", "host-[0-1]-*"),
        ("team=search", "host-[2-3]-*"),
        ("job=llm-70b", "tor-[0-1]-[1-2]"),
    ):
        repairs.set_label(label, LabelRequest(hosts=[hosts], by="slurm"))
    time.sleep(12)
    for events, wait_s in ((FAULTS, 15), (LATER, 20)):
        for event in events:
            cluster.lab.inject(parse_event(event | {"at": 0}, "event"))  # type: ignore[arg-type]
        time.sleep(wait_s)
    repairs.start_works(WorksRequest(parts=["leaf-1-1:tor-1-0"], by="ada", note="NET-1234, new optics", force=True))
    cluster.client.ack("tor-3-2", "ada", "on my way to the rack")


def main() -> None:
    out, problems = Path(sys.argv[1]), list[str]()
    out.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        folder, port = (
            Path(stack.enter_context(tempfile.TemporaryDirectory())),
            stack.enter_context(closing(Ports())).take(),
        )
        prometheus = Tools(folder, stack).plain_prometheus([], f"127.0.0.1:{port}")
        changes = {
            "fabric": SMALL_FABRIC.fabric.model_copy(update={"pods": 4}),
            "settings": {"repair": {"prometheus": {"url": prometheus.url}}},
        }
        cluster = Cluster(SMALL_FABRIC.model_copy(update=changes), folder / "cluster", controls=True)
        told = json.loads(cluster.config.topology.read_text())
        for switch in told["switches"]:
            switch["interfaces"] = [f"Ethernet{4 * number}" for number in range(len(switch["ports"]))]
        cluster.config.topology.write_text(json.dumps(told))
        stack.enter_context(cluster).wait_until_ready()
        (registry := CollectorRegistry()).register(
            Exporter(load_fabric(cluster.config.topology), lambda: cluster.lab.active().values())
        )
        start_http_server(port, "127.0.0.1", registry)
        break_things(cluster)
        cable = next(event for event in cluster.client.alerts().events if event.switch in ("leaf-0-0", "tor-0-1"))
        views = {
            "alert": f"alert/{cable.switch}/{cable.seq}",
            "overview": "",
            "pod": "pod/pod-1",
            "switch": "switch/leaf-1-1",
            "host": "host/host-2-3-7",
            "between": "between?hosts=job=llm-70b&since=40s",
            "repair": "repair?parts=leaf-1-0",
            "timeline": "timeline?since=3m",
            "query": "query?sql=SELECT switch, state, kind, peer, round(loss, 4) AS loss, fired_at FROM alerts",
            "probe": f"probe/{cable.evidence[0].probe_id}",
            "search": "search/leaf",
        } | {name: name for name in ("fabric", "delay", "probing", "lab")}
        browser = stack.enter_context(sync_playwright()).chromium.launch(executable_path=shutil.which("chromium"))
        for screen, size in SCREENS.items():
            page = browser.new_page(viewport=size)
            page.on("pageerror", lambda error: problems.append(str(error)))
            for name, view in views.items():
                page.goto(f"{cluster.config.api_urls[0]}/#/{view}")
                if (name, screen) == ("alert", "desk"):
                    page.get_by_label("Your name").fill("ada")
                    page.get_by_role("button", name="Verify").first.click()
                    page.wait_for_timeout(15_000)
                page.wait_for_timeout(3000 if name == "query" else 1200)
                page.screenshot(path=out / f"{screen}-{name}.png", full_page=True)
                problems.extend(f"{screen}, {name}: {misfit}" for misfit in page.evaluate(MISFITS))
    sys.exit("\n".join(problems) or 0)


if __name__ == "__main__":
    main()
