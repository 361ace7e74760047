"""A switch counts as routed round only if the links down to it have stopped passing loopbacks."""

import pytest

TOR = "tor-0-0"


@pytest.mark.parametrize("some_pass", [True, False])
def test_a_tor_that_eats_most_loopbacks_is_not_taken_for_switched_off_while_some_return(bench, some_pass: bool) -> None:
    bench.probe(bench.loopbacks(TOR), seconds=1)
    for number, _ in enumerate(bench.rounds(4)):
        bench.send(bench.to_hosts(TOR), 200, run=2)
        if not some_pass or number % 4:
            bench.drop(TOR, 1, eats_copy=True, shape="whole")
        bench.send(bench.loopbacks(TOR), 40, run=2)
        bench.drops.clear()
    assert (bench.evidence.avoided_at[bench.number[TOR]] > bench.now - 2) != some_pass
