"""Paths, drains and verifications where there are several fabrics, and links between them."""

import numpy as np
import pytest
import yaml

from hopsight.api.web.maps import map_of
from hopsight.base.config import Probing, Promise
from hopsight.base.records import Reason
from hopsight.repair.recorder import Seen
from hopsight.repair.verify_doubts import doubts_about, matters
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_schema import VerifyRequest
from hopsight.repair.verify_verdict import judge
from tests.repair.test_between import now
from tests.repair.test_drains import TOPOLOGIES, check

BUILDINGS, FRONT_AND_BACK = "fleets/two-buildings.yaml", "fleets/front-and-back.yaml"


@pytest.mark.parametrize(
    "parts, beside", [("a-spine*:b-spine*", ""), ("a-spine1 b-spine2", ""), ("a-spine1:b-spine1", "b-spine2:a-spine2")]
)
def test_a_drain_of_both_links_between_two_buildings_is_unsafe(scene_of, parts, beside):
    assert check(scene_of(BUILDINGS), parts, beside).verdict == "unsafe"


@pytest.mark.parametrize("part", ["a-spine1", "a-spine1:b-spine1", "b-spine1:port?1"])
def test_a_drain_of_one_is_safe_only_while_the_other_is_seen_to_be_sound(scene_of, part):
    found = check(scene := scene_of(BUILDINGS), part)
    assert found.verdict == "safe" and "keep 1 of the 2 links between them" in found.answer
    assert "no path that is in use" not in found.answer and check(scene, part, least=0.6).verdict == "unsafe"
    scene.ages_s["a-spine2:b-spine2"] = np.inf
    assert check(scene, part).verdict == "unknown"
    scene.notice("unreachable", "a-spine2", "b-spine2")
    assert check(scene, part).verdict == "unsafe"
    (scene := scene_of(BUILDINGS)).alert("b-spine2", peer="a-spine2")
    assert check(scene, part).verdict == "unsafe"


def test_a_drain_does_not_rely_on_a_building_that_is_not_watched(scene_of):
    scene = scene_of(BUILDINGS)
    scene.reasons = {name: Reason.not_probed for name in scene.fabric.names if name.startswith("b-")}
    assert check(scene, "a-spine1").verdict == "unknown"
    assert "in the fabric of prober-1" in scene.picture.blindness[0] and not scene.picture.blind
    assert [now(scene, hosts).verdict for hosts in ("a1 a3", "a1 b1")] == ["clear", "unknown"]


def test_a_rack_must_keep_a_shortest_way_to_the_other_building(scene_of):
    assert check(scene_of(BUILDINGS), "a-spine1:a-tor1").verdict == "safe"
    assert check(scene_of(BUILDINGS), "a-spine1:a-tor1", "a-spine2:b-spine2").verdict == "unknown"


def test_the_paths_between_two_buildings_are_clear_only_while_their_links_are_measured(scene_of):
    found = now(scene := scene_of(BUILDINGS), "a1 b1")
    assert (found.verdict, found.switches, found.links) == ("clear", 6, 6)
    scene.ages_s["a-spine1:b-spine1"] = np.inf
    assert [now(scene, hosts).verdict for hosts in ("a1 b1", "a1", "a1 a3")] == ["unknown", "unknown", "clear"]
    scene.alert("b-spine1", peer="a-spine1")
    assert [now(scene, hosts).verdict for hosts in ("a1 b1", "a1 a3")] == ["maybe", "clear"]


def test_paths_between_buildings_are_not_clear_while_a_link_passes_nothing_since_it_may_be_dead(scene_of):
    (scene := scene_of(BUILDINGS)).notice("unreachable", "a-spine1", "b-spine1")
    assert [now(scene, hosts).verdict for hosts in ("a1 b1", "a1 a3")] == ["unknown", "clear"]
    scene.notice("unreachable", "a-spine2", "b-spine2")
    assert "has or had a shut link" in now(scene, "a1 b1").answer


