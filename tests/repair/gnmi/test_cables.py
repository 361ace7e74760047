"""Drains, verifications and alerts on bundles and bonds, with the lab's agents."""

import pytest
from pygnmi.spec.v080 import gnmi_pb2 as pb

from hopsight.base.config import Probing, Promise
from hopsight.base.records import Reason
from hopsight.repair.drains import check_drain
from hopsight.repair.gnmi import report
from hopsight.repair.gnmi.cables import CableWatch, judged_with, members_near
from hopsight.repair.gnmi.power import NO_VERDICT
from hopsight.repair.gnmi.protocol import path_of
from hopsight.repair.parts import Parts
from hopsight.repair.verify_doubts import Doubts
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_schema import VerifyRequest
from hopsight.repair.wiring import Place
from hopsight_lab.answers import gnmi_desk
from hopsight_lab.answers.gnmi_desk import SimulatedFeed
from hopsight_lab.gnmi.agents import Agents
from hopsight_lab.gnmi.troubles import Trouble
from tests.repair.test_unknown_parts import buildings, wired

LEAF, OTHER_LEAF, TOR = "leaf-0-0", "leaf-0-1", "tor-0-1"
MEMBER = {"switch": LEAF, "peer": TOR, "member": 1}
CUT_LEG = {"kind": "cable_cut", "switch": "leaf1", "peer": "srv1-2"}


def feed_of(scene) -> SimulatedFeed:
    (feed := SimulatedFeed(scene.fabric, 0)).run_until(20)
    return feed


def drain(scene, part: str, events: list = (), *troubles: Trouble):
    """The events begin a second before the question."""
    feed, asked = feed_of(scene), scene.wiring.named([part])
    feed.run_until(21, events, troubles)
    for second in range(22, 29):
        feed.run_until(second, events, troubles)
        members = members_near(feed, scene.wiring, asked)
    parts = Parts(scene.picture, scene.wiring, scene.alerts)
    parts.carried_at = parts.carried_at + feed.now
    return check_drain(scene.labels, parts, {}, asked, 0.5, 21, members=members)


def test_one_of_two_bundles_may_be_drained_until_a_cable_of_the_other_is_cut(scene_of):
    scene, cut = scene_of(parallel_links=2), [{"kind": "cable_cut"} | MEMBER | {"switch": OTHER_LEAF}]
    assert (found := drain(scene, f"{LEAF}:{TOR}")).verdict == "safe" and "switches' own state" in found.answer
    assert "has as down" in drain(scene, f"{LEAF}:{TOR}", cut).answer
    for troubles in (
        [Trouble(kind="stop")],
        [Trouble(kind="lag", seconds=8)],
        [Trouble(kind="frozen", switch=TOR)],
        [Trouble(kind="frozen", switch=TOR), Trouble(kind="stop", switch=OTHER_LEAF)],
    ):
        assert drain(scene, f"{LEAF}:{TOR}", cut, *troubles).verdict == "unknown", troubles


@pytest.mark.parametrize("was_followed", [True, False])
def test_a_member_that_has_left_its_port_channel_does_not_count(scene_of, was_followed):
    scene = scene_of(parallel_links=2)
    feed, asked, bundle = feed_of(scene), scene.wiring.named([f"{LEAF}:{TOR}"]), Place(OTHER_LEAF, TOR)
    assert members_near(feed, scene.wiring, asked)[bundle].least(15) == 2
    switch, member = feed.switches[TOR], scene.wiring.interfaces(TOR, OTHER_LEAF)[1]
    path = f"/lacp/interfaces/interface[name=to {OTHER_LEAF}]/members/member[interface={member}]"
    switch.take_change(pb.Notification(timestamp=20 * 10**9, delete=[path_of(path)]), 20, 20)
    if not was_followed:
        switch._leaves = {key: leaf for key, leaf in switch._leaves.items() if leaf[0] is not None}
    assert members_near(feed, scene.wiring, asked)[bundle].least(15) == 1


@pytest.fixture
def without_lacp(monkeypatch):
    status = Agents._status
    monkeypatch.setattr(Agents, "_status", lambda *given: (it for it in status(*given) if it[0][0][0] != "lacp"))


def test_members_that_are_up_do_not_count_if_no_lacp_state_comes(scene_of, without_lacp):
    found = drain(scene_of(parallel_links=2), f"{LEAF}:{TOR}")
    assert found.verdict == "unknown" and "No LACP state has come" in found.answer


def test_with_lacp_turned_off_a_member_counts_only_while_frames_arrive(scene_of, without_lacp, monkeypatch):
    monkeypatch.setattr(gnmi_desk, "SETTINGS", gnmi_desk.SETTINGS.model_copy(update={"lacp": False}))
    scene, idle = scene_of(parallel_links=2), Trouble(kind="frozen", switch=TOR)
    assert drain(scene, f"{LEAF}:{TOR}").verdict == "safe"
    assert drain(scene, f"{LEAF}:{TOR}", [], idle).verdict == "unknown"


