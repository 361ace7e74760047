"""The exact chances that a count of random losses pages, however often it is looked at."""

import math

import numpy as np
from scipy.stats import poisson

from hopsight.localizer.inference.odds import are_too_many_for_quiet, odds_of_critical
from hopsight.localizer.tuning import CRITICAL_ODDS

CRITICAL, STEP, MOST_LOSSES = 0.001, 100, 150


def pages(lost: int, probes: int) -> bool:
    rate = lost / probes
    return odds_of_critical(CRITICAL, rate, lost) > CRITICAL_ODDS or are_too_many_for_quiet(CRITICAL, rate, lost)


def chance_of_a_page(loss: float, probes: int) -> float:
    unpaged, paged, in_a_step = np.eye(MOST_LOSSES)[0], 0.0, poisson.pmf(np.arange(10), loss * STEP)
    for sent in range(STEP, probes + 1, STEP):
        unpaged = np.convolve(unpaged, in_a_step)[:MOST_LOSSES]
        least = next(lost for lost in range(1, MOST_LOSSES) if pages(lost, sent))
        paged, unpaged[least:] = paged + unpaged[least:].sum(), 0
    return paged


def test_a_fifth_of_the_critical_loss_pages_less_often_than_the_budget_allows() -> None:
    assert chance_of_a_page(CRITICAL / 5, 200_000) < math.exp(-CRITICAL_ODDS)


def test_the_critical_loss_nearly_always_pages_on_the_probes_that_a_rack_of_two_nics_gets_in_time() -> None:
    assert chance_of_a_page(CRITICAL, 29_000) > 0.975
