"""Takes a working cluster through two restores and a loss of two disks, with readers, a webhook and Alertmanager.

Faults come and go all the while. Each reader and receiver believes what it is sent, and takes back only what it is told
to. It exits 1 if one then differs from the ledger, or if a probe ID was on the wire twice. It needs Debian's
prometheus-alertmanager.
"""

import argparse
import base64
import itertools
import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import httpx
import numpy as np
import pyarrow.parquet as pq
import yaml

from hopsight.api.client import ApiUnavailable, Client, OutcomePage, Refused, WentBack
from hopsight.base.records import INDEX_BITS, AlertEvent
from hopsight.cluster.supervisor import ProcessGroup
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.scenario.schema import Scenario, SwitchFault

FABRIC = {"pods": 2, "tors_per_pod": 8, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
FAULT_S, STRETCH_S, SETTLE_S, SLOW_READER_S = 3.0, 12.0, 30.0, 7.0


class Reader:
    """Keeps all that it gets. When it is told that the ledger went back, it doubts as many as the answer says."""

    def __init__(self, name: str, read: Callable[[str], tuple[dict, str]], rest_s: float) -> None:
        self.name, self.read, self._rest_s = name, read, rest_s
        self.held: dict = {}
        self.doubted: dict = {}
        self.cursor, self.told, self.void, self.repeated, self.again = "", 0, 0, 0, 0

    def step(self) -> bool:
        """Whether it got any further."""
        before = self.cursor
        try:
            items, self.cursor = self.read(self.cursor)
        except WentBack as news:
            self.doubted |= dict(list(self.held.items())[::-1][: news.void])
            self.cursor, self.told, self.void = news.cursor, self.told + 1, self.void + news.void
            return True
        for key, item in items.items():
            if self.held.pop(key, None):
                was_doubted = bool(self.doubted.pop(key, None))
                self.again, self.repeated = self.again + was_doubted, self.repeated + (not was_doubted)
            self.held[key] = item
        return self.cursor != before

    def differences(self, ledger: dict) -> int:
        """What it lacks or has otherwise, got twice unwarned, or still believes though the ledger has lost it."""
        missed = sum(self.held.get(key) != item for key, item in ledger.items())
        return missed + self.repeated + len(self.held.keys() - ledger.keys() - self.doubted.keys())

    def follow(self, stop: threading.Event) -> None:
        while not stop.wait(self._rest_s):
            with suppress(ApiUnavailable):
                self.step()

    def catch_up(self) -> dict:
        while True:
            with suppress(ApiUnavailable):
                if not self.step():
                    return self.held


def alert_reader(name: str, client: Client, rest_s: float = 0.05) -> Reader:
    def read(cursor: str) -> tuple[dict, str]:
        page = client.alert_page(cursor, 1)
        return {(event.switch, event.seq): event for event in page.events}, page.cursor

    return Reader(f"alerts, {name}", read, rest_s)


def outcome_reader(name: str, client: Client, rest_s: float = 0.3) -> Reader:
    def read(cursor: str) -> tuple[dict, str]:
        page = client.outcome_page(cursor)
        return dict(batches_in(page)), page.cursor

    return Reader(f"outcomes, {name}", read, rest_s)


def batches_in(page: OutcomePage) -> Iterator[tuple[int, tuple[int, int]]]:
    """Each one's first ID, its number of probes, and a hash of their outcomes."""
    if page.table.num_rows:
        ids, codes = page.table["probe_id"].to_numpy(), page.table["outcome"].combine_chunks().indices.to_numpy()
        starts = np.flatnonzero(np.diff(ids >> np.uint64(INDEX_BITS))) + 1
        for start, end in itertools.pairwise([0, *starts, len(ids)]):
            yield int(ids[start]), (int(end - start), hash(codes[start:end].tobytes()))


class Webhook(BaseHTTPRequestHandler):
    """Does as the runbook says."""

    bodies: dict[str, dict] = {}
    last: dict[str, tuple[int, int]] = {}
    taken: list[AlertEvent] = []
    open: set[str] = set()

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        self.bodies[self.headers["webhook-id"]], data = body, body["data"]
        if body["type"].startswith("ledger."):
            Webhook.open = {alert["switch"] for alert in data["open"]}
        elif (data["generation"], data["seq"]) > self.last.get(data["switch"], (0, 0)):
            self.last[data["switch"]] = data["generation"], data["seq"]
            self.taken.append(AlertEvent.model_validate(data))
            (self.open.discard if data["state"] == "resolved" else self.open.add)(data["switch"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        """The bodies are kept instead."""


def break_switches(cluster: Cluster, stop: threading.Event) -> None:
    """One after another, and each alert is acknowledged. The last fault stays."""
    for pod, tor in itertools.cycle(itertools.product(range(FABRIC["pods"]), range(FABRIC["tors_per_pod"]))):
        event = {"at": 0, "kind": "loss", "switch": f"tor-{pod}-{tor}", "rate": 0.01}
        fault = cluster.lab.inject(SwitchFault.model_validate(event))
        if stop.wait(FAULT_S):
            return
        with suppress(ApiUnavailable, Refused):
            cluster.client.ack(f"tor-{pod}-{tor}", "ada")
        cluster.lab.end(fault)


def go_back_three_times(cluster: Cluster, folder: Path, unseen: bool) -> None:
    nodes, state_dir, stores = cluster.nodes, cluster.config.state_dir, list(cluster.config.stores)

    def command(*arguments: object) -> None:
        words = [sys.executable, "-m", "hopsight", *map(str, arguments), "--config", str(cluster.config_path)]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)

    def work() -> None:
        nodes.start()
        cluster.wait_until_ready()
        time.sleep(STRETCH_S)

    work()
    command("backup-ledger", folder / "backup")
    for store in stores[:2]:
        work()
        nodes.kill(*stores)
        command("restore-ledger", store, folder / "backup", "--after-probe", "0")
    work()
    nodes.kill(stores[0])
    nodes.pause(*stores[1:])
    subprocess.run(["cp", "-a", "--sparse=always", state_dir, folder / "old"], check=True)
    nodes.resume(*stores[1:])
    time.sleep(STRETCH_S)
    nodes.kill(*(() if unseen else stores))
    for store in stores[1:]:
        shutil.rmtree(state_dir / store)
        (folder / "old" / store).rename(state_dir / store)
    work()


def attach_receivers(cluster: Cluster, folder: Path, stack: ExitStack) -> str:
    """Returns the URL of Alertmanager's alerts."""
    port = stack.enter_context(closing(Ports())).take
    peer, hook = f"127.0.0.1:{port()}", stack.enter_context(HTTPServer(("127.0.0.1", port()), Webhook))
    threading.Thread(target=hook.serve_forever, daemon=True).start()
    stack.callback(hook.shutdown)
    (folder / "peer.yml").write_text("{route: {receiver: none}, receivers: [{name: none}]}")
    flags = [f"--config.file={folder}/peer.yml", f"--storage.path={folder}/peer", f"--web.listen-address={peer}"]
    stack.callback(ProcessGroup(["prometheus-alertmanager", *flags, "--cluster.listen-address="], folder / "log").kill)
    (cluster.folder / "hook.secret").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
    notify = {
        "alertmanagers": {"peer": {"url": f"http://{peer}"}},
        "webhooks": {"hook": {"url": f"http://127.0.0.1:{hook.server_port}", "secret_file": "hook.secret"}},
    }
    settings = yaml.safe_load(cluster.config_path.read_text()) | {"notify": notify, "archive": {"file_seconds": 5}}
    cluster.config_path.write_text(yaml.safe_dump(settings))
    return f"http://{peer}/api/v2/alerts"


def judge(cluster: Cluster, readers: list[Reader], peer: str, wire: Path) -> int:
    """Prints the counts, and returns how many things are wrong."""
    afresh = [new("afresh", cluster.client) for new in (alert_reader, outcome_reader)]
    alerts, outcomes = (reader.catch_up() for reader in afresh)
    probes = sum(count for count, _ in outcomes.values())
    print(f"the ledger: {len(alerts)} alert events; {len(outcomes)} batches of {probes:,} probes")
    wrong = sum(reader.repeated for reader in afresh)
    for reader in readers:
        reader.catch_up()
        differ = reader.differences(alerts if reader.name.startswith("alerts") else outcomes)
        told = f"told {reader.told} times, of {reader.void} void positions, and {reader.again} came again"
        print(f"{reader.name}: {told}; {differ} silently missed or repeated")
        wrong += differ

    still_open = {event.switch for event in cluster.client.alerts().events}
    missed = sum(Webhook.taken.count(event) != 1 for event in alerts.values())
    print(f"webhook: {dict(Counter(body['type'] for body in Webhook.bodies.values()))}")
    print(f"webhook: {missed} missed or repeated; {len(Webhook.open ^ still_open)} differ of {len(still_open)} open")
    paging = {a["labels"]["switch"] for a in httpx.get(peer, params={"filter": "alertname=SwitchFault"}).json()}
    print(f"Alertmanager: {len(paging ^ still_open)} differ of {len(still_open)} open")

    sent = pq.read_table(wire, columns=["probe_id"])["probe_id"].to_numpy()
    twice = len(sent) - len(np.unique(sent))
    print(f"the wire: {len(sent):,} probes; {twice} IDs used twice")
    return wrong + missed + len(Webhook.open ^ still_open) + len(paging ^ still_open) + twice


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--unseen", action="store_true", help="restart every node across the loss of the disks")
    parser.add_argument("--logs", type=Path, help="keep the nodes' logs in this folder")
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(Scenario.model_validate({"duration": 600, "fabric": FABRIC}), folder / "c", options.logs)
        peer = attach_receivers(cluster, folder, stack)
        stack.enter_context(cluster).wait_until_ready()
        cluster.lab.start_recording()
        clients = [stack.enter_context(Client([address])) for address in cluster.addresses]
        readers = [
            reader
            for new in (alert_reader, outcome_reader)
            for reader in (new("api-0", clients[0]), new("api-1", clients[1]), new("slow", clients[0], SLOW_READER_S))
        ]
        stop = threading.Event()
        stack.callback(stop.set)
        threads = [threading.Thread(target=reader.follow, args=(stop,), daemon=True) for reader in readers]
        threads.append(threading.Thread(target=break_switches, args=(cluster, stop), daemon=True))
        for thread in threads:
            thread.start()
        go_back_three_times(cluster, folder, options.unseen)
        stop.set()
        for thread in threads:
            thread.join()
        cluster.lab.stop_recording()
        cluster.lab.write_wire(folder / "wire.parquet")
        time.sleep(SETTLE_S)
        cluster.nodes.kill(*cluster.config.probers, *cluster.config.analyzers)  # so that the feeds stand still
        time.sleep(STRETCH_S)
        return int(judge(cluster, readers, peer, folder / "wire.parquet") > 0)


if __name__ == "__main__":
    sys.exit(main())
