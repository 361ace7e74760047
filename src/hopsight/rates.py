"""From the promise and the topology to probes a second."""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.config import Probing, Promise
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import most_visits

CENSUS_SLACK = 1.01  # measured: for the slices that a busy prober skips
MIRROR_TESTS_PER_SWITCH = 5.0  # chosen: marked loopbacks a second; only a pinned probe shows which switch lost a copy
FOLLOW_UP_S = 2.0  # chosen: set aside for getting from a first missing reply to a durable alert
FOLLOW_UP_SUCCESS = 0.95  # chosen: the share of a fault's missing replies that lead there
MARKED_PER_SWITCH, LEAST_MARKED = 50, 250_000  # chosen: the fleet's follow-up, a second; about as much as the census
FOLLOW_UP_SHARE = 0.2  # chosen: of a cap, what the baseline leaves free


@dataclass(frozen=True)
class Rates:
    """All in probes a second. Those of the baseline are for each class of traffic."""

    needed: float  # through a switch, in each direction, to keep the promise
    census: float  # marked, for each NIC, in all classes together
    mirror_tests: float  # marked loopbacks, for each switch
    large: float  # for each rack
    small: float  # for each rack: they buy speed, and find one bad link among many
    zigzags: list[float]  # large loopbacks for the whole of each level; see hopsight.topology.routes
    follow_up: float  # the fleet's allowance for boosts, repeats and the localizer's orders
    marked: float  # how much of that the localizer may order


def needed_rate(promise: Promise) -> float:
    """The rate at which a fault drops no probe in the time available only with the promise's chance of a miss."""
    return math.log(1 / promise.miss_chance) / (promise.loss * (promise.seconds - FOLLOW_UP_S) * FOLLOW_UP_SUCCESS)


def _zigzags(fabric: Fabric, needed: float, goal: float) -> list[float]:
    """A zigzag visits several switches of its level, and between them those above. The ToRs are too many to be given
    headroom here, and have it from the probes to their hosts."""
    sizes, rates = np.bincount(fabric.level).tolist(), [0.0]
    for level in range(1, fabric.levels):
        visits, own = most_visits(level), needed if level == fabric.levels - 1 else goal
        rates.append(max(own * sizes[level] / visits, goal * sizes[level - 1] / (visits - 1)))
    rates[0] = max(0.0, goal * sizes[0] - sum(rates))  # every one of the others crosses the top level anyway
    return rates


def plan_rates(promise: Promise, probing: Probing, fabric: Fabric) -> Rates:
    """Under a cap the census comes first, then follow-up, without which little is alerted. Small probes go first."""
    needed, nics, racks = needed_rate(promise), len(fabric.nic_address), len(fabric) - fabric.first_tor
    goal, classes = needed * probing.headroom, len(probing.classes)
    cap = min(probing.max_rate * len(fabric.prober_names), 0.999 * (probing.budget or math.inf) * nics)
    census = min(CENSUS_SLACK * probing.census, 0.99 * cap / nics)
    spare = cap - census * nics
    mirror_tests = min(MIRROR_TESTS_PER_SWITCH, 0.2 * spare / len(fabric))
    spare -= mirror_tests * len(fabric)

    zigzags, marked = _zigzags(fabric, needed, goal), max(LEAST_MARKED, MARKED_PER_SWITCH * len(fabric))
    promised, faster = classes * (needed * racks + sum(zigzags)), classes * (goal - needed) * racks
    least_follow_up = min(FOLLOW_UP_SHARE * spare, 4 * marked)
    share = min(1.0, (spare - least_follow_up) / promised)
    small_share = min(1.0, (spare - least_follow_up - share * promised) / max(faster, 1.0))
    follow_up = min(spare - share * promised - small_share * faster, 2 * marked + FOLLOW_UP_SHARE * (promised + faster))
    return Rates(
        needed, census, mirror_tests, share * needed, small_share * (goal - needed),
        [share * rate for rate in zigzags], follow_up, min(marked, 0.6 * follow_up),
    )  # fmt: skip
