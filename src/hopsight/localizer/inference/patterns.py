"""How likely each kind of cause is to leave a run as it was left.

Random loss takes one probe here and there. An outage takes whole runs, and so does a black hole, unless each probe has
a flow of its own, as loopbacks do. A full queue takes several probes of the few runs that meet it. A policer takes
ends.
"""

import math

from hopsight.base.jit import inner, step
from hopsight.cluster.messages import CORRUPTED, HELD, SCATTERED, TAIL, UNHELD, WHOLE_RUN
from hopsight.localizer.evidence.places import PROBES, RUNS
from hopsight.localizer.tuning import FULL_SHARE, QUEUE_DROPS, STRAY_SHAPE, UNHELD_SHARE, WHOLE_SHARE
from hopsight.topology.graph import NONE

RANDOM, OUTAGE, FLOWS, QUEUE, POLICER, ANY_FAULT, ANYTHING = range(PATTERNS := 7)


@step
def unit_of(pattern, is_pinned):
    """The unit in which that pattern's losses are independent."""
    return RUNS if pattern == OUTAGE or (pattern == FLOWS and not is_pinned) else PROBES


@inner
def _orders_of(loss):
    """In how many orders so many of the run can have been lost, and leave it looking as it does."""
    if not loss["flags"] & SCATTERED:
        return 1.0
    arrived, lost = float(loss["arrived"]), float(loss["together"])
    return max(math.exp(math.lgamma(arrived + 1) - math.lgamma(lost + 1) - math.lgamma(arrived - lost + 1)) - 1, 1)


@inner
def _if_each_drops(share, loss):
    """The chance of so many lost in one order, given that any was."""
    arrived, lost = float(loss["arrived"]), float(loss["together"])
    return share**lost * (1 - share) ** (arrived - lost) / (1 - (1 - share) ** arrived)


@inner
def chances_of(loss, rate, chances):
    """Fills in one for each pattern. `rate` is the loss at the place in question, over the last half second."""
    flags, rate = loss["flags"], min(max(rate, 1e-6), 1 - 1e-6)
    is_alone, orders = not flags & (SCATTERED | TAIL | WHOLE_RUN), _orders_of(loss)
    chances[RANDOM], chances[QUEUE] = _if_each_drops(rate, loss) * orders, 0.0
    # It takes part of a run only as it begins or ends, which is as rare when it is nearly always on as nearly never.
    chances[OUTAGE] = 1.0 if is_alone or flags & WHOLE_RUN else chances[RANDOM] * rate * (1 - rate)
    chances[FLOWS] = chances[RANDOM] if loss["nic"] == NONE else chances[OUTAGE]
    for drop in QUEUE_DROPS:
        excess = max(rate / (FULL_SHARE * drop), 1.0)  # over what such a queue can drop
        chances[QUEUE] = max(chances[QUEUE], _if_each_drops(drop, loss) * orders * math.exp(1 - 1 / excess) / excess)
    chances[QUEUE] *= UNHELD_SHARE if flags & UNHELD else 1.0
    chances[POLICER] = 2 / loss["arrived"] if flags & TAIL else STRAY_SHAPE if flags & SCATTERED else 1.0
    chances[POLICER] *= max(rate, WHOLE_SHARE) if flags & WHOLE_RUN else 1.0
    for pattern in range(POLICER + 1):
        if flags & CORRUPTED:
            chances[pattern] = pattern == RANDOM
        elif flags & HELD:
            chances[pattern] = 1.0 if pattern == QUEUE else STRAY_SHAPE * chances[pattern]
        chances[pattern] = max(chances[pattern], STRAY_SHAPE**2)
    chances[ANY_FAULT] = max(chances[RANDOM], chances[OUTAGE])
    chances[ANYTHING] = max(chances[ANY_FAULT], chances[QUEUE], chances[POLICER])
