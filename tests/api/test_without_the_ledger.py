"""Every store is away. A whole cluster, its lab and a real Alertmanager."""

import json
import random
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress

import pyarrow.parquet as pq
import pytest

from hopsight.api.client import ApiUnavailable
from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.store import backup
from hopsight.localizer.tuning import WINDOW_S
from hopsight.notify.own_health import REPEAT_S
from hopsight.notify.pages import UNCONFIRMED
from hopsight.status.schema import ProbingRequest
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario, parse_event
from tests.notify.conftest import tools

__all__ = ["tools"]

pytestmark = pytest.mark.cluster

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
SAMPLE, PAGED_S, PATIENCE_S = 101, 10, 90
LOSS = {"kind": "loss", "rate": 0.01, "direction": "down"}


class Site:
    def __init__(self, cluster: Cluster, pager, until) -> None:
        self.cluster, self.nodes, self.client, self.pager = cluster, cluster.nodes, cluster.client, pager
        self.stores, self.until = [*cluster.config.stores], until

    def inject(self, switch: str, **fields: object) -> int:
        return self.cluster.lab.inject(parse_event({"at": 0, "switch": switch} | fields, "event"))

    def is_probing(self) -> bool:
        before = self.cluster.lab.counters().probes_sent
        time.sleep(1)
        return self.cluster.lab.counters().probes_sent > before

    def await_paged(self, *switches: str) -> None:
        self.until(lambda: all(map(self.pager.pages, switches)), PAGED_S)

    def summaries(self, switch: str | None) -> list[str]:
        bodies = (json.loads(request.body) for request in self.pager.requests if request.path == "/network")
        alerts = (alert for body in bodies for alert in body["alerts"] if alert["status"] == "firing")
        return [alert["annotations"]["summary"] for alert in alerts if alert["labels"].get("switch") == switch]

    def paged_labels(self) -> str:
        bodies = (json.loads(request.body) for request in self.pager.requests if request.path == "/network")
        return "\n".join(str([(alert["status"], alert["labels"]) for alert in body["alerts"]]) for body in bodies)

    def alerts(self) -> dict[str, list[str]]:
        """Each switch's events, less its updates."""
        found: dict[str, list[str]] = {}
        for event in self.client.read_alerts():
            found.setdefault(event.switch, []).extend({event.state} - {"updated"})
        return found

    def outcomes(self) -> dict[str, list]:
        pages = [page.table.to_pydict() for page in self.client.read_outcomes(sample=SAMPLE)]
        return {column: [row for page in pages for row in page[column]] for column in ("probe_id", "outcome")}

    def recorded_outcomes(self) -> list[str]:
        """Stops the recording, and waits until each of its probes has just one."""
        self.cluster.lab.stop_recording()
        time.sleep(3)
        self.cluster.lab.write_wire(file := self.cluster.folder / "wire.parquet")
        sent = pq.read_table(file)["probe_id"].to_numpy()
        sent = sent[sent % SAMPLE == 0]
        assert len(sent) == len(set(sent.tolist())) > 0
        ids = set(sent.tolist())  # NumPy compares signed with unsigned IDs as floats, in which neighbours are equal
        self.until(lambda: ids.issubset(self.outcomes()["probe_id"]), 30)
        known = self.outcomes()
        assert len(known["probe_id"]) == len(set(known["probe_id"]))
        return [outcome for probe, outcome in zip(known["probe_id"], known["outcome"], strict=True) if probe in ids]


def latest_in(ledger: Ledger) -> dict:
    with suppress(LedgerUnavailable):
        return ledger.latest_alerts()
    return {}


@pytest.fixture
def watching(tools, until, tmp_path):
    @contextmanager
    def start(**scenario: object) -> Iterator[Site]:
        fields = {"duration": 900, "fabric": FABRIC, "cluster": {"analyzers": 2}, "record": {"sample": SAMPLE}}
        cluster = Cluster(Scenario.model_validate(fields | scenario), tmp_path / "c")
        peer = tools.alertmanager(pager := tools.receiver())
        tools.configure(cluster.config_path, alertmanagers={"a": {"url": peer.url}})
        with cluster:
            cluster.wait_until_ready()
            until(lambda: (coverage := cluster.client.coverage()).healthy == coverage.switches, PATIENCE_S)
            yield Site(cluster, pager, until)
            assert not cluster.nodes.crashed()
        shutil.rmtree(cluster.folder)

    return start


