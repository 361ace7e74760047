"""A topology that is applied through the API, or that only some machines have, on a running cluster."""

import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import httpx
import pytest
import yaml

from hopsight.api.client import ApiUnavailable, Refused
from hopsight.cluster.changed_file import AGREED_S
from hopsight.cluster.supervisor import Supervisor
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, SwitchFault

pytestmark = pytest.mark.cluster

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 8}
MACHINES = {"probers": 1, "analyzers": 1, "stores": 1, "apis": 1}
SCENARIO = Scenario.model_validate({"duration": 1, "fabric": FABRIC, "cluster": MACHINES, "probing": {"headroom": 1}})


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(SCENARIO, tmp_path) as cluster:
        cluster.wait_until_ready()
        yield cluster


def until(holds: Callable[[], object], limit_s: float = 60) -> None:
    deadline = time.monotonic() + limit_s
    while True:
        with suppress(ApiUnavailable, Refused):
            if holds():
                return
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.1)


def variant(tier: str) -> TopologyFile:
    """Every number differs from the first topology's."""
    described = topology_of(SCENARIO)
    described.switches.reverse()
    for switch in described.switches:
        switch.tier = tier
    return described


def await_watched(cluster: Cluster, tier: str) -> None:
    until(lambda: cluster.client.switch("tor-0-0").tier == tier and cluster.client.status().ready)


def command(cluster: Cluster, *words: object) -> subprocess.CompletedProcess:
    line = [sys.executable, "-m", "hopsight", "topology", *map(str, words), "--config", cluster.config_path]
    return subprocess.run(line, capture_output=True, text=True)


def test_an_applied_topology_outlasts_a_cold_start_and_gives_way_to_a_changed_file(cluster: Cluster, tmp_path: Path):
    client, first = cluster.client, cluster.client.switch("tor-0-0").tier
    cluster.lab.inject(SwitchFault.model_validate({"at": 0, "kind": "loss", "switch": "tor-0-0", "rate": 0.01}))
    until(lambda: client.alerts().events)
    as_of = httpx.get(url := f"http://{cluster.addresses[0]}/topology").headers["Hopsight-As-Of"]
    (file := tmp_path / "new.yaml").write_text(yaml.safe_dump(variant("applied").model_dump()) + "#" * 200_000)
    for _ in range(2):
        assert "as number 1" in command(cluster, "apply", file, "--by", "ada").stdout
    late = httpx.put(url, params={"as_of": as_of, "by": "late"}, json=variant("late").model_dump(), timeout=60)
    assert late.status_code == 409
    await_watched(cluster, "applied")

    cluster.nodes.kill()
    cluster.nodes.start("prober-0", "analyzer-0", "api-0")
    until(lambda: (tmp_path / "logs" / "prober-0.log").read_text().count("started") == 3)
    cluster.nodes.start()
    until(lambda: client.status().ready and client.switch("tor-0-0").tier == "applied")
    shown = json.loads(command(cluster, "show", "--json").stdout)
    assert (shown["applied"]["by"], shown["applied"]["fingerprint"]) == ("ada", shown["fingerprint"])

    cluster.config.topology.write_text(variant("filed").model_dump_json())
    await_watched(cluster, "filed")
    assert "files were changed since" in command(cluster, "show").stdout
    client.apply_topology(topology_of(SCENARIO).model_dump_json().encode(), True, "ada")
    await_watched(cluster, first)
    events = list(client.read_alerts())
    assert {event.switch for event in events} == {"tor-0-0"} and "resolved" not in [event.state for event in events]
    assert not cluster.nodes.crashed()


def test_a_file_with_mistakes_or_one_that_was_cut_short_changes_nothing(cluster: Cluster, tmp_path: Path):
    described, file = variant("cut"), tmp_path / "new.json"
    described.switches[0].ports.append("nowhere")
    file.write_text(described.model_dump_json())
    result = command(cluster, "apply", file)
    assert result.returncode == 2 and result.stderr.startswith(f"{file}:1: ") and "nowhere" in result.stderr
    described = variant("cut")
    for tor in (switch for switch in described.switches if switch.name.startswith("tor")):
        tor.ports = [
            peer for peer in tor.ports if not (peer.endswith(("-6", "-7")) and described.hosts.pop(peer, None))
        ]
        tor.chips, tor.interfaces = [], []
    file.write_text(described.model_dump_json())
    assert "8 of 32 hosts would go" in command(cluster, "apply", file).stderr
    assert cluster.client.topology().applied is None
    assert command(cluster, "apply", file, "--allow-removals").returncode == 0


