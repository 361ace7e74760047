"""The commands that deploy/README.md gives."""

import re
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from hopsight.base.config import load_config
from hopsight.base.inputs import BadInput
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


def test_a_new_cluster_is_not_founded_on_a_port_that_hosts_give_to_their_own_connections(tmp_path: Path) -> None:
    shipped = (DEPLOY / "hopsight.yaml").read_text().replace("/var/lib/hopsight", "state")
    command = ["found-ledger", "store-0", "--config", str(file := tmp_path / "hopsight.yaml")]
    file.write_text(re.sub(r"  port: .*\n", "", shipped))
    assert load_config(file).probing.port == 47011  # a cluster that runs on such a file keeps its port
    with pytest.raises(BadInput, match=r"probing\.port: is needed for a new cluster"):
        CliRunner().invoke(app, command, catch_exceptions=False)
    assert not (tmp_path / "state").exists()
    file.write_text(shipped)
    assert load_config(file).probing.port < 32768
    assert CliRunner().invoke(app, command, catch_exceptions=False).exit_code == 0
