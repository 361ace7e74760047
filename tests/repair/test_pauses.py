"""One warning for a storm, and `between` for all whom it holds up."""

import numpy as np

from hopsight.base.repairs import DelayReport, Pause, StandingQueue
from hopsight.ledger.repairs import delays as stored
from hopsight.repair import between, happenings
from hopsight.repair.delays import Delays
from hopsight.repair.pauses import AWAITED_S, MOST_LISTED, joined
from hopsight.repair.slow_racks import SlowRacks

UPSTREAM = StandingQueue(switch="spine-0-0", peer="leaf-0-0", traffic_class="storage", added_ms=9)
POD = np.s_[:3, 1]


def pause(link: str, address: str | None = "10.0.0.1", **fields: object) -> Pause:
    switch, peer = link.split(":")
    return Pause(switch=switch, peer=peer, address=address, traffic_class="storage", added_ms=10, **fields)


class Node:
    def __init__(self, scene) -> None:
        self._scene, self.delays = scene, Delays(["default", "storage"], ["storage"])
        self._slow_racks = SlowRacks(self.delays.classes)

    def warnings(self, at: float, slow: object, *pauses: Pause) -> set[tuple[str, str]]:
        seconds, picture = np.full((6, 2), 0.0002), self._scene.picture
        seconds[slow] = 0.03
        self.delays.take({}, at)
        report = DelayReport(picture.fabric.fingerprint, 0, seconds, seconds, [UPSTREAM], pauses)
        self.delays.take({"prober-0": (int(at), stored.encode(report))}, at)
        notices = happenings.of_picture(picture, [], at, at)
        self._found = [*self.delays.happenings(picture, notices, self._slow_racks, [at, at], at)]
        return {(it.kind, it.switch) for it in self._found if it.source in ("notice", "queue")}

    def between(self, *hosts: str):
        labels, picture = self._scene.labels, self._scene.picture
        return between.at_present(labels, labels.select(hosts), picture, self._scene.alerts, self._found, 0)


def test_a_storm_is_one_warning_and_between_reports_it_to_its_own_host_and_to_those_that_it_holds_up(scene):
    scene.notice("slow_replies", "tor-0-1")
    node, address = Node(scene), scene.labels.select(["host-0-0-1"]).hosts.item()
    address = between.address_text(scene.fabric, scene.fabric.nic_address[address])
    storm = pause("tor-0-0:host-0-0-1", address, has_spread=True)
    assert node.warnings(1, POD) == set()
    assert node.warnings(30, POD, storm, pause("leaf-0-0:tor-0-0", None)) == {("pause", "tor-0-0")}
    assert node.delays.table(scene.picture, 30).pauses == [storm] and not node.delays.queues(scene.picture, 30)
    own, held_up = node.between("host-0-0-1", "host-0-0-2"), node.between("host-0-1-0", "host-0-2-0")
    assert (own.verdict, own.events[0].text, own.worst_nics[0].trouble) == ("maybe", storm.sentence, "pause")
    assert held_up.verdict == "maybe" and all(storm.link in event.text for event in held_up.events)
    assert node.between("host-1-0-0", "host-1-1-0").verdict == "clear"
    assert node.warnings(40, POD, pause("leaf-0-0:tor-0-0", None)) == set()  # other reports outlast it


def test_delay_that_no_pause_explains_is_warned_of_all_the_same(scene):
    node = Node(scene)
    storm = pause("tor-0-0:host-0-0-1", has_spread=True)
    assert node.warnings(1, np.s_[1], storm) == {("pause", "tor-0-0"), ("slow_rack", "tor-0-1")}  # in both classes
    node.warnings(2, np.s_[4, 1], storm)
    assert node.warnings(3 + AWAITED_S, np.s_[4, 1], storm) == {("pause", "tor-0-0"), ("slow_rack", "tor-1-1")}
    assert node.warnings(4 + AWAITED_S, np.s_[:, 1], storm) == {("pause", "tor-0-0")}
    node = Node(scene)
    assert not node.warnings(1, np.s_[0, 1]) and node.between("tor-0-0").verdict == "maybe"
    assert node.warnings(2 + AWAITED_S, np.s_[0, 1]) == {("slow_rack", "tor-0-0"), ("standing_queue", "spine-0-0")}


def test_delay_is_not_put_down_to_the_first_of_several_pauses(scene):
    node = Node(scene)
    node.warnings(1, POD, *(pause(f"tor-0-0:host-0-0-{host}", has_spread=True) for host in (0, 1)))
    assert all(event.text.endswith("one of 2 pauses") for event in node.between("host-0-1-0", "host-0-2-0").events)


def test_a_port_that_is_cleared_last_as_a_storm_ends_is_not_named_and_one_that_stays_held_is(scene):
    node, upstream = Node(scene), pause("spine-0-0:leaf-0-0", None)
    node.warnings(1, POD, pause("tor-0-0:host-0-0-1", has_spread=True))
    named = [("pause", "spine-0-0") in node.warnings(at, POD, upstream) for at in (3, 8, 14)]
    assert named == [False, False, True]


def test_ports_that_round_trips_cannot_tell_apart_list_each_other():
    spread = pause("a:1", has_spread=True), pause("b:2", has_spread=True)
    found = joined([*spread, pause("c:3"), pause("d:4"), pause("d:5", or_at=("d:6",))])
    assert [it.or_at for it in found] == [("b:2",), ("a:1",), (), ("d:5",), ("d:4", "d:6")]
    many = joined(pause(f"a:{host}") for host in range(MOST_LISTED + 4))
    assert all("and 3 more" in it.sentence for it in many)
