"""How many localizers a machine runs, and on which ports."""

import os
from pathlib import Path

import pytest

from hopsight.base.config import Config, Service
from hopsight.base.inputs import BadInput
from hopsight.localizer.machine import processes, take_unlisted_port
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 50, "tors_per_pod": 48, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 1}


@pytest.fixture
def config(tmp_path: Path) -> Config:
    """2,506 switches and one analyzer, whose section lists no further localizers."""
    fields = {"duration": 1, "fabric": FABRIC, "cluster": {"analyzers": 1}, "probing": {"cell_size": 1000}}
    config = Cluster(Scenario.model_validate(fields), tmp_path).config
    assert len(config.localizers) == 3, "a drill lists as many as are needed"
    analyzer = config.analyzers["analyzer-0"]
    analyzer.localizer, analyzer.more_localizers = Service(listen="0.0.0.0:7402", advertise="192.0.2.1:7402"), None
    return config


@pytest.mark.parametrize(("cores", "wanted"), [(16, 3), (4, 2), (1, 1)])
def test_a_machine_runs_the_localizers_that_the_fabric_needs_and_its_cores_allow(config, monkeypatch, cores, wanted):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(cores))
    assert processes(config, "analyzer-0") == wanted


def test_a_machine_opens_no_port_beside_a_list_or_behind_a_mapping(config, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(16))
    analyzer = config.analyzers["analyzer-0"]
    analyzer.localizer.advertise = "192.0.2.1:30000"
    assert processes(config, "analyzer-0") == 1
    analyzer.localizer.advertise, analyzer.more_localizers = None, []
    assert processes(config, "analyzer-0") == 1
    with pytest.raises(BadInput, match="has no port for process 1"):
        take_unlisted_port(config, "analyzer-0/1")


def test_an_unlisted_one_listens_above_the_first(config):
    assert not take_unlisted_port(config, "analyzer-0") and take_unlisted_port(config, "analyzer-0/2")
    assert config.localizers["analyzer-0/2"] == Service(listen="0.0.0.0:7602", advertise="192.0.2.1:7602")
