"""Changing the topology, and maintenance, on a running cluster."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

import httpx
import pytest

from hopsight.api.client import ApiUnavailable, Refused
from hopsight.base.records import AlertEvent
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape, SwitchFault

pytestmark = pytest.mark.cluster

SHAPE = Shape(pods=2, tors_per_pod=3, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=(4, 4))
SCENARIO = Scenario(duration=1, fabric=SHAPE)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(SCENARIO, tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.wait_until_ready()
        yield cluster


def until(holds: Callable[[], object], limit_s: float) -> None:
    deadline = time.monotonic() + limit_s
    while True:
        with suppress(ApiUnavailable, Refused, httpx.TransportError):
            if holds():
                return
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.1)


def break_switch(cluster: Cluster, switch: str) -> int:
    return cluster.lab.inject(SwitchFault.model_validate({"at": 0, "kind": "loss", "switch": switch, "rate": 0.01}))


def next_alert(cluster: Cluster, cursor: str) -> AlertEvent:
    timer = threading.Timer(10, (too_late := threading.Event()).set)
    timer.start()
    alert = next(cluster.client.follow_alerts(cursor, too_late), None)
    timer.cancel()
    assert alert, "no alert came in 10 s"
    return alert


def test_a_switch_in_maintenance_raises_no_alert_nor_do_its_neighbours_until_the_work_ends(cluster: Cluster) -> None:
    client, cursor = cluster.client, cluster.client.alerts().cursor
    client.start_maintenance("leaf-1-0", "ada", "new optics")
    assert [(work.switch, work.by) for work in client.maintenance()] == [("leaf-1-0", "ada")]
    fault = break_switch(cluster, "leaf-1-0")
    assert client.alert_page(cursor, wait_s=8).events == []
    assert client.switch("leaf-1-0").reason == "maintenance"
    assert client.coverage().unobserved == ["leaf-1-0"]

    client.end_maintenance("leaf-1-0")
    assert next_alert(cluster, cursor).switch == "leaf-1-0"
    assert client.maintenance() == []
    cluster.lab.end(fault)


def test_nodes_refuse_a_broken_topology_and_take_up_one_that_numbers_everything_anew(cluster: Cluster) -> None:
    client, cursor, processes = cluster.client, cluster.client.alerts().cursor, cluster.nodes.process_groups()
    break_switch(cluster, "tor-0-0")
    old_probe = int(next_alert(cluster, cursor).evidence[0].probe_id)
    until(lambda: client.probe(old_probe).prober, 10)
    started_at = client.status().nodes["prober-0"]["started_at"]

    def ask(path: str) -> httpx.Response:
        return httpx.get(f"http://{cluster.addresses[0]}{path}", params={"switch": "tor-0-0", "seq": 1}, timeout=30)

    def history() -> tuple:
        """The numbers in these seals name other switches in the new topology."""
        return client.probe(old_probe), ask("/console/alert.pcapng").status_code

    def curve_start() -> float:
        return min((point["start"] for point in ask("/console/alert").json()["curve"]), default=0)

    until(lambda: history()[1] == 200 and len(ask("/console/alert").json()["curve"]) > 1, 20)
    before, began_at = (client.probe(old_probe), 200), curve_start()
    assert "tor-0-0" in [hop.switch for hop in before[0].hops]

    cluster.config.topology.write_text('{"switches": [')
    until(lambda: "keeping the old topology" in (cluster.folder / "logs" / "prober-0.log").read_text(), 30)
    assert client.status().nodes["prober-0"]["started_at"] == started_at

    described = topology_of(SCENARIO)
    described.switches.reverse()
    described.switches[0].tier = "renamed"
    cluster.config.topology.write_text(described.model_dump_json())
    until(lambda: client.switch(described.switches[0].name).tier == "renamed" and client.status().ready, 60)
    assert client.status().nodes["prober-0"]["started_at"] != started_at
    assert (cluster.nodes.process_groups(), cluster.nodes.crashed()) == (processes, [])
    until(lambda: history() == before and curve_start() == began_at, 10)
    cluster.nodes.restart(*cluster.config.apis)
    until(lambda: client.status().ready and history() == before and abs(curve_start() - began_at) < 1, 60)

    since = client.alerts().cursor
    break_switch(cluster, "spine-1-1")
    assert next_alert(cluster, since).switch == "spine-1-1"
    fired = [event.switch for event in client.read_alerts(cursor) if event.state == "firing"]
    assert fired == ["tor-0-0", "spine-1-1"]
    assert "tor-0-0" in client.coverage().faulty


def test_an_alert_stays_open_when_the_topology_puts_its_tor_where_it_is_not_probed(tmp_path) -> None:
    with Cluster(SCENARIO, tmp_path) as cluster:
        cluster.wait_until_ready()
        break_switch(cluster, "tor-1-1")
        assert next_alert(cluster, "").switch == "tor-1-1"
        described = topology_of(SCENARIO)
        tor = next(switch for switch in described.switches if switch.name == "tor-1-1")
        tor.ports = [peer for peer in tor.ports if not described.hosts.pop(peer, None)]
        for other in (switch for switch in described.switches if switch.name in (*tor.ports, "tor-1-0")):
            other.ports = [peer for peer in other.ports if peer != tor.name] + [tor.name] * (other.name == "tor-1-0")
            other.chips, other.interfaces = [], []
        tor.ports, tor.chips, tor.interfaces = ["tor-1-0"], [], []
        cluster.config.topology.write_text(described.model_dump_json())
        until(lambda: cluster.client.switch("tor-1-1").reason == "left_out" and cluster.client.status().ready, 60)
        time.sleep(2)
        assert "resolved" not in [event.state for event in cluster.client.read_alerts()]


def test_the_fleet_stays_watched_while_only_the_probers_have_the_new_file_and_the_api_node_needs_none(tmp_path) -> None:
    scenario = Scenario(duration=1, fabric=SHAPE, cluster={"probers": 1, "analyzers": 1, "stores": 1, "apis": 1})
    cluster, changed = Cluster(scenario, tmp_path), topology_of(scenario)
    changed.switches[0].tier = "renamed"
    for machine in ("prober", "analyzer", "api"):
        (tmp_path / f"{machine}.json").write_text(cluster.config.topology.read_text())
        (tmp_path / f"{machine}.yaml").write_text(cluster.config_path.read_text().replace("topology.", f"{machine}."))
    spawn = cluster.nodes._spawn

    def spawn_with_its_own_files(name: str, command: str) -> None:
        machine = {"localizer": "analyzer", "store": "api"}.get(command, command)
        cluster.nodes._config_path = tmp_path / f"{machine}.yaml"
        spawn(name, command)

    cluster.nodes._spawn = spawn_with_its_own_files
    with cluster:
        cluster.wait_until_ready()
        (tmp_path / "prober.json").write_text(changed.model_dump_json())
        until(lambda: " topology" in (tmp_path / "logs" / "prober-0.log").read_text(), 30)
        break_switch(cluster, "tor-0-0")
        assert next_alert(cluster, "").switch == "tor-0-0" and not cluster.client.status().blind

        (tmp_path / "analyzer.json").write_text(changed.model_dump_json())
        top = changed.switches[0].name
        until(lambda: cluster.client.switch(top).tier == "renamed" and cluster.client.status().ready, 60)
