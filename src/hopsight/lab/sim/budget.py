"""The false alarms that the localizer's test should raise, from arithmetic alone. See journal/false-alarms.md."""

import math

import numpy as np

from hopsight.localizer.blame import ANY, PENALTIES, SHARES
from hopsight.localizer.dossier import BACKGROUND_MARGIN, LEAST_SHARE, PRIOR_LOSS
from hopsight.localizer.verdict import LEAST_PROBES

MOST_DROPS, MOST_BURSTS = 64, 400


def alarm_chance(loss: float, crossings: float, threshold: float) -> float:
    """The chance that a burst of so many crossings of a healthy switch drops a probe, and that it and the
    bursts that follow then bring some theory's net gain to the threshold."""
    assumed, drops = BACKGROUND_MARGIN * max(loss, PRIOR_LOSS), np.arange(MOST_DROPS)
    shares = SHARES[LEAST_SHARE * assumed <= SHARES, None]
    mean = loss * crossings
    one_burst = np.array([math.exp(-mean) * mean**count / math.factorial(count) for count in range(MOST_DROPS)])
    still_open, alarmed = one_burst * (drops > 0), 0.0  # the chance of each count of drops so far
    for bursts in range(1, MOST_BURSTS):
        gain = (drops * np.log1p(shares / assumed) - shares * bursts * crossings).max(axis=0)
        over = (gain - PENALTIES[ANY] >= threshold) & (drops >= LEAST_PROBES)
        alarmed += still_open[over].sum()
        still_open = np.convolve(still_open * ~over, one_burst)[:MOST_DROPS]
    return alarmed


def alarms_per_burst(loss: float, probes: float, hops: int, threshold: float) -> float:
    """Each hop is a test of one switch in one direction. A ToR is crossed both ways, which is one test more."""
    return hops * alarm_chance(loss, probes, threshold) + alarm_chance(loss, 2 * probes, threshold)
