"""A host's page says what was measured of that host, with its bound, and what is not known."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from hopsight.api.web.schema import HostView
from hopsight.api.web.topology_index import TopologyIndex
from hopsight.api.web.views import Views
from hopsight.base.records import Coverage, Notice
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair import happenings
from hopsight.repair.labels import Labels
from hopsight.repair.slow_racks import SlowRacks
from hopsight.repair.wiring import Wiring
from hopsight.status.coverage import Picture, Reading
from hopsight.topology.load import build_fabric
from hopsight_lab.answers.traffic import with_traffic
from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.network.clos import topology_of
from tests.repair.conftest import Scene

RAILS = Path(__file__).parents[3] / "drills" / "topologies" / "rail-with-spines.yaml"
FABRIC = build_fabric(topology_of(on_topology(RAILS)))


def page_of(views: Views, host: str) -> HostView:
    picture = views.picture
    return views.host(host, Labels(Wiring(picture.fabric), {}), happenings.of_picture(picture, [], 0, 0))


def page(host: str, *notices: Notice, port_floor: float = 0.004, age_s: float = 0) -> HostView:
    floors, port_floors = (np.full(len(FABRIC), floor, np.float32) for floor in (0.0007, port_floor))
    view = Coverage(np.zeros(len(FABRIC), np.uint8), floors, [*notices], port_floors=port_floors)
    picture = Picture(FABRIC, Reading(with_traffic(view, Wiring(FABRIC)), 0), [], age_s)
    return page_of(Views(TopologyIndex(FABRIC), picture, AlertState(), 0), host)


def about_gpu4(kind: str, rail: int = 2) -> Notice:
    return Notice(kind=kind, switch=f"rail{rail}", text="", ports={f"10.1{rail}.0.4": "gpu4"})


def test_a_sound_host_gets_its_bounds_and_what_is_untested_in_place_of_a_no():
    found = page("gpu4")
    assert found.verdict == "clear" and not found.answer.startswith("No.")
    assert "0.07%" in found.answer and "under 0.4%" in found.answer
    assert {nic.floor for nic in found.nics} == {0.004} and any("delay" in text for text in found.untested)


def test_no_bound_is_given_that_was_not_measured():
    assert page("gpu4", port_floor=1).verdict == "unknown"
    assert {nic.floor for nic in page("gpu4", age_s=60).nics} == {1}


@pytest.mark.parametrize("kind", ["last_hop_loss", "host_port_silent", "hosts_off"])
def test_one_bad_port_of_eight_may_be_the_network_and_is_named(kind: str):
    found = page("gpu4", about_gpu4(kind))
    assert found.verdict == "port" and " off" not in found.answer
    assert [(nic.switch, nic.interface, nic.floor) for nic in found.nics if nic.notice] == [("rail2", "port 5", 1)]


def test_a_host_whose_ports_all_pass_nothing_may_be_off():
    found = page("gpu4", *(about_gpu4("hosts_off", rail) for rail in range(8)))
    assert found.verdict == "hosts" and "it is off, or its link is dead" in found.answer


def test_another_hosts_trouble_is_not_this_ones():
    found = page("gpu5", about_gpu4("hosts_off"))
    assert (found.verdict, found.notices) == ("clear", [])


def test_slow_replies_that_a_queue_could_cause_are_not_put_on_the_hosts():
    assert page("gpu4", Notice(kind="slow_replies", switch="rail2", text="")).verdict == "maybe"


def test_a_server_that_is_seen_under_another_tor_is_not_clear():
    found = page("gpu4", Notice(kind="host_moved", switch=FABRIC.names[0], peer="gpu4", text=""))
    assert (found.verdict, [notice.kind for notice in found.notices]) == ("unknown", ["host_moved"])


def page_in(scene: Scene, host: str, others=()) -> HostView:
    return Views(TopologyIndex(scene.fabric), scene.picture, scene.alerts, 0).host(host, scene.labels, others)


def test_a_server_in_a_slow_rack_is_not_clear():
    scene, seconds = Scene(), np.full((2, 6, 1), 0.001)
    seconds[:, 0] = 0.026
    slow = SlowRacks(["storage"]).happenings(scene.fabric, seconds, 0, 0)
    found, other = (page_in(scene, host, slow) for host in ("host-0-0-0", "host-0-1-0"))
    assert (found.verdict, [event.kind for event in found.events], other.verdict) == ("maybe", ["slow_rack"], "clear")


def test_a_server_whose_traffic_can_cross_a_link_that_is_not_probed_is_not_clear():
    found = page_in(Scene(Path(__file__).parents[2] / "samples" / "two-buildings.yaml"), "a1")
    assert found.verdict == "unknown" and "a-spine1:b-spine1" in found.answer


def test_a_server_with_a_port_that_is_not_probed_is_not_clear():
    scene = Scene()
    port = {"unprobed_switches": ["leaf-0-0"], "unprobed_interfaces": ["port 9"], "unprobed_peers": ["host-0-0-0"]}
    scene.fabric = replace(scene.fabric, **port)
    scene.wiring = Wiring(scene.fabric)
    assert (found := page_in(scene, "host-0-0-0")).verdict == "unknown" and "not measured" in found.answer
