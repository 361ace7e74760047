"""Each process reads the configuration when it starts, so for a while after a change they may not agree."""

import signal
import time
from contextlib import ExitStack, closing

import pytest

from hopsight.base.config import Config
from hopsight.cluster.liveness import LIVE_S
from hopsight.cluster.messages import ANALYZER, PROBER
from hopsight.cluster.node import Node
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import CLASSES


@pytest.mark.parametrize(
    ("changed", "work_together"),
    [
        pytest.param({"nic_cap": 500}, True, id="a cap"),
        pytest.param({"classes": CLASSES}, False, id="another class"),
        pytest.param({"port": 47012}, False, id="another port"),
    ],
)
def test_nodes_that_would_misread_each_other_ignore_each_other(
    small_scenario, tmp_path, monkeypatch, changed, work_together
):
    """Classes are numbered in every message, and compiled loops index by those numbers unchecked."""
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    (tmp_path / "secret").write_text("sixteen bytes, or a few more")
    (tmp_path / "topology.json").write_text(topology_of(small_scenario).model_dump_json())
    with ExitStack() as stack:
        port = stack.enter_context(closing(Ports())).take
        settings = {
            "topology": tmp_path / "topology.json",
            "path": tmp_path / "secret",
            "secret_file": tmp_path / "secret",
            "probers": {"prober-0": {"mailbox": port(), "replies": 1, "gateway": 1}},
            "analyzers": {"analyzer-0": {"mailbox": port(), "localizer": port(), "capture": 1, "health": 1}},
            "etcd": [1],
            "apis": {"api": {"http": 1}},
        }
        prober = Node(Config.model_validate(settings | {"probing": changed}), PROBER, "prober-0").transport
        stack.callback(prober.close)
        analyzer = Node(Config.model_validate(settings), ANALYZER, "analyzer-0").transport
        stack.callback(analyzer.close)
        deadline = time.monotonic() + (10 if work_together else 2) * LIVE_S
        while not analyzer.live(PROBER) and time.monotonic() < deadline:
            prober.collect(), analyzer.collect(), time.sleep(0.02)
        assert bool(analyzer.live(PROBER)) == work_together
