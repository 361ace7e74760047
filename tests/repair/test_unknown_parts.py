"""What no routed probe crosses is never shown to be out, and what the topology leaves out is never shown unused."""

from itertools import count
from pathlib import Path

import numpy as np
import pytest
import yaml

from hopsight.base.records import Reason
from hopsight.base.repairs import Pause
from hopsight.repair.absences import absences, exposed_places, mitigations
from hopsight.repair.drain_schema import DrainReport
from hopsight.repair.drains import check_drain
from hopsight.repair.gnmi.cables import members_near
from hopsight.repair.parts import Parts
from hopsight.repair.recorder import Recorder
from hopsight_lab.answers.gnmi_desk import SimulatedFeed
from hopsight_lab.gnmi.troubles import Trouble
from tests.repair.conftest import Scene
from tests.repair.test_between import Store, now, past, watch
from tests.repair.test_drains import check
from tests.repair.test_servers_ports import planned

Switches = dict[str, list[str]]
UNDERLAY, SPARE_OFF = "fleets/underlay.yaml", {"kind": "switch_off", "switch": "spare"}


def wired(folder: Path, switches: Switches, families: tuple[int, ...] = (4,), **own: list) -> Scene:
    """Any peer that is no switch or prober is a host. `own` has the addresses of some hosts."""
    numbers, peers = count(1), dict.fromkeys(peer for ports in switches.values() for peer in ports)

    def addresses() -> list[str]:
        number = next(numbers)
        return [f"10.0.0.{number}" if family == 4 else f"2001:db8::{number:x}" for family in families]

    described = {
        "probers": {name: addresses() for name in peers if name.startswith("prober")},
        "hosts": {it: own.get(it) or [addresses()] for it in peers if it not in switches and "prober" not in it},
        "switches": [
            {"name": name, "address": addresses(), "mac": f"02:00:00:00:00:{number:02x}", "ports": ports}
            | {"mirror": {"erspan": 2, "egress": "edge"}, "interfaces": [f"Ethernet{n}" for n in range(len(ports))]}
            for number, (name, ports) in enumerate(switches.items())
        ],
    }
    (file := folder / "topology.yaml").write_text(yaml.safe_dump(described))
    return Scene(str(file))


def one_hall(**more: list[str]) -> Switches:
    tors = {"tor1": ["web1"], "tor2": ["web2"]} | more
    return {it: ["prober-0", *tors] for it in ("spine1", "spine2")} | {
        tor: ["spine1", "spine2", *hosts] for tor, hosts in tors.items()
    }


def buildings(cables: int = 1, joined: tuple[int, ...] = (1, 2), cores: tuple[str, ...] = ()) -> Switches:
    switches = {core: [f"{own}-spine{n}" for own in "ab" for n in (1, 2)] for core in cores}
    for own, other in ("ab", "ba"):
        probers = ["prober-a", "prober-b"] if cores else [f"prober-{own}"]
        for n in (1, 2):
            sideways = [f"{other}-spine{n}"] * cables * (n in joined)
            switches[f"{own}-spine{n}"] = [*probers, f"{own}-tor1", f"{own}-tor2", *sideways, *cores]
            switches[f"{own}-tor{n}"] = [f"{own}-spine1", f"{own}-spine2", f"{own}{n}"]
    return switches


def test_a_link_between_buildings_that_passes_nothing_mitigates_no_alert(tmp_path):
    (scene := wired(tmp_path, buildings())).alert("a-spine1", peer="b-spine1")
    scene.notice("unreachable", "a-spine1", "b-spine1")
    assert not mitigations(scene.picture, scene.wiring, scene.alerts)
    assert now(scene, "a1 b1").verdict == "maybe"


@pytest.mark.parametrize("peer", [None, "leaf2"])
def test_a_part_of_an_underlay_that_passes_nothing_mitigates_no_alert_and_is_no_path(peer):
    (scene := Scene(UNDERLAY)).alert("spine1", peer=peer)
    scene.notice("unreachable", "spine1", peer)
    if not peer:
        scene.reasons["spine1"], scene.ages_s["spine1"] = Reason.unreachable, np.inf
    assert not mitigations(scene.picture, scene.wiring, scene.alerts)
    assert check(scene, "spine2:leaf2").verdict == "unsafe"


