"""Counts alone neither pass nor fail a part whose probes may have gone another way, or been refused."""

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.records import Reason, Suspect
from hopsight.repair import happenings
from hopsight.repair.recorder import Seen
from hopsight.repair.verify_doubts import doubts_about, matters
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_schema import VerifyReport, VerifyRequest
from hopsight.repair.verify_verdict import judge

LINK = "leaf-0-0:tor-0-1"


def verify(
    scene,
    lost: int = 0,
    sent: int = 64_000,
    by_control: int = 0,
    clean_s: float = 10,
    seen_s: float = 14,
    part: str = LINK,
    **request: object,
) -> VerifyReport:
    asked, picture = (
        plan(VerifyRequest(part=part, by="ada", **request), scene.wiring, scene.alerts, Promise(), Probing(), 0),
        scene.picture,
    )
    seen = Seen.at_present(picture, scene.wiring, scene.alerts, happenings.of_picture(picture, [], 0, 14), matters, 14)
    seen.recorded, picture.clean_s = [[0, seen_s]], dict.fromkeys(scene.alerts.open, clean_s)
    counts = np.array([[[sent, lost if leg.name else by_control, 0]] for leg in asked.legs])
    return judge(asked, [counts], ["default"], doubts_about(asked, scene.wiring, seen, picture, scene.alerts, 14))


def test_a_part_passes_only_with_probes_enough_and_fails_only_beyond_its_control(scene):
    cases = [{}, {"sent": 5000}, {"sent": 0}, {"lost": 64}, {"lost": 64, "by_control": 50}]
    assert [verify(scene, **case).verdict for case in cases] == ["passed", "unknown", "unknown", "failed", "unknown"]


def test_nothing_passes_that_routing_may_have_gone_round_unseen(scene):
    assert "blind" in verify(scene, seen_s=3).answer
    scene.reasons["tor-0-1"] = Reason.mirror_silent
    assert [verify(scene, lost).verdict for lost in (0, 64)] == ["unknown", "failed"]


def test_a_bundle_never_passes(scene_of):
    assert ((found := verify(scene_of(parallel_links=2))).verdict, "which cable" in found.answer) == ("unknown", True)


def test_a_part_does_not_pass_against_its_own_alert(scene):
    scene.alert("tor-0-1", peer="leaf-0-0")
    assert [verify(scene, clean_s=clean_s).verdict for clean_s in (1, 10)] == ["unknown", "passed"]
    scene.alert("tor-0-1", "updated", peer="leaf-0-0", kind="blackhole")
    assert "black hole" in verify(scene).answer


def test_total_loss_fails_a_link_only_if_it_is_not_for_want_of_ip_in_ip(scene):
    assert verify(scene, 64_000).verdict == "unknown"
    scene.alert("tor-0-1", peer="leaf-0-0")
    assert verify(scene, 64_000).verdict == "failed"
    scene.notice("decap_limited", "tor-0-1")
    assert "does not end IP-in-IP" in verify(scene, 64_000).answer


def test_one_cable_of_a_bond_is_not_failed_for_what_the_other_may_have_lost(scene_of):
    scene, request = scene_of("mlag-one-ip.yaml"), VerifyRequest(part="leaf3:srv3-1", by="ada")
    asked, picture = plan(request, scene.wiring, scene.alerts, Promise(), Probing(), 0), scene.picture
    seen = Seen.at_present(picture, scene.wiring, scene.alerts, [], matters, 14)
    counts = np.array([[[10_000, 100 if leg.name else 0, 0]] for leg in asked.legs])
    doubts = doubts_about(asked, scene.wiring, seen, picture, scene.alerts, 14)
    assert judge(asked, [counts], ["default"], doubts).verdict == "unknown"


def test_maintenance_does_not_hide_that_an_end_is_unseen(scene):
    scene.in_maintenance.append("tor-0-1")
    assert verify(scene).verdict == "passed"
    scene.reasons["tor-0-1"] = Reason.mirror_silent
    assert verify(scene).verdict == "unknown"


def test_a_pass_says_which_sizes_went_each_way(scene):
    assert "1,440 bytes towards tor-0-1, 1,420 bytes from tor-0-1" in (found := verify(scene)).answer
    assert "packets of more than 1,420 bytes from tor-0-1" in found.untested


def test_a_part_does_not_pass_for_traffic_that_its_alert_is_about_and_that_was_not_sent(scene):
    def verdict(host: str | None, **fields: object) -> str:
        lost = {"probe_id": "1", "leg": "probe", "last_seen": "leaf-0-0", "next": "tor-0-1", "host": host}
        scene.alert("tor-0-1", "updated" if scene.alerts.open else "firing", peer="leaf-0-0", evidence=[lost], **fields)
        return verify(scene).verdict

    assert verdict("host-0-1-0", large_packets=True) == verdict(None, direction="across") == "unknown"
    assert verdict(None, large_packets=True) == "passed"


def test_a_switch_whose_servers_get_no_probes_passes_only_while_it_is_healthy(scene_of):
    scene = scene_of("probers-in-racks.yaml")
    assert (found := verify(scene, part="tor2-1")).verdict == "passed" and "servers' ports on tor2-1" in found.answer
    scene.reasons["tor2-1"] = Reason.last_hop_loss
    assert verify(scene, part="tor2-1").verdict == "unknown"


def test_a_links_pass_does_not_cover_east_west_traffic(scene):
    assert "did not test east-west traffic" in verify(scene).answer
    scene.alert("leaf-0-0", direction="across")
    assert verify(scene).verdict == "unknown"


def test_a_switch_does_not_pass_while_probes_go_round_loss_that_maintenance_keeps_unalerted(scene):
    assert verify(scene, part="leaf-0-0").verdict == "passed"
    scene.suspects = [Suspect(switch="leaf-0-0", waiting_for="maintenance", text="")]
    assert verify(scene, part="leaf-0-0").verdict == "unknown"


@pytest.mark.parametrize("part", ["tor-0-1", LINK, "host-0-1-0"])
def test_no_tor_link_or_port_passes_while_a_fault_in_maintenance_spares_the_verifications_probes(scene, part):
    assert verify(scene, part=part, seconds=10).verdict == "passed"
    scene.suspects = [Suspect(switch="tor-0-1", waiting_for="maintenance", text="")]
    assert [verify(scene, part=each, seconds=10).verdict for each in (part, "tor-0-0")] == ["unknown", "passed"]


def test_no_switch_passes_while_east_west_probes_go_round_an_alerted_one_below_it(scene):
    scene.alert("tor-0-2")
    assert [verify(scene, part=leaf).verdict for leaf in ("leaf-0-0", "leaf-1-0")] == ["unknown", "passed"]
