"""What each sort of client gets while the stores and api nodes fail, against what docs/stores.md promises."""

import base64
import json
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import pyarrow.parquet as pq
import pytest

from hopsight.api.client import ApiUnavailable
from hopsight.status.schema import ProbingRequest
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario
from tests.api.test_without_the_ledger import FABRIC, LOSS, PATIENCE_S, SAMPLE, Site
from tests.notify.conftest import tools

__all__ = ["tools"]

pytestmark = pytest.mark.cluster


class Clients(Site):
    """A site that also has a webhook, a program that follows the feed, and one that reads coverage."""

    def __init__(self, cluster: Cluster, pager, hook, until) -> None:
        super().__init__(cluster, pager, until)
        self.hook, self.stop = hook, threading.Event()
        self.followed: list[tuple[str, int, str]] = []
        self.healthy: list[tuple[float, int]] = []
        for client in (self._follow, self._read_coverage):
            threading.Thread(target=client, daemon=True).start()

    def _follow(self) -> None:
        for event in self.cluster.new_client(patient=True).follow_alerts(stop=self.stop):
            self.followed.append((event.switch, event.seq, event.state))

    def _read_coverage(self) -> None:
        client = self.cluster.new_client()
        while not self.stop.wait(0.5):
            with suppress(ApiUnavailable):
                self.healthy.append((time.monotonic(), client.coverage().healthy))

    def hooked(self) -> list[tuple[str, int, str]]:
        """A repeat under the same ID is allowed."""
        bodies = {sent.headers["webhook-id"]: json.loads(sent.body)["data"] for sent in [*self.hook.requests]}
        return [(data["switch"], data["seq"], data["state"]) for data in bodies.values() if "seq" in data]

    def await_agreement(self) -> None:
        """Waits until the webhook and the follower have the ledger's events, each once, and each switch's in order."""

        def by_switch(events: list[tuple[str, int, str]]) -> list[tuple[str, int, str]]:
            return sorted(events, key=lambda event: event[0])

        def agree() -> bool:
            stored = [(event.switch, event.seq, event.state) for event in self.client.read_alerts()]
            return self.followed == stored and by_switch(self.hooked()) == by_switch(stored)

        self.until(agree, 40)

    def await_ledger(self) -> None:
        def has_it() -> bool:
            with suppress(ApiUnavailable):
                return bool(self.client.alerts()) and not self.client.unconfirmed_alerts()
            return False

        self.until(has_it, PATIENCE_S)


@pytest.fixture
def clients(tools, until, tmp_path):
    @contextmanager
    def start() -> Iterator[Clients]:
        fields = {"duration": 900, "fabric": FABRIC, "cluster": {"analyzers": 2}, "record": {"sample": SAMPLE}}
        cluster = Cluster(Scenario.model_validate(fields | {"seed": 83800010}), tmp_path / "c")
        peer, hook = tools.alertmanager(pager := tools.receiver()), tools.receiver()
        (cluster.folder / "hook.secret").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
        webhooks = {"hook": {"url": hook.url, "secret_file": "hook.secret"}}
        tools.configure(cluster.config_path, alertmanagers={"a": {"url": peer.url}}, webhooks=webhooks)
        with cluster:
            cluster.wait_until_ready()
            until(lambda: (coverage := cluster.client.coverage()).healthy == coverage.switches, PATIENCE_S)
            site = Clients(cluster, pager, hook, until)
            try:
                yield site
            finally:
                site.stop.set()
            assert not cluster.nodes.crashed()
        shutil.rmtree(cluster.folder)

    return start


