"""The commands that deploy/README.md gives."""

import re
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from hopsight.cli.main import app
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

DEPLOY = Path(__file__).parents[2] / "deploy"


def test_the_pilots_first_commands_run_as_written(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, small_scenario: Scenario
) -> None:
    monkeypatch.chdir(shutil.copytree(DEPLOY, tmp_path / "deploy"))
    Path("topology.yaml").write_text(topology_of(small_scenario).model_dump_json())
    pilot = (DEPLOY / "README.md").read_text().partition("## 1.")[2].partition("## 2.")[0]
    commands = re.findall(r"`hopsight ((?:check|plan)[^`]*)`", pilot)
    assert [CliRunner().invoke(app, command, catch_exceptions=False).exit_code for command in commands] == [0, 0]
