"""Readers, writers and receivers when the ledger goes back. Real stores and api nodes; the tests write the ledger."""

import base64
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, suppress

import httpx
import numpy as np
import pytest

from hopsight.api.client import Client, Refused
from hopsight.base.records import AlertEvent, Intent, Outcome, Seal, batch_id
from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger import keys
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import delete
from hopsight.ledger.store import backup
from hopsight.ledger.store.founding import allow_first_start
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

pytestmark = pytest.mark.cluster

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 2}
PATIENCE_S = 60


class Site:
    def __init__(self, cluster: Cluster, receiver, until) -> None:
        self.cluster, self.client, self.config, self.receiver = cluster, cluster.client, cluster.config, receiver
        self.until = lambda holds: until(holds, PATIENCE_S)
        self.ledger, self.saved = Ledger(self.config), cluster.folder / "saved"

    def start(self) -> None:
        def has_begun() -> bool:
            with suppress(LedgerUnavailable):
                return "hook" in Deliveries(self.ledger.etcd).backlogs()
            return False

        self.cluster.nodes.start(*self.config.stores, *self.config.apis)
        self.until(lambda: has_begun() and self.client.alerts())

    def fire(self, *switches: str) -> list[AlertEvent]:
        events = [AlertEvent(switch=switch, seq=1, state="firing", kind="loss", at=time.time()) for switch in switches]
        assert all(map(self.ledger.append_alert, events))
        return events

    def open_batches(self, how_many: int) -> list[Intent]:
        epoch = self.ledger.new_epoch("prober-0")
        intents = [Intent(batch_id(epoch, number), 1, b"") for number in range(how_many)]
        assert all(map(self.ledger.commit_intent, intents))
        return intents

    def seal(self, intents: list[Intent], outcome: Outcome = Outcome.answered) -> None:
        assert all(self.ledger.seal(Seal(intent, outcome, *[np.zeros(0, np.uint8)] * 2)) for intent in intents)

    def restore(self) -> None:
        self.cluster.nodes.kill(*self.config.stores)
        backup.restore(self.config, "store-0", self.saved)
        self.start()

    def save_disks(self) -> None:
        self.cluster.nodes.kill(*self.config.stores)
        subprocess.run(["cp", "-a", "--sparse=always", self.config.state_dir, self.saved], check=True)
        self.start()

    def go_back_unseen(self) -> None:
        """Every disk comes back old, and every node is restarted."""
        self.cluster.nodes.kill()
        shutil.rmtree(self.config.state_dir)
        self.saved.rename(self.config.state_dir)
        self.ledger.close()
        self.ledger = Ledger(self.config)
        self.start()

    def get(self, path: str, **query: object) -> httpx.Response:
        replies = []

        def answers() -> bool:
            with suppress(httpx.TransportError):
                replies.append(httpx.get(f"http://{self.cluster.addresses[-1]}{path}", params=query, timeout=20))
            return bool(replies) and replies[-1].status_code != 503

        self.until(answers)
        return replies[-1]

    def heard(self) -> list[tuple[str, object]]:
        """Each message once, as by a receiver that goes by `webhook-id`."""
        bodies = {sent.headers["webhook-id"]: json.loads(sent.body) for sent in list(self.receiver.requests)}.values()
        return [(b["type"], b["data"].get("switch") or [a["switch"] for a in b["data"]["open"]]) for b in bodies]


@pytest.fixture
def site(tools, until, tmp_path) -> Iterator[Site]:
    cluster = Cluster(Scenario.model_validate({"duration": 300, "fabric": FABRIC}), tmp_path / "c")
    (cluster.folder / "hook.secret").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
    receiver = tools.receiver()
    tools.configure(cluster.config_path, webhooks={"hook": {"url": receiver.url, "secret_file": "hook.secret"}})
    site = Site(cluster, receiver, until)
    with cluster.nodes, closing(cluster.client):
        site.start()
        site.until(lambda: receiver.greetings and not Deliveries(site.ledger.etcd).read("hook").is_new)
        yield site
        site.ledger.close()
    shutil.rmtree(cluster.folder)


