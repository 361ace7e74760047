import subprocess
import sys
import time
from collections.abc import Callable

import psutil
import pytest

from hopsight.lab.cluster import Cluster
from hopsight.lab.scenario import Scenario
from hopsight.supervisor import group_members

pytestmark = pytest.mark.cluster

PARENT_OF_A_PAUSED_FAMILY = """
import pathlib, signal, sys, time
from hopsight.supervisor import ProcessGroup, group_members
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
