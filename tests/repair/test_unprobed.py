"""A link or a switch that the topology lists, and no probe crosses, counts in every path and drain as unknown."""

import itertools
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import yaml

from hopsight.repair.absences import mitigations
from hopsight.repair.wiring import NotFound, Place, Wiring
from tests.repair.test_between import now
from tests.repair.test_drains import TOPOLOGIES, check

BUILDINGS = (
    Path(__file__).parents[1] / "samples" / "two-buildings.yaml"
)  # as it was stored before such links were probed
LEAVES = TOPOLOGIES / "two-nics-two-ips.yaml"


@pytest.fixture
def changed(scene_of, tmp_path):
    def scene(file: Path, added: str = "", removed: str = ""):
        """Links are given as A:B. An end that the file lacks is a new host if its name begins with `srv`."""
        described = yaml.safe_load(file.read_text())
        switches = {switch["name"]: switch for switch in described["switches"]}
        for number, link in enumerate(added.split()):
            for near, far in itertools.permutations(link.split(":")):
                if near.startswith("srv"):
                    described["hosts"].setdefault(near, []).append(f"10.9.0.{number + 1}")
                    continue
                new = {"name": near, "address": f"10.9.1.{len(switches)}", "mac": f"02:00:00:00:09:{len(switches):02}"}
                switches.setdefault(near, new | {"mirror": None, "ports": []})["ports"].append(far)
                switches[near].pop("interfaces", None)
        for near, far in (ends for link in removed.split() for ends in itertools.permutations(link.split(":"))):
            switches[near]["ports"].remove(far)
        (tmp_path / "t.yaml").write_text(yaml.safe_dump(described | {"switches": [*switches.values()]}))
        return scene_of(tmp_path / "t.yaml")

    return scene


def test_a_drain_that_takes_the_last_link_between_two_buildings_is_unsafe(scene_of):
    scene = scene_of(BUILDINGS)
    for parts, beside in (
        ("a-spine1 b-spine2", ""),
        ("b-spine2", "a-spine1"),
        ("a-spine1", "b-spine2:a-spine2"),
        ("a-spine*:b-spine*", ""),
    ):
        assert check(scene, parts, beside).answer.endswith("a-tor1 and b-tor1 would have no sound path to each other.")
    scene.alert("b-spine2")
    assert check(scene, "a-spine1").verdict == "unsafe"


@pytest.mark.parametrize("part", ["a-spine1", "a-spine1:a-tor1", "a-spine1:b-spine1", "b-spine1:port?1"])
def test_one_that_leaves_only_links_that_are_not_probed_is_unknown(scene_of, part):
    assert check(scene_of(BUILDINGS), part).verdict == "unknown"


def test_a_pattern_means_such_links_too_and_verify_says_that_it_cannot_test_them(scene_of):
    wiring = scene_of(BUILDINGS).wiring
    assert Place("a-spine1", "b-spine1") in wiring.named(["b-spine1:*"])
    with pytest.raises(NotFound, match="is in the topology, but no probe is aimed at it"):
        wiring.named_and_probed("a-spine1:b-spine1")


def test_the_paths_between_two_buildings_are_found_and_never_clear(scene_of):
    found = now(scene := scene_of(BUILDINGS), "a1 b1")
    assert (found.verdict, found.switches, found.links, found.floor) == ("unknown", 6, 6, 1)
    assert "a-spine1:b-spine1" in found.answer
    assert [now(scene, hosts).verdict for hosts in ("a1 a3", "a1")] == ["clear", "unknown"]
    scene.alert("a-spine1")
    assert ((found := now(scene, "a1 b1")).verdict, found.events[0].switch) == ("maybe", "a-spine1")


def test_hosts_that_no_link_joins_are_not_clear_unless_they_share_another_fabric(changed):
    apart = "a-spine1:b-spine1 a-spine2:b-spine2"
    scene = changed(BUILDINGS, "srv1:a-tor1 srv1:b-tor1 srv2:a-tor2 srv2:b-tor2", removed=apart)
    assert (found := now(scene, "a1 b1")).verdict == "unknown" and "no path between a1 and b1" in found.answer
    assert now(scene, "srv1 srv2 a1").verdict == "clear"


def test_a_peer_link_counts_only_for_the_traffic_that_can_cross_it(changed):
    scene = changed(BUILDINGS, "a-tor1:a-tor2", removed="a-spine1:b-spine1 a-spine2:b-spine2")
    assert [now(scene, hosts).verdict for hosts in ("a1 a3", "a1 a2", "b1 b3")] == ["unknown", "clear", "clear"]
    assert [check(scene, part).verdict for part in ("a-spine1", "a-tor1:a-tor2")] == ["safe", "unknown"]


def test_a_rack_whose_uplinks_are_shut_may_live_on_its_peer_link(scene_of):
    scene = scene_of("two-ips-peer-link.yaml")
    assert check(scene, "leaf2:spine1").verdict == "safe"
    for place in scene.wiring.named(["leaf1:spine*"]):
        scene.notice("link_shut", *place)
    scene.ages_s["leaf1:srv*"] = np.inf
    assert check(scene, "leaf2:spine1").verdict == "unknown"


def test_a_switch_behind_a_rack_keeps_its_servers(changed):
    scene = changed(LEAVES, "annex:leaf1 srv9:annex srv1-1:annex")
    verdicts = [check(scene, part).verdict for part in ("leaf1", "annex", "annex:leaf1", "annex:srv9", "spine1")]
    assert verdicts == ["unsafe", "unsafe", "unsafe", "unsafe", "safe"]
    assert [now(scene, hosts).verdict for hosts in ("srv1-1", "srv1-2")] == ["unknown", "clear"]
    scene.labelled["team=x"] = ["srv9"]
    assert scene.labels.among(*scene.wiring.hosts_behind([Place("leaf1")])) == {"team=x": 1}
    assert not scene.labels.among(*scene.wiring.hosts_behind([Place("leaf3")]))


