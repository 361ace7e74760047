"""A class of traffic is added to the configuration, and the nodes are restarted one at a time."""

import signal
import time
from contextlib import closing
from pathlib import Path

import pytest

from hopsight.base.config import Probing
from hopsight.cluster.liveness import HEARTBEAT_S, LIVE_S
from hopsight.cluster.messages import LOCALIZER, PROBER
from hopsight.cluster.node import Node
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.fleet.growth import grown_scenario
from hopsight_lab.fleet.plan import FleetPlan
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import CLASSES


@pytest.mark.parametrize(("classes", "live"), [({"default": CLASSES["default"]}, ["prober-0"]), (CLASSES, [])])
def test_only_nodes_with_the_same_classes_hear_each_other(tmp_path: Path, monkeypatch, classes, live) -> None:
    """Nodes' counts are laid out by class. Read by other classes they give false rates, or a healthy that no probe of
    the class has earned, or an error at every message."""
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    with closing(Ports()) as ports:
        machines = {"edges": ["127.9.0.1", "127.9.0.2"], "stores": ["127.9.1.1"] * 3, "api": "127.9.2.1"}
        fields = {"scenario": grown_scenario(2, 1, 20, 30, 2, 15, 1), "zero": 0, "secret": "s" * 16, "token": "t"}
        plan = FleetPlan.model_validate(fields | machines | {"first_port": ports.take()})
        config = plan.write_config(tmp_path, "127.9.0.1")
        config.topology.write_text(topology_of(plan.scenario).model_dump_json())
        restarted = Node(config.model_copy(update={"probing": Probing(classes=classes)}), PROBER, "prober-0")
        with (
            closing(restarted.transport) as prober,
            closing(Node(config, LOCALIZER, "analyzer-0").transport) as localizer,
        ):
            until = time.monotonic() + LIVE_S
            while time.monotonic() < until:
                prober.collect(), localizer.collect()
                time.sleep(HEARTBEAT_S / 10)
            assert localizer.live(PROBER) == live
