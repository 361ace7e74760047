"""An analyzer that is cut off from the other nodes must fail its health check, or it keeps its share of the copies."""

from types import SimpleNamespace

import pytest

from hopsight.analyzer.process import Solitude
from hopsight.cluster.messages import ANALYZER, PROBER


def solitude(configured: int, analyzers: int, probers: int, has_ledger: bool) -> Solitude:
    live = {ANALYZER: ["a"] * analyzers, PROBER: ["p"] * probers}
    ledger = SimpleNamespace(stranded=lambda now: not has_ledger)
    return Solitude(SimpleNamespace(live=live.get, ledger=ledger), configured)


@pytest.mark.parametrize(
    ("state", "stands_aside"),
    [
        pytest.param((3, 1, 0, False), True, id="its control network is cut"),
        pytest.param((3, 1, 0, True), True, id="its secret is wrong"),
        pytest.param((3, 1, 1, False), True, id="it is cut off with a prober"),
        pytest.param((3, 1, 1, True), False, id="the other analyzers are dead"),
        pytest.param((3, 3, 0, False), False, id="the probers and the ledger are"),
        pytest.param((1, 1, 0, False), False, id="there is no other"),
    ],
)
def test_an_analyzer_stands_aside_only_when_it_is_of_no_use(state: tuple, stands_aside: bool) -> None:
    alone = solitude(*state)
    assert [alone.has_lasted(tick / 10) for tick in range(20)][-1] == stands_aside


def test_an_analyzers_own_pause_does_not_count_as_being_cut_off() -> None:
    alone = solitude(3, 1, 0, True)
    assert not any(map(alone.has_lasted, (0, 30, 30.1, 30.2)))
