"""A part that is neither seen to carry traffic nor seen to be out reassures nobody."""

from dataclasses import replace

import numpy as np
import pytest

from hopsight.base.controls import Change, Controls, Place
from hopsight.base.records import Coverage, Reason, Suspect
from hopsight.cluster.translation import view_in
from hopsight.ledger import codec
from hopsight.repair.absences import mitigations
from hopsight.repair.drain_schema import EVIDENCE_S
from hopsight.repair.drains import check_drain, settled
from hopsight.repair.parts import Parts
from hopsight.status.coverage import Picture, Reading
from hopsight.status.restricted import Restricted
from tests.repair.test_between import ONE_POD, now
from tests.repair.test_drains import check

LAST, OTHER = "leaf-0-0:tor-0-1", "leaf-0-1:tor-0-1"


def unknown_in(scene, view: Coverage) -> set[str]:
    picture = Picture(scene.fabric, Reading(codec.decode_coverage(codec.encode_coverage(view)), 0), (), 0)
    is_carrying = Parts(picture, scene.wiring, scene.alerts).carrying()
    return {str(scene.wiring.place_at(at)) for at in np.flatnonzero(~is_carrying).tolist()}


def test_a_link_with_no_traffic_and_no_notice_is_no_path(scene):
    scene.ages_s[OTHER] = 14
    assert ((found := check(scene, LAST)).verdict, found.unseen_links) == ("unknown", [OTHER])
    assert (found := now(scene, ONE_POD)).verdict == "unknown" and OTHER in found.answer
    assert check(scene, OTHER).verdict == "safe"


def test_a_port_that_has_not_lately_answered_is_no_path(scene_of):
    scene = scene_of("two-nics-two-ips.yaml")
    scene.ages_s["leaf1:srv1-1"] = np.inf
    assert [check(scene, tor).verdict for tor in ("leaf1", "leaf2")] == ["safe", "unknown"]
    assert [now(scene, host).verdict for host in ("srv1-1", "srv1-2")] == ["unknown", "clear"]


@pytest.mark.parametrize(("kind", "verdict"), [("hosts_silent", "unsafe"), ("hosts_off", "safe")])
def test_a_silent_server_is_protected_unless_its_port_is_seen_to_be_down(scene, kind, verdict):
    for number in range(3):
        scene.notice(kind, "tor-1-2", host=f"host-1-2-{number}")
    assert check(scene, "tor-1-2").verdict == verdict


def test_a_dead_tor_that_carries_traffic_again_is_in_use_though_its_alert_is_open(scene):
    scene.alert("tor-1-2", kind="down")
    assert check(scene, "tor-1-2").verdict == "safe"
    scene.ages_s["tor-1-2"] = 0
    assert check(scene, "tor-1-2").verdict == "unsafe"


def test_an_alert_does_not_hide_that_a_tor_is_out_of_sight(scene):
    scene.alert("tor-0-1", peer="host-0-1-2")
    assert check(scene, LAST).verdict == "safe"
    scene.reasons["tor-0-1"] = Reason.mirror_silent
    assert check(scene, LAST).verdict == "unknown"


@pytest.mark.parametrize("reason", [Reason.mirror_silent, Reason.loss_not_located])
def test_maintenance_does_not_hide_that_a_tor_is_out_of_sight_or_loses(scene, reason):
    scene.in_maintenance.append("tor-0-1")
    assert check(scene, LAST, beside="tor-0-1").verdict == "safe"
    scene.reasons["tor-0-1"] = reason
    assert check(scene, LAST, beside="tor-0-1").verdict == "unknown"


def test_a_rack_that_is_out_of_sight_may_have_any_one_of_its_uplinks_left(scene_of):
    scene = scene_of(levels=2)
    scene.reasons["tor-0-1"] = Reason.mirror_silent
    assert check(scene, "border-0:tor-0-0").verdict == "safe"  # its hosts' replies have come over each
    scene.ages_s["tor-0-1:border-*"] = np.inf
    assert (found := check(scene, "border-0:tor-0-0")).verdict == "unknown" and "a path to tor-0-1" in found.answer


def test_safe_waits_for_a_probe_that_was_sent_after_the_question(scene):
    def answer(waited_s: float):
        return settled(lambda since: check(scene, LAST, since=since), -2, waited_s - 2)

    scene.ages_s[OTHER] = 3
    assert answer(2) is None and answer(EVIDENCE_S + 1).verdict == "unknown"
    scene.ages_s[OTHER] = 1
    assert answer(2).verdict == "safe"


def test_safe_says_that_a_bundles_cables_are_not_known(scene, scene_of):
    assert ["bundle" in check(each, LAST).answer for each in (scene, scene_of(parallel_links=2))] == [False, True]


def test_a_drain_that_one_dead_member_would_make_unsafe_is_not_safe(scene_of):
    assert (found := check(scene_of(parallel_links=2), LAST)).verdict == "unknown" and "members" in found.answer
    for part, leaves in (("spine-0-0", 2), (LAST, 4)):  # with one cable in two at three tiers, 3/32 of the paths stay
        scene = scene_of(parallel_links=2, leaves_per_pod=leaves)
        verdicts = [check(scene, part, least=least).verdict for least in (0.5, 0.095, 0.093)]
        assert verdicts == ["unknown", "unknown", "safe"]


def test_an_excluded_rack_is_named_as_all_that_is_left_to_check(scene):
    scene.reasons["tor-0-1"] = Reason.excluded
    assert (found := check(scene, "spine-0-0")).verdict == "unknown" and "If the uplinks of tor-0-1 " in found.answer
    scene.reasons["leaf-1-1"] = Reason.too_few_probes
    assert "If the uplinks" not in check(scene, "spine-0-0").answer


