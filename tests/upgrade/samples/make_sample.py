"""Runs a release with its lab, and keeps what it stored and what its API and commands then said.

    PYTHONPATH=CHECKOUT/src python make_sample.py NAME.tar.xz

It is written for commits ebbdb235 and ce5227de; the first has the script for the one before. A sample is never made
again: it stands for users' disks.
"""

import base64
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pyarrow as pa
import pyarrow.compute as pc
import yaml

from hopsight.base.config import load_config
from hopsight.base.repairs import Work
from hopsight.ledger.client import Ledger
from hopsight.ledger.repairs.works import change_works, read_works
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import HostTrouble, Scenario, SwitchFault

SCENARIO = {
    "duration": 1,
    "fabric": dict(pods=2, tors_per_pod=2, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=8),
    "cluster": {"probers": 1, "analyzers": 1, "stores": 1, "apis": 1},
    "probing": {"max_rate": 40_000},
}
QUERIES = [
    "select switch, seq, state, kind from alert_events order by all",
    "select switch, kind from alerts order by all",
    "select outcome, count(*) as probes, max(probe_id)::text as last from outcomes group by all order by all",
    "select prober, tor, host, marked, outcome, count(*) as probes from unanswered group by all order by all",
]
CENTURY_S = 100 * 365 * 86_400
accepted: list[dict] = []
is_down = threading.Event()


