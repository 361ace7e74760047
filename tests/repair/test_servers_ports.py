"""Servers whose cabling is not one cable to the listed ToR: two on one ToR, or one to another."""

from pathlib import Path

import numpy as np
import pytest
import yaml

from hopsight.base.config import Probing, Promise
from hopsight.base.repairs import Verification, Work
from hopsight.repair.absences import exposed_places
from hopsight.repair.drains import check_drain
from hopsight.repair.held_back import is_held_back
from hopsight.repair.parts import Parts
from hopsight.repair.recorder import Seen
from hopsight.repair.verify_doubts import doubts_about, matters
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_schema import VerifyRequest
from hopsight.repair.verify_verdict import judge

PORTS = {
    "spine": ["station", "tor", "empty", "other"],
    "tor": ["spine", "two", "two", "bonded", "bonded", "web"],
    "empty": ["spine"],
    "other": ["spine", "db"],
}
HOSTS = {"two": ["10.2.0.1", "10.2.0.2"], "bonded": ["10.2.0.3"], "web": ["10.2.0.4"], "db": ["10.2.1.1"]}


@pytest.fixture
def scene(scene_of, tmp_path: Path):
    switches = [
        {"name": name, "address": f"10.1.0.{number}", "mac": f"02:00:00:00:00:0{number}", "ports": ports}
        | {"mirror": {}, "interfaces": [f"Ethernet{port}" for port in range(len(ports))]}
        for number, (name, ports) in enumerate(PORTS.items(), 1)
    ]
    described = {"switches": switches, "hosts": HOSTS, "probers": {"station": "10.0.0.1"}}
    (file := tmp_path / "topology.yaml").write_text(yaml.safe_dump(described))
    return scene_of(file)


def planned(scene, part: str) -> Verification:
    return plan(VerifyRequest(part=part, by="ada"), scene.wiring, scene.alerts, Promise(), Probing(), 0)


def verdict_with_no_loss(scene, part: str) -> str:
    asked, picture = planned(scene, part), scene.picture
    seen = Seen.at_present(picture, scene.wiring, scene.alerts, [], matters, 14)
    doubts = doubts_about(asked, scene.wiring, seen, picture, scene.alerts, 14)
    return judge(asked, [np.array([[[64_000, 0, 0]]] * len(asked.legs))], ["default"], doubts).verdict


def drain_verdict(scene, part: str) -> str:
    parts = Parts(scene.picture, scene.wiring, scene.alerts)
    return check_drain(scene.labels, parts, {}, scene.wiring.named([part]), 0.5).verdict


def test_a_bond_to_one_tor_never_passes(scene):
    assert [verdict_with_no_loss(scene, host) for host in ("bonded", "two")] == ["unknown", "passed"]


def test_a_bond_to_one_tor_never_passes_whatever_its_bundle_is_called(scene):
    names = scene.fabric.port_name
    names[names.index("Ethernet3 or Ethernet4")] = "to-storage"
    assert verdict_with_no_loss(scene, "bonded") == "unknown"


@pytest.mark.parametrize(
    ("names", "verdict"),
    [
        ("Ethernet3/1 Et4 Eth1/2 ethernet-1/1 e1-1 swp1s0 xe-0/0/1:2 25GE1/0/1 HundredGigE0/0/0/1 1/1/7", "passed"),
        ("server01 PortChannel0001 Port-Channel1 Po1 ae0 bond0 Eth-Trunk1 Bundle-Ether1 Trk1", "unknown"),
    ],
)
def test_only_the_name_of_a_single_port_shows_that_it_is_no_bond(scene, names, verdict):
    row = scene.fabric.port_name.index("Ethernet5")
    for name in names.split():
        scene.fabric.port_name[row] = name
        assert verdict_with_no_loss(scene, "web") == verdict, name


def test_a_chips_alert_affects_only_the_servers_whose_traffic_can_cross_it(scene):
    def affected(chip: int) -> list[str]:
        places = exposed_places(scene.alert("tor", chip=chip), scene.wiring)
        return sorted(scene.wiring.hosts[host] for host in scene.wiring.hosts_behind(places)[0])

    scene.fabric.port_chip[scene.fabric.port_name.index("Ethernet5")] = 1
    assert (affected(1), affected(0)) == (["web"], ["bonded", "two", "web"])


def test_nothing_reassures_about_a_server_that_is_seen_under_another_tor(scene):
    assert (drain_verdict(scene, "tor:Ethernet1"), verdict_with_no_loss(scene, "other:db")) == ("safe", "passed")
    scene.notice("host_moved", "tor", "db")
    assert (drain_verdict(scene, "tor:Ethernet1"), verdict_with_no_loss(scene, "other:db")) == ("unknown", "unknown")


def test_a_page_stays_held_back_once_its_link_has_left_the_topology(scene):
    scene.alert("tor", peer="former-spine", at=10)
    assert is_held_back(scene.alerts.last["tor"], scene.wiring, [Work(switch="former-spine", peer="tor", by="", at=0)])
