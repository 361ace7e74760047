"""While a prober sheds, a paged trial is weighed only every few seconds. Its clean spell must go on meanwhile."""

import pytest

from hopsight.localizer.tuning import QUIET_S
from tests.localizer.test_all_clear import LEAF, proved


@pytest.fixture
def shedding(new_bench, monkeypatch):
    """A crowded fleet's bench, with a mended fault."""
    bench = new_bench(searching=True)
    trial, trials = proved(bench, LEAF, bench.loopbacks(LEAF), 0.005), bench.watch.trials
    trials.budget = trials.budget._replace(crowding=1.0)
    monkeypatch.setattr(bench.evidence.baselines, "is_shed", lambda _: True)
    return bench, trial


def rounds_with_news(bench, trial, seconds: float):
    """Clean probes, while a neighbour's losses keep giving the trial something new to weigh."""
    for _ in bench.rounds(seconds):
        bench.send(bench.loopbacks(LEAF), 20)
        bench.evidence.news[trial.node] = trial.weighed + 0.01
        yield


def test_the_all_clear_is_not_put_off(shedding) -> None:
    bench, trial = shedding
    assert any(trial.is_over(bench.now) for _ in rounds_with_news(bench, trial, QUIET_S + 10))


def test_no_all_clear_rests_on_probes_whose_losses_are_still_to_be_weighed(shedding) -> None:
    bench, trial = shedding
    waits = [bench.now - trial.weighed_at for _ in rounds_with_news(bench, trial, 50) if trial.is_over(bench.now)]
    assert waits and max(waits) < 1.5