def test_a_fault_on_the_way_to_it_is_on_its_servers_paths(changed):
    (scene := changed(LEAVES, "annex:leaf3 srv9:annex")).alert("leaf3")
    assert now(scene, "srv1-1 srv9").verdict == "maybe"


def test_one_that_hangs_from_two_racks_is_not_known_to_keep_the_other(changed):
    scene = changed(LEAVES, "annex:leaf1 annex:leaf3 srv9:annex")
    assert [check(scene, part).verdict for part in ("leaf1", "leaf2", "spine1")] == ["unknown", "safe", "safe"]


def test_a_servers_port_on_a_probers_tor_is_not_dropped_from_a_drain(changed):
    scene = changed(TOPOLOGIES / "prober-under-leaf.yaml", "srv9:leaf1 srv9:leaf2 srv9:leaf3")
    assert [check(scene, part).verdict for part in ("leaf2:srv9", "leaf[1-2]:srv9")] == ["safe", "unknown"]


def test_a_spine_with_one_link_down_and_one_to_the_other_building_is_not_mitigated(scene_of):
    (scene := scene_of(BUILDINGS)).alert("a-spine1")
    scene.notice("unreachable", "a-spine1")
    scene.ages_s["a-spine1"] = np.inf
    scene.notice("link_shut", "a-spine1", "a-tor1")
    assert Wiring(scene.fabric).unprobed.neighbours_of(scene.fabric.number["a-spine1"]) == {"b-spine1"}
    assert not mitigations(scene.picture, scene.wiring, scene.alerts)


def test_a_topology_that_an_earlier_release_stored_vouches_for_no_such_path(scene_of):
    scene = scene_of(BUILDINGS)
    scene.fabric = replace(scene.fabric, unprobed_switches=[], unprobed_interfaces=[], unprobed_peers=[])
    scene.wiring = Wiring(scene.fabric)
    for found in (now(scene, "a1 a3"), check(scene, "a-spine1 b-spine2")):
        assert found.verdict == "unknown" and "Apply the topology again" in found.answer


@pytest.mark.parametrize("others", ["spine1 spine2", "annex annex2"])
def test_an_earlier_releases_topology_vouches_for_no_server_that_may_have_a_port_which_is_not_probed(
    scene_of, tmp_path, others
):
    described = yaml.safe_load(LEAVES.read_text())
    switches = {switch["name"]: switch | {"interfaces": []} for switch in described["switches"]}
    for number, name in enumerate(sorted({*others.split()} - {*switches})):
        own = {"address": f"10.9.1.{number + 1}", "mac": f"02:00:00:00:09:0{number}", "mirror": None}
        switches[name] = own | {"name": name, "ports": ["leaf3"]}
        switches["leaf3"]["ports"].append(name)
    for name in (*others.split(), "leaf1"):
        switches[name]["ports"].append("srv9")
    described["hosts"]["srv9"] = ["10.9.0.2", "10.9.0.1", "10.9.0.1"][:: -1 if "spine" in others else 1]
    (tmp_path / "t.yaml").write_text(yaml.safe_dump(described | {"switches": [*switches.values()]}))
    scene = scene_of(tmp_path / "t.yaml")
    assert now(scene, "srv9 srv1-1").verdict == "unknown"
    scene.fabric = replace(scene.fabric, unprobed_switches=[], unprobed_interfaces=[], unprobed_peers=[])
    scene.wiring = Wiring(scene.fabric)
    assert (found := now(scene, "srv9 srv1-1")).verdict == "unknown" and "Apply the topology again" in found.answer


@pytest.mark.parametrize("seed", range(20))
def test_the_ways_over_any_further_links_are_those_of_a_plain_search(changed, seed):
    random, names = np.random.default_rng(seed), [*(f"leaf{n}" for n in "1234"), "spine1", "spine2"]
    pairs = [*itertools.combinations(names[:4], 2), names[4:]]
    unprobed = changed(LEAVES, " ".join(":".join(pair) for pair in pairs if random.random() < 0.3)).wiring.unprobed
    ends, racks = [*map(tuple, unprobed.ends.T.tolist())], random.choice(np.flatnonzero(unprobed.has_hosts), 3, False)
    has_link, is_taken = random.random(len(ends)) < 0.8, random.random(len(ends)) < 0.2

    def shortest(start: int, goal: int, links: list[int]) -> list[frozenset[int]]:
        ways = [(start, frozenset[int]())]
        while ways and not any(here == goal for here, _ in ways):
            ways = [(sum(ends[n]) - at, own | {n}) for at, own in ways for n in links if at in ends[n] and n not in own]
        return [own for here, own in ways if here == goal]

    def relies(start: int, goal: int) -> bool:
        ways = shortest(start, goal, np.flatnonzero(has_link).tolist())
        unsure, taken = [max(way) >= unprobed.first for way in ways], [is_taken[[*way]].any() for way in ways]
        is_direct = any(len(way) == 1 for way in ways) and any(unsure)  # such a link is judged by itself
        return any(unsure) and any(taken) and all(np.logical_or(unsure, taken)) and not is_direct

    ways = [way for pair in itertools.combinations(racks, 2) for way in shortest(*pair, [*range(len(ends))])]
    assert set().union(*ways) <= set(np.flatnonzero(unprobed.links_among(racks)).tolist())
    if any(relies(*pair) for pair in itertools.combinations(racks, 2)):
        assert unprobed.relying(racks, has_link, is_taken)
