"""A server has two NICs, each with its own address. Each of its ports is a part by itself."""

from dataclasses import replace

import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.records import Reason
from hopsight.base.repairs import Work
from hopsight.repair import happenings
from hopsight.repair.held_back import is_held_back
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_schema import VerifyRequest
from hopsight.repair.wiring import Wiring
from hopsight.topology.names import dotted
from tests.repair.test_drains import check, works

HOST = "host-0-0-0"


@pytest.fixture
def ports(scene) -> list[str]:
    scene.fabric = replace(scene.fabric, nic_host=[HOST if it == "host-0-0-1" else it for it in scene.fabric.nic_host])
    scene.wiring = Wiring(scene.fabric)
    return scene.wiring.interfaces("tor-0-0", HOST)


def test_the_maintenance_of_one_holds_back_no_page_for_the_other(scene, ports):
    scene.alert("tor-0-0", at=2e9, peer=HOST, interface=ports[0])
    cases = [works(scene, f"tor-0-0:{name.replace(' ', '?')}") for name in (*ports, HOST)]
    cases.append([Work(switch="tor-0-0", peer=HOST, by="0.2.0", at=0)])
    assert [is_held_back(scene.alerts.last["tor-0-0"], scene.wiring, it) for it in cases] == [True, False, True, True]


def test_one_may_be_drained_unless_the_other_is_faulty(scene, ports):
    one, other = (f"tor-0-0:{port.replace(' ', '?')}" for port in ports)
    assert [check(scene, part).verdict for part in (one, f"tor-0-0:{HOST}")] == ["safe", "unsafe"]
    assert (found := check(scene, one, beside=other)).verdict == "unsafe" and found.already
    scene.alert("tor-0-0", peer=HOST, interface=ports[0])
    assert [check(scene, part).verdict for part in (one, other)] == ["safe", "unsafe"]


def test_each_is_verified_by_itself(scene, ports):
    def tested(name: str) -> list[str]:
        asked = VerifyRequest(part=f"tor-0-0:{name}", by="ada")
        return [leg.name for leg in plan(asked, scene.wiring, scene.alerts, Promise(), Probing(), 0).legs if leg.name]

    assert tested(ports[0]) + tested(ports[1]) == tested(HOST) == [*map(str, scene.wiring.named(tested(HOST)))]
    addresses = scene.fabric.nic_address[[host == HOST for host in scene.fabric.nic_host]]
    assert tested(HOST) == [f"tor-0-0:{HOST}/{dotted(address)}" for address in addresses]


def test_the_timeline_has_its_maintenance_under_the_host(scene, ports):
    (found,) = happenings.of_picture(scene.picture, works(scene, f"tor-0-0:{ports[1].replace(' ', '?')}"), 0, 1)
    assert found.places[0][:2] == ("tor-0-0", HOST)


def test_a_servers_other_tor_is_relied_on_only_if_it_serves_its_hosts(scene):
    scene.fabric = replace(scene.fabric, nic_host=[HOST if it == "host-0-1-0" else it for it in scene.fabric.nic_host])
    scene.wiring, scene.reasons["tor-0-1"] = Wiring(scene.fabric), Reason.last_hop_loss
    scene.notice("last_hop_loss", "tor-0-1", host="host-0-1-2")
    assert check(scene, f"tor-0-0:{HOST}").verdict == "safe"
    scene.notice("last_hop_loss", "tor-0-1")
    assert check(scene, f"tor-0-0:{HOST}").verdict == "unknown"
    scene.notices, scene.reasons["tor-0-1"] = [], Reason.loss_not_located
    assert check(scene, f"tor-0-0:{HOST}").verdict == "unknown"


def test_a_ports_maintenance_does_not_pass_to_a_server_that_comes_to_have_its_ports(scene, ports):
    begun = works(scene, f"tor-0-0:{ports[0].replace(' ', '?')}")
    others = ["other" if it == HOST else it for it in scene.fabric.nic_host]
    scene.alert("tor-0-0", at=2e9, peer="other", interface=ports[0])
    assert not is_held_back(scene.alerts.last["tor-0-0"], Wiring(replace(scene.fabric, nic_host=others)), begun)


def test_the_maintenance_of_the_whole_server_is_stored_as_the_last_release_reads_it(scene, ports):
    assert [work.peer for work in works(scene, f"tor-0-0:{HOST}")] == [HOST]


@pytest.mark.parametrize(("alerted", "is_held"), [(0, False), (1, True)])
def test_a_ports_maintenance_still_holds_its_own_alert_back_once_the_port_has_left_the_topology(
    scene, scene_of, ports, alerted, is_held
):
    ports = [scene_of().wiring.interfaces("tor-0-0", host)[0] for host in (HOST, "host-0-0-1")]  # the second leaves
    begun = works(scene, f"tor-0-0:{ports[1].replace(' ', '?')}")
    scene.alert("tor-0-0", at=2e9, peer=HOST, interface=ports[alerted])
    assert is_held_back(scene.alerts.last["tor-0-0"], scene_of().wiring, begun) == is_held