def test_a_view_of_an_older_release_vouches_for_no_part(scene):
    view, nothing = scene.picture._view, np.zeros(0, object)
    assert not unknown_in(scene, view)
    assert {LAST, "tor-0-1:host-0-1-0"} < unknown_in(
        scene, replace(view, link_sightings=nothing, port_sightings=nothing)
    )


def test_a_view_of_another_topology_vouches_only_for_what_is_wired_alike(scene, scene_of):
    grown = scene_of(hosts_per_tor=4)
    view = view_in(scene.picture._view, scene.fabric.names, grown.fabric.names, grown.fabric.fingerprint)
    assert unknown_in(grown, view) == {*map(str, grown.wiring.named(["tor-*:host-*"]))}


def test_a_pause_that_has_just_ended_outlasts_a_change_of_topology(scene, scene_of):
    paused = Controls().after(Change(action="pause", by="ada", at=0)).model_copy(update={"stamp": "1"})
    grown, restricted = scene_of(hosts_per_tor=4).fabric, None
    for at, (fabric, controls) in enumerate([(scene.fabric, paused), (scene.fabric, Controls()), (grown, Controls())]):
        restricted = Restricted.following(restricted, fabric, controls, at)
    assert restricted.is_unprobed.all()
    assert Restricted.following(restricted, grown, Controls(), 12) is None


def test_a_drain_check_waits_until_a_part_that_was_out_would_be_seen_to_be_back(scene):
    scene.alert("tor-1-2", kind="down")
    early, late = (settled(lambda since: check(scene, "tor-1-2", since=since), -age_s, 0) for age_s in (2, 5))
    assert early is None and late.verdict == "safe"


def test_a_leaf_that_seems_off_is_in_use_if_its_racks_answer_and_have_no_other(scene):
    for leaf in ("leaf-0-0", "leaf-0-1"):
        scene.notice("unreachable", leaf)
        scene.ages_s[leaf] = np.inf
    assert check(scene, "leaf-0-0").verdict == "unsafe"


def test_no_alert_is_mitigated_by_a_part_that_may_only_have_lost_its_mirror_and_ip_in_ip(scene):
    scene.alert("leaf-0-0")
    scene.alert("leaf-1-0", peer="tor-1-0")
    scene.notice("link_shut", "leaf-1-0", "tor-1-0")
    for place in scene.wiring.named(["leaf-0-0:*"]):
        scene.notice("link_shut", *place)
    assert len(mitigations(scene.picture, scene.wiring, scene.alerts)) == 2
    scene.notice("ambiguous_loss", "tor-0-1")
    scene.reasons["tor-1-0"] = Reason.mirror_silent
    assert not mitigations(scene.picture, scene.wiring, scene.alerts)


def test_no_uplink_of_a_tor_that_is_faulty_as_a_whole_makes_up_for_another(scene_of):
    (scene := scene_of(leaves_per_pod=4)).alert("tor-0-1")
    assert [check(scene, part).verdict for part in (LAST, "spine-0-0")] == ["unknown", "safe"]


def test_no_uplink_of_a_tor_whose_loss_awaits_its_place_makes_up_for_another(scene_of):
    scene = scene_of(leaves_per_pod=4)
    scene.reasons["tor-0-1"] = Reason.loss_not_located
    (picture := scene.picture).suspects = [Suspect(switch="tor-0-1", waiting_for="rival", text="")]
    parts = Parts(picture, scene.wiring, scene.alerts)
    assert check_drain(scene.labels, parts, {}, scene.wiring.named([LAST]), 0.5).verdict == "unknown"


@pytest.mark.parametrize("reason", [Reason.loss_not_located, Reason.hosts_not_answering, Reason.mirror_lossy])
def test_a_tor_that_is_not_healthy_must_have_an_uplink_to_spare(scene_of, reason):
    for leaves, verdict in ((2, "unknown"), (4, "safe")):
        (scene := scene_of(leaves_per_pod=leaves)).reasons["tor-0-1"] = reason
        assert check(scene, LAST).verdict == verdict


def test_the_port_of_a_server_that_is_probed_less_is_not_relied_on(scene_of):
    scene, place = scene_of("two-nics-two-ips.yaml"), Place(scope="host", name="srv1-1")
    limited = Controls().after(Change(action="limit", places=(place,), limit=20, by="ada", at=0))
    restricted = Restricted.following(None, scene.fabric, limited, 0)
    picture = Picture(scene.fabric, Reading(scene.picture._view, 0), (), 0, restricted=restricted)
    parts, ports = Parts(picture, scene.wiring, scene.alerts), scene.wiring.named(["leaf1:srv1-[1-2]"])
    assert [check_drain(scene.labels, parts, {}, [port], 0.5).verdict for port in ports] == ["unknown", "safe"]


def test_no_drain_is_safe_that_dead_members_in_several_bundles_would_make_unsafe(scene_of):
    """With one dead in each of its three other bundles, the ToR would keep 3 of its 8 cables."""
    assert check(scene_of(parallel_links=2, leaves_per_pod=4), LAST).verdict != "safe"


@pytest.mark.parametrize(("switch", "peer"), [("tor-0-1", "host-0-1-0"), ("leaf-0-1", "tor-0-2")])
def test_an_alert_for_another_port_does_not_hide_that_a_switch_is_not_healthy(scene_of, switch, peer):
    (scene := scene_of(leaves_per_pod=4)).alert(switch, peer=peer)
    assert check(scene, "leaf-0-[2-3]:tor-0-1").verdict == "safe"
    scene.reasons[switch] = Reason.loss_not_located
    assert check(scene, "leaf-0-[2-3]:tor-0-1").verdict == "unknown"
