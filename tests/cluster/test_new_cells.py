"""A running cluster goes from one cell to several, and then numbers them anew, with alerts open all the while."""

import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import httpx
import pytest
import yaml

from hopsight.api.client import ApiUnavailable, Refused
from hopsight.base.records import LostWrites
from hopsight.ledger.client import Ledger
from hopsight.ledger.rollback import note_loss
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, SwitchFault

pytestmark = [pytest.mark.cluster, pytest.mark.cores(2)]

FABRIC = {"pods": 3, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 3, "borders": 2, "hosts_per_tor": 6}
MACHINES = {"probers": 1, "analyzers": 2, "stores": 1, "apis": 1}
FAULTS = [
    {"kind": "loss", "switch": "tor-0-0", "rate": 0.01, "direction": "down"},
    {"kind": "loss", "switch": "leaf-2-0", "peer": "spine-0-1", "rate": 0.05},
]
IN_WORK = {"kind": "loss", "switch": "spine-1-0", "rate": 0.005}


def until(holds: Callable[[], object], limit_s: float) -> None:
    deadline = time.monotonic() + limit_s
    while True:
        with suppress(ApiUnavailable, Refused):
            if holds():
                return
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.2)


def test_open_alerts_their_acknowledgements_and_maintenance_outlast_each_change(tmp_path: Path) -> None:
    scenario = Scenario.model_validate({"duration": 1, "fabric": FABRIC, "cluster": MACHINES})
    with Cluster(scenario, tmp_path) as cluster, closing(Ledger(cluster.config)) as ledger:
        client = cluster.client

        def begin(fault: dict) -> int:
            return cluster.lab.inject(SwitchFault.model_validate({"at": 0} | fault))

        def told() -> list[tuple[str, str]]:
            return [(event.switch, event.state) for event in client.read_alerts() if event.state != "updated"]

        def all_stand_in_six_cells() -> bool:
            found = ledger.read_coverage()[0]
            standing = {switch for view in (found.view, *found.others.values()) if view for switch in view.standing}
            return len(found.others) == 5 and standing == alerted and client.status().ready

        cluster.wait_until_ready()
        client.start_maintenance(IN_WORK["switch"], "ada")
        faults = [begin(fault) for fault in (*FAULTS, IN_WORK)]
        until(lambda: len(told()) == len(FAULTS), 10)
        alerted = {client.ack(switch, "ada").switch for switch, _ in told()}
        before = told()

        config = yaml.safe_load(cluster.config_path.read_text())
        cluster.config_path.write_text(yaml.safe_dump(config | {"probing": {"cell_size": 1}}))
        for node in (*cluster.config.analyzers, *cluster.config.probers):
            cluster.nodes.restart(node)
        until(all_stand_in_six_cells, 60)

        described = topology_of(scenario)
        described.switches.reverse()
        described.switches[0].tier = "renamed"
        cluster.config.topology.write_text(described.model_dump_json())
        until(lambda: client.switch(described.switches[0].name).tier == "renamed" and all_stand_in_six_cells(), 60)

        note_loss(ledger.etcd, LostWrites(text="restored"))
        until(all_stand_in_six_cells, 20)
        assert told() == before and {*client.coverage().faulty} == alerted

        for fault in faults[:-1]:
            cluster.lab.end(fault)
        client.end_maintenance(IN_WORK["switch"])
        until(lambda: (IN_WORK["switch"], "firing") in told(), 10)
        until(lambda: client.coverage().faulty == [IN_WORK["switch"]], 60)
        assert len(told()) == len(before) + 1 + len(FAULTS) and not cluster.nodes.crashed()


def test_nodes_start_over_for_more_cells_that_the_api_node_took_for_a_small_step(tmp_path: Path) -> None:
    fields = {"duration": 1, "fabric": FABRIC | {"spines_per_plane": 1}, "cluster": MACHINES | {"analyzers": 1}}
    cluster = Cluster(Scenario.model_validate(fields), tmp_path)
    fewer = topology_of(cluster.scenario)
    gone = {switch.name for switch in fewer.switches if switch.name.startswith(("leaf-2", "tor-2"))}
    fewer.switches = [switch for switch in fewer.switches if switch.name not in gone]
    fewer.hosts = {host: nics for host, nics in fewer.hosts.items() if not host.startswith("host-2")}
    for switch in fewer.switches:
        switch.ports, switch.chips, switch.interfaces = [peer for peer in switch.ports if peer not in gone], [], []
    cluster.config.topology.write_text(fewer.model_dump_json())
    with cluster, closing(Ledger(cluster.config)) as ledger:
        client, config = cluster.client, yaml.safe_load(cluster.config_path.read_text())
        cluster.wait_until_ready()
        cluster.config_path.write_text(yaml.safe_dump(config | {"probing": {"cell_size": 1}}))
        cluster.nodes.restart("analyzer-0", "prober-0")
        until(lambda: len(ledger.read_coverage()[0].others) == 4 and client.status().ready, 60)
        applied = client.apply_topology(topology_of(cluster.scenario).model_dump_json().encode(), True, "ada").applied
        assert applied.base, "the api node still has the old cell_size"
        until(lambda: client.topology().fingerprint == applied.fingerprint and client.status().ready, 60)
        assert len(ledger.read_coverage()[0].others) == 5 and not cluster.nodes.crashed()


def test_a_localizer_that_no_file_lists_takes_its_share_once_the_other_machines_reach_it(tmp_path: Path) -> None:
    fields = {"duration": 1, "fabric": FABRIC, "cluster": MACHINES | {"analyzers": 1}, "probing": {"cell_size": 1}}
    with Cluster(Scenario.model_validate(fields), tmp_path) as cluster, ExitStack() as running:
        cluster.wait_until_ready()
        cluster.nodes.kill("prober-0")
        config = yaml.safe_load(cluster.config_path.read_text())
        analyzer = config["analyzers"]["analyzer-0"]
        analyzer["localizer"] = f"127.0.0.2:{analyzer['localizer']}"  # on 127.0.0.1 the port may be another test's
        (own := tmp_path / "own.yaml").write_text(yaml.safe_dump(config))
        command = ["localizer", "analyzer-0", "--process", "1", "--config", own]
        running.callback(running.enter_context(subprocess.Popen([sys.executable, "-m", "hopsight", *command])).kill)
        with closing(Ledger(cluster.config)) as ledger:
            until(lambda: "localizer/analyzer-0/1" in ledger.members(), 60)
        time.sleep(3)
        assert "localizer/analyzer-0/1" not in cluster.client.status().nodes
        cluster.nodes.start("prober-0")
        until(lambda: cluster.client.status().nodes.get("localizer/analyzer-0/1", {}).get("cells_owned") == 3, 60)
        metrics = httpx.get(f"http://{cluster.addresses[0]}/metrics", trust_env=False).text
        assert 'hopsight_localizer_cells_owned{node="analyzer-0/1"} 3' in metrics
