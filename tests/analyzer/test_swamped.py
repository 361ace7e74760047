"""Real processes, one of which cannot catch up with its copies."""

import os
import time
from collections.abc import Callable

import pytest

from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 4, "tors_per_pod": 25, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 200}
CLUSTER = {"probers": 1, "analyzers": 2, "stores": 1, "apis": 1}
SCENARIO = {"duration": 60, "fabric": FABRIC, "cluster": CLUSTER}
# A share of the CPU would not do. How much an analyzer needs, and gets between two signals, depends on the machine and
# its load: with too much it keeps up, and with too little it falls silent. This one's queue is 0.8 s long on any.
SLOW_READER = """
import os, sys, time

if sys.orig_argv[3:5] == ["analyzer", "analyzer-1"]:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from hopsight.wire.lab_link import LabReceiver

    def receive_slowly(receiver, receive=LabReceiver.receive):
        if not os.path.exists(os.environ["SWAMPED_WHILE"]):
            return receive(receiver)
        give_up_at = time.monotonic() + 0.1
        while not (packets := receive(receiver)) and time.monotonic() < give_up_at:
            time.sleep(0.001)
        if packets and len(packets.trains):
            time.sleep(max(0, packets.trains["arrived_at"][-1] + 0.8 - time.monotonic()))
        return packets

    LabReceiver.receive = receive_slowly
"""


def wait_for(condition: Callable[[], bool], seconds: float = 20) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


@pytest.mark.cluster
def test_nothing_is_healthy_while_one_capture_is_swamped(tmp_path, tmp_path_factory, monkeypatch):
    hooks = tmp_path_factory.mktemp("hooks")
    (hooks / "sitecustomize.py").write_text(SLOW_READER)
    monkeypatch.setenv("PYTHONPATH", str(hooks), prepend=os.pathsep)
    monkeypatch.setenv("SWAMPED_WHILE", str(swamped := hooks / "swamped"))
    with Cluster(Scenario.model_validate(SCENARIO), tmp_path) as cluster:

        def reasons() -> set[str]:
            return {switch.reason for switch in cluster.client.switches()}

        cluster.wait_until_ready()
        wait_for(lambda: reasons() == {"watched"})
        swamped.touch()
        wait_for(lambda: reasons() == {"mirror_lossy"})
        for _ in range(20):
            assert "watched" not in reasons()
            time.sleep(0.2)
        swamped.unlink()
        wait_for(lambda: reasons() == {"watched"})
