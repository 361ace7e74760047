"""How often chance alone can get a sound switch past `proof.check`: an upper bound. See journal/false-alarms.md."""

import math
from dataclasses import dataclass

import numpy as np
from scipy.optimize import brentq
from scipy.special import gammainc

from hopsight.config import Alerting
from hopsight.localizer import tuning

# The faults that one lost probe fits, and that `fit.best_fault` may choose from: 8 places, 2 sizes, 2 classes, and
# loopbacks or all; each in that switch, or eaten by the next. Narrow ones are not discounted, since `check` does not.
FAULTS = 8 * 2 * 2 * 2 * 2
MOST_LOSSES = 400


@dataclass(frozen=True)
class Thresholds:
    alert: float = tuning.ALERT_ODDS
    critical: float = tuning.CRITICAL_ODDS
    rival: float = tuning.RIVAL_ODDS


def most_probes(losses: int, null: float, odds: float) -> float:
    """Among which so many losses still have those odds against the rate `null`."""
    if odds <= 0:
        return losses / null
    return losses / null * math.exp(brentq(lambda x: losses * (math.exp(x) - x - 1) - odds, -50, 0))


def probes_allowed(losses: int, nodes: int, thresholds: Thresholds, is_page: bool) -> float:
    """The most probes among which so many losses pass every rule of `check` that is about rates."""
    alerting = Alerting()
    probes = min(
        most_probes(losses, tuning.BACKGROUND, thresholds.alert + math.log(nodes)),
        most_probes(losses, tuning.BACKGROUND / tuning.FEW, thresholds.rival + tuning.FAULT_COST),
        losses / (alerting.warning / 2),
    )
    for_critical = (losses * math.log(1 / tuning.QUIET_SHARE) - thresholds.critical) / (1 - tuning.QUIET_SHARE)
    return min(probes, max(for_critical / alerting.critical, 0.0)) if is_page else probes


def chance_in_a_trial(rates: np.ndarray, nodes: int, thresholds: Thresholds, is_page: bool) -> np.ndarray:
    """For a switch that loses each of those rates: that one given fault passes at its k-th loss, summed over k."""
    counts = np.arange(tuning.FEW, MOST_LOSSES)
    probes = np.array([probes_allowed(k, nodes, thresholds, is_page) for k in counts.tolist()])
    return gammainc(counts[:, None], probes[:, None] * rates).sum(axis=0)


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
        if losses >= tuning.FEW:
            is_alert, is_page = (probes < probes_allowed(losses, nodes, thresholds, page) for page in (False, True))
            alerts, pages = alerts + np.count_nonzero(is_alert & ~alerted), pages + np.count_nonzero(is_page)
            probes, alerted = probes[~is_page], (alerted | is_alert)[~is_page]
    return int(alerts), int(pages)
