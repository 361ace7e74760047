"""A pause, on real processes. The lab counts the probes that reach it."""

import time

import pytest

from hopsight.plan.deadlines import CONTROLS_S
from hopsight.status.schema import ProbingRequest
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 8}
MACHINES = {"probers": 2, "analyzers": 1, "stores": 1, "apis": 1}
CUT = {"at": 0, "kind": "cut", "process": "prober-0"}


@pytest.mark.cluster
def test_no_probe_leaves_2_s_after_the_answer_from_a_prober_that_is_cut_off_or_restarts(tmp_path):
    def sent() -> int:
        return cluster.lab.counters().probes_sent

    def ask(action: str) -> None:
        cluster.client.change_probing(ProbingRequest(action=action, by="ada"))

    scenario = Scenario.model_validate({"duration": 1, "fabric": FABRIC, "cluster": MACHINES, "events": [CUT]})
    with Cluster(scenario, tmp_path) as cluster:
        cluster.wait_until_ready()
        cluster._relay.cut("prober-0")  # from the other nodes, but not from the network that it probes
        ask("pause")
        time.sleep(CONTROLS_S)
        at_the_stop = sent()
        cluster.reconnect("prober-0")
        cluster.nodes.restart("prober-1")
        while (tmp_path / "logs" / "prober-1.log").read_text().count("event=started") < 2:
            time.sleep(0.1)
        time.sleep(4)
        assert sent() == at_the_stop > 0 and set(cluster.config.probers) <= cluster.client.status().nodes.keys()
        ask("resume")
        time.sleep(CONTROLS_S)
        assert sent() > at_the_stop
        cluster.wait_until_ready(timeout_s=15)
        assert not cluster.client.alerts().events and not cluster.client.coverage().notices