@pytest.mark.parametrize("node", ["prober-0", "analyzer-0"])
def test_the_only_prober_or_analyzer_restarts_with_a_file_that_no_other_has(cluster, tmp_path, node: str):
    watched = cluster.client.switch("tor-0-0").tier
    (tmp_path / "own.json").write_text(variant("own").model_dump_json())
    settings = yaml.safe_load(cluster.config_path.read_text()) | {"topology": "own.json"}
    (tmp_path / "own.yaml").write_text(yaml.safe_dump(settings))
    cluster.nodes.kill(node)
    until(lambda: not cluster.client.status().ready)
    with Supervisor(tmp_path / "own.yaml", tmp_path / "own-logs") as machine:
        machine.start(node)
        await_watched(cluster, watched)
        cluster.lab.inject(SwitchFault.model_validate({"at": 0, "kind": "loss", "switch": "leaf-1-0", "rate": 0.01}))
        until(lambda: [event.switch for event in cluster.client.alerts().events][:1] == ["leaf-1-0"], 10)
        cluster.config.topology.write_text(variant("own").model_dump_json())
        await_watched(cluster, "own")


def test_a_change_to_one_host_restarts_no_prober(cluster: Cluster):
    started_at, described = cluster.client.status().nodes["prober-0"]["started_at"], topology_of(SCENARIO)
    tor = next(switch for switch in described.switches if switch.name == "tor-0-0")
    tor.ports = [peer for peer in tor.ports if peer != "host-0-0-7"]
    tor.chips, tor.interfaces = [], []
    del described.hosts["host-0-0-7"]
    applied = cluster.client.apply_topology(described.model_dump_json().encode(), True, "ada").applied
    until(lambda: cluster.client.topology().fingerprint == applied.fingerprint and cluster.client.status().ready)
    assert cluster.client.status().nodes["prober-0"]["started_at"] == started_at


def test_a_changed_file_restarts_nothing_nor_does_its_rollback_and_one_old_file_changes_nothing(cluster, tmp_path):
    client, file = cluster.client, cluster.config.topology
    first, first_tier, changed = file.read_text(), client.switch("tor-0-0").tier, variant("filed")
    changed.switches.reverse()

    def starts() -> dict[str, float]:
        return {node: counters["started_at"] for node, counters in client.status().nodes.items() if counters}

    before = starts()
    for text, tier in ((changed.model_dump_json(), "filed"), (first, first_tier), (changed.model_dump_json(), "filed")):
        file.write_text(text)
        await_watched(cluster, tier)
    until(lambda: starts().items() >= before.items())
    assert (applied := client.topology().applied).from_files and applied.number == 3

    (tmp_path / "old.json").write_text(first)
    (tmp_path / "old.yaml").write_text(cluster.config_path.read_text().replace("topology.", "old."))
    cluster.nodes.kill("prober-0")
    until(lambda: not client.status().ready)
    with Supervisor(tmp_path / "old.yaml", tmp_path / "old-logs") as machine:
        machine.start("prober-0")
        await_watched(cluster, "filed")
        assert client.topology().applied == applied and not cluster.nodes.crashed()


def test_a_file_that_changed_just_before_an_apply_is_superseded_by_it(cluster: Cluster):
    cluster.nodes.kill("prober-0")  # or it might apply the file first
    cluster.client.apply_topology(variant("first").model_dump_json().encode(), True, "ada")  # the next is quick
    cluster.config.topology.write_text(variant("filed").model_dump_json())
    applied = cluster.client.apply_topology(variant("applied").model_dump_json().encode(), True, "ada").applied
    assert build_fabric(variant("filed")).fingerprint in applied.supersedes
    cluster.nodes.start("prober-0")
    await_watched(cluster, "applied")
    time.sleep(2 * AGREED_S)
    assert cluster.client.topology().applied == applied
