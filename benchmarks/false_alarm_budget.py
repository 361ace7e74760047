"""How often chance alone can get a sound switch past `proof.check`: an upper bound. See journal/false-alarms.md."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

import numpy as np
from scipy.optimize import brentq
from scipy.special import gammainc, gammaln, xlogy

from hopsight.base.config import Alerting
from hopsight.localizer import tuning
from hopsight.localizer.inference.odds import odds_against, odds_of_critical

# The faults that one lost probe fits, and that `fit.best_fault` may choose from: 8 places, 2 sizes, 2 classes, and
# loopbacks or all; each in that switch, or eaten by the next. Narrow ones are not discounted, since `check` does not.
FAULTS = 8 * 2 * 2 * 2 * 2
MOST_LOSSES = 100  # background that has not passed by then never does


@dataclass(frozen=True)
class Thresholds:
    alert: float = tuning.ALERT_ODDS
    critical: float = tuning.CRITICAL_ODDS
    rival: float = tuning.RIVAL_ODDS


def most_probes(losses: int, odds_at: Callable[[float], float], odds: float) -> float:
    """The most probes among which so many losses still have those odds. `odds_at` takes their rate, and rises with
    it."""
    if odds_at(1.0) <= odds:
        return 0.0
    return losses / math.exp(brentq(lambda x: odds_at(math.exp(x)) - max(odds, 1e-9), -30, 0))


@cache
def probes_allowed(losses: int, nodes: int, thresholds: Thresholds, is_page: bool) -> float:
    """The most probes among which so many losses pass every rule of `check` that is about rates. Having no fault is
    one of the rivals, at a quarter of BACKGROUND and at no cost."""
    alerting, background = Alerting(), tuning.BACKGROUND
    rules = [
        (lambda rate: odds_against(rate, background, losses), thresholds.alert + math.log(nodes)),
        (
            lambda rate: odds_against(rate, background / tuning.WIDE_MARGIN, losses),
            thresholds.rival + tuning.FAULT_COST,
        ),
        (lambda rate: odds_of_critical(alerting.critical, rate, losses), thresholds.critical),
    ]
    return min(losses / (alerting.warning / 2), *(most_probes(losses, *rule) for rule in rules[: 2 + is_page]))


def chance_in_a_trial(rates: np.ndarray, nodes: int, thresholds: Thresholds, is_page: bool) -> np.ndarray:
    """The chance that one given fault ever passes, if the trial never ends, at a switch with each of those rates."""
    passed, probes, counts = np.zeros(len(rates)), 0.0, np.arange(MOST_LOSSES)
    waiting = np.outer(np.ones(len(rates)), counts == 0)  # the chance of each count of losses, not having passed
    for losses in range(tuning.LEAST_EVENTS, MOST_LOSSES):
        more = max(probes_allowed(losses, nodes, thresholds, is_page) - probes, 0.0)
        for at, rate in enumerate(rates.tolist()):
            passed[at] += waiting[at, :losses] @ gammainc(losses - counts[:losses], rate * more)
            added = np.exp(xlogy(counts[:losses], rate * more) - rate * more - gammaln(counts[:losses] + 1))
            waiting[at, :losses] = np.convolve(waiting[at, :losses], added)[:losses]
        probes += more
    return passed


def allowed(trials: np.ndarray, rates: np.ndarray, nodes: int, thresholds: Thresholds, is_page: bool) -> float:
    """Alerts or pages, from so many trials of switches with each of those rates."""
    return FAULTS * float(trials @ chance_in_a_trial(rates, nodes, thresholds, is_page))


def alarms_on_counts(
    trials: int, rate: float, sought: float, nodes: int, thresholds: Thresholds, random: np.random.Generator
) -> tuple[int, int]:
    """The alerts and pages from so many trials of a switch that loses `rate`. Each is looked at after every loss, until
    its test for `sought` clears it. No rival ever takes a loss, and the only fault supposed is the whole switch."""
    probes, alerted, alerts, pages = np.zeros(trials), np.zeros(trials, bool), 0, 0
    for losses in range(1, MOST_LOSSES):
        probes += random.exponential(1 / rate, len(probes))
        odds = (losses - 1) * math.log(sought / tuning.BACKGROUND) - probes * (sought - tuning.BACKGROUND)
        probes, alerted = probes[odds > -tuning.CLEAR_ODDS], alerted[odds > -tuning.CLEAR_ODDS]
        if not len(probes):
            break
        if losses >= tuning.LEAST_EVENTS:
            is_alert, is_page = (probes < probes_allowed(losses, nodes, thresholds, page) for page in (False, True))
            alerts, pages = alerts + int((is_alert & ~alerted).sum()), pages + int(is_page.sum())
            probes, alerted = probes[~is_page], (alerted | is_alert)[~is_page]
    return alerts, pages