def test_a_link_to_a_core_that_passes_nothing_is_never_clear_now_or_afterwards(tmp_path):
    scene, recorder = wired(tmp_path, buildings(joined=(), cores=("core1", "core2"))), Recorder(store := Store())
    assert now(scene, "a1 b1").verdict == "clear"
    scene.notice("unreachable", "a-spine1", "core1")
    watch(recorder, scene, 0, 20)
    assert "may be dead" in now(scene, "a1 b1").answer
    assert (now(scene, "a1 b1").verdict, past(store, scene, "a1 b1", 5, 15).verdict) == ("unknown", "unknown")
    assert (now(scene, "a1 a2").verdict, past(store, scene, "a1 a2", 5, 15).verdict) == ("clear", "clear")


@pytest.mark.parametrize(
    ("then", "today"),
    [
        (buildings(), buildings(joined=(2,))),
        (buildings(joined=(2,)), buildings()),
        (buildings(cables=2), buildings()),
        (buildings(joined=(), cores=("core1", "core2")), buildings(joined=(), cores=("core2",))),
    ],
    ids=["link removed", "link added", "bundle thinned", "core removed"],
)
def test_the_past_is_not_clear_once_the_ways_between_buildings_have_changed(tmp_path, then, today):
    watch(Recorder(store := Store()), wired(tmp_path, then), 0, 20)
    scene = wired(tmp_path, today)
    assert past(store, scene, "a1 b1", 5, 15).verdict == "unknown"


def test_the_past_stays_clear_if_only_other_racks_have_changed(tmp_path):
    watch(Recorder(store := Store()), wired(tmp_path, switches := buildings()), 0, 20)
    switches["b-tor2"].append("new")
    assert past(store, wired(tmp_path, switches), "a1 b1", 5, 15).verdict == "clear"


def test_the_past_is_not_clear_if_it_had_paths_that_are_gone(tmp_path):
    watch(Recorder(store := Store()), wired(tmp_path, buildings(joined=(1,))), 0, 20)
    assert past(store, wired(tmp_path, buildings(joined=(2,))), "a1 b1", 5, 15).verdict == "unknown"


def test_the_past_is_not_clear_for_a_family_that_was_not_probed_yet(tmp_path):
    watch(Recorder(store := Store()), wired(tmp_path, one_hall()), 0, 20)
    assert past(store, wired(tmp_path, one_hall(), (4, 6)), "web1 web2", 5, 15).verdict == "unknown"


def test_no_drain_of_a_switch_with_no_listed_host_is_safe(tmp_path):
    scene = wired(tmp_path, one_hall(border1=[], border2=[]))
    assert [check(scene, it).verdict for it in ("border*", "border1", "spine1")] == ["unknown", "unknown", "safe"]


def test_the_drain_of_a_probers_leaf_with_no_listed_host_is_not_safe():
    scene = Scene("two-probers-each-under-own-leaf.yaml")
    assert (found := check(scene, "svc1")).verdict == "unknown" and "does not list the servers" in found.answer
    assert check(scene, "svc1:spine1").verdict == check(Scene(), "border-0").verdict == "safe"


def with_a_spare_that_is_off(folder: Path, switches: Switches) -> Scene:
    (scene := wired(folder, switches)).notice("unreachable", "spare")
    scene.reasons["spare"], scene.ages_s["spare"] = Reason.unreachable, np.inf
    return scene


def by_gnmi(scene: Scene, part: str, *events: dict, since: float = -np.inf, troubles=()) -> DrainReport:
    feed, places = SimulatedFeed(scene.fabric, scene.picture.made_after - 20), scene.wiring.named([part])
    feed.run_until(scene.picture.made_after, events, troubles)
    parts, members = Parts(scene.picture, scene.wiring, scene.alerts), members_near(feed, scene.wiring, places)
    return check_drain(scene.labels, parts, absences(parts, []), places, 0.5, since, members)


def test_a_switch_with_no_listed_host_that_passes_no_probe_may_be_in_use_even_in_maintenance(tmp_path):
    scene = with_a_spare_that_is_off(tmp_path, one_hall(spare=[]))
    assert (found := check(scene, "spine1")).verdict == "unknown" and "remove it from the topology" in found.answer
    assert check(scene, "spine1", beside="spare").verdict == "unknown"
    assert by_gnmi(scene, "spine1", {"kind": "link_down", "switch": "spine2", "peer": "spare"}).verdict == "unknown"


