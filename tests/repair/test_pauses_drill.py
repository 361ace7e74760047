"""A PFC storm on a whole cluster, with a real Alertmanager."""

import subprocess
import sys

import httpx
import pytest

from hopsight.api.repair.client import RepairClient
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario, parse_event
from tests.api.conftest import Desk
from tests.notify.conftest import tools

__all__ = ["tools"]

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
TOR, HOST = "tor-0-0", "host-0-0-3"


@pytest.mark.cluster
@pytest.mark.cores(8)
def test_a_storm_warns_for_its_own_port_in_ten_seconds_and_stalled_hosts_for_none(tmp_path, tools):
    peer = tools.alertmanager(tools.receiver())
    scenario = Scenario(
        duration=600,
        fabric=FABRIC,
        classes=["default", "storage"],
        lossless=True,
        cluster={"analyzers": 1, "stores": 1, "apis": 1},
        settings={"notify": {"alertmanagers": {"one": {"url": peer.url}}}},
    )

    def inject(**fields: object) -> int:
        return cluster.lab.inject(parse_event({"at": 0} | fields, "event"))

    def warned() -> set[tuple[str, str]]:
        alerts = httpx.get(f"{peer.url}/api/v2/alerts", params={"filter": "kind=pause"}).json()
        return {(alert["labels"]["switch"], alert["labels"]["host"]) for alert in alerts}

    with Cluster(scenario, tmp_path / "cluster") as cluster:
        cluster.wait_until_ready()
        inject(kind="host_stall", rack="tor-1-0", share=0.5, delay_ms=[0, 3000])
        inject(kind="host_stall", host="host-0-0-5", delay_ms=[20, 30])
        repairs, storm = RepairClient(cluster.client), inject(kind="pfc_storm", switch=TOR, peer=HOST, hold_ms=20)
        Desk.until(warned, 10)
        found = repairs.between([HOST, "host-1-1-0"])
        assert (found.verdict, found.events[0].kind, found.worst_nics[0].host) == ("maybe", "pause", HOST)
        for words in (["delay"], ["switch", TOR]):
            command = [sys.executable, "-m", "hopsight", *words, "--config", str(cluster.config_path)]
            done = subprocess.run(command, capture_output=True, text=True)
            assert f"{TOR}:{HOST} holds" in done.stdout and not done.returncode, done.stderr

        cluster.lab.end(storm)
        Desk.until(lambda: not repairs.delays().pauses, 15)
        assert warned() == {(TOR, HOST)} and not cluster.client.alerts().events
        assert any(event.kind == "pause" for event in repairs.between([HOST], since="1m").events)
        assert not cluster.nodes.crashed()
