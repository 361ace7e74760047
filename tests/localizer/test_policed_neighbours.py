"""The ToRs of a pod police IP-in-IP, and a leaf's trial meets those whose limits are not yet known."""

import pytest

from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.proof import Proof

LEAF = "leaf-0-0"


@pytest.fixture
def pod(new_bench):
    bench = new_bench(tors_per_pod=16)
    for tor in ("tor-0-0", "tor-0-1"):
        bench.evidence.policers.limits[LOOPBACKS, bench.number[tor]] = 5000
        bench.evidence.policers.policed_at[LOOPBACKS, bench.number[tor]] = bench.now
    return bench


def test_their_leaf_is_not_named(pod):
    """The trial's own loopbacks overrun them, and those by the other leaf come when there is room."""
    looped, beside, routed = pod.loopbacks(LEAF), pod.loopbacks("leaf-0-1"), pod.to_hosts(LEAF)
    for _ in pod.rounds(3):
        pod.drop("tor-0-*", 0.003, shape="whole")
        pod.send(looped, 300, run=2)
        pod.drops.clear()
        pod.send(beside, 300, run=2)
        pod.send(routed, 300, run=2)
    assert not pod.named()


def test_its_own_outages_are_since_they_take_routed_probes_too(pod):
    looped, routed = pod.loopbacks(LEAF), pod.to_hosts(LEAF)
    pod.drop(LEAF, 0.005, shape="whole")
    for _ in pod.rounds(3):
        pod.send(looped, 300, run=2)
        pod.send(routed, 300, run=2)
    assert isinstance(pod.verdict(LEAF), Proof)
