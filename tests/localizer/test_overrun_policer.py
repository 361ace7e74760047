"""Many boosts, which are sent in pairs, overrun a policer of IP-in-IP whose limit is not yet known."""

import pytest

from hopsight.localizer.inference.proof import Proof

TOR = "tor-0-0"


def overrun(bench, copied: float, strays: float) -> None:
    """The mirror's policer runs dry in the same bursts, so the drops past its share seem eaten. Where a token comes
    between the two probes of a pair, the second passes. No limit can be learnt from such pairs."""
    for _ in bench.rounds(3):
        bench.drops.clear()
        bench.drop(TOR, 0.6, shape="whole")
        if copied < 1:
            bench.drop(TOR, 1 - copied, shape="whole", eats_copy=True)
        bench.send(bench.loopbacks(TOR), 1000, run=2, large=True)
        bench.drops.clear()
        bench.drop(TOR, 0.5, eats_copy=copied < 1)
        bench.send(bench.loopbacks(TOR), round(1000 * strays), run=2, large=True)
        bench.drops.clear()
        bench.send(bench.loopbacks("tor-0-[123]"), 100, large=True)


@pytest.mark.parametrize(("copied", "strays"), [(0.5, 0.05), (0.5, 0.3), (1, 0.3)])
def test_its_switch_is_not_named(new_bench, copied, strays):
    overrun(bench := new_bench(leaves_per_pod=8), copied, strays)
    assert not bench.named()


@pytest.mark.parametrize("eats_copy", [False, True])
def test_a_switch_that_takes_as_many_from_amid_long_runs_is(new_bench, eats_copy):
    bench = new_bench(leaves_per_pod=8)
    bench.drop(TOR, 0.5, eats_copy=eats_copy)
    for _ in bench.rounds(1):
        bench.send(bench.loopbacks(TOR), 1000, run=2, large=True)
        bench.send(bench.loopbacks("tor-0-*"), 100, large=True)
    assert isinstance(bench.verdict(TOR), Proof)