def probes(site: Site, cursor: str) -> list[tuple[int, str]]:
    return [tuple(row.values()) for page in site.client.read_outcomes(cursor) for row in page.table.to_pylist()]


def test_after_a_restore_every_reader_writer_and_receiver_is_told(site, tmp_path):
    site.fire("tor-0-0")
    site.seal(site.open_batches(2))
    unsealed = site.open_batches(1)
    backup.back_up(site.config, site.saved)
    behind = site.client.alerts().cursor
    command = [sys.executable, "-m", "hopsight", "alerts", "--follow", "--config", str(site.cluster.config_path)]
    terminal, printed = ProcessGroup(command, tmp_path / "terminal"), (tmp_path / "terminal").read_text
    try:
        site.until(lambda: "tor-0-0" in printed())
        site.seal(unsealed)
        lost, _ = site.fire("tor-0-1", "tor-0-2")
        site.until(lambda: len(site.heard()) == 3 and "tor-0-2" in printed())
        alerts, outcomes = site.client.alerts().cursor, [*site.client.read_outcomes()][-1].cursor
        for _ in range(50):
            site.ledger.end_maintenance("tor-1-3")
        as_of = site.get("/maintenance").headers["Hopsight-As-Of"]

        site.restore()
        site.seal(unsealed, Outcome.insufficient_evidence)
        site.seal(new := site.open_batches(2))
        site.fire("tor-1-0", "tor-0-1", "tor-1-1")
        refusals = [site.get("/feeds/alerts", cursor=cursor, wait_s=1) for cursor in (alerts, behind)]
        refusals.append(site.get("/feeds/outcomes", cursor=outcomes))
        assert [refusal.status_code for refusal in refusals] == [410] * 3
        reports = [refusal.json()["went_back"] for refusal in refusals]
        assert [report["void"] for report in reports] == [2, 0, 1]
        events = site.client.read_alerts(reports[0]["cursor"])
        assert [event.switch for event in events] == ["tor-1-0", "tor-0-1", "tor-1-1"]
        again = [(unsealed[0].batch, "insufficient_evidence"), *((intent.batch, "answered") for intent in new)]
        assert probes(site, reports[2]["cursor"]) == again

        site.until(lambda: "tor-1-1" in printed().partition("went back")[2])
        assert "tor-0-2" not in printed().partition("went back")[2]
    finally:
        terminal.kill()

    with pytest.raises(Refused, match="went back"):
        site.client.ack("tor-0-1", "ada", seq=lost.seq, at=lost.at)
    site.client.start_maintenance("tor-1-3", "ada")
    late = httpx.delete(f"http://{site.cluster.addresses[0]}/maintenance/tor-1-3", params={"as_of": as_of}, timeout=20)
    assert late.status_code == 409

    site.until(lambda: site.heard()[-1] == ("alert.firing", "tor-1-1"))
    assert site.heard()[3:] == [
        ("alert.resolved", "tor-0-1"),
        ("alert.resolved", "tor-0-2"),
        ("ledger.went_back", ["tor-0-0"]),
        *(("alert.firing", switch) for switch in ("tor-1-0", "tor-0-1", "tor-1-1")),
    ]


def test_a_webhook_that_is_newer_than_the_backup_is_told_too(site):
    record = keys.named(keys.DELIVERY, "hook")
    site.cluster.nodes.pause(*site.config.apis)
    site.ledger.etcd.txn([], [delete(record)])
    backup.back_up(site.config, site.saved)
    site.cluster.nodes.resume(*site.config.apis)
    site.start()
    site.fire("tor-0-1")
    site.until(lambda: site.heard())

    site.restore()
    site.fire("tor-1-0")
    site.until(lambda: site.heard()[-1] == ("alert.firing", "tor-1-0"))
    assert site.heard()[1:-1] == [("alert.resolved", "tor-0-1"), ("ledger.went_back", [])]


