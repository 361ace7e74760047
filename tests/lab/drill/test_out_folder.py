"""A drill replaces an earlier record, and nothing else."""

import json
from pathlib import Path

import pytest
import yaml
from typer.testing import CliRunner

from hopsight.base.inputs import BadInput
from hopsight.cli.main import app
from hopsight_lab.drill import runner

TOPOLOGY = Path(__file__).parents[3] / "drills" / "topologies" / "empty-rack.yaml"


@pytest.fixture(autouse=True)
def without_a_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(runner._Drill, "run", lambda self: self._cluster._ports.close())
    monkeypatch.setattr("hopsight_lab.cli.drill.verdict", lambda out: None)
    monkeypatch.setattr("signal.signal", lambda *_: None)


def drill(folder: Path, out: Path, **fields: object) -> None:
    scenario = {"duration": 1, "fabric": {"file": "topology.json"}} | fields
    (folder / "mine.yaml").write_text(yaml.safe_dump(scenario))
    result = CliRunner().invoke(app, ["drill", str(folder / "mine.yaml"), "--out", str(out)], catch_exceptions=False)
    assert (result.exit_code, result.stderr) == (0, "")


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    described = yaml.safe_load(TOPOLOGY.read_text().replace("prober-0", "station"))
    (tmp_path / "topology.json").write_text(json.dumps(described))
    return tmp_path


def test_the_users_own_topology_and_logs_are_left_alone(folder: Path) -> None:
    (folder / "logs").mkdir()
    (folder / "logs" / "backup.log").write_text("mine")
    before = {file: file.read_text() for file in (folder / "topology.json", folder / "logs" / "backup.log")}
    with pytest.raises(BadInput, match=r"topology\.json"):
        drill(folder, folder)
    assert {file: file.read_text() for file in before} == before


def test_a_record_is_replaced(folder: Path) -> None:
    for seed in (1, 2):
        drill(folder, folder / "record", seed=seed)
    assert yaml.safe_load((folder / "record" / "scenario.yaml").read_text())["seed"] == 2


def test_a_scenario_for_the_simulator_gets_one_line(folder: Path) -> None:
    with pytest.raises(BadInput, match="only `hopsight simulate`"):
        drill(folder, folder / "record", events=[{"at": 0, "kind": "flaky", "process": "prober-0"}])
