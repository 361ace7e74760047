"""The shell around a localizer outlives an error in it, and status says so."""

import signal
import sys
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from hopsight.base.records import Coverage
from hopsight.localizer import node, process
from hopsight.status.coverage import Picture, Reading
from hopsight.topology.reload import TopologyWatch
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.fleet.growth import grown_scenario
from hopsight_lab.fleet.plan import FleetPlan
from hopsight_lab.network.clos import topology_of


@pytest.fixture(autouse=True)
def interpreter_as_it_was():
    handler, interval = signal.getsignal(signal.SIGTERM), sys.getswitchinterval()
    yield
    signal.signal(signal.SIGTERM, handler)
    sys.setswitchinterval(interval)


def test_an_error_in_a_decider_starts_it_afresh(tmp_path: Path, monkeypatch) -> None:
    started: list[node.Localizer] = []

    class Unlucky(node.Localizer):
        def tick(self, received, now):
            due = super().tick(received, now)
            started.append(self)
            if len(started) < 3:
                raise ZeroDivisionError
            signal.raise_signal(signal.SIGTERM)
            return due

    monkeypatch.setattr(node, "Localizer", Unlucky)
    with closing(Ports()) as ports:
        machines = {"edges": ["127.9.0.1", "127.9.0.2"], "stores": ["127.9.1.1"] * 3, "api": "127.9.2.1"}
        fields = {"scenario": grown_scenario(2, 1, 20, 30, 2, 15, 1), "zero": 0, "secret": "s" * 16, "token": "t"}
        plan = FleetPlan.model_validate(fields | machines | {"first_port": ports.take()})
        config = plan.write_config(tmp_path, "127.9.0.1")
        config.topology.write_text(topology_of(plan.scenario).model_dump_json())
        process.run(config, "analyzer-0")
    assert len(set(started)) == 3

    fabric = TopologyWatch(config).fabric
    view = Coverage(*np.zeros((2, len(fabric)), np.uint8), nodes={"localizer/analyzer-0": dict(started[-1].counters)})
    (trouble,) = Picture(fabric, Reading(view, 0), [], 0).status("api-0", [], []).troubles
    assert "localizer/analyzer-0" in trouble and "2 so far" in trouble
