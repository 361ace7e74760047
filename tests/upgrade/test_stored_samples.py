"""What earlier releases stored opens whole. Each sample is from a real run: see samples/make_sample.py."""

import json
import shutil
import subprocess
import sys
import tarfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import httpx
import pytest
import yaml

from hopsight.api.client import ApiUnavailable, Client, OutcomePage
from hopsight.base.config import load_config
from hopsight.cluster.supervisor import ProcessGroup, Supervisor
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.store.node import etcd_environment, find_program
from hopsight_lab.cluster.ports import Ports

pytestmark = pytest.mark.cluster

STORE_DISK = "state/store-0"


def unpack(release: str, folder: Path, is_wanted: Callable[[str], bool]) -> None:
    with tarfile.open(Path(__file__).with_name("samples") / f"{release}.tar.xz") as sample:
        sample.extractall(folder, [member for member in sample if is_wanted(member.name)])


class Upgraded:
    """Today's api node on an old release's ledger, archive, folders and configuration. Only the ports are new."""

    def __init__(self, release: str, folder: Path, stack: ExitStack) -> None:
        unpack(release, folder, lambda name: not name.startswith(STORE_DISK))
        self.said, self.folder, self.release = json.loads((folder / "answers.json").read_text()), folder, release
        self.config_file, self.posted, self.pages = folder / "hopsight.yaml", list[dict](), list[dict]()
        port = stack.enter_context(closing(Ports())).take
        settings = yaml.safe_load(self.config_file.read_text())
        for section in ("probers", "analyzers", "stores", "apis"):
            settings[section] = {name: {use: port() for use in node} for name, node in settings[section].items()}
        url = self._start_receiver(stack)
        for receiver in (each for kind in settings["notify"].values() for each in kind.values()):
            receiver["url"] = url
        (folder / "with-stores.yaml").write_text(yaml.safe_dump(settings))
        del settings["stores"]
        self.config_file.write_text(yaml.safe_dump(settings | {"etcd": [self._start_etcd(port, stack)]}))
        self.config = load_config(self.config_file)
        self.nodes = stack.enter_context(Supervisor(self.config_file, folder / "logs"))
        self.nodes.start("api-0")
        self.client = stack.enter_context(Client.of(self.config, patient=True))
        self.ledger = stack.enter_context(closing(Ledger(self.config)))
        until(self.client.alerts)

    def _start_etcd(self, port: Callable[[], int], stack: ExitStack) -> int:
        """Starts etcd on the very keys and revisions, as when the stores start again on their own disks."""
        disk, own_port = self.folder / "etcd", port()
        restore = [find_program("etcdutl", "etcdctl"), "snapshot", "restore", f"--data-dir={disk}", "ledger.backup"]
        subprocess.run(restore, cwd=self.folder, env=etcd_environment(), check=True, capture_output=True)
        url = f"http://127.0.0.1:{own_port}"
        flags = [f"--data-dir={disk}", f"--listen-peer-urls=http://127.0.0.1:{port()}"]
        flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
        stack.callback(shutil.rmtree, disk)
        stack.callback(ProcessGroup([find_program("etcd"), *flags], self.folder / "etcd.log").kill)
        return own_port

    def _start_receiver(self, stack: ExitStack) -> str:
        """A webhook, and under /api an Alertmanager that takes every page and holds none."""
        posted, pages = self.posted, self.pages

        class Receiver(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(b"[]")

            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                pages.extend(body) if self.path.startswith("/api/") else posted.append(body)
                self.send_response(204)
                self.end_headers()

        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Receiver))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}/"

    def get(self, path: str, **query: object) -> Any:
        reply = httpx.get(self.config.api_urls[0] + path, params=query, trust_env=False, timeout=60)
        return reply.raise_for_status().json()

    def command(self, *arguments: str, config: str = "hopsight.yaml") -> str:
        command = [sys.executable, "-m", "hopsight", *arguments, "--config", config]
        return subprocess.check_output(command, cwd=self.folder, text=True, timeout=300)

    def rows(self, *arguments: str) -> list[dict]:
        return [json.loads(line) for line in self.command(*arguments, "--json").splitlines()]


def until(holds: Callable[[], object], limit_s: float = 60) -> None:
    deadline = time.monotonic() + limit_s
    while True:
        with suppress(ApiUnavailable, LedgerUnavailable):
            if holds():
                return
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.1)