def test_a_loss_that_no_node_saw_is_told_too_and_an_outage_is_not(site):
    site.fire("tor-0-0")
    site.seal(site.open_batches(1))
    before = site.client.alerts().cursor, [*site.client.read_outcomes()][-1].cursor
    site.save_disks()
    site.fire("tor-0-1")
    site.seal(site.open_batches(1))
    assert [event.switch for event in site.client.read_alerts(before[0])] == ["tor-0-1"]
    assert len(probes(site, before[1])) == 1
    alerts, outcomes = site.client.alerts().cursor, [*site.client.read_outcomes()][-1].cursor
    site.until(lambda: ("alert.firing", "tor-0-1") in site.heard())

    site.go_back_unseen()
    site.fire("tor-1-0", "tor-1-1")
    site.seal(site.open_batches(2))
    assert site.get("/feeds/outcomes", cursor=outcomes).status_code == 410
    told = []
    feed = site.client.follow_alerts(alerts, on_going_back=told.append)
    assert [next(feed).switch, next(feed).switch, *(news.void for news in told)] == ["tor-1-0", "tor-1-1", 1]
    feed.close()
    site.until(lambda: site.heard()[-1] == ("alert.firing", "tor-1-1"))
    assert site.heard()[-4:-2] == [("alert.firing", "tor-0-1"), ("ledger.recovered", ["tor-0-0"])]


@pytest.mark.parametrize("status", [404, 500, pytest.param(0, id="it hangs up")])
def test_a_receiver_that_knows_only_alerts_gets_them_after_an_outage(site, until, status):
    site.receiver.rejects, site.receiver.rejects_with = b'"type": "ledger.', status
    site.cluster.nodes.kill(*site.config.stores)
    site.start()
    site.fire("tor-0-0")
    site.until(lambda: ("ledger.recovered", []) in site.heard())
    until(lambda: ("alert.firing", "tor-0-0") in site.heard(), 25)


def has_failed_to_send(address: str) -> bool:
    lines = httpx.get(f"http://{address}/metrics", timeout=20).text.splitlines()
    return any('receiver="hook"' in line and '"failed"' in line and float(line.split()[-1]) for line in lines)


def test_a_receiver_that_knows_only_alerts_is_not_said_to_be_failing_after_an_outage(site, until):
    site.receiver.rejects, site.receiver.rejects_with = b'"type": "ledger.', 404
    site.cluster.nodes.kill(*site.config.stores)
    site.start()
    site.until(lambda: ("ledger.recovered", []) in site.heard())
    for address in site.cluster.addresses:
        site.until(lambda address=address: has_failed_to_send(address))
        with Client([address]) as client:
            until(lambda client=client: "webhook" not in " ".join(client.status().troubles), 25)


def test_lost_writes_page_at_once(tools, until):
    """The default route would wait for 30 s."""
    pager = tools.receiver()
    labels = {"alertname": "HopsightLostWrites", "source": "hopsight", "severity": "critical"}
    httpx.post(f"{tools.alertmanager(pager).url}/api/v2/alerts", json=[{"labels": labels}])
    until(lambda: pager.pages(None) == ["firing"], 20)


@pytest.mark.parametrize("lost", ["stores", "all"])
def test_a_ledger_that_is_founded_anew_is_told_of_though_every_node_was_restarted(site, lost):
    site.receiver.skips_greeting = False
    site.fire("tor-0-0")
    site.until(site.heard)
    site.cluster.nodes.kill()
    site.ledger.close()
    for node in (*site.config.stores, *(site.config.apis if lost == "all" else ())):
        shutil.rmtree(site.config.state_dir / node, ignore_errors=True)
    allow_first_start(site.config, site.config.stores)
    site.ledger = Ledger(site.config)
    site.start()
    site.fire("tor-1-0")
    site.until(lambda: site.heard()[-1] == ("alert.firing", "tor-1-0"))
    assert site.heard()[1:-1] == [("ledger.went_back" if lost == "stores" else "ledger.recovered", [])]
