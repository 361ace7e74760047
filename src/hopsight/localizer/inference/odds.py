"""The odds that a count of losses gives against a lower rate of loss."""

import math

import numpy as np

from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import ALERT_ODDS, BACKGROUND, FEW_QUIET_LOSSES, MANY_LOSSES, QUIET_SHARE, WIDE_MARGIN


def odds_against(rate: float, other: float, events: float) -> float:
    """The odds that so many losses, at that rate, give against the `other`, lower rate."""
    ratio = max(rate / other, 1.0)
    return events * (math.log(ratio) - 1 + 1 / ratio)


def odds_of_critical(critical: float, rate: float, events: float) -> float:
    """The odds of the critical loss, or half of it, against what never pages. It is a true likelihood ratio, so it may
    be looked at as often as one likes."""
    quiet = QUIET_SHARE * critical
    odds = [events * (math.log(loud / quiet) - (loud - quiet) / rate) for loud in (critical, critical / 2)]
    return float(np.logaddexp.reduce(odds)) - math.log(2)


def are_too_many_for_quiet(critical: float, rate: float, events: float) -> bool:
    """Whether so many losses came in so few probes that they page at once. `odds_of_critical` leaves part of the
    allowed chance of a false page unused, and this spends it where probes are scarce: at the end of a short count."""
    return events >= MANY_LOSSES and QUIET_SHARE * critical * events / rate <= FEW_QUIET_LOSSES


def is_past_background(weighing: Weighing) -> bool:
    """Whether something there surely loses more than a sound switch may, be it this switch or its rival."""
    return odds_against(float(weighing.fault["rate"]), BACKGROUND, float(weighing.fault["events"])) > ALERT_ODDS


def odds_of_own(weighing: Weighing) -> float:
    """The odds of a weighed fault against background. Three things would lift a sound switch's few losses above that,
    and are left out: a small share of each of a known fault's many, a row that stands for many unlike ones, and a
    neighbour's background that lacks a copy."""
    fault, events = weighing.fault, weighing.own_events
    is_unplaced = weighing.own_hops["weights"][:, fault["mode"]] < 0.5
    is_unplaced &= fault["rate"] < WIDE_MARGIN**2 * BACKGROUND  # those of a louder fault are likelier its own
    own = 1 - events[is_unplaced | ((weighing.rows["explained"] > 0) & (weighing.shares < 0.5))].sum() / events.sum()
    most = WIDE_MARGIN / 2 * weighing.shares.sum()
    return odds_against(own * float(fault["rate"]), BACKGROUND, own * min(float(fault["events"]), most))
