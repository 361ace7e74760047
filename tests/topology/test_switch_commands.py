"""What `mirror-config` prints is loaded with a switch's full rights, and its names may come from an inventory."""

from pathlib import Path

import pytest
import yaml
from typer.testing import CliRunner

from hopsight.base.inputs import BadInput
from hopsight.cli.main import app


def commands(folder: Path, prober: str = "10.0.0.1", **fields: object) -> str:
    spine = {"name": "spine", "address": "10.1.0.1", "mac": "02:00:0a:01:00:01", "mirror": {"erspan": 1}}
    spine |= {"ports": ["station", "tor"], "interfaces": ["Ethernet1/1", "Port-Channel2.10"]} | fields
    tor = {"name": "tor", "address": "10.1.0.2", "mac": "02:00:0a:01:00:02", "mirror": None, "ports": ["spine", "web"]}
    described = {"probers": {"station": prober}, "hosts": {"web": ["10.2.0.1"]}, "switches": [spine, tor]}
    (file := folder / "topology.yaml").write_text(yaml.safe_dump(described))
    arguments = ["mirror-config", "spine", "--to", "192.0.2.1", "--os", "eos", "--topology", str(file)]
    return CliRunner().invoke(app, arguments, catch_exceptions=False).stdout


def test_ordinary_names_are_printed(tmp_path: Path) -> None:
    assert "source Port-Channel2.10 rx ip access-group" in commands(tmp_path)


@pytest.mark.parametrize("name", ["Ethernet2 rx\nusername mallory privilege 15 nopassword\n!", "Ethernet2 both !"])
def test_an_interfaces_name_adds_no_command_and_takes_away_no_filter(tmp_path: Path, name: str) -> None:
    with pytest.raises(BadInput, match=r"switches\.spine\.interfaces"):
        commands(tmp_path, interfaces=["Ethernet1", name])


def test_nor_does_an_address(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match=r"switches\.spine\.address"):
        commands(tmp_path, address="10.1.0.1\nusername mallory nopassword")
    with pytest.raises(BadInput, match=r"probers\.station"):
        commands(tmp_path, prober="10.0.0.1 any\n   5 permit ip any any\n!")


def test_a_port_without_a_name_is_not_left_out_of_the_session_in_silence(tmp_path: Path) -> None:
    """`import-containerlab` writes one for the prober that it adds, and every probe comes in by that port."""
    with pytest.raises(BadInput, match=r"switches\.spine\.interfaces: .* station"):
        commands(tmp_path, interfaces=["", "Ethernet2"])