def as_far_as(old: Any, new: Any) -> Any:
    """The new answer, without the fields that have been added since the old."""
    if isinstance(old, dict) and isinstance(new, dict):
        return {name: as_far_as(value, new[name]) for name, value in old.items() if name in new}
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return [*map(as_far_as, old, new)]
    return new


def totals(pages: Iterator[OutcomePage]) -> Counter:
    """For each outcome, the number of its probes and the sum of their IDs."""
    found: Counter = Counter()
    for page in pages:
        table = page.table.set_column(1, "outcome", page.table["outcome"].cast("string"))
        for row in table.group_by("outcome").aggregate([("probe_id", "count"), ("probe_id", "sum")]).to_pylist():
            found.update(
                {(row["outcome"], "count"): row["probe_id_count"], (row["outcome"], "sum"): row["probe_id_sum"]}
            )
    return Counter({key: total % 2**64 for key, total in found.items()})


def totals_as_said(pages: list[dict]) -> Counter:
    found: Counter = Counter()
    for row in (row for page in pages for row in page["outcomes"]):
        found.update({(row["outcome"], "count"): row["id_count"], (row["outcome"], "sum"): row["id_sum"]})
    return Counter({key: total % 2**64 for key, total in found.items()})


@pytest.fixture(scope="module", params=["89bdff4", "5743450", "37749f4b", "ebbdb235", "ce5227de"])
def site(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Upgraded]:
    with ExitStack() as stack:
        yield Upgraded(request.param, tmp_path_factory.mktemp(request.param), stack)


def test_the_alerts_and_their_cursors_read_as_they_did(site: Upgraded) -> None:
    feed, listing = site.said["feed"], site.said["open"]
    assert {event["state"] for event in feed["events"]} >= {"firing", "acknowledged", "resolved"}
    assert as_far_as(feed["events"], site.get("/feeds/alerts")["events"]) == feed["events"]
    assert as_far_as(listing["events"], site.get("/alerts")["events"]) == listing["events"]
    assert as_far_as(listing["events"], site.rows("alerts")) == listing["events"]
    assert site.get("/feeds/alerts", cursor=feed["cursor"])["events"] == []
    assert site.client.ack("tor-0-1", "another").by == "Zoë"


def test_each_alert_has_its_page_in_the_console(site: Upgraded) -> None:
    for event in (event for event in site.said["feed"]["events"] if event["state"] == "firing"):
        page = site.get("/console/alert", switch=event["switch"], seq=event["seq"])
        assert page["line"]["fired_at"] == event["at"] and page["ladders"]
        assert site.client.switch(event["switch"]).alerts[0].seq == event["seq"]


def test_maintenance_is_still_in_force(site: Upgraded) -> None:
    (work,), (listed, *links) = site.said["maintenance"], site.rows("maintenance", "list")
    assert as_far_as(work, listed) == work
    link = work | {"switch": "spine-1-1", "peer": "leaf-1-1", "since": work["at"]}
    assert [as_far_as(link, each) for each in links] == [link] * (site.release not in ("89bdff4", "5743450"))


@pytest.mark.parametrize("release", ["37749f4b", "ebbdb235", "ce5227de"])
def test_what_operators_set_and_verified_reads_as_it_did(release: str, tmp_path: Path) -> None:
    with ExitStack() as stack:
        site = Upgraded(release, tmp_path, stack)
        said, probing, applied = site.said, site.get("/probing"), site.said["topology"]["applied"]
        assert said["labels"] and as_far_as(said["labels"], site.get("/labels")) == said["labels"]
        for part in ("rules", "changes"):
            old = said["probing"][part]
            assert len(old) == 2 and as_far_as(old, probing[part]) == old
        verified = said["verification"]
        assert as_far_as(verified, site.get(f"/verifications/{verified['id']}")) == verified
        assert as_far_as(applied, site.get("/topology")["applied"]) == applied
        until(lambda: site.get("/topology")["fingerprint"] == applied["fingerprint"])
        events, since, end = (said["timeline"][part] for part in ("events", "since", "until"))
        assert events and as_far_as(events, site.get("/timeline", since=since, until=end)["events"]) == events


def test_a_webhook_gets_just_the_events_that_it_had_not_accepted(site: Upgraded) -> None:
    events = [(event["switch"], event["seq"]) for event in site.said["feed"]["events"]]
    unsent = events[len(site.said["webhook"]) :]
    until(lambda: site.posted and site.posted[-1]["type"] == "ledger.recovered")  # an etcd that is new to the node
    assert [(post["data"]["switch"], post["data"]["seq"]) for post in site.posted[:-1]] == unsent != []


