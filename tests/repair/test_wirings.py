"""Paths and hosts follow from the wiring, wherever the probers sit."""

import itertools
import re
import weakref
from dataclasses import replace

import numpy as np
import pytest
import yaml

from hopsight.base.config import Probing, Promise
from hopsight.localizer.alerts.naming import Naming
from hopsight.plan.site import Site
from hopsight.repair.paths import Paths
from hopsight.repair.recorder import Seen
from hopsight.repair.wiring import Wiring
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile
from hopsight.topology.shortest import ways_among
from tests.repair.test_between import now
from tests.repair.test_drains import TOPOLOGIES, check


def links_between(wiring, start: int, goal: int) -> set[int]:
    """The links on the shortest ways, found by trying every way, one link longer at a time."""
    ends, ways = [*zip(wiring.lower.tolist(), wiring.upper.tolist(), strict=True)], [(start, frozenset[int]())]
    while not (found := [links for here, links in ways if here == goal]):
        ways = [(sum(own) - here, links | {n}) for here, links in ways for n, own in enumerate(ends) if here in own]
    return set().union(*found)


@pytest.mark.parametrize("file", sorted(file.name for file in TOPOLOGIES.glob("*.yaml")))
def test_the_ways_among_racks_are_those_of_a_plain_search(scene_of, file):
    wiring = scene_of(file).wiring
    for racks in itertools.combinations(np.flatnonzero(wiring.has_hosts).tolist(), 3):
        wanted = set().union(*(links_between(wiring, *pair) for pair in itertools.combinations(racks, 2)))
        assert set(np.flatnonzero(ways_among(wiring, np.array(racks)).has_link).tolist()) == wanted


def test_the_ways_among_racks_are_right_with_more_pods_than_one_search_takes(scene_of):
    found = now(scene_of(pods=70, hosts_per_tor=1), "host-*")
    assert (found.switches, found.links) == (70 * (3 + 2) + 4, 70 * (6 + 4))


@pytest.mark.parametrize("file", ["prober-under-leaf.yaml", "two-probers-each-under-own-leaf.yaml"])
def test_a_probers_leaf_is_no_way_between_two_racks(scene_of, file):
    scene = scene_of(file)
    assert check(scene, "spine2:leaf3", beside="spine2:leaf2").verdict == "safe"
    assert "leaf3 and leaf2 would have no sound path" in check(scene, "spine2:leaf3", beside="spine1:leaf2").answer


def test_a_pod_with_a_prober_keeps_its_share_of_the_spines(scene_of):
    scene = scene_of("probers-in-racks.yaml")
    assert check(scene, "leaf1-1:spine1 leaf1-2:spine3").verdict == "safe"
    assert "would keep 1 sound paths of 4" in check(scene, "leaf1-1:spine* leaf1-2:spine3").answer


def test_traffic_between_the_probers_pods_crosses_the_spines(scene_of):
    scene = scene_of("probers-in-racks.yaml")
    scene.alert("spine1")
    assert [now(scene, hosts).verdict for hosts in ("srv[1-2]-2-1", "srv1-2-1", "srv1-2-*")] == [
        "maybe",
        "maybe",
        "clear",
    ]


def test_racks_with_no_way_left_between_them_are_not_clear(scene_of):
    scene = scene_of(levels=2)
    scene.notice("link_shut", "border-0", "tor-0-0")
    assert now(scene, "tor-0-[0-1]").verdict == "clear"
    scene.notice("link_shut", "border-1", "tor-0-1")
    assert now(scene, "tor-0-[0-1]").verdict == "unknown"


def test_a_glob_means_the_hosts_on_a_probers_tor_too(scene_of):
    scene = scene_of("probers-in-racks.yaml")
    found = now(scene, "srv1-*")
    assert (found.verdict, found.unknown_hosts) == ("unknown", [f"srv1-1-{number}" for number in range(1, 5)])
    scene.alert("tor1-1")
    assert now(scene, "srv1-*").verdict == "network"


def test_a_host_with_one_port_on_a_probers_tor_or_behind_a_rack_is_not_left_out(scene_of, tmp_path):
    described = yaml.safe_load((TOPOLOGIES / "prober-under-leaf.yaml").read_text())
    switches = {switch["name"]: switch for switch in described["switches"]}
    described["hosts"] |= {"both": ["10.9.0.1", "10.9.0.2"], "srv4-9": ["10.9.0.3"]}
    for switch, peer in (("leaf1", "both"), ("leaf2", "both"), ("leaf4", "annex")):
        switches[switch]["ports"].append(peer)
    annex = {"name": "annex", "address": "10.9.1.1", "mac": "02:00:00:00:09:09", "ports": ["leaf4", "srv4-9"]}
    described["switches"].append(annex | {"mirror": None})
    (tmp_path / "t.yaml").write_text(yaml.safe_dump(described))
    scene = scene_of(tmp_path / "t.yaml")
    assert [now(scene, hosts).verdict for hosts in ("both", "srv4-*", "srv4-[1-4]")] == ["unknown", "unknown", "clear"]


def test_a_leaf_that_no_probe_reaches_may_still_be_a_racks_way_out(scene_of):
    scene = scene_of("probers-in-racks.yaml")
    scene.notice("link_shut", "leaf1-2", "tor1-2")
    for switch in ("leaf1-1", "tor1-2"):
        scene.notice("unreachable", switch)
        scene.ages_s[switch] = np.inf
        assert {check(scene, part).verdict for part in ("leaf1-1", "leaf1-1:tor1-2", "tor1-2")} == {"unsafe"}


