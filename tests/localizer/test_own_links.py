"""A line chip with two ports loses on both, which a fault on each link fits nearly as well."""

from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.inference.proof import Proof

SPINE = "spine-0-0"


def test_a_fault_on_each_of_a_chips_links_is_no_rival_to_the_chip(new_bench) -> None:
    bench = new_bench(pods=2, mirror_egress=False, erspan=1)
    for peer in ("border-1", "leaf-1-0"):
        bench.drop(SPINE, 0.053, ahead=peer)
    for _ in bench.rounds(2):
        bench.send(bench.loopbacks("spine-0-*"), 60)
        bench.send(bench.to_hosts("spine-0-*"), 750, run=2)
    proof = bench.verdict(SPINE)
    assert isinstance(proof, Proof) and BY_CHIP <= proof.fault["slot"] < BY_PORT