def test_faults_are_paged_in_time_and_afterwards_each_is_one_alert_and_each_probe_has_one_outcome(watching):
    with watching() as site:
        site.cluster.lab.start_recording()
        site.nodes.kill(*site.stores)
        back_at = time.monotonic() + 120
        time.sleep(10)
        dead, _ = site.inject("tor-0-1", kind="switch_down"), site.inject("tor-1-2", **LOSS)
        mended_at = time.monotonic() + 30
        site.await_paged("tor-0-1", "tor-1-2")
        assert all(site.summaries(switch)[0].startswith(UNCONFIRMED) for switch in ("tor-0-1", "tor-1-2"))
        with pytest.raises(ApiUnavailable):
            site.client.ack("tor-0-1", "ada", seq=1)
        command = [sys.executable, "-m", "hopsight", "alerts", "--config", site.cluster.config_path]
        listed = subprocess.run(command, capture_output=True, text=True)
        assert listed.returncode and "unconfirmed" in listed.stdout and "tor-0-1" in listed.stdout
        time.sleep(max(0.0, mended_at - time.monotonic()))
        site.cluster.lab.end(dead)
        time.sleep(back_at - time.monotonic())
        assert site.pager.pages("tor-0-1") == ["firing"] and "pages faults as unconfirmed" in site.summaries(None)[0]

        site.nodes.start(*site.stores)
        site.until(lambda: site.pager.pages("tor-0-1")[-1] == "resolved", PATIENCE_S)
        assert site.alerts() == {"tor-0-1": ["firing", "resolved"], "tor-1-2": ["firing"]}
        assert [site.pager.pages("tor-0-1"), site.pager.pages("tor-1-2")] == [["firing", "resolved"], ["firing"]]
        outcomes = site.recorded_outcomes()
        assert outcomes.count("answered") > 0.9 * len(outcomes) and not site.client.unconfirmed_alerts()


def test_a_prober_that_is_lost_meanwhile_leaves_its_racks_to_the_other(watching):
    with watching() as site:
        site.cluster.lab.start_recording()
        site.nodes.kill(*site.stores)
        time.sleep(8)
        site.nodes.restart("prober-0")  # it waits for the ledger
        for switch in (lossy := ("tor-0-0", "tor-1-2")):
            site.inject(switch, **LOSS)
        site.await_paged(*lossy)
        site.nodes.start(*site.stores)
        site.recorded_outcomes()
        assert site.alerts() == {switch: ["firing"] for switch in lossy}
        assert [*map(site.pager.pages, lossy)] == [["firing"]] * 2


def test_an_owner_that_restarts_meanwhile_leaves_the_paging_to_its_standby(watching):
    with watching() as site:
        nodes = site.client.status().nodes
        owner = next(name.partition("/")[2] for name in nodes if nodes[name].get("cells_owned"))
        site.nodes.kill(*site.stores)
        time.sleep(8)
        site.nodes.restart(owner)  # it waits for the ledger, so it can write no alert
        site.until(lambda: (site.cluster.folder / f"logs/{owner}-localizer.log").read_text().count("=started") > 1, 60)
        time.sleep(WINDOW_S + 3)  # by then it has as much evidence as the standby
        site.inject("tor-1-2", **LOSS)
        site.await_paged("tor-1-2")


def test_a_pause_stops_the_probes_though_it_cannot_be_stored_and_so_does_a_lost_api_node(watching):
    with watching() as site:
        site.nodes.kill(*site.stores)
        time.sleep(8)
        assert site.is_probing()
        site.nodes.pause("api-1")
        time.sleep(2.5)
        assert not site.is_probing()
        site.nodes.resume("api-1")
        site.until(site.is_probing, 15)
        with pytest.raises(ApiUnavailable):
            site.client.change_probing(ProbingRequest(action="pause", by="ada"))
        time.sleep(2)
        assert not any(site.is_probing() for _ in range(8))