def test_a_tor_of_a_pair_may_be_drained_until_a_servers_other_leg_is_cut(scene_of):
    scene = scene_of("mlag-one-ip.yaml")
    assert (found := drain(scene, "leaf2")).verdict == "safe" and "other leg of each bond is up" in found.answer
    assert "leaf1:srv1-2, the other leg of a bond, is down" in drain(scene, "leaf2", [CUT_LEG]).answer
    for kind in ("stop", "frozen"):
        assert drain(scene, "leaf2", [CUT_LEG], Trouble(kind=kind, switch="leaf1")).verdict == "unknown"


def verified(scene, part: str, events: list = (), *troubles: Trouble, until: float = 99) -> str:
    """Why it cannot pass, however few probes are lost. The events last from second 25."""
    feed = feed_of(scene)
    asked = plan(VerifyRequest(part=part, by="me", seconds=14), scene.wiring, scene.alerts, Promise(), Probing(), 20)
    watch = CableWatch(asked, scene.wiring, 20)
    for second in range(21, 39):
        feed.run_until(second, events if 25 <= second < until else (), troubles)
        watch.look(feed)
    asked, doubts = judged_with(watch, asked, Doubts(None, [], False), scene.picture)
    return "; ".join([*asked.doubts, *doubts.unproved])


def test_a_bundle_passes_only_if_each_cable_stayed_up_and_counted_no_errors(scene_of):
    scene, part = scene_of(parallel_links=2), f"{LEAF}:{TOR}"
    assert verified(scene, part) == verified(scene, TOR) == ""
    assert "FCS errors" in verified(scene, part, [{"kind": "loss", "rate": 0.001} | MEMBER])
    assert "is down" in verified(scene, part, [{"kind": "cable_cut"} | MEMBER])
    assert "stayed up" in verified(scene, part, [{"kind": "cable_cut"} | MEMBER], until=26)
    assert "not known to be up" in verified(scene, part, [], Trouble(kind="stop", switch=TOR))
    assert "too few frames" in verified(scene, part, [], Trouble(kind="frozen", switch=LEAF))
    scene.reasons[TOR] = Reason.loss_not_located
    assert "not healthy" in verified(scene, part)


def test_a_bundle_between_buildings_never_passes_since_its_probes_take_one_member(tmp_path):
    assert "which cable" in verified(wired(tmp_path, buildings(cables=2)), "a-spine1:b-spine1")


def test_errors_are_not_forgiven_by_clearing_the_counters(scene_of):
    feed = feed_of(scene := scene_of(parallel_links=2))
    request = VerifyRequest(part=f"{LEAF}:{TOR}", by="me", seconds=40)
    watch = CableWatch(plan(request, scene.wiring, scene.alerts, Promise(), Probing(), 20), scene.wiring, 20)
    for second in range(21, 66):
        if second == 42:
            feed._agents._counts.clear()
        feed.run_until(second, [{"kind": "loss", "rate": 0.01} | MEMBER] * (28 <= second < 35))
        watch.look(feed)
    assert (found := watch.verdict())[0] is False and "cleared" in found[1]


def test_a_bonded_port_passes_only_while_it_is_up(scene_of):
    scene = scene_of("mlag-one-ip.yaml")
    assert verified(scene, "leaf1:srv1-2") == verified(scene, "srv1-2") == ""
    assert "is down" in verified(scene, "srv1-2", [CUT_LEG])


def readings(scene, events: list, *troubles: Trouble) -> str:
    feed, claim = feed_of(scene), scene.alert(LEAF, peer=TOR)
    for second in range(21, 33):
        feed.run_until(second, events, troubles)
        views = feed.read([port for some in report.ports_of(claim, scene.wiring) for port in some], counted=True)
    found = report.report_on(claim, scene.wiring, views, NO_VERDICT)
    return "; ".join([*found.readings, found.trouble or ""])


def test_an_alert_on_a_bundle_says_which_cable_and_why(scene_of):
    scene, lossy = scene_of(parallel_links=2), [{"kind": "loss", "rate": 0.01} | MEMBER]
    assert f"the errors are on {LEAF} {scene.wiring.interfaces(LEAF, TOR)[1]};" in readings(scene, lossy)
    assert "the errors are on" not in readings(scene, [lossy[0] | {"member": None}])
    assert "a full queue is likely" in readings(scene, [{"kind": "congestion", "switch": LEAF, "rate": 0.01}])
    assert "pause frames arrive" in readings(scene, [{"kind": "pauses", "rate": 0.01} | MEMBER])
    assert readings(scene, lossy, Trouble(kind="stop")) == report.NOTHING_FRESH


@pytest.mark.parametrize(("kind", "words"), [("link_down", f"shut at {LEAF}"), ("cable_cut", "down and not shut")])
def test_a_link_that_routing_goes_round_is_told_as_shut_or_cut(scene_of, kind, words):
    feed, place = feed_of(scene := scene_of()), Place(LEAF, TOR)
    feed.run_until(21, [{"kind": kind, "switch": LEAF, "peer": TOR}])
    assert words in report.why_out(place, scene.wiring, feed.read(report.ports_round(place, scene.wiring)))
