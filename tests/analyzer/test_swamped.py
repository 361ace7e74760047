"""Real processes, one of which is given far less time than its copies take."""

import time
from collections.abc import Callable

import pytest

from hopsight.lab.cluster import Cluster
from hopsight.lab.scenario import Scenario
from hopsight.lab.throttle import throttled

FABRIC = {"pods": 4, "tors_per_pod": 25, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 200}
CLUSTER = {"probers": 1, "analyzers": 2, "stores": 1, "apis": 1}
SCENARIO = {"duration": 60, "fabric": FABRIC, "cluster": CLUSTER}


def wait_for(condition: Callable[[], bool], seconds: float = 20) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


@pytest.mark.cluster
def test_nothing_is_healthy_while_one_capture_is_swamped(tmp_path):
    with Cluster(Scenario.model_validate(SCENARIO), tmp_path) as cluster:

        def reasons() -> set[str]:
            return {switch.reason for switch in cluster.client.switches()}

        cluster.wait_until_ready()
        wait_for(lambda: reasons() == {"watched"})
        with throttled(cluster.nodes, "analyzer", ["analyzer-1"], 0.003):
            wait_for(lambda: reasons() == {"mirror_lossy"})
            for _ in range(20):
                assert "watched" not in reasons()
                time.sleep(0.2)
        wait_for(lambda: reasons() == {"watched"})
