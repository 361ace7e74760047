"""A drain is safe only if every rack and server that it touches keeps enough of what is sound, in service and seen."""

import itertools
from pathlib import Path

import numpy as np
import pytest
import yaml

from hopsight.base.records import Reason
from hopsight.base.repairs import Work
from hopsight.repair.absences import absences, mitigations
from hopsight.repair.drain_schema import DrainReport
from hopsight.repair.drains import check_drain
from hopsight.repair.held_back import is_held_back
from hopsight.repair.parts import Parts
from hopsight.repair.remains import Remains
from hopsight.repair.wiring import NotFound, Place
from hopsight.topology.tiers import tiers_of

TOPOLOGIES = Path(__file__).parents[2] / "drills" / "topologies"


def works(scene, parts: str, at: float = 0) -> list[Work]:
    return [Work(switch=place.switch, peer=place.peer, by="", at=at) for place in scene.wiring.named(parts.split())]


def check(scene, parts: str, beside: str = "", least: float = 0.5, since: float = -np.inf) -> DrainReport:
    absent = absences(known := Parts(scene.picture, scene.wiring, scene.alerts), reserved := works(scene, beside))
    return check_drain(scene.labels, known, absent, scene.wiring.named(parts.split()), least, since, works=reserved)


def test_a_link_has_one_name_from_either_end_and_by_its_interface(scene):
    (interface,) = scene.wiring.interfaces("tor-0-1", "leaf-0-0")
    names = ["leaf-0-0:tor-0-1", "tor-0-1:leaf-0-0", f"tor-0-1:{interface}", "leaf-0-0:tor-*-1"]
    assert scene.wiring.named(names) == [Place("leaf-0-0", "tor-0-1")]
    assert len(scene.wiring.named(["leaf-[0-1]-0", "spine-*"])) == 6
    for wrong in ("leaf-9", "leaf-[0-2]-0", "leaf-0-0:tor-1-0", "border-0:prober-0", "", ":"):
        with pytest.raises(NotFound):
            scene.wiring.named([wrong])


def test_the_count_of_paths_is_that_of_a_plain_search(scene):
    fabric, links = scene.fabric, [*map(scene.wiring.place_of_link, range(len(scene.wiring.lower)))]

    def count(switch: int, without: tuple[Place, ...]) -> int:
        ways = (
            n
            for n in fabric.above[switch]
            if {Place(fabric.names[n]), Place(fabric.names[n], fabric.names[switch])}.isdisjoint(without)
        )
        return sum(count(upper, without) for upper in ways) if fabric.level[switch] else 1

    for without in itertools.combinations([*map(Place, fabric.names[: fabric.first_tor]), *links], 2):
        is_there = np.ones(len(fabric) + len(links) + len(fabric.nic_host), bool)
        is_there[[at for place in without for at in scene.wiring.positions(place)]] = False
        found = Remains(scene.wiring, *tiers_of(scene.wiring), is_there).paths[fabric.first_tor :].tolist()
        assert found == [count(tor, without) for tor in range(fabric.first_tor, len(fabric))]


def test_a_bad_cable_may_be_drained_while_its_twin_is_sound(scene):
    scene.alert("tor-0-1", peer="leaf-0-0")
    found = check(scene, "leaf-0-0:tor-0-1")
    assert (found.verdict, [dict(rack) for rack in found.racks]) == (
        "safe",
        [{"rack": "tor-0-1", "paths": 4, "of": 8, "uplinks": 1, "of_uplinks": 2}],
    )
    assert "Load is not measured" in found.answer


def test_a_racks_last_uplink_is_unsafe_whatever_took_the_other(scene_of):
    shut, faulty, dead, worked_on = (scene_of() for _ in range(4))
    shut.notice("link_shut", "leaf-0-1", "tor-0-1")
    shut.labelled = {"job=7": ["host-0-1-2", "host-1-0-0"]}
    faulty.alert("leaf-0-1", peer="tor-0-1")
    dead.alert("leaf-0-1", kind="down")
    found = [
        check(scene, "leaf-0-0:tor-0-1", "leaf-0-1" * (scene is worked_on)) for scene in (shut, faulty, dead, worked_on)
    ]
    assert [(each.verdict, each.cut_off, each.already[0].why) for each in found] == [
        ("unsafe", 3, "shut"),
        ("unsafe", 0, "faulty"),
        ("unsafe", 3, "down"),
        ("unsafe", 3, "maintenance"),
    ]
    assert found[0].labels == {"job=7": 1}