@pytest.mark.parametrize("switch", ["border-0", "leaf-0-0", "tor-0-0"])
def test_a_switch_that_is_off_below_the_probers_may_be_drained(scene, switch):
    scene.notice("unreachable", switch)
    scene.ages_s[switch] = np.inf
    assert check(scene, switch).verdict == "safe"


@pytest.mark.parametrize(
    ("switch", "peer", "racks"),
    [
        ("leaf1", None, "1"),
        ("spine1", "leaf1", "1"),
        ("leaf1", "spine1", "1"),
        ("spine1", "leaf2", "2"),
        ("spine1", None, "1234"),
    ],
)
def test_the_servers_behind_a_part_are_the_same_with_a_prober_in_a_rack(scene_of, switch, peer, racks):
    scene = scene_of("prober-under-leaf.yaml")
    scene.labelled = {f"rack={rack}": [f"srv{rack}-{n}" for n in "1234"] for rack in "1234"}
    behind = scene.wiring.hosts_behind([scene.wiring.place(switch, peer)])
    assert scene.labels.among(*behind) == {f"rack={rack}": 4 for rack in racks}

    naming, node = Naming(Site.of(scene.fabric, Promise(), Probing(), b"secret")), scene.fabric.number[switch]
    assert naming.servers_of(node, [scene.alert(switch, peer=peer)]) == 4 * len(racks)


def test_a_way_round_by_the_top_switches_is_not_relied_on_between_two_pods(scene):
    """The top switches may be the probers' own, and carry nobody else's traffic."""
    assert check(scene, "leaf-1-0", beside="leaf-0-0").verdict == "safe"
    found = check(scene, "leaf-1-1", beside="leaf-0-0")
    assert (found.verdict, "only by a longer way" in found.answer) == ("unknown", True)


def test_a_server_on_one_border_leaves_every_rack_behind_the_borders(scene):
    fabric = replace(scene.fabric, with_unprobed_hosts=["border-0"])
    wiring, servers = Wiring(fabric), len(scene.wiring.hosts)
    assert len(wiring.hosts_behind([wiring.place("border-1", None)])[0]) == servers
    assert Naming(Site.of(fabric, Promise(), Probing(), b"secret")).servers_below(fabric.number["border-1"]) == servers


def check_servers_behind(fabric, switch: str, count: int, labels: str) -> None:
    """Without labels the same wiring has two readings, so the alert gives no count, and `impact` a range."""
    wiring, naming = Wiring(fabric), Naming(Site.of(fabric, Promise(), Probing(), b"secret"))
    least, most = (sum(map(len, wiring.hosts_behind([wiring.place(switch, None)], it))) for it in (False, True))
    said = naming.servers_below(fabric.number[switch])
    assert (least, most, said) == (count,) * 3 if labels == "labelled" else count in (least, most) and said is None
    assert least < most or labels == "labelled"


def as_labelled(fabric, labels: str):
    bare = replace(fabric, tiers=[f"level {level}" for level in fabric.level], pods=[""] * len(fabric))
    return fabric if labels == "labelled" else bare


@pytest.mark.parametrize("labels", ["labelled", "unlabelled"])
def test_servers_on_every_border_leave_every_rack_behind_the_borders(scene, labels):
    fabric = as_labelled(replace(scene.fabric, with_unprobed_hosts=["border-0", "border-1"]), labels)
    check_servers_behind(fabric, "border-1", len(scene.wiring.hosts), labels)


@pytest.mark.parametrize("labels", ["labelled", "unlabelled"])
def test_a_prober_in_an_empty_rack_puts_no_other_pod_behind_its_leaves(labels):
    described = yaml.safe_load((TOPOLOGIES / "probers-in-racks.yaml").read_text())
    for switch in described["switches"]:
        switch["tier"], pod = re.fullmatch(r"([a-z]+)(\d+).*", switch["name"]).groups()
        switch["pod"] = pod * (switch["tier"] != "spine")
        if described["probers"].keys() & switch["ports"]:
            switch["ports"] = [peer for peer in switch["ports"] if not described["hosts"].pop(peer, None)]
            switch["interfaces"] = []
    fabric = as_labelled(build_fabric(TopologyFile.model_validate(described)), labels)
    check_servers_behind(fabric, "leaf1-1", sum(it.startswith("srv1-") for it in described["hosts"]), labels)


def test_a_wiring_that_was_asked_about_is_freed_without_waiting_for_a_collection(scene):
    wiring = Wiring(scene.fabric)
    Paths(wiring, np.arange(4))
    is_kept = weakref.ref(wiring)
    del wiring
    assert not is_kept()


def test_questions_about_one_picture_share_its_parts_and_a_job_keeps_its_ways(scene, monkeypatch):
    picture, hosts, wiring = scene.picture, np.array([0, len(scene.wiring.hosts) - 1]), scene.wiring
    first, second = (Seen.at_present(picture, wiring, scene.alerts, [], bool, 0).parts for _ in range(2))
    scene.alert(scene.fabric.names[0])
    assert first is second is not Seen.at_present(picture, wiring, scene.alerts, [], bool, 0).parts
    links = Paths(wiring, hosts).has_link
    Paths(wiring, hosts).has_link[:] = False
    monkeypatch.setattr("hopsight.repair.wiring.ways_among", None)
    assert links.any() and (Paths(wiring, hosts).has_link == links).all()
