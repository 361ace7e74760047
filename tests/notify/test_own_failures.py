"""What a real Alertmanager hears when a whole cluster's probers or stores fail."""

import shutil
import subprocess
import sys
import time

import pytest

from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

pytestmark = pytest.mark.cluster

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
FAULT = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.05, "direction": "down"}


@pytest.fixture
def peer(tools):
    return tools.alertmanager(tools.receiver())


@pytest.fixture
def cluster(tools, peer, until, tmp_path):
    cluster = Cluster(Scenario.model_validate({"duration": 300, "fabric": FABRIC, "events": [FAULT]}), tmp_path / "c")
    tools.configure(cluster.config_path, alertmanagers={"a": {"url": peer.url}})
    with cluster:
        cluster.wait_until_ready()
        until(lambda: peer.alerts("HopsightHeartbeat"))
        yield cluster


def critical(peer, alertname: str) -> str:
    """The summary of the peer's critical alert of that name, if it has one."""
    alert = peer.alerts(alertname).get(None)
    return alert["annotations"]["summary"] if alert and alert["labels"]["severity"] == "critical" else ""


def command(cluster, *arguments: object) -> None:
    words = [sys.executable, "-m", "hopsight", *map(str, arguments), "--config", cluster.config_path]
    subprocess.run(words, check=True)


def test_with_every_prober_killed_blindness_pages_within_30_s(cluster, peer, until):
    killed_at = time.monotonic()
    cluster.nodes.kill(*cluster.config.probers)
    until(lambda: "prober" in critical(peer, "HopsightBlind"), 30)
    print(f"paged {time.monotonic() - killed_at:.1f} s after the kill")
    assert cluster.client.status().blind
    cluster.nodes.start("prober-0")
    until(lambda: not peer.alerts("HopsightBlind"), 30)


def test_two_lost_disks_page_with_the_command_and_after_a_restore_no_node_needs_a_restart(cluster, peer, until):
    def states() -> list[str]:
        return [event.state for event in cluster.client.alerts().events]

    command(cluster, "backup-ledger", cluster.folder / "backup")
    cluster.lab.begin(0)
    until(lambda: "firing" in states())
    cluster.client.ack("tor-0-1", "ada")
    cluster.nodes.kill("store-1", "store-2")
    for name in ("store-1", "store-2"):
        shutil.rmtree(cluster.config.state_dir / name)
    cluster.nodes.start()
    until(lambda: "`hopsight give-up-store store-1`" in critical(peer, "HopsightBlind"), 30)

    command(cluster, "restore-ledger", "store-0", cluster.folder / "backup", "--after-probe", "0")
    until(lambda: "firing" in states() and "acknowledged" not in states(), 30)
    until(lambda: peer.alerts("HopsightLostWrites"))
    assert not critical(peer, "HopsightLostWrites"), "the operator knows"
    assert "acknowledged" not in [event.state for event in cluster.client.alert_page().events]


def test_lost_writes_page_when_every_copy_of_them_is_gone(cluster, peer, until):
    """No store can know of this: the one with a sound disk was down, and the other two come back with old ones."""
    cluster.nodes.kill("store-0")
    state_dir, others = cluster.config.state_dir, ("store-1", "store-2")
    cluster.nodes.pause(*others)
    for name in others:
        subprocess.run(["cp", "-a", "--sparse=always", state_dir / name, state_dir / f"old-{name}"], check=True)
    cluster.nodes.resume(*others)
    time.sleep(3)
    until(lambda: not cluster.client.status().stale)
    cluster.nodes.kill(*others)
    for name in others:
        shutil.rmtree(state_dir / name)
        (state_dir / f"old-{name}").rename(state_dir / name)
    cluster.nodes.start()
    until(lambda: "confirmed writes" in critical(peer, "HopsightLostWrites"), 30)
    until(lambda: (status := cluster.client.status()).ready and "have lost" in " ".join(status.troubles), 30)
