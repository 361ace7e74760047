"""A link that loses unmarked loopbacks, while its ToR's other uplinks lose none."""

import pytest

TOR, LEAF = "tor-0-0", "leaf-0-0"


@pytest.mark.parametrize(("shape", "is_busy"), [({}, False), ({"pods": 5, "tors_per_pod": 40}, True)])
def test_an_uneven_link_is_found_however_busy_the_probers_are(new_bench, shape, is_busy):
    bench = new_bench(**shape)
    assert bench.site.rates.is_busy == is_busy
    for number, _ in enumerate(bench.rounds(6)):
        bench.send(bench.loopbacks(TOR), 40, 2)
        bench.lose_unmarked(bench.loopbacks(LEAF, TOR), number % 2, large=True)
    graph, lossy = bench.site.graph, bench.watch.surveyor.uneven_links.lossy
    assert {*graph.owner[lossy], *graph.peer[lossy]} == {bench.number[TOR], bench.number[LEAF]}