def test_a_part_that_is_in_maintenance_already_is_judged_as_if_it_were_not(scene):
    assert check(scene, "leaf-0-0", beside="leaf-0-*").verdict == "unsafe"


def test_trouble_elsewhere_or_at_a_servers_port_bars_no_drain_but_what_may_be_on_an_uplink_does(scene):
    scene.alert("tor-1-0")
    scene.alert("tor-0-0", peer="host-0-0-1")
    assert check(scene, "leaf-0-0", beside="leaf-1-*").verdict == "safe"
    scene.alert("tor-0-1")
    assert check(scene, "leaf-0-0", beside="leaf-1-*").verdict == "unknown"


def test_two_racks_that_each_keep_half_must_still_reach_each_other(scene_of):
    scene = scene_of(levels=2)
    assert check(scene, "border-0:tor-0-0", beside="border-0:tor-0-1").verdict == "safe"
    assert (
        "tor-0-0 and tor-0-1 would have no sound path"
        in check(scene, "border-0:tor-0-0", beside="border-1:tor-0-1").answer
    )


def test_a_tor_may_be_drained_only_if_its_servers_have_other_ports(scene, scene_of):
    assert ((found := check(scene, "tor-1-1")).verdict, found.cut_off) == ("unsafe", 3)
    rails = scene_of("rail-with-spines.yaml")
    assert ((found := check(rails, "rail1")).verdict, found.losing_a_port) == ("safe", 8)
    assert check(rails, "rail1", beside="rail[2-5]").verdict == "unsafe"


def test_a_bonds_other_leg_is_not_taken_to_be_up(scene_of):
    scene = scene_of("mlag-one-ip.yaml")
    assert check(scene, scene.fabric.names[scene.fabric.first_tor]).verdict == "unknown"


@pytest.mark.parametrize(
    ("switch", "reason"), [("leaf-0-1", Reason.loss_not_located), ("tor-0-1", Reason.mirror_silent)]
)
def test_paths_that_are_not_seen_give_unknown(scene, switch, reason):
    scene.reasons[switch] = reason
    found = check(scene, "leaf-0-0:tor-0-1")
    assert found.verdict == "unknown" and switch in found.answer
    assert check(scene, "leaf-1-0").verdict == "safe"


def test_a_stale_view_calls_nothing_safe(scene):
    scene.age_s = 60
    assert [check(scene, parts).verdict for parts in ("leaf-0-0", "leaf-0-*")] == ["unknown", "unsafe"]


def test_an_alert_is_mitigated_only_while_all_of_its_parts_are_seen_to_be_out_of_service(scene):
    def mitigated() -> set[str]:
        return set(mitigations(scene.picture, scene.wiring, scene.alerts))

    scene.alert("tor-1-0", peer="leaf-1-0")
    scene.alert("leaf-0-0", peer="tor-0-0", parts=[{"kind": "loss", "peer": f"tor-0-{n}"} for n in (0, 1)])
    scene.alert("spine-1-0")
    for upper, lower in (
        ("leaf-1-0", "tor-1-0"),
        ("leaf-0-0", "tor-0-0"),
        ("border-0", "spine-1-0"),
        ("border-1", "spine-1-0"),
    ):
        scene.notice("link_shut", upper, lower)
    assert mitigated() == {"tor-1-0"}, "the spine still joins two pods"
    scene.notice("link_shut", "leaf-0-0", "tor-0-1")
    scene.notice("link_shut", "spine-1-0", "leaf-0-1")
    assert mitigated() == {"tor-1-0", "leaf-0-0", "spine-1-0"}
    scene.age_s = 60
    assert not mitigated()


