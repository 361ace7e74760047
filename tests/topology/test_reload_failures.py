"""Something else goes wrong while the topology changes."""

import errno
import json
import signal
import subprocess
import time
from contextlib import closing
from io import BytesIO

import pytest

from hopsight.api import topology_worker
from hopsight.base.config import Config, load_config
from hopsight.base.inputs import BadInput
from hopsight.cluster import fetcher
from hopsight.cluster.versions import Version
from hopsight.ledger.client import Ledger
from hopsight.topology import reload
from hopsight.topology.load import build_fabric
from hopsight.topology.outline import Outline
from hopsight.topology.replace import replace_topology
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape

SHAPE = Shape(pods=2, tors_per_pod=3, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=(4, 4))
SCENARIO = Scenario(duration=1, fabric=SHAPE, cluster={"probers": 1, "analyzers": 1, "stores": 1, "apis": 1})
CHANGED = topology_of(SCENARIO)
CHANGED.switches[0].tier = "renamed"
SEALED_WITHIN_S = 9  # its last probes left up to 0.8 s before, and a client needs a moment


@pytest.mark.cluster
@pytest.mark.parametrize("by", ["file", "apply"])
def test_a_dead_probers_batches_are_sealed_in_time(tmp_path, by: str):
    restarting = CHANGED.model_copy(update={"switches": CHANGED.switches[::-1]}).model_dump_json()
    with Cluster(SCENARIO, tmp_path) as cluster, closing(Ledger(cluster.config)) as ledger:
        cluster.wait_until_ready()
        cluster.nodes.kill("prober-0")
        killed_at = time.monotonic()
        time.sleep(1.5)
        if by == "file":
            cluster.config.topology.write_text(restarting)
        else:
            cluster.client.apply_topology(restarting.encode(), True, "ada")
        while ledger.open_batches():
            assert time.monotonic() < killed_at + SEALED_WITHIN_S
            time.sleep(0.1)
        while "changing to the new topology" not in (tmp_path / "logs" / "analyzer-0.log").read_text():
            assert time.monotonic() < killed_at + 30
            time.sleep(0.1)


def test_a_topology_that_cannot_be_prepared_ends_no_node_and_holds_up_no_other(site, monkeypatch):
    monkeypatch.setattr(fetcher, "AFTER_ERROR_S", 0.01, raising=False)
    version, deadline = Version(site, 0), time.monotonic() + 10
    fetch = fetcher.Fetcher({1: "unsound", 2: "sound"}.get, {"sound": version}.__getitem__)
    while fetch(1) is None and fetch(2) is not version:
        assert time.monotonic() < deadline
    assert fetch(1) is None


def test_an_api_nodes_check_that_hangs_is_ended_and_the_next_file_is_checked(tmp_path, monkeypatch):
    worker = topology_worker.TopologyWorker(Cluster(SCENARIO, tmp_path).config_path)
    with closing(worker):
        fingerprint = worker.build(text := BytesIO(CHANGED.model_dump_json().encode()), ".json").fingerprint
        worker._process.send_signal(signal.SIGSTOP)
        with monkeypatch.context() as patch, pytest.raises(topology_worker.WorkerFailed):
            patch.setattr(topology_worker, "HUNG_S", 0.5)
            worker.build(text, ".json")
        assert worker.build(text, ".json").fingerprint == fingerprint


def test_a_check_that_takes_too_much_memory_is_ended_and_the_next_file_is_checked(tmp_path, monkeypatch):
    """A million empty switches are 3 MB, and to list their mistakes takes 7 GB."""
    monkeypatch.setattr(topology_worker, "MOST_MEMORY", 500 << 20)
    with closing(topology_worker.TopologyWorker(Cluster(SCENARIO, tmp_path).config_path)) as worker:
        with pytest.raises(BadInput, match="its check takes over"):
            worker.build(BytesIO(b'{"switches":[' + b"{}," * 1_000_000 + b"{}]}"), ".json")
        assert worker.build(BytesIO(CHANGED.model_dump_json().encode()), ".json").names


@pytest.mark.parametrize("error", [OSError(errno.EAGAIN, "too many processes"), subprocess.TimeoutExpired("check", 1)])
def test_a_check_that_could_not_be_started_or_hung_is_tried_again(tmp_path, monkeypatch, error: Exception):
    answers = [error, Outline.of(build_fabric(CHANGED)).model_dump_json()]

    def run(command: list[str], timeout: float, **_: object) -> subprocess.CompletedProcess:
        if isinstance(answer := answers.pop(0), Exception):
            raise answer
        return subprocess.CompletedProcess(command, 0, answer)

    monkeypatch.setattr(subprocess, "run", run)
    monkeypatch.setattr(reload, "POLL_S", 0.05)
    monkeypatch.setattr(reload, "RETRY_S", 0.05)
    (file := tmp_path / "topology.json").write_text(topology_of(SCENARIO).model_dump_json())
    watch, deadline = reload.TopologyWatch(Config.model_construct(topology=file, path=file)), time.monotonic() + 3
    file.write_text(CHANGED.model_dump_json())
    while not watch.outdated:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_running_nodes_take_up_a_topology_that_has_lost_a_prober_as_one_that_starts_would(tmp_path):
    """Otherwise the next node to be restarted would be alone on the new topology."""
    (tmp_path / "topology.json").write_text(topology_of(SCENARIO).model_dump_json())
    probers = {f"prober-{n}": {"mailbox": 10 + n, "replies": 20 + n, "gateway": 1} for n in range(2)}
    probers["prober-0"] = {"mailbox": 10, "uplinks": {"border-0": "eth0", "border-1": "eth1", "gone": "eth2"}}
    analyzer = {"mailbox": 2, "localizer": 3, "capture": 4, "health": 5}
    settings = {"topology": "topology.json", "secret_file": "secret", "etcd": [6], "apis": {"api": {"http": 7}}}
    (file := tmp_path / "c.json").write_text(json.dumps(settings | {"probers": probers, "analyzers": {"a": analyzer}}))
    watch, deadline = reload.TopologyWatch(load_config(file)), time.monotonic() + 60
    (tmp_path / "topology.json").write_text(CHANGED.model_dump_json())
    while not watch.outdated:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_an_import_does_not_take_a_prober_away_unasked(tmp_path):
    both = topology_of(Scenario(duration=1, fabric=SHAPE, cluster={"probers": 2}))
    replace_topology(file := tmp_path / "topology.json", both, False)
    with pytest.raises(BadInput, match="prober-1"):
        replace_topology(file, CHANGED, False)
    assert replace_topology(file, CHANGED, True)