def test_an_upgrade_is_not_taken_for_a_loss_of_writes(site: Upgraded) -> None:
    assert not site.ledger.rollbacks.check().last_loss


def test_alertmanager_gets_the_open_pages_and_the_one_that_it_was_owed(tmp_path: Path) -> None:
    with ExitStack() as stack:
        site = Upgraded("ebbdb235", tmp_path, stack)
        fired = {event["switch"] for event in site.said["feed"]["events"]}
        until(lambda: {page["labels"].get("switch") for page in site.pages} >= fired)
    pages = {page["labels"].get("switch"): page for page in reversed(site.pages)}
    assert pages["leaf-0-0"]["annotations"]["summary"].startswith("Sent late")
    assert pages["tor-0-1"]["labels"]["team"] == "storage" and "Zoë" in pages["tor-0-1"]["annotations"]["acknowledged"]


def test_a_store_starts_on_its_own_disk(tmp_path: Path) -> None:
    unpack("ebbdb235", tmp_path, bool)
    said, settings = (yaml.safe_load((tmp_path / name).read_text()) for name in ("answers.json", "hopsight.yaml"))
    with ExitStack() as stack:
        port, store = stack.enter_context(closing(Ports())).take, settings["stores"]["store-0"]
        peer = {"listen": port(), "advertise": store["peer"]}  # the disk knows that address, and nothing calls it
        store |= {"client": port(), "guard": port(), "peer": peer}
        (tmp_path / "hopsight.yaml").write_text(yaml.safe_dump(settings))
        config = load_config(tmp_path / "hopsight.yaml")
        stack.callback(shutil.rmtree, config.state_dir)
        stack.enter_context(Supervisor(config.path, tmp_path / "logs")).start("store-0")
        ledger = stack.enter_context(closing(Ledger(config, node="api-0")))
        until(ledger.revision)
        events = [event.model_dump() for event in ledger.alerts_after(0)]
        assert as_far_as(said["feed"]["events"], events) == said["feed"]["events"]
        assert not ledger.rollbacks.check().last_loss


def test_the_outcomes_and_their_cursors_read_as_they_did(site: Upgraded) -> None:
    first, *rest = site.said["pages"]
    assert totals(site.client.read_outcomes()) == totals_as_said([first, *rest])
    assert totals(site.client.read_outcomes(first["cursor"])) == totals_as_said(rest)


def test_probes_are_traced_as_they_were(site: Upgraded) -> None:
    for probe in site.said["probes"]:
        if site.release == "89bdff4" and probe["route"]:  # these two were never stored, but worked out from its plan
            probe = {name: value for name, value in probe.items() if name not in ("route", "payload_bytes")}
        assert as_far_as(probe, site.get(f"/probes/{probe['probe_id']}")) == probe


def test_queries_give_the_same_rows(site: Upgraded) -> None:
    for sql, rows in site.said["queries"].items():
        assert site.rows("query", sql) == rows, sql


def test_an_analyzer_seals_the_batches_that_were_left_open(site: Upgraded) -> None:
    intents = [site.ledger.read_intent(batch) for batch, _ in site.ledger.open_batches()]
    command = [sys.executable, "-m", "hopsight", "analyzer", "analyzer-0", "--config", str(site.config_file)]
    with ExitStack() as stack:
        stack.callback(ProcessGroup(command, site.folder / "analyzer.log").kill)
        until(lambda: not site.ledger.open_batches())
    found = totals(site.client.read_outcomes(site.said["pages"][-1]["cursor"]))
    assert found["insufficient_evidence", "count"] == sum(intent.count for intent in intents if intent) > 0


def test_the_backup_can_be_restored(site: Upgraded) -> None:
    site.command("restore-ledger", "store-0", "ledger.backup", config="with-stores.yaml")
    config = load_config(site.folder / "with-stores.yaml")
    with Supervisor(config.path, site.folder / "logs") as nodes, closing(Ledger(config)) as ledger:
        nodes.start("store-0")
        until(ledger.revision)
        events = [event.model_dump() for event in ledger.alerts_after(0)]
    shutil.rmtree(config.state_dir)
    assert as_far_as(site.said["feed"]["events"], events) == site.said["feed"]["events"]