def test_a_pause_that_was_confirmed_just_before_holds_though_one_api_node_never_heard_of_it(watching):
    with watching() as site:
        site.nodes.pause("api-1", *site.cluster.config.probers)  # so they wake to an outage, and know of no pause
        site.client.change_probing(ProbingRequest(action="pause", by="ada"))
        site.nodes.kill(*site.stores)
        site.nodes.resume("api-1", *site.cluster.config.probers)
        time.sleep(2)
        assert not any(site.is_probing() for _ in range(8))


def test_a_fault_is_paged_in_time_while_an_empty_store_waits_for_one_that_has_failed(watching, tmp_path):
    with watching() as site:
        command = [sys.executable, "-m", "hopsight", "alerts", "--config", str(site.cluster.config_path)]
        terminal = ProcessGroup([*command, "--follow"], tmp_path / "terminal")
        site.until(lambda: "No open alerts" in (tmp_path / "terminal").read_text(), PATIENCE_S)
        site.nodes.kill("store-0")
        shutil.rmtree(site.cluster.config.state_dir / "store-0")
        time.sleep(3)
        site.nodes.start("store-0")
        site.nodes.kill("store-1")
        site.inject("tor-0-1", **LOSS)
        try:
            site.await_paged("tor-0-1")
            site.until(lambda: re.search("unconfirmed +firing: tor-0-1", (tmp_path / "terminal").read_text()))
        finally:
            terminal.kill()
        assert "unconfirmed alerts for tor-0-1" in " ".join(site.client.status().troubles)
        listed = subprocess.run([*command, "--json"], capture_output=True, text=True)
        assert not listed.stdout and json.loads(listed.stderr.splitlines()[0])["unconfirmed"]["switch"] == "tor-0-1"


def test_a_page_is_not_repeated_if_a_restored_ledger_is_read_before_the_api_nodes_reach_it(watching, tmp_path):
    with watching() as site:
        backup.back_up(site.cluster.config, tmp_path / "saved")
        site.nodes.kill(*site.stores)
        time.sleep(8)
        site.inject("tor-0-0", **LOSS)
        site.await_paged("tor-0-0")
        site.nodes.pause("api-0", "api-1")
        backup.restore(site.cluster.config, "store-0", tmp_path / "saved")
        site.nodes.start(*site.stores)
        with closing(Ledger(site.cluster.config)) as ledger:
            site.until(lambda: "tor-0-0" in latest_in(ledger), PATIENCE_S)
        site.nodes.resume("api-0", "api-1")
        site.cluster.wait_until_ready()
        time.sleep(REPEAT_S + 2)
        assert site.pager.pages("tor-0-0") == ["firing"], site.paged_labels()


@pytest.mark.parametrize("seed", [83600001, 83600002, 83600003])
def test_outages_beside_restarts_pauses_and_restores(watching, tmp_path, seed):
    """Whatever else fails in the outage, its page is not repeated or lost, and no probe lacks its one outcome."""
    draw, lossy = random.Random(seed), ["tor-0-0", "tor-1-1"]
    with watching() as site:
        for switch, restores in zip(lossy, (draw.random() < 0.5, False), strict=True):
            backup.back_up(site.cluster.config, tmp_path / "saved")
            is_killed = restores or draw.random() < 0.5
            (site.nodes.kill if is_killed else site.nodes.pause)(*site.stores[0 if restores else draw.randrange(2) :])
            time.sleep(8)
            if switch == lossy[0]:  # a restore undoes what was written between its backup and the outage
                site.cluster.lab.start_recording()
            site.inject(switch, **LOSS)
            site.await_paged(switch)
            for node in draw.sample(["api-0", "api-1", "prober-0", "analyzer-0", "analyzer-1"], 2):
                if draw.random() < 0.6:
                    site.nodes.restart(node)
                else:
                    site.nodes.pause(node)
                    time.sleep(draw.uniform(0.5, 4))
                    site.nodes.resume(node)
                time.sleep(draw.uniform(0, 4))
            if restores:
                backup.restore(site.cluster.config, "store-0", tmp_path / "saved")
            (site.nodes.start if is_killed else site.nodes.resume)(*site.stores)
            site.cluster.wait_until_ready()
            time.sleep(16)  # for a prober that was restarted to reserve an epoch, and for any page to be repeated
        site.recorded_outcomes()
        assert site.alerts() == {switch: ["firing"] for switch in lossy}
        pages = [site.pager.pages(switch) for switch in lossy]
        assert pages == [["firing"]] * 2, site.paged_labels()