class Receiver(BaseHTTPRequestHandler):
    """A webhook, and under /api an Alertmanager that takes every page and holds none."""

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"[]" if "/alerts" in self.path else b"{}")

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path.startswith("/api/"):
            return self.do_GET()
        if not (is_refused := is_down.is_set()) and body["type"].startswith("alert."):
            accepted.append({"id": self.headers["webhook-id"], "body": body})
        self.send_response(503 if is_refused else 204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def operate(cluster: Cluster, hopsight: Callable[..., str]) -> str:
    """Leaves labels, rules, an applied topology and a verification, whose ID it returns."""
    hopsight("labels", "set", "team=storage", "host-0-1-[0-3]")
    verified = json.loads(hopsight("verify", "leaf-0-1:tor-0-0", "--json"))
    hopsight("probing", "exclude", "--host", "host-0-0-1", "--note", "fragile")
    hopsight("probing", "limit", "100", "--host", "host-0-0-2")
    renamed = cluster.config.topology.read_text().replace('"host-0-1-7"', '"renamed"')
    applied = cluster.client.apply_topology(renamed.encode(), True, "Ada", "a new name").applied
    until(lambda: cluster.client.topology().fingerprint == applied.fingerprint)
    return verified["id"]


def play(cluster: Cluster) -> None:
    """An alert that ends, one that is acknowledged, one of a link, and one of which the webhook has not heard."""

    def fault(switch: str, state: str, **fields: object) -> None:
        event = {"at": 0, "kind": "loss", "switch": switch, "rate": 0.02} | fields
        cluster.lab.inject(SwitchFault.model_validate(event))
        until(lambda: (switch, state) in [(each.switch, each.state) for each in cluster.client.read_alerts()])

    stall = {"at": 0, "for": 1, "kind": "host_stall", "rack": "tor-1-1", "delay_ms": [200, 6000], "drop": 0.05}
    cluster.lab.inject(HostTrouble.model_validate(stall))
    fault("leaf-0-0", "resolved", **{"for": 8})
    fault("tor-0-1", "firing")
    cluster.client.ack("tor-0-1", "Zoë", "ticket 4711")
    link = {"at": 0, "kind": "loss", "switch": "spine-0-0", "peer": "border-0", "rate": 0.05}
    cluster.lab.inject(SwitchFault.model_validate(link))
    until(lambda: any(each.peer for each in cluster.client.read_alerts()))
    signed = {"by": "Ada", "note": "new optics", "at": time.time(), "for_s": CENTURY_S}  # the API allows only a week
    works = [Work(switch="tor-1-1", **signed), Work(switch="spine-1-1", peer="leaf-1-1", since=signed["at"], **signed)]
    etcd = Ledger(cluster.config).etcd
    assert change_works(etcd, read_works(etcd, time.time()), etcd.deadline(), works, [])
    until(lambda: len(accepted) == len(list(cluster.client.read_alerts())))
    is_down.set()
    fault("tor-1-0", "firing")
    time.sleep(4)


def answers(cluster: Cluster, hopsight: Callable[..., str], verification: str, began_at: float) -> dict:
    def get(path: str) -> object:
        return httpx.get(f"http://{cluster.addresses[0]}{path}", trust_env=False, timeout=60).raise_for_status().json()

    feed, pages, unanswered = get("/feeds/alerts"), [], []
    for page in cluster.client.read_outcomes():
        ids, names = page.table["probe_id"], page.table["outcome"].cast(pa.string())
        sums = pa.table({"id": ids, "outcome": names}).group_by("outcome").aggregate([("id", "count"), ("id", "sum")])
        pages.append({"cursor": page.cursor, "outcomes": sums.to_pylist()})
        unanswered += pc.filter(ids, pc.not_equal(names, "answered")).to_pylist()
    listed = [int(probe["probe_id"]) for event in feed["events"] for probe in event["evidence"][:3]]
    return {
        "feed": feed,
        "open": get("/alerts"),
        "maintenance": get("/maintenance"),
        "labels": get("/labels"),
        "probing": get("/probing"),
        "topology": get("/topology"),
        "verification": get(f"/verifications/{verification}"),
        "span": (span := f"since={began_at:.0f}&until={time.time() - 1:.0f}"),
        "timeline": get(f"/timeline?{span}"),
        "pages": pages,
        "probes": [get(f"/probes/{probe}") for probe in listed + unanswered[:: len(unanswered) // 30]],
        "queries": {sql: [*map(json.loads, hopsight("query", "--json", sql).splitlines())] for sql in QUERIES},
        "webhook": accepted,
        "scenario": SCENARIO,
    }


def main(sample: Path, folder: Path) -> None:
    os.environ["PATH"] += os.pathsep + os.path.dirname(sys.executable)
    receiver = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    cluster = Cluster(Scenario.model_validate(SCENARIO), folder)

    def hopsight(*arguments: object) -> str:
        command = [sys.executable, "-m", "hopsight", *map(str, arguments), "--config", str(cluster.config_path)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def configure(file_seconds: float) -> None:
        peer = {"url": f"http://127.0.0.1:{receiver.server_port}/"}
        hook = peer | {"secret_file": "webhook-secret"}
        more = {
            "promise": {"loss": 0.01},
            "notify": {"webhooks": {"tickets": hook}, "alertmanagers": {"main": peer}},
            "archive": {"file_seconds": file_seconds, "retention_days": 36_500},
        }
        cluster.config_path.write_text(yaml.safe_dump(yaml.safe_load(cluster.config_path.read_text()) | more))
        cluster.config = load_config(cluster.config_path)

    (folder / "webhook-secret").write_text("whsec_" + base64.b64encode(os.urandom(24)).decode())
    configure(file_seconds=10)
    with cluster:
        cluster.wait_until_ready()
        began_at, verification = time.time(), operate(cluster, hopsight)
        play(cluster)
        configure(file_seconds=3600)  # so the last seals stay in the ledger
        cluster.nodes.restart("api-0")
        time.sleep(10)
        cluster.nodes.kill("prober-0", "analyzer-0")  # and their last batches stay open
        cluster.nodes.restart("api-0")
        until(lambda: _answers_now(cluster))
        (folder / "answers.json").write_text(json.dumps(answers(cluster, hopsight, verification, began_at), indent=1))
        hopsight("backup-ledger", folder / "ledger.backup")
    with tarfile.open(sample, "w:xz") as archive:
        kept = "answers.json ledger.backup archive hopsight.yaml topology.json secret webhook-secret"
        for name in [*kept.split(), *(f"state/{node}" for node in ("api-0", "prober-0", "analyzer-0", "store-0"))]:
            archive.add(folder / name, name)


def _answers_now(cluster: Cluster) -> bool:
    try:
        return httpx.get(f"http://{cluster.addresses[0]}/alerts", trust_env=False).is_success
    except httpx.TransportError:
        return False


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(sys.argv[1]), Path(scratch))