def test_what_operators_had_set_holds_through_an_outage_that_ends_twice(clients):
    with clients() as site:
        old = site.inject("tor-1-0", **LOSS)
        site.await_paged("tor-1-0")
        site.client.ack("tor-1-0", "ada")
        site.client.start_maintenance("tor-0-0", "ada")
        site.client.change_probing(ProbingRequest(action="exclude", racks=["tor-0-2"], by="ada"))
        time.sleep(16)  # for a second reserved epoch
        site.cluster.lab.start_recording()
        site.nodes.kill(*site.stores)
        away_at = time.monotonic()
        time.sleep(6)
        site.cluster.lab.end(old)
        site.inject("tor-0-0", **LOSS), site.inject("tor-1-1", **LOSS)
        site.await_paged("tor-1-1")
        lift = ProbingRequest(action="lift", racks=["tor-0-2"], by="ada")
        for write in (
            lambda: site.client.ack("tor-1-1", "ada"),
            lambda: site.client.end_maintenance("tor-0-0"),
            lambda: site.client.change_probing(lift),
        ):
            with pytest.raises(ApiUnavailable):
                write()
        assert site.is_probing() and "tor-1-1" not in {switch for switch, _, _ in site.followed + site.hooked()}
        assert {healthy for at, healthy in site.healthy if at > away_at + 3.1} == {0}

        site.nodes.start(*site.stores)
        site.until(lambda: any(switch == "tor-1-1" for switch, _, _ in site.followed), PATIENCE_S)
        site.nodes.kill(*site.stores)  # while the batches are being handed over
        time.sleep(8)
        site.inject("tor-1-2", **LOSS)
        site.await_paged("tor-1-2")
        site.nodes.start(*site.stores)
        site.await_ledger()
        site.until(lambda: site.pager.pages("tor-1-0")[-1] == "resolved", PATIENCE_S)

        site.await_agreement()
        new = {"tor-1-1": ["firing"], "tor-1-2": ["firing"]}
        assert site.alerts() == new | {"tor-1-0": ["firing", "acknowledged", "resolved"]}
        assert {switch: site.pager.pages(switch) for switch in (*new, "tor-0-0")} == new | {"tor-0-0": []}
        site.recorded_outcomes()
        nics = set(pq.read_table(site.cluster.folder / "wire.parquet")["nic"].to_pylist())
        rack = FABRIC["hosts_per_tor"]
        assert nics & {*range(3 * rack)} == {*range(2 * rack)}, "the third rack is excluded"


@pytest.mark.parametrize(("leave", "come_back"), [("kill", "start"), ("pause", "resume")])
def test_an_api_node_that_missed_the_end_of_one_outage_pages_nothing_of_it_in_the_next(clients, leave, come_back):
    with clients() as site:
        site.nodes.kill(*site.stores)
        time.sleep(6)
        fault = site.inject("tor-0-1", **LOSS)
        site.await_paged("tor-0-1")
        site.cluster.lab.end(fault)
        getattr(site.nodes, leave)("api-1")
        site.nodes.start(*site.stores)
        site.until(lambda: site.pager.pages("tor-0-1")[-1] == "resolved", PATIENCE_S)

        site.nodes.kill(*site.stores)
        getattr(site.nodes, come_back)("api-1")
        time.sleep(25)
        assert site.pager.pages("tor-0-1") == ["firing", "resolved"]
        site.nodes.start(*site.stores)
        site.await_ledger()
        site.await_agreement()
        time.sleep(5)
        assert site.alerts() == {"tor-0-1": site.pager.pages("tor-0-1")} == {"tor-0-1": ["firing", "resolved"]}


def test_nothing_is_lost_with_the_first_api_nodes_disk_and_both_probers(clients):
    with clients() as site:
        site.cluster.lab.start_recording()
        site.nodes.kill(*site.stores)
        time.sleep(6)
        fault = site.inject("tor-0-1", **LOSS)
        site.await_paged("tor-0-1")
        site.cluster.lab.end(fault)
        site.nodes.kill("api-0", "api-1", *site.cluster.config.probers)
        shutil.rmtree(site.cluster.config.state_dir / "api-0")
        site.nodes.start("api-0", *site.stores)
        site.await_ledger()
        time.sleep(10)
        assert site.pager.pages("tor-0-1") == ["firing"], "its fault is not known to be over"
        site.nodes.start("api-1")
        site.until(site.alerts, 30)
        site.await_agreement()
        assert site.alerts() == {"tor-0-1": ["firing"]} and site.pager.pages("tor-0-1") == ["firing"]
        site.recorded_outcomes()