def test_an_empty_rack_that_gnmi_shows_to_be_off_holds_up_no_drain(tmp_path):
    scene = with_a_spare_that_is_off(tmp_path, one_hall(spare=[]))
    assert by_gnmi(scene, "spine1", SPARE_OFF).verdict == "safe"
    since = scene.picture.made_after - 8
    assert by_gnmi(scene, "spine1", SPARE_OFF, since=since).verdict == "safe"
    stopped = Trouble(kind="stop", switch="spine2")
    assert by_gnmi(scene, "spine1", SPARE_OFF, since=since, troubles=[stopped]).verdict == "unknown"


def test_a_switch_with_no_listed_host_keeps_its_paths_even_if_it_is_off(tmp_path):
    (switches := one_hall(spare=[]))["spine2"].remove("spare")
    switches["spare"].remove("spine2")
    found = by_gnmi(with_a_spare_that_is_off(tmp_path, switches), "spine1", SPARE_OFF)
    assert found.verdict == "unknown" and "spare may soon be back" in found.answer


def test_a_switch_with_no_listed_host_that_is_in_maintenance_but_answers_must_be_seen_to_keep_its_paths(tmp_path):
    (scene := wired(tmp_path, one_hall(spare=[]))).notice("unreachable", "spine2", "spare")
    assert check(scene, "spine1", beside="spare").verdict == "unsafe"


def test_a_core_that_joins_the_racks_may_be_drained_while_another_is_left(tmp_path):
    scene = wired(tmp_path, buildings(joined=(), cores=("core1", "core2")))
    scene.unmeasured = ["core1", "core2"]  # they have no port to measure
    assert [check(scene, it).verdict for it in ("core1", "a-spine1", "core*")] == ["safe", "safe", "unsafe"]


def test_two_drains_in_an_underlay_clash_though_one_part_is_out():
    (scene := Scene(UNDERLAY)).notice("unreachable", "spine2", "leaf2")
    assert check(scene, "spine2:leaf2").verdict == "safe"
    assert check(scene, "spine2:leaf2", beside="spine1:leaf2").verdict == "unsafe"


def test_the_ports_of_a_server_with_only_ipv6_are_parts_like_any_other(tmp_path):
    switches, own = (
        one_hall(tor3=["db", "db", "app"]),
        {"db": ["2001:db8:1::1", "2001:db8:1::"], "app": ["2001:db8:1::a"]},
    )
    scene = wired(tmp_path, switches, (4, 6), **own)
    assert [check(scene, it).verdict for it in ("tor3:Ethernet2", "tor3:Ethernet[2-3]")] == ["safe", "unsafe"]
    assert [leg.name for leg in planned(scene, "app").legs if leg.name] == ["tor3:app"]
    places = exposed_places(scene.alert("tor3", peer="db", interface="Ethernet2"), scene.wiring)
    assert [scene.wiring.hosts[host] for host in scene.wiring.hosts_behind(places)[0]] == ["db"]


def test_a_drain_that_takes_all_of_a_servers_ipv6_is_not_safe(tmp_path):
    scene = wired(tmp_path, one_hall(tor3=["db", "db"]), (4, 6), db=[["10.1.0.1", "2001:db8:1::1"], ["10.1.0.2"]])
    assert (found := check(scene, "tor3:Ethernet2")).verdict == "unknown" and "IPv6" in found.answer
    assert check(scene, "tor3:Ethernet3").verdict == "safe"


@pytest.mark.parametrize(("switch", "or_at"), [("leaf-0-0", ()), ("spine-1-0", ("leaf-0-0:tor-0-1",))])
def test_a_link_at_which_a_pause_may_begin_is_no_path(scene, switch, or_at):
    peer = "leaf-1-1" if or_at else "tor-0-1"
    pause = Pause(switch=switch, peer=peer, traffic_class="storage", added_ms=30, or_at=or_at)
    parts, asked = Parts(scene.picture, scene.wiring, scene.alerts), scene.wiring.named(["leaf-0-1:tor-0-1"])
    verdicts = [check_drain(scene.labels, parts, absences(parts, [], it), asked, 0.5).verdict for it in ([], [pause])]
    assert verdicts == ["safe", "unsafe"]
