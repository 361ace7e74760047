"""A backup holds acknowledged alerts, whose faults are found after the restore. Real stores and api nodes."""

import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import replace

import numpy as np
import pytest

from hopsight.base.records import AlertEvent, Coverage
from hopsight.ledger.alerts.state import FOUND_AGAIN
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.store import backup
from hopsight.status.coverage import STALE_AFTER_S
from hopsight.topology.load import load_fabric
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

pytestmark = pytest.mark.cluster

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 2}
PATIENCE_S = 60
LASTING, MENDED, BACK = SWITCHES = "tor-0-0", "tor-0-1", "tor-0-2"  # a node deals with them in this order


class Site:
    """The test stands in for a localizer that has forgotten all at the restore."""

    def __init__(self, cluster: Cluster, until) -> None:
        self.cluster, self.config, self.until = cluster, cluster.config, lambda holds: until(holds, PATIENCE_S)
        self.ledger, self.standing, self.stopped = Ledger(self.config), list[str](), threading.Event()

    def publish(self) -> None:
        size, nodes = len(load_fabric(self.config.topology)), {name: {} for name in self.config.probers}
        view = Coverage(np.zeros(size, np.uint8), np.ones(size, np.float32), [], nodes)
        while not self.stopped.wait(0.5):
            with suppress(LedgerUnavailable):
                seen = self.ledger.read_coverage()[0].revision
                self.ledger.publish_coverage(replace(view, after_revision=seen, standing=self.standing))

    def start(self) -> None:
        self.cluster.nodes.start(*self.config.stores, *self.config.apis)
        self.until(lambda: self.cluster.client.status().blind is False)

    def append(self, switch: str, seq: int, state: str) -> None:
        def is_written() -> bool:
            with suppress(LedgerUnavailable):
                return self.ledger.append_alert(AlertEvent(switch=switch, seq=seq, state=state, kind="loss", at=seq))
            return False

        self.until(is_written)

    def restore(self, *restarted: str) -> None:
        """All three are open and acknowledged in the backup, and two are resolved after it."""
        for switch in SWITCHES:
            self.append(switch, 1, "firing")
            self.append(switch, 2, "acknowledged")
        backup.back_up(self.config, saved := self.cluster.folder / "saved")
        for switch in (MENDED, BACK):
            self.append(switch, 3, "resolved")
        time.sleep(STALE_AFTER_S + 2)  # a node that has only just started vouches for nothing
        self.cluster.nodes.kill(*self.config.stores, *restarted)
        backup.restore(self.config, "store-0", saved)
        self.start()

    def news(self) -> list[tuple]:
        events = self.cluster.client.alert_page().events
        return [(event.switch, event.state, event.grew, event.note) for event in events if event.seq > 2]


@pytest.fixture
def site(until, tmp_path) -> Iterator[Site]:
    cluster = Cluster(Scenario.model_validate({"duration": 300, "fabric": FABRIC}), tmp_path / "c")
    site = Site(cluster, until)
    with cluster.nodes, closing(cluster.client), closing(site.ledger):
        (publisher := threading.Thread(target=site.publish, daemon=True)).start()
        try:
            site.start()
            yield site
        finally:
            site.stopped.set()
            publisher.join()
    shutil.rmtree(cluster.folder)


def paged_again(*switches: str) -> list[tuple]:
    return [(switch, "updated", "relapse", FOUND_AGAIN) for switch in switches]


def test_where_no_node_remembers_each_fault_that_is_found_pages_once(site):
    site.restore(*site.config.apis)
    site.standing = [LASTING, BACK]
    site.until(lambda: len(site.news()) >= 2)
    assert sorted(site.news()) == paged_again(LASTING, BACK)


def test_an_alert_that_was_seen_to_last_keeps_its_acknowledgement_also_after_a_later_restart(site):
    site.restore()
    site.standing = [LASTING, BACK]
    site.until(site.news)
    assert site.news() == paged_again(BACK)

    site.cluster.nodes.kill(*site.config.apis)
    site.start()
    site.standing = [*SWITCHES]
    site.until(lambda: len(site.news()) >= 2)
    assert site.news() == paged_again(BACK, MENDED)
