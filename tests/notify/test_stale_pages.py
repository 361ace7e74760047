"""A backup holds alerts as open that have ended since. Real stores, api nodes and Alertmanager."""

import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import replace

import numpy as np
import pytest

from hopsight.base.records import AlertEvent, Coverage
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.store import backup
from hopsight.localizer.alerts.alerting import RESOLVED_BEFORE
from hopsight.notify.own_health import REPEAT_S
from hopsight.topology.load import load_fabric
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

pytestmark = pytest.mark.cluster

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 2}
PATIENCE_S = 60


class Site:
    """The test stands in for the localizer."""

    def __init__(self, cluster: Cluster, pager, peer) -> None:
        self.cluster, self.config, self.pager, self.peer = cluster, cluster.config, pager, peer
        self.ledger, self.standing, self.stopped = Ledger(self.config), list[str](), threading.Event()

    def publish(self) -> None:
        size, nodes = len(load_fabric(self.config.topology)), {name: {} for name in self.config.probers}
        view = Coverage(np.zeros(size, np.uint8), np.ones(size, np.float32), [], nodes)
        while not self.stopped.wait(0.5):
            with suppress(LedgerUnavailable):
                seen = self.ledger.read_coverage()[0].revision
                self.ledger.publish_coverage(replace(view, after_revision=seen, standing=self.standing))

    def append(self, switch: str, seq: int, state: str) -> bool:
        with suppress(LedgerUnavailable):
            return self.ledger.append_alert(AlertEvent(switch=switch, seq=seq, state=state, kind="loss", at=seq))
        return False


@pytest.fixture
def site(tools, tmp_path) -> Iterator[Site]:
    cluster = Cluster(Scenario.model_validate({"duration": 300, "fabric": FABRIC}), tmp_path / "c")
    peer = tools.alertmanager(pager := tools.receiver())
    tools.configure(cluster.config_path, alertmanagers={"a": {"url": peer.url}})
    site = Site(cluster, pager, peer)
    with cluster.nodes, closing(cluster.client), closing(site.ledger):
        cluster.nodes.start(*site.config.stores, *site.config.apis)
        (publisher := threading.Thread(target=site.publish)).start()
        yield site
        site.stopped.set()
        publisher.join()
    shutil.rmtree(cluster.folder)


def test_after_a_restore_only_a_fault_that_goes_on_pages(site, until, tmp_path):
    mended, back, lasting, new = switches = [f"tor-0-{number}" for number in range(4)]
    for switch in (mended, back, lasting):
        until(lambda switch=switch: site.append(switch, 1, "firing") and site.pager.pages(switch), PATIENCE_S)
    backup.back_up(site.config, tmp_path / "saved")
    for switch in (mended, back):
        until(lambda switch=switch: site.append(switch, 2, "resolved") and site.pager.pages(switch)[1:], PATIENCE_S)

    site.cluster.nodes.kill()
    backup.restore(site.config, "store-0", tmp_path / "saved")
    site.cluster.nodes.start(*site.config.stores, *site.config.apis)
    until(lambda: site.append(new, 1, "firing") and site.pager.pages(new), PATIENCE_S)
    until(lambda: site.cluster.client.status().blind is False, PATIENCE_S)
    time.sleep(REPEAT_S + 1)
    ended = ["firing", "resolved"]
    assert [site.pager.pages(switch) for switch in switches] == [ended, ended, ["firing"], ["firing"]]

    site.standing = [back]
    until(lambda: site.pager.pages(back) == [*ended, "firing"], REPEAT_S)

    site.standing = []  # as from a localizer that has just started
    site.peer.kill()
    site.peer.start()
    until(lambda: site.peer.alerts().keys() == {back, lasting, new}, 2 * REPEAT_S)


@pytest.mark.parametrize("restarts_all", [False, True])
def test_a_whole_cluster_does_not_page_for_a_switch_that_was_mended_since_the_backup(
    tools, until, tmp_path, restarts_all
):
    fault = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.05, "direction": "down"}
    fabric = FABRIC | {"tors_per_pod": 2, "hosts_per_tor": 8}
    cluster = Cluster(Scenario.model_validate({"duration": 400, "fabric": fabric, "events": [fault]}), tmp_path / "c")
    peer = tools.alertmanager(pager := tools.receiver())
    tools.configure(cluster.config_path, alertmanagers={"a": {"url": peer.url}})
    with cluster:
        cluster.wait_until_ready()
        cluster.lab.begin(0)
        until(lambda: pager.pages("tor-0-1"), PATIENCE_S)
        backup.back_up(cluster.config, tmp_path / "saved")
        cluster.lab.end(0)
        until(lambda: pager.pages("tor-0-1")[-1] == "resolved", 2 * PATIENCE_S)

        cluster.nodes.kill(*(() if restarts_all else cluster.config.stores))
        backup.restore(cluster.config, "store-0", tmp_path / "saved")
        cluster.nodes.start()
        cluster.wait_until_ready()
        until(lambda: not cluster.client.alerts().events, 2 * PATIENCE_S)
        notes = [event.note for event in cluster.client.alert_page().events if event.state == "resolved"]
        assert (pager.pages("tor-0-1"), RESOLVED_BEFORE in notes) == (["firing", "resolved"], not restarts_all)
