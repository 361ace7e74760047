import os
import subprocess
import sys
import time
from collections.abc import Callable

import psutil
import pytest

from hopsight.cluster.supervisor import group_members
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

pytestmark = pytest.mark.cluster

PARENT_OF_A_PAUSED_FAMILY = """
import pathlib, signal, sys, time
from hopsight.cluster.supervisor import ProcessGroup, group_members
group = ProcessGroup(["sh", "-c", "sleep 600 & wait"], pathlib.Path(sys.argv[1]))
while len(group_members({group.id})[group.id]) < 2:
    time.sleep(0.01)
group.send(signal.SIGSTOP)
print(group.id, flush=True)
time.sleep(600)
"""
SHAPE = {"pods": 1, "tors_per_pod": 1, "leaves_per_pod": 1, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 1}


def soon(condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + 30
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return bool(met)


def states(group: int) -> list[str]:
    return [state for member in group_members({group})[group] if (state := member.status()) != psutil.STATUS_ZOMBIE]


def test_even_paused_grandchildren_die_with_a_killed_parent(tmp_path):
    command = [sys.executable, "-c", PARENT_OF_A_PAUSED_FAMILY, str(tmp_path / "log")]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as parent:
        group = int(parent.stdout.readline())
        assert len(states(group)) == 2
        parent.kill()
    assert soon(lambda: not states(group))


def test_a_node_is_paused_killed_and_metered_together_with_its_etcd(tmp_path):
    scenario = Scenario.model_validate({"duration": 1, "fabric": SHAPE, "cluster": {"stores": 1}})
    with Cluster(scenario, tmp_path).nodes as nodes:
        nodes.start("store-0")
        (group,) = nodes.process_groups()
        assert soon(lambda: "etcd" in [member.name() for member in group_members({group})[group]])
        nodes.pause("store-0")
        assert soon(lambda: set(states(group)) == {psutil.STATUS_STOPPED})
        cpu_s, rss_mb = nodes.cpu_seconds()["store"], nodes.peak_rss_mb()["store"]
        nodes.kill("store-0")
        assert not states(group)
        assert nodes.cpu_seconds()["store"] == cpu_s > 0
        assert nodes.peak_rss_mb()["store"] == rss_mb > 0
        assert not nodes.crashed()


def test_no_thread_of_a_node_runs_once_it_is_paused(tmp_path):
    cluster = Cluster(Scenario.model_validate({"duration": 1, "fabric": SHAPE, "cluster": {"stores": 1}}), tmp_path)
    port = int(cluster.config.stores["store-0"].client.reach.rpartition(":")[2])

    def serving() -> list[psutil.Process]:
        """Before that, a store runs etcd for a moment on other ports."""
        listeners = (each for each in psutil.net_connections("tcp") if each.status == psutil.CONN_LISTEN)
        found = (psutil.Process(each.pid) for each in listeners if each.laddr.port == port and each.pid)
        return [process for process in found if process.name() == "etcd"]

    with cluster.nodes as nodes:
        nodes.start("store-0")
        assert soon(serving)
        (etcd,) = serving()
        os.sched_setscheduler(etcd.pid, os.SCHED_BATCH, os.sched_param(0))  # so it does not run as soon as it is woken
        for _ in range(100):
            nodes.pause("store-0")
            assert etcd.status() == psutil.STATUS_STOPPED
            assert {psutil.Process(thread.id).status() for thread in etcd.threads()} == {psutil.STATUS_STOPPED}
            nodes.resume("store-0")
            time.sleep(0.01)


def test_one_command_runs_all_of_a_machines_localizers_and_restarts_one_that_dies(tmp_path):
    scenario = Scenario.model_validate({"duration": 1, "fabric": SHAPE, "cluster": {"localizers": 2}})
    cluster = Cluster(scenario, tmp_path)
    ports = {int(service.reach.rpartition(":")[2]) for service in cluster.config.analyzers["analyzer-0"].localizers}
    command = [sys.executable, "-m", "hopsight", "localizer", "analyzer-0", "--config", cluster.config_path]

    def listening() -> dict[int, psutil.Process]:
        children = {child.pid: child for child in psutil.Process(machine.pid).children()}
        sockets = (each for each in psutil.net_connections("tcp") if each.status == psutil.CONN_LISTEN)
        return {each.laddr.port: children[each.pid] for each in sockets if each.pid in children}

    with subprocess.Popen(command) as machine:
        try:
            assert soon(lambda: listening().keys() == ports) and len(ports) == 2
            victim, survivor = listening().values()
            victim.kill()
            assert soon(lambda: (found := listening()).keys() == ports and victim not in found.values())
            assert survivor in listening().values()
        finally:
            machine.kill()
    assert soon(lambda: not any(each.laddr.port in ports and each.pid for each in psutil.net_connections("tcp")))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may raise a priority")
def test_analyzers_run_ahead_of_the_probers_that_load_them(tmp_path):
    with Cluster(Scenario.model_validate({"duration": 1, "fabric": SHAPE}), tmp_path).nodes as nodes:
        nodes.start("analyzer-0", "prober-0")
        leaders = [psutil.Process(group) for group in nodes.process_groups()]
        nice = {leader.cmdline()[3]: leader.nice() for leader in leaders}
    assert nice["analyzer"] < nice["prober"]


def test_without_root_a_full_machines_probers_make_way_instead(tmp_path, monkeypatch):
    asked: dict[int, int] = {}

    def as_a_user(leader: int, nice: int) -> bool:
        asked[leader] = nice
        return nice >= 0

    monkeypatch.setattr("hopsight.cluster.supervisor.set_nice", as_a_user)
    with Cluster(Scenario.model_validate({"duration": 1, "fabric": SHAPE}), tmp_path).nodes as nodes:
        nodes.fills_machine = True
        nodes.start("analyzer-0", "prober-0")
        (prober,) = (group for group, name in nodes.process_groups().items() if name == "prober-0")
    assert asked[prober] > os.nice(0)
