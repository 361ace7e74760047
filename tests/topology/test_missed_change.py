"""An analyzer's machine that comes back with another topology file than the rest, as when it was down for a change."""

import sys
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from hopsight.base.inputs import read_model
from hopsight.cluster.supervisor import ProcessGroup
from hopsight.topology.schema import TopologyFile
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import Machines, Scenario

TOPOLOGY = Path(__file__).parents[2] / "drills" / "topologies" / "two-nics-two-ips.yaml"
START_S, SETTLE_S, WATCH_S = 60, 10, 5


@pytest.mark.cluster
def test_a_machine_with_a_stale_topology_does_no_more_harm_than_if_it_had_stayed_down(tmp_path: Path) -> None:
    scenario = Scenario(duration=1, fabric=FabricFile(file=TOPOLOGY), cluster=Machines(analyzers=2, stores=1, apis=1))
    with Cluster(scenario, tmp_path) as cluster, ExitStack() as stack:
        cluster.wait_until_ready()
        cluster.nodes.kill("analyzer-1")
        former = read_model(cluster.config.topology, TopologyFile)
        former.switches[0].pod = "as it was"
        (tmp_path / "former.json").write_text(former.model_dump_json())
        (config := tmp_path / "former.yaml").write_text(cluster.config_path.read_text().replace("topology.", "former."))
        logs = {role: tmp_path / f"former-{role}.log" for role in ("analyzer", "localizer")}
        for role, log in logs.items():
            command = [sys.executable, "-m", "hopsight", role, "analyzer-1", "--config", str(config)]
            stack.callback(ProcessGroup(command, log).kill)
        deadline = time.monotonic() + START_S
        while not all("started" in log.read_text() for log in logs.values()):
            assert time.monotonic() < deadline
            time.sleep(0.1)
        time.sleep(SETTLE_S)

        readings, deadline = [], time.monotonic() + WATCH_S
        while time.monotonic() < deadline:
            readings.append(cluster.client.coverage())
            time.sleep(0.05)
        assert {(reading.stale, *reading.unobserved) for reading in readings} == {(False,)}
