"""The explanations with a switch and without it may differ only where that switch matters."""

import numpy as np

from hopsight.localizer.inference.explain import Mixture, compare
from hopsight.localizer.inference.work import allowance

OWN, HOSTS = 10, 20


def margin_over_its_twin(seed: int, crowding: float) -> float:
    """Cause 1 predicts just what cause 0 does, as a full queue does on a sprayed link. Beside them a rack's hosts lose
    many probes, unevenly, so that the search finds their causes only a few at a time."""
    random, at_hosts = np.random.default_rng(seed), OWN + np.arange(HOSTS)
    causes = [np.arange(OWN), np.arange(OWN), at_hosts, *at_hosts[:, None]]
    mixture = Mixture(
        np.cumsum([0, *map(len, causes)]),
        np.concatenate(causes),
        np.concatenate([np.full(len(rows), 1 / len(rows)) for rows in causes]),
        np.array([8, 6.5, 5] + [6.5] * HOSTS),
        np.append(np.full(OWN, 4.0), random.uniform(50, 400, HOSTS)),
        np.full(OWN + HOSTS, 1e-4),
        allowance(),
    )
    return float(compare(mixture, crowding)[0])


def test_a_fault_does_not_beat_a_cause_that_predicts_the_same_for_less() -> None:
    assert max(margin_over_its_twin(seed, crowding) for seed in range(200) for crowding in (0.0, 1.0)) < 0