def test_a_links_maintenance_holds_back_only_a_later_page_for_that_link(scene):
    scene.alert("tor-0-0", peer="leaf-0-0", at=10)
    scene.alert("leaf-0-0", at=10)
    cases = [("tor-0-0", 5), ("tor-0-0", 15), ("leaf-0-0", 5)]
    held = [
        is_held_back(scene.alerts.last[name], scene.wiring, works(scene, "leaf-0-0:tor-0-0", at)) for name, at in cases
    ]
    assert held == [True, False, False]


def test_an_open_warning_that_turns_critical_in_its_links_maintenance_is_not_held_back(scene):
    """Alertmanager is told that the warning is over, so without the page it would have an all-clear."""
    scene.alert("tor-0-0", peer="leaf-0-0", at=10, severity="warning")
    scene.alert("tor-0-0", "updated", peer="leaf-0-0", at=20)
    assert not is_held_back(scene.alerts.last["tor-0-0"], scene.wiring, works(scene, "leaf-0-0:tor-0-0", 15))


def test_an_alert_for_a_link_or_its_whole_switch_is_not_put_aside_by_that_link_alone(scene):
    causes = [{"kind": "link", "switches": ["leaf-0-0", "spine-0-0"]}, {"kind": "fault", "switches": ["leaf-0-0"]}]
    either = {"causes": [cause | {"text": ""} for cause in causes]}
    scene.alert("leaf-0-0", peer="spine-0-0", at=10, either=either, signature=[0])
    scene.notice("link_shut", "spine-0-0", "leaf-0-0")
    assert not mitigations(scene.picture, scene.wiring, scene.alerts)
    assert not is_held_back(scene.alerts.last["leaf-0-0"], scene.wiring, works(scene, "leaf-0-0:spine-0-0"))
    assert check(scene, "leaf-0-1", least=0.25).verdict == "unsafe"
    for peer in ("spine-0-1", "tor-0-0", "tor-0-1", "tor-0-2"):
        scene.notice("link_shut", peer, "leaf-0-0")
    assert mitigations(scene.picture, scene.wiring, scene.alerts)


def test_the_servers_on_a_probers_own_tor_keep_their_uplinks_too(scene_of, tmp_path):
    described = yaml.safe_load((TOPOLOGIES / "two-probers-each-under-own-leaf.yaml").read_text())
    described["hosts"]["near"] = ["10.2.9.1"]
    described["switches"][0]["ports"].append("near")
    (tmp_path / "t.yaml").write_text(yaml.safe_dump(described))
    scene = scene_of(tmp_path / "t.yaml")
    assert {check(scene, parts).verdict for parts in ("svc1:spine1", "spine1", "svc2:spine*")} == {"safe"}
    for parts, beside in (("svc1:spine*", ""), ("svc1:spine1", "svc1:spine2"), ("spine1", "svc1:spine2")):
        assert check(scene, parts, beside, least=0.25).verdict == "unsafe"
    scene.notice("link_shut", "svc1", "spine2")
    assert check(scene, "svc1:spine1").answer.startswith(
        "Unsafe: svc1, which has servers, would keep 0 sound links of 2"
    )


@pytest.mark.parametrize("shut", ["1", "01"], ids=["the other is only reserved", "and shut"])
def test_a_link_that_is_down_just_now_is_not_reserved_beside_its_racks_other_uplink(scene, shut):
    for leaf in shut:
        scene.notice("link_shut", f"leaf-0-{leaf}", "tor-0-1")
    assert check(scene, "leaf-0-1:tor-0-1", beside="leaf-0-0:tor-0-1").verdict == "unsafe"
    assert shut != "1" or check(scene, "leaf-0-1:tor-0-1", beside="spine-0-0:leaf-1-0").verdict == "safe"


def test_a_link_that_would_be_two_racks_last_shared_leaf_is_not_reserved_while_it_is_down(scene):
    scene.notice("link_shut", "leaf-0-1", "tor-0-1")
    assert check(scene, "leaf-0-1:tor-0-1", beside="leaf-0-0:tor-0-0").verdict == "unknown"
