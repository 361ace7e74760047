"""Two groups of nodes that reach the ledger, but not each other."""

from types import SimpleNamespace

import pytest

from hopsight.base.records import Coverage, Publication
from hopsight.cluster.liveness import Liveness
from hopsight.cluster.messages import ANALYZER, PROBER
from hopsight.cluster.split import Split


def stands_aside(ours: str, theirs: str, analyzers: str = "abc", until_s: float = 99) -> list[bool]:
    """Whether our group stands aside, at each half second. Probers are `p` and `q`, and the two groups' views take
    turns until the other stops."""
    config = SimpleNamespace(analyzers=dict.fromkeys(analyzers), probers=dict.fromkeys("pq"))
    live = {ANALYZER: [name for name in ours if name in analyzers], PROBER: [name for name in ours if name in "pq"]}
    asked, said = [], []
    split = Split(config, SimpleNamespace(live=live.get), SimpleNamespace(ask=lambda _, then: asked.append(then)))
    for tick in range(20):
        said.append(split.is_outnumbered(tick / 2))
        number = min(tick, round(2 * until_s))
        view = Coverage([], [], nodes={name: {} for name in (ours if number % 2 else theirs)}, after_revision=number)
        while asked:
            asked.pop()((Publication(number, view), 0))
    return said


@pytest.mark.parametrize(
    ("smaller", "larger", "analyzers"),
    [("ap", "bcq", "abc"), ("ap", "bq", "ab"), ("ab", "cp", "abcd"), ("bc", "ap", "abc"), ("cpq", "abpq", "abc")],
)
def test_exactly_one_group_goes_on(smaller: str, larger: str, analyzers: str) -> None:
    assert all(stands_aside(smaller, larger, analyzers)[4:])
    assert not any(stands_aside(larger, smaller, analyzers))


def test_the_smaller_goes_on_when_the_other_has_stopped_or_has_no_prober() -> None:
    assert not any(stands_aside("ap", "bcq", until_s=0))
    assert not any(stands_aside("ap", "bcq", until_s=3)[13:])
    assert not any(stands_aside("ap", "bc"))


def test_a_view_that_names_one_of_its_own_is_not_another_groups() -> None:
    assert not any(stands_aside("ap", "abcpq"))


def test_a_prober_that_reaches_both_groups_passes_over_the_analyzer_that_stands_aside() -> None:
    prober, analyzer = Liveness("prober/p"), Liveness("analyzer/c")
    prober.meet(analyzer.label)
    analyzer.meet(prober.label)
    prober.ledger.answered_at, live = 0, []
    for now, is_outnumbered in ((0.1, False), (0.3, True), (0.5, False)):
        analyzer.ledger.is_outnumbered = is_outnumbered
        analyzer.believes(prober.header_for(analyzer.label, now), now)
        prober.believes(analyzer.header_for(prober.label, now), now)
        prober.beat(now, lambda _: None)
        live.append(prober.live(ANALYZER))
    assert live == [["c"], [], ["c"]]
