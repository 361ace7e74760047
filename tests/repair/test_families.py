"""`between` and `verify` where hosts have IPv6."""

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.repair.recorder import Seen
from hopsight.repair.verify_doubts import doubts_about, matters
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_schema import VerifyRequest
from hopsight.repair.verify_verdict import judge
from hopsight.topology.addresses import address_text
from tests.repair.test_between import TWO_PODS, now


def ipv6_of(scene, host: str) -> str:
    return address_text(scene.fabric, scene.fabric.nic_address[scene.fabric.nic_host.index(host)], 6)


def test_a_host_is_found_by_its_ipv6_address_in_any_spelling(scene_of):
    scene = scene_of(families=[4, 6])
    found = now(scene, f"{ipv6_of(scene, 'host-0-0-0').upper()} host-1-0-0")
    assert (found.verdict, found.switches) == ("clear", now(scene, TWO_PODS).switches)


def test_a_family_that_no_prober_has_is_never_clear(scene_of):
    scene = scene_of(families=[4, 6], ipv4_only=["prober-*"])
    found = now(scene, f"{ipv6_of(scene, 'host-0-0-0')} host-1-0-0")
    assert found.verdict != "clear" and "IPv6 is not probed" in " ".join(found.doubts)


def test_a_pod_that_no_prober_can_address_is_never_clear(scene_of):
    scene = scene_of(ipv6_only=["host-1-*", "tor-1-*", "leaf-1-*"])
    assert now(scene, "host-0-0-0 host-0-1-0").verdict == "clear" != now(scene, TWO_PODS).verdict


@pytest.mark.parametrize(
    ("part", "ipv4_only", "verdict"),
    [
        ("leaf-0-0:tor-0-1", ["host-0-*", "tor-0-*", "leaf-0-*"], "passed"),
        ("host-0-1-0", ["host-0-1-0"], "passed"),
        ("host-0-1-0", ["host-0-1-1"], "unknown"),
        ("leaf-0-0:tor-0-1", ["tor-0-1"], "unknown"),  # its hosts' IPv6 crosses that link
    ],
)
def test_a_part_is_verified_in_just_the_families_that_it_carries(scene_of, part, ipv4_only, verdict):
    scene = scene_of(families=[4, 6], ipv4_only=ipv4_only)
    asked = plan(VerifyRequest(part=part, by="ada"), scene.wiring, scene.alerts, Promise(), Probing(), 0)
    counts = np.array([[[100_000, 0, 0], [0, 0, 0]] for _ in asked.legs])
    seen = Seen.at_present(scene.picture, scene.wiring, scene.alerts, [], matters, 14)
    seen.recorded = [[0, 14]]
    doubts = doubts_about(asked, scene.wiring, seen, scene.picture, scene.alerts, 14)
    assert judge(asked, [counts], ["IPv4", "IPv6"], doubts).verdict == verdict
