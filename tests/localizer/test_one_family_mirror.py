"""A mirror that copies only one family is not relied on, however many of its probes are of that one."""

import numpy as np
import pytest

from hopsight.base.records import Reason
from hopsight.cluster.messages import MirrorHealth

LEAF, IPV4, IPV6 = "leaf-3-0", 0, 1


@pytest.mark.parametrize(
    ("missed", "is_lossy"), [((0, 1), True), ((0.1, 0.1), False), ((0, 0), False)], ids=["no IPv6", "a tenth", "none"]
)
def test_one_familys_many_copies_do_not_vouch_for_the_other(new_bench, missed: tuple, is_lossy: bool) -> None:
    bench = new_bench(families=(4, 6))
    routes, copies = bench.loopbacks(LEAF), np.ones(len(bench.site.fabric), np.uint32)
    for _ in bench.rounds(5):
        for traffic, runs in ((IPV6, 1), (IPV4, 100)):
            bench.missing[LEAF] = missed[traffic]
            bench.send(routes, runs, traffic=traffic)
        bench.report_unmarked(bench.unmarked(1000), bench.unmarked(1000)[bench.site.fabric.first_tor :, 0])
        bench.watch.read("analyzer-0", MirrorHealth(copies, [], {}, of_one_family=bench.of_one_family()), bench.now)
    assert (bench.reason(LEAF) == Reason.mirror_lossy) == is_lossy