@pytest.mark.parametrize("switch", ["spine1", "p1-spine2", "rail0"])
def test_one_question_covers_a_hosts_front_and_back_end(scene_of, switch):
    found = now(scene := scene_of(FRONT_AND_BACK), "gpu1 gpu8")
    assert (found.verdict, found.nics) == ("clear", 10)
    scene.alert(switch)
    assert (found := now(scene, "gpu1 gpu8")).verdict in ("maybe", "network") and found.events[0].switch == switch


def test_a_servers_other_fabrics_do_not_stand_in_for_its_front_end(scene_of):
    scene = scene_of(FRONT_AND_BACK)
    assert "no port left in the fabric of prober-0" in check(scene, "tor1").answer
    assert [check(scene, parts).verdict for parts in ("rail0", "p0-leaf1", "rail*")] == ["safe", "safe", "unknown"]


def test_each_fabric_has_its_own_top(scene_of):
    assert [check(scene_of(FRONT_AND_BACK), parts).racks_affected for parts in ("border1", "p0-spine1")] == [2, 2]


def test_a_link_between_buildings_can_be_verified_and_is_drawn(scene_of):
    scene = scene_of(BUILDINGS)
    asked = plan(VerifyRequest(part="b-spine1:a-spine1", by="ann"), scene.wiring, scene.alerts, Promise(), Probing(), 0)
    assert [leg.name for leg in asked.legs if leg.kind == "link"] == ["a-spine1:b-spine1"]
    assert "a-spine2:b-spine2" in [link.part for link in map_of(scene.wiring, "", {}).links]


def test_a_bundle_between_buildings_counts_as_one_seen_cable(scene_of, tmp_path):
    described = yaml.safe_load((TOPOLOGIES / BUILDINGS).read_text())
    for switch in (switch for switch in described["switches"] if "spine" in switch["name"]):
        switch["ports"].append(switch["ports"][1])
    (file := tmp_path / "t.yaml").write_text(yaml.safe_dump(described))
    assert check(scene_of(file), "a-spine1").verdict == now(scene_of(file), "a1 b1").verdict == "unknown"


def test_an_underlay_counts_its_leaves_paths(scene_of):
    scene = scene_of("fleets/underlay.yaml")
    assert [check(scene, parts).verdict for parts in ("spine1", "spine[1-2]")] == ["safe", "unsafe"]


def test_no_drain_of_an_underlays_leaf_is_safe_since_its_servers_are_not_listed(scene_of):
    scene = scene_of("fleets/underlay.yaml")
    assert [check(scene, parts).verdict for parts in ("leaf1", "leaf1:spine1")] == ["unknown", "safe"]
    assert scene.wiring.lists_no_servers.all() and not scene_of(FRONT_AND_BACK).wiring.lists_no_servers.any()


def test_the_loss_that_a_verification_gives_for_a_link_between_buildings_is_of_two_round_trips(scene_of):
    scene = scene_of(BUILDINGS)
    asked = plan(VerifyRequest(part="b-spine1:a-spine1", by="ann"), scene.wiring, scene.alerts, Promise(), Probing(), 0)
    seen = Seen.at_present(scene.picture, scene.wiring, scene.alerts, [], matters, 14)
    doubts = doubts_about(asked, scene.wiring, seen, scene.picture, scene.alerts, 14)
    counts = np.array([[[8000, 160 * bool(leg.name), 160 * bool(leg.name)]] for leg in asked.legs])
    assert "there and back twice" in judge(asked, [counts], ["default"], doubts).answer


def test_between_is_not_clear_across_a_link_on_which_a_pause_would_not_be_seen(scene_of):
    scene, hosts = scene_of(BUILDINGS), scene_of(BUILDINGS).wiring.hosts
    across, within = f"{hosts[0]} {hosts[-1]}", f"{hosts[0]} {hosts[1]}"
    assert now(scene, across).verdict == now(scene, within, has_lossless=True).verdict == "clear"
    found = now(scene, across, has_lossless=True)
    assert found.verdict == "unknown" and "A pause of a lossless class would not be seen on a-spine" in found.answer


def test_between_is_not_clear_of_pauses_for_a_host_above_the_racks(scene_of):
    scene = scene_of("prober-under-leaf.yaml")
    assert "would not be seen on leaf1:srv1-1." in now(scene, "srv1-1 srv2-1", has_lossless=True).answer
